//! Draws a world, a load and a mix of faults from a seed, within what the guarantees allow.

use anyhow::{Result, ensure};
use fastrand::Rng;
use larkspur_protocol::MAX_INTAKES;
use larkspur_world::{Fault, NodeFault, World, mix};
use serde::Deserialize;

use super::chaos_episodes::Episode;
use super::chaos_faults::{Draw, pick};
use super::{Load, Scenario, chaos_table, place_intakes};
use crate::args::{MAX_PURGES_PER_S, MAX_SECONDS, check_range};
use crate::{Args, Schedule, ScheduledFault};

/// An episode stops many processes, so it often clashes with a fault that is already drawn.
const EPISODE_TRIES: usize = 4;
/// An aged run is long, so its world and its load are small.
const MOST_AGED_FAULTS: usize = 4;
const MOST_AGED_SERVERS: usize = 10;
const MOST_AGED_PURGES_PER_S: f64 = 100.0;
/// After this, an aged run's publishers are all in one city, so most streams fall quiet.
const BUSY_FOR_S: u32 = 15;

/// Each list holds equally likely choices.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Chaos {
    servers: Vec<usize>,
    intakes: Vec<usize>,
    seconds: Vec<f64>,
    purges_per_s: Vec<f64>,
    batch: Vec<u32>,
    faults: Vec<u8>,
    kinds: Vec<String>,
    /// How many times clocks go badly wrong, on top of the faults above.
    #[serde(default)]
    clock_faults: Vec<u8>,
    /// How many spells of stalls come on top.
    #[serde(default)]
    stalls: Vec<u8>,
    /// How many episodes come on top as well, and of which kinds.
    #[serde(default)]
    episodes: Vec<u8>,
    #[serde(default)]
    episode_kinds: Vec<Episode>,
    /// Whether intakes are also removed and added.
    #[serde(default)]
    changes_intakes: Vec<bool>,
    /// How many publishers the table starts with, and how many changes it gets.
    #[serde(default)]
    publishers: Vec<u32>,
    #[serde(default)]
    changes: Vec<u8>,
    /// Unless it is 0, the run takes this long, and outlives its logs and the nodes' memory several times.
    #[serde(default)]
    aged_seconds: Vec<u32>,
}

impl Chaos {
    pub fn check(&self) -> Result<()> {
        let Self { servers, intakes, seconds, purges_per_s, batch, faults, kinds, .. } = self;
        let lengths =
            [servers.len(), intakes.len(), seconds.len(), purges_per_s.len(), batch.len(), faults.len()];
        ensure!(!lengths.contains(&0) && !kinds.is_empty(), "a list under [chaos] is empty");
        let check = |name, values: Vec<f64>, least, most| {
            values.into_iter().try_for_each(|value| check_range(name, Some(value), least, most))
        };
        check("`intakes`", intakes.iter().map(|&count| count as f64).collect(), 1.0, MAX_INTAKES as f64)?;
        check("`batch`", batch.iter().map(|&batch| batch.into()).collect(), 1.0, 5000.0)?;
        check("`seconds`", seconds.clone(), 1.0, MAX_SECONDS)?;
        check("`aged_seconds`", self.aged_seconds.iter().map(|&it| it.into()).collect(), 0.0, MAX_SECONDS)?;
        check("`purges_per_s`", purges_per_s.clone(), 0.1, MAX_PURGES_PER_S)
    }

