//! The clock that every process on this machine shares.

use std::time::Duration;

use larkspur_runtime::boot_time;
use larkspur_types::Time;

const SHORT_WAIT: Duration = Duration::from_millis(10);

pub fn now_us() -> i64 {
    to_us(boot_time())
}

pub fn to_us(time: Time) -> i64 {
    (time.as_nanos() / 1000) as i64
}

pub fn from_us(micros: i64) -> Time {
    Time::ZERO + Duration::from_micros(micros.max(0) as u64)
}

/// Returns at once for a time that has passed, where the timer would wait for its next millisecond.
pub async fn sleep_until(time: Time) {
    while let wait = time - boot_time()
        && !wait.is_zero()
    {
        // NTP may slew the timer by 10%, and not this clock. So a long wait stops short and looks again.
        tokio::time::sleep(if wait > SHORT_WAIT { wait * 7 / 8 } else { wait }).await;
    }
}
