//! Where a new server begins in each stream. It skips only frames that were sealed before it last emptied its cache.
//!
//! Hearing of a position proves that its frame exists, whatever any clock does. So a server empties its cache at its
//! first word from the network, and can then keep every later copy by reading on from the positions in that word.
//! A peer may lie, so it must name the frames by their links, which show later whether they existed.
//!
//! A server whose copies have outlived its last process reads on from that one's bookmark instead. It first waits to
//! hear that the network has come as far as its landmark. The landmark's links then tell whether it has the same past.

use larkspur_base::NetworkId;
use larkspur_base::timing::{BOOKMARK_DOUBTED_FOR, START_SETTLES_AFTER};
use larkspur_frame::trailer::Tip;
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position, Positions};

use crate::Streams;
use crate::witness::Witness;

/// How far a cache has applied every purge.
#[derive(Clone, Debug)]
pub struct Bookmark {
    pub network: NetworkId,
    pub positions: Positions,
    /// The part of that which a majority of intakes has saved. Later frames may have died with their intake.
    pub landmark: Positions,
    /// They name the frames of the landmark.
    pub witnesses: PerIntake<Option<Witness>>,
}

/// The first word of a bookmark that has a witness for each stream. Releases up to 0.4.0 kept an era there.
const HAS_WITNESSES: u64 = u64::MAX;
/// A witness shares its word with the distance from the landmark to the bookmark.
const DISTANCE_BITS: u32 = u64::BITS - Witness::BITS;

impl Bookmark {
    /// How far the cache has applied a stream, if its landmark is borne out. Only a later epoch can then be of a fork.
    pub fn applied(&self, stream: usize) -> Position {
        let (landmark, position) = (self.landmark[stream], self.positions[stream]);
        if position.0.wrapping_sub(landmark.0) < 1 << DISTANCE_BITS { position } else { landmark }
    }

    /// Between two emptyings of the cache, any mix of words from its bookmarks is true, or will be refuted.
    pub fn words(&self) -> impl Iterator<Item = u64> {
        let packed = |stream: usize| {
            let distance = self.applied(stream).0 - self.landmark[stream].0;
            self.witnesses.get(stream).copied().flatten().map_or(0, |it| it.0 << DISTANCE_BITS | distance)
        };
        // No word moves when an intake is added.
        let landmark = (0..MAX_INTAKES).map(|stream| self.landmark[stream].0);
        [HAS_WITNESSES]
            .into_iter()
            .chain((0..MAX_INTAKES).map(packed))
            .chain(landmark)
            .chain([0, self.network.0])
    }

    pub fn from_words(words: &[u64]) -> Option<Self> {
        // Release 0.3.0 wrote no network.
        let (words, network) = match words.split_at_checked(2 * MAX_INTAKES + 2) {
            Some((words, &[network])) => (words, NetworkId(network)),
            _ => (words, NetworkId::default()),
        };
        let (&form, rest) = words.split_first().filter(|(_, rest)| rest.len() / 2 <= MAX_INTAKES)?;
        let (rest, sole) = rest.split_at(rest.len() / 2 * 2);
        let (firsts, landmark) = rest.split_at(rest.len() / 2);
        let unpack = |(stream, (&word, &landmark)): (u64, (&u64, &u64))| {
            let (position, witness) = if form == HAS_WITNESSES {
                (landmark.saturating_add(word % (1 << DISTANCE_BITS)), word >> DISTANCE_BITS)
            } else {
                // Releases 0.3.0 and 0.4.0 wrote one witness, above its stream's number.
                let sole = sole.iter().find(|&it| it % 256 == stream);
                (word, sole.map_or(0, |it| (it >> 8) % (1 << Witness::BITS)))
            };
            (Position(position), (witness != 0).then_some(Witness(witness)))
        };
        let (positions, witnesses): (PerIntake<_>, _) =
            (0..).zip(firsts.iter().zip(landmark)).map(unpack).unzip();
        let landmark = landmark.iter().copied().map(Position).collect();
        Some(Self { network, positions: positions.into_iter().collect(), landmark, witnesses })
    }
}

/// What a server held at one moment.
#[derive(Clone)]
pub struct HeldPrefixes {
    pub positions: Positions,
    pub witnesses: PerIntake<Option<Witness>>,
}

impl HeldPrefixes {
    pub fn of(streams: &Streams) -> Self {
        let witnesses = streams.iter().map(|(_, stream)| Some(Witness::of(stream.proof.end()?.link)));
        Self { positions: streams.prefixes(), witnesses: witnesses.collect() }
    }

    /// Leaves out the frames that the last grantor lacks. A cut-off intake has vouched for those, and may have died.
    fn keep_shared(&mut self, streams: &Streams) {
        let places = self.positions.iter_mut().zip(&mut self.witnesses);
        for ((position, witness), (_, stream)) in places.zip(streams.iter()) {
            if let Some(tip) = stream.last_named.filter(|tip| tip.position < *position) {
                (*position, *witness) = (tip.position, Some(Witness::of(tip.link)));
            }
        }
    }

    /// Whether a later epoch has been saved, whose opening may have written off the frames that were held.
    fn are_overtaken(&self, streams: &Streams) -> bool {
        streams.iter().any(|(index, it)| self.positions[usize::from(index)].epoch() < it.saved.epoch())
    }

