mod commands;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Purges every cache server of a CDN at the speed of the network.
#[derive(Parser)]
#[command(version)]
enum Command {
    #[command(flatten)]
    Cluster(commands::cluster::Command),
    #[command(flatten)]
    Intake(commands::intake::Command),
    #[command(flatten)]
    Edge(commands::edge::Command),
    #[command(flatten)]
    Operate(commands::operate::Command),
    #[command(flatten)]
    Simulate(commands::simulate::Command),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Cluster(command) => command.run(),
        Command::Intake(command) => command.run(),
        Command::Edge(command) => command.run(),
        Command::Operate(command) => command.run(),
        Command::Simulate(command) => command.run(),
    };
    // Status 1 is kept for a command that ran and has bad news, such as a failed safety check.
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
