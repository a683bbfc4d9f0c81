use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use larkspur_clock::boot_time;
use larkspur_gate::Verdict;
use larkspur_keys::{Host, MAX_TAGS, PublisherKeys, Url};
use larkspur_types::{Fingerprint, Purge, Time};
use smallvec::SmallVec;

use crate::index::Claim;
use crate::listing;
use crate::region::Region;
use crate::stamp::Stamp;

/// An origin request in flight. It holds nothing in shared memory, so a worker may die with it.
pub struct Fetch {
    /// `None` if there is no agent.
    pub(crate) region: Option<Arc<Region>>,
    epoch: Option<u64>,
    first_purge: u64,
    pub(crate) began: Time,
    /// The tenure key of each name that was looked up, and its publisher if it has one.
    hosts: Vec<(Fingerprint, Option<PublisherKeys>)>,
    keys: Vec<Fingerprint>,
    tags: Vec<Fingerprint>,
    /// The reply came through another cache, which has not named all that purges it.
    pub(crate) lacks_keys: bool,
}

/// The copy that a 304 refers to.
#[derive(Clone, Copy)]
pub struct Renewal<'a> {
    pub stamp: &'a [u8],
    /// A date can miss a change, so a 304 to one answers no soft purge.
    pub by_etag: bool,
}

impl Fetch {
    pub(crate) fn new(region: Option<Arc<Region>>) -> Self {
        Self {
            epoch: region.as_ref().map(|region| region.lineage().epoch()),
            first_purge: region.as_ref().map_or(0, |region| region.recent().end()),
            began: boot_time(),
            region,
            hosts: Vec::new(),
            keys: Vec::new(),
            tags: Vec::new(),
            lacks_keys: false,
        }
    }

    /// Names a URL whose purge is to remove the copy. Give every URL before any header.
    pub fn add_url(&mut self, host: &[u8], target: &[u8]) {
        let (Some(region), Ok(host)) = (&self.region, Host::parse(host)) else { return };
        // A change to any name up to the one that matches would give the host another owner.
        let mut owner = None;
        for tenure in region.tenure_keys(&host) {
            owner = region.hosts().find(tenure).map(|entry| entry.owner());
            if self.hosts.iter().all(|known| known.0 != tenure) {
                self.hosts.push((tenure, owner));
                self.keys.push(tenure);
            }
            if owner.is_some() {
                break;
            }
        }
        if let Some(owner) = owner {
            self.keys.extend(owner.implicit(&Url::from_request(host, target)));
        }
    }

    /// Adds keys that a child or a shield has named.
    pub fn add_keys(&mut self, keys: &[Fingerprint]) {
        self.tags.extend(keys);
    }

    /// The key for everything of each publisher whose URL has been named.
    pub(crate) fn owners(&self) -> Vec<Fingerprint> {
        self.hosts.iter().filter_map(|host| Some(host.1?.everything())).collect()
    }

    /// The keys so far that mean something to other servers.
    pub(crate) fn publishers_keys(&self) -> Vec<Fingerprint> {
        let is_local = |key: &Fingerprint| self.hosts.iter().any(|host| host.0 == *key);
        let mut keys: Vec<_> =
            self.keys.iter().chain(&self.tags).copied().filter(|key| !is_local(key)).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Takes one line of the reply's headers, and keeps any tags in it.
    pub fn add_header(&mut self, name: &[u8], line: &[u8]) {
        let name = String::from_utf8_lossy(name).to_ascii_lowercase();
        self.lacks_keys |= name == "cache-status" && larkspur_tier::names_larkspur(line);
        for owner in self.hosts.iter().filter_map(|host| host.1) {
            owner.tags_in_header(&name, line, &mut self.tags);
        }
    }

    /// The stamp for the reply. It already shows any purge that overtook the fetch.
    pub fn stamp(&mut self, renewal: Option<Renewal<'_>>) -> String {
        let began = self.region.as_ref().map_or(Time::ZERO, |region| region.lineage().time(self.began));
        let mut stamp = Stamp {
            epoch: None,
            began: self.began,
            indexed: Time::NEVER,
            body_began: began,
            validated: began,
            hosts: self.hosts.iter().map(|host| host.0).collect(),
            claims: SmallVec::new(),
        };
        if self.index(&mut stamp, renewal).is_some() {
            stamp.epoch = self.epoch;
        } else {
            stamp.claims.clear();
        }
        match self.keys_for_children(renewal) {
            Some(keys) => listing::prepend(&keys, &stamp.to_text()),
            None => stamp.to_text(),
        }
    }

    fn keys_for_children(&self, renewal: Option<Renewal<'_>>) -> Option<Vec<Fingerprint>> {
        if self.region.as_ref()?.header().is_shield.load(Relaxed) == 0 || self.lacks_keys {
            return None;
        }
        let mut keys = renewal.map_or(Some(Vec::new()), |renewal| listing::keys(renewal.stamp))?;
        keys.extend(self.publishers_keys());
        keys.sort_unstable();
        keys.dedup();
        (keys.len() <= MAX_TAGS).then_some(keys)
    }

    /// `None` if the copy cannot be vouched for.
    fn index(&mut self, stamp: &mut Stamp, renewal: Option<Renewal<'_>>) -> Option<()> {
        let (region, now) = (self.region.as_deref()?, boot_time());
        self.tags.sort_unstable();
        self.tags.dedup();
        if self.lacks_keys || self.tags.len() > MAX_TAGS {
            return None;
        }
        if let Some(renewal) = renewal {
            let old =
                Stamp::parse(renewal.stamp).filter(|old| old.purges(region, now) != Verdict::Refetch)?;
            stamp.body_began = old.body_began;
            if !renewal.by_etag {
                stamp.validated = old.body_began;
            }
            // A 304 may drop the very tag that a late purge names.
            stamp.claims = old.claims;
        }
        let (index, adopted) = (region.index(), region.lineage().adopted());
        let mut claims: Vec<(Fingerprint, Claim)> =
            self.keys.iter().chain(&self.tags).map(|&key| (key, index.claim(key, now, adopted))).collect();
        claims.sort_unstable();
        // The agent pushes a purge and then looks in the index, and this does the reverse. So one sees the other.
        replay(region, self.first_purge, &claims)?;
        stamp.indexed = region.lineage().time(boot_time());
        stamp.claims.extend(claims.iter().map(|&(_, claim)| claim));
        stamp.claims.sort_unstable();
        stamp.claims.dedup();
        Some(())
    }
}

/// Records the purges that came before these keys, which are in order, were indexed.
fn replay(region: &Region, first_purge: u64, claims: &[(Fingerprint, Claim)]) -> Option<()> {
    let claims_of = |purge: Purge| {
        let from = &claims[claims.partition_point(|claim| claim.0 < purge.fingerprint())..];
        from.iter().take_while(move |claim| claim.0 == purge.fingerprint())
    };
    for (purge, issued_by) in region.recent().since(first_purge, |purge| claims_of(purge).next().is_some())? {
        for &(_, claim) in claims_of(purge) {
            region.index().slot(claim)?.purged.record(purge, issued_by);
        }
    }
    Some(())
}
