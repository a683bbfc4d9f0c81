//! The cache's side of the shared gate. [`SharedGate::check`] judges a copy before each use.

use std::iter::once_with;
use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, RwLockReadGuard};
use std::time::Duration;
use std::{fs, io};

use larkspur_clock::boot_time;
use larkspur_gate::validators::Usable;
use larkspur_gate::{Doubt, Grace, Verdict, rule};
use larkspur_keys::{Host, PublisherKeys, SenderKey};
use larkspur_types::{Fingerprint, Purge, Time};

use crate::cache_lock::CacheLock;
use crate::fetch::SharedFetch;
use crate::file_id::FileId;
use crate::inbox::InboxRequest;
use crate::observation::ObservedHit;
use crate::per_core::PerCore;
use crate::region::Region;
use crate::request::{CacheRequest, HeaderLine, RequestKeys, Spelling};
use crate::served_copies::ServedCopy;
use crate::stamp::StoredStamp;

/// How often an unconfirmed cache looks for a new agent's file.
const REOPEN_INTERVAL: Duration = Duration::from_millis(20);

/// A cache's handle on the gate's file, which it opens again if a new agent replaces it. It has no threads, so it may
/// be made before a fork.
pub struct SharedGate {
    path: PathBuf,
    region: PerCore<Option<Arc<Region>>>,
    next_look: AtomicU64,
    cache_lock: CacheLock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GateFinding {
    pub verdict: Verdict,
    /// Whether the cache is confirmed, under the bounds of the copy's publishers and the reader's.
    pub is_confirmed: bool,
    /// The verdict, were it confirmed.
    pub purges: Verdict,
    /// See [`SharedGate::observed_since`].
    pub observed_since: Option<Time>,
    /// On the gate's clock, no later than the origin was asked for the body. Zero if that is not known.
    pub at_origin: Time,
    /// Its stamp is from a gate that is gone, and that may have enforced its host and hidden it.
    pub may_be_hidden: bool,
    pub validators: Usable,
    /// No purge can reach the copy.
    pub lacks_publisher: bool,
    /// It was stamped under other rules of reading, so the verdict holds only if [`SharedGate::reads_alike`].
    pub is_inherited: bool,
    /// Its last fetch was answered by a 304, or from a shield's copy.
    pub is_second_hand: bool,
    /// It was answered from a shield's copy.
    pub is_shared: bool,
    /// The agent may want to be shown the copy. See [`SharedGate::show`].
    pub is_watched: bool,
    /// When its last fetch began. Zero if that is not known, or proves nothing to this reader.
    pub began: Time,
}

impl GateFinding {
    /// The finding when there is no gate, or no stamp that it can read.
    fn unjudged(stamp: Option<&StoredStamp>, is_confirmed: bool, observed_since: Option<Time>) -> Self {
        Self {
            verdict: Verdict::Refetch,
            is_confirmed,
            purges: Verdict::Refetch,
            observed_since,
            at_origin: Time::ZERO,
            may_be_hidden: false,
            validators: Usable::None,
            lacks_publisher: false,
            is_inherited: false,
            is_second_hand: stamp.is_some_and(|stamp| stamp.is_second_hand),
            is_shared: stamp.is_some_and(|stamp| stamp.is_shared),
            is_watched: false,
            began: stamp.map_or(Time::ZERO, |stamp| stamp.began),
        }
    }

