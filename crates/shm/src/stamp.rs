//! What a cache stores in each copy: 64-bit words in hexadecimal, so that it fits in a header.

use std::fmt::Write;

use larkspur_gate::Verdict;
use larkspur_gate::raw::PinReason;
use larkspur_gate::rule::{Fetched, Purged};
use larkspur_gate::validators::Trust;
use larkspur_keys::PublisherKeys;
use larkspur_tier::READING_RULES;
use larkspur_types::{Fingerprint, Purge, Time};
use smallvec::{SmallVec, smallvec};

use crate::inbox::InboxRequest;
use crate::inherited::shortened;
use crate::region::{CLOCK_ID, Region};

const DIGITS: usize = 16;
/// A crowded index takes the keys of one read in so many, so that it keeps those of the copies that are read most.
const READS_PER_ADMISSION: u64 = 31;

// The third word has the count of keys, and then these.
/// Eight bits for [`READING_RULES`]. A release that has none takes them for a wrong count, and so fetches the copy again.
const RULES_SHIFT: u32 = 22;
const HAS_SHORT_KEYS: u64 = 1 << 30;
/// Releases up to 0.4.0 wrote claims in their place. See [`crate::inherited`].
const HAS_KEYS: u64 = 1 << 31;
const HOSTS_SHIFT: u32 = 32;
const IS_OF_PILOT: u64 = 1 << 48;
const HAS_VARIANT_KEY: u64 = 1 << 49;
const HAS_SHIELDS_HEADERS: u64 = 1 << 50;
const IS_SHARED: u64 = 1 << 51;
/// No shield but a built-in edge had a part in the copy. Releases up to 0.4.0 left it zero.
const IS_UNALTERED: u64 = 1 << 52;
// Release 0.4.0 used the next two bits.
const IS_FROM_SHIELD: u64 = 1 << 55;
const TRUST_SHIFT: u32 = 56;
const IS_SECOND_HAND: u64 = 1 << 58;
const LACKS_PUBLISHER: u64 = 1 << 59;
const HAS_REQUEST: u64 = 1 << 60;
const HAS_AT_ORIGIN: u64 = 1 << 61;
const HAS_QUERIES: u64 = 1 << 62;
const ENDS_BARE: u64 = 1 << 63;

/// What a stamp keeps of the request that brought its body.
#[derive(Clone, Copy)]
pub(crate) struct Digests {
    /// A digest of the whole request but for its URLs' queries.
    pub stem: u64,
    /// A digest of the queries, if there were any.
    pub queries: Option<u64>,
    /// Its last URL had no query, as when the config drops it.
    pub ends_bare: bool,
}

pub struct StoredStamp {
    /// `None` if the copy was dead from the start.
    pub epoch: Option<u64>,
    /// On the machine's clock. Zero if that was another boot's, or the reply is for one reader only. The other times
    /// are the gate's.
    pub began: Time,
    /// When the reply's headers had come.
    pub stamped: Time,
    /// When the request that brought the body began, which a 304 does not change.
    pub body_began: Time,
    /// When the last request that could answer a soft purge began.
    pub validated: Time,
    /// No later than the origin was asked for the body, which a shield may have had for long. Zero if not known.
    pub at_origin: Time,
    pub request: Option<Digests>,
    pub trust: Trust,
    /// If the body is from a shield's copy. See [`larkspur_tier::CopyProvenance::headers`].
    pub shields_headers: Option<u64>,
    /// The body is older than `began`: it is a shield's, or a 304 has renewed it.
    pub is_second_hand: bool,
    /// A shield answered its last fetch, and vouched for no keys but those that it carries.
    pub is_from_shield: bool,
    /// It answered from a copy, which it may have fetched for another reader.
    pub is_shared: bool,
    pub lacks_publisher: bool,
    /// Its host had never been enforced at its last fetch.
    pub is_of_pilot: bool,
    /// False if the body was fetched under other [`READING_RULES`], which may have given it other keys.
    pub has_own_rules: bool,
    /// See [`IS_UNALTERED`].
    pub is_unaltered: bool,
    /// The ownership key of each host by which the copy can be purged.
    pub hosts: SmallVec<[Fingerprint; 2]>,
    /// All the copy's keys, sorted. They include those in `hosts`.
    pub keys: SmallVec<[Fingerprint; 16]>,
    /// Some of them are [`shortened`].
    pub has_short_keys: bool,
    /// The key by which the copy's own cache can purge it along with the page's other variants.
    pub variant_key: Option<Fingerprint>,
}

