//! Paces each publisher at its own limit, or at its max-min fair share when the intake is oversubscribed.

use std::sync::Arc;
use std::time::Duration;

use larkspur_types::{Time, TokenBucket, water_level};
use rustc_hash::FxHashMap;

use super::Turnstile;
use crate::IntakeLimits;

/// A publisher may run ahead of its rate by a second, but by no more than this: others queue behind a burst.
const MAX_BURST_PURGES: u32 = 20_000;
/// How often the fair share follows demand.
const WINDOW: Duration = Duration::from_millis(100);
/// What a publisher has sent goes on counting as demand, and fades over this time. One window would not do, since it
/// can be far shorter than the pause between large requests.
const DEMAND_FADES_IN: Duration = Duration::from_secs(1);
/// Demand that has faded below this is forgotten.
const LEAST_DEMAND_PER_S: f64 = 100.0;
/// The intake as a whole may run ahead of its allowance by this much. It becomes a queue in the push.
const TOTAL_BURST: Duration = Duration::from_millis(50);
/// Up to this total rate, the intake may burst as far as one publisher may, if the other intakes leave room. So a sender
/// that keeps to the promised rate can still stall and catch up.
const MODEST_PER_S: u32 = 50_000;
const MODEST_BURST: Duration = Duration::from_millis(1000 * MAX_BURST_PURGES as u64 / MODEST_PER_S as u64);

/// A publisher that has sent this share of a second's allowance without a pause is heavy, within these limits. A flood
/// comes to each intake in turn, and gets so much at once from each.
const HEAVY_FROM_ONE_IN: u32 = 16;
const HEAVY_FROM_PURGES: [u32; 2] = [2_000, 10_000];

/// A publisher that sends more requests than this in a window counts as busy.
const QUIET_REQUESTS: u32 = 32;

pub struct RateDecision {
    /// A request that is not admitted is not charged.
    pub admitted: bool,
    /// How long to hold its reply back. A request sent this much later, with none in between, would pass at once.
    pub delay: Duration,
    pub purges_per_s: u32,
    /// Present while the publisher is busy.
    pub turnstile: Option<Turnstile>,
}

#[derive(Default)]
struct RateAccount {
    bucket: TokenBucket,
    /// The purges that the publisher has sent since its bucket was last full.
    purges_unpaused: u64,
    purges_in_window: u64,
    lasting_demand_per_s: f64,
    limit_per_s: u32,
    slowed_in_window: bool,
    requests_in_window: u32,
    turnstile: Option<Turnstile>,
}

impl RateAccount {
    fn delay(&self, now: Time) -> Duration {
        self.bucket.ready_at() - now
    }
}

/// Holds an account only for publishers that have sent lately.
pub struct RateLimiter {
    capacity_per_s: u32,
    total: TokenBucket,
    modest: TokenBucket,
    longest_delay: Duration,
    fair_share_per_s: u32,
    window_began: Time,
    purges_in_window: u64,
    accounts: FxHashMap<Arc<str>, RateAccount>,
}

impl RateLimiter {
    pub fn within(limits: &IntakeLimits) -> Self {
        Self::new(limits.total_purges_per_s, Duration::from_millis(limits.longest_delay_ms.into()))
    }

    pub(super) fn new(capacity_per_s: u32, longest_delay: Duration) -> Self {
        Self {
            capacity_per_s,
            total: TokenBucket::new(capacity_per_s.into(), TOTAL_BURST),
            modest: TokenBucket::new(capacity_per_s.min(MODEST_PER_S).into(), MODEST_BURST),
            longest_delay,
            fair_share_per_s: capacity_per_s,
            window_began: Time::ZERO,
            purges_in_window: 0,
            accounts: FxHashMap::default(),
        }
    }

    /// Follows what the push can carry, and what other intakes leave of that.
    pub fn set_capacity(&mut self, capacity_per_s: u32, spare_per_s: u32) {
        self.capacity_per_s = capacity_per_s;
        self.total.set_rate(capacity_per_s.into(), TOTAL_BURST);
        let modest_per_s = capacity_per_s.min(MODEST_PER_S);
        let burst = MODEST_BURST * spare_per_s.min(modest_per_s) / modest_per_s.max(1);
        self.modest.set_rate(modest_per_s.into(), burst);
    }

