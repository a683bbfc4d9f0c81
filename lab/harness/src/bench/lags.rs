//! The report's account of the delays that the machines added to the world's.

use std::collections::BTreeMap;

use larkspur_emulator::{Count, Lag, Readings};
use serde_json::{Value, json};

/// To the hundredth, which keeps a report on many machines short.
pub fn round(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}

pub fn figures(readings: &Readings) -> Value {
    let of = |lag| {
        let [p50, p95, p99] = [0.5, 0.95, 0.99].map(|share| round(readings.quantile_ms(lag, share)));
        let mean = round(readings.mean_ms(lag));
        json!({"datagrams": readings.datagrams(lag), "mean": mean, "p50": p50, "p95": p95, "p99": p99})
    };
    json!(BTreeMap::from(Lag::ALL.map(|lag| (lag, of(lag)))))
}

/// The share of bytes that left one machine and reached no node on another, if any left.
pub fn lost_ratio(readings: &Readings) -> Option<f64> {
    let [sent, received] = [Count::BytesSent, Count::BytesReceived].map(|count| readings.count(count));
    (sent > 0).then(|| sent.saturating_sub(received) as f64 / sent as f64)
}

pub fn note(readings: &Readings) -> Option<String> {
    let lost_percent = lost_ratio(readings)? * 100.0;
    let [between, inside, left_between, left_inside] =
        [Lag::TransitBetweenCities, Lag::TransitInCity, Lag::UnabsorbedBetweenCities, Lag::UnabsorbedInCity]
            .map(|lag| readings.mean_ms(lag));
    Some(format!(
        "Crossing machines took {between:.2} ms between cities and {inside:.2} inside them, on average. \
         Of that, {left_between:.2} and {left_inside:.2} came on top of the world's delay. \
         {lost_percent:.1}% of those bytes were not received."
    ))
}
