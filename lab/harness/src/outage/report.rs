//! What the origin and the readers saw, second by second.

use std::fmt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Serialize, Serializer};

/// Edges have this many seconds to learn what the origin can take.
pub const LEARNING_S: usize = 2;

#[derive(Clone, Default, Serialize)]
pub struct Span {
    /// Requests that reached the origin, and those that it answered with a page or a 304.
    pub offered: u64,
    pub served: u64,
    /// Reads count when they begin.
    pub good: Reads,
    pub errors: Reads,
    /// Misses of another publisher, whose origin is well.
    pub bystander_good: Reads,
    pub bystander_errors: Reads,
}

/// How long each took.
#[derive(Clone, Default)]
pub struct Reads(pub Vec<Duration>);

impl Reads {
    fn ms_at(&self, quantile: f64) -> u128 {
        let Some(last) = self.0.len().checked_sub(1) else { return 0 };
        self.0.clone().select_nth_unstable((last as f64 * quantile) as usize).1.as_millis()
    }
}

impl Serialize for Reads {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let times = [("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1.0)];
        let times = times.map(|(name, quantile)| (name, self.ms_at(quantile)));
        serializer.collect_map([("count", self.0.len() as u128)].into_iter().chain(times))
    }
}

impl fmt::Display for Reads {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:>7} {:>6} {:>6}", self.0.len(), self.ms_at(0.5), self.ms_at(0.99))
    }
}

impl fmt::Display for Span {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:>7} {:>7} {} {}", self.offered, self.served, self.good, self.errors)
    }
}

pub struct Tally {
    pub began: Instant,
    seconds: Mutex<Vec<Span>>,
}

impl Tally {
    pub fn new(seconds: usize) -> Self {
        Self { began: Instant::now(), seconds: Mutex::new(vec![Span::default(); seconds]) }
    }

    pub fn at(&self, time: Instant, count: impl FnOnce(&mut Span)) {
        self.seconds.lock().get_mut((time - self.began).as_secs() as usize).map(count);
    }

    pub fn report(&self, trouble_s: usize) -> Report {
        let seconds = self.seconds.lock().clone();
        let mut overloaded = Span::default();
        for second in &seconds[LEARNING_S..trouble_s] {
            overloaded.offered += second.offered;
            overloaded.served += second.served;
            overloaded.good.0.extend(&second.good.0);
            overloaded.errors.0.extend(&second.errors.0);
            overloaded.bystander_good.0.extend(&second.bystander_good.0);
            overloaded.bystander_errors.0.extend(&second.bystander_errors.0);
        }
        let after = &seconds[trouble_s..];
        let last_bad = after.iter().rposition(|second| second.errors.0.len() * 99 > second.good.0.len());
        Report {
            offered_to_served: overloaded.offered as f64 / overloaded.served as f64,
            recovery_s: Some(last_bad.map_or(0, |last| last + 1)).filter(|&time| time < after.len()),
            overloaded,
            seconds,
        }
    }
}

#[derive(Serialize)]
pub struct Report {
    offered_to_served: f64,
    /// From the origin's recovery until under 1% of reads fail. `None` if the run ended first.
    recovery_s: Option<usize>,
    /// From [`LEARNING_S`] until the origin recovers.
    overloaded: Span,
    seconds: Vec<Span>,
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "Second Offered  Served    Good p50 ms p99 ms  Errors p50 ms p99 ms")?;
        for (number, second) in self.seconds.iter().enumerate() {
            writeln!(out, "{number:>6} {second}")?;
        }
        let Span { good, errors, bystander_good, bystander_errors, .. } = &self.overloaded;
        writeln!(out, "From second {LEARNING_S} until the origin recovered:\n   All {}", self.overloaded)?;
        write!(
            out,
            "Offered {:.2} times what it served. Errors {:.1}%. Another publisher: {} errors, p99 {} ms. Recovery: {}.",
            self.offered_to_served,
            100.0 * errors.0.len() as f64 / (good.0.len() + errors.0.len()) as f64,
            bystander_errors.0.len(),
            bystander_good.ms_at(0.99),
            self.recovery_s.map_or("none".into(), |time| format!("{time} s")),
        )
    }
}
