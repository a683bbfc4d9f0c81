//! Follows the host's proposal until it is settled, and decides when to bid for the lead.

use std::time::Duration;

use larkspur_base::timing::{LEADER_TURN, PROPOSAL_TIMEOUT, TICK};
use larkspur_types::Time;

use crate::entry::{Base, MAX_TABLE_BYTES, TableContent, TableEntry};
use crate::replica::Replica;
use crate::rules::RevisionId;

const MAX_DOUBLINGS: u32 = 3;

/// Why a change to the table was not acknowledged. Only after `Unknown` can it still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableRefusal {
    /// The newer version is installed already, so the host can check its change against that at once.
    #[error("another change to the table came first")]
    Conflict,
    #[error("this intake is still making an earlier change to the table")]
    Busy,
    #[error("a change to the table holds at most {} MiB", MAX_TABLE_BYTES >> 20)]
    TooLarge,
    #[error("the change was not made, because this intake is not in touch with a majority of intakes")]
    Unavailable,
    #[error(
        "the publishers take no change until the missing intakes return, since one of them may hold a later change. \
         If they are gone for good, make sure that they are off and run `larkspur intakes give-up`"
    )]
    Frozen,
    /// If it does take effect, it does so directly on top of the version that it was proposed for.
    #[error("the change was not saved in time, but may still take effect")]
    Unknown,
}

/// A proposal's ticket, and its version or why it has none.
pub(crate) type ProposalOutcome = (u64, Result<u64, TableRefusal>);

struct PendingChange {
    ticket: u64,
    base: u64,
    content: TableContent,
    deadline: Time,
    /// The revision that it was proposed on, and the one that it leads to.
    sent: Option<(RevisionId, RevisionId)>,
}

#[derive(Default)]
pub(super) struct Proposer {
    request: Option<PendingChange>,
    quiet_until: Time,
    /// How many changes in a row have come before the host's.
    losses: u64,
    /// The round in which to bid once, now that a change has been chosen.
    next_round: Option<u64>,
    /// When a host whose change has lost is taken not to offer it again.
    idle_at: Option<Time>,
    /// Rivals' bids since the last change was chosen.
    rival_bids: u32,
}

impl Proposer {
    pub fn submit(
        &mut self,
        now: Time,
        ticket: u64,
        base: u64,
        content: TableContent,
    ) -> Result<(), TableRefusal> {
        if content.bytes() > MAX_TABLE_BYTES {
            return Err(TableRefusal::TooLarge);
        }
        if self.request.is_some() {
            return Err(TableRefusal::Busy);
        }
        let deadline = now + PROPOSAL_TIMEOUT + Duration::from_secs(content.bytes() as u64 >> 20);
        self.idle_at = None;
        self.request = Some(PendingChange { ticket, base, content, deadline, sent: None });
        Ok(())
    }

    pub fn has_change_for(&self, base: RevisionId) -> bool {
        self.request.as_ref().is_some_and(|request| request.base == base.version)
    }

    /// The host's change, if it is meant for `base` and has not been proposed yet.
    pub fn take_change(&mut self, base: RevisionId, revision: RevisionId) -> Option<TableContent> {
        let request =
            self.request.as_mut().filter(|request| request.base == base.version && request.sent.is_none())?;
        request.sent = Some((base, revision));
        Some(std::mem::take(&mut request.content))
    }

    pub fn may_bid(&self, now: Time) -> bool {
        self.quiet_until <= now
    }

    /// Each further bid that brings no change earns a longer turn, in case round trips are long.
    pub fn notice_rival(&mut self, now: Time, rng: &mut fastrand::Rng) {
        let turn = LEADER_TURN * (1 << (self.rival_bids / 2).min(MAX_DOUBLINGS));
        self.quiet_until = now + turn + turn.mul_f32(rng.f32());
        self.rival_bids = self.rival_bids.saturating_add(1);
    }

    /// A host whose change has lost will offer it again, so the intake bids while the winner's is being saved.
    /// The one that has lost most often bids highest, and nobody starves. `round` is the winner's.
    pub fn notice_commit(&mut self, chosen: RevisionId, round: u64) {
        let has_lost = |request: &PendingChange| request.sent.is_none_or(|(_, revision)| revision != chosen);
        let has_lost = self.request.as_ref().is_some_and(has_lost);
        self.losses += u64::from(has_lost);
        self.next_round = has_lost.then(|| round.saturating_add(self.losses));
        (self.rival_bids, self.quiet_until) = (0, Time::ZERO);
    }

    /// Whether the bid that it made on losing has just turned out to be needless.
    pub fn take_idle(&mut self, now: Time) -> bool {
        self.idle_at.take_if(|at| *at <= now).is_some()
    }

    pub fn notice_withdrawal(&mut self) {
        self.quiet_until = Time::ZERO;
    }

    pub fn take_next_round(&mut self) -> Option<u64> {
        self.next_round.take()
    }

    pub fn settle(&mut self, now: Time, replica: &Replica) -> Option<ProposalOutcome> {
        let request = self.request.as_ref()?;
        if replica.installed() > request.base {
            let outcome = request.sent.map_or(Err(TableRefusal::Conflict), |(base, revision)| {
                match replica.log.between(base, u64::MAX).first() {
                    Some(next) if next.revision == revision => Ok(revision.version),
                    Some(TableEntry { base: Base::Revision(_), .. }) => Err(TableRefusal::Conflict),
                    // A snapshot has taken the place of the change that would tell.
                    _ => Err(TableRefusal::Unknown),
                }
            });
            match outcome {
                Err(TableRefusal::Conflict) => self.idle_at = Some(now + TICK),
                _ => self.losses = 0,
            }
            Some((self.request.take()?.ticket, outcome))
        } else if request.deadline <= now {
            self.give_up()
        } else {
            None
        }
    }

    pub fn give_up(&mut self) -> Option<ProposalOutcome> {
        let request = self.request.take()?;
        let refusal = if request.sent.is_some() { TableRefusal::Unknown } else { TableRefusal::Unavailable };
        Some((request.ticket, Err(refusal)))
    }
}
