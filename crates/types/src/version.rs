//! How versions of the table of publishers are numbered. A gap between two of them reports that changes were lost.

/// When intakes go on without a missing one, versions resume after the next multiple of this. They then outrank any
/// that only the missing intake holds.
pub const VERSIONS_IN_AN_ERA: u64 = 1_000_000_000;

/// The version to follow `base` in an era with this number. One that passes over any that were `used` is never the
/// first of an era, whose gap is no report.
pub fn next_version(base: u64, used: u64, era: u64) -> Option<u64> {
    let version = used.max(era * VERSIONS_IN_AN_ERA).checked_add(1)?;
    version.checked_add(u64::from(used > base && begins_era(version)))
}

pub fn begins_era(version: u64) -> bool {
    version % VERSIONS_IN_AN_ERA == 1
}

pub fn reports_loss(base: u64, version: u64) -> bool {
    version.saturating_sub(base) > 1 && !begins_era(version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_skip_past_used_versions_reads_as_a_loss() {
        let era = VERSIONS_IN_AN_ERA;
        for (base, used, number, expected) in
            [(4, 4, 0, 5), (4, 4, 1, era + 1), (4, 6, 0, 7), (4, 6, 1, era + 2)]
        {
            assert_eq!(next_version(base, used, number), Some(expected));
        }
    }
}
