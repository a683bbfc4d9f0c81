//! `larkspur bench`: a plan carried out on real processes, on one machine or on many.
//!
//! Every part runs this same course. It works out its own share from the plan, and gives the others
//! nothing but measurements.

mod ballast;
mod census;
mod clocks;
mod connections;
mod errands;
mod findings;
mod incidents;
mod lags;
mod machine;
mod operators;
mod origin;
mod part;
mod placement;
mod publishers;
mod readers;
mod stage;
mod stalls;
mod team;
mod threads;
mod traces;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use findings::Findings;
use futures_util::future::OptionFuture;
use larkspur_emulator::Gauges;
use larkspur_scenario::{
    Ledger, MILLISECOND, MachineStalls, Micros, Outcome, Plan, Progress, Record, Report, SECOND,
};
use larkspur_world::NodeFault;
use machine::{MachineLoad, MachineSecond, Watched};
use operators::Operators;
pub use part::Part;
use publishers::Publishers;
pub use stage::Stage;
use team::{ASSEMBLY_TIME, SILENCE, Team};
use threads::RoleSeconds;
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::blueprint::Blueprint;
use crate::client::Client;
use crate::edges::{EdgeArgs, Edges};
use crate::fleet::{Fleet, unsupported};
use crate::machine_time::{from_us, now_us};
use crate::process;
use crate::supervisor::Target;
use crate::up::claim_folder;

/// From the last node's being ready to the first read. Routes settle, and every part hears of the start.
const LEAD_US: Micros = 3 * SECOND;
/// Traces reach their files this soon.
const TRACE_FLUSH_US: Micros = 300 * MILLISECOND;
const SERVERS_PER_CORE: usize = 6;
const MAX_INTAKE_THREADS: usize = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct BenchArgs {
    #[command(flatten)]
    pub lab: larkspur_scenario::Args,
    /// Keeps each node's config, log, data, trace and CPU by second in this new folder [default: a temporary one]
    #[arg(long, value_name = "FOLDER")]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    pub edges: EdgeArgs,
    /// Emulates no delay and applies no fault of links or clocks, for when they come from outside
    #[arg(long)]
    pub real_links: bool,
    /// Adds each link's whole delay to the real time between machines, which otherwise counts toward it
    #[arg(long, conflicts_with = "real_links")]
    pub add_transit: bool,
    /// Runs on several machines: each part's address, with commas between them. Its nodes use the ports that follow.
    /// Written CITY=HOST:PORT, a part runs only that city's nodes, and one without a city runs none
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires_all = ["part", "key"], conflicts_with = "shield")]
    pub parts: Vec<String>,
    /// This machine's place in --parts, from 0. Part 0 prints the report
    #[arg(long, value_name = "I", requires = "parts")]
    pub part: Option<usize>,
    /// A secret that all parts share, from which the cluster's keys and tokens follow
    #[arg(long, value_name = "TEXT", env = "LARKSPUR_BENCH_KEY", hide_env_values = true)]
    pub key: Option<String>,
}

pub async fn bench(args: BenchArgs) -> Result<ExitCode> {
    let (plan, notes) = plan_to_fit(&args)?;
    let stop_requested = process::stop_requested()?;
    let temporary = tempfile::Builder::new().prefix("larkspur-bench-").tempdir()?;
    let dir = args.dir.as_deref().unwrap_or(temporary.path());
    ensure!(!dir.join("nodes").exists(), "{} holds an earlier run: give a new folder", dir.display());
    let (folder, _lock) = claim_folder(dir)?;
    let mut started = None;
    let outcome = tokio::select! {
        outcome = run(&args, (plan, notes), folder, &mut started) => outcome,
        () = stop_requested => Err(anyhow::anyhow!("stopped by a signal")),
    };
    if let Some(fleet) = started {
        fleet.stop().await;
    }
    outcome
}

/// Unless told how many servers to run, a machine on its own runs as many as it can carry.
fn plan_to_fit(args: &BenchArgs) -> Result<(Plan, Vec<String>)> {
    let (plan, most) =
        (Plan::new(&args.lab)?, SERVERS_PER_CORE * std::thread::available_parallelism()?.get());
    if args.lab.servers.is_some() || !args.parts.is_empty() || plan.world.servers() <= most {
        return Ok((plan, Vec::new()));
    }
    let note =
        format!("The world is scaled to {most} servers to fit this machine. --servers sets another size.");
    Ok((Plan::new(&larkspur_scenario::Args { servers: Some(most), ..args.lab.clone() })?, vec![note]))
}

