//! Refuses a data folder that is not this network's, before anything in it is changed.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use larkspur_protocol::{MacKey, Stored, StoredTable};
use larkspur_service::files;

const FILE_NAME: &str = "owner";

/// The folder is tied to the fingerprint key, since that is never replaced, and its frames mean nothing under another.
pub fn claim(data: &Path, fingerprint_key: &[u8; 32]) -> Result<()> {
    let path = data.join(FILE_NAME);
    let own = hex::encode(MacKey::new(fingerprint_key).mac("data folder", &()).0);
    match std::fs::read(&path) {
        Ok(found) => ensure!(
            found.trim_ascii() == own.as_bytes(),
            "{} was written under another `secrets.toml`, or its file `{FILE_NAME}` is damaged. Give this intake \
             its network's secrets, or an empty folder",
            data.display()
        ),
        // An intake must start on a full disk, so a failure leaves the folder for the next start to claim.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            if let Err(error) = files::replace(&path, format!("{own}\n").as_bytes(), files::PUBLIC) {
                tracing::warn!(error = format!("{error:#}"), "cannot mark the data folder as this network's");
            }
        }
        Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
    Ok(())
}

pub fn check_parts(data: &Path, log: &Stored, table: &StoredTable) -> Result<()> {
    let of_log = log.marks.era.era.network();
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
        claim(folder.path(), &[1; 32]).unwrap();
        let refusal = claim(folder.path(), &[2; 32]).unwrap_err();
        assert!(refusal.to_string().contains("another `secrets.toml`"), "{refusal}");
        claim(folder.path(), &[1; 32]).unwrap();
    }
}
