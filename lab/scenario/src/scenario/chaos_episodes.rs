//! Draws episodes: faults that belong together, or are aimed at one part, which single draws seldom give.

use anyhow::Result;
use larkspur_world::Fault;
use serde::Deserialize;
use serde_json::{Value, json};

use super::chaos_faults::{Draw, pick};
use super::places::busiest_transit;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Episode {
    /// Some intakes stay away, for long enough to need a sweep, while too many of the others restart.
    BareMajority,
    /// The intakes, or a city's edges and so its head, stop gracefully in turn.
    RollingRestart,
    /// One node is slow, lossy or jittery.
    BadServer,
    /// So is the city that most others depend on, or its link is thin.
    BadTransit,
    /// Edges start while they are cut off.
    StartInSplit,
    /// Some intakes are removed and added again. The last may be new to the network.
    ChangeOfIntakes,
    /// An intake stays away for longer than logs and memory reach. It may be removed meanwhile.
    LongAbsence,
    /// Late in the run, intakes get new disks in turn, and then servers restart.
    NewDisks,
}

impl Episode {
    pub fn draw(self, draw: &mut Draw) -> Result<Vec<Fault>> {
        let at_ms = (draw.random.f64() * draw.load_ms * 0.5).round();
        let faults = match self {
            Self::BareMajority => bare_majority(draw, at_ms),
            Self::RollingRestart => rolling_restart(draw, at_ms),
            Self::BadServer => {
                let node = &pick(&mut draw.random, draw.world.nodes()).name;
                vec![degradation(draw, node, at_ms, &["loss", "delay", "slow_cpu"])]
            }
            Self::BadTransit => {
                let source = *pick(&mut draw.random, draw.world.intakes());
                let city = &draw.world.cities()[busiest_transit(draw.world, source).unwrap_or(source)].id;
                vec![degradation(draw, city, at_ms, &["loss", "delay", "slow_cpu", "bandwidth"])]
            }
            Self::StartInSplit => start_in_split(draw, at_ms),
            Self::ChangeOfIntakes => change_of_intakes(draw, at_ms),
            Self::LongAbsence => long_absence(draw, at_ms / 4.0),
            Self::NewDisks => new_disks(draw, at_ms / 2.0 + draw.load_ms * 0.4),
        };
        faults.iter().map(|fields| Ok(fields.to_string().parse()?)).collect()
    }
}

fn bare_majority(draw: &mut Draw, at_ms: f64) -> Vec<Value> {
    let mut intakes: Vec<_> = draw.world.nodes()[..draw.world.intakes().len()].iter().collect();
    draw.random.shuffle(&mut intakes);
    let (count, majority) = (intakes.len(), intakes.len() / 2 + 1);
    if count == majority {
        return Vec::new();
    }
    let (away, running) = intakes.split_at(draw.random.usize(1..=count - majority));
    let restarted = &running[draw.random.usize(..majority)..];
    let mut faults = Vec::new();
    for intake in away {
        let city = &draw.world.cities()[intake.city].id;
        let fields = match *pick(&mut draw.random, &["kill", "kill", "wipe", "leave", "pause", "partition"]) {
            "partition" => json!({"fault": "partition", "sides": [[city], ["rest"]]}),
            kind => json!({"fault": kind, "where": intake.name}),
        };
        faults.push(timed(fields, at_ms + draw.between(1.0, 2e3), draw.between(20e3, 45e3)));
    }
    for intake in restarted {
        let kind = pick(&mut draw.random, &["kill", "kill", "crash", "leave", "wipe", "rollback", "corrupt"]);
        let fields = json!({"fault": kind, "where": intake.name});
        faults.push(timed(fields, at_ms + 1e3 + draw.between(1.0, 1e3), draw.between(300.0, 4e3)));
    }
    faults
}

fn change_of_intakes(draw: &mut Draw, at_ms: f64) -> Vec<Value> {
    let count = draw.world.intakes().len();
    let mut intakes = Vec::from_iter(0..count);
    draw.random.shuffle(&mut intakes);
    intakes.truncate(draw.random.usize(1..=((count - 1) / 2).max(1)));
    let is_new = draw.random.bool();
    if is_new && !intakes.contains(&(count - 1)) {
        intakes[0] = count - 1;
    }
    let remove = |intake: usize| {
        let at_ms = if is_new && intake == count - 1 { 0.0 } else { at_ms + draw.between(1.0, 3e3) };
        let fields = json!({"fault": "remove", "where": draw.world.nodes()[intake].name, "role": "intake"});
        timed(fields, at_ms, draw.between(1e3, (draw.load_ms - at_ms).max(1e3)))
    };
    intakes.into_iter().map(remove).collect()
}

