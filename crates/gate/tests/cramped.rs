//! A ledger that can get no second volume, as when the gate's tmpfs is full.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use larkspur_gate::Quota;
use larkspur_gate::raw::{Arena, PARTS, Tables};
use larkspur_types::{Fingerprint, Purge, Time};

struct Scarce {
    parts: [OnceLock<&'static [AtomicU64]>; PARTS],
    is_full: OnceLock<()>,
}

impl Arena for Scarce {
    fn part(&self, number: usize) -> &[AtomicU64] {
        self.parts[number].get().copied().unwrap_or_default()
    }

    fn open(&self, number: usize, words: usize) -> bool {
        if self.is_full.get().is_none() {
            self.parts[number].get_or_init(|| {
                let all: &[_] = Vec::from_iter((0..words + 8).map(|_| AtomicU64::new(0))).leak();
                &all[all.as_ptr().align_offset(64)..][..words]
            });
        }
        self.parts[number].get().is_some()
    }
}

#[test]
fn the_only_volume_is_emptied_before_it_clogs_and_no_purge_is_forgotten() {
    let arena = Arc::new(Scarce { parts: [const { OnceLock::new() }; PARTS], is_full: OnceLock::new() });
    let tables = Tables::new(arena.clone()).unwrap();
    tables.set_quota(Quota { index_bytes: 1 << 20, ledger_bytes: 1 << 20 });
    assert!(tables.open_ledger());
    arena.is_full.set(()).unwrap();
    let key = |number: u64| Fingerprint::from_hash(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    for (number, date) in (1..30_000).map(|number| (number, Time::from_nanos(number))) {
        tables.record(&[Purge::new(key(number), false)], date, date);
    }
    let [volume] = tables.volumes()[..] else { panic!("there is room for one") };
    assert!(volume.words.iter().filter(|word| word.load(Relaxed) == 0).count() > volume.words.len() / 10);
    assert!((1..30_000).all(|it| tables.unindexed(key(it), Time::ZERO).last() > Time::from_nanos(it)));
}