    /// Whatever the verdict, a reader may have a copy whose fetch began after it arrived: its own fetch would have
    /// been no newer. So readers that wait together are served by their second reply at the latest.
    pub fn is_newer_than(&self, arrived: Time) -> bool {
        self.began > arrived
    }
}

impl SharedGate {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            region: PerCore::default(),
            next_look: AtomicU64::new(0),
            cache_lock: CacheLock::default(),
        }
    }

    /// Why the file cannot be used, for the cache's log.
    pub fn trouble(&self) -> Option<String> {
        let is_foreign = || self.region.read().as_ref().is_some_and(|region| !region.has_own_rules());
        let foreign = || io::Error::other("its agent is of another release, so restart the older of the two");
        let error = self.failure_to_open().or_else(|| is_foreign().then(foreign))?;
        Some(format!("cannot use {}: {error}", self.path.display()))
    }

    pub(crate) fn failure_to_open(&self) -> Option<io::Error> {
        let is_confirmed =
            self.region.read().as_ref().is_some_and(|region| !region.confirmed_for(boot_time()).is_zero());
        if is_confirmed { None } else { self.reopen().err() }
    }

    /// Copies as much of the edge's name as fits, and returns that length. There is none until an agent has run.
    pub fn name(&self, buffer: &mut [u8]) -> usize {
        self.region.read().as_ref().map_or(0, |region| region.header().name.copy_to(buffer))
    }

    /// Says that this process consults the gate for every reader, or else why not. Call it every 50 ms, since a
    /// new agent may make a new file. A child of a fork would share the lock, so call it only after any fork.
    pub fn attend(&self, fault: Option<&[u8]>) {
        let region = self.region(boot_time()).clone();
        let Some(text) = fault else { return self.cache_lock.take(&self.path, region.as_deref()) };
        region.inspect(|region| region.header().fault.report(text));
        self.leave();
    }

    /// Says that this process takes no new readers.
    pub fn leave(&self) {
        self.cache_lock.leave();
    }

    fn reopen(&self) -> io::Result<()> {
        let found = fs::metadata(&self.path);
        // A file that is mounted on the path stays there when it is deleted.
        let linked = found.as_ref().ok().filter(|file| file.nlink() > 0).map(FileId::of);
        if let Some(old) = self.region.read().as_deref() {
            old.is_lost.store(linked != Some(old.file), Relaxed);
        }
        let file = FileId::of(&found?);
        if !self.region.all(|region| region.as_ref().is_some_and(|region| region.file == file)) {
            self.region.replace(&Some(Arc::new(Region::open(&self.path, false)?)));
        }
        Ok(())
    }

    pub(crate) fn region(&self, now: Time) -> RwLockReadGuard<'_, Option<Arc<Region>>> {
        let region = self.region.read();
        // A confirmation that is new enough for any bound shows that this file's agent is alive.
        let least = [rule::shortening(Duration::ZERO)];
        if region.as_ref().is_some_and(|region| rule::covers(region.unchecked_lease_end() - now, least))
            || now.as_nanos() < self.next_look.load(Relaxed)
        {
            return region;
        }
        drop(region);
        // An old file stays safe: its agent's lease is honoured until it runs out.
        _ = self.reopen();
        self.next_look.store((now + REOPEN_INTERVAL).as_nanos(), Relaxed);
        self.region.read()
    }

    /// Tells an intake who sent a purge to `host`. `None` if no publisher has the host.
    pub fn vouch(&self, host: &[u8], sender: IpAddr) -> Option<String> {
        let region = self.region(boot_time());
        let region = region.as_deref()?;
        let key =
            SenderKey { edge: region.header().edge_id.load(SeqCst), key: region.header().sender_key.get()? };
        let entry = region
            .ownership_keys(&Host::parse(host).ok()?)
            .find_map(|ownership| region.hosts().find(ownership))?;
        Some(key.vouch(&entry.owner(), sender))
    }

    /// Signs the texts with the key of the host's publisher, which every cache of the network has and no reader does.
    pub fn sign(&self, host: &[u8], texts: &[&[u8]]) -> Option<u64> {
        let (region, mut found) = (self.region(boot_time()), RequestKeys::default());
        found.add_url(region.as_deref()?, Spelling { host, target: b"/" });
        let mut digest = found.owners().next()?.digest();
        texts.iter().for_each(|text| digest.add(text));
        Some(digest.finish())
    }

    /// Purges, on this server alone, the variants of a copy's page that are older than it, and that copy too if `with_own`.
    pub fn drop_copies(&self, stamp: &[u8], with_own: bool) {
        const STEP: Duration = Duration::from_millis(1);
        if let Some(region) = self.region(boot_time()).as_deref()
            && let Some(StoredStamp { variant_key: Some(key), body_began, .. }) =
                StoredStamp::parse(stamp, Some(region))
        {
            let date = if with_own { body_began + STEP } else { body_began - STEP };
            region.inbox().post(InboxRequest::Purge(Purge::new(key, false), date));
        }
    }

    /// Whether a copy with the first stamp obeys every purge that it would with the second.
    pub fn is_as_strict(&self, one: &[u8], other: &[u8]) -> bool {
        let region = self.region(boot_time());
        let living = |text| StoredStamp::parse(text, region.as_deref()).filter(|it| it.epoch.is_some());
        living(one)
            .is_none_or(|one| living(other).is_some_and(|it| it.keys.iter().all(|&key| one.carries(key))))
    }

    /// Call it before the origin request is sent.
    pub fn begin_fetch(&self, request: &CacheRequest<'_>) -> SharedFetch {
        SharedFetch::new(self.region(boot_time()).clone(), request)
    }

    /// Judges a copy for one reader. Call it on every read, before any stale fallback too.
    pub fn check(&self, request: &CacheRequest<'_>, stamp: &[u8]) -> GateFinding {
        let now = boot_time();
        let region = self.region(now);
        let stamp = StoredStamp::parse(stamp, region.as_deref());
        let observed_since = region.as_deref().and_then(|region| request.observed_since(region));
        let (Some(region), Some(stamp)) = (region.as_deref(), &stamp) else {
            let is_confirmed = region.as_ref().is_some_and(|region| !region.confirmed_for(now).is_zero());
            return GateFinding::unjudged(stamp.as_ref(), is_confirmed, observed_since);
        };
        let readers_hosts = once_with(|| request.keys(region).hosts).flatten().map(|host| host.ownership);
        let is_confirmed = region.is_confirmed_for(now, stamp.hosts.iter().copied().chain(readers_hosts));
        let purges = stamp.purges(region, now);
        let fit = fit_for_reader(region, stamp, request, is_confirmed, purges);
        let fits_reader = fit == Fit::Whole;
        let verdict = match fit {
            Fit::Whole => purges.given(is_confirmed),
            Fit::StandIn => Verdict::Revalidate(Doubt::SoftPurged),
            Fit::None => Verdict::Refetch,
        };
        GateFinding {
            verdict,
            is_confirmed,
            purges: if fits_reader { purges } else { verdict },
            observed_since,
            at_origin: observed_since.and(stamp.epochs_end(region)).map_or(Time::ZERO, |_| stamp.at_origin),
            may_be_hidden: observed_since.is_some()
                && !stamp.is_of_pilot
                && stamp.epochs_end(region).is_none(),
            validators: stamp.trust.usable(verdict, fits_reader && is_confirmed),
            lacks_publisher: stamp.lacks_publisher,
            is_inherited: !stamp.has_own_rules,
            is_second_hand: stamp.is_second_hand,
            is_shared: stamp.is_shared,
            is_watched: request
                .urls
                .iter()
                .any(|url| region.lookout(url.target).is_some_and(|it| it.wants(url.target, now))),
            began: if fits_reader { stamp.began } else { began_for_another(region, stamp, request) },
        }
    }

    /// On the gate's clock, since when the cache only observes the host that the reader named, or else all
    /// that stand in for one with no publisher. Zero if it has never enforced them. `now` need not be exact.
    pub fn observed_since(&self, request: &CacheRequest<'_>, now: Time) -> Option<Time> {
        request.observed_since(self.region(now).as_deref()?)
    }

    /// If so, a purge that is passed to an intake must also go through the cache's own rules, whichever host it names.
    pub fn observes_any(&self) -> bool {
        let region = self.region(boot_time());
        region.as_deref().map(Region::spells).is_some_and(|it| it.has_all() || it.has_entries())
    }

    /// Whether any host has been observed from the first, so that the cache's copies from before the module still count.
    pub fn has_never_enforced_some(&self) -> bool {
        self.region(boot_time()).as_deref().is_some_and(|region| region.spells().has_never_enforced_some())
    }

    /// How long a publisher's purge has stood against this read of the copy. Of each key, only the last purge is known.
    pub fn since_purge(&self, request: &CacheRequest<'_>, stamp: &[u8]) -> Option<Duration> {
        let region = self.region(boot_time());
        let (stamp, region) = (StoredStamp::parse(stamp, region.as_deref())?, region.as_deref()?);
        stamp.epochs_end(region)?;
        let is_publishers = |key: &Fingerprint| !stamp.hosts.contains(key) && stamp.variant_key != Some(*key);
        let keys = stamp.keys.iter().copied().filter(is_publishers).chain(request.keys(region).keys);
        let doubt_ends = stamp.at_origin.max(region.skipped_until()).max(region.tables.ledger().floor());
        let first =
            keys.map(|key| region.clean_from(key, stamp.at_origin)).filter(|&at| at > doubt_ends).min()?;
        Some(region.now() - first)
    }

    pub fn count(&self, hit: ObservedHit) {
        self.region.read().iter().for_each(|region| region.header().observed.count(hit));
    }

    /// As `larkspur_gate::Stamp::grace`, for this reader. Every publisher that the copy or the reader has must allow it.
    pub fn grace(&self, request: &CacheRequest<'_>, text: &[u8]) -> Option<Grace> {
        let grace = {
            let now = boot_time();
            let region = self.region(now);
            let (stamp, region) = (StoredStamp::parse(text, region.as_deref())?, region.as_deref()?);
            let caps = |ownership| region.hosts().find(ownership).map(|host| &host.grace);
            serves_stale(region, &stamp).then_some(())?;
            let asked = request.keys(region);
            let ownerships = || stamp.hosts.iter().copied().chain(asked.ownerships());
            let lease = (region.confirmed_until(), region.shortenings(ownerships()).max()?);
            let is_missed =
                |&key: &Fingerprint| !stamp.carries(key) && !region.is_clean(key, stamp.at_origin);
            let missed = Vec::from_iter(asked.keys.iter().copied().filter(is_missed));
            let validated = if missed.is_empty() { stamp.validated } else { stamp.at_origin };
            let (since, grace) =
                region.tables.doubt(now, lease, validated, &[&stamp.keys[..], &missed].concat())?;
            ownerships().filter_map(caps).all(|cap| cap.covers(since, now)).then_some(grace)
        };
        grace.filter(|_| self.check(request, text).verdict != Verdict::Refetch)
    }

    /// Tells the agent which copy this reader gets, if it watches for the page.
    pub fn show(&self, request: &CacheRequest<'_>, copy: &ServedCopy) {
        if let Some(region) = self.region(boot_time()).as_deref() {
            request.lookouts(region, &request.keys(region)).for_each(|it| it.record(copy, boot_time()));
        }
    }

    /// Whether this release would have stored a copy with these headers, and under no tag that its stamp lacks.
    pub fn reads_alike<'a>(&self, stamp: &[u8], mut stored: impl Iterator<Item = HeaderLine<'a>>) -> bool {
        let region = self.region(boot_time());
        let (Some(region), Some(stamp)) = (region.as_deref(), StoredStamp::parse(stamp, region.as_deref()))
        else {
            return false;
        };
        stored.all(|line| {
            let mut is_alike = !line.keeps_reply_out();
            line.read_tags(|tag| {
                // Whoever purges such a tag purges the bare one too. Release 0.4.0 kept only that of a cache group.
                let is_quoted =
                    matches!(tag.as_bytes(), [b'"', bare @ .., b'"'] if larkspur_keys::Tag::is_plain(bare));
                is_alike &= is_quoted || stamp.owners(region).all(|owner| stamp.carries(owner.tag(&tag)));
            });
            is_alike
        })
    }
}

