use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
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
    /// Purge URLs, tags, prefixes, hosts or everything
    Purge(larkspur_intake::client::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Intake { config, trust_disks } => {
                larkspur_intake::run(&config, trust_disks).map(|()| ExitCode::SUCCESS)
            }
            Self::Purge(args) => larkspur_intake::client::run(args),
        }
    }
}
