//! Adds cities to a world, for runs on more of them than any map lists.

use crate::load::{MAX_CITIES, modelled_round_trip_ms};
use crate::world::Map;
use crate::{City, Error, Result, World};

/// A new city lies on the way from an old one to one of this many of its nearest neighbours.
const NEIGHBOURS: usize = 4;
/// It is then moved by up to this much each way.
const SCATTER_DEGREES: f64 = 1.0;

impl World {
    /// The same world with at least `total` cities. It is always the same for the same world and total.
    ///
    /// Each new city lies near an old one, its parent, and has half as many servers. Its round trips differ from
    /// the model of distance by as much as its parent's do.
    pub fn grown(&self, total: usize) -> Result<Self> {
        if total > MAX_CITIES {
            return Err(Error(format!("a world has at most {MAX_CITIES} cities, not {total}")));
        }
        let old = self.cities();
        let mut random = fastrand::Rng::with_seed(0);
        let (mut cities, mut parents) = (old.to_vec(), Vec::from_iter(0..old.len()));
        let served = (0..old.len()).filter(|&city| old[city].servers > 0);
        let ids = (1..).map(|number| format!("town{number}")).filter(|id| self.find_city(id).is_err());
        for (parent, id) in served.cycle().zip(ids).take(total.saturating_sub(old.len())) {
            let (lat, lon) = self.site_near(parent, &mut random);
            let near = old[parent].clone();
            let (name, servers) = (format!("{id}, near {}", near.name), near.servers.div_ceil(2));
            cities.push(City { id, name, lat, lon, servers, intake: false, ..near });
            parents.push(parent);
        }
        let round_trip_ms = |a: usize, b: usize| {
            let (from, to) = (parents[a], parents[b]);
            let modelled_ms = modelled_round_trip_ms(&cities[a], &cities[b]);
            if a == b || a.max(b) < old.len() {
                self.round_trip_ms(from, to)
            } else if from == to {
                modelled_ms
            } else {
                modelled_ms * self.round_trip_ms(from, to) / modelled_round_trip_ms(&old[from], &old[to])
            }
        };
        let all = || 0..cities.len();
        let round_trips_ms = all().map(|a| all().map(|b| round_trip_ms(a, b)).collect()).collect();
        Map { cities, round_trips_ms }.check()
    }

    fn site_near(&self, parent: usize, random: &mut fastrand::Rng) -> (f64, f64) {
        let (cities, from) = (self.cities(), &self.cities()[parent]);
        let mut near: Vec<usize> = (0..cities.len())
            .filter(|&city| city != parent && cities[city].continent == from.continent)
            .collect();
        near.sort_by(|&a, &b| self.round_trip_ms(parent, a).total_cmp(&self.round_trip_ms(parent, b)));
        near.truncate(NEIGHBOURS);
        let to = &cities[random.choice(near).unwrap_or(parent)];
        let share = random.f64() / 2.0;
        let mut scatter = || SCATTER_DEGREES * (2.0 * random.f64() - 1.0);
        let wrap = |lon: f64| (lon + 180.0).rem_euclid(360.0) - 180.0;
        let lat = (from.lat + share * (to.lat - from.lat) + scatter()).clamp(-90.0, 90.0);
        (lat, wrap(from.lon + share * wrap(to.lon - from.lon) + scatter()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grown_world_keeps_its_cities_and_about_its_floor() {
        let old = World::built_in();
        let new = old.grown(330).unwrap().scaled(20_000).unwrap();
        assert_eq!(new.cities().iter().filter(|city| city.servers > 0).count(), 330);
        assert_eq!((new.intakes(), new.round_trip_ms(3, 80)), (old.intakes(), old.round_trip_ms(3, 80)));
        assert!((new.floor().pooled.p95 - old.floor().pooled.p95).abs() < 10.0);
        assert_eq!(old.grown(10).unwrap(), old);
        assert!(old.grown(MAX_CITIES + 1).is_err());
    }

    #[test]
    fn new_cities_inherit_a_slow_route() {
        let cities = "city,continent,lat,lon,servers,intake\ntown1,na,40,-70,2,1\nb,eu,50,0,2,0\n";
        let world =
            World::parse(cities, Some("city,town1,b\ntown1,1,400\nb,400,1\n")).unwrap().grown(4).unwrap();
        assert_eq!(world.cities()[2].id, "town2");
        assert!((360.0..440.0).contains(&world.round_trip_ms(2, 3)) && world.round_trip_ms(0, 2) < 10.0);
    }
}
