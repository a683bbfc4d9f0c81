//! What an intake remembers of its own publishers file.

use crate::{Publishers, PublishersFile};

/// The part of a [`Baseline::holder`] that the intake's city decides.
const CITY_BITS: u64 = u64::MAX << 32;

/// The last file that an intake took up.
#[derive(Clone)]
pub struct Baseline {
    pub file: PublishersFile,
    /// The table's version once it had every edit of that file.
    pub version: u64,
    /// A number that stays with the intake's disk. By it the intake finds its own files in the table.
    pub holder: u64,
    /// The version of a pulled file that this one, which has no revision, may have been made from, and lacks part of.
    pub doubted: Option<u64>,
}

impl Baseline {
    /// The [`Self::holder`] of a new disk.
    pub fn holder_in(city: &str, random: u64) -> u64 {
        crate::record::checksum(&city).0 & CITY_BITS | random & !CITY_BITS
    }

    /// For a file whose edits `table` now has.
    pub fn new(file: PublishersFile, table: &Publishers, previous: Option<&Self>, new_holder: u64) -> Self {
        let unchanged = previous.filter(|previous| previous.file.is_same(&file));
        let version = (table.digest == file.publishers.digest).then_some(table.version);
        let version = version
            .or(unchanged.map(|previous| previous.version))
            .or_else(|| table.taken(&file.mark(), file.publishers.digest).map(|taken| taken.version))
            .or_else(|| table.version_having(&file))
            .or_else(|| table.version_with(file.publishers.digest));
        Self {
            version: version.unwrap_or(table.version),
            holder: previous.map_or(new_holder, |it| it.holder),
            doubted: (previous.and_then(|it| it.pulled_before(&file, table)))
                .filter(|&version| table.unsettled(&file, version).is_some()),
            file,
        }
    }

    /// The version of the pulled file that `next` may have been made from, by a program that dropped its revision.
    pub(crate) fn pulled_before(&self, next: &PublishersFile, table: &Publishers) -> Option<u64> {
        if next.revision.is_some() {
            return None;
        }
        let pulled = self.file.mark().is_of_a_table().then_some(self.version);
        self.pulled_elsewhere(next, table).or(pulled).or(self.doubted)
    }

    /// A token that only a command gave shows that `next` may come from a pull on another machine.
    fn pulled_elsewhere(&self, next: &PublishersFile, table: &Publishers) -> Option<u64> {
        let tokens = next.publishers.iter().flat_map(|record| &record.tokens);
        let mut new = tokens.filter(|token| self.file.publishers.by_token_hash(token).is_none()).peekable();
        new.peek()?;
        let mark = next.mark();
        let version = table.taken(&mark, next.publishers.digest).map_or(table.version, |it| it.version - 1);
        let before = table.as_of(version)?;
        let copy = table.copies_since(&mark, 0).find(|taken| taken.version <= version);
        let copy = copy.and_then(|taken| table.content_of(taken)).unwrap_or_default();
        new.any(|it| before.by_token_hash(it).is_some() && copy.by_token_hash(it).is_none())
            .then_some(version)
    }

    /// The file of the same intake that the table took up after `version`, if any. An intake that was cut off or
    /// killed never hears that its proposal was chosen.
    pub fn successor(&self, table: &Publishers, version: u64) -> Option<Self> {
        let mut later =
            table.history.files().rev().take_while(|taken| taken.version > version.max(self.version));
        let taken = later.find(|taken| taken.holder == self.holder).filter(|taken| !taken.is_partial)?;
        let file = PublishersFile::new(table.content_of(taken)?, Some(taken.revision.clone()));
        Some(Self { file, version: taken.version, ..*self })
    }
}

/// Whether two holders are one intake, perhaps on another disk.
pub(crate) fn is_same_intake(holder: u64, other: u64) -> bool {
    holder & CITY_BITS == other & CITY_BITS
}
