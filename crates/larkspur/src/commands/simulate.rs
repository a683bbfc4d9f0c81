use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use larkspur_scenario::Plan;
use larkspur_sim::{Costs, Options, Sweep};
use larkspur_world::{Placement, World};

#[derive(clap::Subcommand)]
pub enum SimulateCommand {
    /// Run a scenario in the simulator, and check every promise. Exits 1 if one is broken
    Sim(Box<SimArgs>),
    /// Show the least latency that a placement of intakes allows, and the cities it leaves too far away
    Floor(FloorArgs),
}

#[derive(clap::Args)]
pub struct SimArgs {
    #[command(flatten)]
    lab: larkspur_scenario::Args,
    /// Changes nothing but the time taken [default: to suit the world and the machine]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// Runs the seeds from A up to but not including B, and prints a line for each check that one fails
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, conflicts_with_all = ["seed", "html", "watch", "trace", "probe", "summary"])]
    seeds: Option<Range<u64>>,
    /// With --seeds: cuts each failure down to the faults that it needs, writes it here, and sorts failures by those
    #[arg(long, value_name = "FOLDER", requires = "seeds", conflicts_with = "workload")]
    reduce: Option<PathBuf>,
    /// Prints these nodes' events and status as the run goes on: nodes, cities, continents, `intakes` or `all`
    #[arg(long, value_name = "WHO,WHO", value_delimiter = ',')]
    watch: Vec<String>,
    /// How often --watch prints, in simulated time
    #[arg(long, value_name = "MS", default_value_t = 1000, requires = "watch")]
    every_ms: u32,
    /// Prints each frame's hops and waits on its way to the last of these servers, the slowest first, on standard error
    #[arg(long, value_name = "WHO,WHO", value_delimiter = ',')]
    trace: Vec<String>,
    /// Says which hops and queues delayed each server that misses, and what wide-area bytes were spent on, on standard
    /// error and under `probe` in the JSON
    #[arg(long)]
    probe: bool,
    /// The price of each kind of work, from benchmarks/cpu-costs [default: those in lab/sim/costs.json]
    #[arg(long, value_name = "FILE", conflicts_with = "seeds")]
    costs: Option<PathBuf>,
    /// Also prints the traffic of each role and the protocol's counters, on standard error
    #[arg(long)]
    summary: bool,
}

#[derive(clap::Args)]
pub struct FloorArgs {
    /// A folder with cities.csv, and perhaps rtt_ms.csv [default: the built-in world]
    #[arg(long, value_name = "FOLDER")]
    world: Option<PathBuf>,
    /// Scales the world to this many servers
    #[arg(long)]
    servers: Option<usize>,
    /// Puts the intakes in these cities instead
    #[arg(long, value_name = "CITY,CITY", value_delimiter = ',')]
    intakes: Vec<String>,
    /// Prints one JSON object, with every city's floor
    #[arg(long)]
    json: bool,
}

impl SimulateCommand {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Sim(args) => simulate(*args),
            Self::Floor(args) => floor(&args),
        }
    }
}

fn simulate(args: SimArgs) -> anyhow::Result<ExitCode> {
    let threads = args.threads.map(usize::from);
    if let Some(seeds) = args.seeds {
        let sweep = Sweep::run_and_reduce(&args.lab, seeds, threads, args.reduce.as_deref())?;
        print(&sweep, args.lab.json)?;
        return Ok(if sweep.keeps_every_promise() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    let plan = Plan::new(&args.lab)?;
    let show_progress = args.watch.is_empty();
    let (watch, watch_every_ms, trace) = (args.watch, args.every_ms, args.trace);
    let costs = args.costs.as_deref().map(Costs::read).transpose()?.unwrap_or_default();
    let options =
        Options { threads, show_progress, watch, watch_every_ms, trace, probe: args.probe, bug: None, costs };
    let outcome = larkspur_sim::run(&plan, &options)?;
    outcome.ways.iter().for_each(|way| eprintln!("{way}"));
    outcome.probe.iter().for_each(|probe| eprintln!("{probe}"));
    if args.summary {
        eprintln!("{}", outcome.summary);
    }
    outcome.report(&plan).deliver(&args.lab)
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("expected a range that is not empty, such as 0..5000")
}

fn floor(args: &FloorArgs) -> anyhow::Result<ExitCode> {
    let mut world = World::open(args.world.as_deref(), None)?;
    if !args.intakes.is_empty() {
        world = world.with_intakes(&args.intakes)?;
    }
    let placement = Placement::of(&world.scaled(args.servers.unwrap_or(world.servers()))?);
    print(&placement, args.json)?;
    Ok(ExitCode::SUCCESS)
}

fn print(result: &(impl std::fmt::Display + serde::Serialize), json: bool) -> anyhow::Result<()> {
    let text = if json { serde_json::to_string(result)? + "\n" } else { result.to_string() };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}