fn serves_stale(region: &Region, stamp: &StoredStamp) -> bool {
    stamp
        .hosts
        .iter()
        .find_map(|&ownership| region.hosts().find(ownership))
        .is_some_and(|host| !host.grace.is_off())
}

/// [`GateFinding::began`], for a reader whose keys the copy does not fit.
fn began_for_another(region: &Region, stamp: &StoredStamp, request: &CacheRequest<'_>) -> Time {
    // A shield asks each publisher's own origin, even where this cache's config has one for all.
    if stamp.is_from_shield && !has_publishers(region, stamp, &request.keys(region)) {
        return Time::ZERO;
    }
    if !stamp.is_second_hand {
        return stamp.began;
    }
    // Whoever vouched for an old body did not know of this reader's keys, so only the body's own age counts. The gate's
    // clock stood still between its epochs, so it cannot date an earlier one's copies.
    if stamp.at_origin == Time::ZERO || stamp.epoch != Some(region.epochs().epoch()) {
        return Time::ZERO;
    }
    let now = boot_time();
    now - (region.epochs().time(now) - stamp.at_origin)
}

/// How well a copy suits a reader, whose request may have keys that the copy's stamp lacks.
#[derive(Clone, Copy, PartialEq)]
enum Fit {
    /// None of those keys has been purged since the copy was fetched.
    Whole,
    /// Only soft purges have named them. The copy may be served stale, but no 304 can answer for a key that it lacks.
    StandIn,
    None,
}

