//! The publishers: an open-loop load with retries. They act between rounds, outside every city.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;

use anyhow::Result;
use larkspur_keys::{Tag, Url};
use larkspur_protocol::{Position, PurgeId, Span, SpanSet, Voters};
use larkspur_scenario::{
    ATTEMPT_TIMEOUT_US, Attempt, Copies, Ledger, MAX_ATTEMPTS, Micros, Outcome, Owner, Request, Requests,
};
use larkspur_types::Purge;

use crate::environment::{Notice, TimedNotice};
use crate::event::{EventKind, Input, Submission};
use crate::operators::Operators;
use crate::receipts::Receipts;
use crate::shared::{Shared, Timebase};

pub struct Publishers<'run> {
    shared: &'run Shared<'run>,
    requests: Peekable<Requests>,
    /// By the time of their next attempt, and the request's ID.
    waiting: BTreeMap<(Micros, u64), PendingRequest>,
    /// In order of ticket, and so of time.
    open_attempts: VecDeque<Option<OpenAttempt>>,
    first_ticket: u64,
    /// For each intake and stream: what it has ever had synced.
    synced: Vec<Vec<SpanSet>>,
    /// For each intake: the voters that its disk has named, and from when.
    voters: Vec<Vec<(Micros, Voters)>>,
    pub attempts: Vec<Attempt>,
    pub ledger: Ledger,
    pub receipts: Receipts,
    pub operators: Operators<'run>,
    pub purges_acknowledged: u64,
}

struct PendingRequest {
    request: Request,
    attempts_made: usize,
}

struct OpenAttempt {
    pending: PendingRequest,
    owner: Owner,
    intake: usize,
    sent_us: Micros,
    arrived_us: Micros,
}

impl<'run> Publishers<'run> {
    pub fn new(shared: &'run Shared) -> Result<Self> {
        let intakes = shared.plan.world.intakes().len();
        Ok(Self {
            shared,
            requests: shared.plan.requests(|_| true)?.peekable(),
            waiting: BTreeMap::new(),
            open_attempts: VecDeque::new(),
            first_ticket: 0,
            synced: vec![vec![SpanSet::default(); intakes]; intakes],
            voters: vec![Vec::new(); intakes],
            attempts: Vec::new(),
            ledger: Ledger::new(shared.plan),
            receipts: Receipts::default(),
            operators: Operators::new(shared.plan),
            purges_acknowledged: 0,
        })
    }

    /// Sends all that is due in the coming round.
    pub fn send(
        &mut self,
        timebase: Timebase,
        round_ns: std::ops::Range<u64>,
        mut post: impl FnMut(u64, usize, EventKind),
    ) -> Result<()> {
        let (start_us, end_us) = (timebase.harness_us(round_ns.start), timebase.harness_us(round_ns.end));
        self.time_out(start_us);
        self.operators.send(timebase, round_ns.clone(), |at_ns, intake, input| {
            post(at_ns, intake, EventKind::Input(input))
        });
        let mut post = |arrived_us, intake, input| {
            post(timebase.true_ns(arrived_us).max(round_ns.start), intake, EventKind::Input(input));
        };
        while let Some(request) =
            self.requests.next_if(|next| !next.as_ref().is_ok_and(|it| it.at_us > end_us))
        {
            let request = request?;
            self.attempt(request.at_us, PendingRequest { request, attempts_made: 0 }, start_us, &mut post);
        }
        while let Some(entry) = self.waiting.first_entry().filter(|entry| entry.key().0 <= end_us) {
            let ((sent_us, _), pending) = entry.remove_entry();
            self.attempt(sent_us, pending, start_us, &mut post);
        }
        Ok(())
    }

    fn attempt(
        &mut self,
        sent_us: Micros,
        pending: PendingRequest,
        now_us: Micros,
        post: &mut impl FnMut(Micros, usize, Input),
    ) {
        let (plan, city) = (self.shared.plan, pending.request.city);
        let intake = plan.intakes_by_distance(city)[pending.attempts_made];
        // A retry may have been decided a part of a round too late to arrive on time.
        let arrived_us = (sent_us + one_way_us(self.shared, city, intake)).max(now_us);
        let owner = plan.table.ownership_at(pending.request.publisher, sent_us).owner;
        let purges = self.fingerprint(&pending.request, owner);
        let claims_host = !pending.request.urls.is_empty() && plan.table.sites.contains(&owner.site);
        let open = OpenAttempt { pending, owner, intake, sent_us, arrived_us };
        match purges {
            _ if !plan.schedule.publisher_reaches(city, intake, sent_us) => {
                self.end(open, sent_us, Outcome::Unreachable);
            }
            None => self.end(open, 2 * arrived_us - sent_us, Outcome::Refused),
            Some(purges) => {
                let ticket = self.first_ticket + self.open_attempts.len() as u64;
                self.open_attempts.push_back(Some(open));
                let submission = Submission { ticket, purges, sender: owner, claims_host };
                post(arrived_us, intake, Input::Submit(Box::new(submission)));
            }
        }
    }

    /// What the intake's HTTP side would make of the request, unless it would refuse it.
    fn fingerprint(&self, request: &Request, owner: Owner) -> Option<Vec<Purge>> {
        let keys = self.shared.publisher_keys[owner.site as usize][usize::from(owner.is_heir)];
        let urls = request.urls.iter().map(|url| Some(keys.url(&Url::parse(url).ok()?)));
        let tags = request.tags.iter().map(|tag| Some(keys.tag(&Tag::parse(tag).ok()?)));
        urls.chain(tags).map(|fingerprint| Some(Purge::new(fingerprint?, request.soft))).collect()
    }

