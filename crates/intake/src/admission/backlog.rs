//! Refuses the publishers that send the most bytes, while records or frames wait for the intake's links.
//!
//! A rate cannot do that, since what a key takes of a link depends on its length, on how it compresses, and on retries.

use std::time::Duration;

use larkspur_history::witness::WitnessSender;
use larkspur_protocol::Intake;
use larkspur_types::{Purge, Time};
use rustc_hash::FxHashMap;

/// Everyone's records may wait this long.
const RECORDS_WAIT: Duration = Duration::from_millis(200);
/// Frames wait only on thin links, where one request can take about this long.
const FRAMES_WAIT: Duration = Duration::from_secs(1);
/// What a record takes besides its keys.
const RECORD_BYTES: usize = 48;
/// A publisher that sends less than this in a second is never refused. That is about 150 single URLs.
const LIGHT_BYTES: f32 = 16_384.0;
/// What a publisher has sent fades over a second, in steps of this.
const FADING_STEP: Duration = Duration::from_millis(100);
const FORGOTTEN_BYTES: f32 = LIGHT_BYTES / 16.0;

/// How long the links need for what waits, as a multiple of what is allowed.
#[derive(Clone, Copy, Default)]
pub struct Backlog(pub(super) f32);

impl Backlog {
    pub fn of(intake: &Intake, records: &WitnessSender) -> Self {
        let frames = intake.frames_backlog().div_duration_f32(FRAMES_WAIT);
        Self(records.backlog().div_duration_f32(RECORDS_WAIT).max(frames))
    }
}

/// The bytes that each publisher has lately had admitted.
#[derive(Default)]
pub struct BacklogShares {
    accounts: FxHashMap<Box<str>, f32>,
    heaviest: f32,
    faded: Time,
}

impl BacklogShares {
    /// Once the backlog is too long the heaviest publisher is refused, and lighter ones too as it grows.
    pub fn admit(
        &mut self,
        now: Time,
        backlog: Backlog,
        account: &str,
        purges: usize,
        text_bytes: usize,
    ) -> bool {
        if now - self.faded >= FADING_STEP {
            let kept = (-(now - self.faded).as_secs_f32()).exp();
            self.accounts.retain(|_, bytes| {
                *bytes *= kept;
                *bytes >= FORGOTTEN_BYTES
            });
            (self.heaviest, self.faded) = (self.heaviest * kept, now);
        }
        let lately = match self.accounts.get_mut(account) {
            Some(lately) => lately,
            None => self.accounts.entry(account.into()).or_default(),
        };
        let with_this = *lately + (RECORD_BYTES + text_bytes + purges * Purge::BYTES) as f32;
        if backlog.0 > 1.0 && with_this > LIGHT_BYTES.max(self.heaviest / backlog.0.powi(2)) {
            return false;
        }
        (*lately, self.heaviest) = (with_this, self.heaviest.max(with_this));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each publisher offers 50 URLs of 300 bytes every so many milliseconds, to a link that carries 1,000 such requests a
    /// second. Returns how many of each one's are admitted in a second, and the longest backlog.
    fn share(every_ms: &[u32]) -> (Vec<u32>, Duration) {
        let (mut shares, mut admitted) = (BacklogShares::default(), vec![0; every_ms.len()]);
        let (mut sent_by, mut longest) = (Time::ZERO, Duration::ZERO);
        for ms in 0..20_000 {
            let now = Time::ZERO + Duration::from_millis(ms.into());
            for (publisher, _) in
                every_ms.iter().enumerate().filter(|&(it, every)| (ms + it as u32).is_multiple_of(*every))
            {
                let backlog = Backlog((sent_by - now).div_duration_f32(RECORDS_WAIT));
                if shares.admit(now, backlog, &publisher.to_string(), 50, 15_000) {
                    sent_by = sent_by.max(now) + Duration::from_millis(1);
                    admitted[publisher] += u32::from(ms >= 10_000);
                }
            }
            longest = longest.max(sent_by - now);
        }
        (admitted.into_iter().map(|it| it / 10).collect(), longest)
    }

    #[test]
    fn the_heaviest_share_what_lighter_publishers_leave_of_a_full_link() {
        let (admitted, longest) = share(&[1, 1, 2, 10, 1000]);
        assert!(admitted[..3].iter().all(|it| (270..325).contains(it)), "{admitted:?}");
        assert_eq!(admitted[3..], [100, 1]);
        assert!(longest < 2 * RECORDS_WAIT, "{longest:?}");
    }

    #[test]
    fn a_crowd_keeps_the_link_full_and_the_backlog_short_though_one_publisher_is_far_heavier() {
        let (admitted, longest) = share(&[vec![1], vec![100; 200]].concat());
        assert!(admitted.iter().sum::<u32>() > 800 && longest < 4 * RECORDS_WAIT, "{admitted:?} {longest:?}");
    }

    #[test]
    fn a_light_publisher_is_never_refused_and_nobody_is_once_the_backlog_is_short() {
        let mut shares = BacklogShares::default();
        let mut admit =
            |backlog, account, bytes| shares.admit(Time::ZERO, Backlog(backlog), account, 1, bytes);
        assert!(admit(0.0, "heavy", 1 << 20) && !admit(1.1, "heavy", 100));
        assert!((0..100).all(|_| admit(1000.0, "light", 100)));
        assert!(admit(1.0, "heavy", 1 << 20));
    }
}
