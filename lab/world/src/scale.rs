//! Fits a world to a number of servers.

use std::cmp::Reverse;

use crate::load::MAX_SERVERS;
use crate::{Continent, Error, Result, World};

/// A shrinking world drops cities to keep about this many servers in each, because a city of one
/// server exercises nothing that happens inside a city.
const SERVERS_PER_CITY: usize = 4;

impl World {
    /// The same world with exactly `servers` servers. It keeps every intake, and every continent as long
    /// as there is a server for each. Cities keep their numbers, even those left with no server.
    pub fn scaled(&self, servers: usize) -> Result<Self> {
        check_servers(servers)?;
        if servers == self.servers() {
            return Ok(self.clone());
        }
        let mut cities = self.cities().to_vec();
        let quotas = apportion(servers, &Continent::ALL.map(|continent| self.servers_on(continent)));
        for (continent, quota) in Continent::ALL.into_iter().zip(quotas) {
            let mut ranked: Vec<_> =
                cities.iter_mut().filter(|city| city.continent == continent && city.servers > 0).collect();
            ranked.sort_by_key(|city| Reverse((city.intake, city.servers)));
            let intakes = ranked.iter().filter(|city| city.intake).count();
            let kept = if servers > self.servers() {
                ranked.len()
            } else {
                (quota / SERVERS_PER_CITY).max(intakes).max(1)
            };
            let weights: Vec<usize> = ranked.iter().take(kept).map(|city| city.servers).collect();
            let mut shares = apportion(quota, &weights).into_iter();
            ranked.iter_mut().for_each(|city| city.servers = shares.next().unwrap_or(0));
        }
        self.with_cities(cities)
    }
}

pub(crate) fn check_servers(servers: usize) -> Result<()> {
    match servers {
        1..=MAX_SERVERS => Ok(()),
        _ => Err(Error(format!("--servers is from 1 to {MAX_SERVERS}, not {servers}"))),
    }
}

/// Huntington and Hill's method: one each, heaviest first, and then in proportion.
pub(crate) fn apportion(total: usize, weights: &[usize]) -> Vec<usize> {
    let mut shares = vec![0; weights.len()];
    for _ in 0..total {
        let claim = |index: usize| {
            let share = shares[index] as f64;
            weights[index] as f64 / (share * (share + 1.0)).sqrt().max(1e-9)
        };
        if let Some(next) = (0..weights.len()).rev().max_by(|&a, &b| claim(a).total_cmp(&claim(b))) {
            shares[next] += 1;
        }
    }
    shares
}
