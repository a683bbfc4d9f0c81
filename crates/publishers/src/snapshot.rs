//! A whole table as it is stored, in whichever format.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use crate::audit::AuditLog;
use crate::former::UnlistedHost;
use crate::items::EntryVersions;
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
    pub fn into_table(self, version: u64, is_public: bool) -> Result<Publishers> {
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
        let mut table = empty.updated(version, &content)?;
        for ((_, publisher), EntryVersions { generations, since, bound_since }) in
            publishers.into_iter().zip(dates)
        {
            let publisher = table.strip_revoked(publisher.context("a snapshot removes a publisher")?);
            table.index(
                PublisherEntry { publisher, since, bound_since, place: table.added, least_generation: 0 },
                generations.into_iter(),
            )?;
            table.added += 1;
        }
        Ok(table)
    }
}

impl Publishers {
    pub(crate) fn dates(
        &self,
        PublisherEntry { publisher, since, bound_since, .. }: &PublisherEntry,
    ) -> EntryVersions {
        let sites = publisher.hosts.iter().filter_map(|host| self.listed(host));
        EntryVersions {
            generations: sites.map(|site| site.generation).collect(),
            since: *since,
            bound_since: *bound_since,
        }
    }
}
