//! An intake whose machine was frozen together with its clock.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::{Duration, SystemTime};

use larkspur_intake::IntakeSettings;
use larkspur_runtime::{Clock, ClockSource, Seams, boot_time};
use larkspur_types::Time;

use crate::fixture::{Fixture, eventually};

struct Dials {
    stops_at_ns: AtomicU64,
    wall_offset_ns: AtomicI64,
}

struct Clocks(Arc<Dials>);

impl ClockSource for Clocks {
    fn at(&self, real: Time) -> Time {
        real.min(Time::from_nanos(self.0.stops_at_ns.load(SeqCst)))
    }

    fn sleep_for(&self, real: Time, deadline: Time) -> Duration {
        deadline - self.at(real)
    }

    fn wall(&self) -> SystemTime {
        SystemTime::now()
    }

    fn wall_offset_ns(&self) -> i64 {
        self.0.wall_offset_ns.load(SeqCst)
    }
}

/// While its clock stands it gets no newer confirmation, just as if it were cut off.
#[test]
fn no_token_is_taken_between_a_sign_of_a_freeze_and_the_next_confirmation() {
    let dials = Arc::new(Dials { stops_at_ns: u64::MAX.into(), wall_offset_ns: 0.into() });
    let seams = Seams { clock: Clock::new(Clocks(Arc::clone(&dials))), ..Seams::default() };
    let intake = Fixture::launch_with(IntakeSettings::default(), 1, false, seams);
    intake.approve();
    // An intake that takes the token looks for the purge.
    let status = || intake.call("GET /v1/purges/none", &[&intake.bearer(0)], "").status;
    eventually("the token is taken", || status() == 404);

    dials.stops_at_ns.store((boot_time() + Duration::from_millis(100)).as_nanos(), SeqCst);
    eventually("the clock stands", || boot_time().as_nanos() > dials.stops_at_ns.load(SeqCst));
    assert_eq!(status(), 404);
    dials.wall_offset_ns.store(60_000_000_000, SeqCst);
    eventually("the token is refused", || status() == 503);

    dials.stops_at_ns.store(u64::MAX, SeqCst);
    eventually("the token is taken again", || status() == 404);
}
