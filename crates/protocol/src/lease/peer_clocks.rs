//! Orders a peer's clock readings against local events, so that no wait rests on one clock's rate.
//!
//! An answer carries a reading of the peer's clock, which was made after the ask was sent. So whatever
//! happened at the peer at a later reading happened after that ask, however fast or slow either clock runs.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::{STALENESS_BOUND, Time};

use crate::position::MAX_INTAKES;
use crate::status::ClockDisagreement;
use crate::timing::{
    PEER_CLOCK_COMPARISON, PEER_CLOCK_RESOLUTION, PEER_CLOCK_TOLERANCE, PEER_CLOCK_VERDICT_KEPT_FOR,
    PEER_CLOCK_WATCH,
};
use crate::wire::Nonce;

const MAX_SAMPLES: usize = 1024;
/// Beyond this the peer that has been silent for longest is forgotten.
const MAX_PEERS: usize = MAX_INTAKES + 3;

#[derive(Clone, Copy)]
struct Sample {
    asked: Time,
    reading: Time,
    heard: Time,
}

struct Peer {
    incarnation: u64,
    address: SocketAddr,
    /// Never empty, and rising in both `asked` and `reading`.
    samples: VecDeque<Sample>,
    compared_from: Sample,
    disagreement: Option<(Time, i64)>,
    watched_from: Sample,
    /// Whether the local clock gained on this one by more than slewing both can explain. `None` until it is watched
    /// for long enough to tell.
    is_outrun: Option<bool>,
}

impl Peer {
    fn newest(&self) -> Sample {
        self.samples[self.samples.len() - 1]
    }

    fn asked_before(&self, reading: Time) -> Option<Time> {
        let earlier = self.samples.partition_point(|sample| sample.reading < reading);
        Some(self.samples[earlier.checked_sub(1)?].asked)
    }

    /// A local time from which this clock showed `wait`, in a reading that was heard before `until`.
    fn witnesses(&self, wait: Duration, until: Time) -> Option<Time> {
        self.asked_before(self.samples.iter().rfind(|sample| sample.heard < until)?.reading - wait)
    }

    fn remember(&mut self, sample: Sample) {
        let newest = self.newest();
        if sample.asked - newest.asked >= PEER_CLOCK_RESOLUTION && sample.reading > newest.reading {
            self.samples.push_back(sample);
        }
        let is_old =
            |old: &Sample| (sample.asked - old.asked).min(sample.reading - old.reading) > STALENESS_BOUND;
        while self.samples.len() > MAX_SAMPLES || self.samples.get(1).is_some_and(is_old) {
            self.samples.pop_front();
        }
    }

    fn watch(&mut self, sample: Sample) {
        let elapsed = sample.asked - self.watched_from.heard;
        if elapsed >= PEER_CLOCK_WATCH {
            // `elapsed` leaves out a round trip, which would hide a far peer's lag.
            let own = (sample.asked - self.watched_from.asked).min(sample.heard - self.watched_from.heard);
            self.is_outrun = Some(sample.reading - self.watched_from.reading < own * 4 / 5);
            self.watched_from = sample;
        }
    }

    /// Returns whether the clocks have moved apart by more than drift and the round trips can explain.
    fn compare(&mut self, sample: Sample) -> bool {
        let from = self.compared_from;
        if sample.reading < from.reading {
            return false;
        }
        let theirs = sample.reading - from.reading;
        let (least, most) = (sample.asked - from.heard, sample.heard - from.asked);
        let (gained, lost) = (theirs.saturating_sub(most), least.saturating_sub(theirs));
        let disagrees = gained.max(lost) > PEER_CLOCK_TOLERANCE + most / 1000;
        if disagrees {
            self.disagreement = Some((sample.heard, gained.as_millis() as i64 - lost.as_millis() as i64));
        }
        if disagrees || most > PEER_CLOCK_COMPARISON {
            self.compared_from = sample;
        }
        disagrees
    }
}

/// The intakes' clocks. An intake checks its waits against them, and an edge only tells when they disagree with its own.
pub(crate) struct PeerClocks {
    peers: Vec<Peer>,
    /// The only intake of a network reads edges' clocks instead, and must trust its own when none asks, unless they saw it race.
    is_alone: bool,
}

impl PeerClocks {
    pub fn new(is_alone: bool) -> Self {
        Self { peers: Vec::new(), is_alone }
    }

    pub fn set_alone(&mut self, is_alone: bool) {
        self.is_alone = is_alone;
    }

