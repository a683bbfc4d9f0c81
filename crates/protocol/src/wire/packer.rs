//! Puts frames into datagrams.

use std::net::SocketAddr;

use super::envelope::append;
use super::frames::{Bases, PADDING};
use crate::datagram::{MAX_WHOLE_BYTES, Network, PATIENT_MARK};
use crate::frame::Frame;

/// Fills few datagrams with frames, by putting each into the first that has room.
pub(crate) struct FramePacker<'a, N: Network> {
    header: &'a [u8],
    /// There is always one, which may hold no frame.
    datagrams: Vec<Datagram>,
    is_patient: bool,
    to: &'a [SocketAddr],
    network: &'a mut N,
}

struct Datagram {
    bytes: Vec<u8>,
    bases: Bases,
}

impl Datagram {
    fn new(header: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(2 * MAX_WHOLE_BYTES);
        bytes.extend_from_slice(header);
        Self { bytes, bases: Bases::default() }
    }

    fn add(&mut self, frame: &Frame, is_repeat: bool, limit: usize) -> bool {
        let before = self.bytes.len();
        if before + frame.payload.len() <= limit {
            append(&self.bases.entry(frame.borrowed(), is_repeat), &mut self.bytes);
            if self.bytes.len() <= limit {
                self.bases.advance(frame.borrowed());
                return true;
            }
            self.bytes.truncate(before);
        }
        false
    }
}

impl<'a, N: Network> FramePacker<'a, N> {
    pub(super) fn new(header: &'a [u8], to: &'a [SocketAddr], network: &'a mut N) -> Self {
        Self { header, datagrams: vec![Datagram::new(header)], is_patient: false, to, network }
    }

    /// A frame too large for any datagram gets a message of its own.
    pub fn add(&mut self, frame: &Frame) {
        if !self.add_if_room(frame, false) {
            let mut datagram = Datagram::new(self.header);
            datagram.add(frame, false, usize::MAX);
            self.datagrams.push(datagram);
        }
    }

    /// Adds a frame that has been sent before, but only if that takes no further datagram.
    pub fn offer(&mut self, frame: &Frame) -> bool {
        self.add_if_room(frame, true)
    }

    fn add_if_room(&mut self, frame: &Frame, is_repeat: bool) -> bool {
        self.datagrams.iter_mut().any(|datagram| datagram.add(frame, is_repeat, MAX_WHOLE_BYTES))
    }

    /// Lets its datagrams wait for the receivers' next beat.
    pub fn mark_patient(&mut self) {
        self.is_patient = true;
    }

    /// Pads all datagrams but the shortest to one size. They then cross both network stacks in one piece, and wake
    /// the receiver once.
    pub fn form_train(&mut self) {
        let size = |datagram: &Datagram| datagram.bytes.len();
        let shortest = (0..self.datagrams.len()).min_by_key(|&at| size(&self.datagrams[at]));
        let last = self.datagrams.remove(shortest.expect("there is always a datagram"));
        let longest = self.datagrams.iter().map(size).max().unwrap_or(0).min(MAX_WHOLE_BYTES);
        for datagram in self.datagrams.iter_mut().filter(|it| size(it) < longest) {
            datagram.bytes.resize(longest, PADDING);
        }
        self.datagrams.push(last);
    }

    pub fn total_bytes(&self) -> usize {
        self.datagrams.iter().map(|datagram| datagram.bytes.len()).sum()
    }

