//! Reads the changes and snapshots that releases 0.2.0 to 0.4.0 stored.
//!
//! Those bytes are signed, so nothing rewrites them. Each node reads them as they are, until a snapshot in the present
//! format has replaced them. An intake that replays changes and one that opens a later snapshot get the same table.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use ipnet::IpNet;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;

use crate::change::Descent;
use crate::former::{FormerHost, FormerPublisher};
use crate::items::{EntryVersions, OriginInterner};
use crate::provenance::TableProvenance;
use crate::snapshot::Snapshot;
use crate::{Change, Publisher, Publishers, TokenHash};

pub const FORMAT: u8 = 1;
const DAMAGED: &str = "the encoded publishers are damaged";
/// Among a change's carried requests, it says that its file and its former publishers follow.
const MORE_FOLLOWS: [u8; 8] = *b"\0\0\0\0more";

/// Hosts, origin and staleness bound.
type LegacyPublic<'a> = (Vec<String>, &'a str, Option<u32>);
/// Tokens, rate, `purge_from` and `www_alias`.
type LegacySecret = (Vec<[u8; 32]>, Option<u32>, Vec<IpNet>, bool);
type PublicUpdates<'a> = Vec<(&'a str, Option<LegacyPublic<'a>>)>;
/// What came between a kept head and a kept tail of a list.
type Splice<T> = (usize, Vec<T>, usize);
/// What a change took from a publisher: hosts, tokens and `purge_from`, and then its other fields.
type Patch<'a> = (Splice<String>, Splice<[u8; 32]>, Splice<IpNet>, &'a str, Option<u32>, Option<u32>, bool);
type Patches<'a> = Vec<(&'a str, Option<Patch<'a>>)>;
/// The version, the request, a digest, and what the change replaced.
type LegacyStep<Undo> = (u64, u64, u64, Undo);
type Times = BTreeMap<String, u64>;

#[derive(Deserialize)]
struct TakenFile<'a> {
    _version_and_holder: [u64; 2],
    /// A version, part of its table's id, and checksums.
    revision: (u64, u32, Vec<u16>),
    digest: u64,
    #[serde(borrow)]
    _content: (bool, Option<Patches<'a>>),
}

impl TakenFile<'_> {
    fn is_backup_for(&self, table_id: u64) -> bool {
        self.digest != 0 && self.revision.0 > 0 && self.revision.1 != table_id as u32
    }
}

#[derive(Default, Deserialize)]
struct SecretChange {
    request: u64,
    is_takeover: bool,
    records: Vec<LegacySecret>,
    revoked: Vec<[u8; 32]>,
    settles_loss: bool,
}

#[derive(Default, Deserialize)]
struct SecretSnapshot<'a> {
    records: Vec<LegacySecret>,
    revoked: Vec<[u8; 32]>,
    /// From 0.4.0 on, a fuller list follows the snapshot.
    #[serde(borrow)]
    steps: Vec<LegacyStep<(PublicUpdates<'a>, Vec<LegacySecret>)>>,
    _earliest: u64,
    table_id: u64,
    is_edited: bool,
    lost_after: Option<u64>,
}

/// Also returns the bytes that follow the value. An empty part gives the default.
fn take<'a, T: Default + Deserialize<'a>>(part: &'a [u8]) -> Result<(T, &'a [u8])> {
    part.get(1..).map_or(Ok((T::default(), part)), postcard::take_from_bytes).context(DAMAGED)
}

/// `rest` is the end of the public part. Any revoked tokens there are in the secret part too.
fn content(
    updates: PublicUpdates,
    rest: &[u8],
    secrets: Vec<LegacySecret>,
    revoked: Vec<[u8; 32]>,
) -> Result<Change> {
    let (mut origins, mut secrets) = (OriginInterner::default(), secrets.into_iter());
    let mut change = Change { revoked: hashes(revoked), is_legacy: true, ..Change::default() };
    for (id, record) in updates {
        let publisher = record.map(|(hosts, origin, staleness_bound_s)| {
            let (tokens, purges_per_s, purge_from, www_alias) = secrets.next().unwrap_or_default();
            let plain = Publisher::sharing(id, hosts, origins.get(origin));
            let tokens = tokens.into_iter().map(|hash| TokenHash(hash).into()).collect();
            Arc::new(Publisher { tokens, purges_per_s, purge_from, staleness_bound_s, www_alias, ..plain })
        });
        change.updates.push((id.into(), publisher));
    }
    if !rest.is_empty() {
        change.revoked_edges.extend(postcard::from_bytes::<Vec<&str>>(rest).context(DAMAGED)?);
    }
    Ok(change)
}

fn hashes(hashes: Vec<[u8; 32]>) -> Vec<TokenHash> {
    hashes.into_iter().map(TokenHash).collect()
}

fn former_publishers(times: Times) -> Vec<FormerPublisher> {
    let former = |(id, reused_at_ms)| FormerPublisher { id, reused_at_ms, stopped_tokens: Vec::new() };
    times.into_iter().map(former).collect()
}

