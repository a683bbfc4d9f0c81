//! What a cache stores in each copy: 64-bit words in hexadecimal, so that it fits in a header.

use std::fmt::Write;
use std::sync::atomic::Ordering::Acquire;

use larkspur_gate::rule::{Fetched, Purged};
use larkspur_gate::validators::Trust;
use larkspur_gate::{Verdict, rule};
use larkspur_keys::PublisherKeys;
use larkspur_types::{Fingerprint, Time};
use smallvec::{SmallVec, smallvec};

use crate::index::{Carried, Claim};
use crate::region::{CLOCK_ID, Region};

const DIGITS: usize = 16;

// The third word has the count of claims, that of hosts, and then these. Release 0.2.0 left them all zero.
const HOSTS_SHIFT: u32 = 32;
const HAS_SHIELDS_HEADERS: u64 = 1 << 50;
const IS_SHARED: u64 = 1 << 51;
/// Releases up to 0.4.0 left it zero.
const IS_CURRENT: u64 = 1 << 52;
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
    /// Of all but its URLs' queries.
    pub stem: u64,
    /// `None` if it had none.
    pub queries: Option<u64>,
    /// Its last URL had no query, as when the config drops it.
    pub ends_bare: bool,
}

pub struct Stamp {
    /// `None` if the copy was dead from the start.
    pub epoch: Option<u64>,
    /// On the machine's clock. Zero if that was another boot's, or the reply is for one reader only. The other times
    /// are the gate's.
    pub began: Time,
    /// When the index had all that it needs to know of this copy.
    pub indexed: Time,
    /// When the request that brought the body began, which a 304 does not change.
    pub body_began: Time,
    /// When the last request that could answer a soft purge began.
    pub validated: Time,
    /// No later than the origin was asked for the body, which a shield may have had for long. Zero if not known.
    pub at_origin: Time,
    pub request: Option<Digests>,
    pub trust: Trust,
    /// If the body is from a shield's copy. See [`larkspur_tier::Provenance::headers`].
    pub shields_headers: Option<u64>,
    /// The body is older than `began`: it is a shield's, or a 304 has renewed it.
    pub is_second_hand: bool,
    /// A shield answered its last fetch, and vouched for no keys but those that it carries.
    pub is_from_shield: bool,
    /// It answered from a copy, which it may have fetched for another reader.
    pub is_shared: bool,
    pub lacks_publisher: bool,
    /// If not, an earlier release fetched the body, and may have read other keys from its URL and headers.
    pub is_current: bool,
    /// The tenure key of each host by which the copy can be purged.
    pub hosts: SmallVec<[Fingerprint; 2]>,
    pub claims: SmallVec<[Claim; 16]>,
}

impl Stamp {
    pub fn to_text(&self) -> String {
        let times = [self.began, self.indexed, self.body_began, self.validated].map(Time::as_nanos);
        let at_origin = (self.at_origin != self.body_began).then_some(self.at_origin.as_nanos());
        let (stem, queries) = (self.request.map(|it| it.stem), self.request.and_then(|it| it.queries));
        let flag = |flag: u64, is_set: bool| if is_set { flag } else { 0 };
        let shape = self.claims.len() as u64
            | (self.hosts.len() as u64) << HOSTS_SHIFT
            | (self.trust as u64) << TRUST_SHIFT
            | flag(IS_SECOND_HAND, self.is_second_hand)
            | flag(IS_FROM_SHIELD, self.is_from_shield)
            | flag(HAS_SHIELDS_HEADERS, self.shields_headers.is_some())
            | flag(IS_SHARED, self.is_shared)
            | flag(LACKS_PUBLISHER, self.lacks_publisher)
            | flag(IS_CURRENT, self.is_current)
            | flag(HAS_REQUEST, self.request.is_some())
            | flag(HAS_AT_ORIGIN, at_origin.is_some())
            | flag(HAS_QUERIES, queries.is_some())
            | flag(ENDS_BARE, self.request.is_some_and(|it| it.ends_bare));
        let words = [*CLOCK_ID, self.epoch.unwrap_or(0), shape].into_iter().chain(times);
        let words = words.chain(stem).chain(at_origin).chain(queries).chain(self.shields_headers);
        let words = words.chain(self.hosts.iter().map(|host| host.to_bits()));
        words.chain(self.claims.iter().map(|claim| claim.0)).fold(String::new(), |mut text, word| {
            _ = write!(text, "{word:016x}");
            text
        })
    }

