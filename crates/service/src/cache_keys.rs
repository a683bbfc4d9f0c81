//! The keys that a cache is given. It may be another process, which has a wider front, so none reveals the edge's own.

use larkspur_credentials::{EdgeKeys, MacKey, Secret};
use larkspur_keys::SenderKey;
use larkspur_tier::TierKeys;

use crate::KeysInForce;

#[derive(Clone, Copy)]
pub struct CacheKeys {
    pub tier: TierKeys,
    pub sender: SenderKey,
}

impl CacheKeys {
    /// An intake has none.
    pub fn of(keys: &KeysInForce) -> Option<Self> {
        let tier = keys.packet_keys.iter().map(|key| shorten(MacKey::new(key).derive("tier key", &())));
        Some(Self { tier: TierKeys::new(tier), sender: sender_key(keys.node.credentials.server()?) })
    }
}

pub fn sender_key(edge: &EdgeKeys) -> SenderKey {
    SenderKey { edge: edge.id.0, key: shorten(edge.key.derive("sender key", &())) }
}

fn shorten(secret: Secret) -> u128 {
    u128::from_le_bytes(*secret.first_chunk().expect("a secret has 256 bits"))
}
