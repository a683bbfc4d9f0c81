use std::path::PathBuf;
use std::process::ExitCode;

use larkspur_harness::{BenchArgs, Cache, UpArgs};

#[derive(clap::Subcommand)]
pub enum Command {
    /// See it work: a small world, a purge, a split and a heal, in half a minute
    Demo {
        /// Makes each edge this real cache with its agent. Build its module first, with modules/build
        #[arg(long, value_name = "CACHE")]
        cache: Option<Cache>,
    },
    /// Start a whole cluster on this machine, one process a node, with the world's delays emulated
    Up(UpArgs),
    /// Apply one fault to the cluster that `up` is running. It is undone after `for_ms`
    Fault {
        /// The folder given to `up`
        #[arg(long, value_name = "FOLDER")]
        dir: PathBuf,
        /// Such as '{"fault": "loss", "where": "all", "percent": 10, "for_ms": 60000}'
        json: String,
    },
    /// Run a scenario on real processes, on this machine or on many, and check every promise
    Bench(Box<BenchArgs>),
}

impl Command {
    #[tokio::main]
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo { cache } => larkspur_harness::demo(cache).await?,
            Self::Bench(args) => return larkspur_harness::bench(*args).await,
            Self::Up(args) => larkspur_harness::up(args).await?,
            Self::Fault { dir, json } => println!("{}", larkspur_harness::fault(&dir, &json).await?),
        }
        Ok(ExitCode::SUCCESS)
    }
}