    pub fn fair_share_per_s(&self) -> u32 {
        self.fair_share_per_s
    }

    /// Whether a request is admitted depends only on earlier ones. So a batch of any size can pass, and
    /// charging nothing asks for the verdict before a body has been read.
    pub fn charge(&mut self, now: Time, publisher: &str, limit_per_s: u32, purges: usize) -> RateDecision {
        // A crowd that starts all at once must not get a whole window at full rate.
        if now - self.window_began >= WINDOW || self.purges_in_window > u64::from(self.capacity_per_s) / 8 {
            self.reshare(now);
        }
        let account = match self.accounts.get_mut(publisher) {
            Some(account) => account,
            None => self.accounts.entry(publisher.into()).or_default(),
        };
        account.limit_per_s = limit_per_s;
        let purges_per_s = limit_per_s.min(self.fair_share_per_s).max(1);
        let burst =
            Duration::from_secs(1).min(Duration::from_secs(MAX_BURST_PURGES.into()) / limit_per_s.max(1));
        account.bucket.set_rate(purges_per_s.into(), burst);
        let delay = account.delay(now);
        if account.bucket.is_unused(now) {
            account.purges_unpaused = 0;
        }
        // Only heavy publishers are refused while the intake's allowance is overdrawn. A publisher that sends less than
        // its rate in one bunch each second has a full bucket before the next, and so is never heavy.
        // One that has taken a large part of the allowance is heavy before any share has followed.
        let large_part =
            (self.capacity_per_s / HEAVY_FROM_ONE_IN).clamp(HEAVY_FROM_PURGES[0], HEAVY_FROM_PURGES[1]);
        let is_heavy = account.purges_unpaused >= purges_per_s.min(large_part).into();
        let is_modest = self.modest.is_ready(now);
        let must_give_way = !is_modest && !self.total.is_ready(now) && is_heavy;
        account.slowed_in_window |= must_give_way || !delay.is_zero();
        if must_give_way || delay > self.longest_delay {
            let delay = delay.max(self.total.ready_at() - now);
            return RateDecision { admitted: false, delay, purges_per_s, turnstile: None };
        }
        account.bucket.spend(now, purges);
        self.total.spend(now, purges);
        // An overdrawn bucket is charged no more, or a flood's debt would outlast the flood.
        self.modest.spend(now, if is_modest { purges } else { 0 });
        account.purges_unpaused += purges as u64;
        account.purges_in_window += purges as u64;
        self.purges_in_window += purges as u64;
        account.requests_in_window += u32::from(purges > 0);
        if account.requests_in_window > QUIET_REQUESTS {
            account.turnstile.get_or_insert_default();
        }
        RateDecision { admitted: true, delay, purges_per_s, turnstile: account.turnstile.clone() }
    }