async fn run(
    args: &BenchArgs,
    (plan, notes): (Plan, Vec<String>),
    folder: PathBuf,
    started: &mut Option<Arc<Fleet>>,
) -> Result<ExitCode> {
    let (part, mut team) = Part::join(args, &plan).await?;
    let outcome = take_part(args, (plan, notes), folder, started, part, &mut team).await;
    team.pass_on(outcome).await
}

async fn take_part(
    args: &BenchArgs,
    (plan, mut notes): (Plan, Vec<String>),
    folder: PathBuf,
    started: &mut Option<Arc<Fleet>>,
    Part { number, cores, clocks, key, addresses, machines, nodes, ports: _ports, errands }: Part,
    team: &mut Team,
) -> Result<ExitCode> {
    let stage = Arc::new(Stage::new(plan, clocks));
    let plan = &stage.plan;
    let origin = origin::start(Arc::clone(&stage), number, team).await?;
    let fleet = started.insert(Fleet::new(Blueprint {
        lineup: crate::intakes::Lineup::fixed(&plan.world),
        program: std::env::current_exe()?,
        world: plan.world.clone(),
        machines,
        filled: ballast::edges(plan, &nodes),
        local: nodes,
        publishers: plan.publishers as usize,
        origin: format!("http://{origin}").parse()?,
        tuning: plan.tuning.clone(),
        seed: plan.seed,
        intake_threads: (cores / 2).clamp(1, MAX_INTAKE_THREADS),
        retention_s: plan.retention_us.map(|retention_us| (retention_us / SECOND) as u32),
        emulate_links: !args.real_links,
        absorb_transit: !args.add_transit,
        trace_applies: true,
        edges: Edges::new(&args.edges, &plan.world)?,
        keep_backups: plan.schedule.faults.iter().any(|fault| fault.action() == Some(NodeFault::Rollback)),
        folder,
        addresses,
        key,
    })?);
    let gauges = Arc::new(Gauges::open(&fleet.blueprint.map_path())?);
    stage.clocks.steer(Arc::clone(&gauges));
    // The first edges to join come to feed their city, and the placement has left room for those.
    for first_wave in [true, false] {
        fleet.start(|node| placement::starts_first(&plan.world, node) == first_wave).await?;
        team.barrier().await?;
    }
    let operators = (number == 0).then(|| Operators {
        stage: Arc::clone(&stage),
        fleet: Arc::clone(fleet),
        client: Client::default(),
    });
    if let Some(operators) = &operators {
        operators.prepare().await?;
    }
    let publishers = Publishers::start(Arc::clone(&stage), &fleet.blueprint, errands).await?;
    ballast::load(&stage, fleet).await?;
    team.barrier().await?;
    stage.set_zero(team.spread(Some(now_us() + LEAD_US - plan.start_us)).await?);
    notes.extend(schedule_faults(&stage, fleet)?);

    let watch = machine::watch(Arc::clone(&stage), gauges, number);
    let (record, mut findings, seconds) =
        perform(&stage, fleet, (publishers, operators), watch, team).await?;
    std::fs::write(fleet.blueprint.folder.join("machine.json"), serde_json::to_vec(&seconds)?)?;
    findings.machines.iter_mut().for_each(|machine| machine.cores = cores);
    let lost_parts = finish(team, fleet).await?;
    let pooled = pool(team, &stage, &fleet.blueprint, cores, (record, findings)).await?;
    let mut incidents =
        team.spread(pooled.as_ref().map(|(record, _)| incidents::choose(plan, &record.tally))).await?;
    incidents::explain(&mut incidents, &stage, &fleet.blueprint, &seconds);
    let Some(((record, findings), incidents)) =
        pooled.zip(team.gather(incidents, |ours, theirs| incidents::merge(ours, theirs)).await?)
    else {
        return Ok(ExitCode::SUCCESS);
    };
    let (is_whole, findings) = (lost_parts.is_empty(), Findings { incidents, lost_parts, ..findings });
    let code = Report::new(plan, &record, findings.into_harness(notes)).deliver(&args.lab)?;
    Ok(if is_whole { code } else { ExitCode::FAILURE })
}

