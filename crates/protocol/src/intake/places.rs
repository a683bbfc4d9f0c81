//! Where the holders of origin leases are that lack the newest version of the table. Every waiting receipt names them, so
//! they are worked out only now and then.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_base::timing::ABOUT_INTERVAL;
use larkspur_lease::{EARLIER_RELEASE, OriginLeases};
use larkspur_types::Time;

use crate::fleet::Fleet;

/// A receipt or a status names no more than this.
const MAX_PLACES: usize = 100;

fn name(address: SocketAddr) -> String {
    if address == EARLIER_RELEASE { "an edge of an earlier release".into() } else { address.to_string() }
}

/// A place is a city, or the address of an edge that this process has not heard.
#[derive(Default)]
pub(super) struct Places {
    least_versions: BTreeMap<String, u64>,
    next_count: Time,
}

impl Places {
    pub fn tick(&mut self, now: Time, newest: u64, origins: &OriginLeases, fleet: &Fleet) {
        if now < self.next_count {
            return;
        }
        self.next_count = now + ABOUT_INTERVAL;
        self.least_versions.clear();
        for holder in origins.lacking(newest) {
            let place = fleet.city_of(holder.id.0).map_or_else(|| name(holder.address), String::from);
            let least = self.least_versions.entry(place).or_insert(holder.table);
            *least = holder.table.min(*least);
        }
    }

    pub fn lacking(&self, version: u64) -> Vec<String> {
        let lacking = self.least_versions.iter().filter(|(_, least)| **least < version);
        lacking.take(MAX_PLACES).map(|(place, _)| place.clone()).collect()
    }
}
