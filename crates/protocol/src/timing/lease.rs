//! Leases and receipts.

use std::time::Duration;

use larkspur_types::{LEAST_STALENESS_BOUND, STALENESS_BOUND, lease_term};

use super::units::{fits, ms, secs};

// ---- Leases ----

/// A grantor whose confirmation is older than this is passed over for one with a fresher one.
pub(crate) const CONFIRMATION_FRESH_FOR: Duration = ms(2500);
/// An intake with an older confirmation says that it lags, and its heads turn to another. So do those that have had
/// no answer for the shorter time.
pub(crate) const GRANTOR_LAGS_AFTER: Duration = ms(500);
pub(crate) const GRANTOR_OVERDUE_AFTER: Duration = ms(200);
pub(crate) const SPARE_GRANTOR_INTERVAL: Duration = ms(200);
/// A head keeps its grantor unless another is nearer by this much.
pub(crate) const GRANTOR_HYSTERESIS: Duration = ms(20);
pub(crate) const FORMER_GRANTOR_INTERVAL: Duration = ms(100);
pub(crate) const FORMER_GRANTOR_KEPT_FOR: Duration = STALENESS_BOUND.saturating_add(FORMER_GRANTOR_INTERVAL);
/// A new edge that has had no grant for this long keeps its copies, and reads the purges since its first word.
pub(crate) const START_SETTLES_AFTER: Duration = ms(1000);
/// A restarted edge drops its bookmark when the goals that it is given have fallen short of it for this long.
pub(crate) const BOOKMARK_DOUBTED_FOR: Duration = secs(5);
/// A head that restarts before its members miss it spends this long trying to get the frames that they lack.
pub(crate) const HEAD_RESTART_GRACE: Duration = ms(800);
/// A version that an intake cannot get for this long makes way for a newer demand, in case it was lost.
pub(crate) const TOKEN_DEMAND_KEPT_FOR: Duration = secs(2);
/// Readings of a peer's clock that answer asks closer together than this are not all remembered.
pub(crate) const PEER_CLOCK_RESOLUTION: Duration = ms(15);
/// Two clocks disagree once they differ by this, plus a thousandth of the time that has passed.
pub(crate) const PEER_CLOCK_TOLERANCE: Duration = ms(10);
/// How long a comparison of two clocks runs before it starts afresh, and how long a disagreement is shown.
pub(crate) const PEER_CLOCK_COMPARISON: Duration = secs(60);
/// A grantor's clock is watched for this long at a time to see whether it has stopped. One that has is then
/// taken for silent until it moves again, or for the longer time if it is asked no more.
pub(crate) const PEER_CLOCK_WATCH: Duration = ms(200);
pub(crate) const STOPPED_PEER_IGNORED_FOR: Duration = secs(10);

// The shortest lease outlasts a change of grantor, with as long again for the way down to the members.
fits!(GRANTOR_LAGS_AFTER.saturating_mul(2), SPARE_GRANTOR_INTERVAL => lease_term(LEAST_STALENESS_BOUND));

// ---- Receipts' counts ----

/// How often a head sends its city's counts, and an intake shares those that it was sent.
pub(crate) const CITY_ROW_INTERVAL: Duration = ms(200);
/// Counts this old no longer speak for the present.
pub(crate) const CITY_SILENT_AFTER: Duration = secs(2);
pub(crate) const CITY_FORGOTTEN_AFTER: Duration = secs(3600);
pub(crate) const MEMBER_FORGOTTEN_AFTER: Duration = secs(600);

fits!(CITY_ROW_INTERVAL.saturating_mul(5) => CITY_SILENT_AFTER);
