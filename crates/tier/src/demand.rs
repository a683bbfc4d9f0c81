//! A child's request carries a demand, and the shield's reply a label.

use std::time::Duration;

use larkspur_gate::validators::Trust;
use larkspur_types::{Fingerprint, Time};
use siphasher::sip::SipHasher24;

use crate::holdings::{Holdings, Run};
use crate::partition::Partition;
use crate::rules::Rules;
use crate::words;

pub const DEMAND_HEADER: &str = "larkspur-demand";
pub const LABEL_HEADER: &str = "larkspur-label";

/// How long a shield waits for purges that its child already has. It covers a repeat or a repair.
const PATIENCE: Duration = Duration::from_millis(100);
pub const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Sign demands, so that no reader can make one. They follow the packet key, which a revoked edge lacks.
///
/// The first signs. The others are accepted too, while the key is being replaced.
#[derive(Clone, Copy)]
pub struct TierKeys(pub [u128; 3]);

impl TierKeys {
    /// Takes the first three of at least one.
    pub fn new(keys: impl IntoIterator<Item = u128, IntoIter: Clone>) -> Self {
        let mut keys = keys.into_iter().cycle();
        Self(std::array::from_fn(|_| keys.next().expect("there is a key")))
    }

    fn sign(self, words: &[u64]) -> u64 {
        signature(self.0[0], words)
    }

    /// As numbers, signatures are compared in constant time.
    fn accept(self, words: &[u64], shown: u64) -> bool {
        self.0.into_iter().any(|key| signature(key, words) == shown)
    }
}

fn signature(key: u128, words: &[u64]) -> u64 {
    SipHasher24::new_with_key(&key.to_le_bytes()).hash(&words::to_bytes(words.iter().copied()))
}

/// One cache, as a child or as a shield.
#[derive(Clone, Copy)]
pub struct Member {
    pub keys: TierKeys,
    /// Random, so that a cache knows its own requests.
    pub id: u64,
}

/// Asks for a reply that is clean of every purge that the child has begun to apply.
pub struct Demand {
    signature: u64,
    sender: u64,
    /// For each source.
    wanted: Vec<Vec<Run>>,
    spellings: Spellings,
    /// On the shield's clock. The child has none.
    arrived: Time,
    /// These are not sent, so a shield's copy has them only if the shield took it for the same publishers'.
    /// Otherwise it has not read the copy's tags as theirs.
    owners: Vec<Fingerprint>,
    /// It names no purges, so only a fetch for this very request will do. The shield has no use for this.
    is_unsettled: bool,
    /// See [`Member::demand_uncached`].
    is_uncached: bool,
}

/// The keys of the URLs that a child's reader asked for. The child may send the shield another URL, so the shield's
/// copy may never have heard of them.
#[derive(Default)]
pub struct Spellings {
    pub keys: Vec<Fingerprint>,
    /// None of them has been purged within this time. Zero unless the child is confirmed, since it cannot know.
    pub clean_for: Duration,
    /// No copy that is older than that will do, whatever it carries. The child has had a newer one from the origin,
    /// which has been purged by a key that the shield's may lack.
    pub goes_by_age: bool,
    pub partition: Partition,
    /// The shield is to compose the reply of fetches for this reader alone. See [`Demand::may_ask_again`].
    pub refuses_copies: bool,
    pub rules: Rules,
    /// The child stores no reply that states no lifetime.
    pub needs_lifetime: bool,
    /// The child assembles a reply that its label calls a template.
    pub takes_esi: bool,
    /// The shield is to leave ESI to the child, whose request may lack credentials that the fragments need.
    pub wants_esi: bool,
    /// The same, of SSI in HTML.
    pub wants_ssi: bool,
    /// The child asks the origin for the fragments of the ESI that it wants.
    pub fetches_fragments: bool,
    /// The child has a copy to revalidate, so the page is none that its shield composes. This is not sent.
    pub has_copy: bool,
}

/// Why a shield does not serve a request with a demand. The child then asks the origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Unsigned,
    Loop,
    Behind,
}

