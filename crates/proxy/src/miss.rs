//! A read that no fresh copy can serve: it joins a fetch or begins one, and does as the gate says.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use http::header::{CACHE_CONTROL, RETRY_AFTER};
use http::{HeaderValue, StatusCode};
use larkspur_gate::{self as gate, Delivery, Doubt, Verdict, WaitingReader};
use larkspur_policy::{Forward, Occasion, Reason};
use larkspur_types::Time;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::cache::{Object, Resource};
use crate::children::sparing_origin;
use crate::fetch::{FetchJob, FetchKind};
use crate::flight::{Flight, FlightKey, FlightOutcome};
use crate::origin::OriginFailure;
use crate::read::ReaderRequest;
use crate::reply::{self, ErrorReply, Response};
use crate::rules::vary::Variant;
use crate::rules::{credentials, fields, freshness};
use crate::waiting::WaitingPlace;
use crate::{Proxy, resumption};

/// If a fetch seems lost, a reader who has waited less than this starts over. Others get an error.
const TIME_FOR_ANOTHER_TRY: Duration = Duration::from_secs(1);

/// How long a reader waits for a body that [awaits trailers](Object::awaits_trailers), before it fetches for itself.
const TRAILER_PATIENCE: Duration = Duration::from_secs(2);

enum MissStep {
    Answer(Response),
    AwaitTrailers(Arc<Object>),
    /// A fetch for this reader alone, beside the body that it has stopped waiting for.
    FetchAside(Option<Arc<Object>>),
    Gather(Duration),
    Join(Arc<Flight>),
    Lead(Arc<Flight>, oneshot::Receiver<Response>),
}

struct Miss {
    proxy: Arc<Proxy>,
    read: Arc<ReaderRequest>,
    peer: SocketAddr,
    reader: WaitingReader,
    came: Time,
    /// Set when the reader first has to wait.
    reason: Option<Reason>,
    /// The reader's share of the room for waiting, which it needs for a fetch or for a body that is still arriving.
    place: Option<WaitingPlace>,
    /// Learned from a reply that turned out to be another variant.
    variant: Option<Variant>,
    /// The origin has failed or refused one fetch that this reader waited for.
    saw_failure: bool,
    /// Whether the last look found a copy.
    has_copy: bool,
    /// For each body that awaits trailers. It is zero after a wait in vain.
    patience: Duration,
    /// It has waited for a reply that was only for another reader.
    waited_in_vain: bool,
}

/// `None` if the request must be routed again, since its origin may have changed while it waited.
pub async fn answer(proxy: Arc<Proxy>, read: Arc<ReaderRequest>, peer: SocketAddr) -> Option<Response> {
    let came = proxy.clock.now();
    let reader = proxy.gate.reader(came);
    let mut miss = Miss {
        proxy,
        read,
        peer,
        reader,
        came,
        reason: None,
        place: None,
        variant: None,
        saw_failure: false,
        has_copy: false,
        patience: TRAILER_PATIENCE,
        waited_in_vain: false,
    };
    let mut recalled = miss.proxy.recall(&miss.read).await;
    if let Some(response) = recalled.as_ref().and_then(|resource| miss.hit_from_disk(resource)) {
        return Some(response);
    }
    loop {
        let response = match miss.next_step(recalled.take()) {
            MissStep::Answer(response) => miss.unless_disk_lags(response).await,
            MissStep::AwaitTrailers(object) => miss.await_hit(&object).await,
            MissStep::FetchAside(arriving) => miss.fetch_aside(arriving).await,
            MissStep::Gather(time) => {
                sleep(time).await;
                None
            }
            MissStep::Join(flight) => miss.follow(&flight, None).await,
            MissStep::Lead(flight, own) => miss.follow(&flight, Some(own)).await,
        };
        if response.is_some() {
            return response;
        }
        if !miss.proxy.is_current(&miss.read) {
            return None;
        }
    }
}

// The gate is asked after a reader's last wait, since a purge may be `done` by the time that ends.
impl Miss {
    /// A reply that has had to wait for the disk's journal is chosen again.
    async fn unless_disk_lags(&self, response: Response) -> Option<Response> {
        let mut recorded = pin!(self.proxy.outlast_crash(&self.read));
        if recorded.as_mut().now_or_never().is_some() {
            return Some(response);
        }
        drop(response);
        recorded.await;
        None
    }

