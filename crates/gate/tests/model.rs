//! The gate against a model that remembers every purge for ever.

use std::time::Duration;

use larkspur_gate::{Delivery, Doubt, Fetch, Gate, GateUsage, Stamp, Verdict, WaitingReader};
use larkspur_types::{Fingerprint, Purge, STALENESS_BOUND, Time, lease_term};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

#[derive(Clone, Debug)]
enum Step {
    Apply { purges: Vec<(u64, bool)>, age_ms: u64, unrelated: u64 },
    Begin(u64),
    Finish(Index, Vec<u64>),
    Abandon(Index),
    Evict(Index),
    Confirm { age_ms: u64 },
    Arrive,
    InvalidateAll,
}

fn step() -> impl Strategy<Value = (u64, Step)> {
    let age_ms = || prop_oneof![Just(0), 0..4u64, 0..12_000u64];
    let step = prop_oneof![
        12 => (vec((0..12u64, any::<bool>()), 0..3), age_ms(), prop_oneof![Just(0), 0..1500u64])
            .prop_map(|(purges, age_ms, unrelated)| Step::Apply { purges, age_ms, unrelated }),
        12 => (0..12u64).prop_map(Step::Begin),
        12 => (any::<Index>(), vec(0..12u64, 0..3)).prop_map(|(which, tags)| Step::Finish(which, tags)),
        2 => any::<Index>().prop_map(Step::Abandon),
        5 => any::<Index>().prop_map(Step::Evict),
        3 => age_ms().prop_map(|age_ms| Step::Confirm { age_ms }),
        4 => Just(Step::Arrive),
        1 => Just(Step::InvalidateAll),
    ];
    (prop_oneof![1..3u64, 1..2000u64], step)
}

/// Neighbouring numbers share a table and a bucket, so that collisions are exercised.
fn key(number: u64) -> Fingerprint {
    // The fingerprint zero is that of `Purge::SWEEP`.
    Fingerprint::from_hash((number + 1) << 32 | (number & !1))
}

#[derive(Default)]
struct Model {
    purges: Vec<(u64, bool, Time)>,
    invalidated: Time,
    confirmed_until: Time,
}

impl Model {
    fn verdict(&self, began: Time, keys: &[u64], now: Time) -> Verdict {
        let purged = |wanted| {
            self.purges
                .iter()
                .any(|&(key, soft, time)| soft == wanted && time >= began && keys.contains(&key))
        };
        match () {
            () if began < self.invalidated || purged(false) => Verdict::Refetch,
            () if purged(true) => Verdict::Revalidate(Doubt::SoftPurged),
            () if now >= self.confirmed_until => Verdict::Revalidate(Doubt::Unconfirmed),
            () => Verdict::Serve,
        }
    }
}

fn take<T>(items: &mut Vec<T>, which: Index) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(which.index(items.len())))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn the_gate_agrees_with_the_model(steps in vec(step(), 0..80)) {
        let (gate, mut model) = (Gate::new(), Model::default());
        let mut now = Time::ZERO + Duration::from_secs(60);
        let mut fetches: Vec<(Fetch, u64)> = Vec::new();
        let mut copies: Vec<(Stamp, Vec<u64>)> = Vec::new();
        let mut readers: Vec<(WaitingReader, Time, bool)> = Vec::new();
        for (pause_ms, step) in steps {
            now = now + Duration::from_millis(pause_ms);
            match step {
                Step::Apply { purges, age_ms, unrelated } => {
                    let issued_by = now - Duration::from_millis(age_ms);
                    let all = (100..100 + unrelated).map(|number| (number, false)).chain(purges.clone());
                    gate.apply(all.map(|(number, soft)| Purge::new(key(number), soft)), issued_by);
                    model.purges.extend(purges.into_iter().map(|(number, soft)| (number, soft, issued_by)));
                }
                Step::Begin(url) => fetches.push((gate.begin_fetch(now, [key(url)]), url)),
                Step::Finish(which, tags) => copies.extend(take(&mut fetches, which).map(|(fetch, url)| {
                    (fetch.finish(tags.iter().copied().map(key), None), [tags, vec![url]].concat())
                })),
                Step::Abandon(which) => drop(take(&mut fetches, which)),
                Step::Evict(which) => drop(take(&mut copies, which)),
                Step::Confirm { age_ms } => {
                    let as_of = now - Duration::from_millis(age_ms);
                    gate.confirm(as_of);
                    model.confirmed_until = model.confirmed_until.max(as_of + lease_term(STALENESS_BOUND));
                }
                Step::Arrive => readers.push((gate.reader(now), now, now < model.confirmed_until)),
                Step::InvalidateAll => {
                    gate.invalidate_all();
                    model.invalidated = now;
                }
            }
            for (stamp, keys) in &copies {
                prop_assert_eq!(stamp.check(now), model.verdict(stamp.began(), keys, now));
                let is_clean = matches!(stamp.check(now), Verdict::Serve | Verdict::Revalidate(Doubt::Unconfirmed));
                prop_assert_eq!(stamp.may_store(), is_clean);
                for &(mut reader, arrived, was_confirmed) in &readers {
                    let came_first = arrived < stamp.began();
                    let at_once = is_clean && (was_confirmed || came_first);
                    prop_assert_eq!(reader.offer(stamp) == Delivery::Deliver, at_once);
                    prop_assert_eq!(reader.offer(stamp) == Delivery::Deliver, at_once || came_first);
                }
            }
        }
        drop((fetches, copies));
        prop_assert_eq!(gate.usage(), GateUsage::default());
    }
}
