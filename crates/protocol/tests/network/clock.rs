use std::time::Duration;

use larkspur_types::Time;

/// One node's monotonic clock, as a function of true time.
#[derive(Clone, Copy)]
pub struct Clock {
    reading: Time,
    /// The true time of that reading.
    read_at: Duration,
    rate: f64,
    /// All that it had gained and lost by that reading.
    error: Duration,
}

impl Clock {
    pub fn new(reading: Time, now: Duration) -> Self {
        Self { reading, read_at: now, rate: 1.0, error: Duration::ZERO }
    }

    pub fn read(&self, now: Duration) -> Time {
        self.reading + Duration::from_nanos(((now - self.read_at).as_nanos() as f64 * self.rate) as u64)
    }

    /// All that it has gained and lost.
    pub fn error(&self, now: Duration) -> Duration {
        self.error + (now - self.read_at).mul_f64((self.rate - 1.0).abs())
    }

    pub fn set_rate(&mut self, now: Duration, rate: f64) {
        *self = Self { reading: self.read(now), read_at: now, rate, error: self.error(now) };
    }

    pub fn jump(&mut self, by: Duration) {
        self.reading = self.reading + by;
        self.error += by;
    }

    pub fn rewind(&mut self, by: Duration) {
        self.reading = self.reading - by;
    }
}
