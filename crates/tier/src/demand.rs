//! What a child asks of a shield, in the header of a request.

use std::time::Duration;

use larkspur_types::{Fingerprint, Time};
use siphasher::sip::SipHasher24;

use crate::applied_set::{AppliedSet, FrameChain};
use crate::words;

pub const DEMAND_HEADER: &str = "larkspur-demand";

/// How long a shield waits for purges that its child already has. It covers a repeat or a repair.
const PATIENCE: Duration = Duration::from_millis(100);
pub const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Every signature covers this. So a cache of a release that spoke otherwise refuses the demand, and is passed over.
const FORMAT: u64 = 5;
/// A label's signature covers this in place of `FORMAT`, so no demand's signature can pass for a label's.
const LABEL_FORMAT: u64 = !FORMAT;
/// Stands for `accepted_headers: None` in the header. Real digests are odd, so none has this value.
const ANY_HEADERS: u64 = 2;

/// The keys that sign demands and labels, so that only a server can make one. They follow the packet key, which a revoked edge lacks.
///
/// The first key signs. The others are accepted too, while the key is being replaced.
#[derive(Clone, Copy)]
pub struct TierKeys(pub [u128; 3]);

/// Asks for a reply that is clean of every purge that the child has begun to apply.
pub struct Demand {
    signature: u64,
    /// The key that signed it, which signs its label too.
    key: u128,
    /// When the child's fetch began, on its own clock. It makes each signature new.
    began: Time,
    /// For each source of purges. It is empty if the child cannot name what it has applied, and then no shield meets it.
    wanted: Vec<Vec<FrameChain>>,
    terms: CopyTerms,
    /// When the demand reached the shield, on the shield's clock. It is zero at the child.
    arrived: Time,
}

/// Which of a shield's copies will do for a child, beyond what purges decide.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopyTerms {
    /// A keyed digest of the child's cache key. Only requests with the same one share a copy.
    pub cache_key: u64,
    /// The key for everything of each publisher that can purge the child's copy. A shield that takes the request for
    /// another publisher's would read the wrong tags, and ask the wrong origin.
    pub owners: Vec<Fingerprint>,
    /// The servers that the child would itself ask, by [`crate::backend_key`]. The shield's origin must be one of them. It
    /// is empty if the child goes by the table of publishers too.
    pub backends: Vec<Fingerprint>,
    /// The keys of the URLs that the child's reader asked for. The child may send the shield another URL, so the
    /// shield's copy may never have heard of them.
    pub keys: Vec<Fingerprint>,
    /// None of those has been purged within this time. Zero unless the child is confirmed, since it cannot know.
    pub clean_for: Duration,
    /// The origin must have vouched for the copy within this time. The child had the page that long ago, and an earlier
    /// version may lack the tag that purges a later one.
    pub max_age: Option<Duration>,
    /// The child would ask the origin in HTTP/1.0, and origins answer that otherwise. It asks its shield in HTTP/1.1,
    /// where a body that breaks off cannot look whole.
    pub is_http_10: bool,
    /// The child cannot refuse a 304 once its config has judged it. So a copy comes whole, unless it has these
    /// [`crate::CopyProvenance::headers`], which the config has accepted before. Zero matches none.
    pub accepted_headers: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DemandStatus {
    Met,
    /// Ask again after [`POLL_INTERVAL`].
    Waiting,
    /// The shield refuses, and the child asks the origin.
    Behind,
}

impl TierKeys {
    /// Takes the first three of at least one.
    pub fn new(keys: impl IntoIterator<Item = u128, IntoIter: Clone>) -> Self {
        let mut keys = keys.into_iter().cycle();
        Self(std::array::from_fn(|_| keys.next().expect("there is a key")))
    }

    /// Call it after the fetch has begun at the gate. `terms` is called last, so that it sees every purge that is demanded.
    pub fn demand(self, applied_set: &AppliedSet, began: Time, terms: impl FnOnce() -> CopyTerms) -> Demand {
        let wanted = applied_set.wanted(began);
        let has_applied_all = applied_set.covers(&wanted);
        let mut terms = terms();
        // A purge that is being applied just now may be of one of the keys.
        if !has_applied_all {
            terms.clean_for = Duration::ZERO;
        }
        let mut demand = Demand { signature: 0, key: self.0[0], began, wanted, terms, arrived: Time::ZERO };
        demand.signature = signature(demand.key, FORMAT, &demand.signed_words());
        demand
    }

