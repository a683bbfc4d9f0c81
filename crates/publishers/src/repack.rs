//! Moves a server's publishers into and out of its packed shards.

use anyhow::{Result, bail};

use crate::Publishers;
use crate::packed::RecordPacker;
use crate::packing::Packing;
use crate::request::taken;

impl Publishers {
    /// The last part of the step from `old`. It fails if two publishers would share a host.
    pub(crate) fn pack(&mut self, old: &Self, Packing { packer, next_place, .. }: Packing) -> Result<()> {
        if !self.is_public {
            return Ok(());
        }
        let has_few_unpacked = self.hosts.len() <= packer.host_count();
        self.packed.edit(packer)?;
        self.added = self.added.max(next_place);
        let require_once = |name: &str| match self.listed_unpacked(name).and(self.packed.lister(name)) {
            Some((_, record, _)) => bail!(taken("host", name, record.id)),
            None => Ok(()),
        };
        match has_few_unpacked {
            true => {
                self.ids.iter().flat_map(|it| &it.publisher.hosts).try_for_each(|name| require_once(name))
            }
            false => self.hosts_unshared_with(old).try_for_each(|(name, _)| require_once(&name)),
        }
    }

    /// It stays so until its next change.
    pub(crate) fn unpack(&mut self, id: &str) -> Result<()> {
        let (packed, mut packer) = (self.packed.clone(), RecordPacker::default());
        let Some(entry) = packed.get(id) else { return Ok(()) };
        packer.remove(entry);
        self.packed.edit(packer)?;
        self.index(entry.unpacked().clone(), entry.record().hosts().map(|(_, generation)| generation))
    }
}
