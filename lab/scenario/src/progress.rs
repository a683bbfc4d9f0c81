//! Says on standard error how far a long run has come.

use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use crate::{Micros, Plan, seconds};

/// A run that is over within this time prints nothing.
const QUIET: Duration = Duration::from_secs(2);

pub struct Progress {
    name: String,
    load_us: Micros,
    end_us: Micros,
    started: Instant,
    next_line: Duration,
    is_terminal: bool,
}

impl Progress {
    pub fn new(plan: &Plan) -> Self {
        Self {
            name: plan.name().to_owned(),
            load_us: plan.load_us,
            end_us: plan.end_us,
            started: Instant::now(),
            next_line: QUIET,
            is_terminal: std::io::stderr().is_terminal(),
        }
    }

    /// It redraws one line on a terminal, and otherwise adds a line every ten seconds.
    pub fn update(&mut self, now_us: Micros, purges_acknowledged: u64) {
        let elapsed = self.started.elapsed();
        if elapsed < self.next_line {
            return;
        }
        self.next_line = elapsed + Duration::from_millis(if self.is_terminal { 200 } else { 10_000 });
        let stage = match now_us {
            ..0 => "warming up",
            _ if now_us < self.load_us => "under load",
            _ => "settling",
        };
        let (start, end) = if self.is_terminal { ("\r\x1b[K", "") } else { ("", "\n") };
        let _ = write!(
            std::io::stderr(),
            "{start}{}: {:.1} of {:.0} s, {stage}, {purges_acknowledged} purges acknowledged, {} s spent{end}",
            self.name,
            seconds(now_us.max(0)),
            seconds(self.end_us),
            elapsed.as_secs(),
        );
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.is_terminal && self.next_line > QUIET {
            let _ = write!(std::io::stderr(), "\r\x1b[K");
        }
    }
}