    /// Whatever the command line fixes is drawn all the same, so that the other draws do not move.
    pub fn draw(&self, scenario: &mut Scenario, args: &Args) -> Result<World> {
        let mut random = Rng::with_seed(mix(args.seed, 0xc4a05));
        let mut ageing = Rng::with_seed(mix(args.seed, 0xa6ed));
        let aged_seconds =
            ageing.choice(&self.aged_seconds).filter(|&&it| it > BUSY_FOR_S && args.seconds.is_none());
        let servers = *pick(&mut random, &self.servers);
        let servers = if aged_seconds.is_some() { servers.min(MOST_AGED_SERVERS) } else { servers };
        let world = World::open(args.world.as_deref(), Some(args.servers.unwrap_or(servers)))?;
        let mut cities: Vec<_> = world.cities().iter().collect();
        random.shuffle(&mut cities);
        cities.sort_by_key(|city| city.servers == 0);
        cities.truncate(*pick(&mut random, &self.intakes));
        let drawn: Vec<String> = cities.iter().map(|city| city.id.clone()).collect();
        let world = place_intakes(world, if args.intakes.is_empty() { &drawn } else { &args.intakes })?;

        scenario.seconds = args.seconds.unwrap_or(*pick(&mut random, &self.seconds));
        let mut purges_per_s = *pick(&mut random, &self.purges_per_s);
        if let Some(&seconds) = aged_seconds {
            (scenario.seconds, scenario.retention_s) = (seconds.into(), Some(ageing.u8(15..=45).into()));
            purges_per_s = purges_per_s.min(MOST_AGED_PURGES_PER_S);
        }
        // However large the batches, there are requests enough to watch.
        let batch = (*pick(&mut random, &self.batch)).min((purges_per_s / 10.0) as u32).max(1);
        let load = Load { purges_per_s, batch, distinct: random.bool(), ..Load::default() };
        scenario.loads.push(Load { to_s: aged_seconds.and(Some(BUSY_FOR_S)), ..load.clone() });
        if aged_seconds.is_some() {
            let from = Some(pick(&mut ageing, world.cities()).id.clone());
            scenario.loads.push(Load { from, from_s: BUSY_FOR_S, ..load });
        }

        let wanted = usize::from(*pick(&mut random, &self.faults));
        // Long faults in great number would leave no room for its own episodes, and logs age only in a working majority.
        let wanted = if aged_seconds.is_some() { wanted.min(MOST_AGED_FAULTS) } else { wanted };
        let mut draw = Draw { random, world: &world, load_ms: scenario.seconds * 1e3 };
        let mut faults = Vec::new();
        for _ in 0..wanted * 4 {
            let kind = pick(&mut draw.random, &self.kinds);
            faults.push(draw.fault(kind, faults.last())?);
            if !is_allowed(&Schedule::new(&world, &faults, args.seed)?) {
                faults.pop();
            } else if faults.len() == wanted {
                break;
            }
        }
        // With a generator of their own, so that they leave a seed's other faults as they are.
        draw.random = Rng::with_seed(mix(args.seed, 0xc10c));
        for _ in 0..draw.random.choice(&self.clock_faults).copied().unwrap_or(0) {
            let more = [faults.clone(), draw.bad_clock(&faults)?].concat();
            if is_allowed(&Schedule::new(&world, &more, args.seed)?) {
                faults = more;
            }
        }
        draw.random = Rng::with_seed(mix(args.seed, 0xe9150de));
        for _ in 0..draw.random.choice(&self.episodes).copied().unwrap_or(0) {
            let Some(episode) = draw.random.choice(&self.episode_kinds) else { break };
            add_episode(*episode, &mut draw, &mut faults, args.seed)?;
        }
        draw.random = Rng::with_seed(mix(args.seed, 0x2057e2));
        if draw.random.choice(&self.changes_intakes) == Some(&true) {
            add_episode(Episode::ChangeOfIntakes, &mut draw, &mut faults, args.seed)?;
        }
        draw.random = ageing;
        for episode in
            [Episode::LongAbsence, Episode::NewDisks].into_iter().filter(|_| aged_seconds.is_some())
        {
            add_episode(episode, &mut draw, &mut faults, args.seed)?;
        }
        let mut random = Rng::with_seed(mix(args.seed, 0x7ab1e));
        scenario.publishers = random.choice(&self.publishers).copied().unwrap_or(0);
        if let Some(&count @ 1..) = random.choice(&self.changes) {
            chaos_table::draw(&mut random, scenario, &world, &faults, count);
        }
        draw.random = Rng::with_seed(mix(args.seed, 0x57a11));
        for _ in 0..draw.random.choice(&self.stalls).copied().unwrap_or(0) {
            faults.push(draw.fault("stalls", None)?);
        }
        for fault in faults {
            scenario.faults.push(serde_json::from_str(&fault.to_string())?);
        }
        Ok(world)
    }
}

fn add_episode(episode: Episode, draw: &mut Draw, faults: &mut Vec<Fault>, seed: u64) -> Result<()> {
    for _ in 0..EPISODE_TRIES {
        let more = [faults.clone(), episode.draw(draw)?].concat();
        if is_allowed(&Schedule::new(draw.world, &more, seed)?) {
            *faults = more;
            break;
        }
    }
    Ok(())
}

/// Besides sparing a majority of disks, it stops no process twice at once.
fn is_allowed(schedule: &Schedule) -> bool {
    let stops = |fault: &ScheduledFault| fault.restarts() || fault.action() == Some(NodeFault::Pause);
    let clash = |a: &ScheduledFault, b: &ScheduledFault| {
        stops(a)
            && stops(b)
            && a.overlaps(b.start_us - 1, b.end_us)
            && a.victims.iter().any(|victim| b.victims.contains(victim))
    };
    let faults = &schedule.faults;
    !schedule.spoils_too_many_disks()
        && faults.iter().enumerate().all(|(index, a)| faults[..index].iter().all(|b| !clash(a, b)))
}
