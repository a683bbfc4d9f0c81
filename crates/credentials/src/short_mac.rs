//! MACs for statements that many servers share. The statement is hashed once, and each server's MAC takes some 20 ns.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::{MacKey, digest, statement};

/// The SHA-256 of a statement and its purpose.
#[derive(Clone, Copy)]
pub struct Subject([u8; 32]);

impl Subject {
    pub fn new(purpose: &str, value: &(impl Serialize + ?Sized)) -> Self {
        Self(digest(&[&statement(purpose, value)]))
    }
}

/// SipHash-2-4. Its 64 bits are enough because a forger can test a guess only by sending it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortMac(#[serde(with = "postcard::fixint::le")] u64);

/// One for each key that its parent accepts.
#[derive(Clone, Copy)]
pub struct ShortKey([u8; 16], Option<[u8; 16]>);

impl ShortKey {
    pub fn of(parent: &MacKey) -> Self {
        let short = |key: &MacKey| *key.derive("short key", &()).first_chunk().expect("a secret is longer");
        Self(short(parent), parent.accepted().nth(1).map(short))
    }

    pub fn accepted(self) -> impl Iterator<Item = Self> {
        [self.0].into_iter().chain(self.1).map(|key| Self(key, None))
    }

    /// Covers the shared statement, and the numbers that are this server's own.
    pub fn mac(&self, subject: &Subject, numbers: [u64; 3]) -> ShortMac {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(&subject.0);
        hasher.write(numbers.map(u64::to_le_bytes).as_flattened());
        ShortMac(hasher.finish())
    }
}
