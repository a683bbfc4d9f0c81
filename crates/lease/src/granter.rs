//! An intake's side of servers' leases.
//!
//! It notes when each ask came. An ask that came before the intake's confirmation began was sent before then too, so
//! the time in that ask is a safe date for a lease, on the server's own clock. No clock is compared with another.

use std::collections::VecDeque;

use larkspur_base::timing::SERVER_SILENT_AFTER;
use larkspur_credentials::ServerId;
use larkspur_types::position::Progress;
use larkspur_types::{STALENESS_BOUND, Time, lease_term};
use rustc_hash::FxHashMap;

use crate::holders::Leaseholders;

/// Enough for a confirmation that takes most of a second. Beyond that every other one is dropped.
const MAX_ARRIVALS: usize = 32;
/// Of one server, within the staleness bound. So a stolen key cannot fill the intake's memory.
const MAX_PROCESSES: usize = 32;

/// One process of one server. Only that server's key can speak for it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ServerProcess {
    pub server: ServerId,
    pub incarnation: u64,
}

#[derive(Clone, Copy)]
struct AskTimes {
    /// On the server's clock.
    sent: Time,
    /// On the intake's.
    came: Time,
}

struct AskHistory {
    incarnation: u64,
    /// Never empty, and rising in both times.
    arrivals: VecDeque<AskTimes>,
    /// The latest date that it has said its lease has.
    dated: Time,
    /// It has said that its lease has run out, so it may be getting no answers. Until then its asks keep it in touch no longer.
    lapsed_until: Time,
}

impl AskHistory {
    fn newest(&self) -> AskTimes {
        self.arrivals[self.arrivals.len() - 1]
    }

    /// The last ask that came before `as_of`. Earlier ones are of no further use.
    fn last_before(&mut self, as_of: Time) -> Option<AskTimes> {
        let last = self.arrivals.partition_point(|arrival| arrival.came < as_of).checked_sub(1)?;
        self.arrivals.drain(..last);
        Some(self.arrivals[0])
    }
}

/// Invariant: a process is entered among the holders before its grant is returned, so receipts wait for it.
pub struct Granter {
    processes: FxHashMap<ServerId, Vec<AskHistory>>,
    holders: Leaseholders<ServerProcess>,
}

impl Granter {
    pub fn new(intakes: usize) -> Self {
        Self { processes: FxHashMap::default(), holders: Leaseholders::new(intakes) }
    }

    /// Whether this was the last ask to come. Couriers repeat most of them.
    pub fn has_heard(&self, asker: ServerProcess, sent: Time) -> bool {
        let mut processes = self.processes.get(&asker.server).into_iter().flatten();
        processes.any(|process| process.incarnation == asker.incarnation && process.newest().sent == sent)
    }

    pub fn has_left(&self, asker: ServerProcess) -> bool {
        let mut processes = self.processes.get(&asker.server).into_iter().flatten();
        processes.any(|process| process.incarnation == asker.incarnation && process.dated == Time::NEVER)
    }

    /// Takes an authentic ask, in which the asker says what it has applied and how its lease is `dated`. Returns
    /// whether it is that process's newest.
    pub fn hear(
        &mut self,
        now: Time,
        asker: ServerProcess,
        sent: Time,
        progress: &Progress,
        dated: Time,
    ) -> bool {
        let (arrival, mut is_in_touch, mut is_newest) = (AskTimes { sent, came: now }, true, false);
        let processes = self.processes.entry(asker.server).or_default();
        if let Some(process) = processes.iter_mut().find(|it| it.incarnation == asker.incarnation) {
            process.dated = process.dated.max(dated);
            // A short ask gives no date.
            if dated != Time::ZERO {
                let has_lapsed = sent - process.dated > lease_term(STALENESS_BOUND);
                process.lapsed_until = if has_lapsed { now + SERVER_SILENT_AFTER } else { Time::ZERO };
            }
            is_in_touch = process.lapsed_until <= now;
            is_newest = sent >= process.newest().sent;
            if sent > process.newest().sent {
                // An intake that only hears of the server uses none up, and needs a recent one when the server turns to it.
                if process.arrivals.len() == MAX_ARRIVALS {
                    process.arrivals = process.arrivals.iter().copied().step_by(2).collect();
                }
                process.arrivals.push_back(arrival);
            }
        } else if processes.len() < MAX_PROCESSES {
            is_newest = true;
            processes.push(AskHistory {
                incarnation: asker.incarnation,
                arrivals: [arrival].into(),
                dated,
                lapsed_until: Time::ZERO,
            });
        }
        self.holders.hear(&asker, if is_in_touch { now } else { Time::ZERO }, progress, dated);
        is_newest
    }

    /// Takes the word of a later process of the same server that this one serves no more. It counts as a goodbye.
    pub fn end(&mut self, now: Time, asker: ServerProcess) {
        self.hear(now, asker, Time::NEVER, &Progress::default(), Time::NEVER);
    }

    /// The asker has applied this much, by an ask that has been heard.
    pub fn record(&mut self, asker: ServerProcess, progress: &Progress) {
        self.holders.record(&asker, progress);
    }

    /// What grants must demand, if the intake's confirmation demands `confirmed`. So a newcomer cannot make
    /// an earlier report false.
    pub fn demand(&self, confirmed: &Progress) -> Progress {
        let mut demand = confirmed.clone();
        demand.raise_to(self.holders.reported());
        demand
    }

