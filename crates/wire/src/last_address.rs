//! Which machine an index belongs to.
//!
//! A replaced machine can come back with a disk that looks whole. Beside a bare majority it could then work on one
//! side of a split, and its successor on the other. So an index that two machines have claimed counts in no such majority.

use std::net::{IpAddr, SocketAddr};

use larkspur_types::position::MAX_INTAKES;
use serde::{Deserialize, Serialize};

/// By index. An intake's own entry says only whether a peer has doubted it since it last recovered.
pub type LastAddresses = [LastAddress; MAX_INTAKES];

/// The address at which an index was last heard recovered. The default is its configured address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LastAddress(u32);

/// Where a report came from.
#[derive(Clone, Copy)]
pub struct ReportSource {
    pub address: SocketAddr,
    /// Whether that is the configured address of the index that it speaks for.
    pub is_configured: bool,
}

impl LastAddress {
    /// Another machine has claimed the index since, or may have.
    pub const IN_DOUBT: Self = Self(1);

    /// A hash, which is neither of the two special values.
    fn at(address: SocketAddr) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(address.port().into());
        match address.ip() {
            IpAddr::V4(ip) => hasher.update(&ip.octets()),
            IpAddr::V6(ip) => hasher.update(&ip.octets()),
        }
        Self(hasher.finalize().max(2))
    }

    /// Takes a report from the process that holds the index. Only a recovered one settles where its last address is.
    pub fn hear(&mut self, sender: ReportSource, is_recovered: bool) {
        let last_address = if sender.is_configured { Self::default() } else { Self::at(sender.address) };
        if is_recovered {
            *self = last_address;
        } else if *self != last_address && *self != Self::at(sender.address) {
            *self = Self::IN_DOUBT;
        }
    }
}