impl Refusal {
    pub fn status(self) -> u16 {
        match self {
            Self::Unsigned => 403,
            Self::Loop => 508,
            Self::Behind => 503,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// From here on the child is a reader like any other.
    Met,
    /// Ask again after [`POLL_INTERVAL`].
    Waiting,
    Refused(Refusal),
}

/// What a shield says of its reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Label {
    Known(Provenance),
    /// The shield cannot name all that purges the reply, or may not share it. The child gives it to one reader only.
    Unknown,
    /// The same, of a reply that may be made of copies.
    Assembled(Assembly),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Assembly {
    /// The key for everything of each publisher whose tags the copies carry.
    pub owners: Vec<Fingerprint>,
    /// As [`Provenance::is_own`], of the page whose headers the reply has.
    pub is_own: bool,
    /// The origin would give the child something else, such as a template.
    pub is_composed: bool,
    /// A copy that the child might withhold has led to this reply, which does not have its headers.
    pub hides_copy: bool,
    /// As [`Provenance::is_template`].
    pub is_template: bool,
}

impl Label {
    /// Whether the origin may have made the reply for another reader.
    pub fn is_shared(&self) -> bool {
        match self {
            Self::Known(Provenance { is_own, .. }) => !is_own,
            Self::Assembled(Assembly { is_own, hides_copy, .. }) => !is_own || *hides_copy,
            Self::Unknown => false,
        }
    }

    pub fn is_template(&self) -> bool {
        matches!(
            self,
            Self::Known(Provenance { is_template: true, .. })
                | Self::Assembled(Assembly { is_template: true, .. })
        )
    }

    /// If so, the child must not use the reply, whatever its headers say.
    pub fn hides_copy(&self) -> bool {
        matches!(self, Self::Assembled(Assembly { hides_copy: true, .. }))
    }
}

/// In the place of a label's trust.
const ASSEMBLED: u64 = u64::MAX;
/// Beside a label's trust.
const IS_OWN: u64 = 1 << 8;
/// Beside [`IS_OWN`], in the place of an assembly's age.
const IS_COMPOSED: u64 = 1 << 9;
const HIDES_COPY: u64 = 1 << 10;
/// Beside [`IS_OWN`], in both kinds of label.
const IS_TEMPLATE: u64 = 1 << 11;
/// A [`Life`] takes the rest of the word that has a label's trust, in two fields of this many bits.
const LIFE_BITS: u32 = 26;
const LIFE_SHIFT: u32 = u64::BITS - 2 * LIFE_BITS;
/// Beside a demand's count of sources.
const REFUSES_COPIES: u64 = 1 << 8;
/// The demand's last word is the child's rules. A shield of release 0.3.0 takes it for a key, which nobody purges.
const HAS_RULES: u64 = 1 << 9;
const NEEDS_LIFETIME: u64 = 1 << 10;
const TAKES_ESI: u64 = 1 << 11;
const GOES_BY_AGE: u64 = 1 << 12;
const IS_UNCACHED: u64 = 1 << 13;
const WANTS_ESI: u64 = 1 << 14;
const WANTS_SSI: u64 = 1 << 15;
const FETCHES_FRAGMENTS: u64 = 1 << 16;

fn flag(bit: u64, is_set: bool) -> u64 {
    if is_set { bit } else { 0 }
}

/// What a child needs to know of a shield's copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Provenance {
    /// The child's copy is to carry these too.
    pub keys: Vec<Fingerprint>,
    /// From [`Demand::age_of`]. Any other key that was purged within this time may have been purged since the fetch.
    pub age: Duration,
    /// The child cannot judge that alone, since a shield may have changed `Date`.
    pub trust: Trust,
    /// The origin made the reply for this very request. If not, a child whose own rules forbid storing it must not
    /// use it, since it may be another reader's page.
    pub is_own: bool,
    /// The shield has left its ESI to the child. It may have removed the header by which the child would know that.
    pub is_template: bool,
    pub life: Life,
}

/// How old a shield's copy is, and at what age it expires. A shield says so if its config may have made the reply's
/// headers say otherwise. If not, both are zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Life {
    pub age_s: u32,
    pub lifetime_s: u32,
}

impl Life {
    const MOST_S: u32 = (1 << LIFE_BITS) - 1;

