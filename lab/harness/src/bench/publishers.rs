//! The publishers: an open-loop load over HTTP, with retries and receipts.
//!
//! A part sends for the cities whose nearest intake it runs, so a first attempt stays on its machine. A retry is an
//! [errand](super::errands) for the part that runs the next intake.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use larkspur_intake::ARRIVAL_HEADER;
use larkspur_scenario::{
    ATTEMPT_TIMEOUT_US, Attempt, Histogram, MAX_ATTEMPTS, Micros, Outcome, Owner, Receipt, Request,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::connections::{Connections, Failure};
use super::errands::{self, Ending, Errand, ErrandLink, Venue};
use super::stage::Stage;
use crate::blueprint::Blueprint;
use crate::client;
use crate::machine_time::{from_us, now_us, sleep_until};

/// It bounds memory. Past it the load falls behind, which shows as lateness.
const MAX_IN_PROGRESS: u32 = 100_000;
/// After this long without `done`, the next intake is asked, since any must answer truly.
const RECEIPT_WAIT_S: u64 = 2;
/// The other part ends every attempt well before this, unless it hangs or is gone.
const ERRAND_TIMEOUT: Duration = Duration::from_micros(2 * ATTEMPT_TIMEOUT_US as u64);
const RECEIPT_RETRY_GAP: Duration = Duration::from_millis(100);

/// Times are on this machine's clock, except the plan's own `due_us`.
#[derive(Default)]
pub struct Notes {
    pub attempts: Vec<Attempt>,
    pub receipts: Vec<Receipt>,
    /// How long after its time each attempt was handed to the HTTP client.
    pub lateness: Histogram,
    /// How long after that an intake on this machine read its first byte.
    pub read_wait: Histogram,
    /// How many attempts the harness itself failed to send, for each reason.
    pub unsent: BTreeMap<String, u64>,
}

pub struct Publishers {
    stage: Arc<Stage>,
    connections: Connections,
    is_ours: Vec<bool>,
    /// For each intake that another part runs. Where the links are real, a retry must cross them.
    links: Vec<Option<ErrandLink>>,
    /// For each site, of its first owner and of the heir.
    tokens: Vec<[String; 2]>,
    emulate_links: bool,
    notes: Mutex<Notes>,
    pub purges_acknowledged: AtomicU64,
}

#[derive(Serialize)]
struct Order<'a> {
    urls: &'a [String],
    tags: &'a [String],
    soft: bool,
}

#[derive(Deserialize)]
struct Answer {
    id: String,
    #[serde(default)]
    done: bool,
}

impl Answer {
    fn of(reply: &http::Response<Bytes>) -> Option<Self> {
        serde_json::from_slice(reply.body()).ok().filter(|_| reply.status().is_success())
    }
}

impl Publishers {
    pub async fn start(stage: Arc<Stage>, blueprint: &Blueprint, venue: Option<Venue>) -> Result<Arc<Self>> {
        let (intakes, mut links) = (blueprint.world.intakes().len(), Vec::new());
        for intake in 0..intakes {
            links.push(
                match venue.as_ref().filter(|_| blueprint.emulate_links && !blueprint.local.contains(&intake))
                {
                    Some(venue) => Some(ErrandLink::connect(venue.addresses[intake], venue.greeting).await?),
                    None => None,
                },
            );
        }
        let publishers = Arc::new(Self {
            stage,
            links,
            connections: Connections::new(blueprint.addresses[..intakes].iter().map(|it| it.service)),
            is_ours: (0..intakes).map(|intake| blueprint.local.contains(&intake)).collect(),
            tokens: (0..blueprint.publishers as u32)
                .map(|site| [false, true].map(|is_heir| blueprint.key.token(&Owner { site, is_heir }.id())))
                .collect(),
            emulate_links: blueprint.emulate_links,
            notes: Mutex::default(),
            purges_acknowledged: AtomicU64::new(0),
        });
        if let Some(Venue { listener, greeting, .. }) = venue {
            let own = Arc::clone(&publishers);
            tokio::spawn(errands::serve(listener, greeting, move |errand| {
                Arc::clone(&own).run_errand(errand)
            }));
        }
        Ok(publishers)
    }

