//! Asks for leases wait here, and so does other intakes' news of them. Each turn takes only a few, after it has sealed,
//! pushed and acknowledged, so no number of them can hold up a purge.
//!
//! To the rules of leases, the wait is one more delay of the network, and what does not fit is lost there.

use std::collections::VecDeque;
use std::net::SocketAddr;

use larkspur_wire::{AskBatch, FleetNews, Heartbeats};

/// Costs are counted in short asks, each of which takes about a microsecond.
const MESSAGE_COST: usize = 15;
const FULL_ASK_COST: usize = 8;
const COST_OF_A_TURN: usize = 400;
/// About a round's time. By then each courier has newer asks.
const MOST_QUEUED_COST: usize = 100_000;

pub(super) enum LeaseMessage {
    Asks(SocketAddr, Box<AskBatch>),
    Heartbeats(Heartbeats),
}

impl LeaseMessage {
    fn cost(&self) -> usize {
        let of_news = |news: &FleetNews| match news {
            FleetNews::BareHeartbeats(_, _, bare_heartbeats) => bare_heartbeats.len(),
            _ => FULL_ASK_COST,
        };
        MESSAGE_COST
            + match self {
                Self::Asks(_, batch) => {
                    let short: usize = batch.asks.tallies.iter().map(|tally| tally.asks.len()).sum();
                    short + FULL_ASK_COST * batch.asks.full.len()
                }
                Self::Heartbeats(heartbeats) => heartbeats.news.iter().map(of_news).sum(),
            }
    }
}

#[derive(Default)]
pub(super) struct LeaseQueue {
    messages: VecDeque<LeaseMessage>,
    cost: usize,
}

impl LeaseQueue {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// The oldest make room, since the newest asks give the longest leases.
    pub fn push(&mut self, message: LeaseMessage) {
        self.cost += message.cost();
        self.messages.push_back(message);
        while self.cost > MOST_QUEUED_COST {
            self.pop();
        }
    }

    /// As many as one turn may handle.
    pub fn take_turn(&mut self) -> Vec<LeaseMessage> {
        let left = self.cost.saturating_sub(COST_OF_A_TURN);
        Vec::from_iter(std::iter::from_fn(|| (self.cost > left).then(|| self.pop())?))
    }

    fn pop(&mut self) -> Option<LeaseMessage> {
        self.messages.pop_front().inspect(|message| self.cost -= message.cost())
    }
}