/// Stops the nodes once every part has finished, and returns the parts that are lost. Nodes that have collapsed can
/// keep the parts from reaching each other, so they stop in any case after a while.
async fn finish(team: &mut Team, fleet: &Fleet) -> Result<Vec<usize>> {
    let mut regrouping = pin!(team.regroup(ASSEMBLY_TIME));
    match timeout(SILENCE, &mut regrouping).await {
        Ok(lost_parts) => {
            fleet.stop().await;
            lost_parts
        }
        Err(_) => tokio::join!(regrouping, fleet.stop()).0,
    }
}

/// Faults spare every other real cache, and strike only its agent.
fn target_of(node: usize) -> Target {
    if node.is_multiple_of(2) { Target::Agent } else { Target::Both }
}

/// Gives a note for each kind of fault that is left out.
fn schedule_faults(stage: &Stage, fleet: &Fleet) -> Result<Vec<String>> {
    let (mut faults, mut notes) = (Vec::new(), Vec::new());
    for scheduled in &stage.plan.schedule.faults {
        let reason = unsupported(&scheduled.fault);
        // Stalls need no limit on cores.
        if reason.is_none() || scheduled.fault.stalls().is_some() {
            faults.push((&scheduled.fault, &*scheduled.victims));
        }
        notes.extend(reason.map(|reason| format!("Left out: {reason}.")));
    }
    if !fleet.blueprint.emulate_links {
        notes.push("The links were real: no delay, and no fault of links or clocks, was emulated.".into());
    }
    notes.sort();
    notes.dedup();
    fleet.schedule(from_us(stage.to_local_us(0)), faults, target_of)?;
    Ok(notes)
}

/// Part 0 shows how far all have come, for as long as they stay in touch. The run does not depend on that.
async fn follow_progress(stage: &Stage, publishers: &Publishers, team: &mut Team) {
    let mut progress = None;
    let following = async {
        for at_us in (stage.plan.start_us..stage.plan.end_us).step_by(SECOND as usize) {
            stage.sleep_until(at_us).await;
            let ours = publishers.purges_acknowledged.load(Ordering::Relaxed);
            match team.gather(ours, |all, theirs| *all += theirs).await {
                Ok(Some(all)) => {
                    progress.get_or_insert_with(|| Progress::new(&stage.plan)).update(at_us, all)
                }
                Ok(None) => {}
                Err(error) => {
                    eprintln!("{error:#}. The run goes on, and the parts meet again at its end.");
                    break;
                }
            }
        }
        std::future::pending().await
    };
    tokio::select! {
        () = following => {}
        () = stage.sleep_until(stage.plan.end_us + TRACE_FLUSH_US) => {}
    }
}

/// Runs this part's publishers, readers and operators to the plan's end, and gives their notes on the plan's time.
async fn perform(
    stage: &Arc<Stage>,
    fleet: &Arc<Fleet>,
    (publishers, operators): (Arc<Publishers>, Option<Operators>),
    watch: impl Future<Output = Result<Watched>> + Send + 'static,
    team: &mut Team,
) -> Result<(Record, Findings, Vec<MachineSecond>)> {
    // The watch for stalls ends with this future too, or a signal would have to wait for the plan's end.
    let (performing, end_us) = (Arc::new(()), stage.to_local_us(stage.plan.end_us));
    let watched = Arc::downgrade(&performing);
    let is_over = move || watched.strong_count() == 0 || now_us() > end_us;
    let actors = async {
        anyhow::Ok(tokio::try_join!(
            tokio::spawn(Arc::clone(&publishers).run()),
            tokio::spawn(readers::run(Arc::clone(stage), Arc::clone(fleet))),
            async { Ok(census::run(stage, &fleet.blueprint).await) },
            tokio::spawn(watch),
            tokio::spawn(threads::watch(Arc::clone(stage), Arc::clone(fleet))),
            tokio::task::spawn_blocking(|| stalls::watch(is_over)),
            tokio::spawn(OptionFuture::from(operators.map(Operators::run))),
        )?)
    };
    let (actors, ()) = tokio::join!(actors, follow_progress(stage, &publishers, team));
    let (load, reads, mut census, machine, mut node_seconds, stalls, operated) = actors?;
    let mut file = BufWriter::new(File::create(fleet.blueprint.folder.join("seconds.jsonl"))?);
    for (&key, second) in &mut node_seconds {
        census.complete(key, second);
        writeln!(file, "{}", serde_json::to_string(second)?)?;
    }
    file.flush()?;
    let (load, errors_us) = (load?, stage.clock_errors_us());
    let Watched { load: machine, seconds, readings } = machine?;
    let machine = MachineLoad {
        nodes: fleet.blueprint.local.len(),
        first_node: fleet.blueprint.local.first().map(|&node| stage.plan.world.nodes()[node].name.clone()),
        clock_error_median_us: errors_us.get(errors_us.len() / 2).copied().unwrap_or(0),
        clock_error_worst_us: errors_us.last().copied().unwrap_or(0),
        clock_offset_us: stage.clocks.offset_us(),
        ..machine
    };
    let mut record = Record {
        attempts: load.attempts,
        receipts: load.receipts,
        reads,
        nodes: census.nodes,
        traffic: census.traffic,
        children: fleet.blueprint.edges.children.clone(),
        agents: (0..stage.plan.world.nodes().len())
            .filter(|&node| fleet.blueprint.edges.cache(node).is_some() && target_of(node) == Target::Agent)
            .collect(),
        stalls: vec![MachineStalls { nodes: fleet.blueprint.local.clone(), spans_us: stalls? }],
        // Two machines can err in opposite directions.
        clock_error_us: 2 * machine.clock_error_worst_us,
        ..operated.unwrap_or_default()
    };
    retime(&mut record, stage.hindsight());
    let findings = Findings {
        starved_nodes: fleet.blueprint.local.iter().copied().filter(|_| machine.was_starved()).collect(),
        machine_of: fleet.blueprint.local.iter().map(|&node| (node, machine.part)).collect(),
        machines: vec![machine],
        roles: census.roles,
        role_seconds: RoleSeconds::of(node_seconds.values()),
        readings,
        incidents: Vec::new(),
        lost_parts: Vec::new(),
        load_lateness: load.lateness,
        unsent: load.unsent,
        read_wait: load.read_wait,
        failures: fleet.failures(),
    };
    Ok((record, findings, seconds))
}

