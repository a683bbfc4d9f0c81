//! The mark that the commands leave in a publishers file, which shows what the file descends from.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};
use serde::{Deserialize, Serialize};

const MAX_SEALS: usize = 32;
/// A list this long may have lost its first seals. Earlier releases kept no more.
const LEAST_CUT_SEALS: usize = 8;

/// Written like `57@9c1f03ab` or `57@9c1f03ab+00e3+b2a1`. An edit by hand leaves it as it was.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The version of the table that the file was last written from, or zero.
    version: u64,
    /// Part of [`crate::Publishers::id`].
    table: u32,
    /// A checksum of each of the last few states in which a command with no intake at hand found or left the file.
    seals: Vec<u16>,
}

impl Revision {
    /// For a file that is written from a version of the table with this id.
    pub fn new(table_id: u64, version: u64) -> Self {
        Self { version, table: table_id as u32, seals: Vec::new() }
    }

    /// After a command has edited the file alone, and so changed its digest from `before` to `after`.
    pub fn edited(self, before: u64, after: u64) -> Self {
        self.sealed(before).with_seal(after)
    }

    /// The version of the table with this id that the file was written from, or zero.
    pub(crate) fn version_in(&self, table_id: u64) -> u64 {
        if self.table == table_id as u32 { self.version } else { 0 }
    }

    pub(crate) fn is_of_a_table(&self) -> bool {
        self.version > 0
    }

    pub(crate) fn is_of_another_table(&self, table_id: u64) -> bool {
        self.version > 0 && self.table != table_id as u32
    }

    pub(crate) fn shares_table_with(&self, other: &Self) -> bool {
        self.version > 0 && other.version > 0 && self.table == other.table
    }

    /// Whether a file with this digest is just as a command with no intake at hand left it.
    pub(crate) fn is_sealed(&self, digest: u64) -> bool {
        self.seals.split_last().is_some_and(|(&last, earlier)| last == seal(earlier, digest))
    }

    /// Whether the file was made out of one that had this very revision and digest.
    pub(crate) fn descends_from(&self, other: &Self, digest: u64) -> bool {
        self.extends(&other.clone().sealed(digest))
    }

    /// Whether nothing shows that the file is older than one with the other revision, or was edited apart from it.
    pub(crate) fn may_descend_from(&self, other: &Self) -> bool {
        let shares_seals = || self.seals.windows(2).any(|pair| other.seals.windows(2).any(|it| it == pair));
        self.extends(other)
            || self.has_root_of(other) && self.seals.len() >= LEAST_CUT_SEALS && !shares_seals()
    }

    /// Whether it was written from a later version of the same table, or else the other was written from none.
    pub(crate) fn has_later_root_than(&self, other: &Self) -> bool {
        self.version > other.version && (self.table == other.table || other.version == 0)
    }

    pub(crate) fn extends(&self, other: &Self) -> bool {
        let ends_like_other = |count| {
            self.seals[..count].iter().rev().zip(other.seals.iter().rev()).all(|(one, other)| one == other)
        };
        self.has_root_of(other) && (other.seals.is_empty() || (1..=self.seals.len()).any(ends_like_other))
    }

    fn has_root_of(&self, other: &Self) -> bool {
        (self.version, self.table) == (other.version, other.table)
    }

    fn sealed(self, digest: u64) -> Self {
        if self.is_sealed(digest) { self } else { self.with_seal(digest) }
    }

    fn with_seal(mut self, digest: u64) -> Self {
        self.seals.drain(..self.seals.len().saturating_sub(MAX_SEALS - 1));
        self.seals.push(seal(&self.seals, digest));
        self
    }
}

/// It covers the two seals before it, so that a file which returns to an earlier state gets a new one.
fn seal(earlier: &[u16], digest: u64) -> u16 {
    crate::record::checksum(&(&earlier[earlier.len().saturating_sub(2)..], digest)).0 as u16
}

impl fmt::Display for Revision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{:08x}", self.version, self.table)?;
        self.seals.iter().try_for_each(|seal| write!(formatter, "+{seal:04x}"))
    }
}

impl FromStr for Revision {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (version, rest) = text.trim().split_once('@')?;
            let mut parts = rest.split('+');
            let table = u32::from_str_radix(parts.next()?, 16).ok()?;
            let seals: Vec<_> =
                parts.map(|seal| u16::from_str_radix(seal, 16).ok()).collect::<Option<_>>()?;
            (seals.len() <= MAX_SEALS).then_some(Self { version: version.parse().ok()?, table, seals })
        };
        parse().context("`revision` is not as the commands wrote it: restore it")
    }
}
