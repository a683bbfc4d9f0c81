//! One version of the table, and the step to the next.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail, ensure};
use larkspur_credentials::ServerId;
use larkspur_keys::Host;

use crate::audit::{AuditEntry, AuditLog};
use crate::checksum::checksum;
use crate::former::{FormerHost, FormerPublisher, UnlistedHost};
use crate::host_edit::{HostEdit, LONG_LIST};
use crate::items::{measure, operator_of};
use crate::packed::{PackedEntry, PackedPublishers};
use crate::packing::Packing;
use crate::provenance::TableProvenance;
use crate::request::taken;
use crate::shards::{Keyed, Shards};
use crate::sources::Sources;
use crate::{
    Change, Denial, FormerGrace, Objection, OperatorRole, OperatorToken, Publisher, PublisherEntry,
    RevokedEdges, Site, Token, TokenHash, Update,
};

/// Every publisher, found by id, host or token. A clone shares nearly everything with its original.
#[derive(Clone, Default)]
pub struct Publishers {
    pub(crate) version: u64,
    /// On a server, most publishers are here, and not in `ids` and `hosts`. Any call that gives a [`Publisher`] unpacks
    /// it, so servers go by [`Self::route`].
    pub(crate) packed: PackedPublishers,
    pub(crate) ids: Shards<PublisherEntry>,
    pub(crate) hosts: Shards<HostOwner>,
    pub(crate) tokens: Shards<TokenEntry>,
    /// How many publishers have ever been added.
    pub(crate) added: u64,
    /// Made from public parts alone, as on an edge. It then has no tokens, digest or record of the past.
    pub(crate) is_public: bool,
    pub(crate) digest: u64,
    /// The most that its publishers, present and former, take in a snapshot.
    pub(crate) record_bytes: usize,
    pub(crate) revoked: Shards<TokenHash>,
    pub(crate) revoked_edges: RevokedEdges,
    pub drains: Arc<larkspur_types::Drains>,
    pub(crate) operators: Arc<BTreeMap<TokenHash, OperatorToken>>,
    pub(crate) audit: Arc<AuditLog>,
    pub(crate) former_publishers: Shards<FormerPublisher>,
    pub(crate) former_hosts: Shards<FormerHost>,
    pub(crate) unlisted: Shards<UnlistedHost>,
    /// See [`Self::rerouted_at`].
    pub(crate) rerouted: Arc<BTreeMap<String, u64>>,
    pub(crate) former_graces: Arc<BTreeMap<String, Vec<FormerGrace>>>,
    /// The `origin_lease_s` of the network that it was backed up from, if that was above the default.
    pub former_origin_lease_s: Option<u32>,
    pub(crate) backup_servers: Option<Arc<[ServerId]>>,
    pub(crate) serving_stale: Shards<PublisherEntry>,
    /// See [`Site::generation_epoch`]. It is not stored.
    pub(crate) generation_epoch: u64,
    pub(crate) provenance: TableProvenance,
    /// Built when first needed.
    pub(crate) sources: Arc<OnceLock<Sources>>,
}

impl PublisherEntry {
    /// Its `serve_stale_s`, and whether these terms directly follow those in `old`, with no longer bound.
    pub fn grace_after(&self, old: &Publishers) -> (u32, bool) {
        let old_bound = old.by_id(&self.publisher.id).map(|was| was.staleness_bound());
        let follows =
            self.bound_since == old.version + 1 && old_bound >= Some(self.publisher.staleness_bound());
        (self.publisher.serve_stale_s.unwrap_or(0), follows)
    }
}

impl Publishers {
    /// A table at version 1.
    pub fn new(publishers: impl IntoIterator<Item = Publisher>) -> Result<Self> {
        let mut table = Self { version: 1, ..Self::default() };
        publishers.into_iter().try_for_each(|publisher| table.add(publisher))?;
        Ok(table)
    }

