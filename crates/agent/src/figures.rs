//! What the admin port shows of the shared gate.

use std::fmt;
use std::sync::Arc;

use larkspur_runtime::boot_time;
use larkspur_service::Admin;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::cache_state::CacheState;
use crate::checkpoints::Saving;
use crate::shared::SharedGateOwner;

#[derive(Clone)]
pub struct Figures {
    gate: Arc<SharedGateOwner>,
    saving: Arc<Mutex<Saving>>,
}

impl Figures {
    pub fn new(gate: Arc<SharedGateOwner>) -> Self {
        Self { gate, saving: Arc::default() }
    }

    pub fn saving(&self) -> Arc<Mutex<Saving>> {
        Arc::clone(&self.saving)
    }

    pub fn admin(self) -> Admin {
        let details = move || {
            let (usage, saving) = (self.gate.writer.lock().usage(), self.saving.lock().clone());
            let cache_fault = match self.gate.cache_state() {
                CacheState::Unguarded(reason) => Some(reason),
                state => state.symptom().map(|symptom| symptom.meaning().into()),
            };
            serde_json::json!({
                "gate_bytes": usage.tables.bytes,
                "gate_keys": usage.tables.indexed_keys,
                "gate_shortfalls": usage.tables.shortfalls,
                "unowned_fetches": usage.unowned_fetches,
                "cache_fault": cache_fault,
                "observing": self.gate.observer.status(self.gate.modules_fault()),
                "gate_serving": usage.is_confirmed,
                "checkpoint_age_ms": saving.last_saved.map(|saved| (boot_time() - saved).as_millis() as u64),
                "checkpoint_error": saving.error,
            })
        };
        Admin { details: Box::new(details), ..Admin::default() }
    }
}

impl Collector for Figures {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (usage, saving) = (self.gate.writer.lock().usage(), self.saving.lock().clone());
        let observed = self.gate.writer.lock().observed();
        let stale = observed.stale.iter().map(|(_, count)| count).sum();
        let help = "How long after the purge each stale hit on an observed host came";
        encoder
            .encode_descriptor("observed_staleness_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(observed.late_s, stale, &observed.stale, None)?;
        let mut put = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        put(
            "observed_hits",
            "Hits on observed hosts",
            &ConstCounter::new(observed.clean + observed.unstamped + stale),
        )?;
        put(
            "observed_stale_hits",
            "Of those, the ones that a purge would have stopped",
            &ConstCounter::new(stale),
        )?;
        put(
            "observed_unstamped_hits",
            "Of those, the ones on copies with no valid stamp, which enforcing will fetch again",
            &ConstCounter::new(observed.unstamped),
        )?;
        put("gate_bytes", "Memory of the index and the ledger", &ConstGauge::new(usage.tables.bytes as u64))?;
        put("gate_keys", "Keys in the index", &ConstGauge::new(usage.tables.indexed_keys as u64))?;
        put(
            "gate_shortfalls",
            "Checks of a copy that is older than all that the ledger has room for",
            &ConstCounter::new(usage.tables.shortfalls),
        )?;
        put(
            "unowned_fetches",
            "Fetches for hosts that no publisher has, which no purge can reach",
            &ConstCounter::new(usage.unowned_fetches),
        )?;
        put(
            "checkpoint_written_bytes",
            "Written to the checkpoint",
            &ConstCounter::new(saving.bytes_written),
        )?;
        put(
            "checkpoint_failing",
            "1 if the last checkpoint failed",
            &ConstGauge::new(u64::from(saving.error.is_some())),
        )
    }
}

impl fmt::Debug for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Figures")
    }
}
