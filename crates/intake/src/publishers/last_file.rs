//! Keeps across restarts what this intake made of its publishers file: the last one that it took up, so that an edit
//! made meanwhile is understood, and any that it refused since, so that a restart does not put that in force.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;
use larkspur_publishers::{Baseline, PublishersFile};
use larkspur_service::{files, random_u64};

/// When a file was written, in nanoseconds. It tells a file that was copied here again from one that was left alone.
pub type Stamp = u64;

pub struct Taken {
    pub baseline: Baseline,
    /// Earlier releases noted none.
    pub stamp: Option<Stamp>,
}

pub struct Refusal {
    pub digest: u64,
    pub stamp: Stamp,
    pub reason: String,
}

/// Each note begins with a line of numbers, of which the first is the table's id.
pub struct LastFile {
    path: PathBuf,
    refusal_path: PathBuf,
    city: String,
}

impl LastFile {
    pub fn new(path: PathBuf, city: &str) -> Self {
        Self { refusal_path: path.with_extension("refused"), path, city: city.into() }
    }

    pub fn new_holder(&self) -> u64 {
        Baseline::holder_in(&self.city, random_u64())
    }

    pub fn taken(&self, table_id: u64) -> Option<Taken> {
        let (numbers, text) = read(&self.path, table_id)?;
        let (file, holder) = (PublishersFile::parse(text.as_bytes()).ok()?, numbers.get(2).copied());
        let (version, doubted) = (*numbers.first()?, numbers.get(3).copied().filter(|&version| version > 0));
        let baseline =
            Baseline { version, file, holder: holder.unwrap_or_else(|| self.new_holder()), doubted };
        Some(Taken { baseline, stamp: numbers.get(1).copied() })
    }

    pub fn refusal(&self, table_id: u64) -> Option<Refusal> {
        let (numbers, reason) = read(&self.refusal_path, table_id)?;
        Some(Refusal { digest: *numbers.first()?, stamp: *numbers.get(1)?, reason })
    }

    pub fn note_taken(&self, table_id: u64, baseline: &Baseline, stamp: Stamp) {
        let Baseline { file, version, holder, doubted } = baseline;
        let heading = format!("{table_id} {version} {stamp} {holder} {}\n", doubted.unwrap_or(0));
        let text = [heading.as_bytes(), &file.to_text()].concat();
        warn_of(files::replace(&self.path, &text, files::PRIVATE));
    }

    pub fn note_refusal(&self, table_id: u64, Refusal { digest, stamp, reason }: &Refusal) {
        let text = format!("{table_id} {digest} {stamp}\n{reason}");
        warn_of(files::replace(&self.refusal_path, text.as_bytes(), files::PRIVATE));
    }

    pub fn clear_refusal(&self) {
        match fs::remove_file(&self.refusal_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => warn_of(removed.map_err(Into::into)),
        }
    }
}

fn read(path: &Path, table_id: u64) -> Option<(Vec<u64>, String)> {
    let text = files::read_text(path).ok()?;
    let (heading, rest) = text.strip_prefix(&format!("{table_id} "))?.split_once('\n')?;
    Some((heading.split_whitespace().map(|number| number.parse().ok()).collect::<Option<_>>()?, rest.into()))
}

/// A failure must not hold up an edit, which may be a revocation.
fn warn_of(outcome: Result<()>) {
    if let Err(error) = outcome {
        tracing::warn!(error = format!("{error:#}"), "cannot keep a note of the publishers file");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_notes_of_earlier_releases_are_read_and_another_tables_are_not() {
        let folder = tempfile::tempdir().unwrap();
        let last = LastFile::new(folder.path().join("last-file"), "oslo");
        let line = r#"{"id": "a", "hosts": ["a.example"], "origin": "http://127.0.0.1:1"}"#;
        for heading in ["7 12", "7 000000000000000000000000000000000000012"] {
            fs::write(&last.path, format!("{heading}\n{line}\n")).unwrap();
            let Taken { baseline, stamp } = last.taken(7).unwrap();
            assert_eq!((baseline.version, baseline.file.publishers.len(), stamp), (12, 1, None));
            assert!(last.taken(8).is_none());
        }
    }
}
