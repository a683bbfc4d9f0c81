//! Servers that are gone for good. An intake that missed that still lists them, so the others remember it until all
//! have had time to ask. This keeps them off lists, and ends no wait.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_base::timing::RETIREMENT_KEPT_FOR;
use larkspur_credentials::ServerId;
use larkspur_types::Time;

/// While an intake stays away. Past that, the oldest are dropped.
const MOST_KEPT: usize = 20_000;

/// Each server with how long ago it was retired, for an intake's next process.
pub type KeptRetirements = Vec<(ServerId, Duration)>;

#[derive(Default)]
pub(crate) struct Retirements {
    /// When this process learned of each, and how old it was then.
    servers: BTreeMap<ServerId, (Time, Duration)>,
    /// When an intake was last out of touch.
    incomplete_at: Time,
}

impl Retirements {
    /// Returns whether that is news.
    pub(super) fn add(&mut self, now: Time, server: ServerId, ago: Duration) -> bool {
        !self.contains(server) && self.servers.insert(server, (now, ago)).is_none()
    }

    /// That server is heard again.
    pub(super) fn undo(&mut self, server: ServerId) {
        self.servers.remove(&server);
    }

    pub fn contains(&self, server: ServerId) -> bool {
        self.servers.contains_key(&server)
    }

    pub fn age(&self, now: Time, server: ServerId) -> Option<Duration> {
        self.servers.get(&server).map(|&(learned, age)| age.saturating_add(now - learned))
    }

    pub fn kept(&self, now: Time) -> KeptRetirements {
        self.since(now, ServerId(0)).collect()
    }

    /// Those from this ID on, in order.
    pub fn since(&self, now: Time, from: ServerId) -> impl Iterator<Item = (ServerId, Duration)> {
        self.servers.range(from..).filter_map(move |(&server, _)| Some((server, self.age(now, server)?)))
    }

    pub fn review(&mut self, now: Time, hears_every_intake: bool) {
        if !hears_every_intake {
            self.incomplete_at = now;
        }
        self.servers.retain(|_, (learned, _)| now - (*learned).max(self.incomplete_at) < RETIREMENT_KEPT_FOR);
        if self.servers.len() > MOST_KEPT {
            let mut by_age = self.kept(now);
            by_age.select_nth_unstable_by_key(MOST_KEPT, |&(_, age)| age);
            by_age[MOST_KEPT..].iter().for_each(|&(server, _)| self.undo(server));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_is_kept_until_every_intake_has_long_been_in_touch_or_its_room_is_needed() {
        let (mut all, after) = (Retirements::default(), |periods| Time::ZERO + RETIREMENT_KEPT_FOR * periods);
        (0..=MOST_KEPT as u64).for_each(|it| _ = all.add(after(0), ServerId(it), Duration::from_secs(it)));
        all.review(after(5), false);
        all.review(after(6) - Duration::from_secs(1), true);
        assert_eq!(all.kept(after(6)).len(), MOST_KEPT);
        assert!(!all.contains(ServerId(MOST_KEPT as u64)));
        all.review(after(6), true);
        assert!(all.kept(after(6)).is_empty());
    }
}
