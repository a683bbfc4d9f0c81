//! The keys of a copy, as text that a shield can keep with it.

use larkspur_types::Fingerprint;

use crate::words;

pub fn to_text(keys: &[Fingerprint]) -> String {
    words::to_text(keys.iter().map(|key| key.to_bits()))
}

pub fn parse(text: &[u8]) -> Option<Vec<Fingerprint>> {
    Some(words::parse(text)?.into_iter().map(Fingerprint::from_hash).collect())
}