    /// No attempt that is still open reached its intake before this.
    pub fn oldest_open_us(&self) -> Micros {
        self.open_attempts.iter().flatten().map(|open| open.arrived_us).min().unwrap_or(Micros::MAX)
    }

    fn time_out(&mut self, now_us: Micros) {
        let is_over = |slot: &mut Option<OpenAttempt>| {
            slot.as_ref().is_none_or(|it| it.sent_us + ATTEMPT_TIMEOUT_US <= now_us)
        };
        while let Some(slot) = self.open_attempts.pop_front_if(is_over) {
            self.first_ticket += 1;
            if let Some(open) = slot {
                let ended_us = open.sent_us + ATTEMPT_TIMEOUT_US;
                self.end(open, ended_us, Outcome::TimedOut);
            }
        }
    }

    /// Takes the intakes' notices in order of time.
    pub fn hear(
        &mut self,
        timebase: Timebase,
        round_end_ns: u64,
        TimedNotice { at_ns, intake, notice }: TimedNotice,
    ) {
        let at_us = timebase.harness_us(at_ns);
        match notice {
            Notice::Opened(held) => {
                for (synced, held) in self.synced[intake].iter_mut().zip(held) {
                    synced.insert(Span { after: Position(0), through: held.prefix() });
                    held.above().iter().for_each(|&span| synced.insert(span));
                }
            }
            Notice::Synced(frames) => {
                frames
                    .iter()
                    .for_each(|frame| self.synced[intake][usize::from(frame.stream)].insert(frame.span()));
            }
            Notice::Voters(voters) => {
                if self.voters[intake].last().is_none_or(|&(_, last)| last != voters) {
                    self.voters[intake].push((at_us, voters));
                }
            }
            Notice::Edited { edit, version } => {
                self.operators.hear(timebase, round_end_ns, intake, edit, version)
            }
            Notice::Unreachable { ticket } => self.reply(ticket, at_us, |_| Outcome::Unreachable),
            Notice::Settled { ticket, id: None } => self.reply(ticket, at_us, |_| Outcome::Refused),
            Notice::Settled { ticket, id: Some(id) } => {
                let Some(&mut Some(OpenAttempt { arrived_us, .. })) = self.slot(ticket) else { return };
                self.shared.acknowledged.write().add(id, timebase.true_ns(arrived_us), at_ns);
                let synced_copies = self.synced_copies(id, intake, arrived_us);
                self.reply(ticket, at_us, |arrived_us| Outcome::Saved {
                    id: id.into(),
                    arrived_us,
                    synced_copies,
                });
            }
        }
    }

    /// If the voters changed while the request was at the intake, a majority of any of them will do.
    fn synced_copies(&self, id: PurgeId, intake: usize, arrived_us: Micros) -> Option<Copies> {
        let span =
            Span { after: Position(id.position.0.saturating_sub(id.frames.into())), through: id.position };
        let has_synced = |&index: &u8| self.synced[usize::from(index)][usize::from(id.stream)].contains(span);
        let holders = || (0..self.synced.len() as u8).filter(has_synced);
        let all = &self.voters[intake];
        let since = all.partition_point(|&(from_us, _)| from_us < arrived_us).saturating_sub(1);
        let (_, voters) = all[since..].iter().max_by_key(|(_, voters)| voters.are_most(holders()))?;
        Some(Copies { synced: voters.among(holders()) as u8, voters: voters.count() as u8 })
    }

    fn slot(&mut self, ticket: u64) -> Option<&mut Option<OpenAttempt>> {
        self.open_attempts.get_mut(ticket.checked_sub(self.first_ticket)? as usize)
    }

    /// A reply that is late or cut off leaves its attempt to time out.
    fn reply(&mut self, ticket: u64, at_us: Micros, outcome: impl FnOnce(Micros) -> Outcome) {
        let shared = self.shared;
        let ended_us =
            |open: &OpenAttempt| at_us + one_way_us(shared, open.pending.request.city, open.intake);
        let is_heard = |open: &mut OpenAttempt| {
            ended_us(open) < open.sent_us + ATTEMPT_TIMEOUT_US
                && shared.plan.schedule.publisher_reaches(open.pending.request.city, open.intake, at_us)
        };
        if let Some(open) = self.slot(ticket).and_then(|slot| slot.take_if(is_heard)) {
            let (ended_us, outcome) = (ended_us(&open), outcome(open.arrived_us));
            self.end(open, ended_us, outcome);
        }
    }

    fn end(
        &mut self,
        OpenAttempt { mut pending, owner, intake, sent_us, .. }: OpenAttempt,
        ended_us: Micros,
        outcome: Outcome,
    ) {
        let plan = self.shared.plan;
        let attempt = Attempt::new(&pending.request, intake, sent_us, ended_us, outcome);
        self.attempts.push(attempt);
        pending.attempts_made += 1;
        if let Some((id, _)) = attempt.saved() {
            self.ledger.enter(&attempt);
            self.purges_acknowledged += u64::from(attempt.purges);
            if plan.readers.is_watched(attempt.request) {
                self.receipts.watch(&attempt, id, owner);
            }
        } else if pending.attempts_made < plan.world.intakes().len().min(MAX_ATTEMPTS) {
            self.waiting.insert((ended_us, attempt.request), pending);
        }
    }
}

/// Between a publisher and an intake. HTTP is outside the protocol, so only a partition touches it.
pub fn one_way_us(shared: &Shared, city: usize, intake: usize) -> Micros {
    let world = &shared.plan.world;
    (world.one_way_ms(city, world.intakes()[intake]) * 1e3) as Micros
}
