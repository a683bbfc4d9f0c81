//! How busy this machine is, so that its limits are not taken for the system's.

use std::sync::Arc;

use anyhow::{Context, Result};
use larkspur_scenario::{Histogram, MILLISECOND, SECOND};
use serde::{Deserialize, Serialize};

use super::stage::Stage;

const TICK_US: i64 = 20 * MILLISECOND;

/// One machine during the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineLoad {
    pub part: usize,
    pub cores: usize,
    pub nodes: usize,
    pub first_node: Option<String>,
    /// Of all its cores, whoever used them, with the time that a hypervisor took away.
    pub busy_percent: f64,
    pub busiest_second_percent: f64,
    pub stolen_percent: f64,
    /// How late the harness's own timer woke. About one millisecond of it is the timer's grain.
    pub wake_up_p99_ms: f64,
    pub wake_up_worst_ms: f64,
    /// The most by which its clock's measured offset can be wrong, at the median probe and the worst.
    pub clock_error_median_us: i64,
    pub clock_error_worst_us: i64,
    pub clock_offset_us: i64,
}

#[derive(Clone, Copy)]
struct CpuTicks {
    all: u64,
    idle: u64,
    stolen: u64,
}

impl CpuTicks {
    fn read() -> Result<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat")?).context("cannot make sense of /proc/stat")
    }

    fn parse(stat: &str) -> Option<Self> {
        // user, nice, system, idle, iowait, irq, softirq, steal
        let fields = stat.split_whitespace().skip(1).take(8).map(|field| field.parse().ok());
        let ticks: [u64; 8] = fields.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Self { all: ticks.iter().sum(), idle: ticks[3] + ticks[4], stolen: ticks[7] })
    }

    /// The busy and the stolen percentage.
    fn since(self, earlier: Self) -> (f64, f64) {
        let percent = |now: u64, then| {
            100.0 * now.saturating_sub(then) as f64 / self.all.saturating_sub(earlier.all).max(1) as f64
        };
        (percent(self.all - self.idle, earlier.all - earlier.idle), percent(self.stolen, earlier.stolen))
    }
}

pub async fn watch(stage: Arc<Stage>) -> Result<MachineLoad> {
    stage.sleep_until(0).await;
    let first = CpuTicks::read()?;
    let (mut last, mut load, mut lateness) = (first, MachineLoad::default(), Histogram::default());
    for at_us in (TICK_US..=stage.plan.load_us).step_by(TICK_US as usize) {
        stage.sleep_until(at_us).await;
        lateness.add((stage.now_us() - at_us).max(0), 1);
        if at_us % SECOND == 0 {
            let now = CpuTicks::read()?;
            load.busiest_second_percent = load.busiest_second_percent.max(now.since(last).0);
            last = now;
        }
    }
    (load.busy_percent, load.stolen_percent) = last.since(first);
    (load.wake_up_p99_ms, load.wake_up_worst_ms) = (lateness.quantile_ms(0.99), lateness.quantile_ms(1.0));
    Ok(load)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_for_a_disk_is_idle_and_stolen_time_is_busy() {
        let before = CpuTicks::parse("cpu  100 0 100 1000 10 0 0 0 0 0\ncpu0 1").unwrap();
        let after = CpuTicks::parse("cpu  130 0 120 1020 20 0 10 10 0 0\ncpu0 1").unwrap();
        assert_eq!(after.since(before), (70.0, 10.0));
    }
}
