//! Changes and snapshots as bytes. Intakes store them, so every later release must read this format.
//!
//! Each has a public part, which is all that an edge needs, and a secret part for intakes. Both are
//! a byte for the format followed by Postcard, and they list the same publishers in the same order.
//! What later releases added follows the first release's fields, where that release passes over it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use larkspur_types::reports_loss;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::history::{History, Step, TakenFile};
use crate::patch::Patch;
use crate::record::{self, Public, Secret, public, read, secret, take, write};
use crate::{Change, Entry, Publisher, Publishers, RevokedEdges, TokenHash, Update};

/// The most that publishers and revocations take in a snapshot. The history comes on top.
pub const MAX_TABLE_BYTES: usize = 256 << 20;
const SMALL_REVOCATION_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Encoded {
    pub public: Vec<u8>,
    /// Never sent to an edge.
    pub secret: Vec<u8>,
}

type PublicUpdates<'a> = Vec<(&'a str, Option<Public<'a>>)>;

/// Among a change's carried requests, it says that its `file` and `former` follow.
const MORE_FOLLOWS: [u8; 8] = *b"\0\0\0\0more";

/// The numbers of any requests that the change carries follow it, to the end of the part or [`MORE_FOLLOWS`].
#[derive(Default, Serialize, Deserialize)]
struct SecretChange<'a> {
    request: u64,
    is_takeover: bool,
    /// One for each update that is not a removal.
    records: Vec<Secret<'a>>,
    revoked: Vec<[u8; 32]>,
    settles_loss: bool,
}

#[derive(Serialize, Deserialize)]
struct PublicEntry<'a> {
    id: &'a str,
    #[serde(borrow)]
    record: Public<'a>,
    generations: Vec<u64>,
    since: u64,
    bound_since: u64,
}

/// A [`Recollection`] follows it, except from releases that kept whole records in `steps`.
#[derive(Default, Serialize, Deserialize)]
struct SecretSnapshot<'a> {
    records: Vec<Secret<'a>>,
    revoked: Vec<[u8; 32]>,
    #[serde(borrow)]
    steps: Vec<StoredStep<'a>>,
    earliest: u64,
    table_id: u64,
    is_edited: bool,
    lost_after: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct StoredStep<'a> {
    version: u64,
    request: u64,
    former_digest: u64,
    #[serde(borrow)]
    former: PublicUpdates<'a>,
    records: Vec<Secret<'a>>,
}

/// The earliest version that is remembered, the steps, the files, the former publishers and the rerouted ones.
type Recollection<Step, File> = (u64, Vec<Step>, Vec<File>, [Arc<BTreeMap<String, u64>>; 2]);

/// It may follow the [`Recollection`]. A loss before the first version says as much.
const FOLLOWS_LOST_TABLE: &[u8] = &[1];

fn split(updates: &[Update]) -> (PublicUpdates<'_>, Vec<Secret<'_>>) {
    (
        updates.iter().map(|(id, publisher)| (&**id, publisher.as_deref().map(public))).collect(),
        updates.iter().filter_map(|(_, publisher)| publisher.as_deref().map(secret)).collect(),
    )
}

/// Revoked edges, and then revoked tokens, end the public part. An empty list at the end takes no bytes, which keeps
/// the format that was stored before there were any.
fn with_revocations(mut public: Vec<u8>, edges: &RevokedEdges, tokens: &[TokenHash]) -> Vec<u8> {
    if !edges.is_empty() || !tokens.is_empty() {
        public = postcard::to_extend(&edges.names(), public).expect("memory takes any value");
    }
    public.extend(tokens.iter().flat_map(|token| token.0));
    public
}

fn revocations(mut rest: &[u8]) -> Result<(RevokedEdges, Vec<TokenHash>)> {
    let (mut edges, mut names) = (RevokedEdges::default(), Vec::<&str>::new());
    if !rest.is_empty() {
        (names, rest) = postcard::take_from_bytes(rest).context("the revoked edges are damaged")?;
    }
    edges.extend(names);
    Ok((edges, rest.as_chunks().0.iter().copied().map(TokenHash).collect()))
}

/// Puts the two parts of each publisher together. Publishers with the same origin share one copy of it.
#[derive(Default)]
struct Joiner<'a>(FxHashMap<&'a str, Arc<Url>>);

impl<'a> Joiner<'a> {
    fn publisher(&mut self, id: &str, public: Public<'a>, secret: Option<Secret>) -> Arc<Publisher> {
        let origin = self.0.entry(public.origin).or_insert_with(|| record::origin(public.origin));
        let secret = secret.unwrap_or_default();
        Arc::new(Publisher {
            id: id.to_owned(),
            hosts: public.hosts.into_owned(),
            origin: Arc::clone(origin),
            tokens: secret.tokens.into_iter().map(TokenHash).collect(),
            purges_per_s: secret.purges_per_s,
            purge_from: secret.purge_from.into_owned(),
            staleness_bound_s: public.staleness_bound_s,
            www_alias: secret.www_alias,
        })
    }

