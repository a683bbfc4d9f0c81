//! Asks as they travel to an intake. The short asks of one round share its roll call, which a batch says once.

use larkspur_base::NetworkId;
use larkspur_credentials::Subject;
use serde::{Deserialize, Serialize};

use crate::lease::{CarriedAsk, CourierProbe, RollCall, SignedAsk, Trail, encoded_bytes, room_beside};
use crate::short_lease::ShortAsk;

#[derive(Debug, Serialize, Deserialize)]
pub struct AskBatch {
    pub intake: u8,
    pub trail: Trail,
    /// Without one, the intake only takes note of the asks. It neither answers them nor tells the others.
    pub probe: Option<CourierProbe>,
    pub asks: PackedAsks,
}

impl AskBatch {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        usize::from(self.intake) < intakes
            && self.asks.full.iter().all(|signed| signed.fits(intakes))
            && self.asks.tallies.iter().all(|tally| tally.call.mark.len() == intakes)
    }
}

/// The short asks that give one answer to one roll call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskTally {
    pub call: RollCall,
    /// They have reached its mark, and want leases. Otherwise they are far behind, and want only a goal.
    pub has_reached: bool,
    pub asks: Vec<ShortAsk>,
}

impl AskTally {
    pub fn subject(&self, network: NetworkId) -> Subject {
        self.call.subject(network, self.has_reached)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedAsks {
    pub full: Vec<SignedAsk>,
    pub tallies: Vec<AskTally>,
}

impl PackedAsks {
    /// Takes asks from the front for as long as they fit one datagram, and returns how many. A short one whose roll
    /// call is not among `calls` is dropped.
    pub fn fill<'a>(asks: impl IntoIterator<Item = &'a CarriedAsk>, calls: &[RollCall]) -> (Self, usize) {
        let (mut packed, mut taken, mut bytes) = (Self::default(), 0, 0);
        let room = room_beside(&Trail::new());
        for ask in asks {
            let mut fits = |more| {
                bytes += more;
                bytes <= room || taken == 0
            };
            match *ask {
                CarriedAsk::Full(ref signed) if !fits(encoded_bytes(signed)) => break,
                CarriedAsk::Full(ref signed) => packed.full.push(SignedAsk::clone(signed)),
                CarriedAsk::Short { round, has_reached, ask } => {
                    let is_its = |it: &&mut AskTally| (it.call.round, it.has_reached) == (round, has_reached);
                    if let Some(tally) = packed.tallies.iter_mut().find(is_its) {
                        if !fits(encoded_bytes(&ask)) {
                            break;
                        }
                        tally.asks.push(ask);
                    } else if let Some(call) = calls.iter().find(|call| call.round == round) {
                        let tally = AskTally { call: call.clone(), has_reached, asks: vec![ask] };
                        if !fits(encoded_bytes(&tally)) {
                            break;
                        }
                        packed.tallies.push(tally);
                    }
                }
            }
            taken += 1;
        }
        (packed, taken)
    }
}
