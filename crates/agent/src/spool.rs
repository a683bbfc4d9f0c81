//! The scratch file in which an edge keeps the chunks that it passes on, and the threads that write and read it.
//!
//! The file has no name, so it cannot outlive the process. Nothing in it matters to this edge's own cache.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use larkspur_protocol::SpoolJob;

/// Further writes are left out, so that a slow disk cannot fill the memory.
const MOST_UNWRITTEN_BYTES: usize = 8 << 20;
/// Neighbours wait for each read, and turn elsewhere only when it fails.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Spool {
    jobs: mpsc::Sender<SpoolJob>,
    unwritten_bytes: Arc<AtomicUsize>,
}

impl Spool {
    /// `deliver` gets the offset and the bytes of each read.
    pub fn start(folder: PathBuf, deliver: impl Fn(u64, Bytes) + Send + 'static) -> io::Result<Self> {
        let mut scratch = Scratch { folder, file: None, has_warned: false };
        Self::on_disk(move |job| scratch.run(job), deliver)
    }

    fn on_disk(
        run: impl FnMut(SpoolJob) -> Bytes + Send + 'static,
        deliver: impl Fn(u64, Bytes) + Send + 'static,
    ) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let spool = Self { jobs, unwritten_bytes: Arc::default() };
        let (unwritten_bytes, mut disk) = (Arc::clone(&spool.unwritten_bytes), Disk::start(run)?);
        std::thread::Builder::new().name("spool".into()).spawn(move || {
            for job in queue {
                let read = disk.run(job.clone());
                match job {
                    SpoolJob::Write { bytes, .. } => _ = unwritten_bytes.fetch_sub(bytes.len(), Relaxed),
                    SpoolJob::Read { offset, .. } => deliver(offset, read),
                    SpoolJob::Clear => {}
                }
            }
        })?;
        Ok(spool)
    }

    pub fn submit(&self, job: SpoolJob) {
        if let SpoolJob::Write { bytes, .. } = &job {
            if self.unwritten_bytes.load(Relaxed) > MOST_UNWRITTEN_BYTES {
                return;
            }
            self.unwritten_bytes.fetch_add(bytes.len(), Relaxed);
        }
        _ = self.jobs.send(job);
    }
}

/// The thread that may hang. While it is overdue, every job fails at once.
struct Disk {
    jobs: mpsc::Sender<SpoolJob>,
    outcomes: mpsc::Receiver<Bytes>,
    is_overdue: bool,
}

impl Disk {
    fn start(run: impl FnMut(SpoolJob) -> Bytes + Send + 'static) -> io::Result<Self> {
        let ((jobs, queue), (done, outcomes)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().name("spool-disk".into()).spawn(move || {
            larkspur_runtime::lower_priority();
            queue.into_iter().map(run).try_for_each(|outcome| done.send(outcome))
        })?;
        Ok(Self { jobs, outcomes, is_overdue: false })
    }

    /// Returns what was read.
    fn run(&mut self, job: SpoolJob) -> Bytes {
        if self.is_overdue && self.outcomes.try_recv().is_err() {
            return Bytes::new();
        }
        _ = self.jobs.send(job);
        let outcome = self.outcomes.recv_timeout(PATIENCE);
        self.is_overdue = outcome.is_err();
        outcome.unwrap_or_default()
    }
}

struct Scratch {
    folder: PathBuf,
    file: Option<File>,
    has_warned: bool,
}

impl Scratch {
    fn run(&mut self, job: SpoolJob) -> Bytes {
        match job {
            SpoolJob::Read { offset, length } => return self.read(offset, length),
            SpoolJob::Write { offset, bytes } => self.write(offset, &bytes),
            SpoolJob::Clear => (self.file, self.has_warned) = (None, false),
        }
        Bytes::new()
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) {
        if let Err(error) = self.open().and_then(|file| file.write_all_at(bytes, offset))
            && !std::mem::replace(&mut self.has_warned, true)
        {
            let folder = self.folder.display();
            tracing::warn!(%folder, %error, "cannot write to `spool`, so others must read their backlog elsewhere");
        }
    }

    fn open(&mut self) -> io::Result<&File> {
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(&self.folder), Ok)?;
        Ok(self.file.insert(file))
    }

    fn read(&self, offset: u64, length: usize) -> Bytes {
        let mut bytes = vec![0; length];
        let is_read = self.file.as_ref().is_some_and(|file| file.read_exact_at(&mut bytes, offset).is_ok());
        if is_read { bytes.into() } else { Bytes::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a read returns after a write, and again after the spool is cleared.
    fn read_back(folder: PathBuf) -> Vec<(u64, Bytes)> {
        let (sender, reads) = mpsc::channel();
        let spool = Spool::start(folder, move |offset, bytes| sender.send((offset, bytes)).unwrap()).unwrap();
        let read = SpoolJob::Read { offset: 9, length: 5 };
        for job in [SpoolJob::Write { offset: 9, bytes: "chunk".into() }, read.clone(), SpoolJob::Clear, read]
        {
            spool.submit(job);
        }
        drop(spool);
        reads.iter().collect()
    }

    #[test]
    fn it_gives_back_what_was_written_and_leaves_no_file() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(read_back(folder.path().into()), [(9, "chunk".into()), (9, Bytes::new())]);
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn reads_fail_while_the_disk_hangs_and_work_again_afterwards() {
        let ((thaw, frozen), (sender, reads)) = (mpsc::channel::<()>(), mpsc::channel());
        let run = move |_| {
            _ = frozen.recv();
            Bytes::from("chunk")
        };
        let spool = Spool::on_disk(run, move |_, bytes| sender.send(bytes).unwrap()).unwrap();
        let read = || {
            spool.submit(SpoolJob::Read { offset: 0, length: 5 });
            reads.recv_timeout(60 * PATIENCE).expect("a read is never answered")
        };
        spool.submit(SpoolJob::Write { offset: 0, bytes: "chunk".into() });
        assert_eq!([read(), read()], ["", ""]);
        drop(thaw);
        let began = std::time::Instant::now();
        while read() != "chunk" {
            assert!(began.elapsed() < 60 * PATIENCE, "the disk is not used again");
        }
    }

    #[test]
    fn without_a_folder_every_read_is_answered_all_the_same() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(read_back(folder.path().join("missing")), [(9, Bytes::new()), (9, Bytes::new())]);
    }
}
