use std::net::SocketAddr;

use arrayvec::ArrayVec;
use larkspur_types::Time;

use super::entry::TableEntry;
use super::parcel::{PIECES_IN_A_REQUEST, Parcel, TablePiece, TableRequest};
use super::rules::Ballot;
use crate::timing::TABLE_READER_GONE_AFTER;
use crate::window::stamp_us;

/// Further readers of large parcels get no reply, and turn to another node. So a large table spreads through
/// a tree, and leaves most of each link to the push.
const MAX_READERS: usize = 3;

/// Answers requests for the table's content.
#[derive(Default)]
pub(super) struct Server {
    /// Each reader of a large parcel, and until when it keeps its place.
    readers: ArrayVec<(SocketAddr, Time), MAX_READERS>,
}

impl Server {
    /// `entries` are all that the reader lacks, and `ballot` is present if they are one proposed change.
    pub fn answer(
        &mut self,
        now: Time,
        (from, request): (SocketAddr, &TableRequest),
        (mut entries, ballot): (&[&TableEntry], Option<Ballot>),
    ) -> Vec<(TablePiece, Vec<u8>)> {
        let begun = request.parcel.and_then(|parcel| {
            let run = &entries[..=entries.iter().position(|entry| entry.revision == parcel.through)?];
            (Parcel::of(run, request.wants_secrets) == Some(parcel)).then_some(run)
        });
        entries = begun.unwrap_or(entries);
        let Some(parcel) = Parcel::of(entries, request.wants_secrets) else { return Vec::new() };
        let indices = match begun {
            Some(_) => request.pieces.clone(),
            None => (0..parcel.pieces()).take(PIECES_IN_A_REQUEST).collect(),
        };
        let is_ending = indices.len() < PIECES_IN_A_REQUEST && begun.is_some();
        if parcel.pieces() as usize > PIECES_IN_A_REQUEST && !self.admit(now, from, is_ending) {
            return Vec::new();
        }
        let mut timing = Some((request.sent, stamp_us(now)));
        let piece = |index| {
            let bytes = parcel.cut(entries, index)?;
            Some((TablePiece { parcel, index, ballot, timing: timing.take() }, bytes))
        };
        indices.into_iter().filter_map(piece).collect()
    }

    /// A reader that asks only for a few lost pieces needs no place, and soon gives up the one that it has.
    fn admit(&mut self, now: Time, reader: SocketAddr, is_ending: bool) -> bool {
        let count = self.readers.len();
        self.readers.retain(|&mut (address, _)| address != reader);
        if is_ending && self.readers.len() == count {
            return true;
        }
        self.readers.retain(|&mut (_, until)| until > now);
        let kept_for = if is_ending { TABLE_READER_GONE_AFTER / 4 } else { TABLE_READER_GONE_AFTER };
        self.readers.try_push((reader, now + kept_for)).is_ok()
    }
}
