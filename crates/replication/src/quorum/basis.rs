//! What a set of answers lets a starting intake do.
//!
//! An intake's disk may be an old copy, and then a majority that has it can lack what an earlier majority saved. So a
//! disk counts in full only if it is *proven* by the record of its votes, or has been filled from peers that count.
//!
//! - A purge only removes copies, so a *sweep* stands in for any that is lost: every server drops every copy.
//! - Nothing stands in for a change to the table. So only a *verified* intake votes on it, which is one that is sure to
//!   hold every change that its index has ever voted for.

use larkspur_base::timing::{INTAKE_DOWN_AFTER, INTAKE_UNHEARD_AFTER, MISSING_INTAKES_WAIT};
use larkspur_types::Time;
use larkspur_wire::LastAddress;

use super::{Basis, PeerAnswer, Phase, Quorum};

impl Quorum {
    pub(super) fn basis<'a>(
        &self,
        answers: impl Iterator<Item = (u8, &'a PeerAnswer)> + Clone,
    ) -> Option<Basis> {
        let those =
            |counts: fn(&PeerAnswer) -> bool| answers.clone().filter(move |(_, answer)| counts(answer));
        let are_most = |counts| those(counts).count() >= self.voters.majority();
        let is_at_last_address = |index: u8| self.last_addresses[usize::from(index)] != LastAddress::IN_DOUBT;
        let make_majority = |counts| {
            let peers = those(counts).map(|(index, _)| index).filter(|&index| is_at_last_address(index));
            is_at_last_address(self.index()) && self.makes_majority(peers)
        };
        let is_everyone =
            answers.clone().count() + self.voters.among([self.index()]) == self.voters.count().max(1);
        if is_everyone || are_most(|answer| answer.recovered && answer.disk.is_verified) {
            Some(Basis::Verified)
        } else if self.is_proven && make_majority(|answer| answer.recovered || answer.disk.is_proven) {
            Some(Basis::Proven)
        } else if are_most(|answer| answer.recovered) {
            Some(Basis::Recovered)
        } else {
            let is_sound = !self.is_outdated && make_majority(|answer| !answer.disk.is_outdated);
            (is_sound || self.has_operators_word(answers)).then_some(Basis::Bare)
        }
    }

    pub(super) fn has_operators_word<'a>(&self, answers: impl Iterator<Item = (u8, &'a PeerAnswer)>) -> bool {
        self.trusts_disks && self.makes_majority(answers.map(|(index, _)| index))
    }

    /// The peers that the operator's word lets it do without.
    pub(crate) fn given_up(&self) -> impl Iterator<Item = u8> {
        let is_missing = |&index: &u8| index != self.index() && self.answers().all(|(it, _)| it != index);
        (0..self.peers.len() as u8).filter(|_| self.has_operators_word(self.met())).filter(is_missing)
    }

    /// The answers whose frames and registers this intake has synced too.
    pub(super) fn met(&self) -> impl Iterator<Item = (u8, &PeerAnswer)> + Clone {
        (0..).zip(&self.peers).filter_map(|(index, peer)| Some((index, peer.met.as_ref()?)))
    }

    /// The answers that will be [met](Self::met) once this intake has copied all that it was told of.
    pub(super) fn answers(&self) -> impl Iterator<Item = (u8, &PeerAnswer)> + Clone {
        let peers = (0..).zip(&self.peers);
        peers.filter_map(|(index, peer)| Some((index, peer.unmet.as_ref().or(peer.met.as_ref())?)))
    }

    /// Whether it lacks nothing but the frames that it is copying.
    pub(crate) fn has_enough_answers(&self) -> bool {
        self.basis(self.answers()).is_some_and(|basis| basis.knows_every_epoch() || self.has_skipped)
    }

    /// Whether a voter that is heard has yet to answer, because its path or its disk is slow. A stuck disk ends no sync.
    pub(crate) fn awaits_live_peer(&self, now: Time) -> bool {
        let mut unanswered = self.peers.iter().filter(|peer| peer.met.is_none() && peer.unmet.is_none());
        unanswered.any(|peer| {
            let is_syncing = peer.last_synced.is_some_and(|at| now - at < MISSING_INTAKES_WAIT);
            peer.latest.as_ref().is_some_and(|(report, heard)| {
                self.is_vote(report)
                    && now - *heard < INTAKE_DOWN_AFTER
                    && (is_syncing || !self.answers_within(now, report, INTAKE_UNHEARD_AFTER))
            })
        })
    }

    pub(crate) fn has_only_bare_majority(&self) -> bool {
        self.basis(self.met()) == Some(Basis::Bare)
    }

    /// What the answers of these peers would let it recover on, if that needs [`Self::skip_epochs`] first.
    pub(crate) fn basis_after_skip(&self, is_present: impl Fn(u8) -> bool) -> Option<Basis> {
        let basis = self.basis(self.answers().filter(|&(index, _)| is_present(index)))?;
        (self.phase == Phase::Recovering && !self.has_skipped && !self.has_enough_answers()).then_some(basis)
    }
}
