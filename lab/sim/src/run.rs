//! One run from start to end: warm up, load, settle.

use anyhow::{Result, ensure};
use larkspur_protocol::IntakeState;
use larkspur_scenario::{Harness, MILLISECOND, Micros, Plan, Progress, Record, Report, SECOND, Verdict};
use rayon::ThreadPoolBuilder;

use crate::sampler::Sampler;
use crate::shards::Shards;
use crate::shared::Shared;
use crate::simulation::Simulation;
use crate::watch::Watch;
use crate::{Bug, Costs, Probe, Summary};

/// The name of the simulator's own safety check.
pub const AUDIT: &str = "audit";

const STEP_US: Micros = 50 * MILLISECOND;
/// The load starts regardless if the cluster is not confirmed by then.
const LONGEST_WARM_UP_US: Micros = 20 * SECOND;
/// From the last node's confirmation to the load, for routes to settle.
const ROUTING_US: Micros = 3 * SECOND;
/// Routes among hundreds of cities take longer.
const ROUTING_US_PER_CITY: Micros = 30 * MILLISECOND;
/// With fewer, a thread spends its time on waiting for the others.
const SERVERS_PER_THREAD: usize = 60;

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Affects only how long the run takes. The default suits the world and the machine.
    pub threads: Option<usize>,
    pub show_progress: bool,
    /// Selectors, or `intakes`: the nodes whose status is printed as the run goes on.
    pub watch: Vec<String>,
    /// Rounded up to whole steps of 50 ms.
    pub watch_every_ms: u32,
    /// Selectors: the servers to which frames are traced.
    pub trace: Vec<String>,
    pub probe: bool,
    /// Planted in every node.
    pub bug: Option<Bug>,
    pub costs: Costs,
}

pub struct Outcome {
    pub record: Record,
    pub summary: Summary,
    /// Whether servers' dates and confirmations were true, judged on frames applied after their acknowledgement.
    pub audit: Verdict,
    /// What each intake said of itself at the end, if it was running.
    pub intake_states: Vec<Option<IntakeState>>,
    /// For each frame, its way to the last of the servers that were traced. The slowest is first.
    pub ways: Vec<String>,
    pub probe: Option<Probe>,
}

impl Outcome {
    pub fn report(&self, plan: &Plan) -> Report {
        let mut harness = Harness { simulated: true, ..Harness::default() };
        for scheduled in &plan.schedule.faults {
            // The checker is not told of these, so they are as a hypervisor's on a real machine.
            if scheduled.fault.stalls().is_some_and(|stalls| stalls.excused == Some(false)) {
                harness.starved_nodes.extend(&scheduled.victims);
            }
        }
        if self.summary.confirmed_after_ms.is_none() {
            harness.warnings.push("Some nodes were still unconfirmed when the load began.".to_owned());
        }
        harness.extra.insert("queue_drops".to_owned(), self.summary.queue_drops.into());
        harness.extra.insert("counters".to_owned(), serde_json::json!(self.summary.counters));
        harness.extra.insert("roles".to_owned(), self.summary.roles_json());
        harness.extra.extend(self.probe.iter().map(|probe| ("probe".to_owned(), serde_json::json!(probe))));
        Report::with_checks(plan, &self.record, harness, [(AUDIT, self.audit.clone())])
    }
}

pub fn run(plan: &Plan, options: &Options) -> Result<Outcome> {
    let cores = std::thread::available_parallelism()?.get();
    match options.threads.unwrap_or((plan.world.servers() / SERVERS_PER_THREAD).min(cores)) {
        0 | 1 => carry_out(plan, options, false),
        threads => {
            ThreadPoolBuilder::new().num_threads(threads).build()?.install(|| carry_out(plan, options, true))
        }
    }
}

