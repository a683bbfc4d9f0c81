//! The mark that an intake leaves of its network's keys, so that another network's data folder is refused before
//! anything in it is changed.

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

/// A number that tells these keys from others.
pub fn number(fingerprint_key: &[u8; 32]) -> u64 {
    u128::from_le_bytes(MacKey::new(fingerprint_key).mac("record of votes", &()).0) as u64
}

/// Whether a mark is of these keys. `None` if there is no mark.
pub fn is_named_in(mark: &Path, fingerprint_key: &[u8; 32]) -> Result<Option<bool>> {
    match std::fs::read(mark) {
        Ok(found) => Ok(Some(found.trim_ascii() == name(fingerprint_key).as_bytes())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", mark.display())),
    }
}

pub fn mark_path(data: &Path) -> PathBuf {
    data.join(FILE_NAME)
}

pub fn check(data: &Path, fingerprint_key: &[u8; 32]) -> Result<()> {
    ensure!(
        is_named_in(&mark_path(data), fingerprint_key)? != Some(false),
        "{} was written under another `secrets.toml`. Give this intake its network's secrets, or an empty \
         folder. If you are sure that the two belong together, delete the file `{FILE_NAME}` in it",
        data.display()
    );
    Ok(())
}

/// Leaves the mark once the intake accepts purges, which shows that its secrets are the right ones.
pub async fn claim_once_recovered(
    protocol: Protocol<IntakeMachine>,
    mark: PathBuf,
    fingerprint_key: [u8; 32],
) {
    while protocol.call(|machine, _| machine.core().state()).await != Some(IntakeState::Accepting) {
        tokio::time::sleep(POLL).await;
    }
    tokio::task::spawn_blocking(move || claim(&mark, &fingerprint_key));
}

/// A failure leaves the mark for the next start to make.
fn claim(mark: &Path, fingerprint_key: &[u8; 32]) {
    let text = format!("{}\n", name(fingerprint_key));
    if !matches!(is_named_in(mark, fingerprint_key), Ok(Some(true)))
        && let Err(error) = files::replace(mark, text.as_bytes(), files::PUBLIC)
    {
        tracing::warn!(error = format!("{error:#}"), "cannot mark a folder as this network's");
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
        claim(&mark_path(folder.path()), &[1; 32]);
        let refusal = check(folder.path(), &[2; 32]).unwrap_err();
        assert!(refusal.to_string().contains("another `secrets.toml`"), "{refusal}");
        check(folder.path(), &[1; 32]).unwrap();
    }
}
