//! What each counted operation costs. `benchmarks/cpu-costs/run.py` measures that on real processes.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use larkspur_types::work::{KINDS, Work};
use serde::Deserialize;

/// Nanoseconds for one operation of each kind, on one kind of thread.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "BTreeMap<String, f64>")]
pub struct Prices(pub [f64; KINDS]);

impl TryFrom<BTreeMap<String, f64>> for Prices {
    type Error = anyhow::Error;

    /// A kind without a price is an error, so that new work cannot be free by oversight.
    fn try_from(named: BTreeMap<String, f64>) -> Result<Self> {
        let price = |work: Work| named.get(work.name()).copied().filter(|&ns| ns >= 0.0);
        let missing = Vec::from_iter(Work::ALL.into_iter().filter(|&it| price(it).is_none()).map(Work::name));
        ensure!(missing.is_empty(), "these need a price of zero or more: {}", missing.join(", "));
        Ok(Self(Work::ALL.map(|work| price(work).unwrap_or_default())))
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Costs {
    /// Their protocol threads.
    pub(crate) server: Prices,
    pub(crate) intake: Prices,
    /// The thread of catch-up, on either.
    pub(crate) bulk: Prices,
}

impl Costs {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        read().with_context(|| format!("cannot read the costs in {}", path.display()))
    }
}

impl Default for Costs {
    fn default() -> Self {
        serde_json::from_str(include_str!("../costs.json")).expect("costs.json has a price for all work")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_without_a_price_is_named() {
        let text = include_str!("../costs.json").replace("\"signing\"", "\"singing\"");
        let error = serde_json::from_str::<Costs>(&text).unwrap_err().to_string();
        assert!(error.contains("need a price of zero or more: signing"), "{error}");
    }
}
