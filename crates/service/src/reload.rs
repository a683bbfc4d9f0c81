//! Takes up edits to the secrets file. A broken edit leaves the last good keys in force.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_runtime::{Machine, Protocol};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::files::FileWatch;
use crate::{KeysInForce, NodeKeys};

const INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Reloader {
    pub file: FileWatch,
    pub keys: watch::Sender<KeysInForce>,
    /// Why the file is not in force.
    pub error: watch::Sender<Option<String>>,
}

impl Reloader {
    pub async fn run<M: Machine>(mut self, protocol: Protocol<M>) {
        loop {
            sleep(INTERVAL).await;
            if !self.file.settled_change().await && self.error.borrow().is_none() {
                continue;
            }
            let error = self.reload(&protocol).await.err().map(|error| format!("{error:#}"));
            let last_error = self.error.send_replace(error.clone());
            match &error {
                None => tracing::info!("reloaded the secrets"),
                Some(text) if error != last_error => tracing::error!(error = text, "keeping the old secrets"),
                Some(_) => {}
            }
        }
    }

    /// All that can change is which edge this is, and its step in a change of the intake key.
    async fn reload<M: Machine>(&self, protocol: &Protocol<M>) -> Result<()> {
        let (path, old) = (&self.file.path, self.keys.borrow().node.clone());
        let new = NodeKeys::load(path, old.credentials.intake().is_some())?;
        ensure!(
            new.fingerprint_key == old.fingerprint_key,
            "the fingerprint key in {} is not the one that this node started with",
            path.display()
        );
        let [before, after] = [&old, &new].map(|keys| keys.credentials.intakes_public_key());
        let overlaps = after.accepted().any(|key| key == before.0);
        ensure!(
            before == after || overlaps && new.credentials.edge().is_some(),
            "{} follows from another intake key than this node started with, which takes a restart",
            path.display()
        );
        if let Some(keys) = new.credentials.edge().cloned() {
            let replace = move |machine: &mut M, _| machine.set_edge_keys(keys);
            protocol.call(replace).await.context("the protocol thread is busy")?;
        }
        self.keys.send_modify(|keys| {
            keys.is_revoked &= new.enrolled_as == old.enrolled_as;
            keys.node = new;
        });
        Ok(())
    }
}