impl StoredStamp {
    pub fn to_text(&self) -> String {
        let times = [self.began, self.stamped, self.body_began, self.validated].map(Time::as_nanos);
        let at_origin = (self.at_origin != self.body_began).then_some(self.at_origin.as_nanos());
        let (stem, queries) = (self.request.map(|it| it.stem), self.request.and_then(|it| it.queries));
        let flag = |flag: u64, is_set: bool| if is_set { flag } else { 0 };
        let shape = self.keys.len() as u64
            | HAS_KEYS
            | flag(HAS_SHORT_KEYS, self.has_short_keys)
            | flag(HAS_VARIANT_KEY, self.variant_key.is_some())
            | (self.hosts.len() as u64) << HOSTS_SHIFT
            | (self.trust as u64) << TRUST_SHIFT
            | flag(IS_SECOND_HAND, self.is_second_hand)
            | flag(IS_FROM_SHIELD, self.is_from_shield)
            | flag(HAS_SHIELDS_HEADERS, self.shields_headers.is_some())
            | flag(IS_SHARED, self.is_shared)
            | flag(IS_OF_PILOT, self.is_of_pilot)
            | flag(LACKS_PUBLISHER, self.lacks_publisher)
            | flag(u64::from(READING_RULES) << RULES_SHIFT, self.has_own_rules)
            | flag(IS_UNALTERED, self.is_unaltered)
            | flag(HAS_REQUEST, self.request.is_some())
            | flag(HAS_AT_ORIGIN, at_origin.is_some())
            | flag(HAS_QUERIES, queries.is_some())
            | flag(ENDS_BARE, self.request.is_some_and(|it| it.ends_bare));
        let words = [*CLOCK_ID, self.epoch.unwrap_or(0), shape].into_iter().chain(times);
        let words = words.chain(stem).chain(at_origin).chain(queries).chain(self.shields_headers);
        let keys = self.variant_key.iter().chain(&self.hosts).chain(&self.keys);
        words.chain(keys.map(|key| key.to_bits())).fold(String::new(), |mut text, word| {
            _ = write!(text, "{word:016x}");
            text
        })
    }

    /// `None` if the text is cut short, or is no stamp.
    #[inline]
    pub fn parse(text: &[u8], region: Option<&Region>) -> Option<Self> {
        // A shield of release 0.3.0 or 0.4.0 put `~KEYS~` before it.
        let text = if text.starts_with(b"~") { text.rsplit(|&byte| byte == b'~').next()? } else { text };
        let mut words: SmallVec<[[u8; 8]; 32]> = smallvec![[0; 8]; text.len() / DIGITS];
        const_hex::decode_to_slice(text, words.as_flattened_mut()).ok()?;
        let word = |&bytes: &[u8; 8]| u64::from_be_bytes(bytes);
        let (fixed, mut rest) = words.split_first_chunk::<7>()?;
        let [clock_id, epoch, shape, began, stamped, body_began, validated] = fixed.each_ref().map(word);
        let mut optional =
            |flag: u64| (shape & flag != 0).then(|| rest.split_off_first().map(word)).flatten();
        let (stem, at_origin, queries) =
            (optional(HAS_REQUEST), optional(HAS_AT_ORIGIN), optional(HAS_QUERIES));
        let (shields_headers, variant_key) = (optional(HAS_SHIELDS_HEADERS), optional(HAS_VARIANT_KEY));
        let (hosts, keys) = rest.split_at_checked(usize::from((shape >> HOSTS_SHIFT) as u16))?;
        // After a 304 from the origin, only the body's age shows that it came through a shield.
        let has_been_at_shield = shape & IS_FROM_SHIELD != 0 || at_origin.is_some_and(|time| time != 0);
        // An earlier release's shield could be Varnish or nginx, whose config altered replies.
        let may_be_altered = has_been_at_shield && shape & IS_UNALTERED == 0;
        // The gate was rebuilt from a checkpoint, and has missed nothing since that began.
        let end = region.and_then(|region| region.epochs().end_of(epoch)).unwrap_or(Time::NEVER);
        let mut stamp = (keys.len() as u64 == shape % (1 << RULES_SHIFT)).then(|| Self {
            epoch: Some(epoch).filter(|&epoch| epoch != 0 && !may_be_altered),
            began: Time::from_nanos(if clock_id == *CLOCK_ID { began } else { 0 }),
            stamped: Time::from_nanos(stamped),
            body_began: Time::from_nanos(body_began).min(end),
            validated: Time::from_nanos(validated).min(end),
            at_origin: Time::from_nanos(at_origin.unwrap_or(body_began)).min(end),
            request: stem.map(|stem| Digests { stem, queries, ends_bare: shape & ENDS_BARE != 0 }),
            trust: Trust::from_number(shape >> TRUST_SHIFT & 3),
            shields_headers,
            is_second_hand: shape & IS_SECOND_HAND != 0,
            is_from_shield: shape & IS_FROM_SHIELD != 0,
            is_shared: shape & IS_SHARED != 0,
            is_of_pilot: shape & IS_OF_PILOT != 0,
            lacks_publisher: shape & LACKS_PUBLISHER != 0,
            has_own_rules: (shape >> RULES_SHIFT) as u8 == READING_RULES,
            is_unaltered: shape & IS_UNALTERED != 0,
            hosts: hosts.iter().map(|bytes| Fingerprint::from_hash(word(bytes))).collect(),
            keys: keys.iter().map(|bytes| Fingerprint::from_hash(word(bytes))).collect(),
            has_short_keys: shape & HAS_SHORT_KEYS != 0,
            variant_key: variant_key.map(Fingerprint::from_hash),
        })?;
        if shape & HAS_KEYS == 0 {
            let found = region.and_then(|region| stamp.find_short_keys(region, end, keys.iter().map(word)));
            stamp.epoch = found.and(stamp.epoch);
        } else if stamp.has_short_keys && region.and_then(Region::former_index).is_none() {
            // A 304 has carried it beyond the last epoch in which short keys are purged.
            stamp.epoch = None;
        }
        Some(stamp)
    }