    /// Returns how many bytes each receiver was sent.
    pub fn finish(mut self) -> usize {
        self.datagrams.retain(|datagram| datagram.bytes.len() > self.header.len());
        for datagram in &mut self.datagrams {
            if self.is_patient {
                datagram.bytes[0] = PATIENT_MARK;
            }
            self.network.send(self.to, &datagram.bytes);
        }
        self.total_bytes()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;
    use crate::frame::TRAILER_BYTES;
    use crate::frame::{MAX_FRAME_PURGES, MAX_STORED_FRAME_PURGES};
    use crate::position::Position;
    use crate::wire::{Body, Message, Outbox, pushed_frames};

    impl Network for Vec<usize> {
        fn send(&mut self, _: &[SocketAddr], message: &[u8]) {
            self.push(message.len());
        }
    }

    impl Network for Vec<Vec<u8>> {
        fn send(&mut self, _: &[SocketAddr], message: &[u8]) {
            self.push(message.to_vec());
        }
    }

    #[test]
    fn frames_in_any_order_are_read_back_and_small_ones_take_few_bytes() {
        let address = (Ipv6Addr::LOCALHOST, 1).into();
        let frame = |number: u64| {
            let (position, stamp_us) = (Position((9 << 40) + (number ^ 5)), (1 << 45) + 900 * (number ^ 5));
            let skipped = u64::from(number == 7);
            Frame { stream: number as u8 % 3, position, skipped, stamp_us, payload: [1; 8].into() }
        };
        let (mut outbox, to, mut sent) = (Outbox::new(address), [address], Vec::<Vec<u8>>::new());
        let mut packer = outbox.pack(&to, &Body::Repair, &mut sent);
        (0..200).map(frame).for_each(|frame| packer.add(&frame));
        assert!(packer.finish() < 200 * 16);
        let tails = sent.iter().map(|message| Message::decode(message, 3).unwrap().0.tail);
        let read = tails.flat_map(|tail| pushed_frames(tail, 3)).map(Option::unwrap);
        assert!(read.map(|pushed| pushed.frame.owned()).eq((0..200).map(frame)));
    }

    #[test]
    fn a_new_frame_always_fits_a_datagram_and_a_larger_one_is_sent_alone() {
        let (address, position) = ((Ipv6Addr::LOCALHOST, u16::MAX).into(), Position(u64::MAX));
        let (mut outbox, to, mut sizes) = (Outbox::new(address), [address], Vec::<usize>::new());
        outbox.network = crate::NetworkId(1);
        let mut packer = outbox.pack(&to, &Body::Push { next_ms: 9 }, &mut sizes);
        for purges in [MAX_FRAME_PURGES, MAX_STORED_FRAME_PURGES, 1, MAX_FRAME_PURGES] {
            let payload = vec![0; 8 * purges + TRAILER_BYTES].into();
            packer.add(&Frame { stream: 12, position, skipped: 0, stamp_us: u64::MAX, payload });
        }
        packer.finish();
        assert_eq!(
            sizes.iter().map(|&size| size <= MAX_WHOLE_BYTES).collect::<Vec<_>>(),
            [true, false, true]
        );
    }

    #[test]
    fn a_train_has_datagrams_of_one_size_and_a_shorter_last() {
        let address = (Ipv6Addr::LOCALHOST, 1).into();
        let frames = Vec::from_iter((1..).zip([90, 80, 40, 100, 5, 20, 85]).map(|(number, purges)| {
            let payload = vec![PADDING; 8 * purges + TRAILER_BYTES].into();
            Frame { stream: 0, position: Position(2 * number), skipped: 0, stamp_us: number, payload }
        }));
        let (mut outbox, to, mut sent) = (Outbox::new(address), [address], Vec::<Vec<u8>>::new());
        let mut packer = outbox.pack(&to, &Body::Repair, &mut sent);
        frames.iter().for_each(|frame| packer.add(frame));
        packer.form_train();
        packer.finish();
        let [first, second, third, last] = Vec::from_iter(sent.iter().map(Vec::len))[..] else { panic!() };
        assert!(first == second && second == third && last < first);
        let tails = sent.iter().map(|message| Message::decode(message, 1).unwrap().0.tail);
        let mut read =
            Vec::from_iter(tails.flat_map(|tail| pushed_frames(tail, 1)).map(|it| it.unwrap().frame.owned()));
        read.sort_by_key(|frame| frame.position);
        assert_eq!(read, frames);
    }
}
