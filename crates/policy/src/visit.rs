//! One reader's request, from its arrival to its reply.

use std::borrow::Cow;
use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_gate::{Doubt, Verdict};
use larkspur_keys::Tag;
use larkspur_shm::{CacheRequest, GateFinding, HeaderLine, ServedCopy, SharedGate};
use larkspur_types::Time;

use crate::observing;
use crate::stale::Occasion;
use crate::status::{Forward, Reason, is_failure};

const UNCONFIRMED: Verdict = Verdict::Revalidate(Doubt::Unconfirmed);
/// A reader may have the reply of any fetch that began after it arrived, so two waits are enough unless a fetch fails.
const MOST_WAITS: u8 = 2;
const LEAST_PAUSE: Duration = Duration::from_millis(2);
const MOST_PAUSE: Duration = Duration::from_millis(500);

/// One reader's request to a guarded cache. The invariant is that the reader gets a copy only if the gate allows it, or
/// if the copy's fetch began after `arrived`, or if the cache only observes and the copy is left to it.
#[derive(Clone, Copy)]
pub struct Visit {
    arrived: Time,
    /// What the gate found of the copy that is to be served or replaced.
    pub(crate) found: Option<GateFinding>,
    is_refused: bool,
    is_observed: bool,
    /// Why a refused copy is served all the same.
    stand_in: Option<(Occasion, &'static str)>,
    has_met_any: bool,
    waits: u8,
    waiting_since: Time,
}

/// What a lookup has met.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Candidate {
    /// A reply with this status.
    Reply(u16),
    /// A mark that has the page's readers bypass the cache.
    PassMarker,
    /// The mark that a failure or a refusal leaves in front of a copy that is [`crate::Fate::Spared`].
    FailureMarker,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pick {
    /// Apply the cache's own rules to it.
    Allow,
    /// Go on as if it were not there.
    Skip,
    /// Skip it, and wait for no other reader's fetch. Failures are not shared, so waiting readers would take turns.
    Hurry,
    Discard,
    /// Skip it, and have the fetch renew or replace it. It stays until then, since readers that waited for it may have it.
    Refill,
}

/// Where a reply came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Served {
    Bypass,
    Hit,
    /// A hit that stands in for another request, which has failed.
    ErrorPage,
    Fetched,
    FetchedAndStored,
    Renewed,
    RenewedAndStored,
}

impl Visit {
    /// Call it once for each request, after that has arrived.
    pub fn arrive() -> Self {
        Self {
            arrived: boot_time(),
            found: None,
            is_refused: false,
            is_observed: false,
            stand_in: None,
            has_met_any: false,
            waits: 0,
            waiting_since: Time::NEVER,
        }
    }

    /// Call it before the cache key is made. Without it, [`Self::is_stock`] is false.
    pub fn name_host(&mut self, gate: &SharedGate, request: &CacheRequest<'_>) {
        self.is_observed = gate.observed_since(request, self.arrived).is_some();
    }

    /// Whether the host is only observed, so that the module is to alter neither the cache key nor the reply. It must
    /// still have each copy judged and each reply stamped.
    pub fn is_stock(&self) -> bool {
        self.is_observed && !self.is_refused
    }

    /// Forgets what an earlier lookup found.
    pub fn begin_lookup(&mut self) {
        (self.found, self.is_refused, self.has_met_any) = (None, false, false);
        self.stand_in = None;
    }

    /// The config may have given the request another host since it was named.
    fn check(&mut self, gate: &SharedGate, request: &CacheRequest<'_>, stamp: &[u8]) -> GateFinding {
        let finding = gate.check(request, stamp);
        self.is_observed &= finding.observed_since.is_some();
        finding
    }

    fn allows(&self, finding: GateFinding) -> bool {
        finding.verdict == Verdict::Serve
            || finding.is_newer_than(self.arrived)
            || observing::is_left_to_cache(finding)
    }

