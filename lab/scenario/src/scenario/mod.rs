//! Scenarios: data files that describe load, faults and goals without naming any one world.

mod chaos;
mod chaos_episodes;
mod chaos_faults;
mod chaos_table;
mod incidents;
mod places;
mod reduce;
#[cfg(test)]
mod tests;

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use larkspur_world::{Fault, World};
pub(crate) use places::{Places, place_intakes};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::args::{MAX_PURGES_PER_S, MAX_SECONDS, check_range};
use crate::workload::Source;
use crate::{Args, Micros, PUBLISHERS, SECOND, Table, Wish, ms_to_us};

/// Faults that last as long as the load go on for this much longer, so that its last purges meet them too.
pub(crate) const DRAIN_US: Micros = 2 * SECOND;

/// The record holds every request, and with more it would not fit in memory.
const MAX_PURGES: f64 = 1e9;

macro_rules! built_in {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../../scenarios/", $name, ".toml")))),*] };
}

const BUILT_IN: &[(&str, &str)] = &built_in![
    "steady",
    "lossy",
    "burst",
    "stalls",
    "burst-stalls",
    "starved",
    "flood",
    "overload",
    "thin-hub",
    "thin-fleet",
    "thin-transit",
    "thin-city",
    "thin-cities",
    "cable-cut",
    "lossy-transit",
    "jittery-transit",
    "slow-servers",
    "sparse",
    "regional-loss",
    "peak-failure",
    "rolling-restart",
    "long-split",
    "holes",
    "tight-bound",
    "changes",
    "chaos",
    "stretch",
    "large",
    "crowded-burst",
    "crowded-split",
    "crowded-large"
];

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(skip)]
    pub(crate) name: String,
    #[serde(default)]
    pub(crate) about: String,
    pub(crate) seconds: f64,
    pub(crate) servers: Option<usize>,
    /// Their cities, in place of the world's own.
    #[serde(default)]
    intakes: Vec<String>,
    /// A world with fewer cities is grown to this many.
    cities: Option<usize>,
    /// The servers are spread over very uneven sites, which are drawn from the seed.
    #[serde(default)]
    uneven: bool,
    /// A server's p95 may be this much over its own floor, if that is later than the promise.
    pub(crate) over_floor_ms: Option<f64>,
    /// Where `@burst` is, if the world has that city.
    pub(crate) burst_city: Option<String>,
    /// Where `@region` is, if that continent can be cut off.
    pub(crate) region: Option<String>,
    /// For harnesses that can shorten the intakes' retention.
    pub(crate) retention_s: Option<f64>,
    /// In the simulator, how long an edge that is cut off asks origins. With it, chaos changes origins too.
    pub(crate) origin_lease_s: Option<u32>,
    /// In the simulator, this share of the edges keep their caches through `kill` and `leave`, as agents do.
    #[serde(default)]
    pub(crate) agents_percent: u8,
    /// In the simulator, intakes on empty disks do not know that their network is new, as deployed ones do not.
    #[serde(default)]
    pub(crate) may_be_restored: bool,
    /// The table starts with at least this many publishers. In an uneven world they scale with the servers.
    #[serde(default)]
    publishers: u32,
    /// Of `p0`, `p1` and so on, at the start.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    staleness_bounds_s: Vec<u32>,
    #[serde(default, rename = "change", skip_serializing_if = "Vec::is_empty")]
    changes: Vec<Wish>,
    #[serde(skip_serializing)]
    chaos: Option<chaos::Chaos>,
    #[serde(default, skip_serializing)]
    incidents: incidents::Incidents,
    #[serde(default, rename = "load")]
    loads: Vec<Load>,
    #[serde(default, rename = "fault")]
    faults: Vec<Map<String, Value>>,
    #[serde(default, rename = "phase", skip_serializing_if = "Vec::is_empty")]
    pub(crate) phases: Vec<Phase>,
    #[serde(default, rename = "goal", skip_serializing_if = "Vec::is_empty")]
    pub(crate) goals: Vec<Goal>,
    /// Whether the user named the burst's city, so that no other will do.
    #[serde(skip)]
    pub(crate) insists_on_city: bool,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Load {
    pub purges_per_s: f64,
    /// A city or `@burst`. Without it, publishers are spread over the world.
    pub from: Option<String>,
    /// The mean number of URLs or tags in a request.
    #[serde(default = "one")]
    pub batch: u32,
    /// No key is purged twice.
    #[serde(default)]
    pub distinct: bool,
    /// It comes evenly from this many heavy publishers, in place of the usual ones.
    pub publishers: Option<u32>,
    /// When it starts.
    #[serde(default)]
    pub from_s: u32,
    /// When it ends, if that is before the others do.
    pub to_s: Option<u32>,
}

