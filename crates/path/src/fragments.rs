//! Cuts a message into fragments of one size, and puts it together again.
//!
//! One more fragment holds the parity of the others, so any one may be lost. Without it, a message in three
//! fragments would meet nearly three times the path's loss.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The longest message that is carried at all.
pub const MAX_MESSAGE_BYTES: usize = 8192;
/// The mark, the kind of packet and a [`Fragment`].
const HEADER_BYTES: usize = 14;
/// So many of the latest messages may be in pieces at once, which bounds the memory to 3 MiB.
pub(super) const MAX_OPEN: usize = 256;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Fragment {
    #[serde(with = "postcard::fixint::le")]
    message: u64,
    length: u16,
    /// How many fragments hold the message itself. The parity has this as its index.
    count: u8,
    index: u8,
}

/// Each fragment takes at most `limit` bytes with its header.
pub(super) fn split(id: u64, message: &[u8], limit: usize, mut emit: impl FnMut(Fragment, &[u8])) {
    let count = message.len().div_ceil(limit - HEADER_BYTES);
    let size = message.len().div_ceil(count);
    let fragment = |index| Fragment {
        message: id,
        length: message.len() as u16,
        count: count as u8,
        index: index as u8,
    };
    let mut padded = message.to_vec();
    padded.resize(count * size, 0);
    padded.chunks(size).enumerate().for_each(|(index, bytes)| emit(fragment(index), bytes));
    emit(fragment(count), &parity(&padded, size));
}

fn parity(fragments: &[u8], size: usize) -> Vec<u8> {
    let mut sum = vec![0; size];
    for fragment in fragments.chunks(size) {
        sum.iter_mut().zip(fragment).for_each(|(sum, byte)| *sum ^= byte);
    }
    sum
}

struct PartialMessage {
    length: u16,
    count: u8,
    /// A bit for each fragment.
    received: u32,
    /// Room for every fragment, the parity last. It is empty once the message has been delivered.
    bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Reassembly {
    open: FxHashMap<u64, PartialMessage>,
    oldest_first: VecDeque<u64>,
}

impl Reassembly {
    /// Returns the message if this fragment completes it.
    pub fn add(
        &mut self,
        Fragment { message, length, count, index }: Fragment,
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        let size = bytes.len();
        let is_plausible = (2..u32::BITS).contains(&count.into())
            && index <= count
            && (1..=MAX_MESSAGE_BYTES).contains(&length.into())
            && size == usize::from(length.div_ceil(count.into()));
        if !is_plausible {
            return None;
        }
        if self.open.len() == MAX_OPEN && !self.open.contains_key(&message) {
            self.open.remove(&self.oldest_first.pop_front()?);
        }
        let partial = self.open.entry(message).or_insert_with(|| {
            self.oldest_first.push_back(message);
            PartialMessage { length, count, received: 0, bytes: vec![0; (usize::from(count) + 1) * size] }
        });
        if partial.bytes.is_empty() || (partial.length, partial.count) != (length, count) {
            return None;
        }
        partial.bytes[usize::from(index) * size..][..size].copy_from_slice(bytes);
        partial.received |= 1 << index;
        if partial.received.count_ones() < count.into() {
            return None;
        }
        let mut whole = std::mem::take(&mut partial.bytes);
        let missing = partial.received.trailing_ones() as usize;
        if missing < count.into() {
            let restored = parity(&whole, size);
            whole[missing * size..][..size].copy_from_slice(&restored);
        }
        whole.truncate(length.into());
        Some(whole)
    }
}