    async fn run_errand(self: Arc<Self>, Errand { recipe, intake, sent_us }: Errand) -> Ending {
        let Some(request) = self.stage.plan.remake(recipe) else { return (sent_us, Outcome::Unsent, None) };
        let zero_us = self.stage.to_local_us(0);
        shifted(self.attempt(&request, intake, zero_us + sent_us).await, -zero_us)
    }

    /// As [`Self::attempt`], on the intake's own machine if it can be.
    async fn attempt_nearby(&self, request: &Request, intake: usize, sent_us: i64) -> Ending {
        let zero_us = self.stage.to_local_us(0);
        if let Some((link, recipe)) = self.links[intake].as_ref().zip(request.recipe) {
            let errand = link.run(Errand { recipe, intake, sent_us: sent_us - zero_us });
            return match timeout(ERRAND_TIMEOUT, errand).await {
                Ok(Some(ending)) => shifted(ending, zero_us),
                // The intake may have taken the request, as when a connection breaks.
                _ => (now_us().max(sent_us), Outcome::TimedOut, None),
            };
        }
        self.attempt(request, intake, sent_us).await
    }

    pub async fn run(self: Arc<Self>) -> Result<Notes> {
        let (plan, slots) = (&self.stage.plan, Arc::new(Semaphore::new(MAX_IN_PROGRESS as usize)));
        for request in plan.requests(|city| self.is_ours[plan.intakes_by_distance(city)[0]])? {
            let request = request?;
            // A little early, so that the wait which counts is the task's own.
            self.stage.sleep_until(request.at_us - 2_000).await;
            let (publishers, slot) = (Arc::clone(&self), Arc::clone(&slots).acquire_owned().await?);
            tokio::spawn(async move {
                publishers.publish(request).await;
                drop(slot);
            });
        }
        let _all = slots.acquire_many(MAX_IN_PROGRESS).await?;
        // Other parts' errands go on until the plan ends, and are noted here.
        self.stage.sleep_until(plan.end_us).await;
        Ok(std::mem::take(&mut self.notes.lock()))
    }

    async fn publish(&self, request: Request) {
        let mut sent_us = self.stage.to_local_us(request.at_us);
        for &intake in self.stage.plan.intakes_by_distance(request.city).iter().take(MAX_ATTEMPTS) {
            let (ended_us, outcome, id) = self.attempt_nearby(&request, intake, sent_us).await;
            self.notes.lock().attempts.push(Attempt::new(&request, intake, sent_us, ended_us, outcome));
            let token = self.token(&request, std::mem::replace(&mut sent_us, ended_us));
            let Some(id) = id else { continue };
            self.purges_acknowledged.fetch_add(request.purges() as u64, Ordering::Relaxed);
            if self.stage.plan.readers.is_watched(request.id) {
                sleep_until(from_us(ended_us)).await;
                let done_us = Box::pin(self.await_receipt(&request, intake, &id, token)).await;
                self.notes.lock().receipts.push(Receipt { request: request.id, done_us });
            }
            return;
        }
    }