    /// Waits for a flight's outcome. `None` tells the caller to start over, here and in the functions that this calls.
    async fn follow(
        &mut self,
        flight: &Flight,
        own: Option<oneshot::Receiver<Response>>,
    ) -> Option<Response> {
        let _counted = flight.attend();
        // Another edge may well have a hit for this reader.
        let is_impatient = self.reason == Some(Reason::Unconfirmed);
        let outcome = tokio::select! {
            biased;
            outcome = flight.outcome.wait() => outcome,
            () = self.proxy.throttles.silence(&self.read, flight, self.came, is_impatient) => {
                flight.give_up();
                let has_time = self.proxy.clock.now() - self.came < TIME_FOR_ANOTHER_TRY;
                return (!has_time).then(|| self.fail(OriginFailure::Silent));
            }
        };
        self.proxy.outlast_crash(&self.read).await;
        match own {
            _ if matches!(
                outcome,
                FlightOutcome::Failed { failure: OriginFailure::Outdated | OriginFailure::Abandoned, .. }
            ) =>
            {
                None
            }
            Some(own) => self.take_own(outcome, own.await.ok()),
            None => self.take_shared(outcome).await,
        }
    }

    /// Waits while only the reader who began the fetch may have the body. Returns whether this one may have it now.
    async fn outwait_trailers(&mut self, object: &Object) -> bool {
        if !object.awaits_trailers() {
            return true;
        }
        // A body that is not stored goes on arriving only while somebody holds its fill.
        let _fill = object.fill.upgrade();
        let is_kept = timeout(self.patience, object.body.wait()).await.is_ok_and(Option::is_some);
        self.patience = if is_kept { self.patience } else { Duration::ZERO };
        is_kept
    }

    /// The copy's age is that at the wait's start, or a page that takes longer than its lifetime would serve nobody.
    async fn await_hit(&mut self, object: &Arc<Object>) -> Option<Response> {
        let proxy = Arc::clone(&self.proxy);
        let is_fresh = object.freshness.is_fresh(object.elapsed(proxy.clock.now()));
        (self.outwait_trailers(object).await && is_fresh && self.accepts(object)).then_some(())?;
        self.answer_from(object, proxy.clock.now(), reply::HIT, &proxy.metrics.hits)
    }

    /// If the origin or this edge has no room for the fetch, the reader goes back to waiting for the body.
    async fn fetch_aside(&mut self, arriving: Option<Arc<Object>>) -> Option<Response> {
        let is_whole = async {
            if arriving.as_ref()?.body.wait().await.is_none() {
                std::future::pending().await
            }
            Some(())
        };
        // The readers of one page must leave room for the publisher's other misses.
        let response = if self.proxy.origins.has_spare(&self.read) {
            let (flight, own) = self.begin(self.proxy.clock.now(), None, FetchKind::Aside);
            tokio::select! {
                response = self.follow(&flight, Some(own)) => response?,
                Some(()) = is_whole => return None,
            }
        } else {
            self.fail(OriginFailure::Overloaded)
        };
        if freshness::is_failure(response.status()) && !std::mem::replace(&mut self.saw_failure, true) {
            self.patience = self.proxy.origins.timeout;
            return None;
        }
        Some(response)
    }

    /// Answers from a copy just read from the disk, which needs neither the lock on the flights nor a place to wait.
    fn hit_from_disk(&mut self, resource: &Resource) -> Option<Response> {
        let (proxy, now) = (Arc::clone(&self.proxy), self.proxy.clock.now());
        let held = resource
            .select(&self.read.headers)
            .filter(|it| it.content().is_some() && self.read.allows_body(it) && it.is_hit(now));
        self.unchecked(held, now, reply::HIT, &proxy.metrics.hits)
    }

