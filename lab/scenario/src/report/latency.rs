//! Every latency figure of a report, each with its physical floor.

use std::collections::BTreeMap;

use larkspur_world::Continent;
use serde::Serialize;

use super::floors::Floors;
use super::{Figure, Quantiles};
use crate::check::{Evidence, times_to_be_in_force};
use crate::latency::{LastTimes, Late, ServerTally, frames_of};
use crate::{Histogram, Micros, Plan, Record, ms_to_us};

const WINDOW_S: usize = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Latency {
    /// From the first byte reaching the intake to the server applying it, over all connected servers.
    pub latency_ms: Quantiles,
    pub floor_ms: Quantiles,
    pub pairs_measured: u64,
    pub pairs_never_arrived: u64,
    /// Left to catch-up, because the schedule had the server cut off or down.
    pub pairs_while_absent: u64,
    /// Measured, although the faults left no way to keep the speed promise.
    pub pairs_excused: u64,
    pub from_first_send_ms: Quantiles,
    pub from_first_send_floor_ms: Quantiles,
    pub to_last_server_ms: Quantiles,
    /// The same among the servers of real machines that were not starved.
    pub to_last_sound_server_ms: Quantiles,
    pub to_last_server_floor_ms: Quantiles,
    /// From the first byte reaching the intake to the reply leaving it.
    pub acknowledgement_ms: Quantiles,
    pub acknowledgement_floor_ms: Quantiles,
    /// From the first byte reaching the intake to the publisher hearing `done`.
    pub receipt_ms: Quantiles,
    /// From a change to the table being sent to its being in force on a connected node.
    pub change_in_force_ms: Quantiles,
    /// From its being sent to an intake's saying that it is in force everywhere.
    pub change_confirmed_ms: Quantiles,
    pub worst_10s_ms: Quantiles,
    /// Of the servers' own figures, over the same pairs as `latency_ms`.
    pub worst_server_ms: Quantiles,
    /// The same without the excused pairs.
    pub worst_promised_ms: Quantiles,
    pub worst_server_floor_ms: Quantiles,
    /// The most by which any server's own figure exceeds its own floor.
    pub worst_server_over_floor_ms: Quantiles,
    /// The slowest p95 first.
    pub cities: Vec<CityLatency>,
    pub continents: BTreeMap<Continent, Quantiles>,
    pub distribution: Vec<Point>,
}

#[derive(Clone, Debug, Serialize)]
pub struct CityLatency {
    pub city: String,
    pub name: String,
    pub continent: Continent,
    pub servers: usize,
    pub mbit_s: f64,
    pub burst_ms: Option<f64>,
    pub latency_ms: Quantiles,
    pub floor_ms: Quantiles,
    /// The p95 that `fast` judges, on the server where it is farthest over the floor that the faults left.
    pub judged_p95_ms: Figure,
    pub over_own_floor_ms: Figure,
    /// When that server was late.
    pub late: Vec<Late>,
}

/// This share of pairs took no longer than this.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Point {
    pub share: f64,
    pub latency_ms: Figure,
    pub floor_ms: Figure,
}

impl Latency {
    pub(super) fn new(evidence: &Evidence) -> Self {
        let Evidence { plan, record, .. } = evidence;
        let tally = &record.tally;
        let floors = Floors::new(plan, record);
        let (all, seconds) = (0..usize::MAX, tally.seconds());
        let pooled = tally.slice(all.clone(), |_| true);
        let window = |start| Quantiles::from(&tally.slice(start..start + WINDOW_S, |_| true));
        let continent = |continent| (continent, tally.slice(all.clone(), |zone| zone.continent == continent));
        let continents = Continent::ALL.into_iter().map(continent).filter(|(_, latency)| latency.total() > 0);
        let cities = cities(plan, record, &floors.by_city);
        Self {
            latency_ms: (&pooled).into(),
            floor_ms: floors.pooled,
            pairs_measured: pooled.total(),
            pairs_never_arrived: pooled.never(),
            pairs_while_absent: tally.servers.values().map(ServerTally::missed_in_all).sum(),
            pairs_excused: tally.servers.values().map(|server| server.excused.total()).sum(),
            from_first_send_ms: (&tally.from_first_send).into(),
            from_first_send_floor_ms: floors.from_publisher,
            to_last_server_ms: (&to_last_server(record, &tally.last)).into(),
            to_last_sound_server_ms: (&to_last_server(record, &tally.last_sound)).into(),
            to_last_server_floor_ms: floors.last_server,
            acknowledgement_ms: (&acknowledgement(plan, record)).into(),
            acknowledgement_floor_ms: floors.acknowledgement,
            receipt_ms: (&receipts(evidence)).into(),
            change_in_force_ms: (&times_to_be_in_force(evidence)).into(),
            change_confirmed_ms: (&confirmations(record)).into(),
            worst_10s_ms: Quantiles::worst((0..=seconds.saturating_sub(WINDOW_S)).map(window)),
            worst_server_ms: Quantiles::worst(
                tally.servers.values().map(|server| (&server.measured()).into()),
            ),
            worst_promised_ms: Quantiles::worst(
                tally.servers.values().map(|server| (&server.promised()).into()),
            ),
            worst_server_floor_ms: Quantiles::worst(cities.iter().map(|city| city.floor_ms)),
            worst_server_over_floor_ms: Quantiles::worst(tally.servers.iter().map(|(&node, server)| {
                Quantiles::from(&server.measured()).over(floors.by_city[plan.world.nodes()[node].city])
            })),
            continents: continents.map(|(continent, latency)| (continent, (&latency).into())).collect(),
            distribution: distribution(&pooled, &floors.distribution),
            cities,
        }
    }
}