    fn to_bits(self) -> u64 {
        // What is left of the life matters most, so the same comes off both.
        let excess = self.age_s.saturating_sub(Self::MOST_S / 2);
        let lifetime_s = self.lifetime_s.saturating_sub(excess).max(self.lifetime_s.min(1));
        (u64::from(self.age_s - excess) << LIFE_BITS | u64::from(lifetime_s.min(Self::MOST_S))) << LIFE_SHIFT
    }

    fn from_bits(word: u64) -> Self {
        let field = |shift: u32| (word >> shift) as u32 & Self::MOST_S;
        Self { age_s: field(LIFE_SHIFT + LIFE_BITS), lifetime_s: field(LIFE_SHIFT) }
    }
}

impl Provenance {
    /// A time no later than the origin was asked for the body, on the clock of a child whose fetch `began` then.
    pub fn at_origin(&self, began: Time) -> Time {
        began - self.age
    }

    /// Whether its body may be older than one that the child asked for at `earlier`. The child's fetch `began` then.
    pub fn may_predate(&self, earlier: Time, began: Time) -> bool {
        !self.is_own && self.at_origin(began) < earlier
    }
}

/// Whether a Larkspur cache is in a line of `Cache-Status` or `CDN-Loop`. A reply that came through one without
/// a label may be from before any purge, and must not be reused.
pub fn names_larkspur(line: &[u8]) -> bool {
    let name = |member| <[u8]>::split(member, |&byte| byte == b';').next().map(<[u8]>::trim_ascii);
    line.split(|&byte| byte == b',').any(|member| name(member) == Some(b"larkspur"))
}

impl Member {
    /// Call it after the fetch has begun at the gate. `owners` has the key for everything of each publisher that can
    /// purge the child's copy.
    pub fn demand(
        self,
        holdings: &Holdings,
        began: Time,
        owners: &[Fingerprint],
        spellings: impl FnOnce() -> Spellings,
    ) -> Demand {
        let mut wanted = holdings.wanted(began);
        let has_applied_all = holdings.covers(&wanted);
        let mut spellings = spellings();
        // No copy of the shield's is safe, but the origin might give a template where the shield gives a page.
        let is_unsettled = wanted.is_empty() && !spellings.has_copy;
        if is_unsettled {
            (wanted, spellings.refuses_copies) = (holdings.wanted_table(), true);
        }
        // A purge that is being applied just now may be of one of them.
        if !has_applied_all {
            spellings.clean_for = Duration::ZERO;
        }
        spellings.keys.retain(|key| !owners.contains(key));
        self.sign(Demand { wanted, spellings, owners: owners.to_vec(), is_unsettled, ..Demand::unmeetable() })
    }

    /// For a request that the child does not cache. The shield stores nothing for it, and finds no copy if the
    /// `partition` is new. So it need have no purge, and meets this at once.
    pub fn demand_uncached(self, partition: Partition) -> Demand {
        self.sign(Demand {
            wanted: vec![Vec::new()],
            spellings: Spellings { partition, ..Spellings::default() },
            is_uncached: true,
            ..Demand::unmeetable()
        })
    }

    fn sign(self, mut demand: Demand) -> Demand {
        demand.sender = self.id;
        demand.signature = self.keys.sign(&demand.signed_words());
        demand
    }

    pub fn admit(self, text: &[u8], arrived: Time) -> Result<Demand, Refusal> {
        let words = words::parse(text).ok_or(Refusal::Unsigned)?;
        let &[signature, sender, clean_for_ns, sources, ref rest @ ..] = &words[..] else {
            return Err(Refusal::Unsigned);
        };
        if !self.keys.accept(&words[1..], signature) {
            return Err(Refusal::Unsigned);
        }
        if sender == self.id {
            return Err(Refusal::Loop);
        }
        let (mut wanted, mut keys) = (Vec::new(), rest);
        for _ in 0..sources as u8 {
            let (&count, rest) = keys.split_first().ok_or(Refusal::Unsigned)?;
            let (runs, rest) =
                rest.split_at_checked(Run::WORDS * usize::from(count as u8)).ok_or(Refusal::Unsigned)?;
            wanted.push(runs.as_chunks().0.iter().copied().map(Run::from_words).collect());
            keys = rest;
        }
        let rules = if sources & HAS_RULES == 0 { None } else { keys.split_off_last() };
        let spellings = Spellings {
            keys: fingerprints(keys),
            clean_for: Duration::from_nanos(clean_for_ns),
            partition: Partition(sources >> Partition::SHIFT),
            refuses_copies: sources & REFUSES_COPIES != 0,
            rules: rules.copied().map_or(Rules::NONE, Rules),
            needs_lifetime: sources & NEEDS_LIFETIME != 0,
            takes_esi: sources & TAKES_ESI != 0,
            wants_esi: sources & WANTS_ESI != 0,
            wants_ssi: sources & WANTS_SSI != 0,
            fetches_fragments: sources & FETCHES_FRAGMENTS != 0,
            goes_by_age: sources & GOES_BY_AGE != 0,
            has_copy: false,
        };
        let is_uncached = sources & IS_UNCACHED != 0;
        Ok(Demand { signature, sender, wanted, spellings, arrived, is_uncached, ..Demand::unmeetable() })
    }
}

