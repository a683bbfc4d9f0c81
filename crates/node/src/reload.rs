//! Takes up edits to the publishers and secrets files. A broken edit leaves the last good state in force.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::files::Watch;
use crate::{Key, LivePublishers, Machine, Protocol, Publishers, Secrets};

const INTERVAL: Duration = Duration::from_millis(500);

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
        loop {
            tokio::time::sleep(INTERVAL).await;
            // A failure may be passing, as when descriptors run out, and a revoked token must not outlast it.
            if self.publishers_file.changed() | self.loaded.borrow().publishers_error.is_some() {
                let outcome = self.reload_publishers().await;
                self.loaded.send_modify(|loaded| note("publishers", outcome, &mut loaded.publishers_error));
            }
            if self.secrets_file.changed() | self.loaded.borrow().secrets_error.is_some() {
                let outcome = self.reload_secrets(&protocol).await;
                self.loaded.send_modify(|loaded| note("secrets", outcome, &mut loaded.secrets_error));
            }
        }
    }

    async fn reload_publishers(&self) -> Result<()> {
        let (path, live) = (self.publishers_file.path.clone(), self.publishers.clone());
        spawn_blocking(move || Publishers::load(&path).map(|table| live.replace(table))).await?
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
