//! Prints the feed, and tells how much of it can no longer be lost.

use std::collections::VecDeque;
use std::fs::{File, FileType};
use std::io::{Write, stdout};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::time::Instant;

use anyhow::Result;

pub struct FeedPrinter {
    output: File,
    kind: FileType,
    written: u64,
    /// For each heartbeat that may be unread, the bytes before it and the time until which they are complete.
    unread: VecDeque<(u64, Option<Instant>)>,
}

impl FeedPrinter {
    pub fn new() -> Result<Self> {
        let output = File::from(stdout().as_fd().try_clone_to_owned()?);
        Ok(Self { kind: output.metadata()?.file_type(), output, written: 0, unread: VecDeque::new() })
    }

    pub fn print(&mut self, lines: &[u8]) -> Result<()> {
        self.written += lines.len() as u64;
        Ok(self.output.write_all(lines)?)
    }

    /// Only a file keeps what it is given. A program may die with lines that it has read, and nothing would show it.
    pub fn can_lose_lines(&self) -> bool {
        !self.kind.is_file()
    }

    pub fn sync(&self) -> Result<()> {
        if self.kind.is_file() {
            self.output.sync_data()?;
        }
        Ok(())
    }

    /// Takes the time until which the printed lines are complete, and gives that of the lines which have left the pipe.
    pub fn taken_until(&mut self, complete: Option<Instant>) -> Result<Option<Instant>> {
        self.unread.push_back((self.written, complete));
        let in_pipe = if self.kind.is_fifo() { rustix::io::ioctl_fionread(&self.output)? } else { 0 };
        let taken = self.unread.partition_point(|&(bytes, _)| bytes + in_pipe <= self.written);
        Ok(self.unread.drain(..taken).filter_map(|(_, complete)| complete).max())
    }
}
