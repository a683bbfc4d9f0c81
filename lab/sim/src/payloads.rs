//! One copy of each recent frame's purges for all the edges of a city. Their histories would otherwise fill memory.

use std::sync::Arc;

use larkspur_protocol::{FrameRef, PayloadPool};
use parking_lot::Mutex;

/// A city's edges get a frame within moments of each other.
const SLOTS: usize = 4096;

pub struct Payloads(Mutex<Vec<Arc<[u8]>>>);

impl Default for Payloads {
    fn default() -> Self {
        Self(Mutex::new(vec![Arc::default(); SLOTS]))
    }
}

impl PayloadPool for Payloads {
    fn share(&self, frame: FrameRef<'_>) -> Arc<[u8]> {
        let slot = larkspur_world::mix(frame.position.0, frame.stream.into()) as usize % SLOTS;
        let kept = &mut self.0.lock()[slot];
        if **kept != *frame.payload.0 {
            *kept = frame.payload.0.into();
        }
        kept.clone()
    }
}
