//! The XOR of a few large frames, from which a node that holds all but one rebuilds the last.

use arrayvec::ArrayVec;
use larkspur_types::Purge;
use serde::{Deserialize, Serialize};

use super::frames::Lateness;
use crate::frame::{Frame, MAX_STORED_FRAME_PURGES};
use crate::position::Position;

/// The names of more would not fit a datagram beside a full frame.
pub(crate) const MAX_PARITY_FRAMES: usize = 4;

/// Describes the XOR of the frames' payloads, which follows it. Shorter payloads are padded with zeros.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Parity {
    pub frames: ArrayVec<(u8, Position), MAX_PARITY_FRAMES>,
    /// The least of the frames', since too little can only make a date later.
    pub late: Lateness,
    #[serde(with = "postcard::fixint::le")]
    stamps_us: u64,
    lengths: u16,
    /// The sum of the payloads' checksums. It keeps a node from rebuilding with a frame that the sender did not use.
    #[serde(with = "postcard::fixint::le")]
    checksums: u32,
}

impl Parity {
    /// Takes a frame that has purges, and so covers one position.
    pub fn add(&mut self, frame: &Frame, late: Lateness, payloads: &mut Vec<u8>) {
        self.late = if self.frames.is_empty() { late } else { self.late.min(late) };
        self.frames.push((frame.stream, frame.position));
        self.checksums = self.checksums.wrapping_add(crc32fast::hash(&frame.payload));
        self.toggle(frame, payloads);
    }

    fn toggle(&mut self, frame: &Frame, payloads: &mut Vec<u8>) {
        self.stamps_us ^= frame.stamp_us;
        self.lengths ^= frame.payload.len() as u16;
        payloads.resize(payloads.len().max(frame.payload.len()), 0);
        payloads.iter_mut().zip(&frame.payload[..]).for_each(|(sum, byte)| *sum ^= byte);
    }

    /// The one frame that `find` does not supply, if it supplies all the others.
    pub fn rebuild<'a>(
        mut self,
        payloads: &[u8],
        find: impl Fn(u8, Position) -> Option<&'a Frame>,
    ) -> Option<Frame> {
        let names = self.frames.take();
        let missing = names.iter().filter(|&&(stream, position)| find(stream, position).is_none());
        let [&(stream, position)] = missing.collect::<ArrayVec<_, MAX_PARITY_FRAMES>>()[..] else {
            return None;
        };
        let mut payloads = payloads.to_vec();
        for frame in names.iter().filter_map(|&(stream, position)| find(stream, position)) {
            self.checksums = self.checksums.wrapping_sub(crc32fast::hash(&frame.payload));
            self.toggle(frame, &mut payloads);
        }
        let payload = payloads.get(..usize::from(self.lengths))?;
        let is_sound = payload.len().is_multiple_of(Purge::BYTES)
            && (1..=MAX_STORED_FRAME_PURGES).contains(&(payload.len() / Purge::BYTES))
            && crc32fast::hash(payload) == self.checksums;
        is_sound.then(|| Frame {
            stream,
            position,
            skipped: 0,
            stamp_us: self.stamps_us,
            payload: payload.into(),
        })
    }
}
