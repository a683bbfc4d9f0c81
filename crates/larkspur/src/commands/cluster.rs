use std::path::PathBuf;
use std::process::ExitCode;

use larkspur_harness::{BenchArgs, EdgeArgs, OutageArgs, Target, UpArgs};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// See it work: a small world, a purge, a split and a heal, in half a minute
    Demo(EdgeArgs),
    /// Start a whole cluster on this machine, one process a node, with the world's delays emulated
    Up(UpArgs),
    /// Apply one fault to the cluster that `up` is running. It is undone after `for_ms`
    Fault {
        /// The folder given to `up`
        #[arg(long, value_name = "FOLDER")]
        dir: PathBuf,
        /// What it strikes on an edge that has a real cache
        #[arg(long, value_enum, default_value_t)]
        strike: Target,
        /// Such as '{"fault": "loss", "where": "all", "percent": 10, "for_ms": 60000}'
        json: String,
    },
    /// End that cluster's faults of links and of processes now
    Heal {
        /// The folder given to `up`
        #[arg(long, value_name = "FOLDER")]
        dir: PathBuf,
    },
    /// Run a scenario on real processes, on this machine or on many, and check every promise
    Bench(Box<BenchArgs>),
    /// Measure what an origin of limited capacity and its readers see when the caches stop giving hits
    Outage(OutageArgs),
}

impl ClusterCommand {
    #[tokio::main]
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(edges) => larkspur_harness::demo(edges).await?,
            Self::Bench(args) => return larkspur_harness::bench(*args).await,
            Self::Outage(args) => larkspur_harness::outage(args).await?,
            Self::Up(args) => larkspur_harness::up(args).await?,
            Self::Heal { dir } => larkspur_harness::heal(&dir).await?,
            Self::Fault { dir, strike, json } => {
                println!("{}", larkspur_harness::fault(&dir, &json, strike).await?)
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
