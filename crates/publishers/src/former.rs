//! What the table keeps of publishers, hosts and settings that have been given up.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::TokenHash;
use crate::checksum::checksum;
use crate::shards::Keyed;

/// An ID whose publisher was once removed. It is stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerPublisher {
    pub id: String,
    /// See [`crate::Publishers::ownership_began_ms`].
    pub reused_at_ms: u64,
    /// Those that it had when a file left it out. They work again if it comes back with them. Their order and
    /// repeats tell [who made each](crate::families).
    #[serde(with = "raw_hashes")]
    pub stopped_tokens: Vec<TokenHash>,
}

/// A name or wildcard that some publisher has given up. It is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerHost {
    pub name: String,
    /// The latest comes last.
    pub owners: Vec<String>,
    /// A checksum of the latest one's origin, unless that is unknown.
    pub origin: Option<u64>,
}

/// A name or wildcard, and the last version that took it out of the table. Unlike a [`FormerHost`], edges have it too.
#[derive(Clone)]
pub(crate) struct UnlistedHost {
    pub name: Arc<str>,
    pub version: u64,
}

/// An edge whose table is from before `version` may serve one of a publisher's hosts stale for so long. It is stored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerGrace {
    pub version: u64,
    pub seconds: u32,
}

impl FormerHost {
    pub fn new(name: &str, owner: &str, origin: &str) -> Self {
        Self { name: name.into(), owners: vec![owner.into()], origin: Some(checksum(&origin)) }
    }
}

impl Keyed for FormerPublisher {
    type Key = str;

    fn key(&self) -> &str {
        &self.id
    }
}

impl Keyed for FormerHost {
    type Key = str;

    fn key(&self) -> &str {
        &self.name
    }
}

impl Keyed for UnlistedHost {
    type Key = str;

    fn key(&self) -> &str {
        &self.name
    }
}

/// Stores hashes as bytes, where a file has them in hexadecimal.
mod raw_hashes {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::TokenHash;

    pub fn serialize<S: Serializer>(hashes: &[TokenHash], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(hashes.iter().map(|hash| hash.0))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<TokenHash>, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().map(TokenHash).collect())
    }
}
