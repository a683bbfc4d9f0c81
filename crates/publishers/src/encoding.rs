//! Changes and snapshots as bytes. Intakes store and sign them, so every later release must read this format.
//!
//! Each has a public part, which is all that an edge needs, and a secret part for intakes. A part is a byte for the
//! format, and then items in Postcard up to its end. Both list the same publishers in the same order.
//!
//! To add to the format, append a variant to one of the enums below, and write it only where it differs from the
//! default. Stored bytes and digests then stay as they are. A node that meets a variant which it does not know refuses
//! the table, and so never goes by a token or a publisher whose terms it has read only in part.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest;
use ipnet::IpNet;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::former::{FormerHost, FormerPublisher};
use crate::provenance::Descent;
use crate::snapshot::{Dates, Snapshot};
use crate::{Change, Publisher, Publishers, TokenHash, legacy};

const FORMAT: u8 = 2;
const UNREADABLE: &str = "the publishers are damaged, or use something of a later release: upgrade this node";
/// The most that a version takes, with its tag.
const VERSION_BYTES: usize = 11;
/// What a host takes once it is given up, beyond its name and its owner's ID.
const FORMER_HOST_BYTES: usize = 15;
/// No name under `.invalid` ever resolves.
const UNREADABLE_ORIGIN: &str = "http://unreadable.invalid/";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Encoded {
    pub public: Vec<u8>,
    /// Never sent to an edge.
    pub secret: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
enum Public<'a> {
    Publisher { id: &'a str, hosts: Cow<'a, [String]>, origin: &'a str, fields: Vec<PublicField> },
    Removed(&'a str),
    RevokedEdge(&'a str),
}

#[derive(Serialize, Deserialize)]
enum PublicField {
    /// In snapshots.
    Dates(Dates),
    StalenessBoundS(u32),
}

#[derive(Serialize, Deserialize)]
enum Secret<'a> {
    Publisher(Vec<SecretField<'a>>),
    RevokedToken([u8; 32]),
    FormerPublisher(Cow<'a, FormerPublisher>),
    FormerHost(Cow<'a, FormerHost>),
    Descent(Descent),
    // In changes.
    Request(u64),
    File(u64),
    Approval,
    Rerouted(&'a str),
    // In snapshots.
    Table { id: u64, changed_at: u64, is_edited: bool },
    MadeRequest { request: u64, version: u64 },
    LastFile { fingerprint: u64, version: u64 },
    LostAfter(u64),
    ReroutedAt(&'a str, u64),
}

#[derive(Serialize, Deserialize)]
enum SecretField<'a> {
    Token([u8; 32], Vec<TokenField>),
    PurgesPerS(u32),
    PurgeFrom(Cow<'a, [IpNet]>),
    PurgeAtEdges,
    WwwAlias,
}

/// Whatever narrows or describes a token goes here. A token with none may purge all that its publisher has.
#[derive(Serialize, Deserialize)]
enum TokenField {}

fn public_of<'a>(publisher: &'a Publisher, dates: Option<Dates>) -> Public<'a> {
    let bound = publisher.staleness_bound_s.map(PublicField::StalenessBoundS);
    let fields = dates.map(PublicField::Dates).into_iter().chain(bound).collect();
    let Publisher { id, hosts, origin, .. } = publisher;
    Public::Publisher { id, hosts: hosts.into(), origin: origin.as_str(), fields }
}

fn secret_of(publisher: &Publisher) -> Secret<'_> {
    let Publisher { tokens, purges_per_s, purge_from, purge_at_edges, www_alias, .. } = publisher;
    let tokens = tokens.iter().map(|token| SecretField::Token(token.0, Vec::new()));
    let others = [
        purges_per_s.map(SecretField::PurgesPerS),
        (!purge_from.is_empty()).then(|| SecretField::PurgeFrom(purge_from.into())),
        purge_at_edges.then_some(SecretField::PurgeAtEdges),
        www_alias.then_some(SecretField::WwwAlias),
    ];
    Secret::Publisher(tokens.chain(others.into_iter().flatten()).collect())
}

fn append(part: Vec<u8>, item: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(item, part).expect("memory takes any value")
}

fn part(items: impl Iterator<Item = impl Serialize>) -> Vec<u8> {
    items.fold(vec![FORMAT], |part, item| append(part, &item))
}

fn items<'a, T: Deserialize<'a>>(part: &'a [u8]) -> Result<impl Iterator<Item = Result<T>>> {
    ensure!(part.first().is_none_or(|&format| format == FORMAT), UNREADABLE);
    let mut rest = part.get(1..).unwrap_or_default();
    Ok(std::iter::from_fn(move || {
        let taken = (!rest.is_empty()).then(|| postcard::take_from_bytes(rest))?;
        rest = taken.as_ref().map_or(&[], |taken| taken.1);
        Some(taken.map(|(item, _)| item).context(UNREADABLE))
    }))
}

/// Part of the value's SHA-256.
pub(crate) fn checksum(value: &impl Serialize) -> u64 {
    checksum_of(&append(Vec::new(), value))
}

fn checksum_of(bytes: &[u8]) -> u64 {
    let hash = digest::digest(&digest::SHA256, bytes);
    u64::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 gives 32 bytes"))
}

/// Of an item that holds this value.
pub(crate) fn stored_bytes(value: &impl Serialize) -> usize {
    1 + append(Vec::new(), value).len()
}

/// One publisher's share of [`Publishers::digest`], and the most that it takes in a snapshot, now or once removed.
pub(crate) fn measure(publisher: &Publisher) -> (u64, usize) {
    let bytes = append(Vec::new(), &(public_of(publisher, None), secret_of(publisher)));
    let for_hosts = publisher.hosts.len() * (FORMER_HOST_BYTES + publisher.id.len());
    (checksum_of(&bytes), bytes.len() + for_hosts + 3 * VERSION_BYTES)
}

/// Lets publishers with the same origin share one copy of it.
#[derive(Default)]
pub(crate) struct Origins<'a>(FxHashMap<&'a str, Arc<Url>>);

impl<'a> Origins<'a> {
    /// Earlier releases could save an origin that cannot be read back. That must cost its publisher alone.
    pub fn get(&mut self, text: &'a str) -> Arc<Url> {
        let parse = || text.parse().or_else(|_| UNREADABLE_ORIGIN.parse()).expect("the stand-in is a URL");
        Arc::clone(self.0.entry(text).or_insert_with(|| Arc::new(parse())))
    }
}

/// Stores hashes as bytes, where a file has them in hexadecimal.
pub(crate) mod raw_hashes {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::TokenHash;

    pub fn serialize<S: Serializer>(hashes: &[TokenHash], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(hashes.iter().map(|hash| hash.0))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<TokenHash>, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().map(TokenHash).collect())
    }
}

impl Change {
    pub fn encode(&self) -> Encoded {
        let updates = self.updates.iter().map(|(id, publisher)| match publisher {
            Some(publisher) => public_of(publisher, None),
            None => Public::Removed(id),
        });
        let secrets = (self.updates.iter().flat_map(|(_, publisher)| publisher).map(|it| secret_of(it)))
            .chain(self.revoked.iter().map(|token| Secret::RevokedToken(token.0)))
            .chain(self.former_publishers.iter().map(|it| Secret::FormerPublisher(Cow::Borrowed(it))))
            .chain(self.former_hosts.iter().map(|it| Secret::FormerHost(Cow::Borrowed(it))))
            .chain(self.descent.map(Secret::Descent))
            .chain(self.requests.iter().copied().map(Secret::Request))
            .chain(self.file.map(Secret::File))
            .chain(self.is_approval.then_some(Secret::Approval))
            .chain(self.rerouted.iter().map(|id| Secret::Rerouted(id)));
        let edges = self.revoked_edges.names().into_iter().map(Public::RevokedEdge);
        Encoded { public: part(updates.chain(edges)), secret: part(secrets) }
    }
}

impl Publishers {
    /// Moves on to `version` by an encoded change. On an edge `secret` is empty. If `public` is empty
    /// too, only the version rises.
    pub fn apply(&mut self, version: u64, public: &[u8], secret: &[u8]) -> Result<()> {
        self.provenance.note_step(self.version, version);
        if public.is_empty() {
            self.version = version;
            return Ok(());
        }
        self.is_public |= secret.is_empty();
        *self = self.after(version, &self.decode(public, secret)?)?;
        Ok(())
    }

    /// Reads a change to this version.
    pub(crate) fn decode(&self, public: &[u8], secret: &[u8]) -> Result<Change> {
        match public.first() {
            Some(&legacy::FORMAT) => legacy::change(self, public, secret),
            _ => Ok(read(public, secret)?.content),
        }
    }

    /// On an edge `secret` is empty. If `public` is empty too, so is the table.
    pub fn from_snapshot(version: u64, public: &[u8], secret: &[u8]) -> Result<Self> {
        let snapshot = match public.first() {
            Some(&legacy::FORMAT) => legacy::snapshot(public, secret)?,
            _ => read(public, secret)?,
        };
        snapshot.into_table(version, secret.is_empty() && !public.is_empty())
    }

    pub fn snapshot(&self) -> Encoded {
        let (entries, provenance) = (self.entries(), &self.provenance);
        let publishers = entries.iter().map(|entry| public_of(&entry.publisher, Some(self.dates(entry))));
        let public = part(publishers.chain(self.revoked_edges.names().into_iter().map(Public::RevokedEdge)));
        if self.is_public {
            return Encoded { public, secret: Vec::new() };
        }
        let (id, changed_at, is_edited) = (provenance.id, provenance.changed_at, provenance.is_edited);
        let secrets = (entries.iter().map(|entry| secret_of(&entry.publisher)))
            .chain(self.revoked.sorted().into_iter().map(|token| Secret::RevokedToken(token.0)))
            .chain(
                self.former_publishers.sorted().into_iter().map(Cow::Borrowed).map(Secret::FormerPublisher),
            )
            .chain(self.former_hosts.sorted().into_iter().map(Cow::Borrowed).map(Secret::FormerHost))
            .chain([Secret::Descent(provenance.descent), Secret::Table { id, changed_at, is_edited }])
            .chain(
                provenance
                    .requests
                    .iter()
                    .map(|&(request, version)| Secret::MadeRequest { request, version }),
            )
            .chain(
                provenance.last_file.map(|(fingerprint, version)| Secret::LastFile { fingerprint, version }),
            )
            .chain(provenance.lost_after.map(Secret::LostAfter))
            .chain(self.rerouted.iter().map(|(id, &version)| Secret::ReroutedAt(id, version)));
        Encoded { public, secret: part(secrets) }
    }
}

/// A change reads as a snapshot that has only its content.
fn read(public: &[u8], secret: &[u8]) -> Result<Snapshot> {
    let (mut snapshot, mut origins) = (Snapshot::default(), Origins::default());
    let Snapshot { content, dates, provenance, rerouted } = &mut snapshot;
    for item in items(public)? {
        match item? {
            Public::Publisher { id, hosts, origin, fields } => {
                let mut publisher = Publisher::sharing(id, hosts.into_owned(), origins.get(origin));
                for field in fields {
                    match field {
                        PublicField::Dates(own) => dates.push(own),
                        PublicField::StalenessBoundS(seconds) => publisher.staleness_bound_s = Some(seconds),
                    }
                }
                content.updates.push((id.into(), Some(Arc::new(publisher))));
            }
            Public::Removed(id) => content.updates.push((id.into(), None)),
            Public::RevokedEdge(name) => content.revoked_edges.extend([name]),
        }
    }
    let mut publishers = content.updates.iter_mut().flat_map(|(_, publisher)| publisher).map(Arc::make_mut);
    for item in items(secret)? {
        match item? {
            Secret::Publisher(fields) => match publishers.next() {
                Some(publisher) => fill_in(publisher, fields),
                None => bail!(UNREADABLE),
            },
            Secret::RevokedToken(hash) => content.revoked.push(TokenHash(hash)),
            Secret::FormerPublisher(former) => content.former_publishers.push(former.into_owned()),
            Secret::FormerHost(former) => content.former_hosts.push(former.into_owned()),
            Secret::Descent(descent) => content.descent = Some(descent),
            Secret::Request(request) => content.requests.push(request),
            Secret::File(fingerprint) => content.file = Some(fingerprint),
            Secret::Approval => content.is_approval = true,
            Secret::Rerouted(id) => content.rerouted.push(id.into()),
            Secret::Table { id, changed_at, is_edited } => {
                (provenance.id, provenance.changed_at, provenance.is_edited) = (id, changed_at, is_edited);
            }
            Secret::MadeRequest { request, version } => provenance.requests.push_back((request, version)),
            Secret::LastFile { fingerprint, version } => provenance.last_file = Some((fingerprint, version)),
            Secret::LostAfter(version) => provenance.lost_after = Some(version),
            Secret::ReroutedAt(id, version) => _ = rerouted.insert(id.into(), version),
        }
    }
    ensure!(secret.is_empty() || publishers.next().is_none(), UNREADABLE);
    Ok(snapshot)
}

fn fill_in(publisher: &mut Publisher, fields: Vec<SecretField>) {
    for field in fields {
        match field {
            SecretField::Token(hash, _) => publisher.tokens.push(TokenHash(hash)),
            SecretField::PurgesPerS(rate) => publisher.purges_per_s = Some(rate),
            SecretField::PurgeFrom(networks) => publisher.purge_from = networks.into_owned(),
            SecretField::PurgeAtEdges => publisher.purge_at_edges = true,
            SecretField::WwwAlias => publisher.www_alias = true,
        }
    }
    publisher.tokens.shrink_to_fit();
}
