mod asker;
mod audit;
mod explain;
mod files;
mod history;
mod init;
mod intakes;
mod join;
mod network;
mod node;
mod publisher;
mod rekey;
mod servers;
mod status;
mod table;
mod token;

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum OperateCommand {
    /// List who purged what, when, with which token, and when it was done
    History(history::HistoryArgs),
    /// Tell what the edges hold of a page, and which purges did or did not match it
    Explain(explain::ExplainArgs),
    /// Write the keys and configs for a real deployment
    Init(init::InitArgs),
    /// Check a node's config and the files that it names, without starting the node
    Check {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Show how a node is doing and, from an intake, how every city is. Exits 1 if the node is not ready
    Status(status::StatusArgs),
    /// Add, change, list and remove publishers. It waits until a change is in force on every node
    Publisher(publisher::EditArgs<publisher::PublisherAction>),
    /// Add, list and revoke publishers' tokens. It waits until a change is in force on every node
    Token(publisher::EditArgs<token::TokenAction>),
    /// Add, list and revoke operators' tokens, with which the commands and the API work from anywhere
    Operator(publisher::EditArgs<token::OperatorAction>),
    /// List who changed the publishers, the tokens and the intakes
    Audit(audit::AuditArgs),
    /// List, add, remove and move the intakes of a running network
    #[command(subcommand)]
    Intakes(intakes::IntakesAction),
    /// Enrol, drain and revoke edges
    #[command(subcommand)]
    Node(node::NodeAction),
    /// Write the intakes' secrets with a new intake key, for the same logs and history
    Rekey(rekey::RekeyArgs),
}

impl OperateCommand {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::History(args) => return history::run(args),
            Self::Explain(args) => return explain::run(args),
            Self::Init(args) => init::run(args)?,
            Self::Check { config } => files::check(&config)?,
            Self::Status(args) => return status::run(args),
            Self::Publisher(args) => return args.action.run(&args.network),
            Self::Token(args) => return args.action.run(&args.network),
            Self::Operator(args) => return args.action.run(&args.network),
            Self::Audit(args) => audit::run(args)?,
            Self::Intakes(action) => return intakes::run(action),
            Self::Node(action) => return action.run(),
            Self::Rekey(args) => args.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
