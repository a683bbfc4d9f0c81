//! Everything that a run will do. The same arguments give the same plan on any machine.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::Tuning;
use larkspur_world::{Fault, PROMISE_MS, World};

use crate::args::MAX_SECONDS;
use crate::check::misses_fast;
use crate::readers::{STALE_AFTER_US, SWEEP_US, Survey};
use crate::scenario::{DRAIN_US, Places, place_intakes};
use crate::schedule::{CATCH_UP_US, Physics, Reach, TAIL_PROMISE_US};
use crate::workload::{Workload, read_faults};
use crate::{Args, Micros, Readers, Record, Requests, SECOND, Scenario, Schedule, Table, ms_to_us, seconds};

/// A publisher gives up on an intake after this long, and tries the next nearest.
pub const ATTEMPT_TIMEOUT_US: Micros = 2 * SECOND;
/// A request goes to this many intakes at most, each of them once.
pub const MAX_ATTEMPTS: usize = larkspur_protocol::MAX_INTAKES;

/// Readers warm their copies in this time before the load.
const WARM_UP_US: Micros = 2 * SECOND;
/// A workload's fault that outlasts its purges by more than this is taken to mean "throughout".
const LONGEST_OVERHANG_US: Micros = 600 * SECOND;

#[derive(Clone, Debug)]
pub struct Plan {
    pub world: World,
    pub seed: u64,
    pub tuning: Tuning,
    /// Each `--tune` that made it.
    pub tuned: Vec<String>,
    pub cached_keys: usize,
    /// How many of a city's servers share a machine.
    pub group: usize,
    pub schedule: Schedule,
    pub readers: Readers,
    pub table: Table,
    /// The first read, before zero. Every node is up and confirmed by then.
    pub start_us: Micros,
    /// No request is due from here on.
    pub load_us: Micros,
    /// The last read starts a second before this.
    pub end_us: Micros,
    /// How many publishers there must be, from `p0`.
    pub publishers: u32,
    /// How many URLs and tags the whole load holds.
    pub purges: u64,
    /// How long the intakes' logs should keep frames, if the scenario shortens that.
    pub retention_us: Option<Micros>,
    pub(crate) scenario: Scenario,
    pub(crate) physics: Arc<Physics>,
    /// For each city, whether it is in the scenario's `@region`.
    pub(crate) in_region: Vec<bool>,
    pub(crate) notes: Vec<String>,
    workload: Workload,
    nearest_intakes: Vec<Vec<usize>>,
}

impl Plan {
    /// From a purge's arrival at its intake until a server applied it, less the freezes that are excused.
    pub fn latency_us(&self, intake: usize, server: usize, span_us: Range<Micros>) -> Micros {
        span_us.end - span_us.start - self.physics.frozen_us(intake, server, span_us.start, span_us.end)
    }

    /// The fastest path that the faults left when a purge arrived.
    pub fn floor_us(&self, intake: usize, server: usize, arrived_us: Micros) -> Micros {
        self.physics.floor_us(intake, server, arrived_us)
    }

    /// Whether a purge that a server applied in this span was past a limit of `fast` that bound it.
    pub fn is_late(&self, intake: usize, server: usize, span_us: Range<Micros>) -> bool {
        let (Range { start, end }, latency_us) = (span_us.clone(), self.latency_us(intake, server, span_us));
        let over_floor_us = |ms| self.floor_us(intake, server, start).saturating_add(ms_to_us(ms));
        let limit_us = self.scenario.over_floor_ms.map_or(0, over_floor_us).max(ms_to_us(PROMISE_MS));
        latency_us > limit_us && self.physics.is_due_promptly(intake, server, start, end)
            || latency_us > TAIL_PROMISE_US
                && self.physics.reach(intake, server, start, end) != Reach::Neither
    }

    /// Those that were measured, and miss `fast`.
    pub fn servers_missing(&self, record: &Record) -> impl Iterator<Item = usize> + Clone {
        record.tally.servers.iter().filter(|(_, tally)| misses_fast(self, tally)).map(|(&node, _)| node)
    }

