//! A whole table as it is stored, in whichever format.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use crate::audit::AuditLog;
use crate::former::UnlistedHost;
use crate::items::{EntryVersions, PublicField, PublicItem, public_of};
use crate::packing::Packing;
use crate::provenance::TableProvenance;
use crate::shards::Shards;
use crate::{Change, PublisherEntry, Publishers};

#[derive(Default)]
pub(crate) struct Snapshot {
    /// What makes the table out of an empty one.
    pub content: Change,
    /// One for each of its publishers.
    pub dates: Vec<EntryVersions>,
    pub provenance: TableProvenance,
    pub audit: Arc<AuditLog>,
    pub rerouted: BTreeMap<String, u64>,
    pub unlisted: Shards<UnlistedHost>,
}

impl Snapshot {
    pub fn into_table(self, version: u64, is_public: bool, mut packing: Packing) -> Result<Publishers> {
        let Self { mut content, dates, mut provenance, audit, rerouted, unlisted } = self;
        let publishers = std::mem::take(&mut content.updates);
        ensure!(publishers.len() == dates.len(), "the snapshot's publishers are damaged");
        provenance.descent = content.descent.unwrap_or_default();
        let (rerouted, former_graces) =
            (Arc::new(rerouted), Arc::new(std::mem::take(&mut content.former_graces)));
        let empty = Publishers {
            is_public,
            provenance,
            audit,
            rerouted,
            former_graces,
            unlisted,
            ..Publishers::default()
        };
        let mut table = empty.updated(version, &content, Packing::default())?;
        let mut places = std::mem::take(&mut packing.places).into_iter();
        for ((_, publisher), EntryVersions { generations, since, bound_since }) in
            publishers.into_iter().zip(dates)
        {
            let publisher = table.strip_revoked(publisher.context("a snapshot removes a publisher")?);
            let place = places.next().unwrap_or(table.added);
            let entry = PublisherEntry { publisher, since, bound_since, place, least_generation: 0 };
            if !(is_public && packing.add(&entry, generations.iter().copied())) {
                table.index(entry, generations.into_iter())?;
            }
            table.added = place + 1;
        }
        table.pack(&empty, packing)?;
        Ok(table)
    }
}

impl Publishers {
    /// Those of every publisher, in the order of addition, given the unpacked ones in that order.
    pub(crate) fn public_items<'a>(
        &'a self,
        unpacked: &[&'a PublisherEntry],
    ) -> impl Iterator<Item = PublicItem<'a>> {
        let mut packed = Vec::with_capacity(self.packed.len);
        packed.extend(self.packed.iter().map(|it| (it.record().place, it)));
        packed.sort_unstable_by_key(|(place, _)| *place);
        let (mut packed, mut unpacked) = (packed.into_iter().peekable(), unpacked.iter().peekable());
        std::iter::from_fn(move || {
            let is_next = |(place, _): &(u64, _)| unpacked.peek().is_none_or(|it| *place < it.place);
            let Some(record) = packed.next_if(is_next).map(|(_, it)| it.record()) else {
                return unpacked.next().map(|it| public_of(&it.publisher, Some(self.dates(it))));
            };
            let (id, (hosts, generations)) = (record.id, record.host_lists());
            let dates =
                PublicField::Dates(EntryVersions { generations, since: record.since, bound_since: 0 });
            Some(PublicItem::Publisher {
                id,
                hosts: hosts.into(),
                origin: record.origin().into(),
                fields: vec![dates],
            })
        })
    }

    fn dates(&self, PublisherEntry { publisher, since, bound_since, .. }: &PublisherEntry) -> EntryVersions {
        let sites = publisher.hosts.iter().filter_map(|host| self.listed_unpacked(host));
        EntryVersions {
            generations: sites.map(|site| site.generation).collect(),
            since: *since,
            bound_since: *bound_since,
        }
    }
}
