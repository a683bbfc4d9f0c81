use larkspur_base::NetworkId;
use larkspur_types::Time;
use larkspur_wire::FormerTable;

use super::goodbyes::Goodbyes;

/// What a server knows of the networks that it has been in.
#[derive(Default)]
pub(super) struct Past {
    /// The latest that it has seen at work, or that an earlier process was in.
    pub latest: NetworkId,
    /// It tells the intakes until their table has come as far, so that they wait for lost changes or report them.
    /// If a restore has replaced that table, it goes on until they have reported it.
    pub table: Option<FormerTable>,
    /// An earlier process has left it whatever it knew of the table.
    pub is_recalled: bool,
    pub next_telling: Time,
    /// The intakes are told in turn, so each has heard before a bare majority goes on.
    pub tellings: usize,
    /// The host still has another network's table, under which it may be fetching from other origins.
    pub has_foreign_table: bool,
    pub ended: Option<u64>,
    pub goodbyes: Goodbyes,
}
