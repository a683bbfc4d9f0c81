use std::collections::VecDeque;

use larkspur_base::timing::PENDING_TIMEOUT;
use larkspur_types::{Purge, Time};

use crate::framer::MAX_UNSAVED_PURGES;

pub(super) struct PendingRequest {
    pub ticket: u64,
    pub purges: Vec<Purge>,
    deadline: Time,
}

/// Requests that came while the intake could not take them. An intake learns that a split has healed
/// a round trip after publishers can reach it.
#[derive(Default)]
pub(super) struct PendingQueue {
    requests: VecDeque<PendingRequest>,
    purges: usize,
}

impl PendingQueue {
    /// Returns whether there was room.
    pub fn push(&mut self, now: Time, ticket: u64, purges: &[Purge]) -> bool {
        let has_room = self.purges + purges.len() <= MAX_UNSAVED_PURGES;
        if has_room {
            self.purges += purges.len();
            self.requests.push_back(PendingRequest {
                ticket,
                purges: purges.to_vec(),
                deadline: now + PENDING_TIMEOUT,
            });
        }
        has_room
    }

    /// The oldest request, if it has waited long enough or need wait no longer.
    pub fn pop(&mut self, now: Time, is_decided: bool) -> Option<PendingRequest> {
        let request = self.requests.pop_front_if(|request| is_decided || request.deadline <= now)?;
        self.purges -= request.purges.len();
        Some(request)
    }
}
