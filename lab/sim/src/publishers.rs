//! The publishers: an open-loop load with retries. They act between rounds, outside every city.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;

use anyhow::Result;
use larkspur_keys::{Tag, Url};
use larkspur_protocol::{Position, PurgeId, Span, SpanSet};
use larkspur_scenario::{
    ATTEMPT_TIMEOUT_US, Attempt, Ledger, MAX_ATTEMPTS, Micros, Outcome, Owner, Request, Requests,
};
use larkspur_types::Purge;

use crate::event::{Input, What};
use crate::intake::Submission;
use crate::operators::Operators;
use crate::receipts::Receipts;
use crate::stage::{Epoch, Stage};
use crate::surroundings::{Bulletin, News};

pub struct Publishers<'stage> {
    stage: &'stage Stage<'stage>,
    requests: Peekable<Requests>,
    /// By the time of their next attempt, and the request's ID.
    waiting: BTreeMap<(Micros, u64), Errand>,
    /// In order of ticket, and so of time.
    in_flight: VecDeque<Option<Flight>>,
    first_ticket: u64,
    /// For each intake and stream: what it has ever had synced.
    synced: Vec<Vec<SpanSet>>,
    pub attempts: Vec<Attempt>,
    pub ledger: Ledger,
    pub receipts: Receipts,
    pub operators: Operators<'stage>,
    pub purges_acknowledged: u64,
}

struct Errand {
    request: Request,
    attempts_made: usize,
}

struct Flight {
    errand: Errand,
    owner: Owner,
    intake: usize,
    sent_us: Micros,
    arrived_us: Micros,
}

impl<'stage> Publishers<'stage> {
    pub fn new(stage: &'stage Stage) -> Result<Self> {
        let intakes = stage.plan.world.intakes().len();
        Ok(Self {
            stage,
            requests: stage.plan.requests(|_| true)?.peekable(),
            waiting: BTreeMap::new(),
            in_flight: VecDeque::new(),
            first_ticket: 0,
            synced: vec![vec![SpanSet::default(); intakes]; intakes],
            attempts: Vec::new(),
            ledger: Ledger::new(stage.plan),
            receipts: Receipts::default(),
            operators: Operators::new(stage.plan),
            purges_acknowledged: 0,
        })
    }

    /// Sends all that is due in the coming round.
    pub fn send(
        &mut self,
        epoch: Epoch,
        round_ns: std::ops::Range<u64>,
        mut post: impl FnMut(u64, usize, What),
    ) -> Result<()> {
        let (start_us, end_us) = (epoch.harness_us(round_ns.start), epoch.harness_us(round_ns.end));
        self.time_out(start_us);
        self.operators
            .send(epoch, round_ns.clone(), |at_ns, intake, input| post(at_ns, intake, What::Input(input)));
        let mut post = |arrived_us, intake, input| {
            post(epoch.true_ns(arrived_us).max(round_ns.start), intake, What::Input(input));
        };
        while let Some(request) =
            self.requests.next_if(|next| !next.as_ref().is_ok_and(|it| it.at_us > end_us))
        {
            let request = request?;
            self.attempt(request.at_us, Errand { request, attempts_made: 0 }, start_us, &mut post);
        }
        while let Some(entry) = self.waiting.first_entry().filter(|entry| entry.key().0 <= end_us) {
            let ((sent_us, _), errand) = entry.remove_entry();
            self.attempt(sent_us, errand, start_us, &mut post);
        }
        Ok(())
    }

    fn attempt(
        &mut self,
        sent_us: Micros,
        errand: Errand,
        now_us: Micros,
        post: &mut impl FnMut(Micros, usize, Input),
    ) {
        let (plan, city) = (self.stage.plan, errand.request.city);
        let intake = plan.intakes_by_distance(city)[errand.attempts_made];
        // A retry may have been decided a part of a round too late to arrive on time.
        let arrived_us = (sent_us + one_way_us(self.stage, city, intake)).max(now_us);
        let owner = plan.table.tenure_at(errand.request.publisher, sent_us).owner;
        let purges = self.fingerprint(&errand.request, owner);
        let claim =
            (!errand.request.urls.is_empty() && plan.table.sites.contains(&owner.site)).then_some(owner);
        let flight = Flight { errand, owner, intake, sent_us, arrived_us };
        match purges {
            _ if !plan.schedule.publisher_reaches(city, intake, sent_us) => {
                self.end(flight, sent_us, Outcome::Unreachable);
            }
            None => self.end(flight, 2 * arrived_us - sent_us, Outcome::Refused),
            Some(purges) => {
                let ticket = self.first_ticket + self.in_flight.len() as u64;
                self.in_flight.push_back(Some(flight));
                post(arrived_us, intake, Input::Submit(Box::new(Submission { ticket, purges, claim })));
            }
        }
    }

