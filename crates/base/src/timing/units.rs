//! The terms in which timing is written.

use std::time::Duration;

pub(super) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(super) const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Fails the build unless the durations on the left add up to less than the one on the right.
macro_rules! fits {
    ($($part:expr),+ => $whole:expr) => {
        const _: () = assert!(0 $(+ $part.as_nanos())+ < $whole.as_nanos());
    };
}
pub(super) use fits;

/// How often to ask a node, and how soon to ask again when it has not answered.
#[derive(Clone, Copy)]
pub struct Cadence {
    pub interval: Duration,
    pub retry: Duration,
}
