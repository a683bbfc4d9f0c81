//! Times an intake's waits by other nodes' clocks, so that none rests on one clock's rate.
//!
//! An answer carries a reading of the peer's clock, which was made after the ask was sent. So whatever time that clock
//! shows from this reading to a later one has passed since the ask, however fast the local clock runs.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_base::timing::{
    PEER_CLOCK_COMPARISON, PEER_CLOCK_REPLACED_AFTER, PEER_CLOCK_RESOLUTION, PEER_CLOCK_TOLERANCE,
};
use larkspur_types::position::MAX_INTAKES;
use larkspur_types::{STALENESS_BOUND, Time};
use larkspur_wire::Nonce;
use serde::{Deserialize, Serialize};

const MAX_SAMPLES: usize = 1024;
const MAX_PEERS: usize = MAX_INTAKES + 3;

/// The peer made the reading between the two local times.
#[derive(Clone, Copy)]
struct ClockExchange {
    asked: Time,
    reading: Time,
    heard: Time,
}

#[derive(Clone, Copy)]
struct ClockSample {
    asked: Time,
    /// Grows by what peers' clocks have shown. Only differences mean anything.
    shown: Duration,
    heard: Time,
}

struct PeerClock {
    incarnation: u64,
    address: SocketAddr,
    /// Never empty, and rising. Those from before this peer was first asked are inherited from another.
    samples: VecDeque<ClockSample>,
    /// Its clock in the newest sample.
    reading: Time,
    /// The sample since which it has gained the most on the local clock.
    anchor: ClockSample,
    compared_from: ClockExchange,
    disagreement: Option<(Time, i64)>,
}

impl PeerClock {
    fn new(
        incarnation: u64,
        address: SocketAddr,
        first: ClockExchange,
        mut samples: VecDeque<ClockSample>,
    ) -> Self {
        // No clock was watched in between, so that time counts for nothing.
        let shown = samples.back().map_or(Duration::ZERO, |last| last.shown);
        let anchor = ClockSample { asked: first.asked, shown, heard: first.heard };
        samples.push_back(anchor);
        Self {
            incarnation,
            address,
            samples,
            reading: first.reading,
            anchor,
            compared_from: first,
            disagreement: None,
        }
    }

    fn newest(&self) -> ClockSample {
        self.samples[self.samples.len() - 1]
    }

    fn heard_before(&self, time: Time) -> impl DoubleEndedIterator<Item = ClockSample> {
        self.samples.range(..self.samples.partition_point(|sample| sample.heard < time)).copied()
    }

    /// The latest local time since which more than `wait` has been shown.
    fn witnesses(&self, wait: Duration) -> Option<Time> {
        let limit = self.newest().shown.checked_sub(wait)?;
        let earlier = self.samples.partition_point(|sample| sample.shown < limit);
        Some(self.samples[earlier.checked_sub(1)?].asked)
    }

    fn remember(&mut self, ClockExchange { asked, reading, heard }: ClockExchange) {
        let newest = self.newest();
        if asked - newest.asked < PEER_CLOCK_RESOLUTION || reading <= self.reading {
            return;
        }
        // No stretch counts for more than the local clock allows. Otherwise two clocks could race in turn, and each
        // would show the whole wait.
        let most = self.anchor.shown + (heard - self.anchor.asked);
        let shown = (newest.shown + (reading - self.reading)).min(most).max(newest.shown);
        self.samples.push_back(ClockSample { asked, shown, heard });
        if shown < self.anchor.shown + (asked - self.anchor.asked) {
            self.anchor = self.newest();
        }
        self.reading = reading;
        let is_old = |old: &ClockSample| (asked - old.asked).min(shown - old.shown) > STALENESS_BOUND;
        while self.samples.len() > MAX_SAMPLES || self.samples.get(1).is_some_and(is_old) {
            self.samples.pop_front();
        }
    }