    /// Zero until the network has a table.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The same for any two tables or files with the same publishers, in any order.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn len(&self) -> usize {
        self.ids.len() + self.packed.len
    }

    pub fn host_count(&self) -> usize {
        self.hosts.len() + self.packed.host_count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// In the order of addition.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Publisher>> {
        in_order(self.ids.iter().chain(self.packed.iter().map(PackedEntry::unpacked)))
            .into_iter()
            .map(|entry| &entry.publisher)
    }

    /// In no order.
    pub fn ids(&self) -> impl Iterator<Item = &str> {
        self.ids.iter().map(Keyed::key).chain(self.packed.iter().map(|it| it.record().id))
    }

    pub fn entry(&self, id: &str) -> Option<&PublisherEntry> {
        self.ids.get(id).or_else(|| self.packed.get(id).map(PackedEntry::unpacked))
    }

    /// See [`PublisherEntry::bound_since`].
    pub fn bound_since(&self, id: &str) -> u64 {
        self.ids.get(id).map_or(0, |entry| entry.bound_since)
    }

    pub fn by_id(&self, id: &str) -> Option<&Arc<Publisher>> {
        self.entry(id).map(|entry| &entry.publisher)
    }

    pub fn require(&self, id: &str) -> Result<&Arc<Publisher>> {
        Ok(self.by_id(id).ok_or_else(|| unknown(id))?)
    }

    /// Who lists `host`, or else the narrowest wildcard over it. It is in lower case and punycode, with
    /// no port or final dot.
    #[inline]
    pub fn by_host(&self, host: &str) -> Option<Site<'_>> {
        self.listed(host).or_else(|| self.listed(self.wildcard_over(host)?.0.as_str()))
    }

    pub fn is_owner(&self, publisher: &Publisher, host: &Host) -> bool {
        self.by_host(host.as_str()).is_some_and(|site| site.publisher.id == publisher.id)
    }

    /// The publishers whose `purge_from` has this address, perhaps with repeats.
    pub fn trusting(&self, address: IpAddr) -> impl Iterator<Item = &Arc<Publisher>> {
        self.sources
            .get_or_init(|| Sources::new(self.ids.iter().map(|entry| &entry.publisher)))
            .trusting(address)
    }

    /// Who lists exactly this name or wildcard.
    #[inline]
    pub fn listed(&self, host: &str) -> Option<Site<'_>> {
        self.listed_unpacked(host).or_else(|| {
            let (entry, _, generation) = self.packed.lister(host)?;
            Some(Site {
                publisher: &entry.unpacked().publisher,
                generation,
                generation_epoch: self.generation_epoch,
            })
        })
    }

    #[inline]
    pub(crate) fn listed_unpacked(&self, host: &str) -> Option<Site<'_>> {
        let HostOwner { publisher, generation, is_current, .. } = self.hosts.get(host)?;
        let site = Site { publisher, generation: *generation, generation_epoch: self.generation_epoch };
        if *is_current {
            return Some(site);
        }
        let PublisherEntry { publisher, least_generation, .. } = self.entry(&publisher.id)?;
        Some(Site { publisher, generation: *generation.max(least_generation), ..site })
    }

    /// Only hashes are compared, so the time taken tells nothing about a stored token.
    pub fn by_token(&self, token: &[u8]) -> Option<&Arc<Publisher>> {
        self.by_token_hash(&TokenHash::of(token))
    }

    pub fn by_token_hash(&self, token: &TokenHash) -> Option<&Arc<Publisher>> {
        self.tokens.get(token).map(|entry| &entry.publisher)
    }

    /// The token may have expired.
    pub fn token(&self, hash: &TokenHash) -> Option<(&Arc<Publisher>, &Token)> {
        self.tokens.get(hash).map(|entry| (&entry.publisher, &entry.publisher.tokens[entry.index]))
    }

    /// Every publisher that `other` may lack, or have with other terms or generations, in any order. After one change
    /// that is a small part of them.
    fn unshared_with<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a PublisherEntry> {
        self.ids.unshared(&other.ids).chain(self.packed.unshared(&other.packed).map(PackedEntry::unpacked))
    }

    /// What turns `old` into this table: removals, and then the rest in the order of addition.
    pub fn updates_since(&self, old: &Self) -> Vec<Update> {
        let differs = |entry: &&PublisherEntry| old.by_id(entry.key()) != Some(&entry.publisher);
        let kept = in_order(self.unshared_with(old).filter(differs));
        let removed = in_order(old.unshared_with(self).filter(|entry| self.entry(entry.key()).is_none()));
        let removals = removed.into_iter().map(|entry| (entry.key().to_owned(), None));
        let put = |entry: &PublisherEntry| (entry.key().to_owned(), Some(Arc::clone(&entry.publisher)));
        removals.chain(kept.into_iter().map(put)).collect()
    }

    /// Each publisher whose bound has changed since `old`, even if it changed back. One that had a
    /// bound and is gone, or is back without any, comes with no entry.
    pub fn bounds_since<'a>(&'a self, old: &'a Self) -> Vec<(&'a str, Option<&'a PublisherEntry>)> {
        let changed = |entry: &&PublisherEntry| old.bound_since(entry.key()) != entry.bound_since;
        let kept = self.ids.unshared(&old.ids).filter(changed).map(|entry| (entry.key(), Some(entry)));
        let is_gone = |entry: &&PublisherEntry| entry.bound_since > 0 && self.ids.get(entry.key()).is_none();
        let removed = in_order(old.ids.unshared(&self.ids).filter(is_gone));
        kept.chain(removed.into_iter().map(|entry| (entry.key(), None))).collect()
    }

    pub(crate) fn tokens(&self) -> impl Iterator<Item = &TokenHash> {
        self.tokens.iter().map(Keyed::key)
    }

    /// Adds a publisher to a table that is being read from a file.
    pub(crate) fn add(&mut self, mut publisher: Publisher) -> Result<()> {
        publisher.normalise()?;
        ensure!(self.entry(&publisher.id).is_none(), "there is already a publisher {}", publisher.id);
        self.put(Arc::new(publisher))
    }

    /// The table after `change`. It fails if two publishers would share a host or a token.
    pub fn after(&self, version: u64, change: &Change) -> Result<Self> {
        self.after_packing(version, change, Packing::default())
    }

    pub(crate) fn after_packing<'a>(
        &'a self,
        version: u64,
        change: &Change,
        packing: Packing<'a>,
    ) -> Result<Self> {
        let mut next = self.updated(version, change, packing)?;
        if !self.is_public {
            next.note_lower_graces(self, change);
            next.note_reroutes(self, change);
            next.note_departures(self, change);
            change.audit.iter().for_each(|entry| Arc::make_mut(&mut next.audit).note(version, entry));
            next.note_ancestry(self, change);
            next.provenance.note(version, change, self.is_unused());
        }
        Ok(next)
    }

    /// As [`Self::after`], but it records nothing of what the change replaces.
    pub(crate) fn updated<'a>(
        &'a self,
        version: u64,
        change: &Change,
        mut packing: Packing<'a>,
    ) -> Result<Self> {
        let mut next = Self { version, sources: Arc::default(), ..self.clone() };
        // All go before any comes, so that a host or a token can move in one change.
        let edits = Vec::from_iter(change.updates.iter().map(|(id, new)| self.host_edit(id, new.as_deref())));
        let former_hosts = edits.iter().flat_map(|edit| &edit.removed);
        former_hosts.clone().for_each(|host| _ = next.hosts.remove(host));
        for (id, _) in &change.updates {
            match self.packed.get(id) {
                Some(entry) => packing.packer.remove(entry),
                None => next.take_out(id),
            }
        }
        let mut places = std::mem::take(&mut packing.places).into_iter();
        for ((_, publisher), edit) in change.updates.iter().zip(&edits) {
            let Some(publisher) = publisher else { continue };
            next.added = places.next().unwrap_or(next.added);
            next.put_after(self, publisher, edit, &mut packing)?;
        }
        next.pack(self, packing)?;
        former_hosts.into_iter().try_for_each(|host| next.note_if_unlisted(host))?;
        next.former_origin_lease_s = self.former_origin_lease_s.max(change.former_origin_lease_s);
        next.backup_servers =
            change.backup_servers.clone().or(self.backup_servers.clone()).filter(|_| !change.is_approval);
        next.revoked_edges.extend(change.revoked_edges.names());
        change.drains.iter().for_each(|drain| Arc::make_mut(&mut next.drains).set(drain));
        change.revoked.iter().for_each(|&token| next.revoke(token));
        change.operators.iter().try_for_each(|operator| next.put_operator(operator.clone()))?;
        change.former_publishers.iter().for_each(|former| next.note_former_publisher(former.clone()));
        change.former_hosts.iter().for_each(|former| next.note_former_host(former.clone()));
        // No version has a working token that is revoked, whoever planned the change.
        next.cleared_of(&change.revoked)
    }

    /// With no record, the publisher is removed.
    pub(crate) fn host_edit<'a>(&'a self, id: &str, new: Option<&'a Publisher>) -> HostEdit<'a> {
        let was_listed = |host: &str| self.hosts.get(host).is_some_and(|owner| owner.publisher.id == id);
        HostEdit::between(self.by_id(id).map(|old| &**old), new, was_listed)
    }

    /// A host that is no longer listed falls to the wildcard over it. Edges may still hold copies from that
    /// wildcard's last turn, which missed the purges in between, so the wildcard starts a new generation.
    /// With no wildcard it has no generation, and only the note tells a guarded cache that it has had a publisher.
    fn note_if_unlisted(&mut self, host: &str) -> Result<()> {
        if self.listed_route(host).is_some() {
            return Ok(());
        }
        self.unlisted.replace(UnlistedHost { name: host.into(), version: self.version });
        let Some((name, id)) = self.wildcard_over(host).map(|(name, it)| (name, it.id.to_owned())) else {
            return Ok(());
        };
        self.unpack(&id)?;
        let wildcard = self.hosts.remove(name.as_str()).expect("the wildcard is listed");
        let entry = self.ids.remove(&id).expect("every host has a publisher");
        self.ids.insert(PublisherEntry { since: self.version, ..entry });
        self.hosts.insert(HostOwner { generation: self.version, ..wildcard });
        Ok(())
    }

    /// Indexes a publisher that is new.
    pub(crate) fn put(&mut self, publisher: Arc<Publisher>) -> Result<()> {
        let entry = self.next_entry(&publisher, None);
        self.index(entry, std::iter::repeat(self.version))
    }

    /// Indexes a publisher, and carries over from `old` whatever has not changed.
    fn put_after(
        &mut self,
        old: &Self,
        publisher: &Arc<Publisher>,
        edit: &HostEdit,
        packing: &mut Packing,
    ) -> Result<()> {
        let (version, Publisher { id, origin, .. }) = (self.version, &**publisher);
        let generations = edit.added.iter().map(|host| {
            let site = old.listed(host).filter(|site| same_source(site.publisher, publisher));
            site.map_or(version, |site| site.generation)
        });
        let entry = self.next_entry(publisher, old.entry(id));
        if self.is_public && edit.is_whole && packing.add(&entry, generations.clone()) {
            return Ok(());
        }
        // A record of just the added hosts keeps no further copy of the long list alive.
        let excerpt =
            || Publisher::sharing(id, edit.added.iter().copied().cloned().collect(), Arc::clone(origin));
        self.index_hosts(
            &if edit.is_whole { Arc::clone(publisher) } else { excerpt().into() },
            edit.is_whole,
            generations,
        )?;
        self.index_record(entry)
    }

    fn next_entry(&mut self, publisher: &Arc<Publisher>, was: Option<&PublisherEntry>) -> PublisherEntry {
        let version = self.version;
        let same_bound = was.and_then(|was| was.publisher.staleness_bound_s) == publisher.staleness_bound_s
            && was.and_then(|was| was.publisher.serve_stale_s) == publisher.serve_stale_s;
        let same_terms = |was: &&PublisherEntry| {
            same_bound && was.publisher.hosts == publisher.hosts && same_source(&was.publisher, publisher)
        };
        let entry = PublisherEntry {
            publisher: Arc::clone(publisher),
            since: was.filter(same_terms).map_or(version, |was| was.since),
            bound_since: if same_bound { was.map_or(0, |was| was.bound_since) } else { version },
            place: was.map_or(self.added, |was| was.place),
            least_generation: was.map_or(0, |was| {
                let is_moved =
                    was.publisher.hosts.len() >= LONG_LIST && !same_source(&was.publisher, publisher);
                if is_moved { version } else { was.least_generation }
            }),
        };
        self.added += u64::from(was.is_none());
        entry
    }

    pub(crate) fn index(
        &mut self,
        entry: PublisherEntry,
        generations: impl Iterator<Item = u64>,
    ) -> Result<()> {
        self.index_hosts(&entry.publisher, true, generations)?;
        self.index_record(entry)
    }

    fn index_hosts(
        &mut self,
        record: &Arc<Publisher>,
        is_whole: bool,
        generations: impl Iterator<Item = u64>,
    ) -> Result<()> {
        let is_current = is_whole && record.hosts.len() < LONG_LIST;
        for ((index, host), generation) in (0..).zip(&record.hosts).zip(generations) {
            if let Some(owner) = self.hosts.get(host) {
                bail!(taken("host", host, &owner.publisher.id));
            }
            self.hosts.insert(HostOwner { publisher: Arc::clone(record), is_current, index, generation });
        }
        Ok(())
    }

    fn index_record(&mut self, entry: PublisherEntry) -> Result<()> {
        let publisher = &entry.publisher;
        for (index, token) in publisher.tokens.iter().map(|token| &token.hash).enumerate() {
            self.require_unused(token)?;
            self.tokens.insert(TokenEntry { publisher: Arc::clone(publisher), index });
        }
        if !self.is_public {
            let (digest, bytes) = measure(publisher);
            (self.digest, self.record_bytes) = (self.digest.wrapping_add(digest), self.record_bytes + bytes);
        }
        if publisher.serve_stale_s.is_some() {
            self.serving_stale.insert(entry.clone());
        }
        self.ids.insert(entry);
        Ok(())
    }

    pub(crate) fn require_unused(&self, token: &TokenHash) -> Result<()> {
        let operator = self.operator(token).map(|_| "an operator");
        if let Some(owner) = self.by_token_hash(token).map(|owner| &*owner.id).or(operator) {
            bail!(taken("token", &token.id(), owner));
        }
        ensure!(!self.is_revoked(token), revoked_for_good(token));
        Ok(())
    }

    /// It leaves the hosts to the caller.
    fn take_out(&mut self, id: &str) {
        let Some(PublisherEntry { publisher, .. }) = self.ids.remove(id) else { return };
        self.serving_stale.remove(id);
        publisher.tokens.iter().for_each(|token| _ = self.tokens.remove(&token.hash));
        if !self.is_public {
            let (digest, bytes) = measure(&publisher);
            (self.digest, self.record_bytes) = (self.digest.wrapping_sub(digest), self.record_bytes - bytes);
        }
    }

    /// It may have expired.
    pub fn operator(&self, hash: &TokenHash) -> Option<&OperatorToken> {
        self.operators.get(hash)
    }

    /// As [`Self::operator`], but a join token that an autoscaler has made works only while that one's token does.
    pub fn working_operator(&self, hash: &TokenHash) -> Option<&OperatorToken> {
        self.operator(hash).filter(|it| it.token.parent.is_none() || self.maker_of(it).is_some())
    }

    pub(crate) fn maker_of(&self, join_token: &OperatorToken) -> Option<&OperatorToken> {
        let id = TokenHash::parse_id(join_token.token.parent.as_ref()?)?;
        let named = self.operators.range(TokenHash::least_with(id)..).take_while(|it| it.0.id_bytes() == id);
        named.map(|it| it.1).find(|it| it.role == OperatorRole::Autoscaler)
    }

    pub fn operators(&self) -> impl ExactSizeIterator<Item = &OperatorToken> {
        self.operators.values()
    }

    pub(crate) fn put_operator(&mut self, operator: OperatorToken) -> Result<()> {
        let hash = operator.token.hash;
        self.take_out_operator(&hash);
        self.require_unused(&hash)?;
        self.digest = self.digest.wrapping_add(checksum(&operator_of(&operator)));
        Arc::make_mut(&mut self.operators).insert(hash, operator);
        Ok(())
    }

    fn take_out_operator(&mut self, hash: &TokenHash) {
        if let Some(digest) = self.operator(hash).map(|it| checksum(&operator_of(it))) {
            self.digest = self.digest.wrapping_sub(digest);
            Arc::make_mut(&mut self.operators).remove(hash);
        }
    }

    /// Every entry that is still kept, in no one order.
    pub fn audit(&self) -> impl Iterator<Item = AuditEntry> {
        self.audit.entries()
    }

    pub fn revoked_edges(&self) -> &RevokedEdges {
        &self.revoked_edges
    }

    pub fn revoked_tokens(&self) -> Vec<TokenHash> {
        self.revoked.sorted().into_iter().copied().collect()
    }

    pub(crate) fn revoke(&mut self, token: TokenHash) {
        self.take_out_operator(&token);
        if !self.is_revoked(&token) {
            self.revoked.insert(token);
        }
    }

    pub fn is_revoked(&self, token: &TokenHash) -> bool {
        self.revoked.get(token).is_some()
    }
}

