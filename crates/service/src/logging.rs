use std::io::{IsTerminal, stderr};

use tracing::Level;

/// Logs to standard error: one JSON object a line, or plain text on a terminal.
/// `LARKSPUR_LOG` names the least level, and `info` is the default.
pub fn init_logging() {
    let level = std::env::var("LARKSPUR_LOG").ok().and_then(|name| name.parse().ok()).unwrap_or(Level::INFO);
    let logs = tracing_subscriber::fmt().with_writer(stderr).with_max_level(level).log_internal_errors(false);
    // This fails only if logging is already set up, as when tests share a process.
    let _ = if stderr().is_terminal() { logs.try_init() } else { logs.json().flatten_event(true).try_init() };
}
