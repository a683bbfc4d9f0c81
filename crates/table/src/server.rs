use std::net::SocketAddr;

use larkspur_base::timing::SOURCE_SILENT_AFTER;
use larkspur_transport::{Availability, BlobParts, MOST_WAITING, PIECES_IN_A_FETCH, PieceRequest, Uploads};
use larkspur_types::Time;

use crate::entry::TableEntry;
use crate::parcel::{LIMITS, Parcel, TableMessage, TableParcel, TablePiece};
use crate::rules::Ballot;

/// Further readers of large parcels get no reply, and turn to another node. So a large table spreads through
/// a tree, and leaves most of each link to the push.
const MAX_READERS: usize = 3;

/// Whether it takes more than one request.
fn is_large(parcel: Parcel) -> bool {
    parcel.bytes as usize > PIECES_IN_A_FETCH * LIMITS.piece_bytes
}

struct ServedParcel {
    reader: SocketAddr,
    parcel: Parcel,
    content: BlobParts,
    last_used: Time,
}

/// Answers requests for the table's content.
pub(super) struct ParcelServer {
    offers: Vec<ServedParcel>,
    uploads: Uploads<Parcel>,
}

impl ParcelServer {
    pub fn new(mbit_s: u32) -> Self {
        Self { offers: Vec::new(), uploads: Uploads::new(LIMITS.piece_bytes, mbit_s) }
    }

    /// `entries` are all that the reader lacks, and `ballot` is present if they are one proposed change.
    pub fn answer(
        &mut self,
        now: Time,
        reader: SocketAddr,
        has_secrets: bool,
        entries: &[&TableEntry],
        ballot: Option<Ballot>,
    ) -> Option<(TableParcel, Vec<u8>)> {
        let parcel = Parcel::of(entries, has_secrets)?;
        let announcement = TableParcel { parcel, ballot };
        if parcel.is_small() {
            return Some((announcement, parcel.parts(entries).concat()));
        }
        let is_reading = |offer: &&ServedParcel| {
            offer.reader != reader
                && is_large(offer.parcel)
                && now - offer.last_used < SOURCE_SILENT_AFTER / 2
        };
        let is_full = is_large(parcel) && self.offers.iter().filter(is_reading).count() >= MAX_READERS;
        if is_full || self.offers.len() >= MOST_WAITING {
            return None;
        }
        let known =
            self.offers.iter().find(|offer| offer.parcel == parcel).map(|offer| offer.content.clone());
        let content = known.unwrap_or_else(|| BlobParts::new(parcel.parts(entries)));
        self.offers.retain(|offer| (offer.reader, offer.parcel) != (reader, parcel));
        self.offers.push(ServedParcel { reader, parcel, content, last_used: now });
        Some((announcement, Vec::new()))
    }

    /// Only a parcel that was offered to this reader is sent.
    pub fn handle_fetch(&mut self, now: Time, reader: SocketAddr, fetch: PieceRequest<Parcel>) {
        if let Some(offer) = self.offers.iter_mut().find(|it| (it.reader, it.parcel) == (reader, fetch.name))
        {
            offer.last_used = now;
            self.uploads.handle_fetch(now, reader, fetch);
        }
    }

    /// Returns when to call again.
    pub fn poll(&mut self, now: Time, send: &mut impl FnMut(SocketAddr, TableMessage)) -> Time {
        self.offers.retain(|offer| now - offer.last_used < 4 * SOURCE_SILENT_AFTER);
        let find = |parcel: &Parcel| {
            let offer = self.offers.iter().find(|offer| offer.parcel == *parcel);
            offer.map_or(Availability::Missing, |offer| Availability::Ready(offer.content.clone()))
        };
        self.uploads.poll(now, find, |reader, parcel, piece, bytes| {
            send(reader, TableMessage::Piece(TablePiece { has_secrets: parcel.has_secrets, piece }, bytes));
        })
    }
}
