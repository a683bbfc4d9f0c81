//! What intakes tell each other of unguarded caches, whose agents may have fallen silent.

use std::net::SocketAddr;

use larkspur_credentials::EdgeId;
use serde::{Deserialize, Serialize};

use super::exchange::Nonce;
use crate::config::City;

/// What one process of an edge had said of its cache, as of one ask. Intakes also store it, in postcard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub(crate) edge: EdgeId,
    pub(crate) nonce: Nonce,
    /// `None` if whatever that process had claimed by then is over.
    pub(crate) cache: Option<UnguardedCache>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct UnguardedCache {
    pub name: String,
    pub city: City,
    pub address: SocketAddr,
}
