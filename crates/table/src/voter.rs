//! An intake's part in the table: it applies the rules to its registers, and keeps their content beside them.

use std::sync::Arc;

use larkspur_base::timing::CHANGE_DUE_AFTER;
use larkspur_base::{NetworkId, Roster, Voters};
use larkspur_credentials::Mac;
use larkspur_types::{Time, VERSIONS_IN_A_JUMP, next_version, version_past_replaced};

use crate::disk::{StoredTable, TableBatch, TableRecorder};
use crate::entry::{Base, TableContent, TableEntry};
use crate::parcel::TableParcel;
use crate::proposer::{ProposalOutcome, Proposer, TableRefusal};
use crate::replica::Replica;
use crate::rules::{Ballot, Proposal, Registers, RevisionId};
use crate::slices::pushed;

/// Registers never fall, so an intake withdraws its bid with a higher ballot that has no owner.
const NOBODY: u8 = u8::MAX;

/// What a recovered intake knows of the others.
pub struct Voting<'a> {
    pub index: u8,
    pub epoch: u32,
    /// How often operators have given up missing intakes. Each time the versions jump past any that those may have used.
    pub jumps: u64,
    /// The verified voters' registers, its own among them.
    pub votes: &'a [Registers],
    /// The newest version that a majority has committed, verified or not.
    pub saved: u64,
    /// The intakes whose votes count.
    pub voters: Voters,
    /// The newest roster that this intake knows, and the one that it wants to propose next.
    pub roster: &'a Roster,
    pub next_roster: Option<&'a Roster>,
    pub is_in_touch: bool,
    /// The peers that have stopped reporting or answering, or whose links are worse. No turn is left to one of those.
    pub silent: &'a [u8],
    /// It has every version that was saved before this.
    pub confirmed_as_of: Time,
}

/// An intake as a Paxos acceptor, proposer and learner.
pub struct Voter {
    registers: Registers,
    /// The content of `registers.accepted`, and since when it has been held.
    accepted: Option<(TableEntry, Time)>,
    recorder: TableRecorder,
    proposer: Proposer,
    /// The highest version of this table that any server has claimed, and when. It is above all that the intakes hold only
    /// if more of their disks were lost than the rules allow for. Servers would ignore the versions up to it.
    rumoured: (u64, Time),
    /// Its voucher, which may turn out to be a replaced table's once the network is known.
    rumours_voucher: Option<Mac>,
    /// A version that it or a server has had, and that the table may have passed over.
    passed_over: Option<u64>,
    /// The highest version that a server has shown of a table that a restore replaced, until a skip reports it.
    replaced: Option<u64>,
    rng: fastrand::Rng,
}

impl Voter {
    pub fn new(now: Time, stored: StoredTable, replica: &mut Replica, rng: fastrand::Rng) -> Self {
        let recorder = TableRecorder::new(&stored);
        replica.log = stored.log;
        Self {
            registers: stored.registers,
            accepted: stored.accepted.map(|entry| (entry, now)),
            recorder,
            proposer: Proposer::default(),
            rumoured: (0, now),
            rumours_voucher: None,
            passed_over: None,
            replaced: None,
            rng,
        }
    }

    pub fn synced(&self) -> Registers {
        self.recorder.synced()
    }

    pub fn handle_synced(&mut self) {
        self.recorder.handle_synced();
    }

    pub fn proposal(&self) -> Option<(Ballot, &TableEntry)> {
        Some((self.registers.accepted?.ballot, &self.accepted.as_ref()?.0))
    }

    pub fn submit(
        &mut self,
        now: Time,
        ticket: u64,
        base: u64,
        change: TableContent,
    ) -> Result<(), TableRefusal> {
        self.proposer.submit(now, ticket, base, change)
    }

    pub fn give_up(&mut self) -> Option<ProposalOutcome> {
        self.proposer.give_up()
    }

    pub fn has_content(&self) -> bool {
        !Registers::default().holds_all_of(&self.registers)
    }

    pub fn rumoured(&self) -> u64 {
        self.rumoured.0
    }

    pub fn replaced(&self) -> u64 {
        self.replaced.unwrap_or(0)
    }

    pub fn hear_rumour(&mut self, now: Time, version: u64, voucher: Option<Mac>) {
        if version / VERSIONS_IN_A_JUMP > self.rumoured.0 / VERSIONS_IN_A_JUMP {
            self.passed_over = self.passed_over.max(Some(self.rumoured.0));
        }
        if version > self.rumoured.0 {
            (self.rumoured, self.rumours_voucher) = ((version, now), voucher);
        }
    }

    pub fn hear_of_replaced(&mut self, version: u64) {
        self.replaced = self.replaced.max(Some(version));
    }

    /// Takes a version that is known to have been chosen.
    pub fn look_for_loss(&mut self, version: u64, replica: &Replica) {
        if replica.log.hides_loss_of(version) {
            self.passed_over = Some(version);
        }
    }

    /// Returns whether that intake holds content that this one lacks.
    pub fn hear(&mut self, now: Time, theirs: &Registers, replica: &mut Replica) -> bool {
        self.update(now, replica, |registers| registers.merge(theirs));
        !self.registers.holds_all_of(theirs)
    }

    /// Call it after each piece, with any proposal that the replica has returned.
    pub fn receive(&mut self, now: Time, proposal: Option<(Ballot, TableEntry)>, replica: &mut Replica) {
        let newest = replica.log.newest();
        self.look_for_loss(self.registers.committed.version, replica);
        self.update(now, replica, |registers| registers.commit(newest));
        let Some((ballot, entry)) = proposal.filter(|(_, entry)| entry.follows(newest)) else { return };
        let proposal = Proposal { ballot, revision: entry.revision };
        if self.update(now, replica, |registers| registers.accept(newest, proposal)) {
            self.accepted = Some((entry, now));
        }
    }

