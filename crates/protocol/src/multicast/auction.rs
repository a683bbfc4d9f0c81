//! Bounds how many cities one node feeds with a stream, by auctioning the places.
//!
//! Each subscriber bids what it would lose by turning to its next best parent. The parent advertises a price that
//! the surplus bidders will not pay, so those with a good alternative leave. Nobody is ever refused: a city that
//! has no other route stays, whatever the price.

use crate::position::MAX_INTAKES;
use crate::wire::{Price, Profile};

#[derive(Default)]
pub(super) struct Auction {
    prices: [Price; MAX_INTAKES],
}

impl Auction {
    /// Prices out all but the highest `places` of a stream's bids.
    pub fn raise(&mut self, stream: u8, mut bids: Vec<Price>, places: usize) {
        if bids.len() > places {
            let (_, highest_loser, _) = bids.select_nth_unstable_by(places, |a, b| b.cmp(a));
            let price = &mut self.prices[usize::from(stream)];
            *price = highest_loser
                .saturating_add(1)
                .max(*price)
                .min(price.saturating_add(crate::knob("UP", 50) as u16));
        }
    }

    /// Lowers the price by the share of places that are free. Dropping it at once would bring back every loser.
    pub fn lower(&mut self, stream: u8, bidders: usize, places: usize) {
        let price = &mut self.prices[usize::from(stream)];
        *price = (usize::from(*price) * (bidders.min(places) + crate::knob("LOW", 0) as usize * places)
            / (places * (1 + crate::knob("LOW", 0) as usize))) as Price;
    }

    pub fn quote(&self, profile: &mut Profile) {
        for (route, &price) in profile.routes.iter_mut().zip(&self.prices) {
            route.iter_mut().for_each(|route| route.price = price);
        }
    }
}