    fn reshare(&mut self, now: Time) {
        let elapsed_s = (now - self.window_began).max(Duration::from_millis(1)).as_secs_f64();
        let fade_s = DEMAND_FADES_IN.as_secs_f64();
        let kept = (-(now - self.window_began).as_secs_f64() / fade_s).exp();
        let mut demands = Vec::new();
        self.accounts.retain(|_, account| {
            // What a slowed publisher sent shows only what it was allowed, not what it wants.
            let held_back = account.slowed_in_window || !account.delay(now).is_zero();
            let sent = account.purges_in_window as f64;
            // Only a request ends a window, so what was sent in a long window is old, and fades too.
            account.lasting_demand_per_s = (account.lasting_demand_per_s + sent / fade_s) * kept;
            let sent_per_s = (sent / elapsed_s).max(account.lasting_demand_per_s) as u32;
            demands.push(if held_back { account.limit_per_s } else { sent_per_s.min(account.limit_per_s) });
            (account.purges_in_window, account.slowed_in_window) = (0, false);
            if std::mem::take(&mut account.requests_in_window) <= QUIET_REQUESTS {
                account.turnstile.take_if(|turnstile| !turnstile.is_in_use());
            }
            !account.bucket.is_unused(now)
                || account.turnstile.is_some()
                || account.lasting_demand_per_s >= LEAST_DEMAND_PER_S
        });
        self.fair_share_per_s = water_level(self.capacity_per_s, &mut demands);
        (self.window_began, self.purges_in_window) = (now, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time::from_nanos(1_000_000_000_000);

    fn rates() -> RateLimiter {
        RateLimiter::new(200_000, Duration::from_secs(1))
    }

    fn at_ms(ms: u64) -> Time {
        START + Duration::from_millis(ms)
    }

    #[test]
    fn a_five_minute_incident_at_40_000_a_second_is_never_slowed() {
        let mut rates = rates();
        for ms in 0..300_000 {
            assert_eq!(rates.charge(at_ms(ms), "site", 50_000, 40).delay, Duration::ZERO, "at {ms} ms");
        }
    }

    #[test]
    fn a_flood_is_slowed_then_refused_and_the_retry_time_is_exact() {
        let mut rates = rates();
        let mut charge = |ms, purges| {
            let verdict = rates.charge(at_ms(ms), "flood", 1_000, purges);
            (verdict.admitted, verdict.delay.as_millis())
        };
        assert_eq!(charge(0, 1_500), (true, 0));
        assert_eq!(charge(0, 5_000), (true, 500));
        assert_eq!(charge(0, 1), (false, 5_500));
        assert_eq!(charge(5_499, 0), (true, 1));
        assert_eq!(charge(5_500, 10_000), (true, 0));
    }

    #[test]
    fn many_floods_share_what_12_000_modest_publishers_leave() {
        let mut rates = rates();
        let mut admitted_late = [0_u32; 20];
        for ms in 0..20_000 {
            for modest in ms * 12..(ms + 1) * 12 {
                let name = format!("modest-{}", modest % 12_000);
                assert_eq!(rates.charge(at_ms(ms), &name, 50_000, 1).delay, Duration::ZERO);
            }
            assert_eq!(rates.charge(at_ms(ms), "busy", 50_000, 5).delay, Duration::ZERO);
            for (flood, admitted) in admitted_late.iter_mut().enumerate() {
                // The hardest flood tries twenty times as much as the mildest.
                let purges = 50 * (flood + 1);
                let verdict = rates.charge(at_ms(ms), &format!("flood-{flood}"), 50_000, purges);
                if ms >= 10_000 && verdict.admitted {
                    *admitted += purges as u32;
                }
            }
        }
        let fair_per_s = (200_000 - 12_000 - 5_000) / 20;
        for admitted in admitted_late {
            assert!((admitted / 10).abs_diff(fair_per_s) < fair_per_s / 20, "{admitted_late:?}");
        }
    }

    #[test]
    fn full_requests_at_a_steady_pace_keep_to_the_total() {
        for publishers in [10, 50] {
            let (mut rates, mut admitted_late) = (RateLimiter::new(100_000, Duration::from_secs(1)), 0);
            for turn in 0..90 * publishers {
                let (ms, name) = (turn * 333 / publishers, (turn % publishers).to_string());
                let is_admitted = rates.charge(at_ms(ms), &name, 50_000, 10_000).admitted;
                admitted_late += if is_admitted && ms >= 10_000 { 10_000 } else { 0 };
            }
            assert!((85_000..=115_000).contains(&(admitted_late / 20)), "{publishers}: {admitted_late}");
        }
    }

    #[test]
    fn while_the_allowance_is_overdrawn_only_heavy_publishers_are_refused() {
        let mut rates = rates();
        let mut admits = |ms, publisher, purges| rates.charge(at_ms(ms), publisher, 20_000, purges).admitted;
        assert!(admits(0, "heavy", 10_000) && admits(0, "heavy", 10_001));
        assert!(!admits(0, "heavy", 1));
        assert!(admits(0, "light", 100) && admits(0, "light", 100));
        assert!(admits(51, "heavy", 1));
    }

    /// What one publisher is told, and when, if it sends so many requests at once each second while forty flood.
    fn bunches_in_a_flood(requests: usize, purges: usize) -> Vec<(u64, RateDecision)> {
        let (mut rates, mut verdicts) = (RateLimiter::new(50_000, Duration::from_secs(1)), Vec::new());
        for ms in (0..20_000).step_by(25) {
            rates.charge(at_ms(ms), &format!("flood-{}", ms / 25 % 40), 50_000, 10_000);
            for _ in (0..requests).filter(|_| ms % 1_000 == 0) {
                verdicts.push((ms, rates.charge(at_ms(ms), "light", 50_000, purges)));
            }
        }
        verdicts
    }

    #[test]
    fn a_publisher_below_a_small_share_may_send_its_requests_together() {
        for (ms, verdict) in bunches_in_a_flood(2, 256) {
            assert!(verdict.admitted && verdict.delay.is_zero(), "it was held back at {ms} ms");
        }
    }

    #[test]
    fn a_publisher_that_sends_most_of_its_share_in_one_bunch_is_not_refused_in_a_flood() {
        for (ms, verdict) in bunches_in_a_flood(10, 100) {
            assert!(verdict.purges_per_s > 1_000, "its share is {}", verdict.purges_per_s);
            assert!(verdict.admitted, "a publisher below its share was refused at {ms} ms");
        }
    }

    #[test]
    fn bunches_within_the_promised_rate_pass_at_the_least_allowance() {
        let mut rates = rates();
        rates.set_capacity(50_000, 50_000);
        // 40,000 a second, from a sender that stalls for 0.4 s at a time.
        for ms in (0..20_000).step_by(400) {
            assert!((0..16).all(|_| rates.charge(at_ms(ms), "site", 50_000, 1_000).admitted), "at {ms} ms");
        }
    }

    #[test]
    fn a_flood_that_other_intakes_have_refused_gets_no_large_bunch_here() {
        let bunch = |spare_per_s| {
            let mut rates = rates();
            rates.set_capacity(40_000, spare_per_s);
            let offers = (0..50).flat_map(|ms| ["a", "b", "c"].map(|flood| (ms, flood)));
            250 * offers.filter(|&(ms, flood)| rates.charge(at_ms(ms), flood, 50_000, 250).admitted).count()
        };
        let bunches = [0, 40_000].map(bunch);
        assert!(bunches[0] <= 10_000 && bunches[1] >= 16_000, "{bunches:?}");
    }

    #[test]
    fn a_lower_capacity_holds_at_once() {
        let mut rates = rates();
        let mut admitted = |seconds: std::ops::Range<u64>, capacity| {
            rates.set_capacity(capacity, capacity);
            let offers = (seconds.start * 1_000..seconds.end * 1_000)
                .flat_map(|ms| ["a", "b", "c"].map(|it| (ms, it)));
            offers.filter(|&(ms, flood)| rates.charge(at_ms(ms), flood, 50_000, 250).admitted).count() * 250
        };
        admitted(0..6, 200_000);
        assert!((140_000..160_000).contains(&admitted(6..7, 200_000)));
        assert!((27_000..36_000).contains(&admitted(7..8, 30_000)));
    }

    #[test]
    fn only_a_busy_publisher_has_a_turnstile() {
        let mut rates = rates();
        let mut has_one = |ms, publisher| rates.charge(at_ms(ms), publisher, 50_000, 1).turnstile.is_some();
        assert!((0..QUIET_REQUESTS).all(|_| !has_one(0, "busy")));
        assert!(has_one(0, "busy") && has_one(100, "busy") && !has_one(100, "other"));
        assert!(!has_one(200, "busy"));
    }

    #[test]
    fn quiet_publishers_are_forgotten_and_the_share_recovers() {
        let mut rates = rates();
        for publisher in 0..1_000 {
            rates.charge(START, &publisher.to_string(), 50_000, 1_000);
        }
        assert!(rates.fair_share_per_s() < 50_000);
        rates.charge(at_ms(60_000), "last", 50_000, 1);
        assert_eq!((rates.accounts.len(), rates.fair_share_per_s()), (1, 200_000));
    }
}
