//! Both headers are 64-bit words, in base64.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use larkspur_types::{Fingerprint, Time};

pub fn to_bytes(words: impl IntoIterator<Item = u64>) -> Vec<u8> {
    words.into_iter().flat_map(u64::to_le_bytes).collect()
}

pub fn to_text(words: impl IntoIterator<Item = u64>) -> String {
    BASE64.encode(to_bytes(words))
}

pub fn parse(text: &[u8]) -> Option<Vec<u64>> {
    let bytes = BASE64.decode(text.trim_ascii()).ok()?;
    let (words, []) = bytes.as_chunks() else { return None };
    Some(words.iter().copied().map(u64::from_le_bytes).collect())
}

pub fn fingerprints(words: &[u64]) -> Vec<Fingerprint> {
    words.iter().copied().map(Fingerprint::from_hash).collect()
}

pub fn nanos(duration: Duration) -> u64 {
    (Time::ZERO + duration).as_nanos()
}