    /// What the intake's HTTP side would make of the request, unless it would refuse it.
    fn fingerprint(&self, request: &Request, owner: Owner) -> Option<Vec<Purge>> {
        let keys = self.stage.publisher_keys[owner.site as usize][usize::from(owner.is_heir)];
        let urls = request.urls.iter().map(|url| Some(keys.url(&Url::parse(url).ok()?)));
        let tags = request.tags.iter().map(|tag| Some(keys.tag(&Tag::parse(tag).ok()?)));
        urls.chain(tags).map(|fingerprint| Some(Purge::new(fingerprint?, request.soft))).collect()
    }

    fn time_out(&mut self, now_us: Micros) {
        let is_over = |slot: &mut Option<Flight>| {
            slot.as_ref().is_none_or(|it| it.sent_us + ATTEMPT_TIMEOUT_US <= now_us)
        };
        while let Some(slot) = self.in_flight.pop_front_if(is_over) {
            self.first_ticket += 1;
            if let Some(flight) = slot {
                let ended_us = flight.sent_us + ATTEMPT_TIMEOUT_US;
                self.end(flight, ended_us, Outcome::TimedOut);
            }
        }
    }

    /// Takes the intakes' news in order of time.
    pub fn hear(&mut self, epoch: Epoch, round_end_ns: u64, Bulletin { at_ns, intake, news }: Bulletin) {
        let at_us = epoch.harness_us(at_ns);
        match news {
            News::Opened(held) => {
                for (synced, held) in self.synced[intake].iter_mut().zip(held) {
                    synced.insert(Span { after: Position(0), through: held.prefix() });
                    held.above().iter().for_each(|&span| synced.insert(span));
                }
            }
            News::Synced(frames) => {
                frames
                    .iter()
                    .for_each(|frame| self.synced[intake][usize::from(frame.stream)].insert(frame.span()));
            }
            News::Edited { errand, version } => {
                self.operators.hear(epoch, round_end_ns, intake, errand, version)
            }
            News::Unreachable { ticket } => self.reply(ticket, at_us, |_| Outcome::Unreachable),
            News::Settled { ticket, id: None } => self.reply(ticket, at_us, |_| Outcome::Refused),
            News::Settled { ticket, id: Some(id) } => {
                let synced_copies = Some(self.synced_copies(id));
                let stage = self.stage;
                if let Some(Some(flight)) = self.slot(ticket) {
                    stage.book.write().enter(id, epoch.true_ns(flight.arrived_us), at_ns);
                }
                self.reply(ticket, at_us, |arrived_us| Outcome::Saved {
                    id: id.into(),
                    arrived_us,
                    synced_copies,
                });
            }
        }
    }

    fn synced_copies(&self, id: PurgeId) -> u8 {
        let span =
            Span { after: Position(id.position.0.saturating_sub(id.frames.into())), through: id.position };
        self.synced.iter().filter(|streams| streams[usize::from(id.stream)].contains(span)).count() as u8
    }

    fn slot(&mut self, ticket: u64) -> Option<&mut Option<Flight>> {
        self.in_flight.get_mut(ticket.checked_sub(self.first_ticket)? as usize)
    }

    /// A reply that is late or cut off leaves its attempt to time out.
    fn reply(&mut self, ticket: u64, at_us: Micros, outcome: impl FnOnce(Micros) -> Outcome) {
        let stage = self.stage;
        let ended_us = |flight: &Flight| at_us + one_way_us(stage, flight.errand.request.city, flight.intake);
        let is_heard = |flight: &mut Flight| {
            ended_us(flight) < flight.sent_us + ATTEMPT_TIMEOUT_US
                && stage.plan.schedule.publisher_reaches(flight.errand.request.city, flight.intake, at_us)
        };
        if let Some(flight) = self.slot(ticket).and_then(|slot| slot.take_if(is_heard)) {
            let (ended_us, outcome) = (ended_us(&flight), outcome(flight.arrived_us));
            self.end(flight, ended_us, outcome);
        }
    }

    fn end(
        &mut self,
        Flight { mut errand, owner, intake, sent_us, .. }: Flight,
        ended_us: Micros,
        outcome: Outcome,
    ) {
        let plan = self.stage.plan;
        let attempt = Attempt::new(&errand.request, intake, sent_us, ended_us, outcome);
        self.attempts.push(attempt);
        errand.attempts_made += 1;
        if let Some((id, _)) = attempt.saved() {
            self.ledger.enter(&attempt);
            self.purges_acknowledged += u64::from(attempt.purges);
            if plan.readers.is_watched(attempt.request) {
                self.receipts.watch(&attempt, id, owner);
            }
        } else if errand.attempts_made < plan.world.intakes().len().min(MAX_ATTEMPTS) {
            self.waiting.insert((ended_us, attempt.request), errand);
        }
    }
}

/// Between a publisher and an intake. HTTP is outside the protocol, so only a partition touches it.
pub fn one_way_us(stage: &Stage, city: usize, intake: usize) -> Micros {
    let world = &stage.plan.world;
    (world.one_way_ms(city, world.intakes()[intake]) * 1e3) as Micros
}
