//! The file that keeps the origin leases which this intake has noted. It is in postcard, followed by its SHA-256.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use larkspur_protocol::{Intake, StoredOriginLeases};
use larkspur_service::files;
use larkspur_types::Time;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A thread of its own writes the file, since the disk may hang. It ends when this is dropped.
pub struct OriginFile(mpsc::Sender<StoredOriginLeases>);

impl OriginFile {
    /// Also returns what the file has. `written` is called after each write has been synced.
    pub fn open(
        path: PathBuf,
        written: impl Fn() + Send + 'static,
    ) -> io::Result<(Self, StoredOriginLeases)> {
        let stored = read(&path).unwrap_or_else(|error| {
            tracing::warn!(?path, %error, "cannot read the origin leases, so they are copied from the other intakes");
            StoredOriginLeases::default()
        });
        let (sender, writes) = mpsc::channel();
        thread::Builder::new().name("origin-leases".into()).spawn(move || {
            while let Ok(stored) = writes.recv() {
                let mut outcome = write(&path, &stored).inspect_err(|error| {
                    let error = format!("{error:#}");
                    tracing::error!(
                        error,
                        "cannot save the origin leases, so this intake notes no new ones until it can"
                    )
                });
                while outcome.is_err() {
                    // The protocol sends no other write meanwhile.
                    if writes.recv_timeout(RETRY_INTERVAL) == Err(RecvTimeoutError::Disconnected) {
                        return;
                    }
                    outcome = write(&path, &stored);
                }
                written();
            }
        })?;
        Ok((Self(sender), stored))
    }

    /// Passes any write that the protocol wants to the file's thread, without waiting.
    pub fn follow(&self, now: Time, intake: &mut Intake) {
        if let Some(stored) = intake.take_origin_write(now) {
            _ = self.0.send(stored);
        }
    }
}

fn read(path: &Path) -> Result<StoredOriginLeases> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(StoredOriginLeases::default()),
        bytes => bytes?,
    };
    let (content, checksum) =
        bytes.split_last_chunk::<SHA256_OUTPUT_LEN>().context("the file is cut short")?;
    ensure!(digest(&SHA256, content).as_ref() == checksum, "the file is damaged");
    Ok(postcard::from_bytes(content)?)
}

fn write(path: &Path, stored: &StoredOriginLeases) -> Result<()> {
    let mut bytes = postcard::to_stdvec(stored)?;
    bytes.extend(digest(&SHA256, &bytes).as_ref());
    files::replace(path, &bytes, files::PRIVATE)
}
