//! When this machine held up whatever ran on one of its cores.
//!
//! A thread on each core does nothing but sleep, so it is late only if the core is taken away or overbooked. A node
//! that is slow on a machine with time to spare cannot cause that.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use larkspur_scenario::{MILLISECOND, Micros};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::machine_time::now_us;

const TICK_US: Micros = 20 * MILLISECOND;
const LEAST_STALL_US: Micros = 20 * MILLISECOND;

/// Blocks until `is_over`. Times are on this machine's clock, and the spans of different cores overlap.
pub fn watch(is_over: impl Fn() -> bool + Sync) -> Result<Vec<Range<Micros>>> {
    let watch_core = |core| {
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only)?;
        let wake = || {
            std::thread::sleep(Duration::from_micros(TICK_US as u64));
            (!is_over()).then(now_us)
        };
        anyhow::Ok(stalls_between(now_us(), std::iter::from_fn(wake)))
    };
    let allowed = sched_getaffinity(None)?;
    std::thread::scope(|scope| {
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
        let watchers = Vec::from_iter(cores.map(|core| scope.spawn(move || watch_core(core))));
        let join = |watcher: std::thread::ScopedJoinHandle<'_, _>| {
            watcher.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        Ok(watchers.into_iter().map(join).collect::<Result<Vec<_>>>()?.concat())
    })
}

/// Only the time after a wake-up was due counts.
fn stalls_between(mut last_us: Micros, wakes_us: impl Iterator<Item = Micros>) -> Vec<Range<Micros>> {
    let late = wakes_us.map(|woke_us| std::mem::replace(&mut last_us, woke_us) + TICK_US..woke_us);
    late.filter(|span| span.end - span.start >= LEAST_STALL_US).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_runs_from_when_a_wake_up_was_due() {
        let wakes_us = [21, 55, 575, 595, 700].map(|ms| ms * MILLISECOND);
        assert_eq!(stalls_between(0, wakes_us.into_iter()), [75_000..575_000, 615_000..700_000]);
    }
}
