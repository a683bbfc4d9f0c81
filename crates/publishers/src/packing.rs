//! Which publishers a server [packs](crate::packed): those that have few hosts, and have never had terms of their own.

use crate::PublisherEntry;
use crate::items::PublicField;
use crate::packed::{PackedPublishers, RecordPacker};
use crate::record::PlainPublisher;
use crate::shards::Shards;

/// What one change or snapshot does to the packed publishers.
#[derive(Default)]
pub(crate) struct Packing<'a> {
    /// The publishers that the change applies to. A snapshot has none.
    old: Option<(&'a Shards<PublisherEntry>, &'a PackedPublishers)>,
    version: u64,
    pub packer: RecordPacker<'a>,
    /// Of each publisher that [`Self::take`] has passed over.
    pub places: Vec<u64>,
    pub next_place: u64,
}

impl<'a> Packing<'a> {
    pub fn for_change(
        old: (&'a Shards<PublisherEntry>, &'a PackedPublishers),
        version: u64,
        next_place: u64,
    ) -> Self {
        Self { old: Some(old), version, next_place, ..Self::default() }
    }

    /// Packs a publisher as it is read, if that needs nothing of the table. So a million never exist unpacked.
    pub fn take(&mut self, id: &str, hosts: &[String], origin: &str, fields: &[PublicField]) -> bool {
        let place = self.next_place;
        self.next_place += 1;
        let plain = |since| PlainPublisher { id, hosts, origin, since, place };
        let is_taken = is_surely_readable(origin)
            && match (self.old, fields) {
                (None, [PublicField::Dates(dates)]) if dates.bound_since == 0 => {
                    dates.generations.len() == hosts.len()
                        && self.packer.add(&plain(dates.since), dates.generations.iter().copied())
                }
                (Some((ids, packed)), []) if ids.get(id).is_none() && packed.get(id).is_none() => {
                    self.packer.add(&plain(self.version), std::iter::repeat(self.version))
                }
                _ => false,
            };
        self.places.extend((!is_taken).then_some(place));
        is_taken
    }

    /// Returns false if the publisher must stay as it is.
    pub fn add(&mut self, entry: &PublisherEntry, generations: impl Iterator<Item = u64> + Clone) -> bool {
        let PublisherEntry { ref publisher, since, bound_since, place, .. } = *entry;
        let (id, hosts, origin) = (&publisher.id, &publisher.hosts, publisher.origin.as_str());
        (bound_since, publisher.staleness_bound_s, publisher.serve_stale_s) == (0, None, None)
            && self.packer.add(&PlainPublisher { id, hosts, origin, since, place }, generations)
    }
}

/// Any other stored origin must be parsed, since it [may be replaced](crate::items::origin_from).
fn is_surely_readable(origin: &str) -> bool {
    let is_plain = |byte: u8| matches!(byte, b'a'..=b'z' | b'-'..=b':');
    origin.bytes().fold(true, |all, byte| all & is_plain(byte)) && !origin.contains("xn--")
}
