//! Reading and replacing `publishers.jsonl`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use larkspur_publishers::{Publisher, Publishers, PublishersFile};

use crate::files;

pub fn read(path: &Path) -> Result<PublishersFile> {
    let bytes = files::read(path)?;
    ensure!(
        !bytes.is_empty(),
        "{} has no bytes, as after a failed copy. A file with no publishers holds a blank line",
        path.display()
    );
    PublishersFile::parse(&bytes).with_context(|| format!("in {}", path.display()))
}

pub fn write(path: &Path, file: &PublishersFile) -> Result<()> {
    files::replace(path, file.to_text().as_bytes(), files::PRIVATE)
}

/// Writes a file with no revision, as any program may.
pub fn generate(path: &Path, publishers: impl IntoIterator<Item = Publisher>) -> Result<()> {
    write(path, &PublishersFile::new(Publishers::new(publishers)?))
}
