//! Draws a world, a load and a mix of faults from a seed, within what the guarantees allow.

use anyhow::{Result, ensure};
use fastrand::Rng;
use larkspur_protocol::MAX_INTAKES;
use larkspur_world::{Fault, NodeFault, STOPPED_PPM, World, mix};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Load, Scenario, chaos_table, place_intakes};
use crate::args::{MAX_PURGES_PER_S, MAX_SECONDS, check_range};
use crate::{Args, Schedule, ScheduledFault};

/// The most that a sound oscillator errs.
const DRIFT_PPM: f64 = 500.0;
/// How fast chrony slews a clock by default.
const SLEW_PPM: f64 = 83_333.0;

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
    /// How many publishers the table starts with, and how many changes it gets.
    #[serde(default)]
    publishers: Vec<u32>,
    #[serde(default)]
    changes: Vec<u8>,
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
        check("`purges_per_s`", purges_per_s.clone(), 0.1, MAX_PURGES_PER_S)
    }

    /// Whatever the command line fixes is drawn all the same, so that the other draws do not move.
    pub fn draw(&self, scenario: &mut Scenario, args: &Args) -> Result<World> {
        let mut random = Rng::with_seed(mix(args.seed, 0xc4a05));
        let servers = *pick(&mut random, &self.servers);
        let world = World::open(args.world.as_deref(), Some(args.servers.unwrap_or(servers)))?;
        let mut cities: Vec<_> = world.cities().iter().collect();
        random.shuffle(&mut cities);
        cities.sort_by_key(|city| city.servers == 0);
        cities.truncate(*pick(&mut random, &self.intakes));
        let drawn: Vec<String> = cities.iter().map(|city| city.id.clone()).collect();
        let world = place_intakes(world, if args.intakes.is_empty() { &drawn } else { &args.intakes })?;

        scenario.seconds = args.seconds.unwrap_or(*pick(&mut random, &self.seconds));
        let purges_per_s = *pick(&mut random, &self.purges_per_s);
        // However large the batches, there are requests enough to watch.
        let batch = (*pick(&mut random, &self.batch)).min((purges_per_s / 10.0) as u32).max(1);
        scenario.loads.push(Load { purges_per_s, batch, distinct: random.bool(), ..Load::default() });

        let wanted = usize::from(*pick(&mut random, &self.faults));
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
        let mut random = Rng::with_seed(mix(args.seed, 0x7ab1e));
        scenario.publishers = random.choice(&self.publishers).copied().unwrap_or(0);
        if let Some(&count @ 1..) = random.choice(&self.changes) {
            chaos_table::draw(&mut random, scenario, &world, &faults, count);
        }
        for fault in faults {
            scenario.faults.push(serde_json::from_str(&fault.to_string())?);
        }
        Ok(world)
    }
}

pub(super) fn pick<'a, T>(random: &mut Rng, choices: &'a [T]) -> &'a T {
    &choices[random.u32(..choices.len() as u32) as usize]
}

/// A whole number, with each order of magnitude equally likely.
pub(super) fn between(random: &mut Rng, least: f64, most: f64) -> f64 {
    (least * (most / least).powf(random.f64())).round()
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

struct Draw<'a> {
    random: Rng,
    world: &'a World,
    load_ms: f64,
}

