//! What the emulator puts before each datagram.

use std::time::Duration;

const BYTES: usize = 10;
const STAMP: std::ops::Range<usize> = 6..BYTES;

#[derive(Clone, Copy, Default)]
pub(crate) struct Header {
    /// The first byte, which chooses the receiver's lane.
    pub lane: u8,
    pub crosses_cities: bool,
    pub crosses_machines: bool,
    /// What is left of the link's delay.
    pub delay: Duration,
    /// When it left, on the run's timeline.
    pub stamp: u32,
}

impl Header {
    pub fn write(self, bytes: &mut Vec<u8>) {
        bytes.push(self.lane);
        bytes.push(u8::from(self.crosses_cities) | u8::from(self.crosses_machines) << 1);
        let delay_us = u32::try_from(self.delay.as_nanos().div_ceil(1000)).unwrap_or(u32::MAX);
        bytes.extend_from_slice(&delay_us.to_le_bytes());
        bytes.extend_from_slice(&self.stamp.to_le_bytes());
    }

    /// Changes the stamp of a header that has been written.
    pub fn restamp(bytes: &mut [u8], stamp: u32) {
        bytes[STAMP].copy_from_slice(&stamp.to_le_bytes());
    }

    pub fn split(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let (&[lane, flags, a, b, c, d, stamp @ ..], rest) = datagram.split_first_chunk::<BYTES>()?;
        let header = Self {
            lane,
            crosses_cities: flags & 1 != 0,
            crosses_machines: flags & 2 != 0,
            delay: Duration::from_micros(u32::from_le_bytes([a, b, c, d]).into()),
            stamp: u32::from_le_bytes(stamp),
        };
        Some((header, rest))
    }
}
