use std::path::PathBuf;
use std::process::ExitCode;

use larkspur_world::{Placement, World};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Shows the least latency that a placement of intakes allows, and the cities it leaves too far away
    Floor(FloorArgs),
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

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Floor(args) => floor(&args),
        }
    }
}

fn floor(args: &FloorArgs) -> anyhow::Result<ExitCode> {
    let mut world = World::open(args.world.as_deref(), None)?;
    if !args.intakes.is_empty() {
        world = world.with_intakes(&args.intakes)?;
    }
    let placement = Placement::of(&world.scaled(args.servers.unwrap_or(world.servers()))?);
    let text = if args.json { serde_json::to_string(&placement)? + "\n" } else { placement.to_string() };
    std::io::Write::write_all(&mut std::io::stdout(), text.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