    /// `None` if the text is cut short, or is no stamp.
    #[inline]
    pub fn parse(text: &[u8]) -> Option<Self> {
        // A shield of release 0.3.0 or 0.4.0 put `~KEYS~` before it.
        let text = if text.starts_with(b"~") { text.rsplit(|&byte| byte == b'~').next()? } else { text };
        let mut words: SmallVec<[[u8; 8]; 32]> = smallvec![[0; 8]; text.len() / DIGITS];
        const_hex::decode_to_slice(text, words.as_flattened_mut()).ok()?;
        let word = |&bytes: &[u8; 8]| u64::from_be_bytes(bytes);
        let (fixed, mut rest) = words.split_first_chunk::<7>()?;
        let [clock_id, epoch, shape, began, indexed, body_began, validated] = fixed.each_ref().map(word);
        let mut optional =
            |flag: u64| (shape & flag != 0).then(|| rest.split_off_first().map(word)).flatten();
        let (stem, at_origin, queries) =
            (optional(HAS_REQUEST), optional(HAS_AT_ORIGIN), optional(HAS_QUERIES));
        let shields_headers = optional(HAS_SHIELDS_HEADERS);
        let (hosts, claims) = rest.split_at_checked(usize::from((shape >> HOSTS_SHIFT) as u16))?;
        // After a 304 from the origin, only the body's age shows that it came through a shield.
        let has_been_at_shield = shape & IS_FROM_SHIELD != 0 || at_origin.is_some_and(|time| time != 0);
        // An earlier release's shield could be Varnish or nginx, whose config altered replies.
        let may_be_altered = has_been_at_shield && shape & IS_CURRENT == 0;
        (claims.len() == shape as u32 as usize).then(|| Self {
            epoch: Some(epoch).filter(|&epoch| epoch != 0 && !may_be_altered),
            began: Time::from_nanos(if clock_id == *CLOCK_ID { began } else { 0 }),
            indexed: Time::from_nanos(indexed),
            body_began: Time::from_nanos(body_began),
            validated: Time::from_nanos(validated),
            at_origin: Time::from_nanos(at_origin.unwrap_or(body_began)),
            request: stem.map(|stem| Digests { stem, queries, ends_bare: shape & ENDS_BARE != 0 }),
            trust: Trust::from_number(shape >> TRUST_SHIFT & 3),
            shields_headers,
            is_second_hand: shape & IS_SECOND_HAND != 0,
            is_from_shield: shape & IS_FROM_SHIELD != 0,
            is_shared: shape & IS_SHARED != 0,
            lacks_publisher: shape & LACKS_PUBLISHER != 0,
            is_current: shape & IS_CURRENT != 0,
            hosts: hosts.iter().map(|bytes| Fingerprint::from_hash(word(bytes))).collect(),
            claims: claims.iter().map(|bytes| Claim(word(bytes))).collect(),
        })
    }

    /// The publishers whose tags the copy carries.
    pub fn owners(&self, region: &Region) -> impl Iterator<Item = PublisherKeys> {
        self.hosts.iter().filter_map(|&host| Some(region.hosts().find(host)?.owner()))
    }

    pub fn carried(&self, region: &Region) -> Carried {
        region.index().carried(&self.claims)
    }

    /// What the purges say of the copy. It also keeps the copy's keys in the index.
    pub fn purges(&self, region: &Region, now: Time) -> Verdict {
        if !self.epoch.is_some_and(|epoch| region.lineage().knows(epoch, self.indexed)) {
            return Verdict::Refetch;
        }
        let (index, mut is_indexed) = (region.index(), true);
        index.warm_claims(&self.claims);
        let slots = self.claims.iter().map_while(|&claim| {
            let slot = index.slot(claim).inspect(|slot| slot.touch(now));
            is_indexed = slot.is_some();
            slot
        });
        let verdict = self.judge(region, slots.map(|slot| &slot.purged));
        if is_indexed { verdict } else { Verdict::Refetch }
    }

    #[inline]
    pub fn judge<'a>(&self, region: &Region, keys: impl IntoIterator<Item = &'a Purged>) -> Verdict {
        let &Self { at_origin, body_began, validated, .. } = self;
        let late_until = if self.epoch == Some(region.lineage().epoch()) {
            Time::from_nanos(region.header().late_until.0.load(Acquire))
        } else {
            Time::NEVER
        };
        rule::judge(Fetched { at_origin, body_began, validated }, late_until, keys)
    }
}
