//! Where a server keeps the frames that it cannot yet tell from forgeries, and the signatures that it has yet to check.
//!
//! Most wait until the end of the turn, when the newest signature of each run is checked. None is applied, passed on or
//! counted as held, so a liar who fills the quarantine only makes the server fetch some true frames again.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use larkspur_base::timing::QUARANTINED_FOR;
use larkspur_frame::signature::Signature;
use larkspur_frame::trailer::{HashedFrame, Link, Tip};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::Span;

use crate::stream::Via;

const MAX_BYTES: usize = 4 << 20;
/// What a frame's entries cost beside its payload.
const ENTRY_BYTES: usize = 256;
/// More than the largest frame takes with its entries and a signature.
const LAST_ROOM_BYTES: usize = 2048;
/// With more, a gap is asked for whole. A liar who fills the quarantine could otherwise make each look costly.
const MAX_FRAMES_AMONG_HOLES: usize = 512;

type Name = (u8, Tip);

/// A frame, and how it came.
pub struct Suspect {
    pub frame: HashedFrame,
    pub from: Option<SocketAddr>,
    pub via: Via,
}

#[derive(Default)]
pub struct Quarantine {
    /// Each with the time when it came.
    suspects: BTreeMap<Name, (Time, Suspect)>,
    /// Oldest first. Some have left already.
    order: VecDeque<(Time, Name)>,
    /// A frame may have several, since a liar can send a true frame with a false signature.
    pub(super) unchecked: Vec<(Name, Signature)>,
    payload_bytes: usize,
}

impl Quarantine {
    /// Whether the next frame may push out an older one. Check the signatures first, or a flood could hide a true run.
    pub fn is_full(&self) -> bool {
        self.bytes() + LAST_ROOM_BYTES > MAX_BYTES
    }

    /// Returns false if older frames had to make room.
    pub(super) fn insert(&mut self, now: Time, suspect: Suspect, signature: Option<Signature>) -> bool {
        let name = (suspect.frame.stream, suspect.frame.tip());
        self.suspects.entry(name).or_insert_with(|| {
            self.payload_bytes += suspect.frame.payload.len();
            self.order.push_back((now, name));
            (now, suspect)
        });
        let fits = self.bytes() <= MAX_BYTES;
        self.drop_oldest(|quarantine, _| quarantine.bytes() > MAX_BYTES);
        // Last, so that a signature cannot push out its own frame.
        self.unchecked.extend(signature.map(|signature| (name, signature)));
        fits
    }

    pub fn at(&self, stream: u8, position: Position) -> impl Iterator<Item = &HashedFrame> {
        let (first, last) = Tip::all_at(position).into_inner();
        self.suspects.range((stream, first)..=(stream, last)).map(|(_, (_, suspect))| &suspect.frame)
    }

    /// The parts of a gap for which no frame waits, oldest first. Those that wait lack only the rest of their run.
    ///
    /// But a frame at the gap's end is false or has no signature, since it is still here. The whole gap is then a hole,
    /// so a liar cannot keep true frames from being asked for.
    pub fn holes(&self, stream: u8, gap: Span) -> Vec<Span> {
        let (mut holes, mut after) = (Vec::new(), gap.after);
        let (first, last) = (*Tip::all_at(gap.after.next()).start(), *Tip::all_at(gap.through).end());
        let mut waiting = self.suspects.range((stream, first)..=(stream, last));
        for (&(_, Tip { position, .. }), _) in waiting.by_ref().take(MAX_FRAMES_AMONG_HOLES) {
            holes.extend(Some(Span { after, through: position.previous() }).filter(|hole| !hole.is_empty()));
            after = position;
        }
        holes.push(Span { after, ..gap });
        if after == gap.through || waiting.next().is_some() { vec![gap] } else { holes }
    }

    pub(super) fn has(&self, name: Name) -> bool {
        self.suspects.contains_key(&name)
    }

    /// Lets out a frame that has turned out true, and each that the links lead back to. They come newest first.
    pub fn release(&mut self, stream: u8, mut named: Option<Tip>) -> impl Iterator<Item = Suspect> {
        std::iter::from_fn(move || {
            self.remove((stream, named?)).inspect(|suspect| named = suspect.frame.borrowed().named())
        })
    }

