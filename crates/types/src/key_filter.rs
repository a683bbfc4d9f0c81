use crate::{Fingerprint, Time};

/// At most one key in thirty that is not in the set then passes for one that is.
const LEAST_BITS_PER_KEY: usize = 8;
/// A filter with more keys than this has so few bits for each that most others pass.
const MOST_KEYS: usize = 4 * KeyFilter::MAX_BYTES;

/// A Bloom filter of fingerprints. Each sets four bits of one word, so a look costs one read of memory.
/// The number of words is a power of two.
///
/// Nodes send these to each other, so the choice of bits is part of the wire format. It rests on a fingerprint's
/// top [`KeyFilter::FINGERPRINT_BITS`] alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyFilter(Vec<[u8; 8]>);

impl KeyFilter {
    pub const MAX_BYTES: usize = 2 << 20;
    /// The gate in shared memory keeps no more of a key.
    pub const FINGERPRINT_BITS: u32 = 44;

    /// An empty filter of a size that suits so many keys, unless none does.
    pub fn sized_for(keys: usize) -> Option<Self> {
        let words = || (keys * LEAST_BITS_PER_KEY / 64).next_power_of_two().min(Self::MAX_BYTES / 8);
        (keys <= MOST_KEYS).then(|| Self(vec![[0; 8]; words()]))
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (words, rest) = bytes.as_chunks();
        (rest.is_empty() && words.len().is_power_of_two() && bytes.len() <= Self::MAX_BYTES)
            .then(|| Self(words.to_vec()))
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    #[inline]
    pub fn insert(&mut self, key: Fingerprint) {
        let (word, bits) = self.place(key);
        self.0[word] = (u64::from_le_bytes(self.0[word]) | bits).to_le_bytes();
    }

    #[inline]
    pub fn may_contain(&self, key: Fingerprint) -> bool {
        let (word, bits) = self.place(key);
        u64::from_le_bytes(self.0[word]) & bits == bits
    }

    #[inline]
    fn place(&self, key: Fingerprint) -> (usize, u64) {
        let (word, bits) = place(key, self.0.len());
        (word, bits.iter().fold(0, |all, bit| all | 1 << bit))
    }
}

/// A key's word among so many, and its bits in that word.
#[inline]
fn place(key: Fingerprint, words: usize) -> (usize, [usize; 4]) {
    let top = key.to_bits() >> (64 - KeyFilter::FINGERPRINT_BITS);
    let word = (top * words as u64) >> KeyFilter::FINGERPRINT_BITS;
    (word as usize, [0, 6, 12, 18].map(|shift| (top >> shift & 63) as usize))
}

/// Eight filters, bit-sliced: each bit of a word is a byte here, with a bit for each filter's *lane*. So a look in all
/// eight reads one cache line. A smaller filter's words are repeated to fill the rows of the largest.
#[derive(Default)]
pub struct FilterBank(Vec<Row>);

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Row([u8; 64]);

impl FilterBank {
    pub const LANES: u8 = 8;

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Replaces the filter in that lane.
    pub fn set(&mut self, lane: u8, KeyFilter(words): &KeyFilter) {
        if self.0.len() < words.len() {
            let old = |row: usize| self.0.get(row * self.0.len() / words.len()).copied();
            self.0 = (0..words.len()).map(|row| old(row).unwrap_or(Row([0; 64]))).collect();
        }
        let spread: [u64; 256] =
            std::array::from_fn(|byte| (0..8).map(|bit| (byte as u64 >> bit & 1) << (8 * bit) << lane).sum());
        let repeats = self.0.len() / words.len();
        for (rows, word) in self.0.chunks_mut(repeats).zip(words) {
            for Row(row) in rows {
                for (bits, &byte) in row.as_chunks_mut().0.iter_mut().zip(word) {
                    let others = u64::from_le_bytes(*bits) & !spread[255];
                    *bits = (others | spread[usize::from(byte)]).to_le_bytes();
                }
            }
        }
    }

    /// A bit for each lane whose filter may contain the key. A bank that has no filter yet passes every key.
    #[inline]
    pub fn lanes_with(&self, key: Fingerprint) -> u8 {
        let (row, bits) = place(key, self.0.len());
        self.0.get(row).map_or(u8::MAX, |Row(row)| bits.iter().fold(u8::MAX, |lanes, &bit| lanes & row[bit]))
    }
}

/// The keys that a cache's copies carried at some moment. A purge of any other key can be left out for good, if
/// it was issued before `complete_before`.
#[derive(Clone, Debug)]
pub struct HeldKeys {
    pub filter: KeyFilter,
    /// A fetch that began from here on may yet bring other keys, since it learns its tags from the reply.
    pub complete_before: Time,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u64) -> Fingerprint {
        let mixed = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Fingerprint::from_hash((mixed ^ mixed >> 29).wrapping_mul(0xc2b2_ae3d_27d4_eb4f))
    }

    #[test]
    fn it_passes_each_of_a_million_keys_and_few_others() {
        let mut filter = KeyFilter::sized_for(1_000_000).unwrap();
        (0..1_000_000).for_each(|number| filter.insert(key(number)));
        let filter = KeyFilter::from_bytes(filter.as_bytes()).unwrap();
        assert!((0..1_000_000).all(|number| filter.may_contain(key(number))));
        let others = (1_000_000..2_000_000).filter(|&number| filter.may_contain(key(number))).count();
        assert!(others < 33_000, "{others}");
    }

    #[test]
    fn a_bank_answers_as_its_filters_do_whatever_their_sizes_and_order() {
        let (mut bank, mut filters) = (FilterBank::default(), std::collections::BTreeMap::new());
        assert_eq!(bank.lanes_with(key(0)), u8::MAX);
        for (lane, keys) in [(3, 100), (0, 5000), (7, 1), (3, 700), (5, 20_000), (0, 0)] {
            let mut filter = KeyFilter::sized_for(keys as usize).unwrap();
            (keys..2 * keys).for_each(|number| filter.insert(key(number)));
            bank.set(lane, &filter);
            filters.insert(lane, filter);
            for key in (0..50_000).map(key) {
                let lanes = filters.iter().map(|(lane, filter)| u8::from(filter.may_contain(key)) << lane);
                assert_eq!(bank.lanes_with(key), lanes.sum());
            }
        }
    }

    #[test]
    fn the_choice_of_bits_never_changes() {
        let mut filter = KeyFilter::sized_for(16).unwrap();
        filter.insert(Fingerprint::from_hash(1 << 63 | (1 | 9 << 6 | 18 << 12 | 63 << 18) << 20 | 0xfffff));
        assert_eq!(filter.as_bytes(), [0, 0, 0, 0, 0, 0, 0, 0, 2, 2, 4, 0, 0, 0, 0, 128]);
    }

    #[test]
    fn its_size_is_bounded() {
        assert_eq!(KeyFilter::sized_for(MOST_KEYS).unwrap().as_bytes().len(), KeyFilter::MAX_BYTES);
        assert_eq!(KeyFilter::sized_for(MOST_KEYS + 1), None);
        for length in [0, 9, 24, KeyFilter::MAX_BYTES + 8] {
            assert_eq!(KeyFilter::from_bytes(&vec![0; length]), None);
        }
    }
}
