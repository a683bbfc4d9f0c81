//! What one datagram of the push holds.
//!
//! ```text
//! number, 4 bytes | next_ms | covers | if that is not zero: length, sum | batch
//! ```

/// The most that a packet takes beside its batch and the bytes of its sum.
pub(crate) const PACKET_HEADER_BYTES: usize = 11;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PushPacket<'a> {
    /// Each link counts from a random start, so that two links' packets are not mixed up.
    pub number: u32,
    /// Another packet follows within this time, unless it is zero.
    pub next_ms: u8,
    pub sum: Option<Sum<'a>>,
    /// The new frames, if any.
    pub batch: &'a [u8],
}

/// A sum of multiples of earlier packets' batches, each padded with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sum<'a> {
    /// A bit for each packet whose batch is in the sum. The lowest bit is for the packet just before.
    pub covers: u32,
    pub bytes: &'a [u8],
}

impl<'a> PushPacket<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let sum_bytes = self.sum.map_or(0, |sum| sum.bytes.len());
        let mut bytes = Vec::with_capacity(PACKET_HEADER_BYTES + sum_bytes + self.batch.len());
        append(&(self.number.to_le_bytes(), self.next_ms, self.sum.map_or(0, |sum| sum.covers)), &mut bytes);
        if let Some(sum) = self.sum {
            append(&sum_bytes, &mut bytes);
            bytes.extend_from_slice(sum.bytes);
        }
        bytes.extend_from_slice(self.batch);
        bytes
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let ((number, next_ms, covers), mut batch) = postcard::take_from_bytes(bytes).ok()?;
        let mut sum = None;
        if covers != 0 {
            let (bytes, rest) = postcard::take_from_bytes(batch).ok()?;
            (sum, batch) = (Some(Sum { covers, bytes }), rest);
        }
        Some(Self { number: u32::from_le_bytes(number), next_ms, sum, batch })
    }
}

pub(crate) fn append(value: &impl serde::Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("a Vec takes any write");
}
