//! A weighted histogram of latencies, in which "never" is a value.

use serde::{Deserialize, Serialize};

use crate::Micros;

const UNIT_US: u64 = 100;
/// Bins are one unit wide up to here (204.8 ms), which covers the figures that are compared closely.
const LINEAR_BITS: u32 = 11;
/// Above that, each doubling has this many bits of bins, so that they are at most 0.4% wide.
const OCTAVE_BITS: u32 = 8;

/// The bin whose upper edge is the first at or above `latency_us`.
#[inline]
pub(super) fn bin(latency_us: Micros) -> usize {
    let units = (latency_us.max(1) as u64 - 1) / UNIT_US;
    if units < 1 << LINEAR_BITS {
        return units as usize;
    }
    let octave = units.ilog2();
    let step = (units >> (octave - OCTAVE_BITS)) - (1 << OCTAVE_BITS);
    (1 << LINEAR_BITS) + (((octave - LINEAR_BITS) as usize) << OCTAVE_BITS) + step as usize
}

fn upper_edge_ms(bin: usize) -> f64 {
    let units = match bin.checked_sub(1 << LINEAR_BITS) {
        None => bin as u64 + 1,
        Some(above) => {
            let (octave, step) = (above >> OCTAVE_BITS, above % (1 << OCTAVE_BITS));
            ((1 << OCTAVE_BITS) + step as u64 + 1) << (octave as u32 + LINEAR_BITS - OCTAVE_BITS)
        }
    };
    (units * UNIT_US) as f64 / 1000.0
}

/// Quantiles are read at a bin's upper edge, so rounding never flatters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    bins: Vec<u64>,
    never: u64,
}

impl Histogram {
    #[inline]
    pub fn add(&mut self, latency_us: Micros, weight: u64) {
        self.add_to(Some(bin(latency_us)), weight);
    }

    /// No bin means never.
    #[inline]
    pub(super) fn add_to(&mut self, bin: Option<usize>, weight: u64) {
        let Some(bin) = bin else { return self.add_never(weight) };
        if bin >= self.bins.len() {
            self.bins.resize(bin + 1, 0);
        }
        self.bins[bin] += weight;
    }

    pub fn add_never(&mut self, weight: u64) {
        self.never += weight;
    }

    pub fn merge(&mut self, other: &Self) {
        self.bins.resize(self.bins.len().max(other.bins.len()), 0);
        self.bins.iter_mut().zip(&other.bins).for_each(|(mine, theirs)| *mine += theirs);
        self.never += other.never;
    }

    pub fn total(&self) -> u64 {
        self.bins.iter().sum::<u64>() + self.never
    }

    pub fn never(&self) -> u64 {
        self.never
    }

    /// Infinite if that share never arrived, and NaN if the histogram is empty.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let total = self.total();
        if total == 0 {
            return f64::NAN;
        }
        let wanted = ((total as f64 * share).ceil() as u64).clamp(1, total);
        let mut seen = 0;
        let reached = self.bins.iter().position(|weight| {
            seen += weight;
            seen >= wanted
        });
        reached.map_or(f64::INFINITY, upper_edge_ms)
    }
}

impl<'a> std::iter::Sum<&'a Histogram> for Histogram {
    fn sum<I: Iterator<Item = &'a Histogram>>(parts: I) -> Self {
        let mut whole = Self::default();
        parts.for_each(|part| whole.merge(part));
        whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_never_understated_and_hardly_overstated() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100_000 {
            let bits = random.u32(1..34);
            let us = random.i64(1..1 << bits);
            let (exact, read) = (us as f64 / 1000.0, upper_edge_ms(bin(us)));
            assert!(read >= exact && read <= (exact + 0.1).max(exact * 1.004), "{exact} read as {read}");
        }
    }

    #[test]
    fn the_promised_limits_lie_on_edges() {
        assert_eq!(upper_edge_ms(bin(150_000)), 150.0);
        assert!(upper_edge_ms(bin(150_001)) > 150.0);
    }

    #[test]
    fn what_never_arrives_is_infinite() {
        let mut histogram = Histogram::default();
        assert!(histogram.quantile_ms(0.5).is_nan());
        histogram.add(10_000, 998);
        histogram.add_never(2);
        assert_eq!(histogram.quantile_ms(0.95), 10.0);
        assert_eq!(histogram.quantile_ms(0.999), f64::INFINITY);
    }
}
