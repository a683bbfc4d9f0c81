//! Where the holders of origin leases are that lack the newest version of the table. Every waiting receipt names them, so
//! they are worked out only now and then.

use std::collections::BTreeMap;

use larkspur_base::timing::ABOUT_INTERVAL;
use larkspur_credentials::ServerId;
use larkspur_lease::OriginLeases;
use larkspur_types::Time;
use larkspur_wire::OriginLeaseholder;

use crate::fleet::Fleet;

/// A receipt or a status names no more than this.
const MAX_PLACES: usize = 100;

/// Each with the least version that a holder there has.
#[derive(Default)]
pub(super) struct Places {
    cities: BTreeMap<String, u64>,
    /// Of the servers whose cities this process has not heard. They are for operators only.
    addresses: BTreeMap<String, u64>,
    /// How many servers have each version, of those that the list of servers leaves out of receipts.
    uncounted: BTreeMap<u64, u32>,
    next_count: Time,
}

impl Places {
    pub fn tick(&mut self, now: Time, newest: u64, origins: &OriginLeases, fleet: &Fleet) {
        if now < self.next_count {
            return;
        }
        *self = Self { next_count: now + ABOUT_INTERVAL, ..Self::default() };
        let mut uncounted = BTreeMap::<ServerId, u64>::new();
        for OriginLeaseholder { id: (server, _), address, table, .. } in origins.lacking(newest) {
            match fleet.last_city_of(server) {
                Some(city) => note_least(&mut self.cities, city.into(), table),
                None => note_least(&mut self.addresses, address.to_string(), table),
            }
            if !fleet.is_counted(server) {
                note_least(&mut uncounted, server, table);
            }
        }
        uncounted.into_values().for_each(|version| *self.uncounted.entry(version).or_default() += 1);
    }

    pub fn lacking(&self, version: u64) -> Vec<String> {
        self.cities_lacking(version)
            .chain(below(&self.addresses, version))
            .take(MAX_PLACES)
            .cloned()
            .collect()
    }

    pub fn cities_lacking(&self, version: u64) -> impl Iterator<Item = &String> {
        below(&self.cities, version).take(MAX_PLACES)
    }

    pub fn uncounted_lacking(&self, version: u64) -> u32 {
        self.uncounted.range(..version).map(|(_, count)| count).sum()
    }
}

fn note_least<K: Ord>(least_versions: &mut BTreeMap<K, u64>, key: K, version: u64) {
    least_versions.entry(key).and_modify(|least| *least = version.min(*least)).or_insert(version);
}

fn below(least_versions: &BTreeMap<String, u64>, version: u64) -> impl Iterator<Item = &String> {
    least_versions.iter().filter(move |(_, least)| **least < version).map(|(place, _)| place)
}
