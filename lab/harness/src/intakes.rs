//! Which of a world's intakes a cluster runs. `larkspur intakes` changes that, and a later `up` goes on from there.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use larkspur_service::files;
use larkspur_world::World;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::fleet::Fleet;
use crate::manifest::Manifest;
use crate::supervisor::{Order, State};

/// Longer than a node is given to stop.
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Lineup {
    /// The nodes that the network began with, in order.
    pub founders: Vec<usize>,
    /// The nodes that are intakes now. One that was added has its index here.
    present: Mutex<BTreeMap<usize, Option<u8>>>,
    file: Option<PathBuf>,
}

impl Lineup {
    /// Every intake of the world, for good.
    pub fn fixed(world: &World) -> Self {
        Self::of((0..world.intakes().len()).collect())
    }

    fn of(founders: Vec<usize>) -> Self {
        Self {
            present: Mutex::new(founders.iter().map(|&node| (node, None)).collect()),
            founders,
            file: None,
        }
    }

    /// Gives the world a spare intake in every other city, since its nodes are fixed once links are emulated.
    pub fn with_spares(world: &World, folder: &Path) -> Result<(World, Self)> {
        let cities = Vec::from_iter(world.cities().iter().map(|city| &city.id));
        // An intake's node then has its city's number.
        let mut lineup = Self::of(world.intakes().to_vec());
        let file = lineup.file.insert(folder.join("intakes.json"));
        if file.exists() {
            lineup.present = Mutex::new(serde_json::from_str(&files::read_text(file)?)?);
        }
        Ok((world.with_intakes(&cities)?, lineup))
    }

    pub fn present(&self) -> BTreeMap<usize, Option<u8>> {
        self.present.lock().clone()
    }

    fn edit(&self, change: impl FnOnce(&mut BTreeMap<usize, Option<u8>>)) -> Result<()> {
        let mut present = self.present.lock();
        change(&mut present);
        let file = self.file.as_ref().context("this cluster's intakes cannot change")?;
        files::replace(file, &serde_json::to_vec(&*present)?, files::PRIVATE)
    }
}

/// What an operator does by hand on a real network.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum IntakeStep {
    /// Finds the machine's address, and gives an only intake its `index`.
    Locate,
    Start {
        index: u8,
    },
    /// Stops it, and empties its disk.
    Retire,
}

pub async fn take_step(fleet: &Fleet, city: &str, step: IntakeStep) -> Result<SocketAddr> {
    let blueprint = &fleet.blueprint;
    let node = blueprint.world.find_city(city)?;
    match step {
        IntakeStep::Locate if !blueprint.runs(node) => {
            if let [only] = blueprint.lineup.founders[..]
                && blueprint.lineup.present().get(&only) == Some(&None)
            {
                blueprint.lineup.edit(|present| _ = present.insert(only, Some(0)))?;
                blueprint.write_node(only)?;
            }
        }
        IntakeStep::Start { index } if !blueprint.runs(node) => {
            blueprint.lineup.edit(|present| _ = present.insert(node, Some(index)))?;
            blueprint.write_node(node)?;
            fleet.order(node, Order::Start);
        }
        IntakeStep::Retire if blueprint.runs(node) => {
            fleet.order(node, Order::Retire);
            fleet
                .states
                .clone()
                .wait_for(|states| matches!(states[node], State::Retired | State::Failed(_)))
                .await?;
            blueprint.lineup.edit(|present| _ = present.remove(&node))?;
        }
        _ => {}
    }
    Ok(blueprint.addresses[node].service)
}

/// Has the cluster in `dir` take the step, and waits until `cluster.json` shows it. Gives the intake's address.
#[tokio::main(flavor = "current_thread")]
pub async fn change_intake(dir: &Path, city: &str, step: IntakeStep) -> Result<SocketAddr> {
    let address =
        crate::up::command(dir, "/intakes", serde_json::to_string(&(city, step))?).await?.parse()?;
    let began = Instant::now();
    loop {
        let is_listed = Manifest::read(dir)?.intakes().any(|it| it.city.eq_ignore_ascii_case(city));
        match step {
            IntakeStep::Start { .. } if !is_listed => {}
            IntakeStep::Retire if is_listed => {}
            _ => return Ok(address),
        }
        ensure!(began.elapsed() < PATIENCE, "cluster.json does not show the change");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
