//! `publisher` and `token`: edits to the publishers file.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use larkspur_node::{Publisher, TokenHash, files, new_token, publishers_file};
use url::Url;

use super::table;

#[derive(clap::Args)]
pub struct Args<Action: clap::Subcommand> {
    /// The publishers file
    #[arg(long, global = true, env = "LARKSPUR_PUBLISHERS", default_value = "publishers.jsonl")]
    pub file: PathBuf,
    #[command(subcommand)]
    pub action: Action,
}

#[derive(clap::Subcommand)]
pub enum PublisherAction {
    /// Add a publisher. It has no token until `larkspur token add`
    #[command(mut_arg("hosts", |hosts| hosts.required(true)), mut_arg("origin", |origin| origin.required(true)))]
    Add(Fields),
    /// Replace the fields that are given, and keep the others and the tokens
    Set(Fields),
    /// Show every publisher
    List,
    /// Remove a publisher, with its hosts and tokens
    Remove { id: String },
}

#[derive(clap::Args)]
pub struct Fields {
    /// Also its service ID in Fastly's API, and its zone in Cloudflare's
    id: String,
    /// The hosts that it owns: repeat the option, or separate them with commas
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
}

#[derive(clap::Subcommand)]
pub enum TokenAction {
    /// Make a token and print it. Only its hash is kept, so it cannot be shown again
    Add { publisher: String },
    /// Show the IDs of a publisher's tokens, or of everyone's, oldest first
    List { publisher: Option<String> },
    /// Revoke a token
    Revoke {
        /// Its ID, or the token itself
        token: String,
    },
}

impl PublisherAction {
    pub fn run(self, file: &Path) -> Result<()> {
        match self {
            Self::Add(fields) => edit(file, |publishers| {
                let origin = fields.origin.clone().context("give --origin")?;
                fields.apply(publishers.push_mut(Publisher::new(&fields.id, Vec::new(), origin)));
                Ok(())
            }),
            Self::Set(fields) => edit(file, |publishers| {
                let place = find(publishers, &fields.id)?;
                fields.apply(&mut publishers[place]);
                Ok(())
            }),
            Self::Remove { id } => edit(file, |publishers| {
                publishers.remove(find(publishers, &id)?);
                Ok(())
            }),
            Self::List => table::print(
                ["PUBLISHER", "HOSTS", "ORIGIN", "TOKENS", "PURGES/S", "PURGE FROM"],
                publishers_file::read(file)?.publishers.iter().map(|publisher| {
                    [
                        publisher.id.clone(),
                        joined(&publisher.hosts),
                        publisher.origin.to_string(),
                        publisher.tokens.len().to_string(),
                        publisher.purges_per_s.map_or("default".into(), |rate| rate.to_string()),
                        joined(&publisher.purge_from),
                    ]
                }),
            ),
        }
    }
}

impl Fields {
    fn apply(&self, publisher: &mut Publisher) {
        if !self.hosts.is_empty() {
            publisher.hosts.clone_from(&self.hosts);
        }
        if let Some(origin) = &self.origin {
            publisher.origin = origin.clone().into();
        }
        if let Some(rate) = self.purges_per_s {
            publisher.purges_per_s = (rate > 0).then_some(rate);
        }
        if let Some(networks) = &self.purge_from {
            publisher.purge_from.clone_from(networks);
        }
    }
}

impl TokenAction {
    pub fn run(self, file: &Path) -> Result<()> {
        match self {
            Self::Add { publisher } => {
                let token = edit(file, |publishers| {
                    let place = find(publishers, &publisher)?;
                    let (token, hash) = new_token();
                    publishers[place].tokens.push(hash);
                    Ok(token)
                })?;
                eprintln!(
                    "The token with ID {} follows. It cannot be shown again.",
                    TokenHash::of(token.as_bytes()).id()
                );
                println!("{token}");
                Ok(())
            }
            Self::List { publisher: wanted } => {
                let publishers = publishers_file::read(file)?.publishers;
                let listed = match wanted {
                    Some(id) => vec![publishers.by_id(&id).with_context(|| unknown(&id))?],
                    None => publishers.iter().collect(),
                };
                let rows = listed
                    .iter()
                    .flat_map(|owner| owner.tokens.iter().map(|token| [token.id(), owner.id.clone()]));
                table::print(["TOKEN ID", "PUBLISHER"], rows)
            }
            Self::Revoke { token } => edit(file, |publishers| {
                let (hash, mut revoked) = (TokenHash::of(token.trim().as_bytes()), 0);
                let named =
                    |held: &mut TokenHash| *held == hash || held.id().eq_ignore_ascii_case(token.trim());
                publishers.iter_mut().for_each(|owner| revoked += owner.tokens.extract_if(.., named).count());
                ensure!(revoked > 0, "no publisher has that token: `larkspur token list` shows the IDs");
                Ok(())
            }),
        }
    }
}

fn edit<T>(path: &Path, change: impl FnOnce(&mut Vec<Publisher>) -> Result<T>) -> Result<T> {
    let _lock = files::lock_folder_of(path)?;
    let file = publishers_file::read(path)?;
    let mut publishers = file.publishers.iter().map(|publisher| Publisher::clone(publisher)).collect();
    let outcome = change(&mut publishers)?;
    publishers_file::generate(path, publishers).map(|()| outcome)
}

fn find(publishers: &[Publisher], id: &str) -> Result<usize> {
    publishers.iter().position(|publisher| publisher.id == id).with_context(|| unknown(id))
}

fn unknown(id: &str) -> String {
    format!("there is no publisher {id:?}: `larkspur publisher list` shows them")
}

fn joined(items: &[impl Display]) -> String {
    if items.is_empty() {
        "-".into()
    } else {
        items.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
    }
}