    /// The scenario's, with their seconds, or else the whole load.
    pub fn phases(&self) -> Vec<(String, Range<u64>)> {
        let named = self.scenario.phases.iter().map(|it| (it.name.clone(), it.from_s.into()..it.to_s.into()));
        let whole = ("load".to_owned(), 0..(self.load_us as u64).div_ceil(SECOND as u64));
        named.chain(self.scenario.phases.is_empty().then_some(whole)).collect()
    }

    /// Reads the whole load twice, to check it and to choose what readers will watch.
    pub fn new(args: &Args) -> Result<Self> {
        let Some(folder) = &args.workload else {
            let name = args.scenario.as_ref().context("name a scenario, or give --workload")?;
            return Self::of_scenario(Scenario::find(name)?, args);
        };
        args.check()?;
        let world = place_intakes(World::open(args.world.as_deref(), args.servers)?, &args.intakes)?;
        let until_us = ms_to_us(args.seconds.unwrap_or(MAX_SECONDS + 1.0) * 1e3);
        let workload = Workload::Folder { folder: folder.clone(), until_us };
        let faults = read_faults(folder, &world)?;
        let survey = Survey::new(&world, workload.requests(&world, |_| true)?, &faults, &[], args.seed)?;
        ensure!(survey.purges > 0, "{} has no purges to send", folder.join("purges.jsonl").display());
        let load_us = args.seconds.map_or((survey.last_us / SECOND + 1) * SECOND, |_| until_us);
        let mut notes = Vec::new();
        let faults = cut_short(faults, load_us, args.seconds.is_some(), &mut notes);
        let mut scenario = Scenario::default();
        scenario.name = folder.display().to_string();
        Ok(Self { notes, ..Self::assemble(args, scenario, world, workload, &faults, survey, load_us)? })
    }

    /// With this scenario, whichever the arguments name.
    pub fn of_scenario(mut scenario: Scenario, args: &Args) -> Result<Self> {
        args.check()?;
        let world = scenario.prepare(args)?;
        scenario.set_stalls(args);
        let places = Places::find(&world, &scenario)?;
        let load_us = ms_to_us(args.seconds.unwrap_or(scenario.seconds) * 1e3);
        let faults = scenario.faults(&places, load_us)?;
        let table = scenario.table(&world, &places, load_us)?;
        scenario.stretch_phases(load_us);
        for place in ["@burst", "@neighbour", "@transit", "@remote", "@region"] {
            scenario.about = scenario.about.replace(place, &places.resolve(place)?);
        }
        let region = world.select(&places.region)?;
        let workload =
            Workload::Generated { sources: scenario.sources(&world, &places, args)?, until_us: load_us };
        let survey =
            Survey::new(&world, workload.requests(&world, |_| true)?, &faults, &table.sites, args.seed)?;
        let mut plan = Self::assemble(args, scenario, world, workload, &faults, survey, load_us)?;
        plan.publishers = table.members().map(|site| site + 1).fold(plan.publishers, u32::max);
        plan.table = table;
        region.into_iter().for_each(|node| plan.in_region[plan.world.nodes()[node].city] = true);
        if let Some(percent) = args.stalls {
            plan.notes.push(format!("Every edge is frozen {percent}% of the time."));
        }
        if plan.group > 1 {
            plan.notes.push(format!("A city's servers share machines, {} to each.", plan.group));
        }
        if let Some(rate) = args.rate {
            plan.notes.push(format!("The load is scaled to {rate} purges a second."));
        }
        if args.seconds.is_some_and(|seconds| seconds != plan.scenario.seconds)
            && !plan.scenario.phases.is_empty()
        {
            plan.notes.push(format!(
                "The scenario's {} s are scaled to {} s.",
                plan.scenario.seconds,
                seconds(load_us)
            ));
        }
        Ok(plan)
    }

