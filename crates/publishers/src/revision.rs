//! The mark that the commands leave in a publishers file, which names the version that it was written from.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};

use crate::Publishers;
use crate::checksum::checksum;

/// Written like `57@9c1f03ab-5d41402abc4b2a76`. An edit leaves it as it was. The default, `0@00000000`, is no version's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileRevision {
    pub version: u64,
    /// Part of [`Publishers::id`].
    pub(crate) table: u32,
    /// [`Publishers::checksum`] at that version. Releases up to 0.4.0 wrote none.
    pub(crate) checksum: Option<u64>,
}

impl FileRevision {
    pub fn of(table: &Publishers) -> Self {
        Self { version: table.version(), table: table.id() as u32, checksum: Some(table.checksum()) }
    }

    /// Whether it names some version of this table.
    pub fn is_of(&self, table: &Publishers) -> bool {
        self.version > 0 && self.table == table.id() as u32
    }

    /// Whether the table has not changed since. One that changed and changed back has, so no edit is made twice.
    pub(crate) fn is_current_in(&self, table: &Publishers) -> bool {
        self.is_of(table)
            && (table.provenance.changed_at..=table.version()).contains(&self.version)
            && self.checksum == Some(table.checksum())
    }
}

impl Publishers {
    /// The same for any two tables or files with the same publishers and revocations, in any order.
    pub(crate) fn checksum(&self) -> u64 {
        let tokens = Vec::from_iter(self.revoked.sorted().into_iter().map(|token| token.0));
        checksum(&(self.digest, tokens, self.revoked_edges.names()))
    }
}

impl fmt::Display for FileRevision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{:08x}", self.version, self.table)?;
        self.checksum.iter().try_for_each(|checksum| write!(formatter, "-{checksum:016x}"))
    }
}

impl FromStr for FileRevision {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            // What follows a plus sign meant something to earlier releases alone.
            let (version, rest) = text.trim().split('+').next()?.split_once('@')?;
            let (table, checksum) =
                rest.split_once('-').map_or((rest, None), |(table, it)| (table, Some(it)));
            let checksum = checksum.map(|it| u64::from_str_radix(it, 16)).transpose().ok()?;
            Some(Self {
                version: version.parse().ok()?,
                table: u32::from_str_radix(table, 16).ok()?,
                checksum,
            })
        };
        parse().context("`revision` is not as the commands wrote it: restore it")
    }
}
