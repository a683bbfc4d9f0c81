use std::time::Duration;

use larkspur_base::timing::{BASE_DELAY_WINDOW, LOAD_INTERVAL, QUEUEING_SEVERE};
use larkspur_streams::{Arrival, Streams};
use larkspur_types::Time;
use larkspur_types::position::{PerIntake, Position};

use super::LEAST_CAPACITY;
use super::processor::ProcessorMeter;

/// What the streams brought in one interval.
pub struct Load {
    pub purges_per_s: PerIntake<u32>,
    /// For each stream, the shortest time that a frame spent in queues, averaged over the purges. Jitter and
    /// repaired losses let some frames through promptly, so only a standing queue raises it. `None` if the load
    /// was too light to matter.
    pub delay: Option<Duration>,
}

/// A frame's transit is its arrival on this node's clock less its stamp on the stream's. Only differences between
/// transits mean anything. Each figure is the least in its period, or `i64::MAX`.
#[derive(Clone, Copy)]
struct StreamMeter {
    purges: u64,
    transit_us: i64,
    /// In this window and the last, so that a longer route or a drifting clock is soon forgiven.
    base_us: [i64; 2],
    /// A position that was the highest, and when. It is renewed once no gap is left below it.
    mark: (Position, Time),
    /// When a frame last came.
    heard_at: Time,
}

pub struct Meter {
    pub processor: ProcessorMeter,
    streams: PerIntake<StreamMeter>,
    interval_began: Time,
    window_began: Time,
}

impl Meter {
    pub fn new(now: Time, intakes: usize) -> Self {
        let idle = StreamMeter {
            purges: 0,
            transit_us: i64::MAX,
            base_us: [i64::MAX; 2],
            mark: (Position(0), now),
            heard_at: now,
        };
        Self {
            processor: ProcessorMeter::new(now),
            streams: (0..intakes).map(|_| idle).collect(),
            interval_began: now,
            window_began: now,
        }
    }

    /// Makes room for intakes that have been added.
    pub fn widen(&mut self, now: Time, intakes: usize) {
        self.streams.extend(Self::new(now, intakes).streams.into_iter().skip(self.streams.len()));
    }

    /// A backlog that is being read is no load on the push.
    pub fn count(&mut self, now: Time, Arrival { frame, is_fresh, .. }: &Arrival, streams: &Streams) {
        if !is_fresh {
            return;
        }
        let meter = &mut self.streams[usize::from(frame.stream)];
        let transit_us = (now.as_nanos() / 1_000).wrapping_sub(frame.stamp_us) as i64;
        let purges = frame.borrowed().purges().len();
        meter.purges += purges as u64;
        self.processor.count(purges);
        meter.base_us[0] = meter.base_us[0].min(transit_us);
        let held = &streams.get(frame.stream).held;
        // A full link lets some frames through. The gap after a long silence is a split's, and repair has yet to try it.
        let was_silent = now - std::mem::replace(&mut meter.heard_at, now) > BASE_DELAY_WINDOW / 4;
        if was_silent || held.prefix() >= meter.mark.0 {
            meter.mark = (held.highest(), now);
        }
        // A link with no room to queue drops frames instead. That shows as gaps that repair never clears, and
        // counts as the longest delay.
        if now - meter.mark.1 < BASE_DELAY_WINDOW / 2 {
            meter.transit_us = meter.transit_us.min(transit_us);
        }
    }

    /// Ends the interval, if it is due.
    pub fn take_load(&mut self, now: Time) -> Option<Load> {
        let elapsed = Some(now - self.interval_began).filter(|&elapsed| elapsed >= LOAD_INTERVAL)?;
        let ends_window = now - self.window_began >= BASE_DELAY_WINDOW;
        self.interval_began = now;
        if ends_window {
            self.window_began = now;
        }
        let rate = |purges: u64| (purges as f64 / elapsed.as_secs_f64()) as u32;
        let purges_per_s = self.streams.iter().map(|meter| rate(meter.purges)).collect();
        let (mut purges, mut waited_us) = (0, 0);
        for meter in &mut self.streams {
            let [base_us, last_base_us] = meter.base_us;
            let delay_us = meter.transit_us.abs_diff(base_us.min(last_base_us));
            waited_us += meter.purges * delay_us.min(QUEUEING_SEVERE.as_micros() as u64);
            purges += meter.purges;
            (meter.purges, meter.transit_us) = (0, i64::MAX);
            if ends_window {
                meter.base_us = [i64::MAX, base_us];
            }
        }
        let delay = (rate(purges) >= LEAST_CAPACITY).then(|| Duration::from_micros(waited_us / purges));
        Some(Load { purges_per_s, delay })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use larkspur_frame::Frame;
    use larkspur_streams::{Check, Via};

    /// The delay reported in each interval of 4 s, while a full frame is sent each millisecond.
    fn delays_ms(transit_ms: impl Fn(u64) -> Option<u64>) -> Vec<u128> {
        let at = |ms| Time::from_nanos(1_000_000_000_000) + Duration::from_millis(ms);
        let (mut streams, mut meter) = (Streams::new(vec![Default::default()], at(0)), Meter::new(at(0), 1));
        let mut arrivals = Vec::from_iter((1..4_000).filter_map(|ms| Some((ms + transit_ms(ms)?, ms))));
        arrivals.sort_unstable();
        let arrive = |(arrived_ms, ms)| {
            let (position, payload) = (Position(ms), [0; 800][..].into());
            let frame: Frame = Frame { stream: 0, position, skipped: 0, stamp_us: ms * 1_000, payload };
            let arrival = streams.accept(at(arrived_ms), frame.borrowed(), Via::Push, Check::Done)?;
            meter.count(at(arrived_ms), &arrival, &streams);
            Some(meter.take_load(at(arrived_ms))?.delay?.as_millis())
        };
        arrivals.into_iter().filter_map(arrive).collect()
    }

    #[test]
    fn the_gap_of_a_split_is_not_reported_at_once() {
        let split = delays_ms(|ms| (!(500..3_200).contains(&ms)).then_some(30));
        assert!(split.len() > 8 && split.iter().all(|&delay| delay == 0), "{split:?}");
    }

    #[test]
    fn gaps_that_overlap_are_not_reported_if_each_is_soon_repaired() {
        let lossy = delays_ms(|ms| Some(if ms % 10 == 0 { 90 } else { 30 }));
        assert!(lossy[..38].iter().all(|&delay| delay == 0), "{lossy:?}");
    }

    #[test]
    fn only_a_standing_queue_or_a_lasting_gap_is_reported() {
        let jitter_and_repairs = delays_ms(|ms| Some(if ms % 500 == 0 { 150 } else { 30 + ms % 20 }));
        assert!(jitter_and_repairs.len() > 30 && jitter_and_repairs[..38].iter().all(|&delay| delay == 0));
        assert_eq!(delays_ms(|ms| Some(if ms < 1_000 { 30 } else { 42 }))[20], 12);
        let policed = delays_ms(|ms| (ms < 500 || ms % 4 != 0).then_some(30));
        assert_eq!((policed[20], policed[35]), (0, QUEUEING_SEVERE.as_millis()));
    }
}
