use std::io;
use std::path::PathBuf;

use crate::record::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the log's disk failed: {0}")]
    Disk(io::Error),
    /// Unlike any other failure of the disk, this one allows the call to be made again.
    #[error("the disk is full, and the log has nothing more that it can delete")]
    Full,
    #[error("cannot use {} as the log's folder: {cause}", path.display())]
    Folder { path: PathBuf, cause: io::Error },
    #[error("another process is using the log in {}", .0.display())]
    Locked(PathBuf),
    #[error("{file} has log format {found}, and this release reads only format {FORMAT_VERSION}")]
    UnknownFormat { file: String, found: u32 },
    #[error("{0} is not a segment of this log: move it out of the log's folder")]
    ForeignFile(String),
    #[error("{0} is not a table of publishers that this release can read: use the release that wrote it")]
    ForeignTable(String),
    #[error(
        "this log belongs to intake {found}, not to intake {expected}: give each intake its own folder, and keep its place in [[intakes]] or set `index = {found}`"
    )]
    OtherIntake { found: u8, expected: u8 },
    #[error(
        "this log belongs to a network of {found} intakes, but {expected} are configured: undo that, and use `larkspur intakes`"
    )]
    OtherNetworkSize { found: usize, expected: usize },
    #[error("bad log options: {0}")]
    BadOptions(&'static str),
    #[error("the log refused a batch: {0}")]
    BadBatch(&'static str),
    #[error("the log takes no more writes, because an earlier write or sync failed")]
    Poisoned,
}

impl From<io::Error> for Error {
    fn from(cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Disk(cause),
        }
    }
}