    /// Takes a reading that the peer made between `asked` and `now`. Returns whether the clocks disagree.
    pub fn hear(&mut self, now: Time, asked: Time, address: SocketAddr, clock: Nonce) -> bool {
        let sample = Sample { asked, reading: clock.sent, heard: now };
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.incarnation == clock.incarnation) {
            peer.remember(sample);
            peer.watch(sample);
            return peer.compare(sample);
        }
        self.peers.sort_by_key(|peer| std::cmp::Reverse(peer.newest().heard));
        // More edges may ask than there is room for, and each must be kept for a whole wait.
        if self.is_alone
            && self.peers.get(MAX_PEERS - 1).is_some_and(|peer| now - peer.newest().heard < STALENESS_BOUND)
        {
            return false;
        }
        self.peers.truncate(MAX_PEERS - 1);
        self.peers.push(Peer {
            incarnation: clock.incarnation,
            address,
            samples: [sample].into(),
            compared_from: sample,
            disagreement: None,
            watched_from: sample,
            is_outrun: None,
        });
        false
    }

    /// Local times before the one returned lie at least `wait` back, on this node's clock and on a peer's
    /// too. So one clock that runs fast cannot end a wait early. `wait` is at most [`STALENESS_BOUND`].
    pub fn horizon(&self, now: Time, wait: Duration) -> Time {
        let by_any = |wait, until| self.peers.iter().filter_map(|peer| peer.witnesses(wait, until)).max();
        // If a peer's readings span less than the wait, another peer's from before them may show the rest.
        let witnessed = self.peers.iter().filter_map(|peer| {
            let (first, newest) = (peer.samples[0], peer.newest());
            let rest = || by_any(wait.saturating_sub(newest.reading - first.reading), first.asked);
            peer.witnesses(wait, Time::NEVER).or_else(rest)
        });
        let spans_wait =
            |peer: &Peer| now - peer.samples[0].asked > wait && now - peer.newest().heard < wait / 2;
        let has_witness = self.peers.iter().any(spans_wait);
        let last_heard = self.peers.iter().map(|peer| peer.newest().heard).max();
        let is_trusted =
            self.is_alone && !has_witness && !last_heard.is_some_and(|heard| self.is_racing(heard));
        let witnessed = if is_trusted { now } else { witnessed.max().unwrap_or(Time::ZERO) };
        witnessed.min(now - wait)
    }

    /// Whether the local clock is outrunning those of most peers that it has just been compared with.
    fn is_racing(&self, now: Time) -> bool {
        let recent =
            self.peers.iter().filter(|peer| now - peer.watched_from.heard < PEER_CLOCK_VERDICT_KEPT_FOR);
        // One reading shows no rate, so a newcomer has no vote. After a restart most peers are newcomers.
        recent.filter_map(|peer| peer.is_outrun).map(|is_outrun| if is_outrun { 1 } else { -1 }).sum::<i32>()
            > 0
    }

    pub fn disagreements(&self, now: Time) -> Vec<ClockDisagreement> {
        let recent = |peer: &Peer| {
            let (_, gained_ms) = peer.disagreement.filter(|&(seen, _)| now - seen < PEER_CLOCK_COMPARISON)?;
            Some(ClockDisagreement { peer: peer.address, gained_ms })
        };
        self.peers.iter().filter_map(recent).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_secs(9);

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    impl PeerClocks {
        fn before(&self, clock: Nonce) -> Option<Time> {
            self.peers.iter().find(|peer| peer.incarnation == clock.incarnation)?.asked_before(clock.sent)
        }
    }

    fn reading(millis: u64) -> Nonce {
        Nonce { incarnation: 7, sent: at(millis) }
    }

    /// Asks ten times a second for 20 s, with round trips of 40 ms. The clocks' rates are in percent.
    fn exchange(own_rate: u64, peer_rate: u64) -> (PeerClocks, usize) {
        let mut clocks = PeerClocks::new(false);
        let disagreements = (0..=200).map(|ask| 100 * ask).filter(|true_ms| {
            let own = |true_ms| at(100_000 + true_ms * own_rate / 100);
            let theirs = reading(500_000 + (true_ms + 20) * peer_rate / 100);
            clocks.hear(own(true_ms + 40), own(*true_ms), ([127, 0, 0, 1], 7).into(), theirs)
        });
        let disagreements = disagreements.count();
        (clocks, disagreements)
    }

    #[test]
    fn an_event_at_a_peer_is_dated_by_the_last_ask_that_was_answered_before_it() {
        let (clocks, _) = exchange(100, 100);
        assert_eq!(clocks.before(reading(519_021)), Some(at(119_000)));
        assert_eq!(clocks.before(reading(519_020)), Some(at(118_900)));
        assert_eq!(clocks.before(Nonce { incarnation: 8, ..reading(519_021) }), None);
    }

    #[test]
    fn a_peer_whose_clock_has_stopped_cannot_make_an_old_event_look_new() {
        let (clocks, _) = exchange(100, 0);
        assert_eq!(clocks.before(reading(500_000)), None);
    }

    #[test]
    fn a_wait_ends_only_when_both_clocks_show_it() {
        assert_eq!(exchange(100, 100).0.horizon(at(120_040), WAIT), at(110_900));
        // 10.9 true seconds after the start, as in the first case.
        assert_eq!(exchange(1000, 100).0.horizon(at(300_400), WAIT), at(209_000));
        assert_eq!(exchange(100, 1000).0.horizon(at(120_040), WAIT), at(111_040));
        assert_eq!(PeerClocks::new(false).horizon(at(120_040), WAIT), Time::ZERO);
        assert_eq!(PeerClocks::new(true).horizon(at(120_040), WAIT), at(111_040));
    }

    #[test]
    fn peers_with_one_reading_do_not_outvote_one_that_saw_the_only_intake_race() {
        let mut clocks = PeerClocks::new(true);
        hear(&mut clocks, 100_000, reading(500_000));
        hear(&mut clocks, 102_000, reading(500_100));
        for incarnation in [1, 2] {
            hear(&mut clocks, 103_000, Nonce { incarnation, sent: at(500_150) });
        }
        assert_eq!(clocks.horizon(at(109_500), WAIT), Time::ZERO);
    }

    #[test]
    fn two_peers_show_a_wait_between_them_but_no_time_counts_twice() {
        for (second_from_s, horizon) in [(6, at(101_000)), (3, Time::ZERO)] {
            let mut clocks = PeerClocks::new(false);
            for (incarnation, from_s) in [(1, 0), (2, second_from_s)] {
                for millis in (from_s..=from_s + 5).map(|seconds| 100_000 + 1000 * seconds) {
                    hear(&mut clocks, millis, Nonce { incarnation, sent: at(millis) });
                }
            }
            assert_eq!(clocks.horizon(at(200_000), WAIT - Duration::from_millis(1)), horizon);
        }
    }

    #[test]
    fn clocks_that_disagree_by_a_hundredth_are_counted_and_shown_for_a_minute() {
        assert_eq!(exchange(100, 100).1, 0);
        for (peer_rate, sign) in [(99, -1), (101, 1)] {
            let (clocks, disagreements) = exchange(100, peer_rate);
            assert!(disagreements > 0);
            assert_eq!(clocks.disagreements(at(121_000))[0].gained_ms.signum(), sign);
            assert_eq!(clocks.disagreements(at(190_000)), []);
        }
    }

    fn hear(clocks: &mut PeerClocks, asked_ms: u64, clock: Nonce) -> bool {
        clocks.hear(at(asked_ms + 40), at(asked_ms), ([127, 0, 0, 1], 7).into(), clock)
    }

    #[test]
    fn a_late_answer_is_no_disagreement_and_changes_no_date() {
        let (mut clocks, _) = exchange(100, 100);
        let peer = ([127, 0, 0, 1], 7).into();
        // One answer was delayed on its way back, and one ask on its way there.
        assert!(!clocks.hear(at(120_100), at(90_000), peer, reading(490_020)));
        assert!(!clocks.hear(at(120_100), at(105_000), peer, reading(520_080)));
        assert_eq!(clocks.before(reading(520_090)), Some(at(120_000)));
    }

    #[test]
    fn samples_reach_back_over_the_bound_on_both_clocks_unless_there_are_too_many() {
        let samples = |own_rate, peer_rate| exchange(own_rate, peer_rate).0.peers[0].samples.len();
        assert_eq!([samples(100, 100), samples(1000, 100), samples(100, 1000)], [102; 3]);

        let mut clocks = PeerClocks::new(false);
        for ask in 0..2 * MAX_SAMPLES as u64 {
            hear(&mut clocks, 100 * ask, reading(ask));
        }
        assert_eq!(clocks.peers[0].samples.len(), MAX_SAMPLES);
    }

    #[test]
    fn a_jump_is_counted_once_however_long_the_clocks_have_agreed() {
        let mut clocks = PeerClocks::new(false);
        let disagreements = (0..1000).map(|ask| 1000 * ask).filter(|&asked_ms| {
            hear(&mut clocks, asked_ms, reading(asked_ms + if asked_ms < 900_000 { 0 } else { 200 }))
        });
        assert_eq!(disagreements.collect::<Vec<_>>(), [900_000]);
    }

    #[test]
    fn the_peers_heard_last_are_remembered_and_every_intake_fits() {
        let mut clocks = PeerClocks::new(false);
        let peer = |incarnation, millis| Nonce { incarnation, sent: at(millis) };
        for incarnation in 0..100 {
            hear(&mut clocks, 100 * incarnation, peer(incarnation, 0));
        }
        assert_eq!(clocks.peers.len(), MAX_PEERS);
        assert!(
            (100 - MAX_INTAKES as u64..100).all(|incarnation| clocks.before(peer(incarnation, 1)).is_some())
        );
    }
}