    /// Applies a rule that may hear of a rival's bid, or commit a revision.
    fn update<T>(&mut self, now: Time, replica: &mut Replica, rule: impl FnOnce(&mut Registers) -> T) -> T {
        let before = self.registers;
        let result = rule(&mut self.registers);
        assert!(self.registers.covers(&before), "a register fell");
        if self.registers.committed != before.committed {
            let chosen = self.accepted.take().filter(|(entry, _)| entry.revision == self.registers.committed);
            replica.log.extend(chosen.into_iter().map(|(entry, _)| entry).collect());
            self.proposer.notice_commit(self.registers.committed, before.promised.round);
        }
        if self.registers.promised.intake == NOBODY {
            self.proposer.notice_withdrawal();
        } else if self.registers.promised != before.promised {
            self.proposer.notice_rival(now, &mut self.rng);
        }
        result
    }

    /// Counts the votes, and bids or proposes if there is cause. Returns the messages that push a new proposal.
    /// `complete` has the last word on the host's change to a version.
    pub fn vote(
        &mut self,
        now: Time,
        voting: &Voting,
        replica: &mut Replica,
        complete: impl FnOnce(u64, TableContent) -> TableContent,
    ) -> Option<Vec<(TableParcel, Vec<u8>)>> {
        // Each version is chosen by the voters that the one before it has.
        let knows_voters = |replica: &Replica| {
            voting.voters == voting.roster.voters()
                && replica.roster().is_none_or(|chosen| !voting.roster.precedes(chosen))
        };
        if !knows_voters(replica) {
            return None;
        }
        if let Some(chosen) = self.registers.chosen(voting.votes, voting.voters.majority()) {
            self.update(now, replica, |registers| registers.commit(chosen));
        }
        replica.release(voting.saved);

        let must_bid = voting.is_in_touch && !self.registers.is_led_by(voting.index, voting.epoch);
        if let Some(round) = self.proposer.take_next_round().filter(|_| must_bid) {
            self.registers.bid_in(round, voting.index, voting.epoch);
        }

        if self.proposer.take_idle(now) && self.registers.is_led_by(voting.index, voting.epoch) {
            self.registers.bid(NOBODY, 0);
        }

        let base = self.registers.committed;
        if self.rumours_voucher.take_if(|voucher| replica.has_replaced(voucher)).is_some() {
            let version = std::mem::take(&mut self.rumoured.0);
            self.hear_of_replaced(version);
        }
        self.look_for_loss(self.rumoured.0, replica);
        let hides_loss = self.passed_over.is_some_and(|version| replica.log.hides_loss_of(version));
        self.passed_over.take_if(|&mut version| version <= base.version && !hides_loss);
        self.replaced.take_if(|&mut version| replica.log.has_reported_loss_of(version));
        let owes_report = self.replaced.is_some() && base.version > 0;
        let is_forgotten = hides_loss
            || owes_report
            || (1..self.rumoured.0).contains(&base.version) && self.rumoured.1 < voting.confirmed_as_of;
        let is_abandoned = self.accepted.as_ref().is_some_and(|&(_, since)| now - since > CHANGE_DUE_AFTER);
        // A table's first version is the host's to make.
        let next_roster = voting.next_roster.filter(|_| base.version > 0);
        let has_cause =
            self.proposer.has_change_for(base) || next_roster.is_some() || is_abandoned || is_forgotten;
        if !(voting.is_in_touch && has_cause && knows_voters(replica)) {
            return None;
        }
        if !self.registers.is_led_by(voting.index, voting.epoch) {
            if self.proposer.may_bid(now) || voting.silent.contains(&self.registers.promised.intake) {
                self.registers.bid(voting.index, voting.epoch);
            }
            return None;
        }
        if !self.registers.may_propose(voting.votes, voting.voters.majority()) {
            return None;
        }
        if self.accepted.is_none() {
            // A skip is how every intake's host learns of a loss, and where it lands tells whose.
            let own = base.version.saturating_add(hides_loss.into());
            let used = own.max(self.rumoured.0).max(voting.roster.version);
            let version = match owes_report && used == base.version {
                true => version_past_replaced(base.version, self.replaced(), voting.jumps)?,
                false => next_version(base.version, used.max(self.replaced()), voting.jumps)?,
            };
            let revision = RevisionId { version, id: self.rng.u64(..) };
            let change = self.proposer.take_change(base, revision);
            let content = change.map(|change| complete(base.version, change)).unwrap_or_default();
            let roster = next_roster.map(|next| Arc::new(next.clone().numbered(voting.roster, version)));
            let entry = TableEntry { roster, ..TableEntry::new(Base::Revision(base), revision, content) };
            self.accepted = Some((entry, now));
        }
        self.registers.propose(self.accepted.as_ref().map(|(entry, _)| entry.revision));
        let (ballot, entry) = self.proposal()?;
        Some(pushed(&[entry], Some(ballot)))
    }

    /// Ends the host's proposal, if its outcome is known or its time is up.
    pub fn settle(&mut self, now: Time, replica: &Replica) -> Option<ProposalOutcome> {
        self.proposer.settle(now, replica)
    }

    /// What has changed and must be written.
    pub fn take_batch(&mut self, replica: &Replica, done: u64, network: NetworkId) -> Option<TableBatch> {
        let accepted = self.accepted.as_ref().map(|(entry, _)| entry);
        assert_eq!(
            accepted.map(|entry| entry.revision),
            self.registers.accepted.map(|proposal| proposal.revision),
            "a vote names content that is not held"
        );
        self.recorder.next_batch(self.registers, &replica.log, accepted, done, network)
    }
}
