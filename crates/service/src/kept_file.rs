//! The writer of a small file that the next process needs. It has a thread of its own, since the disk may hang, and it
//! tries until the disk has the newest contents, since a disk that was full for a moment must not cost them for good.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::Result;

use crate::files;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Writes are paced by their size.
const WRITTEN_BYTES_PER_S: f64 = 1e6;

/// Contents that are replaced before their turn are never made. The sender is dropped once they have been tried.
type WantedContents = (Box<dyn FnOnce() -> Vec<u8> + Send>, Sender<()>);

#[derive(Clone)]
pub struct KeptFile(Sender<WantedContents>);

pub struct WriteAttempt(Receiver<()>);

impl WriteAttempt {
    /// Returns once the contents have been tried, or replaced by newer ones.
    pub fn wait(self) {
        _ = self.0.recv();
    }
}

impl KeptFile {
    /// `harm` says what a crash would cost while a write is outstanding.
    pub fn open(path: PathBuf, shortest_rest: Duration, harm: impl Into<String>) -> io::Result<Self> {
        Self::with_writer(shortest_rest, harm.into(), move |bytes| {
            fs::create_dir_all(files::folder_of(&path))?;
            files::replace(&path, bytes, files::PRIVATE)
        })
    }

    fn with_writer(
        shortest_rest: Duration,
        harm: String,
        write: impl FnMut(&[u8]) -> Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, queue) = mpsc::channel();
        thread::Builder::new()
            .name("kept-file".into())
            .spawn(move || keep(&queue, shortest_rest, &harm, write))?;
        Ok(Self(sender))
    }

    pub fn save(&self, contents: impl FnOnce() -> Vec<u8> + Send + 'static) -> WriteAttempt {
        let (tried, attempt) = mpsc::channel();
        // The thread ends only with the last sender.
        _ = self.0.send((Box::new(contents), tried));
        WriteAttempt(attempt)
    }
}

fn keep(
    queue: &Receiver<WantedContents>,
    shortest_rest: Duration,
    harm: &str,
    mut write: impl FnMut(&[u8]) -> Result<()>,
) {
    let (mut rests_until, mut unwritten) = (Instant::now(), None);
    loop {
        let mut newest = match unwritten {
            None => queue.recv().ok(),
            Some(_) => None,
        };
        let is_closed = loop {
            match queue.recv_timeout(rests_until.saturating_duration_since(Instant::now())) {
                Ok(newer) => newest = Some(newer),
                Err(end) => break end == RecvTimeoutError::Disconnected,
            }
        };
        let was_failing = unwritten.is_some();
        let (contents, _tried) = newest.unzip();
        let Some(bytes) = contents.map(|contents| contents()).or(unwritten.take()) else { return };
        let mut rest = Duration::from_secs_f64(bytes.len() as f64 / WRITTEN_BYTES_PER_S).max(shortest_rest);
        if let Err(error) = write(&bytes) {
            if !was_failing {
                tracing::warn!(error = format!("{error:#}"), "until this write succeeds, {harm}");
            }
            (unwritten, rest) = ((!is_closed).then_some(bytes), rest.max(RETRY_INTERVAL));
        }
        rests_until = Instant::now() + rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn a_failed_write_is_repeated_with_the_newest_contents_until_it_succeeds() {
        let ((outcomes, outcome), (tries, tried)) = (mpsc::channel(), mpsc::channel());
        let write = move |bytes: &[u8]| {
            tries.send(bytes.to_vec())?;
            outcome.recv()?
        };
        let file = KeptFile::with_writer(Duration::ZERO, String::new(), write).unwrap();
        let answer = |wanted: &[u8], newer: Option<&'static [u8]>, outcome| {
            assert_eq!(tried.recv_timeout(PATIENCE).unwrap(), wanted);
            newer.map(|newer| file.save(|| newer.into()));
            outcomes.send(outcome).unwrap();
        };
        file.save(|| b"first".into());
        answer(b"first", None, Err(anyhow::anyhow!("full")));
        answer(b"first", Some(b"second"), Err(anyhow::anyhow!("full")));
        answer(b"second", None, Ok(()));
        drop(file);
        assert_eq!(tried.recv_timeout(PATIENCE), Err(RecvTimeoutError::Disconnected));
    }

    #[test]
    fn a_slow_write_does_not_put_off_the_next() {
        let (done, written) = mpsc::channel();
        let write_slowly = move |_: &[u8]| {
            thread::sleep(Duration::from_millis(300));
            Ok(done.send(())?)
        };
        let file = KeptFile::with_writer(Duration::from_millis(200), String::new(), write_slowly).unwrap();
        for _ in 0..2 {
            file.save(Vec::new);
            written.recv_timeout(PATIENCE / 2).unwrap();
        }
    }
}
