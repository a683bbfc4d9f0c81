//! How versions of the table of publishers are numbered. A gap between two of them reports that changes were lost.

/// When an operator gives up missing intakes, versions *jump* past the next multiple of this. They then outrank any
/// that only those intakes hold.
pub const VERSIONS_IN_A_JUMP: u64 = 1_000_000_000;

/// A skip lands on a multiple of this if it passes only versions of a table that a restore replaced.
const ROUND: u64 = 1000;

/// The version to follow `base` after so many jumps. If it passes over any that were `used`, it [reports their
/// loss](reports_own_loss).
pub fn next_version(base: u64, used: u64, jumps: u64) -> Option<u64> {
    let least = used.max(jumps * VERSIONS_IN_A_JUMP).checked_add(1)?;
    (least..=u64::MAX).find(|&version| used <= base || reports_own_loss(base, version))
}

/// The version to follow `base` when nothing of this table is lost, but a server has had one that a restore `replaced`.
pub fn version_past_replaced(base: u64, replaced: u64, jumps: u64) -> Option<u64> {
    let passed = replaced.max(base.checked_add(1)?).max(jumps * VERSIONS_IN_A_JUMP);
    passed.checked_add(1)?.checked_next_multiple_of(ROUND)
}

/// The highest number that a table with this version can reach without a jump. It stands for changes that may be lost,
/// when nobody knows how many there were.
pub fn last_before_jump(version: u64) -> u64 {
    version.div_ceil(VERSIONS_IN_A_JUMP).saturating_mul(VERSIONS_IN_A_JUMP)
}

pub fn is_last_before_jump(version: u64) -> bool {
    version > 0 && version.is_multiple_of(VERSIONS_IN_A_JUMP)
}

pub fn ends_jump(version: u64) -> bool {
    version % VERSIONS_IN_A_JUMP == 1
}

/// Whether changes were lost, either this table's or those of one that it replaced.
pub fn reports_loss(base: u64, version: u64) -> bool {
    version.saturating_sub(base) > 1 && !ends_jump(version)
}

pub fn reports_own_loss(base: u64, version: u64) -> bool {
    reports_loss(base, version) && !version.is_multiple_of(ROUND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_skip_past_used_versions_reads_as_a_loss() {
        let jump = VERSIONS_IN_A_JUMP;
        for (base, used, jumps, expected) in
            [(4, 4, 0, 5), (4, 4, 1, jump + 1), (4, 6, 0, 7), (4, 6, 1, jump + 2), (4, 999, 0, 1001)]
        {
            assert_eq!(next_version(base, used, jumps), Some(expected));
        }
    }

    #[test]
    fn a_skip_past_a_replaced_table_never_reads_as_this_ones_loss() {
        for (base, replaced, jumps) in [(1, 5, 0), (7, 5, 0), (999, 5, 0), (1, 1000, 0), (4, 6, 1)] {
            let version = version_past_replaced(base, replaced, jumps).unwrap();
            assert!(version > replaced.max(jumps * VERSIONS_IN_A_JUMP));
            assert!(reports_loss(base, version) && !reports_own_loss(base, version));
        }
    }
}
