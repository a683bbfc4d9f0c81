//! Lets publishers take turns, so that one with many repeats due holds up no other's.

use std::collections::{BTreeMap, VecDeque};

use crate::memo::RequestId;

#[derive(Default)]
pub(super) struct RepeatTurns {
    queues: BTreeMap<u64, VecDeque<RequestId>>,
    /// The accounts that have a queue, with the next first.
    order: VecDeque<u64>,
}

impl RepeatTurns {
    pub fn push(&mut self, account: u64, request: RequestId) {
        let queue = self.queues.entry(account).or_default();
        self.order.extend(queue.is_empty().then_some(account));
        queue.push_back(request);
    }

    pub fn pop(&mut self) -> Option<RequestId> {
        let account = self.order.pop_front()?;
        let queue = self.queues.get_mut(&account).expect("each account in the order has a queue");
        let request = queue.pop_front();
        match queue.is_empty() {
            true => _ = self.queues.remove(&account),
            false => self.order.push_back(account),
        }
        request
    }
}