impl Draw<'_> {
    fn fault(&mut self, kind: &str, previous: Option<&Fault>) -> Result<Fault> {
        let mut fields = match kind {
            "loss" => json!({
                "where": self.place(),
                "percent": pick(&mut self.random, &[1, 5, 10, 10, 10, 20, 30, 50, 90]),
                "burst_ms": self.random.bool().then(|| self.between(2.0, 300.0)),
            }),
            "partition" => json!({"sides": self.sides(), "one_way": self.random.u8(..4) == 0}),
            "delay" => {
                let ms =
                    if self.random.u8(..4) == 0 { self.between(3e3, 15e3) } else { self.between(5.0, 1e3) };
                json!({"where": self.place(), "ms": ms, "jitter_ms": self.between(1.0, ms)})
            }
            "bandwidth" => json!({"where": self.place(), "mbit_s": self.between(1.0, 200.0)}),
            "mtu" => {
                json!({"where": self.place(), "bytes": pick(&mut self.random, &[576, 576, 800, 1000, 1200, 1280])})
            }
            _ => self.victims(kind),
        };
        match kind {
            "clock_step" => fields["ms"] = (self.sign() * self.between(100.0, 1e8)).into(),
            "clock_rate" => fields["ppm"] = (self.sign() * DRIFT_PPM).into(),
            "slow_disk" => fields["ms"] = self.between(5.0, 3e3).into(),
            _ => {}
        }
        // Bugs hide where one fault meets the start of another, or the recovery from it.
        let at_ms = match (previous, self.random.u8(..4)) {
            (Some(previous), 0) => previous.at_ms + self.between(1.0, 2e3),
            (Some(previous), 1) => previous.at_ms + previous.for_ms + self.between(1.0, 2e3),
            _ => self.random.f64() * self.load_ms * 0.8,
        };
        let at_ms = (at_ms % self.load_ms).round();
        // Half are long enough to outlast a confirmation, and some the history too.
        let for_ms =
            if self.random.bool() { self.between(50.0, 8e3) } else { self.between(11e3, self.load_ms) };
        fields["fault"] = kind.into();
        fields["at_ms"] = at_ms.into();
        fields["for_ms"] = for_ms.min(self.load_ms + 5e3 - at_ms).into();
        Ok(fields.to_string().parse()?)
    }

    /// A `clock_rate` fault, and for a freeze the pause that goes with it.
    fn bad_clock(&mut self, others: &[Fault]) -> Result<Vec<Fault>> {
        let (ppm, is_freeze) = match self.random.u8(..10) {
            0..3 => (self.sign() * SLEW_PPM, false),
            3 => (self.sign() * 1e4, false),
            4 => (self.between(2e5, 3e7), false),
            5 => (-self.between(2e5, 999e3), false),
            6 => (STOPPED_PPM, false),
            _ => (STOPPED_PPM, true),
        };
        let mut fields = match self.random.u8(..3) {
            0 if !is_freeze => self.victims("clock_rate"),
            1 => json!({"where": self.world.nodes()[self.random.usize(..self.world.intakes().len())].name}),
            _ => json!({"where": pick(&mut self.random, self.world.nodes()).name}),
        };
        // Clocks matter most while purges are late and confirmations run out.
        let splits: Vec<_> = others.iter().filter(|fault| fault.name() == "partition").collect();
        let at_ms = match self.random.choice(splits).filter(|_| self.random.bool()) {
            Some(split) => split.at_ms + self.random.f64() * split.for_ms,
            None => self.random.f64() * self.load_ms * 0.8,
        };
        let at_ms = (at_ms % self.load_ms).round();
        let is_brief = ppm.abs() > SLEW_PPM && self.random.bool();
        let for_ms = if is_brief { self.between(100.0, 3e3) } else { self.between(3e3, 60e3) };
        fields["at_ms"] = at_ms.into();
        fields["for_ms"] = for_ms.min(self.load_ms + 5e3 - at_ms).into();
        let mut pause = fields.clone();
        (pause["fault"], fields["fault"], fields["ppm"]) = ("pause".into(), "clock_rate".into(), ppm.into());
        let faults = [fields].into_iter().chain(is_freeze.then_some(pause));
        faults.map(|fields| Ok(fields.to_string().parse()?)).collect()
    }

    fn victims(&mut self, kind: &str) -> Value {
        let intakes = self.world.intakes().len() as u32;
        let needs_disk = ["wipe", "rollback", "corrupt", "replace", "disk_full", "sync_failure", "slow_disk"];
        match self.random.u8(..10) {
            _ if needs_disk.contains(&kind) => {
                json!({"where": "all", "role": "intake", "count": self.random.u32(1..=(intakes / 2).max(1))})
            }
            0..2 => json!({"where": "all", "role": "intake"}),
            2..5 => json!({"where": "all", "role": "intake", "count": self.random.u32(1..=intakes)}),
            5 => json!({"where": self.city()}),
            _ => json!({"where": self.place(), "role": "edge", "percent": self.between(5.0, 100.0)}),
        }
    }

    fn sides(&mut self) -> Vec<Vec<String>> {
        let rest = vec!["rest".to_owned()];
        let mut sides = match self.random.u8(..6) {
            0 => vec![vec![self.continent()], rest],
            1 => vec![vec![self.continent()], vec![self.continent()], rest],
            2 => vec![vec![self.city()], vec![self.city(), self.continent()]],
            3 => vec![vec![pick(&mut self.random, self.world.nodes()).name.clone()], rest],
            4 => vec![vec![self.intake_city(), self.intake_city()], rest],
            _ => vec![(0..self.random.u8(1..6)).map(|_| self.city()).collect(), rest],
        };
        self.random.shuffle(&mut sides);
        sides
    }

    fn place(&mut self) -> String {
        match self.random.u8(..3) {
            0 => "all".to_owned(),
            1 => self.continent(),
            _ => self.city(),
        }
    }

    fn continent(&mut self) -> String {
        self.world.cities()[pick(&mut self.random, self.world.nodes()).city].continent.to_string()
    }

    fn city(&mut self) -> String {
        self.world.cities()[pick(&mut self.random, self.world.nodes()).city].id.clone()
    }

    fn intake_city(&mut self) -> String {
        self.world.cities()[*pick(&mut self.random, self.world.intakes())].id.clone()
    }

    fn between(&mut self, least: f64, most: f64) -> f64 {
        between(&mut self.random, least, most)
    }

    fn sign(&mut self) -> f64 {
        if self.random.bool() { 1.0 } else { -1.0 }
    }
}
