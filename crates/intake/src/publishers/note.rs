//! Remembers the last publishers file that asked for no change. That tells a file which was left alone while the table
//! moved on from one that has been written since. The note decides only what is reported, and never what is taken.

use std::path::Path;

use anyhow::Result;
use larkspur_publishers::{Publishers, PublishersFile};
use larkspur_service::files;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "settled-file.json";
/// Releases up to 0.4.0 kept a line of numbers there, and then the whole text.
const LEGACY_FILE_NAME: &str = "last-file";

/// One writing of a file. The same bytes that are written again may be meant to undo a change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileStamp {
    pub fingerprint: u64,
    /// In nanoseconds since 1970. Releases before 0.4.0 noted none.
    pub modified: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastFileNote {
    pub table_id: u64,
    /// The table had all that the file asked for by this version.
    pub version: u64,
    pub stamp: FileStamp,
}

impl LastFileNote {
    pub fn is_of(&self, stamp: FileStamp) -> bool {
        self.stamp == FileStamp { modified: self.stamp.modified.and(stamp.modified), ..stamp }
    }

    /// One that cannot be read, or is about another table, is as good as none.
    pub fn load(folder: &Path, table: &Publishers) -> Option<Self> {
        let own = || serde_json::from_slice(&files::read(&folder.join(FILE_NAME)).ok()?).ok();
        own().or_else(|| Self::load_legacy(folder)).filter(|note| note.table_id == table.id())
    }

    fn load_legacy(folder: &Path) -> Option<Self> {
        let text = files::read_text(&folder.join(LEGACY_FILE_NAME)).ok()?;
        let (heading, text) = text.split_once('\n')?;
        let mut numbers = heading.split_whitespace().map_while(|number| number.parse().ok());
        let (table_id, version, modified) = (numbers.next()?, numbers.next()?, numbers.next());
        let fingerprint = PublishersFile::parse(text.as_bytes()).ok()?.fingerprint();
        Some(Self { table_id, version, stamp: FileStamp { fingerprint, modified } })
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        files::replace(&folder.join(FILE_NAME), &serde_json::to_vec(self)?, files::PRIVATE)?;
        _ = std::fs::remove_file(folder.join(LEGACY_FILE_NAME));
        Ok(())
    }
}
