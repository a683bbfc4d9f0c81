//! Counters for each publisher. All are counted, but only the busiest are exported, so the number of series is bounded.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use rustc_hash::FxHashMap;

const MAX_EXPORTED: usize = 100;
const SHARDS: usize = 32;

/// `N` counters for each publisher. Clones share them.
#[derive(Clone)]
pub struct PerPublisher<const N: usize>(Arc<CounterTable<N>>);

struct CounterTable<const N: usize> {
    /// Each with its help.
    names: [(&'static str, &'static str); N],
    /// What each thread has counted since the last export. So threads do not contend for a busy publisher.
    shards: [CounterShard<N>; SHARDS],
    /// With a measure of recent activity, which halves at each export.
    totals: Mutex<FxHashMap<String, ([u64; N], f64)>>,
}

#[derive(Default)]
#[repr(align(64))]
struct CounterShard<const N: usize>(Mutex<FxHashMap<String, [u64; N]>>);

impl<const N: usize> PerPublisher<N> {
    pub fn new(names: [(&'static str, &'static str); N]) -> Self {
        Self(Arc::new(CounterTable { names, shards: Default::default(), totals: Mutex::default() }))
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(self.clone()));
    }

    /// `publisher` must be from the table, so that no stranger can add one.
    pub fn add(&self, publisher: &str, amounts: [u64; N]) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static SHARD: usize = THREADS.fetch_add(1, Ordering::Relaxed) % SHARDS);
        let mut shard = self.0.shards[SHARD.with(|&shard| shard)].0.lock();
        match shard.get_mut(publisher) {
            Some(counts) => sum(counts, amounts),
            None => _ = shard.insert(publisher.into(), amounts),
        }
    }

    fn busiest(&self) -> Vec<(String, [u64; N])> {
        let mut totals = self.0.totals.lock();
        totals.values_mut().for_each(|(_, activity)| *activity /= 2.0);
        for shard in &self.0.shards {
            let counted = std::mem::take(&mut *shard.0.lock());
            for (publisher, amounts) in counted {
                let (counts, activity) = totals.entry(publisher).or_insert(([0; N], 0.0));
                sum(counts, amounts);
                *activity += amounts.iter().sum::<u64>() as f64;
            }
        }
        let mut all: Vec<_> = totals.iter().collect();
        all.sort_unstable_by(|(one, (_, busy)), (other, (_, busier))| {
            busier.total_cmp(busy).then(one.cmp(other))
        });
        all.into_iter()
            .take(MAX_EXPORTED)
            .map(|(publisher, (counts, _))| (publisher.clone(), *counts))
            .collect()
    }
}

fn sum<const N: usize>(counts: &mut [u64; N], amounts: [u64; N]) {
    counts.iter_mut().zip(amounts).for_each(|(count, amount)| *count += amount);
}

impl<const N: usize> fmt::Debug for PerPublisher<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PerPublisher")
    }
}

impl<const N: usize> Collector for PerPublisher<N> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let busiest = self.busiest();
        for (index, (name, help)) in self.0.names.iter().enumerate().filter(|_| !busiest.is_empty()) {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (publisher, counts) in &busiest {
                let labels = [("publisher", publisher.as_str())];
                metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&counts[index], None)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_publisher_that_becomes_busy_displaces_a_quiet_one_and_shows_its_whole_count() {
        let counters = PerPublisher::new([("reads", "Reads")]);
        (0..1_000).for_each(|number| counters.add(&format!("p{number}"), [1 + number]));
        let first = counters.busiest();
        assert_eq!((first.len(), &first[0]), (MAX_EXPORTED, &("p999".into(), [1_000])));
        counters.add("p0", [600]);
        let second = counters.busiest();
        assert_eq!((second.len(), &second[0]), (MAX_EXPORTED, &("p0".into(), [601])));
    }
}