    /// Returns whether the clocks have moved apart by more than drift and the round trips can explain.
    fn compare(&mut self, sample: ClockExchange) -> bool {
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

/// An intake checks its waits against the other intakes' clocks, or against servers' if it is the network's only one.
/// A server only tells when intakes' clocks disagree with its own.
#[derive(Default)]
pub struct PeerClocks {
    peers: Vec<PeerClock>,
}

impl PeerClocks {
    /// Takes a reading that the peer made between `asked` and `now`. Returns whether the clocks disagree.
    pub fn hear(&mut self, now: Time, asked: Time, address: SocketAddr, clock: Nonce) -> bool {
        let exchange = ClockExchange { asked, reading: clock.sent, heard: now };
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.incarnation == clock.incarnation) {
            peer.remember(exchange);
            return peer.compare(exchange);
        }
        // More servers may ask than there is room for, and each change of peer loses a little of a wait.
        let is_live = |peer: &PeerClock| now - peer.newest().heard <= PEER_CLOCK_REPLACED_AFTER;
        if self.peers.len() < MAX_PEERS || !self.peers.iter().all(is_live) {
            let newcomer = PeerClock::new(clock.incarnation, address, exchange, self.samples_before(asked));
            self.peers.sort_by_key(|peer| Reverse(peer.newest().heard));
            self.peers.truncate(MAX_PEERS - 1);
            self.peers.push(newcomer);
        }
        false
    }

    /// Those of the peer that was last heard before then. With them a wait outlives the clock on which it began.
    fn samples_before(&self, time: Time) -> VecDeque<ClockSample> {
        let last_heard =
            |peer: &&PeerClock| (peer.heard_before(time).next_back().map(|it| it.heard), peer.incarnation);
        self.peers
            .iter()
            .max_by_key(last_heard)
            .into_iter()
            .flat_map(|peer| peer.heard_before(time))
            .collect()
    }

    /// Local times before the one returned lie at least `wait` back, on this node's clock and on peers' too. So one
    /// clock that runs fast cannot end a wait early, and with no peer none ends. `wait` is at most [`STALENESS_BOUND`].
    pub fn horizon(&self, now: Time, wait: Duration) -> Time {
        let witnessed = self.peers.iter().filter_map(|peer| peer.witnesses(wait)).max();
        witnessed.unwrap_or(Time::ZERO).min(now - wait)
    }

    /// How much time has passed since a local one, on this node's clock and on a peer's too. It counts no further back
    /// than [`STALENESS_BOUND`].
    pub(crate) fn shown_since(&self, now: Time, since: Time) -> Duration {
        let shown = |peer: &PeerClock| {
            let first = peer.samples.get(peer.samples.partition_point(|sample| sample.asked < since))?;
            Some(peer.newest().shown - first.shown)
        };
        self.peers.iter().filter_map(shown).max().unwrap_or_default().min(now - since)
    }

    pub fn disagreements(&self, now: Time) -> Vec<ClockDisagreement> {
        let recent = |peer: &PeerClock| {
            let (_, gained_ms) = peer.disagreement.filter(|&(seen, _)| now - seen < PEER_CLOCK_COMPARISON)?;
            Some(ClockDisagreement { peer: peer.address, gained_ms })
        };
        self.peers.iter().filter_map(recent).collect()
    }
}

/// A peer's clock and this node's have moved apart by more than drift explains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockDisagreement {
    pub peer: SocketAddr,
    /// The least that the peer's clock had gained when this was noticed. It is negative for a loss.
    pub gained_ms: i64,
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_secs(9);

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    fn reading(millis: u64) -> Nonce {
        Nonce { incarnation: 7, sent: at(millis) }
    }

