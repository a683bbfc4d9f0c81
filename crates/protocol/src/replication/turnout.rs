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
    servers: BTreeMap<CityId, u32>,
    /// Only of cities in the census, since an edge can name any.
    heard: BTreeMap<CityId, Time>,
}

impl Turnout {
    pub fn expect(&mut self, census: &[(String, u32)]) {
        self.servers = census.iter().map(|(city, servers)| (CityId::named(city), *servers)).collect();
    }

    /// A feeder has asked, and so has shown its version of the table and its roster.
    pub fn hear(&mut self, now: Time, city: CityId) {
        if self.servers.contains_key(&city) {
            self.heard.insert(city, now);
        }
    }

    /// Half will do, since with a majority of the intakes those servers have a majority of their peers.
    pub(super) fn is_enough(&self, now: Time) -> bool {
        let (mut present, mut absent) = (0, 0);
        for (city, &servers) in &self.servers {
            let is_heard = self.heard.get(city).is_some_and(|&heard| now - heard < CITY_VOUCHES_FOR);
            *(if is_heard { &mut present } else { &mut absent }) += u64::from(servers);
        }
        present >= absent
    }
}
