//! Sorts outgoing datagrams into trains.
//!
//! Datagrams of one size for one peer, of which the last may be shorter, go down the network stack once, as a
//! train that is cut up at the far end of it (UDP segmentation offload).

use std::net::SocketAddr;

/// So that a train of full datagrams stays under 64 KiB.
const LONGEST_TRAIN: usize = 44;
/// A longer batch saves no more, and makes its first datagram wait.
const TRAINS_IN_A_BATCH: usize = 64;
const DATAGRAMS_IN_A_BATCH: usize = 256;

#[derive(Clone)]
pub(crate) struct Train {
    pub to: SocketAddr,
    pub segment_bytes: usize,
    pub datagrams: usize,
    is_closed: bool,
}

/// The trains of one batch. Each peer's datagrams keep their order.
#[derive(Clone, Default)]
pub struct Trains {
    pub(crate) all: Vec<Train>,
    datagrams: usize,
}

impl Trains {
    /// Returns the index of the datagram's train, and whether it is the first in it.
    #[inline]
    pub fn add(&mut self, to: SocketAddr, bytes: usize) -> (usize, bool) {
        self.datagrams += 1;
        let newest = self.all.iter_mut().enumerate().rfind(|(_, train)| train.to == to);
        if let Some((index, train)) = newest.filter(|(_, it)| !it.is_closed && bytes <= it.segment_bytes) {
            train.datagrams += 1;
            train.is_closed = bytes < train.segment_bytes || train.datagrams == LONGEST_TRAIN;
            return (index, false);
        }
        self.all.push(Train { to, segment_bytes: bytes, datagrams: 1, is_closed: false });
        (self.all.len() - 1, true)
    }

    /// Whether the batch should leave before more is added.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.all.len() >= TRAINS_IN_A_BATCH || self.datagrams >= DATAGRAMS_IN_A_BATCH
    }

    #[inline]
    pub fn clear(&mut self) {
        self.all.clear();
        self.datagrams = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_peer_has_a_train_until_a_datagram_is_shorter_or_longer() {
        let mut trains = Trains::default();
        let sent = [(1, 900), (2, 900), (1, 900), (2, 901), (1, 500), (1, 500), (2, 900)];
        let joined = sent.map(|(port, bytes)| trains.add(([127, 0, 0, 1], port).into(), bytes).0);
        assert_eq!(joined, [0, 1, 0, 2, 0, 3, 2]);
    }
}
