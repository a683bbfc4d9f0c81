//! Refuses a data folder that is not this network's, before anything in it is changed.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::{IntakeState, MacKey, Stored, StoredTable};
use larkspur_runtime::Protocol;
use larkspur_service::files;

use crate::machine::IntakeMachine;

const FILE_NAME: &str = "owner";
const POLL: Duration = Duration::from_millis(100);

/// The folder is tied to the fingerprint key, since that is never replaced, and its frames mean nothing under another.
fn name(fingerprint_key: &[u8; 32]) -> String {
    hex::encode(MacKey::new(fingerprint_key).mac("data folder", &()).0)
}

pub fn check(data: &Path, fingerprint_key: &[u8; 32]) -> Result<()> {
    let path = data.join(FILE_NAME);
    match std::fs::read(&path) {
        Ok(found) => ensure!(
            found.trim_ascii() == name(fingerprint_key).as_bytes(),
            "{} was written under another `secrets.toml`. Give this intake its network's secrets, or an empty \
             folder. If you are sure that the two belong together, delete the file `{FILE_NAME}` in it",
            data.display()
        ),
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
    Ok(())
}

/// Marks the folder as this network's once the intake accepts purges, which shows that its secrets are the right ones.
pub async fn claim_once_recovered(
    protocol: Protocol<IntakeMachine>,
    data: PathBuf,
    fingerprint_key: [u8; 32],
) {
    let state = |machine: &mut IntakeMachine, now| machine.core().status(now).state;
    while !data.join(FILE_NAME).exists() {
        if protocol.call(state).await == Some(IntakeState::Accepting) {
            _ = tokio::task::spawn_blocking(move || claim(&data, &fingerprint_key)).await;
            return;
        }
        tokio::time::sleep(POLL).await;
    }
}

/// A failure leaves the folder for the next start to claim.
fn claim(data: &Path, fingerprint_key: &[u8; 32]) {
    let text = format!("{}\n", name(fingerprint_key));
    if let Err(error) = files::replace(&data.join(FILE_NAME), text.as_bytes(), files::PUBLIC) {
        tracing::warn!(error = format!("{error:#}"), "cannot mark the data folder as this network's");
    }
}

pub fn check_parts(data: &Path, log: &Stored, table: &StoredTable) -> Result<()> {
    let of_log = log.marks.network.id;
    ensure!(
        log.is_blank() || !of_log.is_named() || table.network().is_none_or(|it| it.line() == of_log.line()),
        "the log and the table in {} are from different networks. Start with an empty folder",
        data.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_of_other_secrets_is_refused_unchanged() {
        let folder = tempfile::tempdir().unwrap();
        // A start that never recovers claims nothing.
        check(folder.path(), &[2; 32]).unwrap();
        check(folder.path(), &[1; 32]).unwrap();
        claim(folder.path(), &[1; 32]);
        let refusal = check(folder.path(), &[2; 32]).unwrap_err();
        assert!(refusal.to_string().contains("another `secrets.toml`"), "{refusal}");
        check(folder.path(), &[1; 32]).unwrap();
    }
}
