//! Short public names for intake keys, by which a server says which it has.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::PublicKey;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyTag(u32);

impl KeyTag {
    pub fn of(public_key: [u8; 32]) -> Self {
        Self(u32::from_be_bytes(*public_key.first_chunk().expect("a key is longer")))
    }
}

impl fmt::Display for KeyTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

/// The tag of the key that a server proves with, and above it that of any other which it accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldKeys(pub u64);

impl HeldKeys {
    pub fn of(PublicKey(used, other): PublicKey) -> Self {
        Self(u64::from(KeyTag::of(used).0) | u64::from(other.map(KeyTag::of).unwrap_or_default().0) << 32)
    }

    pub fn uses(self, key: KeyTag) -> bool {
        self.0 as u32 == key.0
    }

    pub fn has(self, key: KeyTag) -> bool {
        self.uses(key) || (self.0 >> 32) as u32 == key.0
    }
}
