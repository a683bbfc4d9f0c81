//! What one connection may take.

use std::time::Duration;

use hyper::Method;

#[derive(Clone, Copy, Debug)]
pub struct HttpLimits {
    /// A longer request line and headers get 431. At least 8 KiB.
    pub max_head_bytes: usize,
    pub handshake_timeout: Duration,
    /// For a request's line and headers, from their first byte.
    pub head_timeout: Duration,
    pub idle_timeout: Duration,
    /// For a client that takes none of its reply, or has vanished.
    pub stall_timeout: Duration,
    /// How long requests in progress may go on after a shutdown begins.
    pub drain_timeout: Duration,
    /// Bodies may lie unread for long, so each HTTP/2 stream needs a window that it shares with no other.
    pub uploads_may_stall: bool,
    /// Which requests are carried through after their client has gone.
    pub outlives_client: fn(&Method) -> bool,
}

impl Default for HttpLimits {
    fn default() -> Self {
        Self {
            max_head_bytes: 128 * 1024,
            handshake_timeout: Duration::from_secs(10),
            head_timeout: Duration::from_secs(75),
            idle_timeout: Duration::from_secs(75),
            stall_timeout: Duration::from_secs(60),
            drain_timeout: Duration::from_secs(5),
            uploads_may_stall: false,
            outlives_client: |_| false,
        }
    }
}