    /// `None` unless an edge of this network has signed it.
    pub fn admit(self, text: &[u8], arrived: Time) -> Option<Demand> {
        let words = words::parse(text)?;
        let (&shown, signed) = words.split_first()?;
        // As numbers, signatures are compared in constant time.
        let key = self.0.into_iter().find(|&key| signature(key, FORMAT, signed) == shown)?;
        let &[
            began,
            cache_key,
            clean_for_ns,
            max_age_ns,
            is_http_10,
            accepted_headers,
            sources,
            ref rest @ ..,
        ] = signed
        else {
            return None;
        };
        let mut rest = rest;
        let mut list = || {
            let length = *rest.split_off_first()?;
            rest.split_off(..usize::try_from(length).ok()?)
        };
        let runs = |words: &[u64]| words.as_chunks().0.iter().copied().map(FrameChain::from_words).collect();
        let wanted = (0..sources).map(|_| list().map(runs)).collect::<Option<_>>()?;
        let terms = CopyTerms {
            cache_key,
            owners: words::fingerprints(list()?),
            backends: words::fingerprints(list()?),
            keys: words::fingerprints(list()?),
            clean_for: Duration::from_nanos(clean_for_ns),
            max_age: (max_age_ns != u64::MAX).then(|| Duration::from_nanos(max_age_ns)),
            is_http_10: is_http_10 != 0,
            accepted_headers: (accepted_headers != ANY_HEADERS).then_some(accepted_headers),
        };
        Some(Demand { signature: shown, key, began: Time::from_nanos(began), wanted, terms, arrived })
    }
}

fn signature(key: u128, format: u64, signed: &[u64]) -> u64 {
    let words = [format].into_iter().chain(signed.iter().copied());
    SipHasher24::new_with_key(&key.to_le_bytes()).hash(&words::to_bytes(words))
}

impl Demand {
    pub(crate) fn sign_label(&self, words: &[u64]) -> u64 {
        signature(self.key, LABEL_FORMAT, &[&[self.signature], words].concat())
    }

    fn signed_words(&self) -> Vec<u64> {
        let CopyTerms { cache_key, owners, backends, keys, clean_for, max_age, is_http_10, accepted_headers } =
            &self.terms;
        let (clean_for, max_age) = (words::nanos(*clean_for), max_age.map_or(u64::MAX, words::nanos));
        let mut words = vec![self.began.as_nanos(), *cache_key, clean_for, max_age, u64::from(*is_http_10)];
        words.extend([accepted_headers.unwrap_or(ANY_HEADERS), self.wanted.len() as u64]);
        let runs = self.wanted.iter().map(|runs| Vec::from_iter(runs.iter().flat_map(|run| run.to_words())));
        let keys = [owners, backends, keys].map(|keys| Vec::from_iter(keys.iter().map(|key| key.to_bits())));
        for list in runs.chain(keys) {
            words.push(list.len() as u64);
            words.extend(list);
        }
        words
    }

    pub fn to_text(&self) -> String {
        words::to_text([self.signature].into_iter().chain(self.signed_words()))
    }

    pub fn terms(&self) -> &CopyTerms {
        &self.terms
    }

    /// False if the child has just started or has skipped purges. It should then ask the origin at once.
    pub fn can_be_met(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn is_met_by(&self, applied_set: &AppliedSet) -> bool {
        applied_set.covers(&self.wanted)
    }

    /// A shield that is unconfirmed and behind is cut off or catching up, so waiting would not help.
    pub fn progress(&self, applied_set: &AppliedSet, is_confirmed: bool, now: Time) -> DemandStatus {
        if self.is_met_by(applied_set) {
            DemandStatus::Met
        } else if is_confirmed && now - self.arrived < PATIENCE && self.can_be_met() {
            DemandStatus::Waiting
        } else {
            DemandStatus::Behind
        }
    }

    /// The most that the child's clock can have counted from `at_origin`, when the origin was asked for a copy's
    /// body, until it made this demand. Here and below, a time of zero is from before a restart, and may be of any age.
    pub fn age_of(&self, at_origin: Time) -> Duration {
        if at_origin == Time::ZERO {
            Duration::MAX
        } else {
            larkspur_types::most_by_another_clock(self.arrived - at_origin)
        }
    }

    /// Whether a body that the shield's own gate allows will do for this child. That gate has judged only the keys
    /// which the copy carries, so otherwise the body must be newer than the child's last purge of one.
    pub fn allows_body(&self, at_origin: Time, carries: impl Fn(Fingerprint) -> bool) -> bool {
        self.age_of(at_origin) <= self.terms.clean_for || self.terms.keys.iter().copied().all(carries)
    }

    /// Whether a copy will do unchecked, if the origin last vouched for it in a request that began then.
    pub fn allows_age(&self, validated: Time) -> bool {
        self.terms.max_age.is_none_or(|most| validated > Time::ZERO && self.arrived - validated <= most)
    }
}