fn one() -> u32 {
    1
}

/// A span of whole seconds that the report measures apart.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Phase {
    pub name: String,
    pub from_s: u32,
    pub to_s: u32,
}

/// A limit on one figure of the report, which is named by a JSON pointer.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Goal {
    pub what: String,
    pub figure: String,
    /// Another figure to subtract from it.
    pub minus: Option<String>,
    /// Another figure to divide it by.
    pub divided_by: Option<String>,
    pub at_most: Option<f64>,
    pub at_least: Option<f64>,
}

impl Scenario {
    /// A built-in scenario, a variant such as `burst-tokyo`, or a file.
    pub fn find(name: &str) -> Result<Self> {
        let lower = name.to_ascii_lowercase();
        if let Some((name, text)) = BUILT_IN.iter().find(|(known, _)| *known == lower) {
            return Self::parse(name, text);
        }
        if Path::new(name).is_file() {
            let text = std::fs::read_to_string(name).with_context(|| format!("cannot read {name}"))?;
            return Self::parse(name, &text);
        }
        // Of `burst` and `burst-stalls`, the longer name must be tried first.
        for (known, text) in BUILT_IN.iter().rev() {
            if let Some(city) = lower.strip_prefix(known).and_then(|rest| rest.strip_prefix('-')) {
                let scenario = Self::parse(&lower, text)?;
                if scenario.burst_city.is_some() {
                    return Ok(Self { burst_city: Some(city.to_owned()), insists_on_city: true, ..scenario });
                }
            }
        }
        let known = Vec::from_iter(BUILT_IN.iter().map(|&(known, _)| known)).join(", ");
        bail!("`{name}` is neither a file nor one of the scenarios: {known}")
    }

    pub fn parse(name: &str, text: &str) -> Result<Self> {
        let scenario = toml::from_str(text).map_err(Into::into).and_then(Self::checked);
        Ok(Self { name: name.to_owned(), ..scenario.with_context(|| format!("in the scenario {name}"))? })
    }

    fn checked(self) -> Result<Self> {
        check_range("`seconds`", Some(self.seconds), 1.0, MAX_SECONDS)?;
        check_range("`retention_s`", self.retention_s, 1.0, MAX_SECONDS)?;
        check_range("`origin_lease_s`", self.origin_lease_s.map(f64::from), 10.0, MAX_SECONDS)?;
        ensure!(!self.loads.is_empty() || self.chaos.is_some(), "it has no [[load]]");
        for load in &self.loads {
            check_range("`purges_per_s`", Some(load.purges_per_s), 0.1, MAX_PURGES_PER_S)?;
            check_range("`batch`", Some(load.batch.into()), 1.0, 5000.0)?;
            check_range("a load's `publishers`", load.publishers.map(f64::from), 1.0, PUBLISHERS.into())?;
            check_range("a load's `from_s`", Some(load.from_s.into()), 0.0, self.seconds - 1.0)?;
            check_range(
                "a load's `to_s`",
                load.to_s.map(f64::from),
                f64::from(load.from_s) + 1.0,
                self.seconds,
            )?;
        }
        for Phase { name, from_s, to_s } in &self.phases {
            ensure!(
                from_s < to_s && f64::from(*to_s) <= self.seconds,
                "the phase `{name}` is not within `seconds`"
            );
        }
        for goal in &self.goals {
            let has_one_limit = goal.at_most.is_some() != goal.at_least.is_some();
            ensure!(has_one_limit, "the goal `{}` takes either `at_most` or `at_least`", goal.what);
        }
        check_range("`over_floor_ms`", self.over_floor_ms, 0.0, 1000.0)?;
        self.incidents.check()?;
        self.chaos.as_ref().map_or(Ok(()), chaos::Chaos::check)?;
        Ok(self)
    }

