//! The file in which unguarded caches' holds on receipts outlast a restart of every intake.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use larkspur_protocol::{Intake, StoredReceiptBlocks};
use larkspur_service::files;

use crate::peers::OtherIntakes;

const INTERVAL: Duration = Duration::from_millis(250);

pub fn recall(path: &Path, intake: &mut Intake) -> Result<()> {
    if path.try_exists()? {
        let holds = serde_json::from_str(&files::read_text(path)?).with_context(|| {
            format!(
                "{} is damaged: delete it, and the other intakes will supply what it held",
                path.display()
            )
        })?;
        intake.recall_receipt_blocks(holds);
    }
    Ok(())
}

/// Writes the file whenever a hold begins or ends.
pub async fn keep(path: PathBuf, peers: OtherIntakes) {
    let (mut saved, mut has_warned) = ((!path.exists()).then(StoredReceiptBlocks::default), false);
    loop {
        tokio::time::sleep(INTERVAL).await;
        let Some(holds) = peers.protocol.call(|machine, _| machine.core().holds()).await else { continue };
        if saved.as_ref().is_some_and(|saved| saved.is_like(&holds)) {
            continue;
        }
        let file = path.clone();
        let write =
            move || files::replace(&file, &serde_json::to_vec(&holds)?, files::PRIVATE).map(|()| holds);
        match tokio::task::spawn_blocking(write).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(holds) => (saved, has_warned) = (Some(holds), false),
            Err(error) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot save which caches hold receipts, and will try again"
                );
            }
            Err(_) => {}
        }
    }
}
