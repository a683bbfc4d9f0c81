//! What one *train* says of a link. A peer sends small datagrams, the *cars*, back to back, and the narrowest link on
//! the way spaces them by its sending time.
//!
//! Jitter spreads a train too, and a few milliseconds of it are as long as a thin link's. But a link makes the gaps
//! alike, and lets none be shorter. Jitter makes gaps of every length, so only an even train shows a capacity.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use larkspur_base::timing::{ARRIVAL_ERROR, LEAST_TRAIN_SPREAD, PEER_STALE_AFTER, TICK};
use larkspur_types::Time;

pub(super) const CAR_PADDING: [u8; 480] = [0; _];
/// With all headers.
pub(super) const CAR_BYTES: f32 = 545.0;
pub(super) const MOST_CARS: u8 = 20;
pub(super) const LEAST_CARS: u8 = 6;
/// A link has set the least gap if so many are that long. Jitter does that to about one train in a thousand.
const GAPS_AT_THE_LEAST: usize = 4;

pub(super) struct PacketTrain {
    pub from: SocketAddr,
    pub is_sender_thin: bool,
    pub asked: Time,
    /// When each reached the machine. A busy thread reads them at other intervals.
    pub cars: ArrayVec<Time, { MOST_CARS as usize }>,
}

impl PacketTrain {
    /// The shortest first.
    pub fn gaps(&self) -> Vec<Duration> {
        let mut gaps = Vec::from_iter(self.cars.windows(2).map(|pair| pair[1] - pair[0]));
        gaps.sort_unstable();
        gaps
    }

    /// Whether it is so even that only a thin link can have spaced it.
    pub fn is_exact(&self) -> bool {
        self.even_gap().is_some()
    }

    fn even_gap(&self) -> Option<Duration> {
        self.gaps()
            .array_windows::<8>()
            .find_map(|&[least, .., most]| are_alike(least, most).then_some(least))
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.cars.last().map_or(now - self.asked > PEER_STALE_AFTER, |&last| now - last > TICK)
    }

    /// A token bucket passes the first cars together, on what it has saved, and spaces only the last ones.
    fn shaped_gap(&self) -> Option<Duration> {
        let last = self.cars.last_chunk::<{ GAPS_AT_THE_LEAST + 1 }>()?;
        let gaps = || last.windows(2).map(|pair| pair[1] - pair[0]);
        let (least, most) = (gaps().min()?, gaps().max()?);
        let began_together = 4 * (self.cars[1] - self.cars[0]) < least;
        (began_together && are_alike(least, most)).then(|| (least + most) / 2)
    }

    /// In bytes a second. It is infinite if the cars came too close together to be timed, or too unevenly for a link.
    pub fn rate(&self, known: f32) -> Option<f32> {
        if let Some(gap) = self.shaped_gap() {
            return Some(CAR_BYTES / gap.as_secs_f32());
        }
        let mut gaps = self.gaps();
        // A stall may have split the train.
        let mean = gaps.iter().sum::<Duration>().checked_div(gaps.len() as u32)?;
        gaps.pop_if(|longest| *longest > 2 * mean);
        let longest_even = 2 * gaps[0] + ARRIVAL_ERROR;
        if gaps[gaps.len() * 7 / 8] > longest_even {
            // Cars that jitter brings to a thin link together still leave it one sending time apart.
            let is_thin = gaps.get(GAPS_AT_THE_LEAST - 1).is_some_and(|&gap| are_alike(gaps[0], gap));
            let gap = if is_thin { Some(gaps[0]) } else { self.even_gap() };
            return Some(gap.map_or(f32::INFINITY, |gap| CAR_BYTES / gap.as_secs_f32()));
        }
        // Jitter that keeps the order leaves a few long gaps in a close train.
        gaps.retain(|&gap| gap <= longest_even);
        let spread: Duration = gaps.iter().sum();
        if spread >= LEAST_TRAIN_SPREAD {
            return (gaps.len() >= 2).then(|| gaps.len() as f32 * CAR_BYTES / spread.as_secs_f32());
        }
        if let Some(gap) = self.even_gap() {
            return Some(CAR_BYTES / gap.as_secs_f32());
        }
        if gaps.len() >= usize::from(MOST_CARS) / 2 {
            return Some(f32::INFINITY);
        }
        // A few cars show only the least that the link carries.
        Some(gaps.len() as f32 * CAR_BYTES / LEAST_TRAIN_SPREAD.as_secs_f32())
            .filter(|&least| least > known && gaps.len() > 2)
    }
}

