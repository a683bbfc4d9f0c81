use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{BACKPRESSURE_LAG, QUEUEING_SEVERE, QUEUEING_TARGET};
use larkspur_types::position::{PerIntake, widen};
use larkspur_types::{Time, water_level};
use larkspur_wire::MAX_SITES;
use rustc_hash::FxHashMap;

use super::LEAST_CAPACITY;
use super::meter::Load;

/// The estimate's growth in each interval while no queue is reported. An overshoot shows only three intervals
/// later, so this sets how long a queue gets. It also sets how long links idle after a run of cuts.
const PROBING_GAIN: f64 = 1.04;
/// What is left of the rate after the shortest queue, and after a severe one.
const CUTS: [f64; 2] = [0.85, 0.5];

/// An intake's estimate of how many purges a second the push can carry, for all streams together. All intakes
/// hear the same reports, so they come to much the same estimate.
pub struct PushCapacity {
    own_stream: usize,
    purges_per_s: u32,
    /// What each stream has brought lately. It falls slowly, or all intakes would fill the same lull at once.
    rates: PerIntake<u32>,
    /// What they have brought together, averaged over a few intervals.
    mean_rate: u32,
    /// What each head has reported in this interval.
    delays: FxHashMap<SocketAddr, Duration>,
    last_cut: Time,
}

impl PushCapacity {
    pub fn new(own_stream: u8, intakes: usize) -> Self {
        Self {
            own_stream: own_stream.into(),
            purges_per_s: u32::MAX,
            rates: (0..intakes).map(|_| 0).collect(),
            mean_rate: 0,
            delays: FxHashMap::default(),
            last_cut: Time::ZERO,
        }
    }

    pub fn hear(&mut self, head: SocketAddr, delay: Duration) {
        if self.delays.len() < MAX_SITES {
            self.delays.insert(head, delay);
        }
    }

    /// Ends an interval. It goes by the median city, so a thin city or a bad region falls behind alone.
    /// Those of the `cities` that have not reported have no queue, or a lone laggard would speak for all.
    pub fn review(&mut self, now: Time, load: &Load, cities: usize) {
        widen(&mut self.rates, load.purges_per_s.len(), || 0);
        for (rate, &newest) in self.rates.iter_mut().zip(&load.purges_per_s) {
            *rate = newest.max(*rate - rate.div_ceil(8));
        }
        let total = load.purges_per_s.iter().fold(0, |total: u32, &rate| total.saturating_add(rate));
        self.mean_rate = self.mean_rate - self.mean_rate / 4 + total / 4;
        let mut delays = Vec::from_iter(self.delays.drain().map(|(_, delay)| delay));
        delays.resize(delays.len().max(cities.min(MAX_SITES)), Duration::ZERO);
        delays.sort_unstable();
        let estimate = f64::from(self.purges_per_s);
        // A bunch of requests queues for a moment at any rate. That is no reason to cut a rate below the
        // least.
        let median = delays.get(delays.len().saturating_sub(1) / 2).filter(|_| self.is_flood());
        let estimate = match median.filter(|&&delay| delay > QUEUEING_TARGET) {
            None => estimate * PROBING_GAIN,
            Some(_) if now - self.last_cut < BACKPRESSURE_LAG => estimate,
            Some(&delay) => {
                self.last_cut = now;
                let (severity, [mild, severe]) = (delay.div_duration_f64(QUEUEING_SEVERE).min(1.0), CUTS);
                estimate.min(self.rates.iter().copied().map(f64::from).sum())
                    * (mild + (severe - mild) * severity)
            }
        };
        self.purges_per_s = (estimate as u32).max(LEAST_CAPACITY);
    }

    /// Whether all streams together bring more than the network always has room for.
    fn is_flood(&self) -> bool {
        self.mean_rate > LEAST_CAPACITY
    }

    /// This intake's max-min fair share of the estimate, or of `limit` if that is lower.
    pub fn allowance(&self, limit: u32) -> u32 {
        let mut demands = self.rates.clone();
        demands[self.own_stream] = u32::MAX;
        water_level(self.purges_per_s.min(limit), &mut demands)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After intervals with these rates, in each of which so many of ten heads have reported a queue twice.
    fn allowance(complaints: u16, purges_per_s: &[u32]) -> u32 {
        let mut capacity = PushCapacity::new(0, 1);
        for &rate in purges_per_s {
            for port in (0..complaints).chain(0..complaints) {
                capacity.hear(([127, 0, 0, 1], port).into(), QUEUEING_SEVERE);
            }
            let load = Load { purges_per_s: [rate].into_iter().collect(), delay: None };
            capacity.review(Time::ZERO + BACKPRESSURE_LAG, &load, 10);
        }
        capacity.allowance(600_000)
    }

    #[test]
    fn it_takes_most_cities_to_lower_the_allowance_however_often_they_report() {
        assert_eq!(
            [1, 5, 6].map(|complaints| allowance(complaints, &[400_000])),
            [600_000, 600_000, 200_000]
        );
    }

    #[test]
    fn a_bunch_after_a_stall_does_not_lower_it() {
        assert_eq!(allowance(10, &[40_000, 40_000, 40_000, 0, 80_000]), 600_000);
    }
}
