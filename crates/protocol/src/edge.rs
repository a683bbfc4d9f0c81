#![allow(unused_variables)]
use larkspur_purge::Time;

use crate::{Config, EdgeHost, Network, NodeStatus};

pub struct Edge {}

impl Edge {
    pub fn new(config: Config, now: Time) -> Self {
        todo!()
    }

    /// Takes an authenticated message. `now` is read after it was received.
    pub fn handle_message(&mut self, now: Time, message: &[u8], host: &mut impl EdgeHost) {
        todo!()
    }

    /// Does what is due, and returns when to call again. It is cheap when nothing is due.
    pub fn poll(&mut self, now: Time, host: &mut impl EdgeHost) -> Time {
        todo!()
    }

    /// Tells receipts not to wait for this edge. Call it only once the cache has stopped serving for good.
    pub fn leave(self, now: Time, network: &mut impl Network) {
        todo!()
    }

    pub fn status(&self, now: Time) -> NodeStatus {
        todo!()
    }
}