    /// Whether this reader may have the copy. Call it before every use of one: a hit, a stale fallback, or another
    /// reader's fetch. A missing or malformed stamp reads as purged.
    pub fn judge(&mut self, gate: &SharedGate, request: &CacheRequest<'_>, stamp: &[u8]) -> bool {
        let finding = self.check(gate, request, stamp);
        (self.found, self.is_refused, self.stand_in) = (Some(finding), !self.allows(finding), None);
        !self.is_refused
    }

    /// Whether a refused copy may be served all the same, because its publisher has chosen that. If so, `Cache-Status` says
    /// it. `head` has the stored headers, each ended by a line feed or a zero. `ttl_left_s` is negative once it has expired.
    pub fn stands_in(
        &mut self,
        gate: &SharedGate,
        request: &CacheRequest<'_>,
        stamp: &[u8],
        head: &[u8],
        ttl_left_s: f64,
        occasion: Occasion,
    ) -> bool {
        self.stand_in =
            occasion.allows(gate, request, stamp, head, ttl_left_s).map(|detail| (occasion, detail));
        self.stand_in.is_some()
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// Whether the copy is refused, and yet a 304 could renew it.
    pub fn is_in_doubt(&self) -> bool {
        self.is_refused && self.found.is_some_and(|found| found.verdict != Verdict::Refetch)
    }

    /// Whether the copy was refused only because the cache is unconfirmed. That must cost no other copy either.
    pub fn is_only_unconfirmed(&self) -> bool {
        self.is_refused && self.found.is_some_and(|found| found.verdict == UNCONFIRMED)
    }

    /// As [`Self::judge`], for each entry that one lookup meets, newest first.
    pub fn choose(
        &mut self,
        gate: &SharedGate,
        request: &CacheRequest<'_>,
        stamp: &[u8],
        met: Candidate,
    ) -> Pick {
        let is_newest = !std::mem::replace(&mut self.has_met_any, true);
        if met == Candidate::FailureMarker {
            return match is_newest {
                _ if self.is_stock() => Pick::Allow,
                true => Pick::Hurry,
                false => Pick::Discard,
            };
        }
        let finding = self.check(gate, request, stamp);
        let (is_allowed, refused) = (self.allows(finding), self.found.filter(|_| self.is_refused));
        let Candidate::Reply(status) = met else {
            // A purged marker goes, or it would keep the page out of the cache long after its reason had gone.
            return if is_allowed || !finding.is_confirmed { Pick::Allow } else { Pick::Discard };
        };
        // A forced miss leaves the old copy behind the new, and the old may lack the key that was purged.
        let is_replaced =
            refused.is_some_and(|newer| newer.began == Time::ZERO || finding.began <= newer.began);
        if finding.is_newer_than(self.arrived) || is_allowed && !is_replaced {
            self.found = Some(finding);
            Pick::Allow
        } else if is_replaced && !self.is_only_unconfirmed() {
            Pick::Discard
        } else if refused.is_some() {
            if finding.verdict == Verdict::Refetch { Pick::Discard } else { Pick::Skip }
        } else if is_failure(status) && finding.verdict != Verdict::Refetch {
            // A stored failure has no validator, so the fetch must renew the copy behind it.
            Pick::Skip
        } else {
            (self.found, self.is_refused) = (Some(finding), true);
            Pick::Refill
        }
    }

    /// Whether a reader whose copy is refused is to wait for another's fetch. All its waits together get `limit`.
    pub fn begins_wait(&mut self, limit: Duration) -> bool {
        (self.waits, self.waiting_since) =
            (self.waits.saturating_add(1), self.waiting_since.min(boot_time()));
        self.waits <= MOST_WAITS && self.pause(limit).is_some()
    }

    /// When to look again whether that fetch has ended, if it cannot wake this reader. `None` once the time is up.
    pub fn pause(&self, limit: Duration) -> Option<Duration> {
        let waited = boot_time() - self.waiting_since;
        (waited < limit).then(|| MOST_PAUSE.min(LEAST_PAUSE + waited / 4))
    }

    /// Whether this reader's own fetch, which made this stamp, brought headers from another reader's: a shield's copy
    /// answered it, or only the module revalidated. A config may give a header only to the reader who fetched it, so
    /// it must see such a read as a hit.
    pub fn is_reuse(&self, gate: &SharedGate, request: &CacheRequest<'_>, stamp: &[u8]) -> bool {
        let fetched = gate.check(request, stamp);
        let was_in_doubt = self.found.is_none() || self.is_in_doubt();
        !self.is_stock() && (fetched.is_shared || was_in_doubt && fetched.is_second_hand)
    }

    /// Whether `larkspur explain` is watching for the page. If not, [`Self::show`] does nothing.
    pub fn is_watched(&self) -> bool {
        self.found.is_some_and(|found| found.is_watched)
    }

    /// Call it for each hit, so that `larkspur explain` can see the copy. `copy` gives its stamp, status and stored
    /// headers, and is seldom called.
    pub fn show<'a, Lines: IntoIterator<Item = HeaderLine<'a>>>(
        &self,
        gate: &SharedGate,
        request: &CacheRequest<'_>,
        copy: impl FnOnce() -> (&'a [u8], u16, Lines),
    ) {
        if self.is_watched() {
            let (stamp, status, lines) = copy();
            let headers = lines.into_iter().filter_map(|HeaderLine { name, value }| {
                let name = String::from_utf8_lossy(name).to_ascii_lowercase();
                let is_shown =
                    Tag::is_header(&name) || matches!(&*name, "age" | "etag" | "last-modified" | "vary");
                is_shown.then(|| (name, value.trim_ascii().into()))
            });
            gate.show(request, &ServedCopy { stamp: stamp.into(), status, headers: headers.collect() });
        }
    }

    /// Call it once for each hit. `stamp` is called only if the host is observed.
    #[inline]
    pub fn count_hit<'a>(
        &self,
        gate: &SharedGate,
        request: &CacheRequest<'_>,
        stamp: impl FnOnce() -> &'a [u8],
    ) {
        if let Some(copy) = self.observed_copy() {
            observing::count_hit(gate, request, stamp(), copy);
        }
    }

    fn observed_copy(&self) -> Option<GateFinding> {
        self.found.filter(|&found| observing::is_left_to_cache(found))
    }

    fn reason(&self) -> Reason {
        match self
            .found
            .filter(|_| self.observed_copy().is_none())
            .map(|found| (found.verdict, found.is_confirmed))
        {
            None | Some((Verdict::Serve, _)) => Reason::Miss,
            Some((Verdict::Revalidate(Doubt::SoftPurged), _)) => Reason::SoftPurged,
            Some((Verdict::Refetch, true)) => Reason::Purged,
            Some((UNCONFIRMED | Verdict::Refetch, _)) => Reason::Unconfirmed,
        }
    }

    /// This cache's member of `Cache-Status`.
    pub fn cache_status(&self, served: Served) -> Cow<'static, str> {
        if let Some((occasion, detail)) = self.stand_in.filter(|_| served == Served::Hit) {
            return occasion.cache_status(detail).into();
        }
        let collapsed = served == Served::Hit && self.found.is_some_and(|it| it.is_newer_than(self.arrived));
        match served {
            Served::Bypass => Forward::new(Reason::Bypass, None).to_string().into(),
            Served::ErrorPage => self.cache_status(Served::Hit) + "; detail=after-error",
            Served::Hit if !collapsed && self.found.is_some_and(|found| found.lacks_publisher) => {
                "larkspur; detail=no-publisher; hit".into()
            }
            Served::Hit if !collapsed => match self.observed_copy().map(observing::would_be_stopped) {
                None => "larkspur; hit".into(),
                Some(false) => "larkspur; detail=observed; hit".into(),
                Some(true) => "larkspur; detail=would-miss; hit".into(),
            },
            _ => {
                let origin_status =
                    matches!(served, Served::Renewed | Served::RenewedAndStored).then_some(304);
                let stored = matches!(served, Served::FetchedAndStored | Served::RenewedAndStored);
                Forward { reason: self.reason(), origin_status, stored, collapsed }.to_string().into()
            }
        }
    }
}
