//! The XOR of a few large frames, from which a node that holds all but one rebuilds the last.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::frame::{Frame, is_payload_length};
use crate::position::Position;

/// More would save few bytes, and leave a lost frame waiting so long that it is pulled as well.
const PARITY_FRAMES: usize = 3;

/// Describes the XOR of the frames' payloads, which follows it. Shorter payloads are padded with zeros.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Parity {
    pub frames: ArrayVec<(u8, Position), PARITY_FRAMES>,
    #[serde(with = "postcard::fixint::le")]
    stamps_us: u64,
    lengths: u16,
    /// The sum of the payloads' checksums. It keeps a node from rebuilding with a frame that the sender did not use.
    #[serde(with = "postcard::fixint::le")]
    checksums: u32,
}

impl Parity {
    /// Takes a frame that has purges, and so covers one position.
    pub fn add(&mut self, frame: &Frame, payloads: &mut Vec<u8>) {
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
        let [&(stream, position)] = missing.collect::<ArrayVec<_, PARITY_FRAMES>>()[..] else {
            return None;
        };
        let mut payloads = payloads.to_vec();
        for frame in names.iter().filter_map(|&(stream, position)| find(stream, position)) {
            self.checksums = self.checksums.wrapping_sub(crc32fast::hash(&frame.payload));
            self.toggle(frame, &mut payloads);
        }
        let payload = payloads.get(..usize::from(self.lengths))?;
        let is_sound = is_payload_length(payload.len()) && crc32fast::hash(payload) == self.checksums;
        is_sound.then(|| Frame {
            stream,
            position,
            skipped: 0,
            stamp_us: self.stamps_us,
            payload: payload.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use larkspur_types::Purge;

    use super::*;
    use crate::datagram::MAX_WHOLE_BYTES;
    use crate::frame::{MAX_FRAME_PURGES, TRAILER_BYTES};
    use crate::wire::{Body, Outbox};

    fn frame(number: u8, purges: usize) -> Frame {
        let mut payload = vec![0; purges * Purge::BYTES + TRAILER_BYTES];
        fastrand::Rng::with_seed(number.into()).fill(&mut payload);
        let (position, stamp_us) = (Position(u64::MAX - u64::from(number)), 1000 * u64::from(number) + 7);
        Frame { stream: number % 2, position, skipped: 0, stamp_us, payload: payload.into() }
    }

    fn sent() -> [Frame; PARITY_FRAMES] {
        [frame(0, 40), frame(1, MAX_FRAME_PURGES), frame(2, 33)]
    }

    fn parity() -> (Parity, Vec<u8>) {
        let (mut parity, mut payloads) = (Parity::default(), Vec::new());
        for frame in &sent() {
            parity.add(frame, &mut payloads);
        }
        (parity, payloads)
    }

    fn rebuild(held: &[Frame]) -> Option<Frame> {
        let (parity, payloads) = parity();
        parity.rebuild(&payloads, |stream, position| {
            held.iter().find(|it| (it.stream, it.position) == (stream, position))
        })
    }

    #[test]
    fn any_one_frame_is_rebuilt_but_not_two() {
        for lost in 0..PARITY_FRAMES {
            let mut held = sent().to_vec();
            let lost = held.remove(lost);
            assert_eq!(rebuild(&held), Some(lost));
            assert_eq!(rebuild(&held[1..]), None);
        }
        assert_eq!(rebuild(&sent()), None);
    }

    #[test]
    fn nothing_is_rebuilt_from_a_frame_that_differs_from_the_senders() {
        let [first, second, _] = sent();
        assert_eq!(rebuild(&[Frame { payload: frame(9, 40).payload, ..first }, second]), None);
    }

    #[test]
    fn it_fits_a_datagram() {
        let (parity, payloads) = parity();
        let mut outbox = Outbox::new((std::net::Ipv6Addr::LOCALHOST, u16::MAX).into());
        outbox.network = crate::NetworkId(1);
        assert!(outbox.encode(&Body::Parity(parity), &payloads).len() <= MAX_WHOLE_BYTES);
    }
}
