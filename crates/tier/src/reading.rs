//! The number of the rules by which a cache reads URLs and headers.

/// Names the rules that say which keys a copy carries, and whether and for how long it may be stored. Raise it once in any
/// release that changes them. `tests/structure/test_reading_rules.py` fails until then. Releases up to 0.6.0 count as zero.
///
/// A module gives hits only under an agent with the same number. A copy that was stored under another is read again.
pub const READING_RULES: u8 = 1;
