//! Gets a majority of intakes to note the origin leases that servers have asked this one for.

use std::collections::BTreeMap;

use larkspur_base::timing::{ORIGIN_RETRY, ORIGIN_ROUND_TIMEOUT};
use larkspur_types::Time;
use larkspur_wire::{HOLDERS_IN_A_MESSAGE, LeaseholderId, OriginLeaseholder, OriginTopic};
use rustc_hash::FxHashMap;

use super::outlook::QuorumView;

struct OriginLeaseRequest {
    /// When the server asked, on its own clock.
    date: Time,
    came: Time,
    is_noted: bool,
}

struct NotingRound {
    /// Each with the date of its request.
    holders: Vec<(OriginLeaseholder, Time)>,
    began: Time,
    next_send: Time,
    /// By index: the process that has answered, and when that was heard.
    noted_by: BTreeMap<u8, (u64, Time)>,
}

#[derive(Default)]
pub(super) struct Rounds {
    requests: FxHashMap<LeaseholderId, OriginLeaseRequest>,
    /// The requests that are in no round yet.
    waiting: Vec<(OriginLeaseholder, Time)>,
    open: BTreeMap<u64, NotingRound>,
}

impl Rounds {
    /// A server repeats itself until it has the grant, and only its first ask counts.
    pub fn request(&mut self, now: Time, holder: OriginLeaseholder, date: Time) {
        self.requests.entry(holder.id).or_insert_with(|| {
            self.waiting.push((holder, date));
            OriginLeaseRequest { date, came: now, is_noted: false }
        });
    }

    /// The server wanted no lease in an ask that it `sent` then.
    pub fn withdraw(&mut self, id: LeaseholderId, sent: Time) {
        if self.requests.get(&id).is_some_and(|request| request.date < sent) {
            self.requests.remove(&id);
        }
    }

    /// The date of the lease that may be granted to this process.
    pub fn noted(&self, id: LeaseholderId) -> Option<Time> {
        self.requests.get(&id).filter(|request| request.is_noted).map(|request| request.date)
    }

    pub fn hear_noted(&mut self, now: Time, round: u64, index: u8, incarnation: u64) {
        if let Some(round) = self.open.get_mut(&round) {
            let answer = round.noted_by.entry(index).or_insert((incarnation, now));
            if answer.0 != incarnation {
                *answer = (incarnation, now);
            }
        }
    }

    /// Returns the notes to send, and to whom.
    pub fn tick(
        &mut self,
        now: Time,
        outlook: &QuorumView,
        rng: &mut fastrand::Rng,
    ) -> Vec<(u8, OriginTopic)> {
        for holders in std::mem::take(&mut self.waiting).chunks(HOLDERS_IN_A_MESSAGE) {
            let round = NotingRound {
                holders: holders.into(),
                began: now,
                next_send: now,
                noted_by: BTreeMap::new(),
            };
            self.open.insert(rng.u64(..), round);
        }
        self.requests.retain(|_, request| now - request.came < ORIGIN_ROUND_TIMEOUT);
        let mut notes = Vec::new();
        self.open.retain(|&number, round| {
            if round.is_noted(outlook) {
                for (holder, date) in &round.holders {
                    self.requests.entry(holder.id).and_modify(|it| it.is_noted |= it.date == *date);
                }
                return false;
            }
            if round.next_send <= now {
                round.next_send = now + ORIGIN_RETRY;
                let holders = || round.holders.clone();
                let silent = outlook.processes.keys().filter(|&&index| !round.has_answered(index, outlook));
                notes.extend(
                    silent.map(|&index| (index, OriginTopic::Note { round: number, holders: holders() })),
                );
            }
            now - round.began < ORIGIN_ROUND_TIMEOUT
        });
        notes
    }
}

impl NotingRound {
    fn has_answered(&self, index: u8, outlook: &QuorumView) -> bool {
        self.noted_by.get(&index).is_some_and(|&(incarnation, _)| outlook.is_present(index, incarnation))
    }

    /// An answer counts only if its process still held its index in a confirmation that began after all the answers came.
    /// So a successor that has forgotten the lease copies the others only once they have it.
    fn is_noted(&self, outlook: &QuorumView) -> bool {
        let confirmed = self.noted_by.iter().filter(|(_, (_, heard))| Some(*heard) < outlook.confirmed_as_of);
        outlook
            .voters
            .are_most(confirmed.map(|(&index, _)| index).filter(|&it| self.has_answered(it, outlook)))
    }
}
