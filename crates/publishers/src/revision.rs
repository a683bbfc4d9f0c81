//! The mark that the commands leave in a publishers file, which shows what the file descends from.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};

use crate::Publishers;

const MAX_EDITS: usize = 8;

/// Written like `57@9c1f03ab` or `57@9c1f03ab+00e3+b2a1`. An edit by hand leaves it as it was.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revision {
    /// The version of the table that the file was last written from, or zero.
    version: u64,
    /// Part of [`Publishers::id`].
    table: u32,
    /// A random number for each of the last few commands that edited it since, with no intake at hand.
    edits: Vec<u16>,
}

impl Revision {
    /// For a file that is written from a version of the table with this id.
    pub fn new(table_id: u64, version: u64) -> Self {
        Self { version, table: table_id as u32, edits: Vec::new() }
    }

    /// After one more command has edited the file alone.
    pub fn edited(mut self, random: u16) -> Self {
        self.edits.drain(..self.edits.len().saturating_sub(MAX_EDITS - 1));
        self.edits.push(random);
        self
    }

    /// The version of `table` that the file was written from, or zero.
    pub fn version_in(&self, table: &Publishers) -> u64 {
        if self.table == table.id() as u32 { self.version } else { 0 }
    }

    /// Whether commands made this file out of the other, with no intake at hand.
    pub(crate) fn follows(&self, other: &Self) -> bool {
        let Some((_, earlier)) = self.edits.split_last() else { return false };
        (self.version, self.table) == (other.version, other.table)
            && other.edits.last().is_none_or(|edit| earlier.contains(edit))
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{:08x}", self.version, self.table)?;
        self.edits.iter().try_for_each(|edit| write!(formatter, "+{edit:04x}"))
    }
}

impl FromStr for Revision {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (version, rest) = text.trim().split_once('@')?;
            let mut parts = rest.split('+');
            let table = u32::from_str_radix(parts.next()?, 16).ok()?;
            let edits = parts.map(|edit| u16::from_str_radix(edit, 16).ok()).collect::<Option<_>>()?;
            Some(Self { version: version.parse().ok()?, table, edits })
        };
        parse().context("`revision` is not as the commands wrote it: restore it, or leave it out")
    }
}
