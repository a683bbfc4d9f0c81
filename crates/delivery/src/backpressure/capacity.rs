use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{
    BACKPRESSURE_LAG, HEALTHY_AFTER, PEAK_LOAD_FADES_OVER, QUEUEING_SEVERE, QUEUEING_TARGET,
};
use larkspur_types::position::{PerIntake, widen};
use larkspur_types::{Time, water_level};
use larkspur_wire::{CityCapacity, MAX_SITES, Queueing};
use rustc_hash::FxHashMap;

use super::LEAST_CAPACITY;
use super::meter::Load;
use super::reports::ProcessorReports;

/// The estimate's growth in each interval while no queue is reported. An overshoot shows only three intervals
/// later, so this sets how long a queue gets.
const PROBING_GAIN: f64 = 1.04;
/// The same below the healthy rate, which is known to fit. From any depth that takes under a second.
const RETURNING_GAIN: f64 = 1.5;
/// What is left of the rate after the shortest queue, and after a severe one.
const CUTS: [f64; 2] = [0.85, 0.5];
/// A steady load swings by about this much.
const HEADROOM: f64 = 1.125;
/// Processors are to blame for a queue if one in so many of the heads that report it is behind. All cities that a
/// busy one feeds see its queue too.
const BEHIND_ONE_IN: usize = 8;
/// What a purge takes of a thin link that carries it to and from several cities, with sums and repairs.
const LINK_BYTES_FOR_A_PURGE: u32 = 84;
/// The usual load is never slowed, however thin the links.
const LEAST_ROOM: u32 = 5_000;

/// How fast an intake may take purges.
#[derive(Clone, Copy, Debug)]
pub struct PushAllowance {
    pub per_s: u32,
    /// What the other intakes leave of the network's capacity just now. Only that can take a bunch.
    pub spare_per_s: u32,
}

/// In purges a second.
#[derive(Clone, Copy, Default)]
struct CarriedRate {
    total: f64,
    own: f64,
}

impl CarriedRate {
    const UNBOUNDED: Self = Self { total: f64::INFINITY, own: f64::INFINITY };

    fn times(self, factor: f64) -> Self {
        Self { total: self.total * factor, own: self.own * factor }
    }
}

/// An intake's estimate of how many purges a second the push can carry, for all streams together. All intakes
/// hear the same reports, so they come to much the same estimate.
///
/// The *healthy* rate is the most that has lately been carried for a whole second with no queue. A node's work follows
/// the number of frames far more than that of purges, so a lack of processor time takes away only what is above it.
pub struct PushCapacity {
    own_stream: usize,
    /// By the queues on the way to the median city.
    purges_per_s: u32,
    processors: ProcessorReports,
    /// By those reports.
    processors_per_s: u32,
    /// What each stream has brought lately. It falls slowly, or all intakes would fill the same lull at once.
    rates: PerIntake<u32>,
    /// The same over seconds, which is how far apart large requests leave on thin links.
    peaks: PerIntake<u32>,
    /// What they have brought together, averaged over a few intervals.
    mean_rate: u32,
    /// What each head has reported in this interval.
    reports: FxHashMap<SocketAddr, Queueing>,
    healthy: CarriedRate,
    /// Since when there has been no queue and no change to the healthy rate, and the least rate in that time.
    calm: (Time, CarriedRate),
    last_cut: Time,
    /// Whether the last interval had a queue.
    had_queue: bool,
    /// This intake's share of what the intakes' links have room for, if those are thin.
    room: Option<u32>,
}

impl PushCapacity {
    pub fn new(own_stream: u8, intakes: usize) -> Self {
        Self {
            own_stream: own_stream.into(),
            purges_per_s: u32::MAX,
            processors: ProcessorReports::default(),
            processors_per_s: u32::MAX,
            rates: (0..intakes).map(|_| 0).collect(),
            peaks: (0..intakes).map(|_| 0).collect(),
            mean_rate: 0,
            reports: FxHashMap::default(),
            healthy: CarriedRate::default(),
            calm: (Time::ZERO, CarriedRate::default()),
            last_cut: Time::ZERO,
            had_queue: false,
            room: None,
        }
    }

    pub fn hear(&mut self, head: SocketAddr, report: Queueing) {
        if self.reports.len() < MAX_SITES {
            self.reports.insert(head, report);
        }
    }

    pub fn hear_capacity(&mut self, now: Time, head: SocketAddr, report: CityCapacity) {
        self.processors.hear(now, head, report);
    }

    /// Follows what the heads of a fleet of so many servers have said of their processors.
    pub fn review_processors(&mut self, now: Time, servers: usize) {
        self.processors_per_s = self.processors.capacity(now, servers);
    }

