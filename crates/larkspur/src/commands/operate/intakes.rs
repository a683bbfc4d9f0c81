//! `larkspur intakes`: changes who the intakes are, while the network runs.

use std::net::{SocketAddr, ToSocketAddrs};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
#[cfg(feature = "lab")]
use larkspur_harness::{IntakeStep, change_intake};
use larkspur_intake::{GIVE_UP_PATH, ROSTER_PATH};
use larkspur_protocol::{PeerStatus, RosterChange, Standing};

use super::asker::Operator;
use super::status::print_intakes;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// An intake that restarts is back within this. After it, none is taken to be running.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);
const NO_ANSWER: &str = "no intake answered: run this beside a running intake, or give --admin";

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show each intake, and whether it votes
    List(Operator),
    /// Add an intake. It prints the `index` for that intake's config, and waits until it has been started and votes
    Add {
        /// The new intake, such as oslo=192.0.2.4:7400. With --dir, only its city
        #[arg(value_name = "CITY=ADDRESS")]
        new: String,
        /// Return once the intake is listed. It begins to vote by itself when it has caught up
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        network: Network,
    },
    /// Remove an intake, running or dead. Its process hands its history over, and stops
    Remove {
        city: String,
        #[command(flatten)]
        network: Network,
    },
    /// Go on without the missing intakes, which must be off. A change to the publishers that only they hold is lost
    GiveUp(Network),
    /// Add an intake in another city, and remove the old one once the new one votes
    Move {
        /// The city of the intake to remove
        old: String,
        /// The new intake, such as oslo=192.0.2.4:7400. With --dir, only its city
        #[arg(value_name = "CITY=ADDRESS")]
        new: String,
        #[command(flatten)]
        network: Network,
    },
}

#[derive(clap::Args)]
pub struct Network {
    #[command(flatten)]
    operator: Operator,
    /// How long to wait for each step. After that, exit 1. The same command goes on from where it stopped
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
}

