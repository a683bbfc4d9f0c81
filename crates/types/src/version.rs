//! How versions of the table of publishers are numbered. A gap between two of them reports that changes were lost.

/// When an operator gives up missing intakes, versions *leap* past the next multiple of this. They then outrank any
/// that only those intakes hold.
pub const VERSIONS_IN_A_LEAP: u64 = 1_000_000_000;

/// The version to follow `base` after so many leaps. One that passes over any that were `used` is never the first of a
/// leap, whose gap is no report.
pub fn next_version(base: u64, used: u64, leaps: u64) -> Option<u64> {
    let version = used.max(leaps * VERSIONS_IN_A_LEAP).checked_add(1)?;
    version.checked_add(u64::from(used > base && ends_leap(version)))
}

pub fn ends_leap(version: u64) -> bool {
    version % VERSIONS_IN_A_LEAP == 1
}

pub fn reports_loss(base: u64, version: u64) -> bool {
    version.saturating_sub(base) > 1 && !ends_leap(version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_skip_past_used_versions_reads_as_a_loss() {
        let leap = VERSIONS_IN_A_LEAP;
        for (base, used, leaps, expected) in
            [(4, 4, 0, 5), (4, 4, 1, leap + 1), (4, 6, 0, 7), (4, 6, 1, leap + 2)]
        {
            assert_eq!(next_version(base, used, leaps), Some(expected));
        }
    }
}
