//! The short forms of an ask and a grant, in which nearly all travel.
//!
//! They leave out what a whole squad has in common, and what the intake knows from a full ask. The MAC still covers
//! all of that. So a wrong guess at what was left out fails like a forgery, and a courier can no more alter a short
//! message than a full one.

use std::time::Duration;

use larkspur_credentials::{ShortKey, ShortMac, Subject};
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

use crate::exchange::Nonce;

/// Stands for a process of a server. Two may share one, and then only their keys tell them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Alias(#[serde(with = "postcard::fixint::le")] u32);

impl Alias {
    pub fn of(incarnation: u64) -> Self {
        Self(fastrand::Rng::with_seed(incarnation).u32(..))
    }
}

const NANOS_IN_MILLI: u64 = 1_000_000;

/// The last 16 bits of a clock's milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShortTime(#[serde(with = "postcard::fixint::le")] u16);

impl ShortTime {
    pub fn of(time: Time) -> Self {
        Self((time.as_nanos() / NANOS_IN_MILLI) as u16)
    }

    /// The whole millisecond that it stands for, if that is within half a minute of `known`.
    pub fn near(self, known: Time) -> Time {
        let lead_ms = self.0.wrapping_sub(Self::of(known).0).cast_signed();
        let millis = (known.as_nanos() / NANOS_IN_MILLI).saturating_add_signed(lead_ms.into());
        Time::from_nanos(millis.saturating_mul(NANOS_IN_MILLI))
    }
}

/// A server's word that it had reached a [`AppliedMark`](super::vouch::AppliedMark) at a time on its clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShortAsk {
    pub alias: Alias,
    /// It is rounded down, and an earlier date only shortens a lease.
    pub sent: ShortTime,
    /// By how many versions its table is ahead of the courier's.
    pub table_lead: i8,
    mac: ShortMac,
}

impl ShortAsk {
    pub fn new(subject: &Subject, nonce: Nonce, table_lead: i8, key: &ShortKey) -> Self {
        let sent = ShortTime::of(nonce.sent);
        let numbers = [nonce.incarnation, sent.near(nonce.sent).as_nanos(), table_lead as u64];
        Self { alias: Alias::of(nonce.incarnation), sent, table_lead, mac: key.mac(subject, numbers) }
    }

    pub fn is_authentic(&self, subject: &Subject, nonce: Nonce, key: &ShortKey) -> bool {
        key.accepted().any(|key| Self::new(subject, nonce, self.table_lead, &key).mac == self.mac)
    }
}

/// The answer to a short ask.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShortGrant {
    pub alias: Alias,
    pub answers: ShortTime,
    /// How long before that ask the lease is dated, rounded up. Zero grants no lease.
    age_ms: u32,
    mac: ShortMac,
}

impl ShortGrant {
    pub fn new(subject: &Subject, answers: Nonce, date: Option<Time>, key: &ShortKey) -> Self {
        let age_ms = |date: Time| (answers.sent - date).as_nanos().div_ceil(NANOS_IN_MILLI.into()).max(1);
        let age_ms = date.and_then(|date| age_ms(date).try_into().ok()).unwrap_or(0);
        Self {
            alias: Alias::of(answers.incarnation),
            answers: ShortTime::of(answers.sent),
            age_ms,
            mac: Self::mac(subject, answers, age_ms, key),
        }
    }

    fn mac(subject: &Subject, answers: Nonce, age_ms: u32, key: &ShortKey) -> ShortMac {
        key.mac(subject, [answers.incarnation, answers.sent.as_nanos(), age_ms.into()])
    }

    pub fn is_authentic(&self, subject: &Subject, answers: Nonce, key: &ShortKey) -> bool {
        key.accepted().any(|key| Self::mac(subject, answers, self.age_ms, &key) == self.mac)
    }

    /// The lease's, if the ask that it answers was sent at `asked`.
    pub fn date(&self, asked: Time) -> Option<Time> {
        (self.age_ms > 0).then(|| asked - Duration::from_millis(self.age_ms.into()))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_credentials::MacKey;
    use proptest::prelude::*;

    use super::*;

    fn key(server: u8) -> ShortKey {
        ShortKey::of(&MacKey::new(&[server; 32]))
    }

    proptest! {
        #[test]
        fn a_time_comes_back_rounded_down_from_within_half_a_minute(
            nanos in 40_000_000_000..1u64 << 62,
            error in -30_000_000_000..30_000_000_000i64,
        ) {
            let known = Time::from_nanos(nanos.saturating_add_signed(error));
            let back = ShortTime::of(Time::from_nanos(nanos)).near(known);
            prop_assert_eq!(back.as_nanos(), nanos - nanos % NANOS_IN_MILLI);
        }

        #[test]
        fn a_short_grant_is_never_dated_later_than_the_intake_meant(asked in 0..1u64 << 53, date in 0..1u64 << 53) {
            let (sent, date) = (Time::from_nanos(asked), Time::from_nanos(date));
            let grant = ShortGrant::new(&Subject::new("", &0), Nonce { incarnation: 1, sent }, Some(date), &key(1));
            prop_assert!(grant.date(sent) <= Some(date));
        }
    }

    #[test]
    fn what_is_left_out_is_still_covered() {
        let (subject, other) = (Subject::new("", &1), Subject::new("", &2));
        let nonce = Nonce { incarnation: 7, sent: Time::from_nanos(5 * NANOS_IN_MILLI) };
        let ask = ShortAsk::new(&subject, nonce, 0, &key(1));
        let grant = ShortGrant::new(&subject, nonce, Some(Time::ZERO), &key(1));
        let a_wrap_later = Nonce { sent: nonce.sent + Duration::from_millis(1 << 16), ..nonce };
        for (subject, nonce, server, is_true) in [
            (subject, nonce, 1, true),
            (other, nonce, 1, false),
            (subject, a_wrap_later, 1, false),
            (subject, Nonce { incarnation: 8, ..nonce }, 1, false),
            (subject, nonce, 2, false),
        ] {
            assert_eq!(ask.is_authentic(&subject, nonce, &key(server)), is_true);
            assert_eq!(grant.is_authentic(&subject, nonce, &key(server)), is_true);
        }
        assert!(!ShortAsk { table_lead: 1, ..ask }.is_authentic(&subject, nonce, &key(1)));
        assert!(!ShortGrant { age_ms: 1, ..grant }.is_authentic(&subject, nonce, &key(1)));
    }
}
