//! A feeder's list of the members that are reading, from which it gives each a few neighbours.
//!
//! Neighbours are the readers on the same host, and those 1, 2, 4, ... places further round a ring. So a chunk reaches
//! a city of any size in a few hops, and nobody has more than a few dozen peers.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use larkspur_types::Time;

use crate::messages::Neighbours;
use crate::rank::{hash, mix};
use crate::timing::ASK_STANDS_FOR;

/// Far more than a city has.
const MOST_READERS: usize = 1 << 14;
/// A host with more readers counts as several.
pub(crate) const MOST_ON_A_HOST: usize = 32;
/// Only so many members read from the feeders, which then have few asks to answer. They take turns, so each feeder
/// sends its city about one copy.
pub(crate) const SEEDERS: usize = 8;

#[derive(Default)]
pub(crate) struct Tracker {
    /// When each last asked.
    readers: BTreeMap<SocketAddr, Time>,
    /// The feeders' hosts have the push to send, and a copy for the seeders. So their members supply no other host.
    feeders_hosts: Vec<IpAddr>,
    /// The other readers, in the order of the ring.
    ring: Vec<(u64, SocketAddr)>,
    /// As of the last review.
    seeders: Vec<SocketAddr>,
}

impl Tracker {
    pub fn hear(&mut self, now: Time, member: SocketAddr) {
        if let Some(asked) = self.readers.get_mut(&member) {
            *asked = now;
        } else if self.readers.len() < MOST_READERS {
            self.readers.insert(member, now);
            if self.feeders_hosts.contains(&member.ip()) {
                return;
            }
            let entry = (hash(member), member);
            self.ring.insert(self.ring.partition_point(|it| *it < entry), entry);
            self.seeders.extend((self.seeders.len() < SEEDERS).then_some(member));
        }
    }

    pub fn review(&mut self, now: Time, feeders: impl Iterator<Item = SocketAddr>) {
        self.feeders_hosts = feeders.map(|feeder| feeder.ip()).collect();
        self.readers.retain(|_, asked| now - *asked < ASK_STANDS_FOR);
        let others = self.readers.keys().filter(|member| !self.feeders_hosts.contains(&member.ip()));
        self.ring = others.map(|&member| (hash(member), member)).collect();
        self.ring.sort_unstable();
        // Both feeders choose the same, and by another order than the ring's, so that seeders lie all round it.
        let mut order = Vec::from_iter(self.ring.iter().map(|&(hash, member)| (mix(hash), member)));
        if order.len() > SEEDERS {
            order.select_nth_unstable(SEEDERS);
        }
        self.seeders = order.into_iter().take(SEEDERS).map(|(_, member)| member).collect();
    }

    /// The lists may overlap, and name `node` itself. A feeder is told of the seeders too.
    pub fn neighbours(&self, node: SocketAddr, is_feeder: bool) -> Neighbours {
        let on_host = self.readers.range(SocketAddr::new(node.ip(), 0)..).map(|(&member, _)| member);
        let on_host = Vec::from_iter(on_host.take_while(|member| member.ip() == node.ip()));
        let mut groups = on_host.chunks(MOST_ON_A_HOST);
        let host = groups.find(|group| is_feeder || group.contains(&node)).unwrap_or_default().to_vec();
        let place = self.ring.partition_point(|it| *it < (hash(node), node));
        let steps =
            std::iter::successors(Some(1), |step| Some(2 * step)).take_while(|&it| it <= self.ring.len());
        let city = steps.map(|step| self.ring[(place + step) % self.ring.len()].1).collect();
        let seeders =
            if is_feeder || self.seeders.contains(&node) { self.seeders.clone() } else { Vec::new() };
        Neighbours { host, city, seeders, ..Neighbours::default() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_chunk_reaches_a_large_city_from_any_seeder_in_a_few_hops() {
        let mut tracker = Tracker::default();
        let members = Vec::from_iter(
            (0..2000_u16).map(|it| SocketAddr::from(([10, 0, (it / 250) as u8, it as u8], 1))),
        );
        members.iter().for_each(|&member| tracker.hear(Time::ZERO, member));
        tracker.review(Time::ZERO, std::iter::empty());
        let lists = Vec::from_iter(members.iter().map(|&it| (it, tracker.neighbours(it, false))));
        assert_eq!(lists.iter().filter(|(_, list)| !list.seeders.is_empty()).count(), SEEDERS);
        assert!(lists.iter().all(|(_, list)| list.city.len() == 11));
        let mut holders = BTreeSet::from([tracker.seeders[0]]);
        for _ in 0..11 {
            let next = lists.iter().filter(|(_, list)| list.city.iter().any(|it| holders.contains(it)));
            holders.extend(Vec::from_iter(next.map(|&(member, _)| member)));
        }
        assert_eq!(holders.len(), tracker.readers.len());
    }
}