fn long_absence(draw: &mut Draw, at_ms: f64) -> Vec<Value> {
    let intake = pick(&mut draw.random, &draw.world.nodes()[..draw.world.intakes().len()]);
    let (city, at_ms) = (&draw.world.cities()[intake.city].id, at_ms.round());
    let for_ms = draw.between(draw.load_ms * 0.4, draw.load_ms * 0.7);
    let split = timed(json!({"fault": "partition", "sides": [[city], ["rest"]]}), at_ms, for_ms);
    let stop =
        |kind, at_ms| timed(json!({"fault": kind, "where": intake.name, "role": "intake"}), at_ms, for_ms);
    match *pick(&mut draw.random, &["kill", "crash", "pause", "remove", "split", "split and remove"]) {
        "split" => vec![split],
        "split and remove" => vec![split, stop("remove", at_ms + 5e3)],
        kind => vec![stop(kind, at_ms)],
    }
}

fn new_disks(draw: &mut Draw, at_ms: f64) -> Vec<Value> {
    let mut intakes = Vec::from_iter(&draw.world.nodes()[..draw.world.intakes().len()]);
    draw.random.shuffle(&mut intakes);
    intakes.truncate(draw.random.usize(1..=intakes.len().min(3)));
    let (mut at_ms, mut faults) = (at_ms.round(), Vec::new());
    for intake in intakes {
        let kind = pick(&mut draw.random, &["wipe", "wipe", "replace"]);
        faults.push(timed(json!({"fault": kind, "where": intake.name}), at_ms, draw.between(300.0, 4e3)));
        at_ms += (draw.load_ms * 0.08).round();
    }
    let servers =
        json!({"fault": "kill", "where": "all", "role": "edge", "percent": draw.between(20.0, 100.0)});
    faults.push(timed(servers, at_ms, draw.between(300.0, 4e3)));
    faults
}

fn rolling_restart(draw: &mut Draw, at_ms: f64) -> Vec<Value> {
    let (place, role, turns) = if draw.random.bool() {
        ("all", "intake", draw.world.intakes().len())
    } else {
        let city = &draw.world.cities()[pick(&mut draw.random, draw.world.nodes()).city];
        (city.id.as_str(), "edge", city.servers)
    };
    let for_ms = draw.between(200.0, 3e3);
    let period_ms = for_ms + draw.between(100.0, 5e3);
    let stops = (0..turns).map(|turn| (turn, at_ms + turn as f64 * period_ms));
    let stop = |(turn, at_ms)| {
        timed(
            json!({"fault": "leave", "where": place, "role": role, "count": 1, "turn": turn}),
            at_ms,
            for_ms,
        )
    };
    stops.take_while(|&(_, at_ms)| at_ms < draw.load_ms).map(stop).collect()
}

fn degradation(draw: &mut Draw, place: &str, at_ms: f64, kinds: &[&str]) -> Value {
    let mut fields = match *pick(&mut draw.random, kinds) {
        "loss" => json!({"fault": "loss", "percent": pick(&mut draw.random, &[10, 20, 30, 50, 90])}),
        "delay" => json!({"fault": "delay", "ms": 0, "jitter_ms": draw.between(10.0, 500.0)}),
        kind => json!({"fault": kind, "mbit_s": draw.between(1.0, 40.0)}),
    };
    fields["where"] = place.into();
    timed(fields, at_ms, draw.between(3e3, draw.load_ms.max(3e3)))
}

fn start_in_split(draw: &mut Draw, at_ms: f64) -> Vec<Value> {
    let place = if draw.random.bool() { draw.city() } else { draw.continent() };
    let split_ms = draw.between(3e3, 25e3);
    let kind = pick(&mut draw.random, &["kill", "leave"]);
    let stop = json!({"fault": kind, "where": place, "role": "edge", "percent": draw.between(20.0, 100.0)});
    // Some stop before the split, and so have purges from both sides of it to make up for.
    let stop_ms = (at_ms + (draw.random.f64() - 0.5) * split_ms).max(0.0).round();
    let start_ms = stop_ms.max(at_ms) + draw.between(50.0, split_ms / 2.0);
    vec![
        timed(json!({"fault": "partition", "sides": [[place], ["rest"]]}), at_ms, split_ms),
        timed(stop, stop_ms, start_ms - stop_ms),
    ]
}

fn timed(mut fields: Value, at_ms: f64, for_ms: f64) -> Value {
    (fields["at_ms"], fields["for_ms"]) = (at_ms.into(), for_ms.into());
    fields
}
