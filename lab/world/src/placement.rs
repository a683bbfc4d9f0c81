//! What a placement of intakes makes possible, for an operator to read.

use std::fmt;

use serde::Serialize;

use crate::{PROMISE_MS, Percentiles, World};

#[derive(Clone, Debug, Serialize)]
pub struct Placement {
    pub servers: usize,
    pub floor_ms: Percentiles,
    pub direct_ms: Percentiles,
    pub from_publisher_ms: Percentiles,
    pub last_server_ms: Percentiles,
    pub acknowledgement_ms: Percentiles,
    pub intakes: Vec<IntakePlace>,
    /// Every city with servers, the slowest first.
    pub cities: Vec<CityFloor>,
    pub servers_beyond_promise: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct IntakePlace {
    pub city: String,
    pub publishers_percent: f64,
    pub majority_round_trip_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct CityFloor {
    pub city: String,
    pub servers: usize,
    pub floor_ms: Percentiles,
    pub beyond_promise: bool,
}

impl Placement {
    pub fn of(world: &World) -> Self {
        let floor = world.floor();
        let mut intakes: Vec<_> = (world.intakes().iter().enumerate())
            .map(|(intake, &city)| IntakePlace {
                city: world.cities()[city].id.clone(),
                publishers_percent: 0.0,
                majority_round_trip_ms: world.majority_round_trip_ms(intake),
            })
            .collect();
        for (city, share) in world.publisher_shares().into_iter().enumerate() {
            intakes[world.nearest_intakes(city)[0]].publishers_percent += 100.0 * share;
        }
        let mut cities: Vec<_> = (world.cities().iter().zip(floor.by_city))
            .filter(|(city, _)| city.servers > 0)
            .map(|(city, floor_ms)| CityFloor {
                city: city.id.clone(),
                servers: city.servers,
                floor_ms,
                beyond_promise: floor_ms.p95 > PROMISE_MS,
            })
            .collect();
        cities.sort_by(|a, b| b.floor_ms.p95.total_cmp(&a.floor_ms.p95));
        Self {
            servers: world.servers(),
            floor_ms: floor.pooled,
            direct_ms: floor.direct,
            from_publisher_ms: floor.from_publisher,
            last_server_ms: floor.last_server,
            acknowledgement_ms: floor.acknowledgement,
            servers_beyond_promise: cities
                .iter()
                .filter(|city| city.beyond_promise)
                .map(|city| city.servers)
                .sum(),
            intakes,
            cities,
        }
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{} servers in {} cities\n", self.servers, self.cities.len())?;
        writeln!(out, "{:<34}{:>7}{:>7}{:>7}", "Physical floor, ms", "p50", "p95", "p99.9")?;
        for (label, Percentiles { p50, p95, p99_9 }) in [
            ("intake to server, fastest path", self.floor_ms),
            ("intake to server, direct", self.direct_ms),
            ("publisher to server", self.from_publisher_ms),
            ("intake to the last server", self.last_server_ms),
            ("round trip to a majority", self.acknowledgement_ms),
        ] {
            writeln!(out, "  {label:<32}{p50:>7.0}{p95:>7.0}{p99_9:>7.0}")?;
        }
        writeln!(out, "\n{:<22}{:>12}{:>21}", "Intake", "publishers", "to a majority, ms")?;
        for IntakePlace { city, publishers_percent, majority_round_trip_ms } in &self.intakes {
            writeln!(out, "  {city:<20}{publishers_percent:>11.0}%{majority_round_trip_ms:>21.0}")?;
        }
        let beyond = self.cities.iter().filter(|city| city.beyond_promise).count();
        match self.servers_beyond_promise {
            0 => writeln!(
                out,
                "\nEvery city can meet the promise of {PROMISE_MS} ms at p95. The slowest are:"
            )?,
            servers => {
                writeln!(out, "\n{servers} servers cannot meet the promise of {PROMISE_MS} ms at p95:")?
            }
        }
        for CityFloor { city, servers, floor_ms, .. } in
            self.cities.iter().take(if beyond > 0 { beyond } else { 3 })
        {
            writeln!(out, "  {city:<20}{servers:>6} servers{:>16.0} ms", floor_ms.p95)?;
        }
        Ok(())
    }
}
