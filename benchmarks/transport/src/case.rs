use std::ops::Range;

/// The default is one reader and three sources across an ocean, on an idle gigabit that loses a tenth each way.
#[derive(Clone)]
pub struct Case {
    pub readers: usize,
    pub sources: usize,
    pub mbit_s: f64,
    /// How much sending time the bottleneck's queue holds.
    pub queue_ms: f64,
    pub round_trip_ms: f64,
    pub loss_percent: f64,
    /// Each datagram is delayed by up to so much, which reorders them.
    pub jitter_ms: f64,
    /// The way back is so much longer than the readers have been told.
    pub detour_ms: f64,
    /// Each host is frozen for this share of the time, for 5 to 50 ms at once.
    pub stalls_percent: f64,
    /// In these seconds, traffic that never yields offers a tenth more than the bottleneck can carry.
    pub flood_s: Range<f64>,
    pub seconds: u64,
    pub seed: u64,
}

impl Default for Case {
    fn default() -> Self {
        Self {
            readers: 1,
            sources: 3,
            mbit_s: 1000.0,
            queue_ms: 50.0,
            round_trip_ms: 80.0,
            loss_percent: 10.0,
            jitter_ms: 0.1,
            detour_ms: 0.0,
            stalls_percent: 0.0,
            flood_s: 0.0..0.0,
            seconds: 8,
            seed: 1,
        }
    }
}

impl Case {
    /// Six servers of one machine, which read from others in their city.
    pub fn shared_machine() -> Self {
        Self {
            readers: 6,
            sources: 4,
            mbit_s: 300.0,
            queue_ms: 1000.0,
            round_trip_ms: 0.5,
            ..Self::default()
        }
    }

    /// A city's two feeders.
    pub fn thin_city(mbit_s: f64, queue_ms: f64) -> Self {
        Self { readers: 2, mbit_s, queue_ms, seconds: 20, ..Self::default() }
    }
}
