//! Inside a city. Threads on busy machines stall for up to 200 ms, so no verdict comes sooner than that.

use std::time::Duration;

use super::units::{Cadence, fits, ms, secs};

/// How a member asks its head and its parents.
pub const ASK_IN_CITY: Cadence = Cadence { interval: ms(250), retry: ms(60) };
/// Beyond the first squad, a member waits this long for each of the city's servers before it asks the head again. So
/// they ask 250 times a second in all, until the wait reaches its limit.
pub const HEAD_ASKED_PER_MEMBER: Duration = ms(4);
pub const HEAD_ASKED_WITHIN: Duration = secs(8);
/// The second feeder gives the head a whole second, since the city is fed meanwhile.
pub const ASK_AS_FEEDER: Cadence = Cadence { interval: ms(100), retry: ms(100) };
/// Those further down the line of succession act only when no feeder is left, and then every moment counts.
pub const ASK_AS_STANDBY: Cadence = Cadence { interval: ms(100), retry: ms(20) };
/// A head drops a member, and a parent its child, that has not asked for this long.
pub const MEMBER_SILENT_AFTER: Duration = secs(1);
/// A server's lag is an average over about this long, which holds several stalls of a busy machine.
pub const LAG_AVERAGED_OVER: Duration = secs(8);
/// A server is unfit to feed others when it lags by this much more than thrice what the best third of its city's machines do.
pub const LAG_ALLOWANCE: Duration = ms(4);
/// A server that lags more than the first relieves nobody, and one that lags more than the second is unfit in any city.
pub const LAG_LIMITS: [Duration; 2] = [ms(20), ms(60)];
/// One who has taken a duty over is not found unfit for lagging within this time.
pub const SUCCESSOR_KEPT_FOR: Duration = secs(60);
/// A node that is stopping waits no longer for others to do without it.
pub const HAND_OVER_TIMEOUT: Duration = secs(2);
/// What is assumed of a member whose round trip is not measured.
pub const MEMBER_ROUND_TRIP: Duration = ms(1);

fits!(ASK_IN_CITY.interval, ASK_IN_CITY.retry.saturating_mul(10) => MEMBER_SILENT_AFTER);
fits!(ASK_IN_CITY.interval, MEMBER_SILENT_AFTER => HAND_OVER_TIMEOUT);