    fn updates(&mut self, public: PublicUpdates<'a>, secrets: Vec<Secret>) -> Vec<Update> {
        let mut secrets = secrets.into_iter();
        let update = |(id, record): (&str, Option<Public<'a>>)| {
            (id.to_owned(), record.map(|record| self.publisher(id, record, secrets.next())))
        };
        public.into_iter().map(update).collect()
    }
}

impl Change {
    pub fn encode(&self) -> Encoded {
        let (public, records) = split(&self.updates);
        let revoked = self.revoked.iter().map(|token| token.0).collect();
        let Self { request, is_takeover, settles_loss, .. } = *self;
        let secret = SecretChange { request, is_takeover, records, revoked, settles_loss };
        let mut secret = write(&secret);
        secret.extend(self.carried.iter().flat_map(|request| request.to_le_bytes()));
        if self.file.is_some() || !self.former.is_empty() {
            secret.extend(MORE_FOLLOWS.into_iter().chain(write(&(&self.file, &self.former))));
        }
        Encoded { public: with_revocations(write(&public), &self.revoked_edges, &self.revoked), secret }
    }

    pub(crate) fn decode(public: &[u8], secret: &[u8]) -> Result<Self> {
        let (SecretChange { request, is_takeover, records, revoked, settles_loss }, rest) = match secret {
            [] => Default::default(),
            secret => take(secret)?,
        };
        let numbers = rest.as_chunks().0;
        let count = numbers.iter().position(|&number| number == MORE_FOLLOWS);
        let carried =
            numbers[..count.unwrap_or(numbers.len())].iter().copied().map(u64::from_le_bytes).collect();
        let more = count.map(|count| read(&rest[size_of_val(&numbers[..=count])..])).transpose()?;
        let (file, former) = more.unwrap_or_default();
        let (updates, rest) = take(public)?;
        let (updates, (revoked_edges, public_revoked)) =
            (Joiner::default().updates(updates, records), revocations(rest)?);
        let revoked =
            if secret.is_empty() { public_revoked } else { revoked.into_iter().map(TokenHash).collect() };
        Ok(Self {
            request,
            carried,
            is_takeover,
            updates,
            revoked,
            revoked_edges,
            settles_loss,
            file,
            former,
        })
    }
}

impl Publishers {
    /// Encodes a change to this version, having made sure that every node can read it back and apply it, and that the
    /// table can then still be copied. A full table can still be revoked from and removed from.
    pub fn encode_checked(&self, change: &Change) -> Result<Encoded> {
        let (encoded, unreadable) = (change.encode(), "nodes could not read this change back");
        let read = Change::decode(&encoded.public, &encoded.secret).context(unreadable)?;
        ensure!(read == *change, unreadable);
        let next = self.updated(self.version + 1, &read).context(unreadable)?;
        let grows = next.record_bytes > self.record_bytes
            || next.revoked_bytes() > self.revoked_bytes() + SMALL_REVOCATION_BYTES;
        ensure!(
            !grows || next.record_bytes + next.revoked_bytes() <= MAX_TABLE_BYTES,
            "the table of publishers would be larger than its limit of {} MiB",
            MAX_TABLE_BYTES >> 20
        );
        Ok(encoded)
    }

    /// The most that a snapshot of an intake's table takes.
    pub fn snapshot_bytes(&self) -> usize {
        size_of::<SecretSnapshot>() + self.record_bytes + self.revoked_bytes() + self.history.bytes()
    }

    fn revoked_bytes(&self) -> usize {
        let former: usize =
            self.former.keys().chain(self.rerouted.keys()).map(|id| id.len() + 2 * size_of::<u64>()).sum();
        let edges = with_revocations(Vec::new(), &self.revoked_edges, &[]).len();
        // Each part has every revoked token.
        former + edges + 2 * self.revoked.len() * size_of::<TokenHash>()
    }

    /// Moves on to `version` by an encoded change. On an edge `secret` is empty. If `public` is empty
    /// too, only the version rises.
    pub fn apply(&mut self, version: u64, public: &[u8], secret: &[u8]) -> Result<()> {
        let lost_after = self.lost_after().or(reports_loss(self.version, version).then_some(self.version));
        self.history.follows_lost_table |= reports_loss(self.version, version) && !self.history.is_edited;
        if public.is_empty() {
            (self.version, self.history.lost_after) = (version, lost_after);
            return Ok(());
        }
        self.is_public |= secret.is_empty();
        let change = Change::decode(public, secret)?;
        *self = self.after(version, &change)?;
        self.history.lost_after = lost_after.filter(|_| !change.settles_loss);
        Ok(())
    }

    /// The public part at version zero, whose generations no table of a network has.
    pub fn stand_in(&self) -> Result<Self> {
        let mut table = Self::default();
        table.apply(0, &write(&split(&self.updates_since(&table)).0), &[]).map(|()| table)
    }

