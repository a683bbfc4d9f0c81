//! The two marks that an intake leaves of its network's keys.
//!
//! One is in the data folder, so that another network's folder is refused before anything in it is changed. The other
//! is beside the publishers file. That file outlives the data folder, and may hold tokens that have been revoked since.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::{IntakeState, MacKey, Stored, StoredTable};
use larkspur_runtime::Protocol;
use larkspur_service::{Secrets, files, publishers_file};
use rustix::fs::{Access, access};

use crate::machine::IntakeMachine;

const FILE_NAME: &str = "owner";
const POLL: Duration = Duration::from_millis(100);
const KEYS_ARE_NEW_FOR: Duration = Duration::from_secs(24 * 3600);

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

pub fn used_mark_path(publishers: &Path) -> PathBuf {
    publishers.with_added_extension("used")
}

/// What an intake with no table can tell about its publishers file.
#[derive(Default)]
pub struct FirstStart {
    /// Whether a network that begins now must wait for an approval.
    pub may_be_restore: bool,
    /// The fingerprint of a file that was never pulled, and that waits only because the lack of a mark proves nothing.
    pub first_file: Option<u64>,
}

impl FirstStart {
    /// The lack of a mark proves nothing where none can be left, or if the keys are old enough to have served on other
    /// machines. Any file with a token then waits. A file that cannot be read may be mended, and counts as having one.
    pub fn judge(publishers: &Path, secrets: &Secrets, wall_time: Duration) -> Self {
        let key = &secrets.fingerprint_key.0;
        let is_old = |created| wall_time.saturating_sub(Duration::from_secs(created)) > KEYS_ARE_NEW_FOR;
        let trusts_lack = can_be_marked(publishers) && !secrets.created.is_some_and(is_old);
        let may_be_restore = needs_approval(publishers, key, trusts_lack);
        let is_unmarked = may_be_restore && !needs_approval(publishers, key, true);
        // The watcher reports a file that cannot be read.
        let file = is_unmarked.then(|| publishers_file::read(publishers).ok()).flatten();
        let file = file.filter(|file| file.revision.is_none_or(|it| it.version == 0));
        Self { may_be_restore, first_file: file.map(|file| file.fingerprint()) }
    }
}

fn needs_approval(publishers: &Path, fingerprint_key: &[u8; 32], trusts_lack: bool) -> bool {
    let lets_anyone_in = || match publishers_file::read(publishers) {
        Ok(file) => {
            file.publishers.operators().len() > 0
                || file.publishers.iter().any(|it| !it.tokens.is_empty() || !it.purge_from.is_empty())
        }
        Err(_) => publishers.exists(),
    };
    let mark = used_mark_path(publishers);
    match is_named_in(&mark, fingerprint_key) {
        Ok(Some(true)) | Err(_) => true,
        Ok(_) => !trusts_lack && lets_anyone_in(),
    }
}

/// Leaves these marks once the intake accepts purges, which shows that its secrets are the right ones.
pub async fn claim_once_recovered(
    protocol: Protocol<IntakeMachine>,
    marks: [PathBuf; 2],
    fingerprint_key: [u8; 32],
) {
    while protocol.call(|machine, _| machine.core().state()).await != Some(IntakeState::Accepting) {
        tokio::time::sleep(POLL).await;
    }
    tokio::task::spawn_blocking(move || marks.iter().for_each(|mark| claim(mark, &fingerprint_key)));
}

/// A failure leaves the mark for the next start to make.
fn claim(mark: &Path, fingerprint_key: &[u8; 32]) {
    let text = format!("{}\n", name(fingerprint_key));
    if can_be_marked(mark)
        && !matches!(is_named_in(mark, fingerprint_key), Ok(Some(true)))
        && let Err(error) = files::replace(mark, text.as_bytes(), files::PUBLIC)
    {
        tracing::warn!(error = format!("{error:#}"), "cannot mark a folder as this network's");
    }
}

pub fn can_be_marked(mark: &Path) -> bool {
    access(files::folder_of(mark), Access::WRITE_OK).is_ok()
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
    fn a_first_file_needs_an_approval_once_it_is_used_or_if_it_has_a_token_and_cannot_be_marked() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("publishers.jsonl");
        let verdicts =
            |key| [true, false].map(|can_be_marked| needs_approval(&file, &[key; 32], can_be_marked));
        assert_eq!(verdicts(1), [false, false]);
        let mut line = serde_json::json!({"id": "a", "hosts": ["a.example"], "origin": "http://192.0.2.1"});
        std::fs::write(&file, line.to_string()).unwrap();
        assert_eq!(verdicts(1), [false, false]);
        line["tokens"] = ["ab".repeat(32)].into();
        std::fs::write(&file, line.to_string()).unwrap();
        assert_eq!(verdicts(1), [false, true]);
        claim(&used_mark_path(&file), &[1; 32]);
        assert_eq!([verdicts(1), verdicts(2)], [[true, true], [false, true]]);
    }

    #[test]
    fn only_a_first_file_with_a_token_waits_because_its_keys_are_over_a_day_old() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("publishers.jsonl");
        let waits = |created, hours: u64| {
            let secrets = Secrets { created, ..Secrets::generate() };
            FirstStart::judge(&file, &secrets, Duration::from_secs(hours * 3600)).may_be_restore
        };
        let mut line = serde_json::json!({"id": "a", "hosts": ["a.example"], "origin": "http://192.0.2.1"});
        std::fs::write(&file, line.to_string()).unwrap();
        assert!(!waits(Some(0), 25));
        line["tokens"] = ["ab".repeat(32)].into();
        std::fs::write(&file, line.to_string()).unwrap();
        assert!(waits(Some(0), 25) && !waits(Some(0), 23) && !waits(None, 25) && !waits(Some(u64::MAX), 25));
    }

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
