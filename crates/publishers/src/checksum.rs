//! A value as Postcard, and the checksum and length of that.

use aws_lc_rs::digest;
use serde::Serialize;

pub fn append(part: Vec<u8>, item: &impl Serialize) -> Vec<u8> {
    postcard::to_io(item, part).expect("memory takes any value")
}

/// Part of the value's SHA-256.
pub fn checksum(value: &impl Serialize) -> u64 {
    checksum_of(&append(Vec::new(), value))
}

pub fn checksum_of(bytes: &[u8]) -> u64 {
    let hash = digest::digest(&digest::SHA256, bytes);
    u64::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 gives 32 bytes"))
}

/// Of an item that holds this value.
pub fn stored_bytes(value: &impl Serialize) -> usize {
    1 + append(Vec::new(), value).len()
}
