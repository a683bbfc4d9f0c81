//! An ask can wait for long on its way, as in the socket of a courier that is paused. It then says only that its
//! server was there when it was sent, and the server's own clock tells when that was.

use std::time::Duration;

use larkspur_base::timing::{BACKLOG_READ_WITHIN, STALLED_AFTER};
use larkspur_types::Time;

/// How late a server's asks have seemed, and since when.
#[derive(Clone, Copy)]
pub(super) struct Lag {
    by: Duration,
    since: Time,
}

/// When a server was there, whose ask came at `came` and was sent at `sent` by its own count.
///
/// Asks that have waited come all at once. Those that go on coming, all equally late, are from a clock that has lost time.
pub(super) fn date(came: Time, sent: Time, last: Option<Lag>) -> (Time, Option<Lag>) {
    let by = came - sent;
    let lag = last.filter(|lag| lag.by.abs_diff(by) < BACKLOG_READ_WITHIN).unwrap_or(Lag { by, since: came });
    if by < STALLED_AFTER || came - lag.since >= STALLED_AFTER { (came, None) } else { (sent, Some(lag)) }
}
