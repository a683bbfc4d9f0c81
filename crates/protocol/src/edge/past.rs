use larkspur_types::Time;

use super::Edge;
use crate::host::TableHost;
use crate::network_id::NetworkId;
use crate::table::TableEntry;
use crate::wire::FormerTable;

/// What an edge knows of the networks that it has been in.
#[derive(Default)]
pub(super) struct Past {
    /// The latest that it has seen at work, or that an earlier process was in.
    pub latest: NetworkId,
    /// It tells the intakes until their table has come as far, so that they wait for lost changes or report them.
    /// If a restore has replaced that table, it goes on until they have reported it.
    pub table: Option<FormerTable>,
    pub next_telling: Time,
    /// The host still has another network's table, under which it may be fetching from other origins.
    pub has_foreign_table: bool,
    pub ended: Option<u64>,
}

impl Edge {
    /// Tells receipts not to wait for an earlier process. Call it only with proof that its cache serves no more.
    pub fn succeed(&mut self, incarnation: u64) {
        self.past.ended = Some(incarnation);
    }

    /// Takes the first update that another edge of this network and process was given, and shares its memory.
    pub fn share_table(&mut self, entries: &[TableEntry], host: &mut impl TableHost) {
        self.node.table.share(entries);
        self.node.spread_table(host);
    }
}
