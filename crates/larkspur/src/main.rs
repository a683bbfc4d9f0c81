#[macro_use]
mod output;

mod commands;
mod config;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Purges every cache server of a CDN at the speed of the network.
#[derive(Parser)]
#[command(version)]
enum Command {
    #[command(flatten)]
    Daemon(commands::daemon::DaemonCommand),
    /// Purge URLs, tags, prefixes, hosts or everything
    Purge(larkspur_client::purge::PurgeArgs),
    /// Print every purge as it comes, or send it on to caches that have no agent
    Follow(larkspur_client::follow::FollowArgs),
    #[command(flatten)]
    Operate(commands::operate::OperateCommand),
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Cluster(commands::cluster::ClusterCommand),
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Simulate(commands::simulate::SimulateCommand),
}

fn main() -> ExitCode {
    let command = match Command::try_parse() {
        Ok(command) => command,
        // It quotes the argument, which may be a token.
        Err(error) if error.use_stderr() => {
            output::remark(error.to_string().trim_end());
            return ExitCode::from(2);
        }
        Err(help) => help.exit(),
    };
    let outcome = match command {
        Command::Daemon(command) => command.run(),
        Command::Purge(args) => larkspur_client::purge::run(args),
        Command::Follow(args) => larkspur_client::follow::run(args),
        Command::Operate(command) => command.run(),
        #[cfg(feature = "lab")]
        Command::Cluster(command) => command.run(),
        #[cfg(feature = "lab")]
        Command::Simulate(command) => command.run(),
    };
    outcome.unwrap_or_else(|error| output::failure(&error, output::remark))
}
