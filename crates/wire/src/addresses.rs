//! An intake's proof that it is one, at its address and in its epoch.
//!
//! Nodes follow an intake that moves. Unproven, one claim to the last epoch would draw its traffic for good. A node
//! asks for the proof only when a claim comes from a new address, so it costs nothing while no intake has moved.

use std::net::SocketAddr;

use larkspur_credentials::{IntakeKeys, PublicKey, Signature};
use larkspur_types::position::PerIntake;
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "intake's seat";

#[derive(Debug, Serialize, Deserialize)]
pub struct AddressProof {
    pub index: u8,
    pub epoch: u32,
    pub signature: Signature,
}

impl AddressProof {
    pub fn new(address: SocketAddr, index: u8, epoch: u32, keys: &IntakeKeys) -> Self {
        Self { index, epoch, signature: keys.sign(PURPOSE, &(address, index, epoch)) }
    }
}

/// Each intake's address, and the epoch in which it proved that.
pub struct IntakeAddresses(PerIntake<(SocketAddr, u32)>);

impl IntakeAddresses {
    /// A configured address counts as of the first epoch.
    pub fn new(configured: &[SocketAddr]) -> Self {
        Self(configured.iter().map(|&address| (address, 1)).collect())
    }

    /// The roster has given the `moved` indexes new addresses.
    pub fn follow(&mut self, addresses: &[SocketAddr], moved: &[u8]) {
        self.0.extend(addresses[self.0.len()..].iter().map(|&address| (address, 1)));
        for index in moved.iter().copied().map(usize::from) {
            self.0[index].0 = addresses[index];
        }
    }

    /// Returns whether the proof is true.
    pub fn learn(&mut self, from: SocketAddr, proof: &AddressProof, intakes: PublicKey) -> bool {
        let is_true = intakes.verify(PURPOSE, &(from, proof.index, proof.epoch), &proof.signature);
        let known = &mut self.0[usize::from(proof.index)];
        if is_true && proof.epoch >= known.1 {
            *known = (from, proof.epoch);
        }
        is_true
    }

    /// Lowers the epoch that a sender claims to the one that is proven. That is none at a new address, so the sender
    /// is taken to be still recovering, and is not followed. Returns whether to ask it for its proof.
    pub fn check(&self, from: SocketAddr, index: u8, epoch: &mut u32) -> bool {
        let (address, proven) = self.0[usize::from(index)];
        let is_news = from != address && *epoch >= proven;
        *epoch = if from == address { proven.min(*epoch) } else { 0 };
        is_news
    }
}
