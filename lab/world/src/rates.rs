//! How `clock_rate` faults bend one node's clock.

use std::ops::Range;

/// How fast a clock runs under one `clock_rate` fault: 1 is true, and 0 is stopped.
/// The rates of faults that overlap multiply, so a stopped clock stays stopped.
pub fn clock_rate(ppm: f64) -> f64 {
    1.0 + ppm / 1e6
}

/// One clock's rate over true time, in whichever unit the caller counts.
#[derive(Clone, Debug, Default)]
pub struct Rates(Vec<(Range<i64>, f64)>);

impl Rates {
    pub fn add(&mut self, span: Range<i64>, ppm: f64) {
        self.0.push((span, clock_rate(ppm)));
    }

    /// Whether no fault ever bends it.
    pub fn is_true(&self) -> bool {
        self.0.is_empty()
    }

    /// The rate at this time, and when it may next change.
    pub fn at(&self, time: i64) -> (f64, i64) {
        let in_force = self.0.iter().filter(|(span, _)| span.contains(&time));
        let ends = self.0.iter().flat_map(|(span, _)| [span.start, span.end]);
        (in_force.map(|(_, rate)| rate).product(), ends.filter(|&end| end > time).min().unwrap_or(i64::MAX))
    }

    /// Cuts a span where the rate changes.
    pub fn stretches(&self, mut span: Range<i64>) -> impl Iterator<Item = (Range<i64>, f64)> {
        std::iter::from_fn(move || {
            let (rate, until) = (!span.is_empty()).then(|| self.at(span.start))?;
            let from = std::mem::replace(&mut span.start, until.min(span.end));
            Some((from..span.start, rate))
        })
    }

    /// Sums a function of the rate over a span.
    pub fn integrate(&self, span: Range<i64>, of_rate: impl Fn(f64) -> f64) -> i64 {
        let parts = self.stretches(span).map(|(span, rate)| (span.end - span.start) as f64 * of_rate(rate));
        parts.sum::<f64>() as i64
    }

    /// How far the clock advances in a span.
    pub fn elapsed(&self, span: Range<i64>) -> i64 {
        self.integrate(span, |rate| rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_rates_multiply() {
        let mut rates = Rates::default();
        rates.add(100..400, 1e6);
        rates.add(200..300, -1e6);
        assert_eq!(
            [0, 100, 200, 400].map(|at| rates.at(at)),
            [(1.0, 100), (2.0, 200), (0.0, 300), (1.0, i64::MAX)]
        );
        assert_eq!([0..500, 150..250, 200..300].map(|span| rates.elapsed(span)), [600, 100, 0]);
    }
}