pub fn run(action: Action) -> Result<ExitCode> {
    let is_done = match action {
        Action::List(operator) => {
            print_intakes(list(&operator)?.iter().filter(|intake| intake.standing != Standing::Removed))?;
            true
        }
        Action::Add { new, no_wait, network } => network.add(&new, !no_wait)?,
        Action::Remove { city, network } => network.remove(&city)?,
        Action::GiveUp(network) => network.give_up()?,
        Action::Move { old, new, network } => {
            ensure!(find(&list(&network.operator)?, &old).is_some(), "there is no intake in {old:?}");
            ensure!(
                new.split('=').next().map(str::to_lowercase) != Some(old.to_lowercase()),
                "to move an intake within its city, stop it and start its successor: the network follows by itself"
            );
            network.add(&new, true)? && network.remove(&old)?
        }
    };
    Ok(if is_done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn list(operator: &Operator) -> Result<Vec<PeerStatus>> {
    (operator.ask(ROSTER_PATH, &None::<RosterChange>)?).context(NO_ANSWER)
}

fn find(intakes: &[PeerStatus], city: &str) -> Option<(u8, Standing)> {
    let (index, intake) = (0..).zip(intakes).find(|(_, it)| it.city.to_lowercase() == city.to_lowercase())?;
    Some((index, intake.standing))
}

impl Network {
    /// Returns whether it is done.
    fn add(&self, new: &str, waits: bool) -> Result<bool> {
        let intakes = list(&self.operator)?;
        let (city, address) = self.locate(new, intakes.iter().all(|intake| intake.address.is_ipv4()))?;
        let addition = RosterChange::Add { city: city.clone(), address };
        let is_listed = |standing| matches!(standing, Standing::Joining | Standing::Voting);
        // A city that has just been removed is listed for a moment longer.
        if find(&intakes, &city).is_some_and(|(_, standing)| standing == Standing::Leaving) {
            self.wait_for(&city, None, |standing| standing != Standing::Leaving)?;
        }
        let Some(index) = self.wait_for(&city, Some(addition), is_listed)? else { return Ok(false) };
        println!("index = {index}");
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.operator.dir {
            change_intake(dir, &city, IntakeStep::Start { index })?;
        }
        if self.operator.dir.is_none() {
            eprintln!(
                "Put that line at the top of the new intake's config, and start it with an empty data folder."
            );
        }
        if waits {
            let Some(_) = self.wait_for(&city, None, |standing| standing == Standing::Voting)? else {
                return Ok(false);
            };
            eprintln!("The intake in {} has caught up, and votes.", city.escape_debug());
        }
        Ok(true)
    }

    /// Returns whether it is done.
    fn give_up(&self) -> Result<bool> {
        let began = Instant::now();
        while !self.operator.ask(GIVE_UP_PATH, &())?.context(NO_ANSWER)? {
            if began.elapsed().as_secs() >= self.timeout_s.into() {
                eprintln!("The intakes have yet to go on. See `larkspur status`, and run this again.");
                return Ok(false);
            }
            sleep(POLL_INTERVAL);
        }
        eprintln!("The intakes take purges and changes. Replace or remove each missing one.");
        Ok(true)
    }

    fn locate(&self, new: &str, is_ipv4: bool) -> Result<(String, SocketAddr)> {
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.operator.dir {
            return Ok((new.trim().to_lowercase(), change_intake(dir, new, IntakeStep::Locate)?));
        }
        let (city, address) = new
            .rsplit_once('=')
            .context("give the new intake as CITY=ADDRESS, such as oslo=192.0.2.4:7400")?;
        let found = address
            .to_socket_addrs()
            .with_context(|| format!("{address:?} is no address and port, such as 192.0.2.4:7400"))?;
        let found = found.filter(|found| found.is_ipv4() == is_ipv4).min();
        Ok((
            city.into(),
            found.with_context(|| {
                format!("a network is all IPv4 or all IPv6, and {address} is not of its kind")
            })?,
        ))
    }

    /// Returns whether it is done.
    fn remove(&self, city: &str) -> Result<bool> {
        list(&self.operator)?;
        let has_left = |standing| matches!(standing, Standing::Leaving | Standing::Removed);
        if self.wait_for(city, Some(RosterChange::Remove { city: city.into() }), has_left)?.is_none() {
            return Ok(false);
        }
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.operator.dir {
            change_intake(dir, city, IntakeStep::Retire)?;
        }
        eprintln!(
            "The intake in {} votes no longer. It stops once its history is copied.",
            city.escape_debug()
        );
        // The intake that answers may be the one that stops.
        let (began, is_leaving) = (Instant::now(), |(_, standing)| standing == Standing::Leaving);
        while list(&self.operator).is_ok_and(|intakes| find(&intakes, city).is_some_and(is_leaving)) {
            if began.elapsed().as_secs() >= self.timeout_s.into() {
                eprintln!("It has yet to stop. See its log, and run this again.");
                return Ok(false);
            }
            sleep(POLL_INTERVAL);
        }
        Ok(true)
    }

    /// Asks for the change until the city's intake has a wanted standing. Returns its index, unless time ran out.
    fn wait_for(
        &self,
        city: &str,
        change: Option<RosterChange>,
        is_wanted: impl Fn(Standing) -> bool,
    ) -> Result<Option<u8>> {
        let (began, mut answered) = (Instant::now(), Instant::now());
        while began.elapsed().as_secs() < self.timeout_s.into() && answered.elapsed() < SILENCE_LIMIT {
            if let Some(intakes) = self.operator.ask::<Vec<PeerStatus>>(ROSTER_PATH, &change)? {
                answered = Instant::now();
                if let Some((index, _)) = find(&intakes, city).filter(|&(_, standing)| is_wanted(standing)) {
                    return Ok(Some(index));
                }
            }
            sleep(POLL_INTERVAL);
        }
        eprintln!("The change is not known to be complete. See `larkspur status`, and run this again.");
        Ok(None)
    }
}
