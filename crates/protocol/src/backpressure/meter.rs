use std::time::Duration;

use larkspur_types::Time;

use super::LEAST_CAPACITY;
use crate::position::PerIntake;
use crate::streams::{Arrival, Streams};
use crate::timing::{BASE_DELAY_WINDOW, FRAME_FRESH_FOR, LOAD_INTERVAL};

/// A stream that brings less than this part of the load has too few frames to judge by, and is not the cause.
const NEGLIGIBLE_SHARE: u32 = 16;

/// What one stream brought in one interval.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StreamLoad {
    pub purges_per_s: u32,
    /// The shortest time that a frame spent in queues or waiting for an earlier one. Jitter and repaired losses
    /// let some frames through promptly, so only a standing queue or a standing gap raises it.
    pub delay: Duration,
}

pub(crate) struct Load(pub PerIntake<StreamLoad>);

impl Load {
    pub fn purges_per_s(&self) -> u32 {
        self.0.iter().fold(0, |sum, stream| sum.saturating_add(stream.purges_per_s))
    }

    /// The streams whose intakes need to hear of their delay.
    pub fn heavy_streams(&self) -> impl Iterator<Item = (u8, Duration)> {
        let total = self.purges_per_s();
        let is_heavy = move |stream: &StreamLoad| {
            total >= LEAST_CAPACITY && stream.purges_per_s >= total / NEGLIGIBLE_SHARE
        };
        (0..).zip(&self.0).filter(move |(_, load)| is_heavy(load)).map(|(index, load)| (index, load.delay))
    }
}

/// A frame's transit is its arrival on this node's clock less its stamp on the stream's. Only differences between
/// transits mean anything. Each figure is the least in its period, or `i64::MAX`.
#[derive(Clone, Copy)]
struct StreamMeter {
    purges: usize,
    transit_us: i64,
    /// In this window and the last, so that a longer route or a drifting clock is soon forgiven.
    base_us: [i64; 2],
}

pub(crate) struct Meter {
    streams: PerIntake<StreamMeter>,
    interval_began: Time,
    window_began: Time,
}

impl Meter {
    pub fn new(now: Time, intakes: usize) -> Self {
        let idle = StreamMeter { purges: 0, transit_us: i64::MAX, base_us: [i64::MAX; 2] };
        Self { streams: (0..intakes).map(|_| idle).collect(), interval_began: now, window_began: now }
    }

    /// A backlog that is being read is no load on the push.
    pub fn count(&mut self, now: Time, Arrival { frame, issued_by, .. }: &Arrival, streams: &Streams) {
        if now - *issued_by >= FRAME_FRESH_FOR {
            return;
        }
        let meter = &mut self.streams[usize::from(frame.stream)];
        let transit_us = (now.as_nanos() / 1_000).wrapping_sub(frame.stamp_us) as i64;
        meter.purges += frame.borrowed().purges().len();
        meter.base_us[0] = meter.base_us[0].min(transit_us);
        if streams.get(frame.stream).held.prefix() >= frame.position {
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
        let take = |meter: &mut StreamMeter| {
            let [base_us, last_base_us] = meter.base_us;
            let load = StreamLoad {
                purges_per_s: (meter.purges as f64 / elapsed.as_secs_f64()) as u32,
                delay: Duration::from_micros(meter.transit_us.abs_diff(base_us.min(last_base_us))),
            };
            (meter.purges, meter.transit_us) = (0, i64::MAX);
            if ends_window {
                meter.base_us = [i64::MAX, base_us];
            }
            load
        };
        Some(Load(self.streams.iter_mut().map(take).collect()))
    }
}