    fn next_step(&mut self, recalled: Option<Arc<Resource>>) -> MissStep {
        let (proxy, read) = (Arc::clone(&self.proxy), Arc::clone(&self.read));
        // A fetch stores its copy before it leaves this table, so a look under the lock finds one or the other.
        let mut flights = proxy.flights.lock();
        let now = proxy.clock.now();
        let resource = proxy.store.peek(&read.key).or(recalled).unwrap_or_default();
        let held = resource.select(&read.headers).filter(|held| read.allows_body(held));
        self.has_copy = held.is_some();
        if self.place.is_none() {
            self.place = proxy.waiting.admit(&read);
        }
        let arriving = held.filter(|held| held.awaits_trailers() && self.reader.may_have(&held.stamp));
        let held =
            resource.select_ready(&read.headers).filter(|it| read.allows_body(it) && self.may_open(it));
        let judged = held.map(|held| (&**held, held.stamp.check(now)));
        let is_hit = judged.is_some_and(|(held, verdict)| held.is_hit_under(verdict, now));
        let hit = held.filter(|_| arriving.is_none() && is_hit);
        if let Some(response) = self.unchecked(hit, now, reply::HIT, &proxy.metrics.hits) {
            return MissStep::Answer(response);
        }
        let expected = || resource.newest().map(|object| object.variant.expected_for(&read.headers));
        let variant = self.variant.clone().or_else(expected).unwrap_or_default();
        let key = (Arc::clone(&read.key), variant);

        // Whether a stale copy will do is for each child's own rules to say.
        let stale = judged
            .filter(|_| read.child.is_none())
            .and_then(|(held, verdict)| held.serves_stale_under(verdict, now, false));
        if let Some(detail) = stale
            && let Some(response) =
                self.unchecked(held, now, reply::stale(detail, Occasion::Revalidating), &proxy.metrics.stale)
        {
            if arriving.is_none() && !flights.contains_key(&key) {
                flights.insert(key.clone(), self.begin(now, Some(key), FetchKind::Whole).0);
            }
            return MissStep::Answer(response);
        }
        if let Some(arriving) = arriving.filter(|it| !it.freshness.is_single_use())
            && self.place.is_some()
            && !self.patience.is_zero()
        {
            return MissStep::AwaitTrailers(Arc::clone(arriving));
        }
        if read.child.is_none() && fields::has_member(&read.headers, &CACHE_CONTROL, "only-if-cached") {
            return MissStep::Answer(
                ErrorReply(StatusCode::GATEWAY_TIMEOUT, "no copy can be served unchecked").response(),
            );
        }
        if self.reason.is_none() {
            let reason = reason(&resource, judged.map(|(_, verdict)| verdict), is_hit);
            proxy.metrics.forwarded(reason).inc();
            self.reason = Some(reason);
        }
        if self.place.is_none() {
            return MissStep::Answer(self.fail(OriginFailure::Overloaded));
        }

        if arriving.is_some() {
            return MissStep::FetchAside(arriving.cloned());
        }
        let is_refusal = resource.unshared(&read.headers, now).map(|mark| mark.is_refusal);
        let kind = match held {
            None if is_refusal == Some(false) => FetchKind::AsSent,
            _ if resource.lacks_page() => FetchKind::Regain,
            _ => FetchKind::Whole,
        };
        let step = if kind == FetchKind::AsSent
            || is_refusal == Some(true)
            || held.is_some_and(|held| held.freshness.is_single_use())
        {
            gate::ReaderStep::FetchAlone
        } else if let Some(flight) = flights.get(&key) {
            flight.step_for(&mut self.reader, now)
        } else {
            self.reader.next_step(now, None)
        };
        match step {
            gate::ReaderStep::Join if self.patience.is_zero() => MissStep::FetchAside(None),
            gate::ReaderStep::Join => MissStep::Join(flights[&key].join()),
            gate::ReaderStep::Gather(time) => MissStep::Gather(time),
            gate::ReaderStep::Lead => {
                let (flight, own) = self.begin(now, Some(key.clone()), kind);
                flights.insert(key, Arc::clone(&flight));
                MissStep::Lead(flight, own)
            }
            gate::ReaderStep::FetchAlone => {
                let (flight, own) = self.begin(now, None, kind);
                MissStep::Lead(flight, own)
            }
        }
    }

    fn begin(
        &self,
        now: Time,
        listed: Option<FlightKey>,
        kind: FetchKind,
    ) -> (Arc<Flight>, oneshot::Receiver<Response>) {
        let flight = Flight::new(self.proxy.begin_fetch(&self.read, now));
        let job = FetchJob {
            proxy: Arc::clone(&self.proxy),
            read: Arc::clone(&self.read),
            flight: Arc::clone(&flight),
            listed,
            kind,
            had_copy: self.has_copy,
            waited_in_vain: self.waited_in_vain,
            is_confirmed: self.reader.is_confirmed_for(&flight.fetch()),
        };
        (flight, job.start())
    }

