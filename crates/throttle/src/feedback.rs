//! What became of a request.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Feedback {
    Served,
    /// A 408, 429, 502, 503 or 504, or a connection that broke. `retry_after` is zero if the origin gave none.
    Failed {
        retry_after: Duration,
    },
    TimedOut,
    /// Any other 5xx, or a refused connection. These tell of a fault and not of load.
    Broken,
    /// The edge itself had no room for the request.
    Unsent,
}