fn carry_out(plan: &Plan, options: &Options, is_parallel: bool) -> Result<Outcome> {
    let traced = options.trace.iter().map(|it| plan.world.select(it)).collect::<Result<Vec<_>, _>>()?;
    let shards = Shards::new(plan);
    let shared = Shared::new(plan, shards.places.clone(), options)?;
    let mut run = Run {
        simulation: Simulation::new(&shared, &shards, is_parallel)?,
        watch: Watch::new(plan, &options.watch)?,
        watch_steps: (options.watch_every_ms as u64).div_ceil((STEP_US / MILLISECOND) as u64).max(1),
        progress: options.show_progress.then(|| Progress::new(plan)),
    };

    let confirmed_after_ms = run.warm_up()?;
    let cities = plan.world.cities().iter().filter(|city| city.has_nodes()).count();
    let routing_us = ROUTING_US.max(cities as Micros * ROUTING_US_PER_CITY);
    // On a whole second, so that steps and the watch line up with the load.
    let earliest_ns = run.simulation.now_ns + nanos(routing_us.max(-plan.start_us));
    run.simulation.schedule(earliest_ns.next_multiple_of(nanos(SECOND)));
    run.advance_to(0)?;
    let frames_one_in = if traced.is_empty() { Probe::frames_one_in(plan) } else { 1 };
    if options.probe || !traced.is_empty() {
        run.simulation.trace_frames(frames_one_in);
    }
    if options.probe {
        run.simulation.log_links();
    }

    let mut sampler = Sampler::new(plan, &run.simulation, confirmed_after_ms);
    let mut stops_us: Vec<Micros> = (SECOND..plan.end_us).step_by(SECOND as usize).collect();
    stops_us.extend([plan.load_us, plan.end_us]);
    stops_us.sort_unstable();
    stops_us.dedup();
    for stop_us in stops_us {
        run.advance_to(stop_us)?;
        sampler.take(&run.simulation);
    }

    let intake_states = intake_states(&run.simulation, plan.world.intakes().len());
    let (costs, summary) = sampler.finish(&run.simulation);
    let audit = run.simulation.audit();
    let (mut hops, links) = (run.simulation.take_hops(), run.simulation.take_link_log());
    let mut record = run.simulation.finish();
    record.merge(costs);
    crate::hops::sort(&mut hops);
    let probe = options.probe.then(|| Probe::new(plan, &record, &hops, frames_one_in, &links));
    let ways = crate::hops::describe(plan, &record.attempts, &hops, &traced.concat());
    Ok(Outcome { record, summary, audit, intake_states, ways, probe })
}

struct Run<'run> {
    simulation: Simulation<'run>,
    watch: Watch<'run>,
    watch_steps: u64,
    progress: Option<Progress>,
}

impl Run<'_> {
    /// Returns when every node was confirmed, and had the table.
    fn warm_up(&mut self) -> Result<Option<u64>> {
        while self.simulation.awaits_first_table() {
            ensure!(self.simulation.now_ns < nanos(LONGEST_WARM_UP_US), "the first table reached no edge");
            self.step(u64::MAX, true)?;
        }
        let booted_ns = self.simulation.now_ns;
        self.simulation.boot_the_rest();
        while self.simulation.now_ns < booted_ns + nanos(LONGEST_WARM_UP_US) {
            self.step(u64::MAX, true)?;
            let now_ns = self.simulation.now_ns;
            let mut statuses =
                self.simulation.machines().filter(|it| !it.was_added).map(|machine| machine.status(now_ns));
            if self.simulation.has_table()
                && statuses.all(|status| status.is_some_and(|status| status.confirmation_age_ms.is_some()))
            {
                return Ok(Some((now_ns - booted_ns) / nanos(MILLISECOND)));
            }
        }
        Ok(None)
    }

    fn advance_to(&mut self, end_us: Micros) -> Result<()> {
        let end_ns = self.simulation.timebase.true_ns(end_us);
        while self.simulation.now_ns < end_ns {
            self.step(end_ns, false)?;
        }
        Ok(())
    }

    fn step(&mut self, limit_ns: u64, is_warming_up: bool) -> Result<()> {
        let simulation = &mut self.simulation;
        simulation.step_to((simulation.now_ns + 1).next_multiple_of(nanos(STEP_US)).min(limit_ns))?;
        if simulation.now_ns.is_multiple_of(self.watch_steps * nanos(STEP_US)) {
            let time = if is_warming_up {
                format!("boot+{:.2}", simulation.now_ns as f64 / 1e9)
            } else {
                format!("{:.2}", simulation.now_us() as f64 / 1e6)
            };
            self.watch.print(&time, simulation)?;
        }
        if let Some(progress) = &mut self.progress {
            progress.update(simulation.now_us(), simulation.purges_acknowledged());
        }
        Ok(())
    }
}

fn intake_states(simulation: &Simulation, intakes: usize) -> Vec<Option<IntakeState>> {
    let state =
        |node| simulation.machine(node).intake(simulation.now_ns).map(|(it, now)| it.core.status(now).state);
    (0..intakes).map(state).collect()
}

fn nanos(us: Micros) -> u64 {
    us as u64 * 1000
}
