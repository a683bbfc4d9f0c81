//! The pieces that answer one request have the same header but for their index. A catch-up has hundreds of thousands of
//! pieces, so each end keeps the last header, and encodes or decodes only the first of a train.

use std::net::SocketAddr;
use std::ops::Range;

use larkspur_base::NetworkId;
use larkspur_catch_up::SwarmMessage;
use larkspur_transport::Piece;

use crate::envelope::Undecodable;
use crate::message::{Body, Message};

/// The place of the index in a header with no appended fields. The piece's wait follows, and then their length.
pub(crate) fn index_place(header_bytes: usize) -> Range<usize> {
    header_bytes - 9..header_bytes - 5
}

/// Decodes what the chunk worker receives.
#[derive(Default)]
pub struct PieceDecoder {
    header: Vec<u8>,
    last: Option<(SocketAddr, NetworkId, Piece)>,
}

impl PieceDecoder {
    /// As [`Message::decode`].
    #[inline]
    pub fn decode<'a>(
        &mut self,
        bytes: &'a [u8],
        intakes: usize,
    ) -> Result<(Message<'a>, NetworkId), Undecodable> {
        if let Some((from, network, piece)) = self.last
            && let Some((header, tail)) = bytes.split_at_checked(self.header.len())
        {
            let place = index_place(header.len());
            if header[..place.start] == self.header[..place.start]
                && header[place.end..] == self.header[place.end..]
            {
                let index = u32::from_le_bytes(header[place].try_into().expect("it has four bytes"));
                let body = Body::CatchUp(SwarmMessage::Piece(Piece { index, ..piece }));
                return Ok((Message { from, body, tail }, network));
            }
        }
        self.decode_afresh(bytes, intakes)
    }

    fn decode_afresh<'a>(
        &mut self,
        bytes: &'a [u8],
        intakes: usize,
    ) -> Result<(Message<'a>, NetworkId), Undecodable> {
        let (message, network, appended) = Message::decode_with_appended(bytes, intakes)?;
        let header = &bytes[..bytes.len() - message.tail.len()];
        // A length of zero can be written in several bytes, and then the index lies elsewhere.
        if let Body::CatchUp(SwarmMessage::Piece(piece)) = message.body
            && appended.is_empty()
            && header[header.len() - 2] < 0x80
        {
            header.clone_into(&mut self.header);
            self.last = Some((message.from, network, piece));
        }
        Ok((message, network))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_transport::{BlobLabel, RequestNumbers};
    use proptest::prelude::*;

    use super::*;
    use crate::Outbox;

    fn piece((request, length, index, waited_us): (u32, Option<u32>, u32, u32)) -> Piece {
        let label = length.map(|length| BlobLabel { length, checksum: 7 });
        Piece { ticket: RequestNumbers { transfer: 1, request }, label, index, waited_us }
    }

    proptest! {
        #[test]
        fn a_kept_header_changes_no_byte_and_no_reading(
            pieces in prop::collection::vec(
                (
                    (0..2_u32, prop_oneof![Just(None), Just(Some(9)), Just(Some(999))], any::<u32>(), 0..2_u32),
                    prop_oneof![4 => Just(&[][..]), 1 => Just(&[0][..])],
                    0..2_u64,
                    prop::option::weighted(0.2, (0..50_usize, any::<u8>())),
                ),
                0..60,
            ),
        ) {
            let [mut keeping, mut plain] = [(); 2].map(|()| Outbox::new(([192, 0, 2, 1], 7).into()));
            let mut decoder = PieceDecoder::default();
            for (fields, appended, network, damage) in pieces {
                (keeping.network, plain.network) = (NetworkId(network), NetworkId(network));
                let (body, tail) = (Body::CatchUp(SwarmMessage::Piece(piece(fields))), [fields.2 as u8; 20]);
                let mut bytes = plain.encode_appending(false, &body, appended, &tail).to_vec();
                let kept = match appended {
                    [] => keeping.encode_piece(piece(fields), &tail),
                    _ => keeping.encode_appending(false, &body, appended, &tail),
                };
                prop_assert_eq!(kept, &bytes);
                if let Some((place, byte)) = damage.filter(|&(place, _)| place < bytes.len()) {
                    bytes[place] = byte;
                }
                let show = |(it, network): (Message, NetworkId)| format!("{:?}", (it.from, it.body, it.tail, network));
                prop_assert_eq!(decoder.decode(&bytes, 3).map(show), Message::decode(&bytes, 3).map(show));
            }
        }
    }
}
