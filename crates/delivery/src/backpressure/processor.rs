//! How many purges a second a server could carry in time, by how long datagrams wait for its processor.
//!
//! On a machine that fills up, that wait grows by a steady factor with each step of the load, and long before any purge
//! is late. So one reading at any rate gives the rate at which the wait would be too long, and a flood's first second
//! need not be admitted blind (journal/admitting-what-arrives-in-time.md).

use larkspur_base::InputCursor;
use larkspur_base::timing::{
    CAPACITY_INTERVAL, LOAD_INTERVAL, PROCESSOR_WAIT_AVERAGED_OVER, PROCESSOR_WAIT_COUNTED,
    PROCESSOR_WAIT_NEGLIGIBLE, PROCESSOR_WAIT_TARGET, USUAL_WAIT_AVERAGED_OVER, WAKING_TAKES,
};
use larkspur_types::Time;

use super::LEAST_CAPACITY;

/// The wait doubles with about so many more purges a second. Where it grows more slowly, each reading at a higher rate
/// allows more.
const DOUBLING_PURGES_PER_S: f32 = 100_000.0;
/// A slow or stolen machine waits at any load, so the load may always multiply the usual wait by this much.
const GROWTH_ALLOWED: f32 = 2.0;
/// No back-pressure removes a wait at this rate, which is a little above the least capacity.
const MODEST_PURGES_PER_S: f32 = LEAST_CAPACITY as f32 * 1.25;
/// Under a heavy load, a capacity that has fallen to this share of the last report is told at once.
const NEWS_BELOW: f32 = 0.75;

pub struct ProcessorMeter {
    /// The sum and the number of the waits since the last tick, and the purges.
    waits: (f32, u32),
    purges: usize,
    last_tick: Time,
    /// These two are averaged alike, so that they belong together.
    wait_s: f32,
    purges_per_s: f32,
    /// The wait under a modest load. It is a geometric mean, so the end of an overload adds little to it.
    usual_wait_s: f32,
    last_heavy: Time,
    /// The last report.
    told: (Time, f32),
}

impl ProcessorMeter {
    pub(super) fn new(now: Time) -> Self {
        Self {
            waits: (0.0, 0),
            purges: 0,
            last_tick: now,
            wait_s: 0.0,
            purges_per_s: 0.0,
            usual_wait_s: PROCESSOR_WAIT_NEGLIGIBLE.as_secs_f32(),
            last_heavy: now - CAPACITY_INTERVAL,
            told: (now, f32::INFINITY),
        }
    }

    /// A patient message waits on purpose.
    pub fn hear_input(&mut self, now: Time, input: &InputCursor) {
        if !input.is_patient {
            let wait = (now - input.came).saturating_sub(WAKING_TAKES).min(PROCESSOR_WAIT_COUNTED);
            self.waits = (self.waits.0 + wait.as_secs_f32(), self.waits.1 + 1);
        }
    }

    pub(super) fn count(&mut self, purges: usize) {
        self.purges += purges;
    }

