//! The one path that every purge takes, whichever API it came through. [`Service::purge`] shows the steps.
//!
//! A purge's ID is issued only after a majority has saved it, and another intake its record. Tokens are accepted only while the table of publishers is
//! known to be current, and are checked again just before the save.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use larkspur_history::{Api, BRIEF_KEY_BYTES, RecordedRequest, Understood};
use larkspur_keys::{Fingerprinter, Host};
use larkspur_protocol::{PurgeId, Receipt, Refusal};
use larkspur_publishers::{Publishers, TokenHash};
use larkspur_runtime::{Clock, Machine, Protocol};
use larkspur_service::http::ConnectionBudget;
use larkspur_service::{CancellationToken, LivePublishers, has_token_form};
use larkspur_types::{Purge, Time};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::IntakeLimits;
use crate::admission::{Admission, CallerShare, RateDecision};
use crate::body::RequestBody;
use crate::caller::{Caller, require_unexpired};
use crate::desk::OperatorDesk;
use crate::disk::DiskFailure;
use crate::failure::ApiError;
use crate::head::RequestHead;
use crate::history::History;
use crate::id::{IdHolder, IdKey};
use crate::machine::{IntakeCommand, IntakeMachine};
use crate::metrics::IntakeMetrics;
use crate::order::{Manner, PurgeOrder, Purges, WidenedTo};
use crate::outcomes::SaveOutcomes;
use crate::publishers::{TableFreshness, wait_until};
use crate::waiters::{OwnWait, Waiters};

/// Large bodies and keys take work and memory even if they are few, so this many bytes are charged as one purge.
const BODY_BYTES_PER_PURGE: usize = 512;
/// How long a request waits for the table to be confirmed, at an intake that has lost its majority or just become
/// ready.
const CONFIRMATION_PATIENCE: Duration = Duration::from_millis(500);
/// Anyone may ask whether the intake is ready, so answers are reused: each takes a turn on the protocol thread.
const TROUBLE_REUSE: Duration = Duration::from_millis(200);
/// A queue can fall back, and shows that only when it is next raised.
const RECEIPT_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A vendor's header, or a line's result, lists fewer of a request's keys than a native reply does.
pub const FEW_KEY_BYTES: usize = 512;

