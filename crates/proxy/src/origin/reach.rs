//! Tells an origin that takes no connection from one that takes requests and is slow to answer.

use std::collections::HashMap;
use std::time::Duration;

use http::uri::Authority;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Longer than a round trip to anywhere, and shorter than a throttle takes to find an origin silent.
const PATIENCE: Duration = Duration::from_secs(1);

/// Since when the edge has tried to connect to each origin, without a connection or a reply. An origin has one entry at
/// most, and none while it is in reach.
#[derive(Default)]
pub struct ConnectAttempts(Mutex<HashMap<Authority, Instant>>);

impl ConnectAttempts {
    pub fn begin(&self, origin: &Authority) {
        self.0.lock().entry(origin.clone()).or_insert_with(Instant::now);
    }

    pub fn succeed(&self, origin: &Authority) {
        self.0.lock().remove(origin);
    }

    pub fn are_in_vain(&self, origin: &Authority) -> bool {
        self.0.lock().get(origin).is_some_and(|since| since.elapsed() >= PATIENCE)
    }
}
