//! How an era reaches nodes that may not take each other's word for it.
//!
//! Only intakes found or merge eras, and they sign each. A message from an era that its receiver has no proof of is
//! dropped, as if it were lost, and the two nodes show each other their proofs.

use arrayvec::ArrayVec;
use larkspur_credentials::{Credentials, Signature};
use serde::{Deserialize, Serialize};

use crate::era::Era;
use crate::network_id::NetworkId;

const PURPOSE: &str = "era";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SignedEra {
    pub era: Era,
    pub signature: Signature,
}

/// First the node's own era, unless that is the default. An edge cannot merge, so it keeps a rival name for the same
/// number too, and shows both until an intake has seen them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EraProofs(pub ArrayVec<SignedEra, 2>);

impl EraProofs {
    pub fn era(&self) -> Era {
        self.0.first().map_or_else(Era::default, |own| own.era)
    }

    pub fn has_rival(&self) -> bool {
        self.0.is_full()
    }

    /// Whether a node with these proofs would gain by one of `era`.
    fn lacks(&self, era: Era) -> bool {
        let is_news = self.era().merge(era) != self.era();
        is_news && (era.number() > self.era().number() || !self.has_rival())
    }

    pub fn can_teach(&self, other: &Self) -> bool {
        self.0.iter().any(|proof| other.lacks(proof.era))
    }

    /// An intake meets an era on its own word or another intake's. An edge ignores this.
    pub fn merge(&mut self, era: Era, credentials: &Credentials) {
        if let Some(keys) = credentials.intake().filter(|_| self.lacks(era)) {
            let era = self.era().merge(era).within(era.network());
            self.0 = [SignedEra { era, signature: keys.sign(PURPOSE, &era) }].into_iter().collect();
        }
    }

    /// Returns whether all that was of use was true.
    pub fn learn(&mut self, shown: &Self, network: NetworkId, credentials: &Credentials) -> bool {
        for &proof in &shown.0 {
            if proof.era.network() != network || !self.lacks(proof.era) {
                continue;
            }
            if !credentials.intakes_public_key().verify(PURPOSE, &proof.era, &proof.signature) {
                return false;
            }
            if credentials.intake().is_some() {
                self.merge(proof.era, credentials);
                continue;
            }
            if proof.era.number() > self.era().number() {
                self.0.clear();
            }
            self.0.push(proof);
        }
        true
    }
}
