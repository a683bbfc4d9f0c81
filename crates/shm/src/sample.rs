//! The start of a reply that a child has fetched past its shield.

use std::thread;

use larkspur_tier::template::{Markup, SEARCHED_BYTES, may_be_template};

#[derive(Default)]
pub struct Sample {
    pub encoding: Vec<u8>,
    body: Vec<u8>,
}

impl Sample {
    pub fn add(&mut self, bytes: &[u8]) {
        self.body.extend_from_slice(&bytes[..bytes.len().min(SEARCHED_BYTES - self.body.len())]);
    }

    pub fn may_be_template(&self, own: Markup) -> bool {
        let search = || may_be_template(&self.encoding, &self.body, own);
        if self.encoding.is_empty() {
            return search();
        }
        // A decoder can outgrow the 80 KiB stack of a Varnish worker.
        thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, search).ok()?.join().ok())
            .unwrap_or(true)
    }
}