/// A change to `table`.
pub fn change(table: &Publishers, public: &[u8], secret: &[u8]) -> Result<Change> {
    let (SecretChange { request, is_takeover, records, revoked, settles_loss }, rest) = take(secret)?;
    let carried = rest.as_chunks().0.split(|&number| number == MORE_FOLLOWS).next().unwrap_or_default();
    let more = rest.get(size_of_val(carried) + MORE_FOLLOWS.len()..).unwrap_or_default();
    let ((file, former), _) = take::<(Option<TakenFile>, Times)>(more)?;
    let table_id = if table.provenance.changed_at == 0 { request } else { table.id() };
    let is_restore = table.is_unused() && file.is_some_and(|file| file.is_backup_for(table_id));
    let descent =
        if table.lost_after().is_some() && !settles_loss { Descent::Backup } else { Descent::Restored };
    let (updates, rest) = take(public)?;
    Ok(Change {
        requests: [request].into_iter().chain(carried.iter().copied().map(u64::from_le_bytes)).collect(),
        former_publishers: former_publishers(former),
        file: is_takeover.then_some(0),
        descent: (is_restore || settles_loss && table.is_restored()).then_some(descent),
        is_approval: settles_loss,
        ..content(updates, rest, records, revoked)?
    })
}

pub fn snapshot(public: &[u8], secret: &[u8]) -> Result<Snapshot> {
    let (entries, rest) = take::<Vec<(&str, LegacyPublic, EntryVersions)>>(public)?;
    let (updates, dates) = entries.into_iter().map(|(id, record, dates)| ((id, Some(record)), dates)).unzip();
    let (stored, more) = take::<SecretSnapshot>(secret)?;
    let SecretSnapshot { records, revoked, steps, table_id: id, is_edited, lost_after, .. } = stored;
    let ((_, patched, files, [former, rerouted]), ending) =
        take::<(u64, Vec<LegacyStep<Patches>>, Vec<TakenFile>, [Times; 2])>(more)?;
    let steps = if more.is_empty() { steps.into_iter().map(as_patches).collect() } else { patched };

    let follows_lost_table = ending == [1] || lost_after == Some(0);
    let is_restore = files.iter().find(|file| file.digest != 0).is_some_and(|file| file.is_backup_for(id));
    let descent = match (is_restore, follows_lost_table, lost_after) {
        (false, false, _) => Descent::New,
        (_, _, Some(_)) => Descent::Backup,
        _ => Descent::Restored,
    };
    let mut content = content(updates, rest, records, revoked)?;
    (content.descent, content.former_publishers) = (Some(descent), former_publishers(former));
    let requests = Arc::new(steps.iter().map(|&(version, request, ..)| (request, version)).collect());
    let changed_at = steps.last().map_or(0, |step| step.0);
    add_departures(&mut content, steps);
    let provenance =
        TableProvenance { id, changed_at, is_edited, lost_after, requests, ..TableProvenance::default() };
    Ok(Snapshot { content, dates, provenance, rerouted, ..Snapshot::default() })
}

/// Releases before 0.4.0 kept the whole of each record that a change replaced.
fn as_patches<'a>(step: LegacyStep<(PublicUpdates<'a>, Vec<LegacySecret>)>) -> LegacyStep<Patches<'a>> {
    let (version, request, digest, (updates, secrets)) = step;
    let mut tokens = secrets.into_iter().map(|secret| secret.0);
    let mut patch = |(hosts, origin, _): LegacyPublic<'a>| {
        let tokens = tokens.next().unwrap_or_default();
        ((0, hosts, 0), (0, tokens, 0), (0, Vec::new(), 0), origin, None, None, false)
    };
    (version, request, digest, updates.into_iter().map(|(id, record)| (id, record.map(&mut patch))).collect())
}

/// Finds the former hosts and publishers among all that the remembered changes replaced.
fn add_departures(content: &mut Change, steps: Vec<LegacyStep<Patches>>) {
    let present = content.updates.iter().flat_map(|(_, publisher)| publisher);
    let ids = FxHashSet::from_iter(present.clone().map(|publisher| &*publisher.id));
    let owners = FxHashMap::from_iter(present.flat_map(|it| it.hosts.iter().map(|host| (host, &*it.id))));
    let revoked = FxHashSet::from_iter(&content.revoked);
    let patches = steps.into_iter().flat_map(|step| step.3).filter_map(|(id, patch)| Some((id, patch?)));
    for (id, ((_, hosts, _), (_, tokens, _), _, origin, ..)) in patches {
        let lost = hosts.iter().filter(|host| owners.get(host) != Some(&id));
        content.former_hosts.extend(lost.map(|host| FormerHost::new(host, id, origin)));
        if !ids.contains(id) {
            let stopped_tokens = hashes(tokens).into_iter().filter(|it| !revoked.contains(it)).collect();
            content.former_publishers.push(FormerPublisher {
                id: id.into(),
                reused_at_ms: 0,
                stopped_tokens,
            });
        }
    }
}
