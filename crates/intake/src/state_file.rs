//! A small file in postcard, with something that the other intakes know too. So an intake goes on without it.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::Result;
use larkspur_service::files;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A new intake has none.
pub fn read<T: DeserializeOwned + Default>(path: &Path, what: &str) -> T {
    let read = || -> Result<T> {
        match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
            bytes => Ok(postcard::from_bytes(&bytes?)?),
        }
    };
    read().unwrap_or_else(|error| {
        tracing::warn!(?path, %error, "cannot read {what}, so that is taken from the other intakes");
        T::default()
    })
}

/// Returns whether it succeeded. Only the first of a run of failures is logged.
pub fn write(path: &Path, value: &impl Serialize, what: &str, was_failing: bool) -> bool {
    let written =
        files::replace(path, &postcard::to_stdvec(value).expect("a Vec takes any write"), files::PRIVATE);
    if let Some(error) = written.as_ref().err().filter(|_| !was_failing) {
        tracing::warn!(error = format!("{error:#}"), "cannot save {what}; it tries again");
    }
    written.is_ok()
}