    /// Answers from the held copy, if it is recent enough for this reader.
    fn unchecked(
        &mut self,
        held: Option<&Arc<Object>>,
        now: Time,
        cache_status: HeaderValue,
        count: &Counter,
    ) -> Option<Response> {
        let held = held.filter(|held| self.read.allows_age(held))?;
        (self.reason.is_none() || self.reader.may_have(&held.stamp)).then_some(())?;
        self.answer_from(held, now, cache_status, count)
    }

    /// If the reader has already waited for the origin, it counts as collapsed and not as a hit.
    fn answer_from(
        &mut self,
        held: &Arc<Object>,
        now: Time,
        cache_status: HeaderValue,
        count: &Counter,
    ) -> Option<Response> {
        if self.reason.is_some() {
            let response = self.reply_from(held, now, None)?;
            return Some(self.collapsed(response, None));
        }
        self.reply_from(held, now, Some(cache_status)).inspect(|_| _ = count.inc())
    }

    /// A reader with no place to wait can have only a body that is whole.
    fn may_open(&self, object: &Object) -> bool {
        self.place.is_some() || object.content().is_some()
    }

    fn collapsed(&self, response: Response, origin_status: Option<StatusCode>) -> Response {
        self.proxy.metrics.collapsed.inc();
        self.describe(Forward { collapsed: true, ..self.forward(origin_status) }, response)
    }

    /// A child gets the origin's headers and no others.
    fn describe(&self, forward: Forward, response: Response) -> Response {
        if self.read.child.is_some() { response } else { reply::label(response, forward) }
    }

    fn reply_from(
        &mut self,
        object: &Arc<Object>,
        now: Time,
        cache_status: Option<HeaderValue>,
    ) -> Option<Response> {
        let ReaderRequest { method, headers, child, .. } = &*self.read;
        let response = match child {
            None => reply::from_object(object, method, headers, now, cache_status)?,
            Some(child) => child.share(object, headers, now)?,
        };
        Some(self.wait_for_body(object, response))
    }

    fn wait_for_body(&mut self, object: &Object, response: Response) -> Response {
        let response = resumption::allow(&self.proxy, &self.read, self.peer, object, response);
        match self.place.take_if(|_| object.content().is_none()) {
            Some(place) => place.keep_while_arriving(object, response),
            None => response,
        }
    }

    fn forward(&self, origin_status: Option<StatusCode>) -> Forward {
        Forward::new(self.reason.unwrap_or(Reason::UriMiss), origin_status.map(u16::from))
    }

    fn take_own(&mut self, outcome: &FlightOutcome, own: Option<Response>) -> Option<Response> {
        let own = match own {
            // A shared body is fetched at the origin's pace.
            Some(own) if !matches!(outcome, FlightOutcome::Shared { .. }) => {
                match self.proxy.slow_readers.admit_reply(self.peer, &self.read, own) {
                    None => return Some(self.refuse()),
                    admitted => admitted,
                }
            }
            own => own,
        };
        match *outcome {
            FlightOutcome::Failed { failure, .. } => Some(self.fail(failure)),
            // A purge that has overtaken the reply will reach the child too, whose own rules then decide.
            FlightOutcome::Shared { ref object, .. } if self.read.child.is_some() => {
                Some(self.wait_for_body(object, own?))
            }
            _ if self.read.child.is_some() => own,
            FlightOutcome::Void => None,
            FlightOutcome::Aside { ref stamp, .. } if self.reader.offer(stamp) == Delivery::FetchAgain => {
                None
            }
            FlightOutcome::Aside { origin_status, .. }
            | FlightOutcome::Unshared { origin_status, .. }
            | FlightOutcome::Declined { origin_status, .. } => {
                Some(reply::label(own?, self.forward(Some(origin_status))))
            }
            FlightOutcome::Shared { ref object, origin_status, stored, .. } => {
                let forward = Forward { stored, ..self.forward(Some(origin_status)) };
                own.filter(|_| self.accepts(object))
                    .map(|response| reply::label(self.wait_for_body(object, response), forward))
            }
        }
    }

