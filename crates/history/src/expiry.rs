//! The time that records expire by. No leap of the wall clocks cuts a record's retention short, even if every intake's
//! clock makes it, and even across a restart.
//!
//! After a leap ahead, this time goes on from where it was, by the running time alone. A whole retention later, all that
//! was written before the leap is surely old enough, and it follows the clocks again. A long stop counts as such a leap.
//! So does the end of a spell behind, which keeps the records that were dated too early.

use anyhow::Result;
use rusqlite::OptionalExtension;

use crate::clock::TOLERANCE_MS;
use crate::store::HistoryStore;

/// Running time that is not saved only keeps records longer.
const SAVE_INTERVAL_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ExpiryClock {
    pub passed_ms: u64,
    /// How far the clocks were ahead of it after their last leap, and the running time since.
    leap_ms: u64,
    held_ms: u64,
    saved_ms: Option<u64>,
}

impl ExpiryClock {
    pub fn at(passed_ms: u64) -> Self {
        Self { passed_ms, leap_ms: 0, held_ms: 0, saved_ms: None }
    }

    /// The clocks show `shown_ms`, after `ran_ms` of running time.
    pub fn advance(&mut self, shown_ms: u64, ran_ms: u64, retention_ms: u64) {
        let counted_ms = self.passed_ms.saturating_add(ran_ms);
        let leap_ms = shown_ms.saturating_sub(counted_ms);
        self.held_ms += ran_ms;
        if leap_ms.abs_diff(self.leap_ms) > TOLERANCE_MS {
            (self.leap_ms, self.held_ms, self.saved_ms) = (leap_ms, 0, None);
        }
        *self = match leap_ms <= TOLERANCE_MS || self.held_ms >= retention_ms {
            true => Self { saved_ms: self.saved_ms, ..Self::at(shown_ms) },
            false => Self { passed_ms: counted_ms, ..*self },
        };
    }

    /// A clock can step back and forth between two looks at it.
    pub fn note_record(&mut self, dated_ms: u64) {
        if self.passed_ms.saturating_sub(dated_ms) > TOLERANCE_MS {
            *self = Self::at(dated_ms);
        }
    }

    /// A file that has none saved goes by its latest row, and an empty one by the clocks.
    pub fn load(store: &HistoryStore) -> Result<Self> {
        let saved =
            store.0.query_row("SELECT passed_ms, leap_ms, held_ms FROM expiry", [], |row| row.try_into());
        Ok(match saved.optional()? {
            Some((passed_ms, leap_ms, held_ms)) => {
                Self { passed_ms, leap_ms, held_ms, saved_ms: Some(passed_ms) }
            }
            None => Self::at(store.cursors()?.iter().map(|cursor| cursor.last_ms).max().unwrap_or(u64::MAX)),
        })
    }

    pub fn save_if_due(&mut self, store: &HistoryStore) -> Result<()> {
        if self.saved_ms.is_none_or(|saved_ms| saved_ms.abs_diff(self.passed_ms) >= SAVE_INTERVAL_MS) {
            let values = [self.passed_ms, self.leap_ms, self.held_ms];
            store.0.execute("INSERT OR REPLACE INTO expiry VALUES (0, ?, ?, ?)", values)?;
            self.saved_ms = Some(self.passed_ms);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;
    const RETENTION_MS: u64 = 7 * DAY_MS;

    #[test]
    fn no_record_expires_early_however_the_clock_leaps_and_each_does_once_it_is_steady() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let (mut clock, mut records, mut error_days) = (ExpiryClock::at(u64::MAX), Vec::new(), 30);
            for day in 1000..1060 {
                if day < 1040 && random.u8(..5) == 0 {
                    error_days = random.u64(..60);
                }
                let shown_ms = (day + error_days) * DAY_MS;
                clock.advance(shown_ms, DAY_MS, RETENTION_MS);
                records.push((day, shown_ms));
                for &(written, dated_ms) in &records {
                    assert!(dated_ms >= clock.passed_ms - RETENTION_MS || day - written >= 7, "{records:?}");
                }
                assert!(day < 1048 || clock.passed_ms == shown_ms);
            }
        }
    }
}
