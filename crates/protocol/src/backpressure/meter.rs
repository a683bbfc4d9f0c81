use std::time::Duration;

use larkspur_types::Time;

use super::LEAST_CAPACITY;
use crate::position::PerIntake;
use crate::streams::{Arrival, Streams};
use crate::timing::{BASE_DELAY_WINDOW, FRAME_FRESH_FOR, LOAD_INTERVAL, QUEUEING_SEVERE};

/// What the streams brought in one interval.
pub(crate) struct Load {
    pub purges_per_s: PerIntake<u32>,
    /// For each stream, the shortest time that a frame spent in queues or waiting for an earlier one, averaged
    /// over the purges. Jitter and repaired losses let some frames through promptly, so only a standing queue or
    /// a standing gap raises it. `None` if the load was too light to matter.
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
        meter.purges += frame.borrowed().purges().len() as u64;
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
