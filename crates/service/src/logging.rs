//! A thread of its own writes the log, so that a reader who stops holds up nothing else.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use tracing::Level;

use crate::redact::redact;

/// Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const EXIT_PATIENCE: Duration = Duration::from_secs(1);

/// Dropping it waits a moment for the lines that are still queued.
pub struct LogGuard(Arc<LineQueue>);

struct LineQueue {
    lines: Sender<String>,
    bytes: AtomicUsize,
    dropped_lines: AtomicUsize,
}

impl LogGuard {
    /// Logs to standard error: one JSON object a line, or plain text on a terminal.
    /// `LARKSPUR_LOG` names the least level, and `info` is the default.
    pub fn start() -> io::Result<Self> {
        let (lines, queued) = channel();
        let queue = Arc::new(LineQueue { lines, bytes: 0.into(), dropped_lines: 0.into() });
        let drained = Arc::clone(&queue);
        thread::Builder::new().name("log".into()).spawn(move || drained.drain(queued))?;
        let level =
            std::env::var("LARKSPUR_LOG").ok().and_then(|name| name.parse().ok()).unwrap_or(Level::INFO);
        let logs = tracing_subscriber::fmt().with_writer(Arc::clone(&queue)).with_max_level(level);
        if stderr().is_terminal() {
            logs.init()
        } else {
            logs.json().flatten_event(true).init()
        }
        Ok(Self(queue))
    }

    /// Adds a line of plain text.
    pub fn print(&self, line: &str) {
        self.0.push(&format!("{line}\n"));
    }
}

impl Drop for LogGuard {
    fn drop(&mut self) {
        let began = Instant::now();
        while self.0.bytes.load(SeqCst) > 0 && began.elapsed() < EXIT_PATIENCE {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

impl LineQueue {
    fn push(&self, line: &str) {
        if self.bytes.load(SeqCst) >= MAX_QUEUED_BYTES {
            self.dropped_lines.fetch_add(1, SeqCst);
            return;
        }
        self.bytes.fetch_add(line.len(), SeqCst);
        let _ = self.lines.send(line.into());
    }

    fn drain(&self, queued: Receiver<String>) {
        for line in queued {
            let _ = stderr().write_all(redact(&line).as_bytes());
            if self.bytes.fetch_sub(line.len(), SeqCst) == line.len()
                && let lines @ 1.. = self.dropped_lines.swap(0, SeqCst)
            {
                tracing::error!(lines, "dropped lines of this log, because nothing read it");
            }
        }
    }
}

/// The subscriber writes each line in one call.
impl Write for &LineQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(&String::from_utf8_lossy(line));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