    /// Grants a lease on the confirmation that began at `as_of`, if that would renew the asker's. Returns its date.
    pub fn grant(&mut self, asker: ServerProcess, progress: &Progress, as_of: Time) -> Option<Time> {
        let processes = self.processes.get_mut(&asker.server)?;
        let process = processes.iter_mut().find(|process| process.incarnation == asker.incarnation)?;
        let arrival = process.last_before(as_of).filter(|arrival| arrival.sent > process.dated)?;
        self.holders.enrol(asker, arrival.came, arrival.sent);
        // A server that asks two intakes is dropped and enrolled here again and again, and must not lag for that.
        let heard = Some(process.newest().came).filter(|&came| process.lapsed_until <= came);
        self.holders.hear(&asker, heard.unwrap_or(Time::ZERO), progress, Time::ZERO);
        assert!(arrival.came < as_of, "a lease is dated after its confirmation began");
        assert!(self.holders.holds(&asker), "receipts would not wait for a leaseholder");
        Some(arrival.sent)
    }

    pub fn forget_positions(&mut self) {
        self.holders.forget_positions();
    }

    pub fn holders(&self) -> usize {
        self.holders.count()
    }

    /// What this intake, which has come as far as `own`, and all its leaseholders have applied. Then the same of those
    /// that it has heard `since` then, if there are any.
    pub fn progress(&mut self, own: Progress, since: Time) -> (Progress, Option<Progress>) {
        self.holders.progress(own, since)
    }

    /// Stops waiting for leases that began before `horizon`, and forgets those who have stopped asking.
    pub fn expire(&mut self, now: Time, horizon: Time) {
        self.holders.expire(horizon);
        self.processes.retain(|_, processes| {
            processes.retain(|process| now - process.newest().came < STALENESS_BOUND);
            !processes.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use larkspur_types::position::Position;

    const ASKER: ServerProcess = ServerProcess { server: ServerId(1), incarnation: 7 };

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn through(position: u64) -> Progress {
        Progress { positions: [Position(position)].into_iter().collect(), table: 0 }
    }

    /// Its one holder has come as far as 3, on a lease that is dated 500 there and began at 100 here.
    fn with_holder() -> Granter {
        let mut granter = Granter::new(1);
        granter.hear(at(100), ASKER, at(500), &through(0), Time::ZERO);
        assert_eq!(granter.grant(ASKER, &through(0), at(101)), Some(at(500)));
        granter.hear(at(101), ASKER, at(501), &through(3), at(500));
        granter
    }

    #[test]
    fn a_lease_is_dated_by_the_last_ask_that_came_before_the_confirmation_began() {
        let mut granter = Granter::new(1);
        for (came, sent) in [(100, 500), (101, 501), (102, 499), (103, 503)] {
            granter.hear(at(came), ASKER, at(sent), &through(0), Time::ZERO);
        }
        let dates = [100, 101, 103, 104].map(|as_of| granter.grant(ASKER, &through(0), at(as_of)));
        assert_eq!(dates, [None, Some(at(500)), Some(at(501)), Some(at(503))]);
    }

    #[test]
    fn a_silent_holder_holds_progress_back_until_its_lease_has_run_out() {
        let mut granter = with_holder();
        granter.expire(at(200), at(100));
        assert_eq!(granter.progress(through(9), Time::ZERO).0, through(3));
        granter.expire(at(200), at(101));
        assert_eq!(granter.progress(through(9), Time::ZERO).0, through(9));
    }

    #[test]
    fn a_holder_with_a_later_lease_from_elsewhere_is_not_waited_for_nor_enrolled_by_a_late_ask() {
        let mut granter = with_holder();
        granter.hear(at(102), ASKER, at(503), &through(3), at(502));
        granter.hear(at(102), ASKER, at(501), &through(3), at(500));
        assert_eq!(granter.grant(ASKER, &through(0), at(102)), None);
        assert_eq!(granter.progress(through(9), Time::ZERO).0, through(9));
    }

    #[test]
    fn one_server_cannot_speak_for_another() {
        let mut granter = with_holder();
        granter.hear(
            at(102),
            ServerProcess { server: ServerId(2), ..ASKER },
            at(502),
            &through(9),
            Time::NEVER,
        );
        assert_eq!(granter.progress(through(9), Time::ZERO).0, through(3));
    }

    #[test]
    fn a_newcomer_must_hold_what_was_already_reported_applied() {
        let mut granter = Granter::new(1);
        assert_eq!(granter.progress(through(9), Time::ZERO).0, through(9));
        assert_eq!(granter.demand(&through(1)), through(9));
    }

    #[test]
    fn a_server_with_too_many_processes_takes_no_room_from_another() {
        let mut granter = Granter::new(1);
        let is_granted = |granter: &mut Granter, asker| {
            granter.hear(at(100), asker, at(500), &through(0), Time::ZERO);
            granter.grant(asker, &through(0), at(101)).is_some()
        };
        let granted =
            (0..1000).filter(|&incarnation| is_granted(&mut granter, ServerProcess { incarnation, ..ASKER }));
        assert_eq!(granted.count(), MAX_PROCESSES);
        assert!(is_granted(&mut granter, ServerProcess { server: ServerId(2), ..ASKER }));
    }
}