/// When the protocol was last asked why it is not ready, and its answer.
type Trouble = Option<(Time, Option<&'static str>)>;

#[derive(Clone, Copy)]
pub struct ReceiptWait {
    /// Whether to wait for every server, or only for those that are in touch.
    pub for_all: bool,
    pub timeout: Duration,
}

impl ReceiptWait {
    pub fn is_met(self, receipt: &Receipt) -> bool {
        if self.for_all { receipt.done } else { receipt.connected }
    }
}

pub struct Acknowledged {
    pub id: PurgeId,
    /// The ID as publishers see it.
    pub text: String,
    pub understood: Understood,
    pub widened_to: WidenedTo,
}

/// What a request's handler needs. Each HTTP thread has its own `outcomes`, and shares the rest with the other threads.
pub struct Service {
    pub limits: IntakeLimits,
    pub capacity: Arc<ConnectionBudget>,
    pub reports_arrival: bool,
    /// As in [`crate::IntakeSettings::names`].
    pub names: Vec<Host>,
    pub trouble: Arc<Mutex<Trouble>>,
    pub clock: Clock,
    pub publishers: LivePublishers,
    pub confirmation: Arc<TableFreshness>,
    pub fingerprinter: Fingerprinter,
    pub keys: larkspur_protocol::IntakeKeys,
    pub ids: IdKey,
    pub admission: Arc<Admission>,
    pub protocol: Protocol<IntakeMachine>,
    pub outcomes: SaveOutcomes,
    pub disk_failure: DiskFailure,
    pub waiters: Arc<Waiters>,
    pub history: Arc<History>,
    pub desk: Arc<OperatorDesk>,
    pub metrics: Arc<IntakeMetrics>,
    pub shutdown: CancellationToken,
}

impl Service {
    /// Why the intake is not ready, if it is not.
    pub async fn trouble(&self) -> Option<&'static str> {
        let mut last = self.trouble.lock().await;
        if let Some((_, trouble)) = last.filter(|&(asked, _)| self.clock.now() - asked < TROUBLE_REUSE) {
            return trouble;
        }
        let answer = self.protocol.call(|machine, now| machine.brief_report(now).trouble()).await;
        last.insert((self.clock.now(), answer.unwrap_or(Some("overloaded")))).1
    }

    /// Waits a moment for the table to be confirmed, if it is not. An intake that is still starting does not wait,
    /// since another intake can take the request sooner.
    pub async fn await_publishers(&self) {
        if self.publishers().is_err_and(|failure| !matches!(failure, ApiError::AwaitingApproval))
            && (self.confirmation.as_of().is_some() || Box::pin(self.trouble()).await.is_none())
        {
            Box::pin(wait_until(CONFIRMATION_PATIENCE, || self.publishers().is_ok())).await;
        }
    }

    /// The table, unless it may lack a revocation that has been confirmed.
    pub fn publishers(&self) -> Result<impl Deref<Target = Arc<Publishers>>, ApiError> {
        let (is_confirmed, table) = (self.confirmation.holds(self.clock.now()), self.publishers.current());
        match (is_confirmed, table.version()) {
            // An intake whose disk has failed gets no confirmations, though it may hear every other intake.
            (false, _) if self.disk_failure.get().is_some() => Err(Refusal::DiskFailed.into()),
            (false, _) if self.confirmation.lacks_table.load(Ordering::Relaxed) => Err(ApiError::LacksTable),
            (_, 0) => Err(Refusal::Recovering.into()),
            (false, _) => Err(Refusal::NoMajority.into()),
            (true, _) if table.awaits_approval() => Err(ApiError::AwaitingApproval),
            (true, _) => Ok(table),
        }
    }

    /// Finds the token's publisher. `header` is for the error message, which says where a missing token belongs.
    pub fn authenticate(
        &self,
        head: &RequestHead,
        token: Option<&[u8]>,
        header: &'static str,
    ) -> Result<Caller, ApiError> {
        let text = token.filter(|token| !token.is_empty()).ok_or(ApiError::NoToken { header })?;
        let table = self.publishers()?;
        let (publisher, token) = table.token(&TokenHash::of(text)).ok_or(ApiError::WrongToken)?;
        // Under release 0.5.0 a publisher could claim any word, such as one that another's client sends by mistake.
        if token.parent.is_some() && !has_token_form(text) {
            let message = "the token is not valid: a publisher chose its text, and such tokens no longer work. Make \
                           another with `larkspur token add` or POST /v1/publishers/ID/tokens, and revoke this one";
            return Err(ApiError::Other(http::StatusCode::UNAUTHORIZED, "unauthorized", message.into()));
        }
        let token = publisher.limited(token);
        require_unexpired(&token)?;
        Ok(Caller::new(&table, publisher, Some(token), head.peer))
    }

    /// Reads the body, has `translate` turn it into an order, and returns once a majority has saved the purges.
    pub async fn purge(
        &self,
        publisher: &Caller,
        api: Api,
        body: &mut RequestBody,
        translate: impl FnOnce(&[u8]) -> Result<PurgeOrder<'_>, ApiError>,
    ) -> Result<Acknowledged, ApiError> {
        let mut tally = self.metrics.tally(&publisher.id);
        let _place = self.screen(publisher, body).await?;
        let (purges, verdict) = self.admit(publisher, body, translate).await?;
        let (count, admitted) = (purges.fingerprints.len(), self.clock.now());
        let room = self.admission.reserve_repeat(publisher, &purges)?;
        let window = self.admission.await_turn(publisher, std::slice::from_ref(&purges)).await?;
        let saved = self.commit(publisher, api, purges, room, &verdict).await?;
        drop(window);
        tally.saved = count;
        // Slowing the reply paces a client just as well, and the purge itself is not late.
        self.hold_back(admitted, &verdict).await;
        Ok(saved)
    }

    pub async fn screen(
        &self,
        publisher: &Caller,
        body: &mut RequestBody,
    ) -> Result<Option<CallerShare>, ApiError> {
        // A body over the limit is refused at once, without waiting for a turn.
        body.length()?;
        match self.admission.screen(publisher) {
            Ok(place) => Ok(place),
            Err(flood) => {
                // An unread body would use up the flow-control window that an HTTP/2 connection's requests share.
                body.skip().await;
                Err(flood.refuse(&self.capacity).await)
            }
        }
    }

    pub async fn read(
        &self,
        publisher: &Caller,
        body: &mut RequestBody,
    ) -> Result<(Bytes, Option<CallerShare>), ApiError> {
        let read = body.read(|bytes| self.admission.reserve_body(publisher, bytes)).await;
        read.inspect_err(|_| _ = self.charge(publisher, 0, body.inflated_bytes))
    }

    pub fn charge(&self, publisher: &Caller, purges: usize, bytes: usize) -> Result<RateDecision, ApiError> {
        self.admission.charge(publisher, purges.max(bytes / BODY_BYTES_PER_PURGE))
    }

    /// Saves admitted purges, and issues their ID. `room` is the memory reserved for their repeat, if any.
    pub async fn commit(
        &self,
        publisher: &Caller,
        api: Api,
        Purges { fingerprints: purges, text, manner, widened_to }: Purges,
        room: Option<CallerShare>,
        verdict: &RateDecision,
    ) -> Result<Acknowledged, ApiError> {
        let Manner { soft, again_after_s, .. } = manner;
        let request = publisher.request(api, soft, text);
        if let Some(seconds) = again_after_s {
            tokio::spawn(sleep(Duration::from_secs(seconds.into())).map(|()| drop(room)));
        }
        let (id, request) = match purges.is_empty() {
            true => (PurgeId::default(), request),
            false => self.save(publisher, purges, again_after_s, request, verdict).await?,
        };
        let key_bytes = if api == Api::Larkspur { BRIEF_KEY_BYTES } else { FEW_KEY_BYTES };
        let understood = request.keys.understood(soft, key_bytes);
        let text = self.ids.issue(self.holder(publisher), id);
        Ok(Acknowledged { id, text, understood, widened_to })
    }

    async fn save(
        &self,
        publisher: &Caller,
        purges: Vec<Purge>,
        again_after_s: Option<u16>,
        request: RecordedRequest,
        verdict: &RateDecision,
    ) -> Result<(PurgeId, RecordedRequest), ApiError> {
        let pass = match &verdict.turnstile {
            Some(turnstile) => Some(turnstile.enter().await),
            None => None,
        };
        // A request can take many seconds to arrive and be admitted, and must not outlive its token.
        if !publisher.keeps_its_rights(&*self.publishers()?) {
            return Err(ApiError::PublisherChanged);
        }
        let (count, began) = (purges.len(), self.clock.now());
        let (ticket, settled) = self.outcomes.ticket(request);
        self.protocol
            .try_send(IntakeCommand::Submit { purges, again_after_s, ticket })
            .map_err(|_| Refusal::Overloaded)?;
        if let Some(_pass) = pass {
            // The turnstile's pass is kept until the protocol thread has reached this purge, which is sooner than a
            // save.
            self.protocol.call(|_, _| ()).await;
        }
        let (outcome, request) = settled.await.map_err(|_| ApiError::ShuttingDown)?;
        let id = outcome?;
        self.metrics.count_saved(count, self.clock.now() - began);
        Ok((id, request))
    }

    async fn admit(
        &self,
        publisher: &Caller,
        body: &mut RequestBody,
        translate: impl FnOnce(&[u8]) -> Result<PurgeOrder<'_>, ApiError>,
    ) -> Result<(Purges, RateDecision), ApiError> {
        let (bytes, _memory) = self.read(publisher, body).await?;
        let order = translate(&bytes);
        let (cost, text) = order.as_ref().map_or((1, 0), |order| (order.cost(publisher), order.text_bytes()));
        let verdict = self.charge(publisher, cost, bytes.len().max(text))?;
        let keys = self.fingerprinter.publisher(&publisher.id);
        let (order, table) = (order?.checked()?, self.publishers.current());
        Ok((order.purges(publisher, &table, keys).await?, verdict))
    }

    fn holder<'a>(&self, publisher: &'a Caller) -> IdHolder<'a> {
        IdHolder {
            network: self.history.recorder.network(),
            publisher: &publisher.id,
            ownership: publisher.ownership,
        }
    }

    /// Checks that the ID was issued to this publisher. It is charged as one purge, since a receipt too takes a turn on
    /// the protocol thread.
    pub async fn look_up(&self, publisher: &Caller, text: &str) -> Result<PurgeId, ApiError> {
        let id = self.ids.verify(self.holder(publisher), text).ok_or(ApiError::NO_SUCH_PURGE)?;
        self.admit_question(publisher).await.map(|()| id)
    }

    /// Counts a request that purges nothing as one purge.
    pub async fn admit_question(&self, publisher: &Caller) -> Result<(), ApiError> {
        self.admit_work(publisher, 1).await
    }

    /// The same for one that takes as much work as so many purges.
    pub async fn admit_work(&self, publisher: &Caller, purges: usize) -> Result<(), ApiError> {
        let _place = match self.admission.screen(publisher) {
            Ok(place) => place,
            Err(flood) => return Err(flood.refuse(&self.capacity).await),
        };
        self.hold_back(self.clock.now(), &self.admission.charge(publisher, purges)?).await;
        Ok(())
    }

    /// A question for the history or the edges also waits until the publisher's last one has been answered.
    pub async fn admit_search(&self, publisher: &Caller) -> Result<impl Send, ApiError> {
        self.admit_question(publisher).await?;
        let _place = self.admission.park(publisher).ok_or(ApiError::TooManyQuestions)?;
        self.history.turns.take(&publisher.id).await
    }

    /// The keys that a purge was understood to name, or `None` if the history cannot tell promptly.
    pub async fn understood(&self, publisher: &Caller, id: PurgeId) -> Result<Option<Understood>, ApiError> {
        let Some(request) = self.history.brief(&publisher.id, id).await else { return Ok(None) };
        Ok(Some(publisher.shown(request.keys)?.understood(request.soft, BRIEF_KEY_BYTES)))
    }

    /// The purge's receipt, once `wait` is met or has timed out. `None` if the protocol thread is too busy to be asked.
    ///
    /// A publisher may have only so many requests waiting. With no room to wait for all servers, the request waits for
    /// those in touch. With no room for that either, it gets what is known now.
    pub async fn receipt(
        &self,
        publisher: &Caller,
        id: PurgeId,
        is_soft: bool,
        wait: Option<ReceiptWait>,
    ) -> Option<Receipt> {
        let long = wait.filter(|wait| wait.for_all).and_then(|_| self.admission.park_for_long(publisher));
        if let Some(wait) = wait.map(|wait| ReceiptWait { for_all: long.is_some(), ..wait })
            && let Some(_place) = long.or_else(|| self.admission.park(publisher))
            && let Ok(Some(receipt)) = timeout(
                wait.timeout,
                self.shutdown.run_until_cancelled(self.met(publisher, id, is_soft, wait)),
            )
            .await
        {
            return receipt;
        }
        self.receipt_now(publisher, id, is_soft).await
    }

    async fn met(
        &self,
        publisher: &Caller,
        id: PurgeId,
        is_soft: bool,
        wait: ReceiptWait,
    ) -> Option<Receipt> {
        let own = || OwnWait { publisher: publisher.id.clone(), is_soft, for_all: wait.for_all };
        let mut queue = match publisher.staleness_bound_s.or(publisher.serve_stale_s) {
            _ if !wait.for_all => Arc::clone(&self.waiters.connected),
            Some(_) => self.waiters.own_queue(own()),
            None => Arc::clone(&self.waiters.common),
        };
        loop {
            queue.done(id).await;
            let waiting = own();
            if let Some(receipt) =
                self.protocol.call(move |it, now| it.receipt_if_met(now, &waiting, id)).await?
            {
                return Some(receipt);
            }
            // Something holds this publisher back, and not the rest.
            queue = self.waiters.own_queue(own());
            sleep(RECEIPT_RETRY_INTERVAL).await;
        }
    }

    async fn receipt_now(&self, publisher: &Caller, id: PurgeId, is_soft: bool) -> Option<Receipt> {
        let publisher = publisher.id.clone();
        self.protocol.call(move |machine, now| machine.receipt(now, &publisher, id, is_soft)).await
    }

    pub async fn hold_back(&self, admitted: Time, verdict: &RateDecision) {
        if !verdict.delay.is_zero() {
            self.metrics.requests_slowed.inc();
            self.shutdown.run_until_cancelled(sleep(admitted + verdict.delay - self.clock.now())).await;
        }
    }
}