    fn are_saved(&self, streams: &Streams) -> bool {
        streams.iter().all(|(index, stream)| self.positions[usize::from(index)] <= stream.saved)
    }
}

/// Finds what a server held before its newest lease began, and a majority of intakes has since saved. No power cut
/// takes that much away, so a later process can read on from there.
#[derive(Default)]
pub struct Landmark {
    pub passed: Option<HeldPrefixes>,
    next: Option<(Time, HeldPrefixes)>,
    was_confirmed: bool,
}

impl Landmark {
    pub fn of(bookmark: Option<&Bookmark>) -> Self {
        let passed = bookmark
            .map(|it| HeldPrefixes { positions: it.landmark.clone(), witnesses: it.witnesses.clone() });
        Self { passed, next: None, was_confirmed: bookmark.is_some() }
    }

    /// Whether the cache has ever been confirmed, under this process or an earlier one.
    pub fn exists(&self) -> bool {
        self.was_confirmed
    }

    /// The server is about to skip frames, which it could not read again.
    pub fn forget(&mut self) {
        (self.passed, self.next) = (None, None);
    }

    /// Call it only while the streams are [on one timeline](Streams::is_on_one_timeline) with the last vouch.
    pub fn confirm(&mut self, now: Time, as_of: Time, streams: &Streams) {
        self.was_confirmed = true;
        self.next.take_if(|(_, held)| held.are_overtaken(streams));
        if let Some((_, held)) = self.next.as_mut().filter(|(noted, _)| *noted < as_of) {
            held.keep_shared(streams);
            if held.are_saved(streams) {
                self.passed = self.next.take().map(|(_, held)| held);
            }
        }
        self.next.get_or_insert_with(|| (now, HeldPrefixes::of(streams)));
    }
}

/// How far a server has come in finding its place in the streams. It begins as `Resuming` if it has a bookmark, and
/// else as `Unheard`. Invariant: it enters `Heard` only together with emptying its cache.
pub enum Start {
    /// The cache has applied all up to `bookmark`. Other nodes have shown that the streams reach `heard`.
    Resuming { bookmark: Box<Bookmark>, heard: Positions, first_goal: Option<Time> },
    /// Nothing has shown where the streams stand.
    Unheard { since: Time },
    /// The cache was `emptied` after a peer named these frames. It holds so little that a grant may move a start on that is far behind.
    Heard { emptied: Time, tips: Vec<Option<Tip>> },
    /// The server reads every frame that it lacks.
    Settled,
}

/// What becomes of a bookmark.
pub enum Resumption {
    From(Box<Bookmark>),
    /// The cache must be emptied. The server goes on as a new one.
    Refused,
}

impl Start {
    pub fn new(now: Time, intakes: usize, bookmark: Option<Bookmark>) -> Self {
        match bookmark.map(Box::new) {
            Some(bookmark) => Self::Resuming { bookmark, heard: Positions::zero(intakes), first_goal: None },
            None => Self::Unheard { since: now },
        }
    }

    pub fn is_resuming(&self) -> bool {
        matches!(self, Self::Resuming { .. })
    }

    pub fn bookmark(&self) -> Option<&Bookmark> {
        if let Self::Resuming { bookmark, .. } = self { Some(bookmark) } else { None }
    }

    /// Takes positions that a peer holds in `network`. `is_goal` says that it is a confirmed intake.
    pub fn review_bookmark(
        &mut self,
        now: Time,
        network: NetworkId,
        held: &Positions,
        is_goal: bool,
    ) -> Option<Resumption> {
        let Self::Resuming { bookmark, heard, first_goal } = self else { return None };
        if bookmark.network != network {
            return is_goal.then(|| {
                *self = Self::Unheard { since: now };
                Resumption::Refused
            });
        }
        heard.raise_to(held);
        let resumption = if heard.covers(&bookmark.landmark) {
            Resumption::From(bookmark.clone())
        } else if is_goal && now - *first_goal.get_or_insert(now) > BOOKMARK_DOUBTED_FOR {
            Resumption::Refused
        } else {
            return None;
        };
        *self =
            if let Resumption::Refused = resumption { Self::Unheard { since: now } } else { Self::Settled };
        Some(resumption)
    }

    /// Whether `wanted` lies at most so many `frames` beyond where each stream stood when the cache was emptied.
    pub fn is_near(&self, wanted: &Positions, frames: u64) -> bool {
        let Self::Heard { tips, .. } = self else { return false };
        let from: Positions = tips.iter().map(|tip| tip.map_or(Position(0), |it| it.position)).collect();
        wanted.iter().enumerate().all(|(stream, at)| at.0.wrapping_sub(from[stream].0) <= frames)
    }

    /// The cache has just been emptied. Returns whether it had been filling for a while before this first word.
    pub fn move_to(&mut self, now: Time, next: Self) -> bool {
        let before = std::mem::replace(self, next);
        matches!(before, Self::Unheard { since } if now - since > START_SETTLES_AFTER)
    }

    /// Whether grants have stayed away for a while.
    pub fn is_overdue(&self, now: Time) -> bool {
        matches!(*self, Self::Heard { emptied, .. } if now - emptied > START_SETTLES_AFTER)
    }
}
