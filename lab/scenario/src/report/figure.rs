//! Numbers that may be infinite or unknown.

use std::fmt;

use serde::{Serialize, Serializer};

use crate::Histogram;

const INFINITE: &str = "infinite";

/// In JSON it is a number, `"infinite"`, or `null` when nothing was measured (NaN).
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Figure(pub f64);

impl Figure {
    pub(super) fn from_json(value: &serde_json::Value) -> Self {
        Self(value.as_f64().unwrap_or(if value == INFINITE { f64::INFINITY } else { f64::NAN }))
    }
}

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            f64::INFINITY => serializer.serialize_str(INFINITE),
            number if number.is_finite() => serializer.serialize_f64((number * 1e6).round() / 1e6),
            _ => serializer.serialize_none(),
        }
    }
}

/// It obeys width and precision, with one decimal by default.
impl fmt::Display for Figure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self.0 {
            f64::INFINITY => "never".to_owned(),
            number if number.is_finite() => format!("{number:.*}", formatter.precision().unwrap_or(1)),
            _ => "-".to_owned(),
        };
        write!(formatter, "{text:>0$}", formatter.width().unwrap_or(0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Quantiles {
    pub p50: Figure,
    pub p95: Figure,
    #[serde(rename = "p99.9")]
    pub p99_9: Figure,
}

impl Quantiles {
    fn new(figures: [f64; 3]) -> Self {
        let [p50, p95, p99_9] = figures.map(Figure);
        Self { p50, p95, p99_9 }
    }

    pub(super) fn over(self, floor: Self) -> Self {
        Self::new([self.p50.0 - floor.p50.0, self.p95.0 - floor.p95.0, self.p99_9.0 - floor.p99_9.0])
    }

    /// Each quantile at its worst, which need not be in the same histogram.
    pub(super) fn worst(all: impl IntoIterator<Item = Self>) -> Self {
        let worse = |a: Self, b: Self| {
            Self::new([a.p50.0.max(b.p50.0), a.p95.0.max(b.p95.0), a.p99_9.0.max(b.p99_9.0)])
        };
        all.into_iter().fold(Self::new([f64::NAN; 3]), worse)
    }
}

impl From<&Histogram> for Quantiles {
    fn from(histogram: &Histogram) -> Self {
        Self::new([0.5, 0.95, 0.999].map(|share| histogram.quantile_ms(share)))
    }
}

impl From<larkspur_world::Percentiles> for Quantiles {
    fn from(floor: larkspur_world::Percentiles) -> Self {
        Self::new([floor.p50, floor.p95, floor.p99_9])
    }
}