    async fn take_shared(&mut self, outcome: &FlightOutcome) -> Option<Response> {
        match *outcome {
            FlightOutcome::Failed { failure, had_credentials } => {
                // An origin may hang up on one reader, and a page for one account may fail where another's does not.
                let may_differ = failure == OriginFailure::BadReply
                    || failure != OriginFailure::HeldBack
                        && (had_credentials || credentials::are_in(&self.read.headers));
                if !may_differ || std::mem::replace(&mut self.saw_failure, true) {
                    return Some(self.fail(failure));
                }
                return self.fallback();
            }
            FlightOutcome::Shared { ref object, .. } if !object.variant.matches(&self.read.headers) => {
                self.variant = Some(object.variant.expected_for(&self.read.headers));
            }
            FlightOutcome::Shared { ref object, origin_status, .. } if !object.freshness.is_single_use() => {
                if self.accepts(object) && self.outwait_trailers(object).await && self.accepts(object) {
                    let response = self.reply_from(object, self.proxy.clock.now(), None)?;
                    return Some(self.collapsed(response, Some(origin_status)));
                }
            }
            FlightOutcome::Declined { origin_status, ref retry_after } => {
                let fallback = self.fallback();
                // The other reader may have caused it, so the first time these readers ask again, together.
                if fallback.is_some() || !std::mem::replace(&mut self.saw_failure, true) {
                    return fallback;
                }
                let mut response =
                    ErrorReply(origin_status, "the origin is failing or overloaded").response();
                if let Some(value) = retry_after {
                    response.headers_mut().insert(RETRY_AFTER, value.clone());
                }
                return Some(self.collapsed(sparing_origin(response), Some(origin_status)));
            }
            FlightOutcome::Void | FlightOutcome::Aside { .. } => {}
            // Guests may still share a fetch of their own.
            FlightOutcome::Unshared { had_credentials: true, .. }
                if !credentials::are_in(&self.read.headers) => {}
            FlightOutcome::Shared { .. } | FlightOutcome::Unshared { .. } => {
                self.waited_in_vain = true;
                self.reader.stop_joining();
            }
        }
        None
    }

    fn accepts(&mut self, object: &Object) -> bool {
        self.reader.offer(&object.stamp) == Delivery::Deliver
            && self.read.allows_body(object)
            && self.read.allows_age(object)
    }

    fn fallback(&mut self) -> Option<Response> {
        let now = self.proxy.clock.now();
        let (detail, held) = self.proxy.fallback(&self.read, now).filter(|(_, held)| self.may_open(held))?;
        self.reply_from(&held, now, Some(reply::stale(detail, Occasion::Failed)))
            .inspect(|_| _ = self.proxy.metrics.stale.inc())
    }

    /// The origin has answered, so no stale copy may stand in.
    fn refuse(&self) -> Response {
        let forward = self.forward(None);
        self.describe(
            forward,
            sparing_origin(ErrorReply::of(OriginFailure::Overloaded, forward.reason).response()),
        )
    }

    fn fail(&mut self, failure: OriginFailure) -> Response {
        let forward = self.forward(None);
        let refusal = ErrorReply::of(failure, forward.reason).response();
        self.fallback().unwrap_or_else(|| match failure {
            // The origin may be idle behind a path that loses this edge's packets.
            OriginFailure::HeldBack | OriginFailure::Silent
                if self.proxy.origins.is_out_of_reach(&self.read) =>
            {
                reply::label(refusal, forward)
            }
            OriginFailure::Overloaded
            | OriginFailure::Abandoned
            | OriginFailure::HeldBack
            | OriginFailure::Silent => self.describe(forward, sparing_origin(refusal)),
            // The trouble may lie between this edge and the origin, so a child tries for itself.
            OriginFailure::Unreachable
            | OriginFailure::BadReply
            | OriginFailure::Timeout
            | OriginFailure::Outdated => reply::label(refusal, forward),
        })
    }
}

fn reason(resource: &Resource, verdict: Option<Verdict>, is_hit: bool) -> Reason {
    match verdict {
        None if resource.newest().is_some() => Reason::VaryMiss,
        None => Reason::UriMiss,
        // Its body is not whole yet.
        Some(Verdict::Serve) if is_hit => Reason::UriMiss,
        Some(Verdict::Serve) => Reason::Expired,
        Some(Verdict::Refetch) => Reason::Purged,
        Some(Verdict::Revalidate(Doubt::SoftPurged)) => Reason::SoftPurged,
        Some(Verdict::Revalidate(Doubt::Unconfirmed)) => Reason::Unconfirmed,
    }
}
