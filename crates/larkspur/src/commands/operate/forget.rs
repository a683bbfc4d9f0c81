//! `larkspur forget`: accepts that a city has fewer servers than it had.

use anyhow::{Context, Result};
use larkspur_intake::FORGET_PATH;

use super::asker::Operator;

#[derive(clap::Args)]
pub struct Args {
    /// As `larkspur status` names it
    city: String,
    #[command(flatten)]
    operator: Operator,
}

pub fn run(Args { city, operator }: Args) -> Result<()> {
    let city: String = (operator.ask(FORGET_PATH, &city)?)
        .context("no intake answered: run this beside a running intake, or give --admin")?;
    println!("Only the servers that report from now on are expected in {}.", city.escape_debug());
    Ok(())
}