    fn assemble(
        args: &Args,
        scenario: Scenario,
        world: World,
        workload: Workload,
        faults: &[Fault],
        survey: Survey,
        load_us: Micros,
    ) -> Result<Self> {
        let schedule = Schedule::new(&world, faults, args.seed)?;
        let physics =
            Physics::new(&world, &schedule, &survey.offered, scenario.over_floor_ms.is_some())?.into();
        let sweep_us = match args.settle {
            Some(settle) => schedule.faults_end_us().max(load_us) + ms_to_us(settle * 1e3),
            None => (schedule.healed_us() + CATCH_UP_US).max(load_us + STALE_AFTER_US),
        };
        let (publishers, purges) = (survey.publishers, survey.purges);
        let requests = workload.requests(&world, |_| true)?;
        let readers = Readers::new(&world, survey, requests, -WARM_UP_US..sweep_us)?;
        Ok(Self {
            seed: args.seed,
            tuning: crate::tuning(&args.tune)?,
            tuned: args.tune.clone(),
            cached_keys: args.cached_keys as usize,
            group: faults
                .iter()
                .filter_map(|fault| fault.stalls()?.group)
                .chain(args.group)
                .max()
                .unwrap_or(1),
            schedule,
            readers,
            table: Table::default(),
            start_us: -WARM_UP_US,
            load_us,
            end_us: sweep_us + SWEEP_US + SECOND,
            publishers,
            purges,
            retention_us: scenario.retention_s.map(|seconds| ms_to_us(seconds * 1e3)),
            scenario,
            physics,
            in_region: vec![false; world.cities().len()],
            notes: Vec::new(),
            workload,
            nearest_intakes: (0..world.cities().len()).map(|city| world.nearest_intakes(city)).collect(),
            world,
        })
    }

    /// The first node on this one's machine.
    pub fn machine(&self, node: usize) -> usize {
        self.world.machine(node, self.group)
    }

    /// The scenario's name, or the workload's folder.
    pub fn name(&self) -> &str {
        &self.scenario.name
    }

    /// The requests of publishers in the chosen cities.
    pub fn requests(&self, from_city: impl Fn(usize) -> bool) -> Result<Requests> {
        self.workload.requests(&self.world, from_city)
    }

    pub fn remake(&self, recipe: crate::Recipe) -> Option<crate::Request> {
        self.workload.remake(recipe)
    }

    /// The order in which a publisher in this city tries the intakes.
    pub fn intakes_by_distance(&self, city: usize) -> &[usize] {
        &self.nearest_intakes[city]
    }

    pub(crate) fn servers(&self) -> Range<usize> {
        self.world.intakes().len()..self.world.nodes().len()
    }

    pub(crate) fn node_name(&self, node: usize) -> &str {
        &self.world.nodes()[node].name
    }

    pub fn agents_percent(&self) -> u8 {
        self.scenario.agents_percent
    }

    pub fn origin_lease_us(&self) -> Micros {
        Micros::from(self.scenario.origin_lease_s.unwrap_or(3600)) * SECOND
    }

    pub fn may_be_restored(&self) -> bool {
        self.scenario.may_be_restored
    }
}

/// Ends with the load those faults that would otherwise keep the run going to no purpose.
fn cut_short(
    mut faults: Vec<Fault>,
    load_us: Micros,
    is_cut_off: bool,
    notes: &mut Vec<String>,
) -> Vec<Fault> {
    let drained_ms = (load_us + DRAIN_US) as f64 / 1e3;
    let limit_ms = if is_cut_off { drained_ms } else { (load_us + LONGEST_OVERHANG_US) as f64 / 1e3 };
    let mut cut = 0;
    faults.retain_mut(|fault| {
        if fault.at_ms + fault.for_ms <= limit_ms {
            return true;
        }
        cut += 1;
        fault.for_ms = drained_ms - fault.at_ms;
        fault.for_ms > 0.0
    });
    if cut > 0 {
        notes.push(format!("Faults that outlast the purges end at {} s ({cut} of them).", drained_ms / 1e3));
    }
    faults
}