    pub fn snapshot(&self) -> Encoded {
        let entries = self.entries();
        let public_entries: Vec<_> = entries.iter().map(|entry| self.public_entry(entry)).collect();
        let secret = if self.is_public { Vec::new() } else { self.secret_snapshot(&entries) };
        Encoded {
            public: with_revocations(write(&public_entries), &self.revoked_edges, &self.revoked_tokens()),
            secret,
        }
    }

    fn public_entry<'a>(&self, entry: &'a Entry) -> PublicEntry<'a> {
        let Entry { publisher, since, bound_since, .. } = entry;
        let sites = publisher.hosts.iter().filter_map(|host| self.listed(host));
        PublicEntry {
            id: &publisher.id,
            record: public(publisher),
            generations: sites.map(|site| site.generation).collect(),
            since: *since,
            bound_since: *bound_since,
        }
    }

    fn secret_snapshot(&self, entries: &[&Entry]) -> Vec<u8> {
        let history @ &History { earliest, table_id, is_edited, lost_after, .. } = &self.history;
        // Releases that read no further take the table's id from the next change unless there is a step.
        let last = history.steps().next_back().map(|&Step { version, request, former_digest, .. }| {
            StoredStep { version, request, former_digest, former: Vec::new(), records: Vec::new() }
        });
        let snapshot = SecretSnapshot {
            records: entries.iter().map(|entry| secret(&entry.publisher)).collect(),
            revoked: self.revoked_tokens().into_iter().map(|token| token.0).collect(),
            steps: last.into_iter().collect(),
            earliest: self.version,
            table_id,
            is_edited,
            lost_after,
        };
        let recollection: Recollection<_, _> = (
            earliest,
            history.steps().collect(),
            history.files().collect(),
            [&self.former, &self.rerouted].map(Arc::clone),
        );
        let ending =
            if history.follows_lost_table && lost_after != Some(0) { FOLLOWS_LOST_TABLE } else { &[] };
        [&write(&snapshot), &write(&recollection), ending].concat()
    }

    /// On an edge `secret` is empty. If `public` is empty too, so is the table.
    pub fn from_snapshot(version: u64, public: &[u8], secret: &[u8]) -> Result<Self> {
        let mut table = Self { version, ..Self::default() };
        if public.is_empty() {
            return Ok(table);
        }
        table.is_public = secret.is_empty();
        let stored = (!table.is_public).then(|| take::<SecretSnapshot>(secret)).transpose()?;
        let (mut snapshot, recollection) = stored.unwrap_or_default();
        let (mut joiner, mut secrets) =
            (Joiner::default(), std::mem::take(&mut snapshot.records).into_iter());
        snapshot.revoked.iter().for_each(|&token| table.revoke(TokenHash(token)));
        let (entries, rest) = take::<Vec<_>>(public)?;
        let (edges, tokens) = revocations(rest)?;
        table.revoked_edges = edges;
        tokens.into_iter().for_each(|token| table.revoke(token));
        for PublicEntry { id, record, generations, since, bound_since } in entries {
            let publisher = joiner.publisher(id, record, secrets.next());
            table.index(
                Entry { publisher, since, bound_since, place: table.added },
                generations.into_iter(),
            )?;
            table.added += 1;
        }
        let (earliest, steps, files, by_id): Recollection<Step, TakenFile> = match recollection {
            [] => (
                snapshot.earliest,
                table.patched_steps(snapshot.steps, &mut joiner),
                Vec::new(),
                Default::default(),
            ),
            bytes => {
                let (recollection, ending) = take(bytes)?;
                table.history.follows_lost_table =
                    ending.starts_with(FOLLOWS_LOST_TABLE) || snapshot.lost_after == Some(0);
                recollection
            }
        };
        [table.former, table.rerouted] = by_id;
        let history = &mut table.history;
        (history.earliest, history.table_id) = (earliest, snapshot.table_id);
        (history.is_edited, history.lost_after) = (snapshot.is_edited, snapshot.lost_after);
        steps.into_iter().for_each(|step| history.push(step));
        files.into_iter().for_each(|file| history.push_file(file));
        Ok(table)
    }

    /// Turns the whole records that earlier releases kept of each step into patches.
    fn patched_steps<'a>(&self, stored: Vec<StoredStep<'a>>, joiner: &mut Joiner<'a>) -> Vec<Step> {
        let mut later: FxHashMap<String, Option<Arc<Publisher>>> = FxHashMap::default();
        let mut patch = |(id, former): Update| {
            let next = later.insert(id.clone(), former.clone()).unwrap_or_else(|| self.by_id(&id).cloned());
            (id, former.map(|former| Patch::between(next.as_deref(), &former)))
        };
        let step = |StoredStep { version, request, former_digest, former, records }| {
            let undo = joiner.updates(former, records).into_iter().map(&mut patch).collect();
            Step { version, request, former_digest, undo }
        };
        let mut steps: Vec<_> = stored.into_iter().rev().map(step).collect();
        steps.reverse();
        steps
    }
}