pub(crate) fn unknown(id: &str) -> Denial {
    Objection::NotFound.because(format!("there is no publisher {id:?}: `larkspur publisher list` shows them"))
}

pub(crate) fn revoked_for_good(token: &TokenHash) -> Denial {
    Objection::Conflict.because(format!("the token {} has been revoked, which is for good", token.id()))
}

fn same_source(one: &Publisher, other: &Publisher) -> bool {
    one.id == other.id && one.origin == other.origin
}

pub(crate) fn in_order<'a>(entries: impl Iterator<Item = &'a PublisherEntry>) -> Vec<&'a PublisherEntry> {
    let mut entries: Vec<_> = entries.collect();
    entries.sort_unstable_by_key(|entry| entry.place);
    entries
}

#[derive(Clone)]
pub(crate) struct HostOwner {
    /// A record with the host's name, and its publisher's ID.
    publisher: Arc<Publisher>,
    /// Whether that is sure to be the publisher's present record. It is false throughout a [long list](LONG_LIST).
    is_current: bool,
    index: u32,
    generation: u64,
}

impl Keyed for HostOwner {
    type Key = str;

    fn key(&self) -> &str {
        &self.publisher.hosts[self.index as usize]
    }

    fn is_clone_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.publisher, &other.publisher)
            && (self.index, self.generation) == (other.index, other.generation)
    }
}

#[derive(Clone)]
pub(crate) struct TokenEntry {
    publisher: Arc<Publisher>,
    index: usize,
}

impl Keyed for TokenEntry {
    type Key = TokenHash;

    fn key(&self) -> &TokenHash {
        &self.publisher.tokens[self.index].hash
    }
}

impl Keyed for TokenHash {
    type Key = Self;

    fn key(&self) -> &Self {
        self
    }
}