fn confirmations(record: &Record) -> Histogram {
    let mut times = Histogram::default();
    for (change, saved) in record.changes.iter().filter_map(|change| Some((change, change.saved?))) {
        match change.done_us {
            Some(done_us) => times.add(done_us - saved.sent_us, 1),
            None => times.add_never(1),
        }
    }
    times
}

fn cities(plan: &Plan, record: &Record, floors: &[Quantiles]) -> Vec<CityLatency> {
    let mut latencies = vec![Histogram::default(); plan.world.cities().len()];
    let mut worst_ms = vec![([f64::NAN; 2], &[][..]); latencies.len()];
    for (&server, tally) in &record.tally.servers {
        let (city, p95) = (plan.world.nodes()[server].city, tally.due_promptly().quantile_ms(0.95));
        latencies[city].merge(&tally.measured());
        let ([_, most_over], over) = (worst_ms[city].0, p95 - tally.floor_ms());
        if most_over.is_nan() || over > most_over {
            worst_ms[city] = ([p95, over], &tally.late);
        }
    }
    let rows = plan.world.cities().iter().zip(&latencies).zip(floors.iter().zip(worst_ms));
    let mut cities: Vec<_> = (rows.filter(|((city, _), _)| city.servers > 0))
        .map(|((city, latency), (&floor, ([p95, over], late)))| CityLatency {
            city: city.id.clone(),
            name: city.name.clone(),
            continent: city.continent,
            servers: city.servers,
            mbit_s: city.mbit_s,
            burst_ms: city.burst_ms,
            latency_ms: latency.into(),
            floor_ms: floor,
            judged_p95_ms: Figure(p95),
            over_own_floor_ms: Figure(over),
            late: late.to_vec(),
        })
        .collect();
    cities.sort_by(|a, b| b.latency_ms.p95.0.max(0.0).total_cmp(&a.latency_ms.p95.0.max(0.0)));
    cities
}

fn to_last_server(record: &Record, last: &LastTimes) -> Histogram {
    let mut histogram = Histogram::default();
    for attempt in &record.attempts {
        let Some((id, arrived_us)) = attempt.saved() else { continue };
        for (frame, places) in frames_of(id, attempt.purges) {
            match last.of(frame) {
                Some(Micros::MAX) => histogram.add_never(places.len() as u64),
                Some(at_us) => histogram.add(at_us - arrived_us, places.len() as u64),
                None => {}
            }
        }
    }
    histogram
}

fn acknowledgement(plan: &Plan, record: &Record) -> Histogram {
    let mut histogram = Histogram::default();
    for attempt in &record.attempts {
        if let Some((_, arrived_us)) = attempt.saved() {
            // The reply is taken to travel as long as the request did, less any wait on the way.
            let travel_us = (arrived_us - attempt.sent_us).clamp(
                0,
                ms_to_us(plan.world.one_way_ms(attempt.city, plan.world.intakes()[attempt.intake])),
            );
            histogram.add(attempt.ended_us - travel_us - arrived_us, attempt.purges.into());
        }
    }
    histogram
}

fn receipts(evidence: &Evidence) -> Histogram {
    let mut histogram = Histogram::default();
    for receipt in &evidence.record.receipts {
        if let Some((_, arrived_us)) =
            evidence.acknowledgement(receipt.request).and_then(|attempt| attempt.saved())
        {
            match receipt.done_us {
                Some(done_us) => histogram.add(done_us - arrived_us, 1),
                None => histogram.add_never(1),
            }
        }
    }
    histogram
}

/// Evenly spaced in "nines", up to 99.99%.
fn distribution(pooled: &Histogram, floor: &Histogram) -> Vec<Point> {
    let point = |step: u32| {
        let share = ((1.0 - 10_f64.powf(-f64::from(step) / 25.0)) * 1e6).round() / 1e6;
        Point {
            share,
            latency_ms: Figure(pooled.quantile_ms(share)),
            floor_ms: Figure(floor.quantile_ms(share)),
        }
    };
    (0..=100).map(point).collect()
}
