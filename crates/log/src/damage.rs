use std::fmt;

/// What was unreadable when the log was opened. The frames are fetched again from peers, or else given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Damage {
    /// Bytes lost from a commit that never completed, as is normal after a power cut.
    pub torn_bytes: u64,
    /// Stretches of damage in data that had been synced: the disk is at fault.
    pub corrupt_stretches: u64,
    pub corrupt_bytes: u64,
    /// Files that are gone, though retention did not delete them.
    pub missing_segments: u64,
    /// The checkpoint file is missing or unreadable, so nothing shows where the log should end.
    pub lost_checkpoint: bool,
    /// Streams that lack frames which this log once held.
    pub incomplete_streams: u64,
}

impl Damage {
    /// In how many places synced data was lost. It is not zero until every lost frame is replaced or given up.
    pub fn places(&self) -> u64 {
        let found = self.corrupt_stretches.saturating_add(self.missing_segments);
        found.saturating_add(self.lost_checkpoint.into()).max(self.incomplete_streams.min(1))
    }

    /// Whether synced data was lost, which an operator should hear about.
    pub fn is_corruption(&self) -> bool {
        self.places() > 0
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            torn_bytes, corrupt_stretches, corrupt_bytes, missing_segments, incomplete_streams, ..
        } = self;
        let checkpoint = if self.lost_checkpoint { ", no checkpoint file" } else { "" };
        write!(
            formatter,
            "{torn_bytes} bytes torn from the last write, {corrupt_bytes} corrupt bytes in \
             {corrupt_stretches} places, {missing_segments} missing segments, \
             {incomplete_streams} incomplete streams{checkpoint}"
        )
    }
}
