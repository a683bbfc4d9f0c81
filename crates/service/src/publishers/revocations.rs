//! The revoked tokens that a node has heard of. They outlast its table, and on an edge its process, so that intakes
//! which have lost changes can ask for them.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use larkspur_publishers::{Publishers, TokenHash};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::files;

/// As JSON in [`crate::Questions`]. The answer is a list of the next hashes in order, which is empty at the end.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokedTokens {
    pub after: Option<TokenHash>,
    /// The answer is empty if the whole list has one of these digests.
    pub unless: Vec<u64>,
}

impl RevokedTokens {
    pub const PAGE: usize = 512;

    /// Of a whole list, in order.
    pub fn digest(tokens: &[TokenHash]) -> u64 {
        let digest = larkspur_credentials::digest(&[&serde_json::to_vec(tokens).unwrap_or_default()]);
        u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
    }
}

/// Between writes, and so between tries.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Revocations(Mutex<BTreeSet<TokenHash>>);

impl Revocations {
    pub fn note(&self, old: &Publishers, new: &Publishers) {
        self.0.lock().extend(new.revoked_since(old));
    }

    pub fn all(&self) -> Vec<TokenHash> {
        self.0.lock().iter().copied().collect()
    }

    /// Reads the file at once, and returns the task that keeps it up to date.
    pub fn keep_in(
        self: Arc<Self>,
        path: PathBuf,
        mut changes: watch::Receiver<()>,
    ) -> impl Future<Output = ()> {
        let stored =
            files::read(&path).ok().and_then(|json| serde_json::from_slice::<Vec<TokenHash>>(&json).ok());
        self.0.lock().extend(stored.into_iter().flatten());
        let (mut written, mut is_failing) = (self.0.lock().len(), false);
        async move {
            while is_failing || changes.changed().await.is_ok() {
                if self.0.lock().len() == written {
                    continue;
                }
                let (tokens, path) = (self.all(), path.clone());
                let write = move || {
                    std::fs::create_dir_all(files::folder_of(&path))?;
                    files::replace(&path, &serde_json::to_vec(&tokens)?, files::PRIVATE)
                        .map(|()| tokens.len())
                };
                let Ok(result) = spawn_blocking(write).await else { return };
                let was_failing = std::mem::replace(&mut is_failing, result.is_err());
                match result {
                    Ok(count) => written = count,
                    Err(_) if was_failing => {}
                    Err(error) => {
                        tracing::warn!(error = format!("{error:#}"), "cannot keep the revoked tokens")
                    }
                }
                tokio::time::sleep(PAUSE).await;
            }
        }
    }

    pub fn page(&self, RevokedTokens { after, unless }: RevokedTokens) -> Vec<TokenHash> {
        if after.is_none() && unless.contains(&RevokedTokens::digest(&self.all())) {
            return Vec::new();
        }
        self.0
            .lock()
            .range((after.map_or(Unbounded, Excluded), Unbounded))
            .take(RevokedTokens::PAGE)
            .copied()
            .collect()
    }
}
