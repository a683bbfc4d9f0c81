//! Finds a host's route, and the routes in which two versions differ. None of it unpacks a publisher.

use std::borrow::Cow;

use larkspur_keys::Host;

use crate::shards::Keyed;
use crate::{HostRoute, PublisherEntry, Publishers};

impl Publishers {
    /// As [`Self::by_host`].
    #[inline]
    pub fn route(&self, host: &str) -> Option<HostRoute<'_>> {
        self.listed_route(host).or_else(|| Some(self.wildcard_over(host)?.1))
    }

    /// As [`Self::listed`].
    pub fn listed_route(&self, host: &str) -> Option<HostRoute<'_>> {
        match self.packed.lister(host) {
            Some((_, record, generation)) => Some(record.route(generation, self.generation_epoch)),
            None => self.listed_unpacked(host).map(HostRoute::from),
        }
    }

    pub(crate) fn wildcard_over(&self, host: &str) -> Option<(Host, HostRoute<'_>)> {
        let listed = |wildcard: Host| self.listed_route(wildcard.as_str()).map(|route| (wildcard, route));
        Host::parse_pattern(host).ok()?.wildcards().find_map(listed)
    }

    /// Every name that `other` may lack, or have with another publisher or generation. Some may come twice. After one
    /// change that is a small part of them.
    pub fn hosts_unshared_with<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (Cow<'a, str>, HostRoute<'a>)> {
        let has_moved = |entry: &&PublisherEntry| {
            other
                .ids
                .get(&entry.publisher.id)
                .is_some_and(|was| was.least_generation < entry.least_generation)
        };
        let moved = self.ids.unshared(&other.ids).filter(has_moved).flat_map(|entry| &entry.publisher.hosts);
        let names = self.hosts.unshared(&other.hosts).map(Keyed::key).chain(moved.map(String::as_str));
        let packed = self.packed.unshared(&other.packed).flat_map(move |packed| {
            let record = packed.record();
            record.hosts().map(move |(name, generation)| {
                (name.joined(), record.route(generation, self.generation_epoch))
            })
        });
        names.filter_map(|name| Some((name.into(), self.listed_unpacked(name)?.into()))).chain(packed)
    }

    /// Each name that is not listed, but is in `old` or was in any version from `version` on. Some may come twice.
    pub fn unlisted_since<'a>(&'a self, old: &'a Self, version: u64) -> impl Iterator<Item = Cow<'a, str>> {
        let noted = self.unlisted.unshared(&old.unlisted).filter(move |host| host.version > version);
        let names = old.hosts_unshared_with(self).map(|it| it.0).chain(noted.map(|it| (&*it.name).into()));
        names.filter(|name| self.listed_route(name).is_none())
    }

    /// Whether some host has gone back to an earlier generation, as when every intake is restored from
    /// a backup. Copies that were left behind under that generation could then be found again.
    pub fn rewinds(&self, old: &Self) -> bool {
        let has_had_hosts = old.version > 0 || !old.is_empty();
        has_had_hosts
            && self.hosts_unshared_with(old).any(|(name, host)| match old.listed_route(&name) {
                Some(was) if was.generation == host.generation => {
                    was.id != host.id || was.origin() != host.origin()
                }
                Some(was) => was.generation > host.generation,
                None => host.generation <= old.version,
            })
    }

    /// Call it as this table takes the place of `old`.
    pub fn succeed(&mut self, old: &Self) {
        self.generation_epoch =
            old.generation_epoch + u64::from(self.version < old.version || self.rewinds(old));
    }
}
