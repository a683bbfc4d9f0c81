use std::fmt;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Error;
use crate::index::LogIndex;
use crate::record::FORMAT_VERSION;

/// No segment grows this long, so offsets fit 32 bits and recovery can read one whole.
pub const MAX_FILE_BYTES: u64 = 512 << 20;

const SUFFIX: &str = ".segment";

/// `v1-NUMBER-SALT.segment`. What decoding needs is in the name, where damaged contents cannot lose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub number: u64,
    pub salt: u64,
}

impl SegmentName {
    pub fn new(number: u64, seed: u64) -> Self {
        Self { number, salt: xxh3_64_with_seed(&number.to_le_bytes(), seed) }
    }

    /// `None` for a file that does not claim to be a segment.
    pub fn parse(file: &str) -> Result<Option<Self>, Error> {
        let Some(stem) = file.strip_suffix(SUFFIX) else { return Ok(None) };
        let foreign = || Error::ForeignFile(file.to_owned());
        let (version, rest) =
            stem.strip_prefix('v').and_then(|rest| rest.split_once('-')).ok_or_else(foreign)?;
        let found = version.parse().map_err(|_| foreign())?;
        if found != FORMAT_VERSION {
            return Err(Error::UnknownFormat { file: file.to_owned(), found });
        }
        let name = rest.split_once('-').and_then(|(number, salt)| {
            Some(Self {
                number: number.parse::<u32>().ok()?.into(),
                salt: u64::from_str_radix(salt, 16).ok()?,
            })
        });
        name.filter(|name| name.to_string() == file).map(Some).ok_or_else(foreign)
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "v{FORMAT_VERSION}-{:010}-{:016x}{SUFFIX}", self.number, self.salt)
    }
}

/// What memory holds about one segment file.
pub struct Segment {
    pub name: SegmentName,
    /// The log's uptime when it began, or a later one.
    pub began: Duration,
    /// Where its records end.
    pub end: u64,
    pub file_bytes: u64,
    pub index: LogIndex,
    /// A running sum of earlier segments' [weights](crate::retention::weight), so that no commit adds up thousands.
    pub weight_before: u64,
}

impl Segment {
    pub fn empty(name: SegmentName, began: Duration) -> Self {
        Self { name, began, end: 0, file_bytes: 0, index: LogIndex::default(), weight_before: 0 }
    }
}