fn fingerprints(words: &[u64]) -> Vec<Fingerprint> {
    words.iter().copied().map(Fingerprint::from_hash).collect()
}

fn nanos(duration: Duration) -> u64 {
    (Time::ZERO + duration).as_nanos()
}

impl Demand {
    /// For a cache that must not use a shield, but cannot help asking one.
    pub fn unmeetable() -> Self {
        Self {
            signature: 0,
            sender: 0,
            wanted: Vec::new(),
            spellings: Spellings::default(),
            arrived: Time::ZERO,
            owners: Vec::new(),
            is_unsettled: false,
            is_uncached: false,
        }
    }

    fn signed_words(&self) -> Vec<u64> {
        let wanted = self.wanted.iter().flat_map(|runs| {
            [runs.len() as u64].into_iter().chain(runs.iter().flat_map(|run| run.to_words()))
        });
        let keys = self.keys().iter().map(|key| key.to_bits());
        let rules = (self.rules() != Rules::NONE).then_some(self.rules().0);
        let sources = self.wanted.len() as u64
            | flag(HAS_RULES, rules.is_some())
            | flag(NEEDS_LIFETIME, self.needs_lifetime())
            | flag(TAKES_ESI, self.takes_esi())
            | flag(WANTS_ESI, self.spellings.wants_esi)
            | flag(FETCHES_FRAGMENTS, self.spellings.fetches_fragments)
            | flag(WANTS_SSI, self.wants_ssi())
            | flag(GOES_BY_AGE, self.spellings.goes_by_age)
            | flag(IS_UNCACHED, self.is_uncached)
            | flag(REFUSES_COPIES, self.refuses_copies())
            | self.partition().0 << Partition::SHIFT;
        [self.sender, nanos(self.spellings.clean_for), sources]
            .into_iter()
            .chain(wanted)
            .chain(keys)
            .chain(rules)
            .collect()
    }

    pub fn to_text(&self) -> String {
        words::to_text([self.signature].into_iter().chain(self.signed_words()))
    }

    /// A copy that the shield fetches for this child carries these, since the child may have rewritten the URL.
    pub fn keys(&self) -> &[Fingerprint] {
        &self.spellings.keys
    }

    pub fn partition(&self) -> Partition {
        self.spellings.partition
    }

    pub fn refuses_copies(&self) -> bool {
        self.spellings.refuses_copies
    }

    pub fn is_uncached(&self) -> bool {
        self.is_uncached
    }

    pub fn rules(&self) -> Rules {
        self.spellings.rules
    }

    pub fn needs_lifetime(&self) -> bool {
        self.spellings.needs_lifetime
    }

    pub fn takes_esi(&self) -> bool {
        self.spellings.takes_esi
    }

    pub fn wants_ssi(&self) -> bool {
        self.spellings.wants_ssi
    }

    /// A shield that `tells_fragments` from pages would take the child's for pages, and might refuse them.
    pub fn wants_esi(&self, tells_fragments: bool) -> bool {
        self.spellings.wants_esi && (!tells_fragments || self.spellings.fetches_fragments)
    }

    /// For a shared reply that the child's own rules forbid storing. If only the shield can compose the page, the child
    /// asks it once more, and refuses copies. Otherwise it asks the origin.
    pub fn may_ask_again(&self, label: &Label) -> bool {
        matches!(label, Label::Assembled(Assembly { is_composed: true, .. })) && !self.refuses_copies()
    }

