use larkspur_types::prefetch;

use crate::messages::{Blob, BlobLabel, Indexes, PIECES_IN_A_FETCH, TransferLimits};

/// One blob on its way from one source.
pub(crate) struct Transfer<Name> {
    pub name: Name,
    /// Somebody is waiting for it.
    pub is_urgent: bool,
    /// Known from the first piece.
    label: Option<BlobLabel>,
    /// A guess until then.
    pieces: u32,
    bytes: Vec<u8>,
    received: Vec<bool>,
    missing: u32,
    /// The first piece that has never been asked for.
    unasked: u32,
    lost: Vec<u32>,
    /// How often the unluckiest of those has been asked for.
    tries: u8,
    /// The pieces so far are another source's, and this one has yet to show that it has the same content.
    pub is_inherited: bool,
}

pub(crate) enum TransferStatus {
    Underway,
    Complete(Blob),
    /// The source lacks the blob, has changed it, or sends nonsense.
    Failed,
}

impl<Name> Transfer<Name> {
    pub fn new(name: Name, pieces: u32) -> Self {
        let (bytes, received, lost) = Default::default();
        Self {
            name,
            is_urgent: false,
            label: None,
            pieces,
            bytes,
            received,
            missing: 0,
            unasked: 0,
            lost,
            tries: 0,
            is_inherited: false,
        }
    }

    /// For another source.
    pub fn resumed(self) -> Self {
        let lost = Vec::from_iter((0..self.unasked).filter(|&index| self.lacks(index)));
        Self { lost, tries: 0, is_inherited: true, ..self }
    }

    pub fn pieces(&self) -> usize {
        self.pieces as usize
    }

    pub fn pieces_come(&self) -> usize {
        self.received.iter().filter(|&&has_come| has_come).count()
    }

    pub fn lacks(&self, index: u32) -> bool {
        index < self.pieces && self.received.get(index as usize) != Some(&true)
    }

    pub fn has_pieces_to_ask_for(&self) -> bool {
        !self.lost.is_empty() || self.unasked < self.pieces
    }

    /// Lost pieces come first. Also returns how often they have been asked for, if the blob waits only for such.
    pub fn take_request(&mut self, most: usize) -> (Indexes, u8) {
        let most = most.min(PIECES_IN_A_FETCH);
        let mut indexes = Indexes::from_iter(self.lost.drain(..most.min(self.lost.len())));
        indexes.retain(|index| self.lacks(*index));
        let tries = if self.lost.is_empty() { std::mem::take(&mut self.tries) } else { self.tries };
        if self.unasked >= self.pieces {
            return (indexes, tries);
        }
        let fresh = (self.unasked..self.pieces).take(most - indexes.len());
        self.unasked += fresh.len() as u32;
        indexes.extend(fresh);
        (indexes, 0)
    }

    /// No more of the answer to this request will come.
    pub fn end_request(&mut self, mut indexes: Indexes, tries: u8) {
        indexes.retain(|index| self.lacks(*index));
        if !indexes.is_empty() {
            self.lost.extend(indexes);
            self.tries = self.tries.max(tries.saturating_add(1));
        }
    }

    pub fn add(
        &mut self,
        label: Option<BlobLabel>,
        index: u32,
        bytes: &[u8],
        limits: TransferLimits,
    ) -> TransferStatus {
        let Some(label) = label.filter(|label| label.length as usize <= limits.blob_bytes) else {
            return TransferStatus::Failed;
        };
        if std::mem::take(&mut self.is_inherited) && self.label != Some(label) {
            (self.label, self.unasked, self.lost) = (None, 0, Vec::new());
        }
        if self.label.is_none() {
            self.label = Some(label);
            self.pieces = label.pieces(limits.piece_bytes);
            self.missing = self.pieces;
            self.bytes = Vec::with_capacity(label.length as usize);
            self.received = vec![false; self.pieces as usize];
        }
        let place = label.place(index, limits.piece_bytes).filter(|place| place.len() == bytes.len());
        let Some(place) = place.filter(|_| self.label == Some(label)) else { return TransferStatus::Failed };
        if !std::mem::replace(&mut self.received[index as usize], true) {
            // Most pieces come in order, so only the gaps are written twice.
            if place.start < self.bytes.len() {
                self.bytes[place].copy_from_slice(bytes);
            } else {
                self.bytes.resize(place.start, 0);
                self.bytes.extend_from_slice(bytes);
                self.bytes.spare_capacity_mut().chunks(limits.piece_bytes).take(1).for_each(prefetch);
            }
            self.missing -= 1;
        }
        if self.missing > 0 {
            return TransferStatus::Underway;
        }
        let blob = Blob::new(std::mem::take(&mut self.bytes).into());
        if blob.label == label { TransferStatus::Complete(blob) } else { TransferStatus::Failed }
    }
}
