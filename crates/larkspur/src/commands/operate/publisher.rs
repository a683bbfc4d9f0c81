//! `publisher` and `token`.

use std::fmt::Display;
use std::io::Write;
use std::process::ExitCode;

use anyhow::{Context, Result};
use ipnet::IpNet;
use larkspur_publishers::{Fields, Operation, Publisher, TokenHash};
use larkspur_service::new_token;
use url::Url;

use super::network::Network;
use super::table;

#[derive(clap::Args)]
pub struct Args<Action: clap::Subcommand> {
    #[command(flatten)]
    pub network: Network,
    #[command(subcommand)]
    pub action: Action,
}

#[derive(clap::Subcommand)]
pub enum PublisherAction {
    /// Add a publisher. It has no token until `larkspur token add`
    #[command(mut_arg("hosts", |hosts| hosts.required(true)), mut_arg("origin", |origin| origin.required(true)))]
    Add(FieldArgs),
    /// Replace the fields that are given, and keep the others and the tokens
    Set(FieldArgs),
    /// Show every publisher
    List,
    /// Remove a publisher with its hosts, and revoke its tokens
    Remove { id: String },
    /// Replace the file with the network's table
    Pull,
    /// Replace the network's table with the file, if the table has not changed since the file was pulled
    Push {
        /// Whatever the file was made from, and whatever that undoes. Revoked tokens stay revoked
        #[arg(long)]
        force: bool,
        /// Only show how the file differs from the table
        #[arg(long)]
        dry_run: bool,
    },
    /// After a restore or a loss of disks, say that every revocation has been repeated. Purges wait for this
    Approve,
}

#[derive(clap::Args)]
pub struct FieldArgs {
    /// Also its service ID in Fastly's API, and its zone in Cloudflare's
    id: String,
    /// The hosts that it owns, such as a.example or '*.a.example': repeat the option, or separate them with commas
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Where edges fetch its content, such as https://origin.example
    #[arg(long, value_name = "URL")]
    origin: Option<Url>,
    /// Its rate limit at each intake, in URLs and tags. Zero restores the intake's default
    #[arg(long, value_name = "RATE")]
    purges_per_s: Option<u32>,
    /// Addresses or networks that may send PURGE with no token. With no value, none may
    #[arg(long, value_name = "NETWORK", value_delimiter = ',', num_args = 0..=1, value_parser = Publisher::parse_network)]
    purge_from: Option<Vec<IpNet>>,
    /// Trust --purge-from also for a PURGE that is sent to an edge. A stolen edge could then purge for it
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    purge_at_edges: Option<bool>,
    /// From 2 to 10, the default: the longest that an old copy can outlive its purge, or a receipt can take
    #[arg(long, value_name = "SECONDS")]
    staleness_bound_s: Option<u32>,
    /// Make a purge on www.NAME or on NAME cover both
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    www_alias: Option<bool>,
    /// Prefer an old page to an error, for up to so long. Zero, the default, turns that off
    #[arg(long, value_name = "SECONDS")]
    serve_stale_s: Option<u32>,
}

#[derive(clap::Subcommand)]
pub enum TokenAction {
    /// Make a token and print it. Only its hash is kept, so it cannot be shown again
    Add { publisher: String },
    /// Show the IDs of a publisher's tokens, or of everyone's, oldest first
    List { publisher: Option<String> },
    /// Revoke a token for good
    Revoke {
        /// Its ID, or the token itself
        token: String,
    },
}

impl PublisherAction {
    pub fn run(self, network: &Network) -> Result<ExitCode> {
        let made = match self {
            Self::Add(args) => {
                let (id, fields) = args.split();
                let mut publisher =
                    Publisher::new(id, Vec::new(), fields.origin.clone().context("give --origin")?);
                fields.apply(&mut publisher);
                network.apply(Operation::Add(publisher))?
            }
            Self::Set(args) => {
                let (id, fields) = args.split();
                network.apply(Operation::Set { id, fields })?
            }
            Self::Remove { id } => network.apply(Operation::Remove { id })?,
            Self::Push { dry_run: true, .. } => return network.compare().map(|()| ExitCode::SUCCESS),
            Self::Push { force, .. } => network.push(force)?,
            Self::Approve => network.apply(Operation::Approve)?,
            Self::Pull => return network.pull().map(|()| ExitCode::SUCCESS),
            Self::List => return list_publishers(network).map(|()| ExitCode::SUCCESS),
        };
        Ok(network.follow(made))
    }
}

impl FieldArgs {
    fn split(self) -> (String, Fields) {
        let Self {
            id,
            hosts,
            origin,
            purges_per_s,
            purge_from,
            purge_at_edges,
            staleness_bound_s,
            www_alias,
            serve_stale_s,
        } = self;
        let hosts = Some(hosts).filter(|hosts| !hosts.is_empty());
        (
            id,
            Fields {
                hosts,
                origin,
                purges_per_s,
                purge_from,
                purge_at_edges,
                staleness_bound_s,
                www_alias,
                serve_stale_s,
            },
        )
    }
}

impl TokenAction {
    pub fn run(self, network: &Network) -> Result<ExitCode> {
        let made = match self {
            Self::Add { publisher } => {
                let (token, hash) = new_token();
                let made = network.apply(Operation::AddToken { id: publisher, token: hash.into() })?;
                eprintln!("The token with ID {} follows. It cannot be shown again.", hash.id());
                writeln!(std::io::stdout(), "{token}").with_context(|| {
                    format!(
                        "the token was added, but cannot be shown: run `larkspur token revoke {}`",
                        hash.id()
                    )
                })?;
                made
            }
            Self::Revoke { token } => {
                let token = token.trim();
                let is_id = TokenHash::parse_id(token).is_some();
                let token_id = if is_id { token.into() } else { TokenHash::of(token.as_bytes()).id() };
                network.apply(Operation::RevokeToken { token_id })?
            }
            Self::List { publisher } => return list_tokens(network, publisher).map(|()| ExitCode::SUCCESS),
        };
        Ok(network.follow(made))
    }
}

fn list_publishers(network: &Network) -> Result<()> {
    table::print(
        ["PUBLISHER", "HOSTS", "ORIGIN", "TOKENS", "PURGES/S", "PURGE FROM", "BOUND", "WWW ALIAS"],
        network.publishers()?.iter().map(|publisher| {
            [
                publisher.id.clone(),
                joined(&publisher.hosts),
                publisher.origin.to_string(),
                publisher.tokens.len().to_string(),
                publisher.purges_per_s.map_or("default".into(), |rate| rate.to_string()),
                joined(&publisher.purge_from)
                    + if publisher.purge_at_edges { " (also at edges)" } else { "" },
                format!("{} s", publisher.staleness_bound().as_secs()),
                if publisher.www_alias { "yes" } else { "no" }.into(),
            ]
        }),
    )
}

fn list_tokens(network: &Network, wanted: Option<String>) -> Result<()> {
    let publishers = network.publishers()?;
    let listed = match wanted {
        Some(id) => vec![publishers.require(&id)?],
        None => publishers.iter().collect(),
    };
    let rows =
        listed.iter().flat_map(|owner| owner.tokens.iter().map(|token| [token.hash.id(), owner.id.clone()]));
    table::print(["TOKEN ID", "PUBLISHER"], rows)
}

fn joined(items: &[impl Display]) -> String {
    if items.is_empty() {
        "-".into()
    } else {
        items.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
    }
}