    /// The most that the child's clock can have counted from `at_origin`, when the origin was asked for a copy's
    /// body, until it made this demand. [`Time::ZERO`] stands for a time that the shield's clock cannot name.
    pub fn age_of(&self, at_origin: Time) -> Duration {
        // Either clock may be slewed by a tenth.
        if at_origin == Time::ZERO { Time::NEVER - Time::ZERO } else { (self.arrived - at_origin) * 11 / 9 }
    }

    /// Whether a copy that the shield's own gate allows will do for this child. Its gate has judged only the keys
    /// that the copy carries, so otherwise the copy must be newer than the child's last purge of one.
    pub fn is_answered_by(&self, at_origin: Time, carries: impl Fn(Fingerprint) -> bool) -> bool {
        self.age_of(at_origin) <= self.spellings.clean_for
            || !self.spellings.goes_by_age && self.keys().iter().copied().all(carries)
    }

    pub fn is_met_by(&self, holdings: &Holdings) -> bool {
        self.is_uncached || holdings.covers(&self.wanted)
    }

    /// A shield that is unconfirmed and behind is cut off or catching up, so waiting would not help.
    pub fn standing(&self, holdings: &Holdings, is_confirmed: bool, waited: Duration) -> Standing {
        if self.is_met_by(holdings) {
            Standing::Met
        } else if is_confirmed && waited < PATIENCE && !self.wanted.is_empty() {
            Standing::Waiting
        } else {
            Standing::Refused(Refusal::Behind)
        }
    }

    /// It repeats the signature, so a label that some cache in between has stored answers no other demand.
    pub fn label_text(&self, label: &Label) -> String {
        let (keys, age_ns, trust) = match label {
            Label::Known(Provenance { keys, age, trust, is_own, is_template, life }) => {
                let making = flag(IS_OWN, *is_own) | flag(IS_TEMPLATE, *is_template);
                (keys, nanos(*age), *trust as u64 | making | life.to_bits())
            }
            // It has no age, so that word is free.
            Label::Assembled(Assembly { owners, is_own, is_composed, hides_copy, is_template }) => {
                let making = flag(IS_OWN, *is_own) | flag(IS_COMPOSED, *is_composed);
                (owners, making | flag(HIDES_COPY, *hides_copy) | flag(IS_TEMPLATE, *is_template), ASSEMBLED)
            }
            Label::Unknown => return words::to_text([self.signature]),
        };
        let keys = keys.iter().map(|key| key.to_bits());
        words::to_text([self.signature, age_ns, trust].into_iter().chain(keys))
    }

    /// `None` unless a shield has met this demand. The reply must then not be used at all.
    pub fn read_label(&self, text: &[u8]) -> Option<Label> {
        // A shield of release 0.3.0 gives its copy to a child that refuses copies, and never calls a reply the child's own.
        let is_own = |label: &Label| *label != Label::Unknown && !label.is_shared();
        self.parse_label(text).filter(|label| !self.is_unsettled || is_own(label))
    }

    fn parse_label(&self, text: &[u8]) -> Option<Label> {
        match words::parse(text)?[..] {
            [signature, ..] if signature != self.signature || self.wanted.is_empty() => None,
            [_] => Some(Label::Unknown),
            [_, age_ns, trust, ref keys @ ..] => {
                let (keys, age) = (fingerprints(keys), Duration::from_nanos(age_ns));
                let has_owners = self.owners.iter().all(|owner| keys.contains(owner));
                has_owners.then(|| match trust {
                    ASSEMBLED => Label::Assembled(Assembly {
                        owners: keys,
                        is_own: age_ns & IS_OWN != 0,
                        is_composed: age_ns & IS_COMPOSED != 0,
                        hides_copy: age_ns & HIDES_COPY != 0,
                        is_template: age_ns & IS_TEMPLATE != 0,
                    }),
                    _ => Label::Known(Provenance {
                        keys,
                        age,
                        trust: Trust::from_number(trust % IS_OWN),
                        is_own: trust & IS_OWN != 0,
                        is_template: trust & IS_TEMPLATE != 0,
                        life: Life::from_bits(trust),
                    }),
                })
            }
            _ => None,
        }
    }
}
