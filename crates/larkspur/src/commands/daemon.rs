use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;

use anyhow::Context;

use crate::{config, output};

#[derive(clap::Subcommand)]
pub enum DaemonCommand {
    /// Run one intake, which takes purges from publishers and saves them
    Intake {
        /// The node's TOML file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Recover from any majority of intakes, when the others are lost for good.
        /// You vouch that none of their disks is empty or an old copy; if one is, acknowledged purges may be lost
        #[arg(long)]
        trust_disks: bool,
    },
    /// Run one edge: a caching reverse proxy that obeys purges
    Edge {
        /// The edge's TOML file, as `larkspur init` writes it
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run one edge beside Varnish, nginx or Traffic Server, which then obeys purges
    Agent {
        /// An edge's TOML file, with an [agent] section in place of [edge]
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

enum AfterRun {
    Exit,
    StartAgain,
}

impl AfterRun {
    fn of_server<S>(config: &larkspur_service::NodeConfig<S>) -> Self {
        if config.has_moved.load(Ordering::Relaxed) { Self::StartAgain } else { Self::Exit }
    }
}

impl DaemonCommand {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let log = larkspur_service::LogGuard::start()?;
        // Printed directly, it would wait for ever behind a line that nobody reads.
        match self.serve() {
            Err(error) => Ok(output::failure(&error, |line| log.print(line))),
            Ok(AfterRun::Exit) => Ok(ExitCode::SUCCESS),
            Ok(AfterRun::StartAgain) => {
                drop(log);
                let mut words = std::env::args_os();
                let program = words.next().unwrap_or_default();
                Err(std::process::Command::new(program).args(words).exec()).context("cannot start again")
            }
        }
    }

    fn serve(self) -> anyhow::Result<AfterRun> {
        Ok(match self {
            Self::Intake { config, trust_disks } => {
                let config = config::load(&config)?;
                match larkspur_intake::run(&config, config::seams(&config)?, trust_disks)? {
                    larkspur_intake::IntakeExit::Stopped => AfterRun::Exit,
                    larkspur_intake::IntakeExit::IndexShown(_) => AfterRun::StartAgain,
                }
            }
            Self::Agent { config } => {
                let config = config::load_and_locate(&config)?;
                match larkspur_agent::run(&config, config::seams(&config)?)? {
                    larkspur_agent::AgentExit::Stopped => AfterRun::of_server(&config),
                    larkspur_agent::AgentExit::GateDeleted => AfterRun::StartAgain,
                }
            }
            Self::Edge { config } => {
                let config = config::load_and_locate(&config)?;
                larkspur_proxy::run(&config, config::seams(&config)?)?;
                AfterRun::of_server(&config)
            }
        })
    }
}
