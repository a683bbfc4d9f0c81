//! The scratch file in which an edge keeps the chunks that it passes on, and the thread that writes and reads it.
//!
//! The file has no name, so it cannot outlive the process. Nothing in it matters to this edge's own cache.
//! The thread has little to do and keeps the usual priority, so that on a busy host no write is left out for want of a core.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use larkspur_protocol::SpoolJob;

/// Further writes are left out, so that a slow disk cannot fill the memory.
const MOST_UNWRITTEN_BYTES: usize = 8 << 20;

pub struct Spool {
    jobs: mpsc::Sender<SpoolJob>,
    unwritten_bytes: Arc<AtomicUsize>,
}

impl Spool {
    /// `deliver` gets the offset and the bytes of each read.
    pub fn start(folder: PathBuf, deliver: impl Fn(u64, Bytes) + Send + 'static) -> io::Result<Self> {
        let mut scratch = Scratch { folder, file: None, has_warned: false };
        let (jobs, queue) = mpsc::channel();
        let spool = Self { jobs, unwritten_bytes: Arc::default() };
        let unwritten_bytes = Arc::clone(&spool.unwritten_bytes);
        std::thread::Builder::new().name("spool".into()).spawn(move || {
            for job in queue {
                match job {
                    SpoolJob::Write { offset, bytes } => {
                        scratch.write(offset, &bytes);
                        unwritten_bytes.fetch_sub(bytes.len(), Relaxed);
                    }
                    SpoolJob::Read { offset, length } => deliver(offset, scratch.read(offset, length)),
                    SpoolJob::Clear => (scratch.file, scratch.has_warned) = (None, false),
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

struct Scratch {
    folder: PathBuf,
    file: Option<File>,
    has_warned: bool,
}

impl Scratch {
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
    fn without_a_folder_every_read_is_answered_all_the_same() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(read_back(folder.path().join("missing")), [(9, Bytes::new()), (9, Bytes::new())]);
    }
}
