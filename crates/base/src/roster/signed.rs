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

    /// Former voters that give up the rest make rosters with high versions, so later voters count first.
    pub fn yields_to(&self, other: &Roster) -> bool {
        let age = |roster: &Roster| (roster.voters_since, roster.version);
        self.0.as_ref().is_none_or(|signed| age(&signed.roster) < age(other))
    }

    /// Nodes whose ranks differ show each other their rosters.
    pub fn rank(&self) -> u64 {
        self.0.as_ref().map_or(0, |signed| signed.roster.version.saturating_add(1))
    }
}
