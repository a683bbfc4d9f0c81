//! Asks the other intakes about a repeat whose request this one cannot have read, so that its receipt can cover it.

use std::net::SocketAddr;

use larkspur_base::Network;
use larkspur_types::Time;
use larkspur_wire::{Body, Context, Fence, RepeatInquiry};

use crate::{IntakeRoutes, PurgeId, Replication};

impl Replication {
    /// Asks about the receipts that have been wanted since the last tick. The publisher's next ask makes up for a loss.
    pub fn inquire(
        &self,
        now: Time,
        routes: &impl IntakeRoutes,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        for PurgeId { stream, position, frames, index, branch } in self.repeats.doubts.take() {
            let body = Body::RepeatInquiry(Box::new(RepeatInquiry {
                stream,
                position,
                frames,
                index,
                branch,
                answer: None,
            }));
            routes.others().for_each(|peer| self.send(now, routes, peer, &body, cx, network));
        }
    }

    pub fn hear_inquiry(
        &mut self,
        from: SocketAddr,
        inquiry: RepeatInquiry,
        cx: &mut Context,
        network: &mut impl Network,
    ) {
        let RepeatInquiry { stream, position, frames, index, branch, .. } = inquiry;
        let (id, branches) =
            (PurgeId { stream, position, frames, index, branch }, Fence::branches(self.quorum.fences()));
        if let Some((theirs, bound)) = inquiry.answer {
            if theirs == branches {
                self.repeats.take_word(id, &bound);
            }
        } else if let Some(bound) = self.repeats.known_bound(id, self.quorum.synced()) {
            let answered = RepeatInquiry { answer: Some((branches, bound.clone())), ..inquiry };
            cx.outbox.send(from, &Body::RepeatInquiry(Box::new(answered)), network);
        }
    }
}