    /// Takes the capacity of the median intake's link, if that is thin. Such links lengthen routes before any queue
    /// stands, and may have less room than the least capacity. Only then does it return a pace for the frames.
    pub fn hear_link(&mut self, bytes_per_s: Option<u32>) -> Option<u32> {
        let room = bytes_per_s.map(|link| link / LINK_BYTES_FOR_A_PURGE);
        self.room = room.map(|room| self.share(room, &self.peaks).max(LEAST_ROOM));
        // At a small share, other publishers would wait for seconds behind one large request.
        room.filter(|&room| room < LEAST_CAPACITY).and_then(|room| self.room.max(Some(room / 2)))
    }

    fn share(&self, capacity: u32, rates: &PerIntake<u32>) -> u32 {
        let mut demands = rates.clone();
        demands[self.own_stream] = u32::MAX;
        water_level(capacity, &mut demands)
    }

    /// Ends an interval. It goes by the median city, so a thin city or a bad region falls behind alone.
    /// Those of the `cities` that have not reported have no queue, or a lone laggard would speak for all.
    /// The intake itself may be behind with its reading.
    pub fn review(&mut self, now: Time, load: &Load, cities: usize, is_behind: bool) {
        for (rates, intervals) in [(&mut self.rates, 8), (&mut self.peaks, 64)] {
            widen(rates, load.purges_per_s.len(), || 0);
            for (rate, &newest) in rates.iter_mut().zip(&load.purges_per_s) {
                *rate = newest.max(*rate - rate.div_ceil(intervals));
            }
        }
        let total = load.purges_per_s.iter().fold(0, |total: u32, &rate| total.saturating_add(rate));
        self.mean_rate = self.mean_rate - self.mean_rate / 4 + total / 4;
        let behind = self.reports.values().filter(|report| report.is_behind).count();
        let lacks_processors = is_behind || BEHIND_ONE_IN * behind >= self.reports.len();
        let mut delays_us = Vec::from_iter(self.reports.drain().map(|(_, report)| report.delay_us));
        delays_us.resize(delays_us.len().max(cities.min(MAX_SITES)), 0);
        delays_us.sort_unstable();
        // A bunch of requests queues for a moment at any rate. That is no reason to cut a rate below the least.
        let median_us = delays_us.get(delays_us.len().saturating_sub(1) / 2).filter(|_| self.is_flood());
        let queue = median_us.map(|&it| Duration::from_micros(it.into())).filter(|&it| it > QUEUEING_TARGET);
        let estimate = match queue {
            None => self.grow(now),
            Some(delay) => self.cut(now, delay, lacks_processors),
        };
        (self.purges_per_s, self.had_queue) = ((estimate as u32).max(LEAST_CAPACITY), queue.is_some());
    }

    fn present_rate(&self) -> CarriedRate {
        let total = self.rates.iter().copied().map(f64::from).sum();
        CarriedRate { total, own: self.rates[self.own_stream].into() }
    }

    fn grow(&mut self, now: Time) -> f64 {
        let (present, (since, least)) = (self.present_rate(), self.calm);
        // One interval's dip says nothing. Nor is a rate beyond the processors' capacity healthy, although no queue stands yet.
        let carried =
            present.total.max(self.mean_rate.into()).min(f64::from(self.processors_per_s) / HEADROOM);
        let present = present.times(carried / present.total.max(1.0));
        let least = CarriedRate { total: least.total.min(present.total), own: least.own.min(present.own) };
        self.calm = (since, least);
        if f64::from(self.processors_per_s) < self.healthy.total.min(self.mean_rate.into()) {
            self.calm = (now, CarriedRate::UNBOUNDED);
        } else if now - since >= HEALTHY_AFTER {
            let former = self.healthy.times(1.0 - HEALTHY_AFTER.div_duration_f64(PEAK_LOAD_FADES_OVER));
            let newest = least.times(HEADROOM);
            self.healthy =
                CarriedRate { total: former.total.max(newest.total), own: former.own.max(newest.own) };
            self.calm = (now, CarriedRate::UNBOUNDED);
        }
        let estimate = f64::from(self.purges_per_s);
        (estimate * RETURNING_GAIN).min(self.healthy.total).max(estimate * PROBING_GAIN)
    }

    fn cut(&mut self, now: Time, delay: Duration, lacks_processors: bool) -> f64 {
        self.calm = (now, CarriedRate::UNBOUNDED);
        let mut estimate = f64::from(self.purges_per_s);
        if now - self.last_cut >= BACKPRESSURE_LAG {
            let (severity, [mild, severe]) = (delay.div_duration_f64(QUEUEING_SEVERE).min(1.0), CUTS);
            estimate = estimate.min(self.present_rate().total) * (mild + (severe - mild) * severity);
            // A queue that is back so soon shows that links have shrunk.
            if !lacks_processors && !self.had_queue && now - self.last_cut < 2 * HEALTHY_AFTER {
                self.healthy = self.healthy.times((estimate / self.healthy.total).min(1.0));
            }
            self.last_cut = now;
        }
        if lacks_processors { estimate.max(self.healthy.total) } else { estimate }
    }

