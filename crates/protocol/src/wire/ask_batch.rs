//! Asks as they travel in a batch. The edges of one city have come about equally far, so a batch says each place in a
//! stream once, and its asks refer to those.

use serde::{Deserialize, Serialize};

use super::lease::{Probe, SignedAsk, Trail, encoded_bytes, room_beside};
use super::vouch::Claim;
use crate::position::{PerIntake, Position};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AskBatch {
    pub intake: u8,
    pub trail: Trail,
    /// Without one, the intake only takes note of the asks. It neither answers them nor tells the others.
    pub probe: Option<Probe>,
    pub asks: PackedAsks,
}

impl AskBatch {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        usize::from(self.intake) < intakes && self.asks.fits(intakes)
    }
}

/// The end of a proven prefix, and what is claimed beyond it.
type Place = (Position, Option<Claim>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedAsks {
    places: Vec<Place>,
    asks: Vec<PackedAsk>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PackedAsk {
    /// An index for each stream.
    places: PerIntake<u16>,
    /// Without its positions and claims.
    rest: SignedAsk,
}

impl PackedAsks {
    /// Takes asks from the front for as long as they fit one datagram, and at least one.
    pub fn fill<'a>(asks: impl IntoIterator<Item = &'a SignedAsk>) -> Self {
        let (mut packed, mut bytes, room) = (Self::default(), 0, room_beside(&Trail::new()));
        for signed in asks {
            let (known, mut rest) = (packed.places.len(), signed.clone());
            let positions = std::mem::take(&mut rest.ask.progress.positions);
            let claims = std::mem::take(&mut rest.ask.claims);
            let places = positions.iter().copied().zip(claims).map(|place| packed.index(place)).collect();
            let ask = PackedAsk { places, rest };
            bytes += encoded_bytes(&ask) + packed.places[known..].iter().map(encoded_bytes).sum::<usize>();
            if bytes > room && !packed.asks.is_empty() {
                packed.places.truncate(known);
                break;
            }
            packed.asks.push(ask);
        }
        packed
    }

    fn index(&mut self, place: Place) -> u16 {
        let index = self.places.iter().position(|&known| known == place).unwrap_or(self.places.len());
        if index == self.places.len() {
            self.places.push(place);
        }
        index as u16
    }

    pub fn len(&self) -> usize {
        self.asks.len()
    }

    pub fn unpack(self) -> impl Iterator<Item = SignedAsk> {
        self.asks.into_iter().map(move |PackedAsk { places, mut rest }| {
            let places = places.iter().map(|&index| self.places[usize::from(index)]);
            rest.ask.progress.positions = places.clone().map(|(position, _)| position).collect();
            rest.ask.claims = places.map(|(_, claim)| claim).collect();
            rest
        })
    }

    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.asks.iter().all(|PackedAsk { places, rest }| {
            places.len() == intakes
                && places.iter().all(|&index| usize::from(index) < self.places.len())
                && rest.fits(0)
        })
    }
}
