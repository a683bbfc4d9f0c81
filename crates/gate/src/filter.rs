//! A Bloom filter in front of each of the index's tables.
//!
//! Nearly every purge names a key that no copy carries. A look in a large hash table waits for memory and then branches,
//! so few such waits overlap. A look here reads one word and does not branch. `journal/catch-up-as-a-download.md` has the gain.

use larkspur_types::Fingerprint;

/// A full filter lets about one key in fifty through.
const KEYS_IN_A_WORD: usize = 6;

pub(crate) struct Filter {
    words: Box<[u64]>,
    /// How many more keys it takes. Those that have gone stay in it until it is made again.
    room: usize,
}

impl Filter {
    /// With room for half as many again.
    pub fn of(keys: impl ExactSizeIterator<Item = Fingerprint>) -> Self {
        let words = 1 + keys.len() * 3 / 2 / KEYS_IN_A_WORD;
        let mut filter = Self { words: vec![0; words].into(), room: words * KEYS_IN_A_WORD };
        for key in keys {
            filter.insert(key);
        }
        filter
    }

    pub fn is_full(&self) -> bool {
        self.room == 0
    }

    pub fn insert(&mut self, key: Fingerprint) {
        self.words[self.place(key)] |= bits(key);
        self.room -= 1;
    }

    /// The one that says whether it may contain the key.
    #[inline]
    pub fn word(&self, key: Fingerprint) -> u64 {
        self.words[self.place(key)]
    }

    #[inline]
    pub fn admits(word: u64, key: Fingerprint) -> bool {
        word & bits(key) == bits(key)
    }

    #[inline]
    fn place(&self, key: Fingerprint) -> usize {
        (((key.to_bits() >> 32) * self.words.len() as u64) >> 32) as usize
    }
}

/// A fingerprint is a hash already. Its lowest nine bits have chosen the table.
#[inline]
fn bits(key: Fingerprint) -> u64 {
    let hash = key.to_bits();
    1 << (hash >> 9 & 63) | 1 << (hash >> 15 & 63) | 1 << (hash >> 21 & 63)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_one_passes_all_its_keys_and_few_others() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut key = || Fingerprint::from_hash(random.u64(..));
        let mut keys = Vec::from_iter((0..4000).map(|_| key()));
        let mut filter = Filter::of(keys.iter().copied());
        while !filter.is_full() {
            keys.push(key());
            filter.insert(keys[keys.len() - 1]);
        }
        let may_contain = |key| Filter::admits(filter.word(key), key);
        assert!(keys.len() >= 6000 && keys.iter().all(|&key| may_contain(key)));
        assert!((0..10_000).filter(|_| may_contain(key())).count() < 300);
    }
}