    /// Asks ten times a second for 20 s, with round trips of 40 ms. The clocks' rates are in percent.
    fn exchange(own_rate: u64, peer_rate: u64) -> (PeerClocks, usize) {
        let mut clocks = PeerClocks::default();
        let disagreements = (0..=200).map(|ask| 100 * ask).filter(|true_ms| {
            let own = |true_ms| at(100_000 + true_ms * own_rate / 100);
            let theirs = reading(500_000 + (true_ms + 20) * peer_rate / 100);
            clocks.hear(own(true_ms + 40), own(*true_ms), ([127, 0, 0, 1], 7).into(), theirs)
        });
        let disagreements = disagreements.count();
        (clocks, disagreements)
    }

    #[test]
    fn a_peer_whose_clock_has_stopped_ends_no_wait() {
        assert_eq!(exchange(100, 0).0.horizon(at(120_040), Duration::ZERO), Time::ZERO);
    }

    #[test]
    fn a_wait_ends_only_when_both_clocks_show_it() {
        assert_eq!(exchange(100, 100).0.horizon(at(120_040), WAIT), at(110_900));
        // 10.9 true seconds after the start, as in the first case.
        assert_eq!(exchange(1000, 100).0.horizon(at(300_400), WAIT), at(209_000));
        assert_eq!(exchange(100, 1000).0.horizon(at(120_040), WAIT), at(110_900));
        assert_eq!(PeerClocks::default().horizon(at(120_040), WAIT), Time::ZERO);
    }

    #[test]
    fn a_wait_goes_on_when_every_peer_that_was_kept_dies_and_again_when_their_successors_do() {
        let mut clocks = PeerClocks::default();
        for millis in (100_000..=112_000).step_by(100) {
            let deaths = [104_000, 108_000].iter().filter(|&&died| died < millis).count() as u64;
            for incarnation in 100 * deaths..300 {
                hear(&mut clocks, millis, Nonce { incarnation, sent: at(millis) });
            }
        }
        // Each change loses the 600 ms for which the dead kept their places.
        assert_eq!(clocks.horizon(at(112_040), WAIT), at(101_700));
    }

    #[test]
    fn two_peers_show_a_wait_between_them_but_no_time_counts_twice() {
        for (second_from_s, horizon) in [(6, at(101_000)), (3, Time::ZERO)] {
            let mut clocks = PeerClocks::default();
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
        assert_eq!(clocks.horizon(at(200_000), WAIT), at(110_900));
    }

    #[test]
    fn samples_reach_back_over_the_bound_on_both_clocks_unless_there_are_too_many() {
        let samples = |own_rate, peer_rate| exchange(own_rate, peer_rate).0.peers[0].samples.len();
        assert_eq!([samples(100, 100), samples(1000, 100), samples(100, 1000)], [102; 3]);

        let mut clocks = PeerClocks::default();
        for ask in 0..2 * MAX_SAMPLES as u64 {
            hear(&mut clocks, 100 * ask, reading(ask));
        }
        assert_eq!(clocks.peers[0].samples.len(), MAX_SAMPLES);
    }

    #[test]
    fn a_jump_is_counted_once_however_long_the_clocks_have_agreed() {
        let mut clocks = PeerClocks::default();
        let disagreements = (0..1000).map(|ask| 1000 * ask).filter(|&asked_ms| {
            hear(&mut clocks, asked_ms, reading(asked_ms + if asked_ms < 900_000 { 0 } else { 200 }))
        });
        assert_eq!(disagreements.collect::<Vec<_>>(), [900_000]);
    }

    #[test]
    fn the_peers_heard_last_are_remembered_and_every_intake_fits() {
        let mut clocks = PeerClocks::default();
        let peer = |incarnation, millis| Nonce { incarnation, sent: at(millis) };
        for incarnation in 0..100 {
            hear(&mut clocks, 100 * incarnation, peer(incarnation, 0));
        }
        assert_eq!(clocks.peers.len(), MAX_PEERS);
        let is_kept = |incarnation| clocks.peers.iter().any(|peer| peer.incarnation == incarnation);
        assert!((100 - MAX_INTAKES as u64..100).all(is_kept));
    }
}