    /// The world to run on. Chaos draws it, and the load and faults with it.
    pub(crate) fn prepare(&mut self, args: &Args) -> Result<World> {
        let world = match self.chaos.take() {
            Some(chaos) => chaos.draw(self, args)?,
            None => self.world(args)?,
        };
        if let Some(nominal) = self.servers.filter(|_| self.uneven) {
            self.publishers =
                (self.publishers as usize * world.servers().min(nominal) / nominal.max(1)) as u32;
            self.servers = Some(world.servers());
        }
        self.publishers = args.publishers.unwrap_or(self.publishers);
        let (incidents, load_s) = (std::mem::take(&mut self.incidents), args.seconds.unwrap_or(self.seconds));
        self.faults.extend(incidents.draw(&world, self.seconds, load_s, args.seed));
        Ok(world)
    }

    fn world(&self, args: &Args) -> Result<World> {
        let (world, cities) = (World::open(args.world.as_deref(), None)?, args.cities.or(self.cities));
        let servers = args.servers.or(self.servers);
        let world = if self.uneven {
            world.uneven(servers.unwrap_or(world.servers()), cities, args.seed)?
        } else {
            let world = world.grown(cities.unwrap_or(0))?;
            world.scaled(servers.unwrap_or(world.servers()))?
        };
        place_intakes(world, if args.intakes.is_empty() { &self.intakes } else { &args.intakes })
    }

    /// Carries out `--stalls`, `--cores` and `--group`.
    pub(crate) fn set_stalls(&mut self, args: &Args) {
        let is_stalls = |fault: &Map<String, Value>| fault.get("fault").is_some_and(|kind| kind == "stalls");
        if let Some(percent) = args.stalls {
            let chooses_some =
                |fault: &Map<_, _>| ["count", "one_in"].iter().any(|&it| fault.contains_key(it));
            self.faults.retain(|fault| !is_stalls(fault) || chooses_some(fault));
            self.faults.push(stalls_of_all_edges(percent));
        }
        if let Some(cores) = args.cores {
            self.faults.push_mut(stalls_of_all_edges(0.0)).insert("cores".to_owned(), cores.into());
        }
        if let Some(group) = args.group {
            for fault in self.faults.iter_mut().filter(|fault| is_stalls(fault)) {
                fault.insert("group".to_owned(), group.into());
            }
        }
    }

    /// How many the load is drawn from. Heavy publishers are numbered after them.
    pub(crate) fn usual_publishers(&self) -> u32 {
        self.publishers.max(PUBLISHERS)
    }

    pub(crate) fn has_heavy_publishers(&self) -> bool {
        self.loads.iter().any(|load| load.publishers.is_some())
    }

    pub(crate) fn sources(&self, world: &World, places: &Places, args: &Args) -> Result<Vec<Source>> {
        let nominal: f64 = self.loads.iter().map(|load| load.purges_per_s).sum();
        let scale = args.rate.map_or(1.0, |rate| rate / nominal);
        let purges = nominal * scale * args.seconds.unwrap_or(self.seconds);
        ensure!(purges <= MAX_PURGES, "a scenario holds at most {MAX_PURGES} purges, not {purges:.0}");
        let mut sources = Vec::new();
        for load in &self.loads {
            let from_ms = f64::from(load.from_s) * 1e3;
            let load_us = ms_to_us(args.seconds.unwrap_or(self.seconds) * 1e3);
            let stretch_us = |at_ms| ms_to_us(self.stretch(at_ms, at_ms, load_us).0);
            let to_us = load.to_s.map_or(Micros::MAX, |to_s| stretch_us(f64::from(to_s) * 1e3));
            let shares = match &load.from {
                Some(place) => vec![(world.find_city(&places.resolve(place)?)?, 1.0)],
                None => world.publisher_shares().into_iter().enumerate().collect(),
            };
            for (city, share) in shares.into_iter().filter(|&(_, share)| share > 0.0) {
                sources.push(Source::new(
                    sources.len(),
                    city,
                    load,
                    self.usual_publishers(),
                    load.purges_per_s * scale * share,
                    stretch_us(from_ms)..to_us,
                    args.seed,
                ));
            }
        }
        Ok(sources)
    }

