//! Gathers the pulls of one turn, so that each source gets one datagram.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;
use larkspur_types::span::Span;

use super::backoff::Backoff;
use crate::pacer::Pacer;

pub(super) const MAX_SPANS_IN_A_PULL: usize = 48;

/// What to ask of each node.
pub type Pulls = BTreeMap<SocketAddr, Vec<(u8, Span)>>;

/// A node that can be asked for something.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PullSource {
    pub address: SocketAddr,
    pub round_trip: Duration,
}

/// What a pull is for.
#[derive(Clone, Copy, PartialEq)]
pub enum PullReason {
    /// Frames that are known to exist.
    Gap { stream: u8 },
    /// Whatever a parent that has fallen silent would have brought.
    News { stream: u8 },
    /// The oldest frames that a thin link has had no room for.
    Backlog { stream: u8 },
}

/// The pulls of one turn, and what is needed to add to them.
pub(super) struct PullRound<'a, S> {
    pub now: Time,
    /// The node has read all that came until then.
    pub read_through: Time,
    pub stock: &'a S,
    pub source: &'a dyn Fn(PullReason, u8) -> Option<PullSource>,
    pub backoff: &'a mut Backoff,
    pub link: &'a mut Option<Pacer>,
    pub pulls: Pulls,
}

impl<S> PullRound<'_, S> {
    /// Orders the spans that fit the datagram, and returns how many frames those have.
    pub fn order(&mut self, asked: SocketAddr, stream: u8, spans: Vec<Span>) -> usize {
        let spans = &spans[..spans.len().min(self.spans_left(asked))];
        let frames = spans.iter().map(|span| span.len() as usize).sum();
        spans.iter().for_each(|&span| self.pulls.entry(asked).or_default().push((stream, span)));
        self.backoff.ordered_frames += frames;
        frames
    }

    pub fn spans_left(&self, asked: SocketAddr) -> usize {
        MAX_SPANS_IN_A_PULL.saturating_sub(self.pulls.get(&asked).map_or(0, Vec::len))
    }
}
