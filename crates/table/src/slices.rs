//! A change of some dozen datagrams is pushed unasked, in slices, as a small one is pushed whole. Fetching it would cost
//! each hop two more round trips. Slices may come from several nodes, and whoever misses one fetches the change after all.

use bytes::Bytes;
use larkspur_transport::Blob;

use crate::entry::TableEntry;
use crate::parcel::{LIMITS, Parcel, TableParcel};
use crate::rules::Ballot;

/// Each slice follows its index, and a checksum of the whole. While the intake key changes, signatures differ by source.
const SLICE_BYTES: usize = LIMITS.piece_bytes - 1 - size_of::<Checksum>();
/// Enough for a thousand new publishers. A longer burst would hold up the push of purges.
const MAX_SLICES: usize = 128;
const MAX_UNFINISHED: usize = 4;

type Checksum = [u8; 4];

/// The messages that push these entries, unless they are too large. Only a proposal, which goes to intakes alone,
/// carries secrets.
pub(super) fn pushed(entries: &[&TableEntry], ballot: Option<Ballot>) -> Vec<(TableParcel, Vec<u8>)> {
    let is_pushed =
        |it: &Parcel| it.is_small() || slice_count(*it) <= MAX_SLICES && !entries[0].is_snapshot();
    let Some(parcel) = Parcel::of(entries, ballot.is_some()).filter(is_pushed) else { return Vec::new() };
    let (header, bytes) = (TableParcel { parcel, ballot }, parcel.parts(entries).concat());
    if parcel.is_small() {
        return vec![(header, bytes)];
    }
    let Blob { label, bytes } = Blob::new(bytes.into());
    let message = |(index, slice)| (header, [&[index][..], &label.checksum.to_le_bytes(), slice].concat());
    // A server has the copies of several parents, and an intake only the proposer's.
    let copies = if ballot.is_some() { 3 } else { 2 };
    std::iter::repeat_n((0..).zip(bytes.chunks(SLICE_BYTES)), copies).flatten().map(message).collect()
}

fn slice_count(parcel: Parcel) -> usize {
    (parcel.bytes as usize).div_ceil(SLICE_BYTES)
}

/// The parcels of which some slices have come, oldest first.
#[derive(Default)]
pub(super) struct Slices(Vec<((Parcel, Checksum), Vec<Bytes>)>);

impl Slices {
    /// Returns the parcel's bytes if this completes it.
    pub fn take(&mut self, parcel: Parcel, message: &[u8]) -> Option<Bytes> {
        let (&[index, checksum @ ..], slice) = message.split_first_chunk::<5>()?;
        let place = self.0.iter().position(|it| it.0 == (parcel, checksum)).unwrap_or_else(|| {
            self.0.drain(..self.0.len().saturating_sub(MAX_UNFINISHED - 1));
            self.0.push(((parcel, checksum), vec![Bytes::new(); slice_count(parcel).min(MAX_SLICES)]));
            self.0.len() - 1
        });
        let slices = &mut self.0[place].1;
        *slices.get_mut(usize::from(index))? = Bytes::copy_from_slice(slice);
        slices.iter().all(|slice| !slice.is_empty()).then(|| self.0.remove(place).1.concat().into())
    }
}
