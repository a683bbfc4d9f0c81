//! The cache's part of `/metrics` and `/status`.

use std::fmt;
use std::sync::Arc;

use larkspur_policy::Reason;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use serde_json::{Map, Value};

use crate::Proxy;
use crate::metrics::UNSTORED_NAMES;
use crate::shields::PASSED_OVER_NAMES;

struct Figure {
    name: &'static str,
    help: &'static str,
    value: MetricValue,
}

enum MetricValue {
    Count(u64),
    Level(u64),
    CountByReason(Vec<(&'static str, u64)>),
}

impl Proxy {
    fn figures(&self) -> Vec<Figure> {
        use MetricValue::{Count, CountByReason, Level};
        let (counts, gate) = (&self.metrics, self.gate.usage());
        let forwarded = Reason::ALL.map(|reason| (reason.names().0, counts.forwarded(reason).get()));
        let unstored = UNSTORED_NAMES.into_iter().zip(counts.unstored.iter().map(Counter::get));
        let passed_over = PASSED_OVER_NAMES.into_iter().zip(counts.passed_over.iter().map(Counter::get));
        let figure = |name, help, value| Figure { name, help, value };
        vec![
            figure("cache_hits", "Reads served from a fresh copy", Count(counts.hits.get())),
            figure("cache_stale", "Reads served from an expired copy", Count(counts.stale.get())),
            figure("cache_forwarded", "Requests that needed the origin", CountByReason(forwarded.into())),
            figure("cache_collapsed", "Reads served by another's fetch", Count(counts.collapsed.get())),
            figure("cache_unstored", "Replies not stored", CountByReason(unstored.collect())),
            figure("cache_refused", "Requests refused as invalid", Count(counts.refused.get())),
            figure("cache_urls", "URLs held", Level(self.store.urls() as u64)),
            figure("cache_bytes", "Memory counted for copies", Level(self.store.bytes() as u64)),
            figure("disk_reads", "URLs read from the disk", Count(counts.disk.reads.get())),
            figure("disk_writes", "URLs written to the disk", Count(counts.disk.writes.get())),
            figure("disk_written_bytes", "Bytes of those", Count(counts.disk.written_bytes.get())),
            figure("disk_skipped", "Writes that the disk was too busy for", Count(counts.disk.skipped.get())),
            figure(
                "disk_errors",
                "Failed, damaged or late reads and writes",
                Count(counts.disk.errors.get()),
            ),
            figure(
                "reader_connections",
                "Open connections from readers",
                Level(self.readers.connections() as u64),
            ),
            figure("origin_requests", "Requests to origins", Count(counts.fetches.get())),
            figure("origin_failures", "Requests that origins failed", Count(counts.fetch_failures.get())),
            figure(
                "origin_errors",
                "Replies of 408, 429 or 5xx from origins",
                Count(self.origins.errors.get()),
            ),
            figure(
                "origin_held_back",
                "Requests not sent, to spare an origin",
                Count(counts.held_back.get()),
            ),
            figure("shield_requests", "Requests to shields", Count(counts.shield_requests.get())),
            figure(
                "shield_passed_over",
                "Fetches that no shield served",
                CountByReason(passed_over.collect()),
            ),
            figure("gate_keys", "Keys that copies carry", Level(gate.indexed_keys as u64)),
            figure("gate_fetches", "Fetches waiting for headers", Level(gate.fetches_in_flight as u64)),
            figure("gate_recent_bytes", "Purges kept for those fetches", Level(gate.recent_bytes as u64)),
        ]
    }

    /// Every metric of the cache, by name.
    pub fn status(&self) -> Value {
        let value = |reading| match reading {
            MetricValue::Count(number) | MetricValue::Level(number) => Value::from(number),
            MetricValue::CountByReason(counts) => counts.into_iter().collect(),
        };
        let figures = self.figures().into_iter().map(|figure| (figure.name.to_owned(), value(figure.value)));
        let refuses =
            (larkspur_service::REFUSES_READS.to_owned(), (!self.may_ask_origins(self.clock.now())).into());
        let serving = ("gate_serving".to_owned(), self.gate.is_confirmed(self.clock.now()).into());
        figures.chain([refuses, serving]).collect::<Map<_, _>>().into()
    }

    pub(crate) fn register(self: &Arc<Self>, registry: &mut Registry) {
        self.per_publisher.register(registry);
        registry.register_collector(Box::new(Exporter(Arc::clone(self))));
    }
}

struct Exporter(Arc<Proxy>);

impl fmt::Debug for Exporter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Exporter")
    }
}

impl Collector for Exporter {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        type NoLabels = prometheus_client::encoding::NoLabelSet;
        for Figure { name, help, value } in self.0.figures() {
            let kind =
                if matches!(value, MetricValue::Level(_)) { MetricType::Gauge } else { MetricType::Counter };
            let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
            match value {
                MetricValue::Count(count) => metric.encode_counter::<NoLabels, _, u64>(&count, None)?,
                MetricValue::Level(level) => metric.encode_gauge(&level)?,
                MetricValue::CountByReason(counts) => {
                    for (reason, count) in counts {
                        metric
                            .encode_family(&[("reason", reason)])?
                            .encode_counter::<NoLabels, _, u64>(&count, None)?;
                    }
                }
            }
        }
        Ok(())
    }
}
