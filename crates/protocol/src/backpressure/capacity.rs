use std::time::Duration;

use larkspur_types::{Time, water_level};

use super::LEAST_CAPACITY;
use super::meter::Load;
use crate::position::PerIntake;
use crate::timing::{BACKPRESSURE_LAG, QUEUEING_TARGET};

fn knob(name: &str, default: f64) -> f64 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) }

/// An intake's estimate of how many purges a second the push can carry, for all streams together.
pub(crate) struct Capacity {
    own_stream: usize,
    purges_per_s: u32,
    /// What each stream has brought lately. It falls slowly, or all intakes would fill the same lull at once.
    rates: PerIntake<u32>,
    /// Heads that have reported in this interval, and those of them with a queue.
    reports: u32,
    complaints: u32,
    last_cut: Time,
}

impl Capacity {
    pub fn new(own_stream: u8, intakes: usize) -> Self {
        Self {
            own_stream: own_stream.into(),
            purges_per_s: u32::MAX,
            rates: (0..intakes).map(|_| 0).collect(),
            reports: 0,
            complaints: 0,
            last_cut: Time::ZERO,
        }
    }

    pub fn hear(&mut self, delay: Duration) {
        self.reports = self.reports.saturating_add(1);
        self.complaints = self.complaints.saturating_add((delay.as_secs_f64() > QUEUEING_TARGET.as_secs_f64() * knob("K_T", 1.0)).into());
    }

    /// Ends an interval. It takes many cities to slow the world, so a thin one falls behind alone.
    pub fn review(&mut self, now: Time, load: &Load) {
        for (rate, stream) in self.rates.iter_mut().zip(&load.0) {
            *rate = stream.purges_per_s.max(*rate - rate.div_ceil(knob("K_D", 8.0) as u32));
        }
        let (reports, complaints) = (std::mem::take(&mut self.reports), std::mem::take(&mut self.complaints));
        let estimate = f64::from(self.purges_per_s);
        let estimate = if complaints as f64 <= reports as f64 * knob("K_Q", 0.33) {
            // Silence means that the load is light, and the old estimate says little about the next flood.
            estimate * if reports == 0 { 1.1 } else { knob("K_UP", 1.01) }
        } else if now - self.last_cut >= BACKPRESSURE_LAG {
            self.last_cut = now;
            estimate.min(load.purges_per_s().into()) * knob("K_CUT", 0.8)
        } else {
            estimate
        };
        if knob("K_LOG", 0.0) > 0.0 && reports > 0 { eprintln!("{:.1} s{} {complaints}/{reports} own {} total {} est {estimate:.0}", now.as_nanos() as f64 / 1e9 % 1000.0, self.own_stream, self.rates[self.own_stream], load.purges_per_s()); }
        if knob("K_OFF", 0.0) == 0.0 {
        self.purges_per_s = (estimate as u32).max(LEAST_CAPACITY);
        }
    }

    /// This intake's max-min fair share of the estimate, or of `limit` if that is lower.
    pub fn allowance(&self, limit: u32) -> u32 {
        let mut demands = self.rates.clone();
        demands[self.own_stream] = u32::MAX;
        water_level(self.purges_per_s.min(limit), &mut demands)
    }
}
