//! The thread that saves the gate, within a budget of disk writes and of CPU.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use larkspur_runtime::{boot_time, thread_cpu_ns};
use larkspur_shm::{CheckpointCommit, Checkpoints};
use larkspur_types::Time;
use parking_lot::Mutex;

/// The least time between checkpoints. After a power cut, the purges since the last one are read again.
const INTERVAL: Duration = Duration::from_secs(5);
const BYTES_PER_S: f64 = (1 << 20) as f64;
/// Unused writes are saved up for this long, so that filling a cache or rewriting the file delays no checkpoint.
const CREDIT: Duration = Duration::from_secs(300);
/// Reading a large index takes at most a tenth of a core. One of the default size then needs no more rest than [`INTERVAL`].
const REST_PER_WORK: u32 = 9;

/// How the checkpoints are going.
#[derive(Clone, Default)]
pub struct Saving {
    pub bytes_written: u64,
    pub last_saved: Option<Time>,
    pub error: Option<String>,
}

pub struct CheckpointThread {
    stop: Sender<()>,
    thread: JoinHandle<()>,
}

impl CheckpointThread {
    /// The first checkpoint is saved at once, since copies of a new epoch outlive a power cut only once one names it.
    pub fn start(
        mut checkpoints: Checkpoints,
        begin: impl Fn() -> CheckpointCommit + Send + 'static,
        saving: Arc<Mutex<Saving>>,
    ) -> std::io::Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let run = move || {
            let (mut budget, mut pause, mut is_last) = (WriteBudget::new(boot_time()), Duration::ZERO, false);
            while !is_last {
                is_last = stopped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout);
                let (commit, cpu_ns) = (begin(), thread_cpu_ns());
                let outcome = checkpoints.save(commit);
                let (mut saving, now) = (saving.lock(), boot_time());
                match outcome {
                    Ok(bytes) => {
                        pause = budget.spend(now, bytes, Duration::from_nanos(thread_cpu_ns() - cpu_ns));
                        let bytes_written = saving.bytes_written + bytes;
                        *saving = Saving { bytes_written, last_saved: Some(now), error: None };
                    }
                    Err(error) => {
                        // A full disk would otherwise be filled again every few seconds.
                        pause = (2 * pause).clamp(INTERVAL, CREDIT);
                        let error = format!("cannot write {}: {error}", checkpoints.path().display());
                        tracing::warn!(error, "a reboot may cost copies until a checkpoint is saved");
                        saving.error = Some(error);
                    }
                }
            }
        };
        Ok(Self { stop, thread: thread::Builder::new().name("checkpoints".into()).spawn(run)? })
    }

    /// Saves a last checkpoint, and ends the thread.
    pub fn finish(self) {
        drop(self.stop);
        _ = self.thread.join();
    }
}

struct WriteBudget {
    /// When all writes so far will have been earned, plus [`CREDIT`].
    earned_at: Time,
}

impl WriteBudget {
    fn new(now: Time) -> Self {
        Self { earned_at: now }
    }

    /// Returns how long to wait for the next checkpoint.
    fn spend(&mut self, now: Time, bytes: u64, cpu: Duration) -> Duration {
        self.earned_at = self.earned_at.max(now) + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S);
        (self.earned_at - (now + CREDIT)).max(cpu * REST_PER_WORK).max(INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_delays_nothing_and_a_flood_is_held_to_the_budget() {
        let (mut now, mut budget) = (Time::ZERO, WriteBudget::new(Time::ZERO));
        assert_eq!(budget.spend(now, 100 << 20, Duration::ZERO), INTERVAL);
        for _ in 0..99 {
            now = now + budget.spend(now, 100 << 20, Duration::ZERO);
        }
        assert_eq!(now - Time::ZERO + CREDIT, Duration::from_secs(100 * 100));
        assert_eq!(WriteBudget::new(now).spend(now, 0, Duration::from_secs(1)), Duration::from_secs(9));
    }

    #[test]
    fn reading_a_full_index_of_the_default_size_delays_nothing() {
        assert_eq!(WriteBudget::new(Time::ZERO).spend(Time::ZERO, 0, Duration::from_millis(550)), INTERVAL);
    }
}
