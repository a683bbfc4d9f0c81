use std::time::Duration;

use larkspur_purge::Time;

use super::Intake;
use super::framer::Framer;
use super::quorum::{IN_TOUCH, Phase};
use crate::{Fence, IntakeState, IntakeStatus, PeerStatus, Role};

impl Intake {
    pub(super) fn state(&self) -> IntakeState {
        let is_open = self.framer.as_ref().is_some_and(|framer| framer.is_open(self.saved));
        match self.quorum.phase() {
            Phase::Recovered if self.has_majority && is_open => IntakeState::Accepting,
            Phase::Recovered => IntakeState::NoMajority,
            Phase::Recovering if self.quorum.has_enough_answers() => IntakeState::Copying,
            Phase::Recovering => IntakeState::AwaitingPeers,
            Phase::Outbid if self.outbid_for > 3 * IN_TOUCH => IntakeState::Replaced,
            // Its own dead predecessor may only just have fallen silent.
            Phase::Outbid => IntakeState::AwaitingPeers,
            Phase::DiskFailed => IntakeState::DiskFailed,
        }
    }

    pub fn status(&self, now: Time) -> IntakeStatus {
        let peer = |(index, fence): (u8, &Fence)| {
            let latest = self.quorum.latest(index);
            let (address, recovered, silent) = if index == self.index {
                (self.node.config.address, self.quorum.phase() == Phase::Recovered, Some(Duration::ZERO))
            } else {
                let recovered = latest.is_some_and(|(report, _)| report.recovered);
                (self.overlay.intake_address(index), recovered, latest.map(|&(_, heard)| now - heard))
            };
            PeerStatus {
                address,
                epoch: fence.epoch,
                recovered,
                table_version: if index == self.index {
                    self.quorum.synced_version()
                } else {
                    latest.map_or(0, |(report, _)| report.table.committed.version)
                },
                silent_ms: silent.map(|silent| silent.as_millis() as u64),
            }
        };
        IntakeStatus {
            node: self.node.status(now, Role::Intake, self.overlay.all_parents()),
            state: self.state(),
            epoch: self.quorum.epoch(),
            unsaved_purges: self.framer.as_ref().map_or(0, Framer::unsaved_purges),
            table_done: self.table_done(),
            intakes: (0..).zip(self.quorum.fences()).map(peer).collect(),
            cities: self.cities.status(now, &self.receipts),
        }
    }
}
