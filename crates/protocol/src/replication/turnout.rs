//! Whether an intake hears enough of the fleet to draw an era with a bare majority.
//!
//! A snapshot of a disk passes for sound, and only the edges can show that it lacks a change or a roster. Silence shows
//! nothing, so the cities that speak must have at least half of the servers in the census.

use std::collections::BTreeMap;

use larkspur_types::Time;

use crate::timing::CITY_VOUCHES_FOR;
use crate::wire::CityId;

#[derive(Default)]
pub(crate) struct Turnout {
    servers: BTreeMap<CityId, (String, u32)>,
    /// Only of cities in the census, since an edge can name any.
    heard: BTreeMap<CityId, Time>,
}

impl Turnout {
    pub fn expect(&mut self, census: &[(String, u32)]) {
        self.servers = census.iter().map(|entry| (CityId::named(&entry.0), entry.clone())).collect();
    }

    /// A feeder has asked, and so has shown its version of the table and its roster.
    pub fn hear(&mut self, now: Time, city: CityId) {
        if self.servers.contains_key(&city) {
            self.heard.insert(city, now);
        }
    }

    /// Half will do, since with a majority of the intakes those servers have a majority of their peers.
    pub(super) fn is_enough(&self, now: Time) -> bool {
        let weight = |(_, servers): &(String, u32)| u64::from(*servers);
        2 * self.silent(now).map(weight).sum::<u64>() <= self.servers.values().map(weight).sum()
    }

    /// The name and the servers of each city that has not asked lately.
    pub(super) fn silent(&self, now: Time) -> impl Iterator<Item = &(String, u32)> {
        let is_heard = move |city| self.heard.get(city).is_some_and(|&heard| now - heard < CITY_VOUCHES_FOR);
        self.servers
            .iter()
            .filter(move |(city, entry)| entry.1 > 0 && !is_heard(*city))
            .map(|(_, entry)| entry)
    }
}
