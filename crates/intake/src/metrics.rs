//! What the publishers' port has done. The protocol's own figures are exported by the node.

use std::time::Duration;

use larkspur_history::HistoryReach;
use larkspur_log::Stats;
use larkspur_service::PerPublisher;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::admission::Admission;
use crate::failure::ApiError;

pub struct IntakeMetrics {
    pub connections: Gauge,
    pub requests_slowed: Counter,
    purges_saved: Counter,
    refusals: Family<[(&'static str, &'static str); 1], Counter>,
    save_seconds: Histogram,
    pub receipt_seconds: Histogram,
    waiters: Gauge,
    fair_share: Gauge,
    allowance: Gauge,
    log_bytes: Gauge,
    log_damage: Gauge,
    log_dropped_early: Gauge,
    log_reach: ReachGauges,
    history_reach: ReachGauges,
    history_bytes: Gauge,
    history_failures: Gauge,
    publishers: PerPublisher<3>,
}

/// How far back the log or the history goes.
#[derive(Default)]
struct ReachGauges {
    seconds: Gauge,
    is_short: Gauge,
    cap_bytes: Gauge,
}

impl ReachGauges {
    fn register(registry: &mut Registry, name: &str) -> Self {
        let (registry, gauges) = (registry.sub_registry_with_prefix(name), Self::default());
        registry.register("reach_seconds", "How far back it has every purge", gauges.seconds.clone());
        registry.register(
            "short",
            "1 if it lacks room to reach as far as its retention",
            gauges.is_short.clone(),
        );
        registry.register(
            "cap_bytes",
            "The most that it may take, by its setting and its disk",
            gauges.cap_bytes.clone(),
        );
        gauges
    }

    fn set(&self, seconds: u64, is_short: bool, cap_bytes: u64) {
        self.seconds.set(seconds as i64);
        self.is_short.set(is_short.into());
        self.cap_bytes.set(cap_bytes as i64);
    }
}

/// Counts one purge request for its publisher, however it ends.
pub struct RequestTally<'a> {
    counters: &'a PerPublisher<3>,
    publisher: &'a str,
    /// Its keys, once they are saved.
    pub saved: usize,
}

impl Drop for RequestTally<'_> {
    fn drop(&mut self) {
        self.counters.add(self.publisher, [1, self.saved as u64, u64::from(self.saved == 0)]);
    }
}

/// Counts a connection for as long as it lives.
pub struct Counted<'a>(&'a Gauge);

impl IntakeMetrics {
    pub fn register(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("intake");
        macro_rules! add {
            ($name:literal, $help:literal, $metric:expr) => {{
                let metric = $metric;
                registry.register($name, $help, Clone::clone(&metric));
                metric
            }};
        }
        let publishers = PerPublisher::new([
            ("publisher_requests", "Purge requests, for the busiest publishers"),
            ("publisher_purges_saved", "Keys acknowledged, for the busiest publishers"),
            (
                "publisher_refusals",
                "Purge requests that were refused or abandoned, for the busiest publishers",
            ),
        ]);
        publishers.register(registry);
        Self {
            publishers,
            log_reach: ReachGauges::register(registry, "log"),
            history_reach: ReachGauges::register(registry, "history"),
            history_bytes: add!("history_bytes", "The size of the history on disk", Gauge::default()),
            history_failures: add!(
                "history_failures",
                "Writes to the history that have failed since the start",
                Gauge::default()
            ),
            connections: add!("connections", "Open connections from publishers", Gauge::default()),
            requests_slowed: add!(
                "requests_slowed",
                "Requests held back by a rate limit",
                Counter::default()
            ),
            purges_saved: add!("purges_saved", "Keys acknowledged", Counter::default()),
            refusals: add!("refusals", "Requests refused, by error code", Family::default()),
            save_seconds: add!(
                "save_seconds",
                "For each acknowledged request, the time to save it on a majority",
                Histogram::new(exponential_buckets(0.001, 2.0, 12))
            ),
            receipt_seconds: add!(
                "receipt_seconds",
                "For each acknowledged request, the time until it was done",
                Histogram::new([0.1, 0.2, 0.3, 0.4, 0.5, 0.75, 1.0, 2.0, 5.0, 10.0, 30.0])
            ),
            waiters: add!("waiters", "Requests waiting for a receipt", Gauge::default()),
            fair_share: add!(
                "fair_share",
                "The most purges a second that any publisher gets now",
                Gauge::default()
            ),
            allowance: add!(
                "allowance",
                "The most purges a second that this intake takes now, by the network's limit and what the push carries",
                Gauge::default()
            ),
            log_bytes: add!("log_bytes", "The size of the log on disk", Gauge::default()),
            log_damage: add!(
                "log_damage",
                "Damaged places found in the log since the start",
                Gauge::default()
            ),
            log_dropped_early: add!(
                "log_dropped_early",
                "Segments that the disk cap removed before their retention was up",
                Gauge::default()
            ),
        }
    }

    pub fn count_connection(&self) -> Counted<'_> {
        self.connections.inc();
        Counted(&self.connections)
    }

    pub fn tally<'a>(&'a self, publisher: &'a str) -> RequestTally<'a> {
        RequestTally { counters: &self.publishers, publisher, saved: 0 }
    }

    pub fn sample_history(&self, (bytes, failures): (u64, u64), reach: HistoryReach) {
        self.history_reach.set(reach.reach_s, reach.is_short, reach.cap_bytes);
        self.history_bytes.set(bytes as i64);
        self.history_failures.set(failures as i64);
    }

    pub fn count_refusal(&self, failure: &ApiError) {
        self.refusals.get_or_create(&[("code", failure.code())]).inc();
    }

    pub fn count_saved(&self, purges: usize, took: Duration) {
        self.purges_saved.inc_by(purges as u64);
        self.save_seconds.observe(took.as_secs_f64());
    }

    pub fn sample(&self, waiters: usize, admission: &Admission, log: &Stats) {
        self.waiters.set(waiters as i64);
        self.fair_share.set(admission.fair_share_per_s().into());
        self.allowance.set(admission.allowance.per_s().into());
        self.log_reach.set(log.reach_s, log.is_short, log.cap_bytes);
        self.log_bytes.set(log.disk_bytes as i64);
        self.log_damage.set((log.damage.places() + log.damaged_reads) as i64);
        self.log_dropped_early.set(log.segments_dropped_early as i64);
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}
