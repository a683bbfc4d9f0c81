//! When each packet key is used. The nodes are never of one mind at once, so a key is accepted before it seals, and
//! for a while after the next one has begun to.

use std::time::Duration;

use larkspur_credentials::Secret;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Time for every edge to learn of a revocation and fetch the new key, with several tries.
const NOTICE: Duration = Duration::from_secs(3);
/// Covers the nodes that were told last, and datagrams on their way.
const OVERLAP: Duration = Duration::from_secs(2);
/// So many fit the smallest datagram.
const MAX_NOTICES: usize = 10;

const _: () = assert!(
    NOTICE.as_millis() + OVERLAP.as_millis()
        < larkspur_types::lease_wait(larkspur_types::STALENESS_BOUND).as_millis(),
    "`node revoke` waits out a lease, and by then the old key must be gone"
);

/// A key, and how soon it seals.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Notice {
    key: Secret,
    seals_in: Duration,
}

impl Notice {
    /// Of a key that nobody uses yet.
    pub fn early(key: Secret) -> Self {
        Self { key, seals_in: NOTICE }
    }

    pub fn immediate(key: Secret) -> Self {
        Self { key, seals_in: Duration::ZERO }
    }
}

struct ScheduledKey {
    key: Secret,
    seals_from: Instant,
}

/// The keys that are accepted, oldest first. There is always one that seals.
pub struct KeySchedule(Vec<ScheduledKey>);

impl KeySchedule {
    pub fn new(now: Instant, key: Secret) -> Self {
        Self(vec![ScheduledKey { key, seals_from: now }])
    }

    /// Adds the notices that come after its own newest key, or all of them if that is not among them.
    pub fn extend(&mut self, now: Instant, notices: &[Notice]) {
        let newest = self.newest();
        let known = notices.iter().rposition(|notice| notice.key == newest).map_or(0, |place| place + 1);
        for notice in &notices[known..] {
            self.0.push(ScheduledKey { key: notice.key, seals_from: now + notice.seals_in.min(NOTICE) });
        }
    }

    /// Takes an intake's [`Self::notices`]. If it has dropped every key that this node has, so have all the others, and
    /// only a revoked edge still uses one.
    pub fn follow(&mut self, now: Instant, notices: &[Notice]) {
        let is_accepted = |turn: &ScheduledKey| notices.iter().any(|notice| notice.key == turn.key);
        if let Some(first) = notices.first().filter(|_| !self.0.iter().any(is_accepted)) {
            *self = Self::new(now, first.key);
        }
        self.extend(now, notices);
    }

    pub fn newest(&self) -> Secret {
        self.0.last().expect("one key seals").key
    }

    fn sealing(&self, now: Instant) -> usize {
        self.0.iter().rposition(|turn| turn.seals_from <= now).unwrap_or(0)
    }

    fn oldest_accepted(&self, now: Instant) -> usize {
        self.0.iter().rposition(|turn| turn.seals_from + OVERLAP <= now).unwrap_or(0)
    }

    /// Tells another node of the keys that are accepted.
    pub fn notices(&self, now: Instant) -> Vec<Notice> {
        let first = self.oldest_accepted(now).max(self.0.len().saturating_sub(MAX_NOTICES));
        self.0[first..].iter().map(|turn| Notice { key: turn.key, seals_in: turn.seals_from - now }).collect()
    }

    /// The key that seals, and then the other accepted ones, nearest first.
    pub fn keys(&mut self, now: Instant) -> Vec<Secret> {
        self.0.drain(..self.oldest_accepted(now));
        let sealing = self.sealing(now);
        let mut places = Vec::from_iter(0..self.0.len());
        places.sort_by_key(|place| place.abs_diff(sealing));
        places.into_iter().map(|place| self.0[place].key).collect()
    }

    /// When [`Self::keys`] next changes by itself.
    pub fn next_change(&self, now: Instant) -> Option<Instant> {
        let changes = self.0[1..].iter().flat_map(|turn| [turn.seals_from, turn.seals_from + OVERLAP]);
        changes.filter(|&at| at > now).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [Secret; 3] = [[0; 32], [1; 32], [2; 32]];

    #[test]
    fn nodes_that_are_told_at_different_times_always_hear_each_other_and_drop_the_old_keys() {
        for told_after_ms in [0, 400, 1400, 2900] {
            let start = Instant::now();
            let (mut intake, mut edge) = (KeySchedule::new(start, KEYS[0]), KeySchedule::new(start, KEYS[0]));
            for ms in (0..7000).step_by(50) {
                let now = start + Duration::from_millis(ms);
                match ms {
                    0 => intake.extend(now, &[Notice::early(KEYS[1])]),
                    1000 => intake.extend(now, &[Notice::early(KEYS[2])]),
                    _ => {}
                }
                if ms == told_after_ms || ms == told_after_ms + 1000 {
                    edge.follow(now, &intake.notices(now));
                }
                let (theirs, ours) = (intake.keys(now), edge.keys(now));
                assert!(theirs.contains(&ours[0]) && ours.contains(&theirs[0]), "{told_after_ms}: at {ms}");
                assert!(ms < 6000 || (theirs == [KEYS[2]] && ours == [KEYS[2]]));
            }
        }
    }

    #[test]
    fn a_node_that_is_told_late_keeps_its_old_key_only_if_the_intake_still_does() {
        let start = Instant::now();
        let mut intake = KeySchedule::new(start, KEYS[0]);
        intake.extend(start, &[Notice::early(KEYS[1])]);
        let keys_if_told = |now| {
            let mut edge = KeySchedule::new(now, KEYS[0]);
            edge.follow(now, &intake.notices(now));
            edge.keys(now)
        };
        assert_eq!(keys_if_told(start + NOTICE), [KEYS[1], KEYS[0]]);
        assert_eq!(keys_if_told(start + NOTICE + OVERLAP), [KEYS[1]]);
    }

    #[test]
    fn it_names_each_time_at_which_the_keys_change() {
        let start = Instant::now();
        let mut schedule = KeySchedule::new(start, KEYS[0]);
        schedule.extend(start, &[Notice::early(KEYS[1])]);
        assert_eq!(schedule.keys(start), [KEYS[0], KEYS[1]]);
        let switch = schedule.next_change(start).unwrap();
        assert_eq!(schedule.keys(switch), [KEYS[1], KEYS[0]]);
        let end = schedule.next_change(switch).unwrap();
        assert_eq!(schedule.keys(end), [KEYS[1]]);
        assert_eq!(schedule.next_change(end), None);
    }
}
