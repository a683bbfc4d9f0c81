use crate::{Fingerprint, Purge, Time};

/// About one key in fifty that is not in the set then passes for one that is.
const BITS_PER_KEY: usize = 10;
/// A filter with more keys than this has so few bits for each that most others pass.
const MOST_KEYS: usize = 4 * KeyFilter::MAX_BYTES;

/// A Bloom filter of fingerprints. Each sets four bits of one word, so a look costs one read of memory.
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
        let words = || (keys * BITS_PER_KEY / 64 + 1).min(Self::MAX_BYTES / 8);
        (keys <= MOST_KEYS).then(|| Self(vec![[0; 8]; words()]))
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (words, rest) = bytes.as_chunks();
        (rest.is_empty() && (1..=Self::MAX_BYTES).contains(&bytes.len())).then(|| Self(words.to_vec()))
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

    /// Copies the packed purges that pass to `passed`, which has room for all, and returns them.
    pub fn sift<'a>(&self, purges: &[u8], passed: &'a mut [[u8; Purge::BYTES]]) -> &'a [u8] {
        let purges = purges.as_chunks().0;
        let place = |bytes| self.place(Purge::from_bytes(bytes).fingerprint());
        // All the words are read first, while the waits for memory can overlap.
        passed.iter_mut().zip(purges).for_each(|(word, &bytes)| *word = self.0[place(bytes).0]);
        let mut count = 0;
        for (index, &bytes) in purges.iter().enumerate() {
            let bits = place(bytes).1;
            if u64::from_le_bytes(passed[index]) & bits == bits {
                passed[count] = bytes;
                count += 1;
            }
        }
        passed[..count].as_flattened()
    }

    #[inline]
    fn place(&self, key: Fingerprint) -> (usize, u64) {
        let top = key.to_bits() >> (64 - Self::FINGERPRINT_BITS);
        let bits = 1 << (top & 63) | 1 << (top >> 6 & 63) | 1 << (top >> 12 & 63) | 1 << (top >> 18 & 63);
        (((top * self.0.len() as u64) >> Self::FINGERPRINT_BITS) as usize, bits)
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
        assert!(others < 20_000, "{others}");
    }

    #[test]
    fn the_choice_of_bits_never_changes() {
        let mut filter = KeyFilter::sized_for(7).unwrap();
        filter.insert(Fingerprint::from_hash(1 << 63 | (1 | 9 << 6 | 18 << 12 | 63 << 18) << 20 | 0xfffff));
        assert_eq!(filter.as_bytes(), [0, 0, 0, 0, 0, 0, 0, 0, 2, 2, 4, 0, 0, 0, 0, 128]);
    }

    #[test]
    fn its_size_is_bounded() {
        assert_eq!(KeyFilter::sized_for(MOST_KEYS).unwrap().as_bytes().len(), KeyFilter::MAX_BYTES);
        assert_eq!(KeyFilter::sized_for(MOST_KEYS + 1), None);
        for length in [0, 9, KeyFilter::MAX_BYTES + 8] {
            assert_eq!(KeyFilter::from_bytes(&vec![0; length]), None);
        }
    }
}
