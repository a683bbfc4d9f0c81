//! `status --servers`, `node drain`, `node undrain` and `node give-up`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use larkspur_client::publishers::Method;
use larkspur_intake::publishers::messages::Changed;
use larkspur_protocol::{ServerState, ServerStatus};
use larkspur_publishers::Operation;
use larkspur_service::city_in_name;
use larkspur_service::servers::{MAX_LISTED, ServerPage, ServerQuery};
use larkspur_types::{Drain, DrainKind};
use serde_json::json;

use super::asker::Operator;
use super::table::{self, ago, joined, word};
use super::token::parse;

#[derive(clap::Args)]
#[group(requires = "servers")]
pub struct ServerFilter {
    /// Only servers whose names have this in them, or that have this address
    #[arg(long)]
    name: Option<String>,
    /// Only the servers of this city
    #[arg(long)]
    city: Option<String>,
    /// Only those that are serving, unconfirmed, cache_down, cache_unguarded, cache_unseen or down
    #[arg(long, value_parser = parse::<ServerState>)]
    state: Option<ServerState>,
}

pub fn list(
    ServerFilter { name, city, state }: ServerFilter,
    operator: &Operator,
    ask: impl Fn(&ServerQuery) -> Result<ServerPage>,
) -> Result<()> {
    let mut servers = Vec::new();
    let mut query = ServerQuery { limit: Some(MAX_LISTED), name, city, state, ..ServerQuery::default() };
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
        let state = state + if it.draining { ", draining" } else { "" };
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
pub struct GiveUpArgs {
    /// Its name or address, as `larkspur status` shows it. It and its cache must stay off until this returns, in about 10 s
    #[arg(required_unless_present = "unlisted", conflicts_with = "unlisted")]
    server: Option<String>,
    /// Every server that `larkspur status --servers` does not list, as after a restore
    #[arg(long)]
    unlisted: bool,
    /// How long to wait until the intakes have taken your word. After that, exit 1
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout_s: u32,
    #[command(flatten)]
    operator: Operator,
}

impl GiveUpArgs {
    pub fn send(self) -> Result<ExitCode> {
        const DONE: &str = "The intakes have taken your word. If such a server ran meanwhile, it can serve a former origin's \
                            pages, or stale ones, after receipts say done, until its origin lease ends.";
        let Self { server, unlisted, timeout_s, operator } = self;
        let body = json!({"server": server, "unlisted": unlisted}).to_string().into();
        let reply = operator.intakes()?.ask(Method::POST, "/v1/servers/give-up?", body, timeout_s)?;
        let reply: serde_json::Value = reply.with_context(|| operator.no_intake())?;
        let error = reply["error"].as_str();
        operator.print_json(&json!({"in_force": error.is_none()}))?;
        eprintln!("{}", error.unwrap_or(DONE));
        Ok(u8::from(error.is_some()).into())
    }
}