    /// Its times are on this machine's clock.
    async fn attempt(&self, request: &Request, intake: usize, sent_us: i64) -> Ending {
        let order = Order { urls: &request.urls, tags: &request.tags, soft: request.soft };
        let body = Bytes::from(serde_json::to_vec(&order).expect("lists of text serialise"));
        let plan_us = sent_us - self.stage.to_local_us(0);
        if !self.reaches(request.city, intake, plan_us) {
            return (sent_us, Outcome::Unreachable, None);
        }
        let one_way_us = self.one_way_us(request.city, intake);
        sleep_until(from_us(sent_us + one_way_us)).await;
        // The request's arrival is dated from here, so every queue on the way counts against the system.
        let arrived_us = now_us();
        self.notes.lock().lateness.add(arrived_us - sent_us - one_way_us, 1);
        let patience = Duration::from_micros((ATTEMPT_TIMEOUT_US - 2 * one_way_us).max(0) as u64);
        let post = http::Request::post("/v1/purges").header(CONTENT_TYPE, "application/json");
        let post = client::authorised(post, self.token(request, sent_us));
        let reply = self.connections.send(intake, post, body, patience).await;
        let ended_us = now_us() + one_way_us;
        let failed = |outcome| (ended_us, outcome, None);
        match reply {
            Err(Failure::Unsent(reason)) => {
                *self.notes.lock().unsent.entry(reason).or_default() += 1;
                failed(Outcome::Unsent)
            }
            _ if !self.reaches(request.city, intake, self.stage.now_us()) => {
                (ended_us.max(sent_us + ATTEMPT_TIMEOUT_US), Outcome::TimedOut, None)
            }
            Ok(reply) => {
                let read_ns =
                    client::header(&reply, ARRIVAL_HEADER).and_then(|text| text.parse::<i64>().ok());
                let shares_clock = self.is_ours[intake] && !self.stage.plan.schedule.bends_clock(intake);
                if let Some(read_ns) = read_ns.filter(|_| shares_clock) {
                    self.notes.lock().read_wait.add((read_ns / 1000 - arrived_us).max(0), 1);
                }
                match Answer::of(&reply)
                    .filter(|_| reply.status() == 200)
                    .and_then(|Answer { id, .. }| Some((larkspur_intake::parse_id(&id)?.into(), id)))
                {
                    Some((id, text)) => {
                        (ended_us, Outcome::Saved { id, arrived_us, synced_copies: None }, Some(text))
                    }
                    None => failed(Outcome::Refused),
                }
            }
            Err(Failure::Unreachable) => failed(Outcome::Unreachable),
            Err(Failure::TimedOut) => failed(Outcome::TimedOut),
            Err(Failure::Broken) => failed(Outcome::Refused),
        }
    }

    /// When a reply first said `done`.
    async fn await_receipt(&self, request: &Request, first: usize, id: &str, token: &str) -> Option<i64> {
        // Under a bound of its own, the first intake is given all the time that it is promised to take.
        let own_bound_s = self.stage.plan.table.ownership_at(request.publisher, request.at_us).own_bound_s();
        let wait_s = own_bound_s.map_or(RECEIPT_WAIT_S, u64::from);
        let path = format!("/v1/purges/{id}?wait=applied&timeout_s={wait_s}");
        let patience = Duration::from_secs(wait_s + 1);
        for intake in (0..self.is_ours.len()).cycle().skip(first) {
            if self.stage.now_us() >= self.stage.plan.end_us {
                break;
            }
            if self.reaches(request.city, intake, self.stage.now_us()) {
                let get = client::authorised(http::Request::get(&path), token);
                let reply = self.connections.send(intake, get, Bytes::new(), patience).await;
                if reply.ok().as_ref().and_then(Answer::of).is_some_and(|answer| answer.done) {
                    return Some(now_us() + self.one_way_us(request.city, intake));
                }
            }
            tokio::time::sleep(RECEIPT_RETRY_GAP).await;
        }
        None
    }

    /// Of whoever is meant to own the request's site when it is sent.
    fn token(&self, request: &Request, sent_us: i64) -> &str {
        let owner =
            self.stage.plan.table.ownership_at(request.publisher, sent_us - self.stage.to_local_us(0)).owner;
        &self.tokens[owner.site as usize][usize::from(owner.is_heir)]
    }

    fn reaches(&self, city: usize, intake: usize, at_us: Micros) -> bool {
        self.stage.plan.schedule.publisher_reaches(city, intake, at_us)
    }

    fn one_way_us(&self, city: usize, intake: usize) -> Micros {
        let world = &self.stage.plan.world;
        if self.emulate_links { (world.one_way_ms(city, world.intakes()[intake]) * 1e3) as Micros } else { 0 }
    }
}

fn shifted((ended_us, mut outcome, id): Ending, by_us: i64) -> Ending {
    if let Outcome::Saved { arrived_us, .. } = &mut outcome {
        *arrived_us += by_us;
    }
    (ended_us + by_us, outcome, id)
}
