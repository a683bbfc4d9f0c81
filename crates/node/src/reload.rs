//! Takes up edits to the publishers and secrets files. A broken edit leaves the last good state in force.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::files::Watch;
use crate::{Key, LivePublishers, Machine, Protocol, Secrets};

const INTERVAL: Duration = Duration::from_millis(500);
const SETTLING_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub(crate) struct Loaded {
    pub packet_keys: String,
    pub publishers_error: Option<String>,
    pub secrets_error: Option<String>,
}

pub(crate) struct Reloader {
    pub publishers_file: Watch,
    pub secrets_file: Watch,
    pub publishers: LivePublishers,
    pub fingerprint_key: Key,
    pub intake_cities: Vec<String>,
    pub loaded: watch::Sender<Loaded>,
}

impl Reloader {
    pub async fn run<M: Machine>(mut self, protocol: Protocol<M>) {
        let (mut retry_publishers, mut retry_secrets) = (false, false);
        loop {
            sleep(INTERVAL).await;
            if edited(&mut self.publishers_file).await || retry_publishers {
                let outcome = self.reload_publishers().await;
                retry_publishers = may_pass(&outcome);
                self.loaded.send_modify(|loaded| note("publishers", outcome, &mut loaded.publishers_error));
            }
            if edited(&mut self.secrets_file).await || retry_secrets {
                let outcome = self.reload_secrets(&protocol).await;
                retry_secrets = outcome.is_err();
                self.loaded.send_modify(|loaded| note("secrets", outcome, &mut loaded.secrets_error));
            }
        }
    }

    async fn reload_publishers(&self) -> Result<()> {
        let file = std::fs::metadata(&self.publishers_file.path);
        ensure!(
            !file.is_ok_and(|file| file.len() == 0),
            "{} has no bytes, as after a failed copy. To remove every publisher, leave a blank line in it",
            self.publishers_file.path.display()
        );
        let (path, live) = (self.publishers_file.path.clone(), self.publishers.clone());
        spawn_blocking(move || {
            let (old, new) = (live.current(), crate::publishers_file::read(&path)?.publishers);
            old.after(old.version() + 1, &old.plan_replacement(0, &new)?).map(|table| live.replace(table))
        })
        .await?
    }

    async fn reload_secrets<M: Machine>(&self, protocol: &Protocol<M>) -> Result<()> {
        let secrets = Secrets::load(&self.secrets_file.path)?;
        ensure!(
            secrets.fingerprint_key == self.fingerprint_key,
            "the fingerprint key in {} is not the one that this node started with",
            self.secrets_file.path.display()
        );
        let keyring = secrets.keyring(&self.intake_cities);
        protocol
            .call_driver(|driver| driver.set_keyring(keyring))
            .await
            .context("the protocol thread is busy")?;
        self.loaded.send_modify(|loaded| loaded.packet_keys = secrets.packet_keys_id());
        Ok(())
    }
}

/// Waits until writing has stopped, since half of a publishers file can be a valid one.
async fn edited(file: &mut Watch) -> bool {
    let mut edited = false;
    while file.changed() {
        edited = true;
        sleep(SETTLING_TIME).await;
    }
    edited
}

/// A failure to read may be passing, as when descriptors run out, and a revoked token must not outlast it.
fn may_pass(outcome: &Result<()>) -> bool {
    outcome.as_ref().is_err_and(|error| error.is::<std::io::Error>())
}

/// Logs each success, and each failure that differs from the last.
fn note(file: &str, outcome: Result<()>, last_error: &mut Option<String>) {
    let error = outcome.err().map(|error| format!("{error:#}"));
    match &error {
        None => tracing::info!(file, "reloaded"),
        Some(text) if error != *last_error => tracing::error!(file, error = text, "keeping the old contents"),
        Some(_) => {}
    }
    *last_error = error;
}
