//! How a roster reaches nodes that may not take each other's word for it. Any node can pass on the intakes' signature.

use larkspur_credentials::{Credentials, Signature};
use serde::{Deserialize, Serialize};

use super::Roster;
use crate::network_id::NetworkId;

const PURPOSE: &str = "roster";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedRoster {
    pub roster: Roster,
    pub signature: Signature,
}

impl SignedRoster {
    /// Whether it is that network's, and so proves that there is such a network.
    pub fn is_true(&self, network: NetworkId, credentials: &Credentials) -> bool {
        credentials.intakes_public_key().verify(&purpose(network), &self.roster, &self.signature)
    }
}

fn purpose(network: NetworkId) -> String {
    if network.is_named() { format!("{PURPOSE} of {network}") } else { PURPOSE.into() }
}

/// The roster that a node can show to others. It has none while it goes by its config.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RosterProof(pub Option<Box<SignedRoster>>);

impl RosterProof {
    /// Only an intake can make one.
    pub fn of(roster: &Roster, network: NetworkId, credentials: &Credentials) -> Self {
        let signature = credentials.intake().map(|keys| keys.sign(&purpose(network), roster));
        Self(signature.map(|signature| Box::new(SignedRoster { roster: roster.clone(), signature })))
    }

    pub fn roster(&self) -> Option<&Roster> {
        self.0.as_ref().map(|signed| &signed.roster)
    }

    pub fn precedes(&self, other: &Roster) -> bool {
        self.roster().is_none_or(|own| own.precedes(other))
    }

    /// Nodes whose labels differ show each other their rosters. Rivals can have one version, so it has more than that.
    pub fn label(&self) -> u64 {
        self.roster().map_or(0, |roster| {
            let [low, high, ..] = roster.generation().name().unwrap_or_default();
            (roster.version << u16::BITS | u64::from(u16::from_le_bytes([low, high]))).saturating_add(1)
        })
    }
}