    /// `None` if the copy is dead.
    #[cold]
    fn find_short_keys(
        &mut self,
        region: &Region,
        end: Time,
        claims: impl Iterator<Item = u64>,
    ) -> Option<()> {
        let former = region.former_index()?;
        // A later copy's slots may have been saved before they had the purges of its fetch, or been given out again.
        let is_renewal = self.is_second_hand && !self.is_shared && self.epoch == Some(former.epoch);
        (self.stamped < end || is_renewal && self.body_began < end).then_some(())?;
        self.keys = claims.map(|claim| former.key_of(claim)).collect::<Option<_>>()?;
        self.keys.sort_unstable();
        self.has_short_keys = true;
        Some(())
    }

    /// The publishers whose tags the copy carries.
    pub fn owners(&self, region: &Region) -> impl Iterator<Item = PublisherKeys> {
        self.hosts.iter().filter_map(|&host| Some(region.hosts().find(host)?.owner()))
    }

    pub fn carries(&self, key: Fingerprint) -> bool {
        let has = |key| self.keys.binary_search(&key).is_ok();
        has(key) || self.has_short_keys && has(shortened(key))
    }

    /// When the checkpoint began through which the gate descends from the copy's epoch. `None` if it does not.
    pub fn epochs_end(&self, region: &Region) -> Option<Time> {
        region.epochs().end_of(self.epoch?)
    }

    /// What the purges say of the copy. It also keeps the copy's keys in the index.
    #[inline]
    pub fn purges(&self, region: &Region, now: Time) -> Verdict {
        let is_dropped =
            self.variant_key.and_then(|key| region.inbox().pending(key)) >= Some(self.body_began);
        if is_dropped || self.epochs_end(region).is_none() {
            return Verdict::Refetch;
        }
        let pin_reason = Some(PinReason::Read(region.epochs().time(now)));
        region.tables.judge(self.fetched(), &self.keys, pin_reason, |key, rounded| {
            let is_wanted = !region.tables.is_crowded() || now.as_nanos().is_multiple_of(READS_PER_ADMISSION);
            self.unindexed(region, key, rounded, is_wanted)
        })
    }

    /// What the purges of one of its keys say.
    pub fn purges_of(&self, region: &Region, key: Fingerprint) -> Verdict {
        let tables = &region.tables;
        let unindexed = || self.unindexed(region, key, tables.unindexed(key, self.body_began), false);
        tables.judge_key(self.fetched(), tables.indexed(key, None).unwrap_or_else(unindexed))
    }

    fn unindexed(&self, region: &Region, key: Fingerprint, rounded: Purged, is_wanted: bool) -> Purged {
        if self.has_short_keys && key == shortened(key) {
            return Purged::by(Purge::new(key, false), Time::NEVER, Time::NEVER);
        }
        if is_wanted {
            region.inbox().post(InboxRequest::Index(key));
        }
        // A late purge is also compared with the time at which a shield got the body.
        let since = || self.at_origin.max(region.recent().reach()).min(self.body_began);
        if self.body_began < rounded.last() { region.refine(key, rounded, since()) } else { rounded }
    }

    fn fetched(&self) -> Fetched {
        let &Self { at_origin, body_began, validated, .. } = self;
        Fetched { at_origin, body_began, validated }
    }
}
