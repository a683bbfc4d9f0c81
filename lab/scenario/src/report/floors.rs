//! The physical floor for the very pairs that a run measured.

use std::collections::BTreeMap;

use larkspur_world::Percentiles;

use super::Quantiles;
use crate::{Histogram, Plan, Record, ms_to_us};

pub(super) struct Floors {
    pub pooled: Quantiles,
    pub distribution: Histogram,
    pub from_publisher: Quantiles,
    /// Of the whole world, whoever was absent.
    pub last_server: Quantiles,
    pub acknowledgement: Quantiles,
    pub by_city: Vec<Quantiles>,
}

impl Floors {
    pub fn new(Plan { world, .. }: &Plan, record: &Record) -> Self {
        let mut traffic: BTreeMap<_, u64> = BTreeMap::new();
        let mut saved = vec![0; world.intakes().len()];
        for attempt in record.attempts.iter().filter(|attempt| attempt.saved().is_some()) {
            *traffic.entry((attempt.city, attempt.intake)).or_default() += u64::from(attempt.purges);
            saved[attempt.intake] += u64::from(attempt.purges);
        }
        let traffic: Vec<_> =
            traffic.into_iter().map(|((city, intake), purges)| (city, intake, purges as f64)).collect();

        // For each city and intake. A server that was absent for a purge is in neither figure.
        let mut pairs = vec![vec![0; saved.len()]; world.cities().len()];
        for (&server, tally) in &record.tally.servers {
            for (intake, pairs) in pairs[world.nodes()[server].city].iter_mut().enumerate() {
                *pairs += saved[intake].saturating_sub(tally.missed[intake]);
            }
        }
        let fastest_ms: Vec<_> = world.intakes().iter().map(|&city| world.fastest_paths_ms(city)).collect();
        let path = |intake: usize, city: usize| (fastest_ms[intake][city], pairs[city][intake] as f64);
        let paths_to = |city: usize| (0..saved.len()).map(move |intake| path(intake, city));
        let cities = || 0..world.cities().len();
        let from_publisher = traffic.iter().flat_map(|&(from, intake, purges)| {
            let (lead_ms, share) =
                (world.one_way_ms(from, world.intakes()[intake]), purges / saved[intake] as f64);
            cities().map(move |city| path(intake, city)).map(move |(ms, pairs)| (lead_ms + ms, pairs * share))
        });
        let mut distribution = Histogram::default();
        cities().flat_map(paths_to).for_each(|(ms, pairs)| distribution.add(ms_to_us(ms), pairs as u64));
        let whole = if traffic.is_empty() { world.floor() } else { world.floor_of(traffic.iter().copied()) };
        let or_whole = |paths: Vec<(f64, f64)>, whole: Percentiles| {
            let is_measured = paths.iter().any(|&(_, pairs)| pairs > 0.0);
            Quantiles::from(if is_measured { Percentiles::weighted(paths) } else { whole })
        };
        Self {
            pooled: or_whole(cities().flat_map(paths_to).collect(), whole.pooled),
            distribution,
            from_publisher: or_whole(from_publisher.collect(), whole.from_publisher),
            last_server: whole.last_server.into(),
            acknowledgement: whole.acknowledgement.into(),
            by_city: cities().map(|city| or_whole(paths_to(city).collect(), whole.by_city[city])).collect(),
        }
    }
}
