//! Loopback ports that stay ours while a node is down.
//!
//! They lie below the range that the kernel hands to outgoing connections, so only a program that asks
//! for one by number can take it. Clusters keep out of each other's way by holding the first port of
//! each block that they use.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Result, ensure};

use crate::blueprint::Addresses;

const RANGE: Range<u16> = 10_000..32_768;
const BLOCK_PORTS: u16 = 64;

pub struct Reservation {
    addresses: Vec<SocketAddr>,
    _guards: Vec<TcpListener>,
}

impl Reservation {
    /// Finds two port numbers for each node, free for both TCP and UDP.
    pub fn new(nodes: usize) -> Result<Self> {
        let count = 2 * nodes;
        let blocks: Vec<u16> = RANGE.step_by(BLOCK_PORTS.into()).collect();
        // A random start keeps a new cluster off the ports to which an old one's clients still connect.
        let (earlier, later) = blocks.split_at(fastrand::usize(..blocks.len()));
        let (mut addresses, mut guards) = (Vec::new(), Vec::new());
        for &first in later.iter().chain(earlier) {
            if addresses.len() >= count {
                break;
            }
            let Ok(guard) = TcpListener::bind(loopback(first)) else { continue };
            guards.push(guard);
            addresses.extend((first + 1..RANGE.end.min(first + BLOCK_PORTS)).map(loopback).filter(is_free));
        }
        ensure!(
            addresses.len() >= count,
            "this cluster needs {count} ports, but only {} are free between {} and {}",
            addresses.len(),
            RANGE.start,
            RANGE.end
        );
        addresses.truncate(count);
        Ok(Self { addresses, _guards: guards })
    }

    pub fn for_nodes(&self) -> Vec<Addresses> {
        self.addresses.as_chunks().0.iter().map(|&[service, admin]| Addresses { service, admin }).collect()
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn is_free(address: &SocketAddr) -> bool {
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn reservations_made_at_once_share_no_port() {
        let threads: Vec<_> =
            (0..16).map(|_| std::thread::spawn(|| Reservation::new(150).unwrap())).collect();
        let reservations: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        let ports: HashSet<_> = reservations.iter().flat_map(|reservation| &reservation.addresses).collect();
        assert_eq!(ports.len(), 16 * 300);
    }
}
