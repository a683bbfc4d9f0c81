//! What every actor in a run shares: the plan and the time.

use std::sync::atomic::{AtomicI64, Ordering};

use larkspur_scenario::{Micros, Plan};

use super::clocks::Clocks;
use crate::machine_time::{from_us, now_us, sleep_until};

/// Actors are started by the plan's time, and note what happens by this machine's clock. Their notes
/// are put on the plan's time afterwards.
pub struct Stage {
    pub plan: Plan,
    pub clocks: Clocks,
    /// When the load starts, on part 0's clock.
    zero_us: AtomicI64,
}

impl Stage {
    pub fn new(plan: Plan, clocks: Clocks) -> Self {
        Self { plan, clocks, zero_us: AtomicI64::new(Micros::MAX / 2) }
    }

    pub fn set_zero(&self, reference_us: i64) {
        self.zero_us.store(reference_us, Ordering::Relaxed);
    }

    pub fn to_local_us(&self, plan_us: Micros) -> i64 {
        plan_us + self.zero_us.load(Ordering::Relaxed) - self.clocks.offset_us()
    }

    pub fn now_us(&self) -> Micros {
        now_us() - self.to_local_us(0)
    }

    pub async fn sleep_until(&self, plan_us: Micros) {
        sleep_until(from_us(self.to_local_us(plan_us))).await;
    }

    /// The most by which each offset in use during the plan can be wrong, in order of size.
    pub fn clock_errors_us(&self) -> Vec<i64> {
        self.clocks
            .offsets()
            .errors_us(self.to_local_us(self.plan.start_us)..self.to_local_us(self.plan.end_us))
    }

    /// Turns a reading of this machine's clock into the plan's time, by the offset that was then in use.
    pub fn hindsight(&self) -> impl Fn(i64) -> Micros + Sync + use<> {
        let (offsets, zero_us) = (self.clocks.offsets(), self.zero_us.load(Ordering::Relaxed));
        move |local_us| offsets.to_reference_us(local_us) - zero_us
    }
}