    /// Whether all streams together bring more than the network always has room for.
    fn is_flood(&self) -> bool {
        self.mean_rate > LEAST_CAPACITY
    }

    /// This intake's max-min fair share of the estimate, or of `limit` if that is lower. What other intakes take never
    /// costs it a healthy load within the promised rate.
    pub fn allowance(&self, limit: u32) -> PushAllowance {
        let processors = self.processors_per_s.max(self.healthy.total as u32).max(LEAST_CAPACITY);
        let capacity = self.purges_per_s.min(processors).min(limit);
        let kept = (self.healthy.own as u32).min(LEAST_CAPACITY).min(limit);
        let CarriedRate { total, own } = self.present_rate();
        PushAllowance {
            per_s: self.share(capacity, &self.rates).max(kept).min(self.room.unwrap_or(u32::MAX)),
            spare_per_s: capacity.saturating_sub((total - own) as u32).max(kept),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(delay: Duration, is_behind: bool) -> Queueing {
        Queueing { delay_us: delay.as_micros() as u32, is_behind }
    }

    /// After intervals with these rates, in each of which so many of ten heads have reported a queue twice.
    fn allowance(complaints: u16, purges_per_s: &[u32]) -> u32 {
        let mut capacity = PushCapacity::new(0, 1);
        for &rate in purges_per_s {
            for port in (0..complaints).chain(0..complaints) {
                capacity.hear(([127, 0, 0, 1], port).into(), report(QUEUEING_SEVERE, false));
            }
            let load = Load { purges_per_s: [rate].into_iter().collect(), delay: None };
            capacity.review(Time::ZERO + BACKPRESSURE_LAG, &load, 10, false);
        }
        capacity.allowance(600_000).per_s
    }

    #[test]
    fn it_takes_most_cities_to_lower_the_allowance_however_often_they_report() {
        assert_eq!(
            [1, 5, 6].map(|complaints| allowance(complaints, &[400_000])),
            [600_000, 600_000, 200_000]
        );
    }

    /// The allowance after each interval, in which so much is offered and all heads say the same.
    fn allowances(script: &[(usize, u32, Option<Queueing>)]) -> Vec<u32> {
        let (mut capacity, mut now) = (PushCapacity::new(0, 1), Time::ZERO);
        let intervals = script.iter().flat_map(|&(count, rate, report)| vec![(rate, report); count]);
        let interval = |(offered, report): (u32, Option<Queueing>)| {
            now = now + larkspur_base::timing::LOAD_INTERVAL;
            report.into_iter().for_each(|it| capacity.hear(([127, 0, 0, 1], 1).into(), it));
            let purges_per_s = [offered.min(capacity.allowance(600_000).per_s)].into_iter().collect();
            capacity.review(now, &Load { purges_per_s, delay: None }, 1, false);
            capacity.allowance(600_000).per_s
        };
        intervals.map(interval).collect()
    }

    #[test]
    fn a_lack_of_processors_takes_away_only_what_is_above_the_healthy_rate() {
        let busy = Some(report(QUEUEING_SEVERE, true));
        let allowances = allowances(&[(30, 100_000, None), (3, 500_000, None), (50, 500_000, busy)]);
        assert!(allowances[45..].iter().all(|it| (100_000..120_000).contains(it)), "{allowances:?}");
    }

    #[test]
    fn full_links_go_below_the_healthy_rate_and_it_is_back_within_a_second() {
        let full = Some(report(QUEUEING_SEVERE, false));
        let allowances = allowances(&[(30, 500_000, None), (20, 500_000, full), (10, 500_000, None)]);
        assert!(allowances[49] < 100_000 && allowances[59] >= 500_000, "{allowances:?}");
    }

    #[test]
    fn links_that_have_shrunk_are_not_flooded_again_and_again() {
        let [full, calm] = [(6, 500_000, Some(report(QUEUEING_SEVERE, false))), (4, 500_000, None)];
        let allowances = allowances(&[(30, 500_000, None), full, calm, full, calm, full, calm]);
        assert!(allowances[59] < 250_000, "{allowances:?}");
    }

    #[test]
    fn a_bunch_after_a_stall_does_not_lower_it() {
        assert_eq!(allowance(10, &[40_000, 40_000, 40_000, 0, 80_000]), 600_000);
    }
}
