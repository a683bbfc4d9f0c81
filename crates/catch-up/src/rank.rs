//! Rendezvous hashing: each chunk puts all nodes in an order of its own.
//!
//! Every node must compute the same, so this rests on no library's choice of hash.

use std::net::{IpAddr, SocketAddr};

use crate::chunk::ChunkName;

pub(crate) fn hash(address: SocketAddr) -> u64 {
    let bits = match address.ip() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    };
    mix(mix(mix((bits >> 64) as u64) ^ bits as u64) ^ u64::from(address.port()))
}

/// Of two nodes that want a chunk, the one with the higher rank has the earlier turn. `node` is its [`hash`].
pub(crate) fn rank(name: ChunkName, node: u64) -> u64 {
    mix(node ^ name.first().position.0 ^ u64::from(name.stream).rotate_right(8))
}

/// SplitMix64's finaliser.
pub(crate) fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
