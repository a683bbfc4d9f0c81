use std::collections::BTreeMap;

use larkspur_types::{STALENESS_BOUND, Time};

use super::receipts::Receipts;
use crate::frame::PurgeId;
use crate::position::Positions;
use crate::status::{CityStatus, Receipt};
use crate::timing::{CITY_FORGOTTEN_AFTER, CITY_ROW_INTERVAL, CITY_SILENT_AFTER};
use crate::wire::CityRow;

/// Further cities are served like any other, but go uncounted.
const MAX_CITIES: usize = 4096;

/// What heads say of their cities. It gives receipts their counts, and never decides `done`.
#[derive(Default)]
pub(crate) struct CityCounts {
    rows: BTreeMap<String, (CityRow, Time)>,
    /// Rows that came from heads, which the other intakes have not been told.
    unshared: BTreeMap<String, CityRow>,
    next_share: Time,
}

impl CityCounts {
    pub fn hear(&mut self, now: Time, rows: Vec<CityRow>, share: bool) {
        for row in rows {
            if self.rows.len() < MAX_CITIES || self.rows.contains_key(&row.city.name) {
                if share {
                    self.unshared.insert(row.city.name.clone(), row.clone());
                }
                self.rows.insert(row.city.name.clone(), (row, now));
            }
        }
    }

    /// The rows to tell the other intakes, if that is due.
    pub fn take_unshared(&mut self, now: Time) -> Vec<CityRow> {
        if now < self.next_share {
            return Vec::new();
        }
        self.next_share = now + CITY_ROW_INTERVAL;
        self.rows.retain(|_, (_, heard)| now - *heard < CITY_FORGOTTEN_AFTER);
        std::mem::take(&mut self.unshared).into_values().collect()
    }

    pub fn in_touch(&self, now: Time) -> usize {
        self.rows.values().filter(|(_, heard)| now - *heard < CITY_SILENT_AFTER).count()
    }

    pub fn receipt(&self, now: Time, id: PurgeId, done: &Positions, receipts: &Receipts) -> Receipt {
        let (is_done_for_all, version) = (id.is_within(&receipts.done().positions), receipts.version_for(id));
        let mut receipt =
            Receipt { done: id.is_within(done), applied: 0, barred: 0, pending: 0, lagging: Vec::new() };
        for (name, (row, heard)) in &self.rows {
            // Rows travel more slowly than `done`, which proves that every confirmed server has applied it.
            let has_applied = id.is_within(&row.applied.positions) && row.applied.table >= version;
            let applied = if has_applied || (is_done_for_all && now - *heard < CITY_SILENT_AFTER) {
                row.confirmed
            } else {
                0
            };
            let rest = servers(row).saturating_sub(applied);
            receipt.applied = receipt.applied.saturating_add(applied);
            let count = if receipt.done { &mut receipt.barred } else { &mut receipt.pending };
            *count = count.saturating_add(rest);
            if rest > 0 {
                receipt.lagging.push(name.clone());
            }
        }
        receipt
    }

    pub fn status(&self, now: Time, receipts: &Receipts) -> Vec<CityStatus> {
        let status = |(row, heard): &(CityRow, Time)| {
            let is_cut_off = now - *heard > STALENESS_BOUND;
            let confirmed = if is_cut_off { 0 } else { row.confirmed };
            CityStatus {
                name: row.city.name.clone(),
                location: row.city.location,
                servers: servers(row),
                live: row.live,
                confirmed,
                barred: servers(row).saturating_sub(confirmed).saturating_sub(if is_cut_off {
                    0
                } else {
                    row.silent
                }),
                table_version: row.table_version,
                lag_ms: receipts
                    .lag(if now - *heard < CITY_SILENT_AFTER { *heard } else { now }, &row.applied.positions)
                    .as_millis() as u64,
                loss_percent: row.loss_percent,
                repaired_frames_per_s: row.repaired_frames_per_s,
                silent_ms: (now - *heard).as_millis() as u64,
            }
        };
        self.rows.values().map(status).collect()
    }
}

fn servers(row: &CityRow) -> u32 {
    row.live.saturating_add(row.silent).saturating_add(row.barred)
}
