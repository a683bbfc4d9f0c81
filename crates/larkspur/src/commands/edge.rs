use std::path::PathBuf;
use std::process::ExitCode;

use larkspur_node::Config;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one edge: a caching reverse proxy that obeys purges
    Edge {
        /// The edge's TOML file, as `larkspur init` writes it
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Edge { config } = self;
        let config = Config::load(&config)?;
        larkspur_node::init_logging();
        larkspur_proxy::run(&config)?;
        Ok(ExitCode::SUCCESS)
    }
}
