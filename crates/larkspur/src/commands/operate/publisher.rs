//! `publisher`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Context, Result};
use ipnet::IpNet;
use larkspur_intake::publishers::messages::ShownPublisher;
use larkspur_publishers::{Fields, Operation, Publisher};
use url::Url;

use super::network::EditOptions;
use super::table::{self, joined};

#[derive(clap::Args)]
pub struct EditArgs<Action: clap::Subcommand> {
    #[command(flatten)]
    pub network: EditOptions,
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
    /// Say that a first file, or a table after a restore or a loss of disks, lacks no revocation. Purges wait for this
    Approve {
        /// Approve only a new network's first file, and do nothing if no approval is due
        #[arg(long)]
        new: bool,
        /// Even if under half of the servers have been heard. The changes that only the rest hold are lost, but for revocations
        #[arg(long, conflicts_with = "new")]
        force: bool,
    },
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

impl PublisherAction {
    pub fn run(self, network: &EditOptions) -> Result<ExitCode> {
        match self {
            Self::Add(args) => {
                let (id, fields) = args.split();
                let mut publisher =
                    Publisher::new(id, Vec::new(), fields.origin.clone().context("give --origin")?);
                fields.apply(&mut publisher);
                network.change(Operation::Add(publisher))
            }
            Self::Set(args) => {
                let (id, fields) = args.split();
                network.change(Operation::Set { id, fields })
            }
            Self::Remove { id } => network.change(Operation::Remove { id }),
            Self::Push { dry_run: true, .. } => network.compare().map(|()| ExitCode::SUCCESS),
            Self::Push { force, .. } => network.push(force),
            Self::Approve { new: true, .. } => network.change(Operation::ApproveNew {}),
            Self::Approve { force: true, .. } => network.change(Operation::ApproveForced {}),
            Self::Approve { .. } => network.change(Operation::Approve {}),
            Self::Pull => network.pull().map(|()| ExitCode::SUCCESS),
            Self::List => list(network).map(|()| ExitCode::SUCCESS),
        }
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

fn list(network: &EditOptions) -> Result<()> {
    let publishers = network
        .list("/v1/publishers", |table| Ok(table.iter().map(|it| ShownPublisher::from(&**it)).collect()))?;
    if network.operator.print_json(&BTreeMap::from([("publishers", &publishers)]))? {
        return Ok(());
    }
    table::print(
        ["PUBLISHER", "HOSTS", "ORIGIN", "TOKENS", "PURGES/S", "PURGE FROM", "BOUND", "WWW ALIAS"],
        publishers.iter().map(|ShownPublisher { publisher, token_count }| {
            let stale = publisher.serve_stale_s.map(|seconds| format!(" (stale for {seconds} s)"));
            [
                publisher.id.clone(),
                joined(&publisher.hosts),
                publisher.origin.to_string(),
                token_count.to_string(),
                publisher.purges_per_s.map_or("default".into(), |rate| rate.to_string()),
                joined(&publisher.purge_from)
                    + if publisher.purge_at_edges { " (also at edges)" } else { "" },
                format!("{} s{}", publisher.staleness_bound().as_secs(), stale.unwrap_or_default()),
                if publisher.www_alias { "yes" } else { "no" }.into(),
            ]
        }),
    )
}
