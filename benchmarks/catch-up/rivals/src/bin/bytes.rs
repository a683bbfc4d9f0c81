//! What an edge with a million keys must exchange to learn of 12 million purges, 1% of whose keys it holds.

use std::collections::HashSet;

use larkspur_types::{Fingerprint, KeyFilter};

const PURGES: usize = 12_000_000;
const KEYS: usize = 1_000_000;
const FRAME: usize = 80;
const CHUNK: usize = 256 * FRAME;
const FRAME_HEADER_BYTES: usize = 15;

/// The bytes for the top `bits` of each, sorted in groups, with the differences in the best Rice code.
fn rice_bytes(values: &[u64], group: usize, bits: u32) -> usize {
    let group_bits = |group: &[u64]| {
        let mut sorted = Vec::from_iter(group.iter().map(|value| value >> (64 - bits)));
        sorted.sort_unstable();
        let gaps = || sorted.iter().scan(0, |last, &value| Some(value - std::mem::replace(last, value)));
        let mean = bits - group.len().ilog2();
        (mean - 2..=mean)
            .map(|low| gaps().map(|gap| (gap >> low) as usize + 1 + low as usize).sum::<usize>())
            .min()
    };
    values.chunks(group).filter_map(group_bits).sum::<usize>() / 8
}

fn main() {
    let mut random = fastrand::Rng::with_seed(1);
    let purges = Vec::from_iter((0..PURGES).map(|_| random.u64(..)));
    let keys = Vec::from_iter(
        purges.iter().copied().step_by(100).chain(std::iter::repeat_with(|| random.u64(..))).take(KEYS),
    );
    let show = |name: &str, bytes: usize| println!("{name}: {:.1} MB", bytes as f64 / 1e6);
    let headers = PURGES / FRAME * FRAME_HEADER_BYTES;
    show("whole frames", 8 * PURGES + headers);
    show("sorted in each frame", rice_bytes(&purges, FRAME, 64) + headers);
    show("sorted in each chunk, with one date for it", rice_bytes(&purges, CHUNK, 64));
    show("all sorted, with no dates", rice_bytes(&purges, PURGES, 64));
    for bits in [24, 26, 28] {
        let held: HashSet<_> = keys.iter().map(|key| key >> (64 - bits)).collect();
        let matches = purges.iter().filter(|&purge| held.contains(&(purge >> (64 - bits)))).count();
        // A match is asked for by its place in the chunk, and answered with the purge and its date.
        show(
            &format!("{bits}-bit prefixes in each chunk, then {matches} checks"),
            rice_bytes(&purges, CHUNK, bits) + matches * 12,
        );
    }
    show("the edge sends its keys, sorted", rice_bytes(&keys, KEYS, 64) + PURGES / 100 * 10);
    let mut filter = KeyFilter::sized_for(KEYS).unwrap();
    keys.iter().for_each(|&key| filter.insert(Fingerprint::from_hash(key)));
    let passed = purges
        .chunks(FRAME)
        .map(|frame| frame.iter().filter(|&&it| filter.may_contain(Fingerprint::from_hash(it))).count());
    let sifted: usize = passed.filter(|&count| count > 0).map(|count| 8 * count + FRAME_HEADER_BYTES).sum();
    show("the edge sends a filter of its keys", filter.as_bytes().len() + sifted);
}