    /// Returns the capacity, if the intakes should hear it now.
    pub fn tick(&mut self, now: Time) -> Option<u32> {
        let elapsed = Some(now - self.last_tick).filter(|it| !it.is_zero())?;
        let weight = |span| 1.0 - (-elapsed.div_duration_f32(span)).exp();
        let ((sum_s, count), purges) = (std::mem::take(&mut self.waits), std::mem::take(&mut self.purges));
        self.last_tick = now;
        let newest = weight(PROCESSOR_WAIT_AVERAGED_OVER);
        self.purges_per_s += (purges as f32 / elapsed.as_secs_f32() - self.purges_per_s) * newest;
        if count > 0 {
            self.wait_s += (sum_s / count as f32 - self.wait_s) * newest;
        }

        let (negligible_s, is_modest) =
            (PROCESSOR_WAIT_NEGLIGIBLE.as_secs_f32(), self.purges_per_s <= MODEST_PURGES_PER_S);
        if is_modest {
            let change = self.wait_s.max(negligible_s) / self.usual_wait_s;
            self.usual_wait_s *= change.powf(weight(USUAL_WAIT_AVERAGED_OVER));
        }
        let usual_s = if is_modest { self.usual_wait_s.max(self.wait_s) } else { self.usual_wait_s };
        let target_s = PROCESSOR_WAIT_TARGET.as_secs_f32().max(GROWTH_ALLOWED * usual_s);
        let capacity = self.purges_per_s + DOUBLING_PURGES_PER_S * (target_s / self.wait_s).log2();

        let (told_at, told) = self.told;
        if !is_modest {
            self.last_heavy = now;
        }
        // Prompt reports outlast a heavy load, or its last one would hold the intakes back for seconds.
        let is_due = match now - self.last_heavy < CAPACITY_INTERVAL {
            true => now - told_at >= LOAD_INTERVAL || capacity.max(MODEST_PURGES_PER_S) < NEWS_BELOW * told,
            false => now - told_at >= CAPACITY_INTERVAL,
        };
        let is_of_use = self.wait_s > negligible_s || told < self.purges_per_s + DOUBLING_PURGES_PER_S;
        (is_due && is_of_use).then(|| {
            self.told = (now, capacity);
            capacity as u32
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use larkspur_base::timing::TICK;

    use super::*;

    struct Head(ProcessorMeter, Time);

    impl Head {
        fn new() -> Self {
            let now = Time::ZERO + CAPACITY_INTERVAL;
            Self(ProcessorMeter::new(now), now)
        }

        /// What it reports in so many ticks of this load and wait, each with the number of its tick.
        fn carry(&mut self, ticks: u32, purges_per_s: u32, wait_us: f32) -> Vec<(u32, u32)> {
            let tick = |number| {
                let mut input = InputCursor::default();
                self.1 = self.1 + TICK;
                input.came = self.1 - WAKING_TAKES - Duration::from_secs_f32(wait_us / 1e6);
                self.0.hear_input(self.1, &input);
                self.0.count((purges_per_s as f32 * TICK.as_secs_f32()) as usize);
                Some((number, self.0.tick(self.1)?))
            };
            (0..ticks).filter_map(tick).collect()
        }

        /// The rate at which it settles if it is sent what it reports, 200 ms later.
        fn settle(&mut self, wait_us: impl Fn(f32) -> f32) -> u32 {
            let mut rate = self.carry(500, 3000, wait_us(3000.0)).last().expect("it waits").1;
            for _ in 0..50 {
                rate = self.carry(10, rate, wait_us(rate as f32)).last().map_or(rate, |it| it.1);
            }
            rate
        }
    }

    #[test]
    fn an_idle_machine_says_nothing_and_a_crowded_one_speaks_before_any_flood() {
        assert_eq!(Head::new().carry(500, 500_000, 10.0), []);
        let reports = Head::new().carry(500, 3000, 250.0);
        assert!((9..=10).contains(&reports.len()), "{reports:?}");
        assert!((100_000..110_000).contains(&reports[8].1), "{reports:?}");
    }

    #[test]
    fn the_rate_settles_at_the_target_however_fast_the_wait_grows() {
        for doubling in [60_000.0, 100_000.0, 400_000.0] {
            let rate = Head::new().settle(|rate| 125.0 * (rate / doubling).exp2());
            assert!((rate as f32 / doubling - 2.0).abs() < 0.1, "{rate} for {doubling}");
        }
    }

    #[test]
    fn a_wait_that_the_load_does_not_lengthen_sets_no_limit() {
        assert!(Head::new().settle(|_| 3000.0) > 600_000);
    }

    #[test]
    fn an_overload_is_told_within_a_few_ticks_and_so_is_its_end() {
        let mut head = Head::new();
        head.carry(500, 3000, 30.0);
        let reports = head.carry(10, 600_000, 8000.0);
        assert!(reports.iter().any(|&(tick, capacity)| tick < 3 && capacity < 100_000), "{reports:?}");
        let reports = head.carry(60, 40_000, 2000.0);
        assert!(reports.iter().filter(|it| it.1 > 100_000).count() >= 2, "{reports:?}");
    }
}
