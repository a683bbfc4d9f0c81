//! Where an edge keeps the frames that it cannot yet tell from forgeries.
//!
//! Most wait for microseconds, until the signed frame that ends their run has been read. None is applied, passed on or
//! counted as held, so a liar who fills the quarantine only makes the edge fetch some true frames again.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use larkspur_base::timing::QUARANTINED_FOR;
use larkspur_frame::Frame;
use larkspur_frame::trailer::{Link, Tip};
use larkspur_types::Time;
use larkspur_types::position::Position;

use crate::stream::Via;

const MAX_BYTES: usize = 4 << 20;
/// What a frame's entries cost beside its payload.
const ENTRY_BYTES: usize = 256;

type Name = (u8, Tip);

/// A frame, and how it came.
pub struct Suspect {
    pub frame: Frame,
    pub from: Option<SocketAddr>,
    pub via: Via,
}

#[derive(Default)]
pub struct Quarantine {
    suspects: BTreeMap<Name, Suspect>,
    /// Oldest first. Some have left already.
    order: VecDeque<(Time, Name)>,
    payload_bytes: usize,
}

impl Quarantine {
    /// Returns false if older frames had to make room.
    pub fn insert(&mut self, now: Time, tip: Tip, suspect: Suspect) -> bool {
        let name = (suspect.frame.stream, tip);
        if !self.suspects.contains_key(&name) {
            self.payload_bytes += suspect.frame.payload.len();
            self.suspects.insert(name, suspect);
            self.order.push_back((now, name));
        }
        let fits = self.bytes() <= MAX_BYTES;
        self.trim(now);
        fits
    }

    pub fn at(&self, stream: u8, position: Position) -> impl Iterator<Item = (&Frame, Link)> {
        let (first, last) = Tip::all_at(position).into_inner();
        self.suspects.range((stream, first)..=(stream, last)).map(|((_, tip), it)| (&it.frame, tip.link))
    }

    /// Lets out a frame that has turned out true, and each that the links lead back to. They come newest first.
    pub fn release(&mut self, stream: u8, mut named: Option<Tip>) -> Vec<(Tip, Suspect)> {
        let mut released = Vec::new();
        while let Some(tip) = named
            && let Some(suspect) = self.remove((stream, tip))
        {
            named = suspect.frame.borrowed().named();
            released.push((tip, suspect));
        }
        released
    }

    /// Drops the other frames at a true frame's position, and returns how many there were.
    pub(super) fn drop_rivals(&mut self, stream: u8, Tip { position, link }: Tip) -> u64 {
        let all = Vec::from_iter(self.at(stream, position).map(|(_, link)| link));
        all.iter().for_each(|&link| _ = self.remove((stream, Tip { position, link })));
        all.iter().filter(|&&other| other != link).count() as u64
    }

    fn remove(&mut self, name: Name) -> Option<Suspect> {
        self.suspects.remove(&name).inspect(|suspect| self.payload_bytes -= suspect.frame.payload.len())
    }

    pub(super) fn trim(&mut self, now: Time) {
        while let Some(&(came, name)) = self.order.front()
            && (self.bytes() > MAX_BYTES
                || now - came > QUARANTINED_FOR
                || !self.suspects.contains_key(&name))
        {
            self.order.pop_front();
            self.remove(name);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        Self::bytes_for(self.order.len(), self.payload_bytes)
    }

    pub fn bytes_for(frames: usize, payload_bytes: usize) -> usize {
        payload_bytes + frames * ENTRY_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_takes_bounded_memory_and_is_forgotten() {
        let mut quarantine = Quarantine::default();
        for position in (1..=50_000).map(Position) {
            let frame: Frame =
                Frame { stream: 0, position, skipped: 0, stamp_us: 0, payload: [7; 800].into() };
            quarantine.insert(
                Time::ZERO,
                frame.borrowed().tip(),
                Suspect { frame, from: None, via: Via::Push },
            );
        }
        assert!((MAX_BYTES / 2..=MAX_BYTES).contains(&quarantine.bytes()));
        assert_eq!([1, 50_000].map(|position| quarantine.at(0, Position(position)).count()), [0, 1]);
        quarantine.trim(Time::ZERO + 2 * QUARANTINED_FOR);
        assert_eq!(quarantine.bytes(), 0);
    }
}
