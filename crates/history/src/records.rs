//! Records end to end, as rows hold them. They cross threads in this form, so that no thread frees another's memory.

use larkspur_protocol::PurgeId;

use crate::record::{RecordedRequest, Spot};
use crate::row::Range;

#[derive(Default)]
pub(crate) struct Records {
    bytes: Vec<u8>,
    /// Each with where its bytes begin.
    spots: Vec<(Spot, usize)>,
    positions: Range,
}

impl Records {
    pub fn push(&mut self, spot: Spot, request: &RecordedRequest) {
        let position = spot.id().position.0;
        self.positions =
            if self.is_empty() { Range::at(position) } else { self.positions.including(position) };
        self.spots.push((spot, self.bytes.len()));
        // A tuple is encoded as a struct is.
        postcard::to_io(&(spot, request), &mut self.bytes).expect("a Vec takes any write");
    }

    pub fn is_empty(&self) -> bool {
        self.spots.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.spots[..])
    }

    /// Keeps room for so many bytes, since fresh pages cost more than filling them does.
    pub fn clear(&mut self, room: usize) {
        self.bytes.clear();
        self.bytes.shrink_to(room);
        self.spots.clear();
        self.spots.shrink_to(room / size_of::<Spot>());
    }

    /// Each record's spot, publisher and encoding.
    pub fn iter(&self) -> impl Iterator<Item = (Spot, &str, &[u8])> {
        let ends = self.spots.iter().skip(1).map(|&(_, start)| start).chain([self.bytes.len()]);
        self.spots.iter().zip(ends).map(|(&(spot, start), end)| {
            let encoded = &self.bytes[start..end];
            let (_, publisher): (Spot, _) =
                postcard::from_bytes(encoded).expect("a record begins with these");
            (spot, publisher, encoded)
        })
    }

    pub fn find(&self, id: PurgeId) -> Option<RecordedRequest> {
        let spots = if self.positions.overlaps(Range::at(id.position.0)) { &self.spots[..] } else { &[] };
        let &(_, start) = spots.iter().find(|(spot, _)| spot.id() == id)?;
        postcard::from_bytes::<(Spot, _)>(&self.bytes[start..]).ok().map(|(_, request)| request)
    }
}
