//! This process's place among the parts of a benchmark. On one machine it is the only part.

use std::net::{SocketAddr, UdpSocket};
use std::thread::available_parallelism;

use anyhow::{Context, Result, ensure};
use larkspur_scenario::Plan;
use larkspur_service::SecretKey;

use super::clocks::Clocks;
use super::errands::Venue;
use super::team::Team;
use super::{BenchArgs, placement};
use crate::blueprint::{Addresses, RootKey};
use crate::ports::Reservation;

const LEAST_KEY_BYTES: usize = 16;

pub struct Part {
    pub number: usize,
    pub cores: usize,
    pub clocks: Clocks,
    pub key: RootKey,
    /// Of every node in the world.
    pub addresses: Vec<Addresses>,
    /// The machine that each says it is on: the plan's, unless the plan has no shared ones and the parts do.
    pub machines: Vec<usize>,
    /// The nodes that this part runs.
    pub nodes: Vec<usize>,
    pub ports: Option<Reservation>,
    /// Only a part that runs an intake, beside other parts, has one.
    pub errands: Option<Venue>,
}

impl Part {
    pub async fn join(args: &BenchArgs, plan: &Plan) -> Result<(Self, Team)> {
        let cores = available_parallelism()?.get();
        let Some((number, key)) = args.part.zip(args.key.as_ref()) else {
            return Ok((Self::alone(plan, cores)?, Team::default()));
        };
        ensure!(number < args.parts.len(), "--part counts from 0, and --parts lists {}", args.parts.len());
        ensure!(key.len() >= LEAST_KEY_BYTES, "--key needs at least {LEAST_KEY_BYTES} characters");
        let key = RootKey::new(key.as_bytes());
        let city =
            |part: &String| part.split_once('=').map(|(city, _)| plan.world.find_city(city)).transpose();
        let cities = args.parts.iter().map(city).collect::<Result<Vec<_>, _>>().context("in --parts")?;
        let parts = resolve(&args.parts).await?;
        let listener = larkspur_service::http::listen(parts[number])?;
        let probes =
            UdpSocket::bind(parts[number]).with_context(|| format!("cannot use {}", parts[number]))?;
        let clocks = Clocks::start(probes, (number > 0).then_some(parts[0]), parts.len())?;

        let mut team =
            Team::assemble(listener, number, &parts, key.derive(&essence(args, plan, &parts))).await?;
        let meeting = async {
            if number > 0 {
                clocks.settle().await?;
            }
            team.share(vec![(number, cores)], Vec::extend).await
        }
        .await;
        let mut all_cores = team.pass_on(meeting).await?;
        all_cores.sort_unstable();
        let places = if cities.iter().any(Option::is_some) {
            placement::place_by_city(&plan.world, &cities)?
        } else {
            let cores: Vec<usize> = all_cores.into_iter().map(|(_, cores)| cores).collect();
            placement::place(&plan.world, &cores, |edge| placement::will_catch_up(plan, edge))
        };
        let nodes = (0..places.len()).filter(|&node| places[node] == number).collect();
        let addresses = placement::addresses(&places, &parts)?;
        let errands = errand_venue(plan, (number, &parts), &places, &key)?;
        let machines = if plan.group > 1 { planned_machines(plan) } else { places };
        Ok((Self { number, cores, clocks, key, addresses, machines, nodes, ports: None, errands }, team))
    }

    fn alone(plan: &Plan, cores: usize) -> Result<Self> {
        let ports = Reservation::new(plan.world.nodes().len())?;
        Ok(Self {
            number: 0,
            cores,
            clocks: Clocks::alone(),
            key: RootKey::new(&SecretKey::generate().0),
            addresses: ports.for_nodes(),
            machines: planned_machines(plan),
            nodes: (0..plan.world.nodes().len()).collect(),
            ports: Some(ports),
            errands: None,
        })
    }
}

/// A part takes errands at the port after its nodes'.
fn errand_venue(
    plan: &Plan,
    (number, parts): (usize, &[SocketAddr]),
    places: &[usize],
    key: &RootKey,
) -> Result<Option<Venue>> {
    let address = |part: usize| {
        let nodes = places.iter().filter(|&&it| it == part).count();
        let port = u16::try_from(usize::from(parts[part].port()) + 2 * nodes + 1);
        anyhow::Ok(SocketAddr::new(
            parts[part].ip(),
            port.with_context(|| format!("too few ports follow {}", parts[part]))?,
        ))
    };
    let intakes = &places[..plan.world.intakes().len()];
    if !intakes.contains(&number) {
        return Ok(None);
    }
    Ok(Some(Venue {
        listener: larkspur_service::http::listen(address(number)?)?,
        addresses: intakes.iter().map(|&part| address(part)).collect::<Result<_>>()?,
        greeting: key.derive("errands"),
    }))
}

fn planned_machines(plan: &Plan) -> Vec<usize> {
    (0..plan.world.nodes().len()).map(|node| plan.machine(node)).collect()
}

async fn resolve(names: &[String]) -> Result<Vec<SocketAddr>> {
    let mut addresses = Vec::new();
    for name in names {
        let name = name.split_once('=').map_or(&**name, |(_, address)| address);
        let found = tokio::net::lookup_host(name.trim()).await.ok().and_then(Iterator::min);
        let address = found.with_context(|| format!("in --parts, `{name}` is not a known HOST:PORT"))?;
        ensure!(!addresses.contains(&address), "--parts lists {address} twice");
        addresses.push(address);
    }
    Ok(addresses)
}

/// What parts must agree on. Paths may differ between machines, so it is taken from the plan.
fn essence(args: &BenchArgs, plan: &Plan, parts: &[SocketAddr]) -> String {
    let Plan { world, seed, tuning, end_us, purges, schedule, table, .. } = plan;
    let version = env!("CARGO_PKG_VERSION");
    format!(
        "{:?}",
        (
            version,
            parts,
            (args.real_links, args.add_transit),
            world,
            seed,
            tuning,
            end_us,
            purges,
            &schedule.faults,
            table
        )
    )
}