    /// Drops the other frames at a true frame's position, and returns how many there were.
    pub(super) fn drop_rivals(&mut self, stream: u8, Tip { position, link }: Tip) -> u64 {
        let all: Vec<Link> = self.at(stream, position).map(|frame| frame.link).collect();
        all.iter().for_each(|&link| _ = self.remove((stream, Tip { position, link })));
        all.iter().filter(|&&other| other != link).count() as u64
    }

    fn remove(&mut self, name: Name) -> Option<Suspect> {
        let (_, suspect) = self.suspects.remove(&name)?;
        self.payload_bytes -= suspect.frame.payload.len();
        // Every frame passes through here, and one that stays must not keep the entries of all that came after it.
        if self.suspects.is_empty() {
            self.order.clear();
        } else if self.order.len() > 2 * self.suspects.len() + 64 {
            self.order.retain(|(came, name)| self.suspects.get(name).is_some_and(|it| it.0 == *came));
        }
        Some(suspect)
    }

    pub(super) fn trim(&mut self, now: Time) {
        self.drop_oldest(|_, came| now - came > QUARANTINED_FOR);
    }

    fn drop_oldest(&mut self, is_due: impl Fn(&Self, Time) -> bool) {
        while let Some(&(came, name)) = self.order.front()
            && is_due(self, came)
        {
            self.order.pop_front();
            if self.suspects.get(&name).is_some_and(|it| it.0 == came) {
                self.remove(name);
            }
        }
    }

    pub(super) fn bytes(&self) -> usize {
        Self::bytes_for(self.suspects.len(), self.payload_bytes) + size_of_val(&self.unchecked[..])
    }

    fn bytes_for(frames: usize, payload_bytes: usize) -> usize {
        payload_bytes + frames * ENTRY_BYTES
    }
}

#[cfg(test)]
mod tests {
    use larkspur_frame::Frame;

    use super::*;

    fn insert(quarantine: &mut Quarantine, position: Position) -> (Tip, bool) {
        let frame: Frame = Frame { stream: 0, position, skipped: 0, stamp_us: 0, payload: [7; 800].into() };
        let suspect = Suspect { frame: frame.borrowed().into(), from: None, via: Via::Push };
        (suspect.frame.tip(), quarantine.insert(Time::ZERO, suspect, None))
    }

    #[test]
    fn only_the_holes_of_a_gap_are_asked_for_unless_a_frame_waits_at_its_end() {
        let mut quarantine = Quarantine::default();
        _ = [1, 2, 5, 6, 8].map(|position| insert(&mut quarantine, Position(position)));
        let span = |after, through| Span { after: Position(after), through: Position(through) };
        assert_eq!(quarantine.holes(0, span(0, 9)), [span(2, 4), span(6, 7), span(8, 9)]);
        assert_eq!(
            [quarantine.holes(0, span(0, 8)), quarantine.holes(1, span(0, 9))],
            [[span(0, 8)], [span(0, 9)]]
        );
    }

    #[test]
    fn a_frame_that_stays_keeps_nothing_of_those_that_pass_through() {
        let mut quarantine = Quarantine::default();
        insert(&mut quarantine, Position(1));
        for position in (2..50_000).map(Position) {
            let (tip, fits) = insert(&mut quarantine, position);
            assert!(fits && quarantine.release(0, Some(tip)).count() == 1 && quarantine.order.len() < 100);
        }
        assert_eq!(quarantine.at(0, Position(1)).count(), 1);
    }

    #[test]
    fn a_flood_takes_bounded_memory_and_is_forgotten() {
        let mut quarantine = Quarantine::default();
        (1..=50_000).for_each(|position| _ = insert(&mut quarantine, Position(position)));
        assert!((MAX_BYTES / 2..=MAX_BYTES).contains(&quarantine.bytes()));
        assert_eq!([1, 50_000].map(|position| quarantine.at(0, Position(position)).count()), [0, 1]);
        quarantine.trim(Time::ZERO + 2 * QUARANTINED_FOR);
        assert_eq!(quarantine.bytes(), 0);
    }
}