fn fit_for_reader(
    region: &Region,
    stamp: &StoredStamp,
    request: &CacheRequest<'_>,
    is_confirmed: bool,
    purges: Verdict,
) -> Fit {
    // An unconfirmed cache has only its last fetch to go by. The origin answers for every key, but a shield does not.
    let trusts_ledger = is_confirmed || !stamp.is_from_shield;
    let is_clean = |key| trusts_ledger && region.is_clean(key, stamp.at_origin);
    // The gate has lost the changes of hosts that came between a checkpoint and a reboot.
    let has_same_hosts = stamp.epochs_end(region).is_none_or(|end| stamp.stamped < end);
    if stamp.has_own_rules && has_same_hosts && fits_by_digests(region, stamp, request, is_clean) {
        return Fit::Whole;
    }
    let asked = request.keys(region);
    if fits(region, stamp, &asked, is_clean) {
        return Fit::Whole;
    }
    let is_only_soft = |key| trusts_ledger && region.has_no_hard_purge(key, stamp.at_origin);
    let may_be_stale = purges != Verdict::Refetch && serves_stale(region, stamp);
    if may_be_stale && fits(region, stamp, &asked, is_only_soft) { Fit::StandIn } else { Fit::None }
}

/// The short way to [`fits`], for a request that differs from the copy's own in its queries at most.
fn fits_by_digests(
    region: &Region,
    stamp: &StoredStamp,
    request: &CacheRequest<'_>,
    is_clean: impl Fn(Fingerprint) -> bool,
) -> bool {
    let Some(earlier) = stamp.request.filter(|earlier| earlier.stem == request.stem(region)) else {
        return false;
    };
    let is_same = match earlier.queries {
        Some(queries) => request.queries(region) == Some(queries),
        None => !request.has_query(),
    };
    let may_own_twin = stamp.hosts.len() > 1;
    is_same
        || stamp.owners(region).all(|owner| request.all_query_keys(&earlier, owner, may_own_twin, &is_clean))
}

/// Whether a copy that was fetched for another request is clean of every purge that only this one's keys show.
fn fits(
    region: &Region,
    stamp: &StoredStamp,
    asked: &RequestKeys,
    is_clean: impl Fn(Fingerprint) -> bool,
) -> bool {
    let ownerships = asked.hosts.iter().filter(|host| host.owner.is_some()).map(|host| host.ownership);
    let mut others = asked.keys.iter().copied().chain(ownerships).filter(|&key| !stamp.carries(key));
    has_publishers(region, stamp, asked) && others.all(is_clean)
}

/// A cache key may leave the host out, and a copy has only the tags of the publishers that it was fetched for.
fn has_publishers(region: &Region, stamp: &StoredStamp, asked: &RequestKeys) -> bool {
    let is_known =
        |owner: PublisherKeys| stamp.owners(region).any(|known| known.to_bits() == owner.to_bits());
    asked.page_owner.map_or_else(|| asked.owners().all(is_known), is_known)
}