    /// With places filled in, and times stretched to a load of `load_us`.
    pub(crate) fn faults(&self, places: &Places, load_us: Micros) -> Result<Vec<Fault>> {
        let nominal_ms = self.seconds * 1e3;
        let resolve = |(number, fields): (usize, &Map<String, Value>)| {
            let mut fields = fields.clone();
            fields.values_mut().try_for_each(|value| places.fill_in(value))?;
            let to_the_end = !fields.contains_key("for_ms");
            fields.entry("for_ms").or_insert(nominal_ms.into());
            let mut fault = Fault::try_from(fields).with_context(|| format!("in fault {}", number + 1))?;
            check_range("a fault's end, in ms,", Some(fault.at_ms + fault.for_ms), 0.0, MAX_SECONDS * 1e3)?;
            let (start_ms, end_ms) = self.stretch(fault.at_ms, fault.at_ms + fault.for_ms, load_us);
            let end_ms = if to_the_end { (load_us + DRAIN_US) as f64 / 1e3 } else { end_ms };
            (fault.at_ms, fault.for_ms) = (start_ms, (end_ms - start_ms).max(0.0));
            Ok(fault)
        };
        self.faults.iter().enumerate().map(resolve).collect()
    }

    /// With times stretched to a load of `load_us`.
    pub(crate) fn table(&self, world: &World, places: &Places, load_us: Micros) -> Result<Table> {
        let resolve = |wish: &Wish| {
            ensure!(
                wish.at_ms <= self.seconds * 1e3,
                "the change at {} ms is not within `seconds`",
                wish.at_ms
            );
            let city = world.find_city(&places.resolve(wish.from.as_deref().unwrap_or("@burst"))?)?;
            let at_ms = self.stretch(wish.at_ms, wish.at_ms, load_us).0;
            Ok((Wish { at_ms, ..wish.clone() }, world.nearest_intakes(city)[0]))
        };
        let wishes = self.changes.iter().map(resolve).collect::<Result<_>>()?;
        // A roster is a version of the table, and never the first.
        let changes_intakes =
            self.faults.iter().any(|it| it.get("fault").and_then(|it| it.as_str()) == Some("remove"));
        Table::new(self.publishers.max(changes_intakes.into()), self.staleness_bounds_s.clone(), wishes)
    }

    pub(crate) fn stretch_phases(&mut self, load_us: Micros) {
        let stretched = |phase: &Phase| {
            let (from_ms, to_ms) =
                self.stretch(f64::from(phase.from_s) * 1e3, f64::from(phase.to_s) * 1e3, load_us);
            Phase { name: phase.name.clone(), from_s: (from_ms / 1e3) as u32, to_s: (to_ms / 1e3) as u32 }
        };
        self.phases = self.phases.iter().map(stretched).collect();
    }

    /// Times on whole seconds stay on whole seconds, so that phases and faults still line up.
    fn stretch(&self, from_ms: f64, to_ms: f64, load_us: Micros) -> (f64, f64) {
        let scale = load_us as f64 / ms_to_us(self.seconds * 1e3) as f64;
        let stretch = |ms: f64| match ms {
            0.0 => 0.0,
            _ if ms % 1e3 == 0.0 => (ms * scale / 1e3).round().max(1.0) * 1e3,
            _ => ms * scale,
        };
        let (from, to) = (stretch(from_ms), stretch(to_ms));
        (from, if to <= from && to_ms > from_ms { from + 1e3 } else { to })
    }
}

fn stalls_of_all_edges(percent: f64) -> Map<String, Value> {
    let fields = [
        ("fault", json!("stalls")),
        ("where", json!("all")),
        ("role", json!("edge")),
        ("percent", json!(percent)),
    ];
    fields.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}
