//! What the host needs to date each request's record, and to have it saved at another intake. The protocol only carries
//! those readings and messages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_base::{Network, NetworkId};
use larkspur_replication::{LogProgress, PurgeId};
use larkspur_types::Time;
use larkspur_wire::Body;

use super::Intake;

/// Taken for an intake that is reached only through other cities.
const DETOUR_ROUND_TRIP: Duration = Duration::from_millis(300);

impl Intake {
    /// The tickets that have got their places in the stream since the last call, with the IDs that they will have if they
    /// are saved. A host that calls it after each poll sees every ticket here before it is acknowledged.
    pub fn take_placed(&mut self) -> impl Iterator<Item = (u64, PurgeId)> {
        self.replication.take_placed()
    }

    /// For the reports of the next poll, in milliseconds since 1970.
    pub fn set_wall_clock(&mut self, wall_ms: u64) {
        self.replication.set_wall_clock(wall_ms);
    }

    /// See [`larkspur_replication::Replication::wall_clocks`]. The reports behind each
    /// [confirmation](crate::IntakeHost::confirm_table) have a majority's.
    pub fn wall_clocks(&self, now: Time, longest_age: Duration) -> Vec<(u8, Option<u64>)> {
        self.replication.wall_clocks(now, longest_age, self.node.cx.config())
    }

    pub fn is_only_voter(&self) -> bool {
        let voters = self.roster().voters();
        voters.count() == 1 && voters.contains(self.replication.index())
    }

    /// The index of each, and the round trip to it.
    pub fn voters_in_touch(&self, now: Time) -> Vec<(u8, Duration)> {
        let (own, voters) = (self.replication.index(), self.roster().voters());
        let with_round_trip = |index| {
            let direct = self.overlay.source(now, self.overlay.intake_address(index));
            (index, direct.map_or(DETOUR_ROUND_TRIP, |source| source.round_trip))
        };
        let in_touch = self.replication.quorum().in_touch(now).map(|report| report.index);
        in_touch.filter(|&index| index != own && voters.contains(index)).map(with_round_trip).collect()
    }

    /// The narrower of this intake's link and a majority's, unless both are too wide to measure.
    pub fn witnesses_link_bytes_per_s(&self) -> Option<u32> {
        self.overlay.link_bytes_per_s().into_iter().chain(self.overlay.majoritys_link_bytes_per_s()).min()
    }

    /// How long the purges that thin links hold back will take to leave.
    pub fn frames_backlog(&self) -> Duration {
        self.replication.frames_backlog()
    }

    /// The hosts of the intakes with these indexes get each message in [`crate::IntakeHost::hear_witness`]. One gets
    /// them all before the next gets any, so that a full link spoils only the later one's copy.
    pub fn send_to_witnesses(
        &mut self,
        now: Time,
        to: &[u8],
        messages: &[Vec<u8>],
        network: &mut impl Network,
    ) {
        let cx = &mut self.node.cx;
        let proven = Vec::from_iter(messages.iter().map(|it| cx.outbox.encode(&Body::Witness, it).to_vec()));
        for &index in to {
            if cx.roster().has(index) {
                self.overlay.send_train(now, index, &proven, &mut cx.outbox, network);
            }
        }
    }

    pub fn log_progress(&self, now: Time) -> LogProgress {
        self.replication.log_progress(now)
    }

    /// For each of these requests whose outcome is final, whether a majority has saved it.
    pub fn saved_among(
        &self,
        now: Time,
        requests: BTreeSet<(NetworkId, PurgeId)>,
    ) -> BTreeMap<(NetworkId, PurgeId), bool> {
        let is_saved = self.replication.is_saved();
        let is_caught_up =
            self.replication.quorum().caught_up(now).any(|index| index == self.replication.index());
        let judge = |request @ (network, id): (_, PurgeId)| {
            let is_own = network == self.network();
            let outcome = is_own.then(|| is_saved(id)).flatten();
            // No majority saves more of a former network's stream, or of a removed intake's.
            let has_ended = is_caught_up && !(is_own && self.roster().has(id.stream));
            Some((request, outcome.or(has_ended.then_some(false))?))
        };
        requests.into_iter().filter_map(judge).collect()
    }
}
