//! `status --servers`, `node drain`, `node undrain` and `node retire`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use larkspur_client::publishers::Method;
use larkspur_intake::publishers::messages::{Changed, Retirement};
use larkspur_protocol::{ServerState, ServerStatus};
use larkspur_publishers::Operation;
use larkspur_service::city_in_name;
use larkspur_service::servers::{MAX_LISTED, ServerPage, ServerQuery};
use larkspur_types::{Drain, DrainKind};
use serde_json::json;

use super::asker::Operator;
use super::table::{self, ago, joined, word};
use super::token::parse;

const IF_WRONG: &str =
    "One that still runs can serve old pages after receipts say done, until it is heard again.";

#[derive(clap::Args)]
#[group(requires = "servers")]
pub struct ServerFilter {
    /// Only servers whose names have this in them, or that have this address
    #[arg(long)]
    name: Option<String>,
    /// Only the servers of this city
    #[arg(long)]
    city: Option<String>,
    /// Only those that are serving, observing, unconfirmed, cache_down, cache_unguarded, cache_unseen or down
    #[arg(long, value_parser = parse::<ServerState>)]
    state: Option<ServerState>,
    /// Only those that lack the newest intake key
    #[arg(long)]
    key_behind: bool,
}

pub fn list(
    ServerFilter { name, city, state, key_behind }: ServerFilter,
    operator: &Operator,
    ask: impl Fn(&ServerQuery) -> Result<ServerPage>,
) -> Result<()> {
    let mut servers = Vec::new();
    let key_behind = key_behind.then_some(true);
    let mut query =
        ServerQuery { limit: Some(MAX_LISTED), name, city, state, key_behind, ..ServerQuery::default() };
    loop {
        let page = ask(&query)?;
        servers.extend(page.servers);
        let Some(next) = page.next else { break };
        query.cursor = Some(next);
    }
    if operator.print_json(&json!({"servers": servers}))? {
        return Ok(());
    }
    let row = |it: ServerStatus| {
        let state = if it.may_be_well { "not heard here".into() } else { word(it.state) };
        let state =
            state + if it.observes && it.state != ServerState::Observing { ", observing" } else { "" };
        let state = state + if it.draining { ", draining" } else { "" };
        let state = state + if it.key_behind { ", key behind" } else { "" };
        let lag = joined(it.lag_ms.map(|ms| format!("{ms} ms")));
        [it.name, it.city, it.address.to_string(), state, it.version, lag, ago(it.silent_ms)]
    };
    table::print(
        ["SERVER", "CITY", "ADDRESS", "STATE", "VERSION", "LAG", "HEARD"],
        servers.into_iter().map(row),
    )
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// The name under which the server was enrolled
    #[arg(required_unless_present = "city", conflicts_with = "city")]
    name: Option<String>,
    /// Every server of this city, also those that start later
    #[arg(long)]
    city: Option<String>,
    /// Take a name that no intake has heard, such as the one in a server's new keys. Nothing can then catch a misspelling
    #[arg(long, conflicts_with = "city")]
    unlisted: bool,
    /// How long to wait until the change is in force everywhere. After that, exit 1
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout_s: u32,
    #[command(flatten)]
    operator: Operator,
}

impl DrainArgs {
    pub fn send(self, method: Method) -> Result<ExitCode> {
        let Self { name, city, unlisted, timeout_s, operator } = self;
        let kind = if name.is_some() { "servers" } else { "cities" };
        let (name, intakes) = (name.or(city).unwrap_or_default(), operator.intakes()?);
        let changed = if unlisted {
            let drain = Drain { kind: DrainKind::Server, name, draining: method == Method::PUT };
            intakes.change(vec![Operation::Drain(drain)], timeout_s)?
        } else {
            intakes.ask(
                method,
                &format!("/v1/drains/{kind}/{}?", city_in_name(&name)),
                Vec::new(),
                timeout_s,
            )?
        };
        let changed: Changed = changed.with_context(|| operator.no_intake())?;
        operator.print_json(&changed)?;
        eprintln!("{}", changed.error.as_deref().unwrap_or("That is in force everywhere."));
        Ok(u8::from(changed.error.is_some()).into())
    }
}

#[derive(clap::Args)]
pub struct RetireArgs {
    /// Up to 1,000 names or addresses, as `larkspur status` shows them. They and their caches must stay off until this returns, in about 10 s
    #[arg(value_name = "NAME", required_unless_present = "unlisted", conflicts_with = "unlisted")]
    servers: Vec<String>,
    /// Every server that `larkspur status --servers` does not list, as after a restore
    #[arg(long)]
    unlisted: bool,
    /// Also servers whose caches were unguarded, or that have a release before 0.6.0. They can serve old pages when they start
    #[arg(long)]
    force: bool,
    /// How long to wait until the intakes have taken your word. After that, exit 1
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout_s: u32,
    #[command(flatten)]
    operator: Operator,
}

impl RetireArgs {
    pub fn send(self) -> Result<ExitCode> {
        let Self { servers, unlisted, force, timeout_s, operator } = self;
        let body = serde_json::to_vec(&Retirement { servers, unlisted, force })?;
        let reply = operator.intakes()?.ask(Method::POST, "/v1/servers/retire?", body, timeout_s)?;
        let reply: serde_json::Value = reply.with_context(|| operator.no_intake())?;
        operator.print_json(&reply)?;
        let count = |list: &str| reply[list].as_array().map_or(0, Vec::len);
        match reply["error"].as_str() {
            Some(error) => eprintln!("{error}"),
            None if unlisted => eprintln!("Retired every unlisted server. {IF_WRONG}"),
            None if count("retired") == 0 => {
                eprintln!("Nothing to do: they were already retired or stopped.")
            }
            None => eprintln!(
                "Retired {}, beside {} already gone. {IF_WRONG}",
                count("retired"),
                count("already_gone")
            ),
        }
        Ok(u8::from(reply["error"].is_string()).into())
    }
}
