//! Sends the first byte of a slow reply early, so that its client can tell a slow server from a frozen one.
//!
//! Every reply in HTTP/1 begins with the same byte. An interim reply would do, but Varnish and nginx take it for the last.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use tokio::time::timeout;

pub(super) const FIRST_BYTE: &[u8] = b"H";

tokio::task_local! {
    /// In HTTP/1 a handler runs in its connection's task, and hyper flushes the stream after each poll of it.
    static IS_DUE: Cell<bool>;
}

pub(super) fn allow<F: Future>(connection: F) -> impl Future<Output = F::Output> {
    IS_DUE.scope(Cell::new(false), connection)
}

pub(super) fn is_due() -> bool {
    IS_DUE.try_with(Cell::get).unwrap_or(false)
}

/// For a handler of [`super::serve`]. In HTTP/2 it only waits for the reply.
pub async fn acknowledge_after<F: Future>(delay: Duration, reply: F) -> F::Output {
    let mut reply = pin!(reply);
    if let Ok(reply) = timeout(delay, &mut reply).await {
        return reply;
    }
    _ = IS_DUE.try_with(|is_due| is_due.set(true));
    let reply = reply.await;
    _ = IS_DUE.try_with(|is_due| is_due.set(false));
    reply
}
