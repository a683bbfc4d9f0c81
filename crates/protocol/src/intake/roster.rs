//! An intake's part in changes to the roster.

use larkspur_base::timing::HOUSEKEEPING_INTERVAL;
use larkspur_base::{IntakeState, Network, Roster, RosterChange, RosterRefusal, Standing};
use larkspur_types::Time;
use larkspur_wire::{Body, Message};

use super::Intake;

impl Intake {
    pub fn roster(&self) -> &Roster {
        self.node.cx.roster()
    }

    /// Its host should stop it, as it would for an upgrade, once this says that it is leaving.
    pub fn standing(&self) -> Standing {
        if self.replication.has_successor() {
            return Standing::Removed;
        }
        self.roster().standing_of(self.replication.index(), &self.node.cx.config().city.name)
    }

    /// Whether it has been removed, and must run on until the present intakes have every purge that it holds.
    pub fn owes_handoff(&self) -> bool {
        self.replication.owes_handoff()
    }

    /// The latest that this process has claimed, and which its purges' IDs carry. Zero before its first.
    pub fn epoch(&self) -> u32 {
        self.replication.quorum().epoch()
    }

    /// The hypervisor has moved or restored the machine, so this process may have cast votes that it has forgotten.
    pub fn give_up_epoch(&mut self) {
        self.replication.doubt_memory();
    }

    /// How many epochs just below that one it has passed over.
    pub fn skipped_epochs(&self) -> u32 {
        self.replication.skipped_epochs()
    }

    /// Tries for five seconds to make the change. Nothing is promised, so ask again until the roster shows it.
    pub fn change_roster(&mut self, now: Time, change: RosterChange) -> Result<(), RosterRefusal> {
        self.table.steward.wish(now, change, self.node.cx.roster(), self.replication.quorum())
    }

    /// Gives the refusal that [`Self::change_roster`] would give, and changes nothing.
    pub fn check_roster_change(&self, now: Time, change: &RosterChange) -> Result<(), RosterRefusal> {
        larkspur_lease::Steward::check(now, change, self.node.cx.roster(), self.replication.quorum())
    }

    /// Stops the intake while a rival roster contests its own, or may do. A rival that is only longer needs no operator.
    pub(super) fn review_rival(&mut self) {
        let is_contested = self.node.is_contested();
        self.table.steward.doubted = self.node.doubted_roster().cloned();
        self.replication.set_contested(is_contested || self.table.steward.doubted.is_some());
        if !is_contested && self.table.steward.defeated.is_none() {
            self.table.steward.defeated = self.node.rival_roster().cloned();
        }
    }

    /// Takes an operator's word that these intakes are the network's. A sweep stands in for the rivals' purges, which
    /// they hand over only if they run.
    pub(super) fn defeat_rival(&mut self) {
        if self.node.is_contested() && self.table.steward.defeated.as_ref() != self.node.rival_roster() {
            self.table.steward.defeated = self.node.rival_roster().cloned();
            self.replication.give_up_rivals();
        }
    }

    /// Takes up a roster that its table has chosen, and signs the one that it has once that is more than a config.
    pub(super) fn vouch_for_roster(&mut self, now: Time, network: &mut impl Network) {
        if self.replication.is_outside() {
            // A table that has outlived its log still knows the intakes.
            let (own, chosen) = (self.roster(), self.node.table.roster().cloned());
            if let Some(chosen) =
                chosen.filter(|it| it.version > own.version && it.members.len() >= own.members.len())
            {
                self.node.borrow_roster(&chosen);
            }
            return self.follow_roster(now, network);
        }
        if let Some(chosen) =
            self.node.table.roster().filter(|it| it.version > self.roster().version).cloned()
        {
            self.node.vouch_for_roster(&chosen);
        }
        let is_tried = self.replication.has_ever_recovered() && !self.roster().is_unknown();
        if self.node.signed_roster().is_none() && (self.roster().version > 0 || is_tried) {
            self.node.vouch_for_roster(&self.roster().clone());
        }
        self.follow_roster(now, network);
    }

    /// One whose disk has failed says nothing else, but must learn when it is removed. Any peer answers an older roster.
    pub(super) fn ask_for_roster(&mut self, now: Time, network: &mut impl Network) {
        if self.next_tick <= now && self.replication.state() == IntakeState::DiskFailed {
            self.next_tick = now + HOUSEKEEPING_INTERVAL;
            let peers = self.overlay.other_intakes().map(|index| self.overlay.intake_address(index));
            self.node.show_roster(&Vec::from_iter(peers), network);
        }
    }

    pub(super) fn hear_roster_alone(&mut self, now: Time, message: &[u8], network: &mut impl Network) {
        if let Ok((Message { body: Body::Roster(shown), .. }, theirs)) =
            Message::decode(message, self.node.streams.count())
            && theirs == self.network()
        {
            self.node.learn_roster(&shown);
            self.follow_roster(now, network);
        }
    }

    pub(super) fn follow_roster(&mut self, now: Time, network: &mut impl Network) {
        self.replication.show_fences(&mut self.node.streams);
        self.review_rival();
        let Some(moved) = self.node.follow_roster(now) else { return };
        self.overlay.follow_roster(now, self.node.cx.config(), &moved);
        self.replication.follow_roster(self.node.cx.config());
        let overlay = &self.overlay;
        self.node.spread_roster(overlay.other_intakes().map(|index| overlay.intake_address(index)), network);
    }
}
