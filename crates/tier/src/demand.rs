//! A child's request carries a demand, and the shield's reply a label.

use std::time::Duration;

use larkspur_keys::Fingerprinter;
use larkspur_types::{Fingerprint, Time};
use siphasher::sip::SipHasher24;

use crate::holdings::{Holdings, Wanted};
use crate::words;

pub const DEMAND_HEADER: &str = "larkspur-demand";
pub const LABEL_HEADER: &str = "larkspur-label";

/// How long a shield waits for purges that its child already has. It covers a repeat or a repair.
const PATIENCE: Duration = Duration::from_millis(100);
pub const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Signs demands, so that no reader can make one. Every node of a network derives the same.
#[derive(Clone, Copy)]
pub struct TierKey(pub u128);

impl TierKey {
    pub fn of(fingerprinter: &Fingerprinter) -> Self {
        // No publisher's id has a space.
        Self(fingerprinter.publisher("tiers 1").to_bits())
    }

    fn sign(self, words: &[u64]) -> u64 {
        SipHasher24::new_with_key(&self.0.to_le_bytes()).hash(&words::to_bytes(words.iter().copied()))
    }
}

/// One cache, as a child or as a shield.
#[derive(Clone, Copy)]
pub struct Member {
    pub key: TierKey,
    /// Random, so that a cache knows its own requests.
    pub id: u64,
}

/// Asks for a reply that is clean of every purge that the child has begun to apply.
pub struct Demand {
    signature: u64,
    sender: u64,
    wanted: Vec<Wanted>,
    keys: Vec<Fingerprint>,
    /// These are not sent, so a shield's copy has them only if the shield took it for the same publishers'.
    /// Otherwise it has not read the copy's tags as theirs.
    owners: Vec<Fingerprint>,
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
    /// The child's copy is to carry these too.
    Keys(Vec<Fingerprint>),
    /// The shield cannot name all that purges the reply, so the child must not reuse it.
    Unknown,
}

/// Whether a Larkspur cache is in a line of `Cache-Status` or `CDN-Loop`. A reply that came through one without
/// a label may be from before any purge, and must not be reused.
pub fn names_larkspur(line: &[u8]) -> bool {
    let name = |member| <[u8]>::split(member, |&byte| byte == b';').next().map(<[u8]>::trim_ascii);
    line.split(|&byte| byte == b',').any(|member| name(member) == Some(b"larkspur"))
}

impl Member {
    /// Call it after the fetch has begun at the gate. `owners` has the key for everything of each publisher that can
    /// purge the child's copy, and `keys` are those of its URLs.
    pub fn demand(
        self,
        holdings: &Holdings,
        began: Time,
        owners: &[Fingerprint],
        keys: &[Fingerprint],
    ) -> Demand {
        let mut demand = Demand {
            signature: 0,
            sender: self.id,
            wanted: holdings.wanted(began),
            keys: keys.iter().copied().filter(|key| !owners.contains(key)).collect(),
            owners: owners.to_vec(),
        };
        demand.signature = self.key.sign(&demand.signed_words());
        demand
    }

    pub fn admit(self, text: &[u8]) -> Result<Demand, Refusal> {
        let words = words::parse(text).ok_or(Refusal::Unsigned)?;
        let &[signature, sender, sources, ref rest @ ..] = &words[..] else { return Err(Refusal::Unsigned) };
        // As numbers, the two are compared in constant time.
        if signature != self.key.sign(&words[1..]) {
            return Err(Refusal::Unsigned);
        }
        if sender == self.id {
            return Err(Refusal::Loop);
        }
        let (wanted, keys) =
            rest.split_at_checked(2 * usize::from(sources as u8)).ok_or(Refusal::Unsigned)?;
        let wanted = wanted.as_chunks().0.iter().map(|&[highest, hash]| Wanted { highest, hash }).collect();
        Ok(Demand { signature, sender, wanted, keys: fingerprints(keys), owners: Vec::new() })
    }
}

fn fingerprints(words: &[u64]) -> Vec<Fingerprint> {
    words.iter().copied().map(Fingerprint::from_hash).collect()
}

impl Demand {
    /// For a cache that must not use a shield, but cannot help asking one.
    pub fn unmeetable() -> Self {
        Self { signature: 0, sender: 0, wanted: Vec::new(), keys: Vec::new(), owners: Vec::new() }
    }

    fn signed_words(&self) -> Vec<u64> {
        let wanted = self.wanted.iter().flat_map(|wanted| [wanted.highest, wanted.hash]);
        let keys = self.keys.iter().map(|key| key.to_bits());
        [self.sender, self.wanted.len() as u64].into_iter().chain(wanted).chain(keys).collect()
    }

    pub fn to_text(&self) -> String {
        words::to_text([self.signature].into_iter().chain(self.signed_words()))
    }

    /// A copy that the shield fetches for this child carries these, since the child may have rewritten the URL.
    pub fn keys(&self) -> &[Fingerprint] {
        &self.keys
    }

    pub fn is_met_by(&self, holdings: &Holdings) -> bool {
        holdings.covers(&self.wanted)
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
        let (is_known, keys) = match label {
            Label::Keys(keys) => (1, &keys[..]),
            Label::Unknown => (0, &[][..]),
        };
        words::to_text([self.signature, is_known].into_iter().chain(keys.iter().map(|key| key.to_bits())))
    }

    /// `None` unless a shield has met this demand. The reply must then not be used at all.
    pub fn read_label(&self, text: &[u8]) -> Option<Label> {
        match words::parse(text)?[..] {
            [signature, ..] if signature != self.signature || self.wanted.is_empty() => None,
            [_, 0] => Some(Label::Unknown),
            [_, 1, ref keys @ ..] => Some(fingerprints(keys))
                .filter(|keys| self.owners.iter().all(|owner| keys.contains(owner)))
                .map(Label::Keys),
            _ => None,
        }
    }
}