fn retime(record: &mut Record, to_plan: impl Fn(i64) -> Micros) {
    let convert = |time_us: &mut i64| *time_us = to_plan(*time_us);
    for attempt in &mut record.attempts {
        [&mut attempt.sent_us, &mut attempt.ended_us].into_iter().for_each(convert);
        if let Outcome::Saved { arrived_us, .. } = &mut attempt.outcome {
            convert(arrived_us);
        }
    }
    for read in &mut record.reads {
        [&mut read.started_us, &mut read.ended_us].into_iter().for_each(convert);
        read.reply.iter_mut().for_each(|reply| convert(&mut reply.stamp_us));
    }
    for change in &mut record.changes {
        let saved = change.saved.iter_mut().flat_map(|saved| [&mut saved.sent_us, &mut saved.at_us]);
        saved.chain([&mut change.sent_us]).chain(&mut change.done_us).for_each(convert);
    }
    let stalls = record.stalls.iter_mut().flat_map(|machine| &mut machine.spans_us);
    stalls.flat_map(|span| [&mut span.start, &mut span.end]).for_each(convert);
    record.sightings.iter_mut().for_each(|sighting| convert(&mut sighting.at_us));
    record.token_tries.iter_mut().flat_map(|it| [&mut it.started_us, &mut it.ended_us]).for_each(convert);
    record.receipts.iter_mut().flat_map(|receipt| &mut receipt.done_us).for_each(convert);
}

/// Attempts go up to part 0 and come back as a ledger, against which each part counts its own edges.
/// Part 0 ends up with everything.
async fn pool(
    team: &mut Team,
    stage: &Stage,
    blueprint: &Blueprint,
    cores: usize,
    (mut record, findings): (Record, Findings),
) -> Result<Option<(Record, Findings)>> {
    let attempts = team.gather(std::mem::take(&mut record.attempts), Vec::extend).await?;
    let ledger = attempts.as_ref().map(|attempts| {
        let mut ledger = Ledger::new(&stage.plan);
        attempts.iter().for_each(|attempt| ledger.enter(attempt));
        ledger
    });
    let ledger = team.spread(ledger).await?;
    record
        .merge(block_in_place(|| traces::tally(&stage.plan, blueprint, &ledger, cores, &stage.hindsight()))?);
    if findings.starved_nodes.is_empty() {
        record.tally.call_sound();
    }
    record.attempts = attempts.unwrap_or_default();
    // A part that is still counting reads nothing, and a link times out if a large record waits for it.
    team.barrier().await?;
    let merge = |all: &mut (Record, Findings), (record, findings)| {
        all.0.merge(record);
        all.1.merge(findings);
    };
    team.gather((record, findings), merge).await
}