/// Whether both gaps can be the sending time of one thin link.
fn are_alike(shorter: Duration, longer: Duration) -> bool {
    shorter * u32::from(MOST_CARS - 1) >= LEAST_TRAIN_SPREAD && longer < shorter * 9 / 8
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rates of 1,000 trains, in Mbit/s, that meet jitter and 10% loss, and then a link.
    fn rates(jitter_us: u64, keeps_order: bool, mbit_s: u64) -> Vec<f32> {
        let mut random = fastrand::Rng::with_seed(1);
        let rate = |_| {
            let mut came_ns = Vec::from_iter((0..MOST_CARS).map(|_| random.u64(..=jitter_us * 1000)));
            came_ns.retain(|_| random.u8(..10) > 0);
            if !keeps_order {
                came_ns.sort_unstable();
            }
            let cars = came_ns.into_iter().scan(0, |free_ns, came_ns| {
                *free_ns = came_ns.max(*free_ns) + CAR_BYTES as u64 * 8000 / mbit_s;
                Some(Time::from_nanos(*free_ns))
            });
            let train = PacketTrain {
                is_sender_thin: false,
                from: ([127, 0, 0, 1], 1).into(),
                asked: Time::ZERO,
                cars: cars.collect(),
            };
            train.rate(f32::INFINITY).unwrap_or(f32::INFINITY) / 125_000.0
        };
        (0..1000).map(rate).collect()
    }

    #[test]
    fn jitter_of_any_size_seldom_passes_for_a_thin_link() {
        for jitter_us in [0, 300, 1000, 2000, 5000, 10_000, 30_000] {
            for keeps_order in [false, true] {
                let thin = rates(jitter_us, keeps_order, 1000).into_iter().filter(|&it| it < 100.0).count();
                assert!(thin <= 100, "{thin} with {jitter_us} µs, in order: {keeps_order}");
            }
        }
    }

    #[test]
    fn a_link_is_measured_behind_a_token_bucket_that_passes_the_first_cars_at_once() {
        let gap_ns = CAR_BYTES as u64 * 8000 / 5;
        for saved in 0..=14 {
            let came_ns = |car: u64| (car * 4000).max(car.saturating_sub(saved) * gap_ns);
            let cars = (0..MOST_CARS.into()).map(came_ns).map(Time::from_nanos).collect();
            let train = PacketTrain {
                is_sender_thin: false,
                from: ([127, 0, 0, 1], 1).into(),
                asked: Time::ZERO,
                cars,
            };
            let mbit_s = train.rate(f32::INFINITY).unwrap() / 125_000.0;
            assert!((4.9..5.1).contains(&mbit_s), "{mbit_s} Mbit/s with tokens for {saved} cars");
        }
    }

    #[test]
    fn a_thin_link_is_measured_through_jitter() {
        for (jitter_us, mbit_s) in [(0, 2), (0, 150), (1000, 50), (5000, 2), (5000, 16), (5000, 30)] {
            let is_right = |rate: &f32| (0.6..1.05).contains(&(rate / mbit_s as f32));
            let right = rates(jitter_us, false, mbit_s).into_iter().filter(is_right).count();
            assert!(right >= 950, "{right} with {jitter_us} µs at {mbit_s} Mbit/s");
        }
    }
}
