//! The checksum on a backup's last line, which shows that only commands have written it.

use aws_lc_rs::digest::{Context, SHA256};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum FileIntegrity {
    /// It has no checksum of its lines, and may have been edited. Generators and earlier releases write such files.
    #[default]
    Unknown,
    /// It is as an intake or a command wrote it.
    Intact,
    /// Its lines do not match their checksum.
    Altered,
}

/// Lines are added without the space around them, so line endings and blank lines make no difference.
pub(crate) struct LineChecksum(Context);

impl LineChecksum {
    pub fn new() -> Self {
        Self(Context::new(&SHA256))
    }

    pub fn add(&mut self, line: &[u8]) {
        self.0.update(line);
    }

    pub fn finish(self) -> String {
        hex::encode(&self.0.finish().as_ref()[..8])
    }
}
