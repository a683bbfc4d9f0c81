//! Proposes changes to the table. Requests that wait are saved together as one version, and a file gets its own.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use larkspur_history::wall_ms;
use larkspur_protocol::{MAX_OFFER_BYTES, TableRefusal};
use larkspur_publishers::{Author, Change, ChangeRequest, Encoded, Operation, Publishers};
use larkspur_runtime::{Clock, Protocol};
use larkspur_service::{LivePublishers, table_content};
use larkspur_types::Time;
use rustc_hash::FxHashSet;
use tokio::sync::{Mutex, Notify, mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::TableFreshness;
use crate::machine::{IntakeCommand, IntakeMachine};

/// Several round trips to a majority, with loss.
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(2);
/// A change that has waited this long, as for a disk, is dropped. It could undo what its sender has done since it gave up.
const CHANGE_PATIENCE: Duration = Duration::from_secs(50);
/// How long an edit waits for servers' copies to be taken.
const ADOPTION_PATIENCE: Duration = Duration::from_secs(20);
/// Requests that come within this time of an offer share the next one's datagrams.
const OFFER_GAP: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, thiserror::Error)]
pub enum EditError {
    /// The change was not made, and would be refused again.
    #[error("{0:#}")]
    Refused(Arc<anyhow::Error>),
    /// The change was not made, and no change can be for now.
    #[error("{}", TableRefusal::Frozen)]
    Frozen,
    /// The change was not made.
    #[error(
        "the intakes are still taking lost changes from the servers' copies of the publishers; try again"
    )]
    Adopting,
    /// The change may yet take effect. Trying again with the same request number is safe.
    #[error("this intake cannot reach a majority of intakes")]
    Unavailable,
}

/// A table that has the change.
type Edited = Result<Arc<Publishers>, EditError>;

struct QueuedChange {
    request: Arc<ChangeRequest>,
    came: Time,
    /// The newest version when it came.
    came_at: u64,
    outcome: oneshot::Sender<Edited>,
}

pub struct TableEditor {
    publishers: LivePublishers,
    pub confirmation: Arc<TableFreshness>,
    pub clock: Clock,
    /// The table has what it can take of the copies that servers had shown by then.
    pub(super) copies_taken_as_of: watch::Sender<Time>,
    /// The table's [`Publishers::resumed_at`] when servers were last asked for copies that it could adopt.
    pub(super) copies_taken_for: parking_lot::Mutex<Option<u64>>,
    pub(super) awaits_copies: Notify,
    protocol: Protocol<IntakeMachine>,
    /// The protocol takes one proposal at a time.
    turn: Mutex<()>,
    queue: mpsc::UnboundedSender<QueuedChange>,
}

impl TableEditor {
    pub fn start(
        publishers: LivePublishers,
        confirmation: Arc<TableFreshness>,
        clock: Clock,
        protocol: Protocol<IntakeMachine>,
    ) -> Arc<Self> {
        let ((queue, mut arrivals), stopped) = (mpsc::unbounded_channel(), protocol.stopped());
        let editor = Arc::new(Self {
            publishers,
            confirmation,
            clock,
            copies_taken_as_of: Default::default(),
            copies_taken_for: Default::default(),
            awaits_copies: Notify::new(),
            protocol,
            turn: ().into(),
            queue,
        });
        let (worker, mut waiting) = (Arc::clone(&editor), Vec::new());
        tokio::spawn(stopped.run_until_cancelled_owned(async move {
            while !waiting.is_empty() || arrivals.recv_many(&mut waiting, usize::MAX).await > 0 {
                if let Err(error) = worker.take_turn(&mut waiting, &mut arrivals).await {
                    settle(&mut waiting, |_| true, &Err(error));
                }
            }
        }));
        editor
    }

    /// A table with every change that was saved before this call.
    pub async fn latest(&self) -> Edited {
        let is_current = self.confirmation.renew(&self.clock, CONFIRMATION_PATIENCE).await;
        is_current.then(|| self.table()).ok_or(EditError::Unavailable)
    }

    pub fn table(&self) -> Arc<Publishers> {
        Arc::clone(&self.publishers.current())
    }

    pub async fn make(&self, request: Arc<ChangeRequest>, came: Time) -> Edited {
        // An edit or an approval ends adoption, and so must not overtake it.
        if self.table().may_adopt() && request.operations.iter().any(Operation::is_reversible) {
            self.await_copies().await?;
        }
        let (outcome, settled) = oneshot::channel();
        _ = self.queue.send(QueuedChange { request, came, came_at: self.table().version(), outcome });
        settled.await.unwrap_or(Err(EditError::Unavailable))
    }

    /// Has the servers asked for their copies, and waits until the table has what it can take of them.
    pub async fn await_copies(&self) -> Result<(), EditError> {
        // A check since the request came may have been of a table that had yet to be restored.
        let asked = self.clock.now();
        self.awaits_copies.notify_one();
        let mut taken = self.copies_taken_as_of.subscribe();
        let has_passed = taken.wait_for(|&as_of| as_of >= asked);
        timeout(ADOPTION_PATIENCE, has_passed).await.map(drop).map_err(|_| EditError::Adopting)
    }

    /// Offers the requests to every intake and proposes them too, and ends with the next version, whoever made it.
    /// An offer is carried only on the version that it was made on or the next, so each turn renews them. Since
    /// nothing else offers, none is made after its request was refused.
    async fn take_turn(
        &self,
        waiting: &mut Vec<QueuedChange>,
        arrivals: &mut mpsc::UnboundedReceiver<QueuedChange>,
    ) -> Result<(), EditError> {
        let _turn = self.turn.lock().await;
        waiting.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
        let (as_of, table, now) = (self.confirmation.as_of(), self.table(), self.clock.now());
        let mut seen = FxHashSet::from_iter(table.made_requests().map(|made| made.0));
        settle(waiting, |it| seen.contains(&it.request.number), &Ok(Arc::clone(&table)));
        settle(waiting, |it| now - it.came > CHANGE_PATIENCE, &Err(EditError::Unavailable));
        // Another intake may have made such a request so many requests ago that the table no longer shows it.
        settle(waiting, |it| !table.has_requests_after(it.came_at), &Err(EditError::Unavailable));
        let requests = self.offer(&table, waiting, &mut seen).await?;
        let (change, outcomes) = on(&table, move |table| table.plan_all(&requests)).await?;
        for (number, outcome) in outcomes {
            // No proposal shows that this table was the latest, so a confirmation must.
            let outcome =
                outcome.map(|()| Arc::clone(&table)).map_err(|error| EditError::Refused(error.into()));
            settle(waiting, |it| it.request.number == number && as_of > Some(it.came), &outcome);
        }
        let Some(change) = change else {
            settle(waiting, |it| now - it.came > CONFIRMATION_PATIENCE, &Err(EditError::Unavailable));
            _ = timeout(OFFER_GAP, arrivals.recv_many(waiting, usize::MAX)).await;
            return Ok(());
        };
        let mut proposal = pin!(self.propose(table.version(), change));
        let offer_later_ones = async {
            while let count @ 1.. = arrivals.recv_many(waiting, usize::MAX).await {
                self.offer(&table, &waiting[waiting.len() - count..], &mut seen).await?;
                sleep(OFFER_GAP).await;
            }
            Ok(())
        };
        tokio::select! {
            outcome = &mut proposal => outcome.map(drop),
            failure = offer_later_ones => proposal.await.and(failure),
        }
    }

    /// Offers the requests that are not yet in `seen` to every intake, and returns them.
    async fn offer(
        &self,
        table: &Arc<Publishers>,
        queued: &[QueuedChange],
        seen: &mut FxHashSet<u64>,
    ) -> Result<Vec<Arc<ChangeRequest>>, EditError> {
        let requests =
            Vec::from_iter(queued.iter().map(|it| &it.request).filter(|it| seen.insert(it.number)).cloned());
        let (offers, requests) =
            on(table, move |table| (table.offers(&requests, MAX_OFFER_BYTES), requests)).await?;
        offers.into_iter().for_each(|edit| self.protocol.send(IntakeCommand::Offer { edit }));
        Ok(requests)
    }

    /// Saves the change that `plan` gives for the latest table. Whenever another change comes first, it plans again.
    /// One that would end adoption before the servers have been asked gets [`EditError::Adopting`] at once, since its
    /// caller may hold up revocations.
    pub async fn commit(
        &self,
        author: Author,
        came: Time,
        request: u64,
        plan: impl Fn(&Publishers) -> anyhow::Result<Change> + Send + Sync + 'static,
    ) -> Edited {
        let _turn = self.turn.lock().await;
        let encode = Arc::new(move |base: &Publishers| {
            let change = base.audited(base.dated(plan(base)?, wall_ms()), &author)?;
            let encode = || anyhow::Ok((base.encode_checked(&change)?, base.would_end_adoption(&change)));
            // The first change is made even if it is empty, since nodes wait for a first version.
            (!change.is_empty() || base.version() == 0).then(encode).transpose()
        });
        let (came_at, mut is_latest) = (self.table().version(), false);
        loop {
            let (table, encode) = (self.table(), Arc::clone(&encode));
            if table.version_made_by(request).is_some() {
                return Ok(table);
            }
            if self.clock.now() - came > CHANGE_PATIENCE || !table.has_requests_after(came_at) {
                return Err(EditError::Unavailable);
            }
            let outcome = match on(&table, move |table| encode(table)).await? {
                Ok(Some((_, true))) if *self.copies_taken_for.lock() != Some(table.resumed_at()) => {
                    self.awaits_copies.notify_one();
                    return Err(EditError::Adopting);
                }
                Ok(Some((change, _))) => match self.propose(table.version(), change).await? {
                    true => return Ok(self.table()),
                    false => continue,
                },
                Ok(None) => Ok(()),
                Err(error) => Err(EditError::Refused(error.into())),
            };
            // With no proposal, nothing has shown that the table which gave this outcome was the latest.
            if std::mem::replace(&mut is_latest, true) || self.latest().await?.version() == table.version() {
                return outcome.map(|()| table);
            }
        }
    }

    /// Returns false if another change came first.
    async fn propose(&self, base: u64, change: Encoded) -> Result<bool, EditError> {
        let (outcome, settled) = oneshot::channel();
        self.protocol.send(IntakeCommand::Propose { base, change: table_content(change), outcome });
        match settled.await.unwrap_or(Err(TableRefusal::Unknown)) {
            Ok(_) => Ok(true),
            Err(TableRefusal::Conflict) => Ok(false),
            Err(refusal @ TableRefusal::TooLarge) => Err(EditError::Refused(Arc::new(refusal.into()))),
            Err(TableRefusal::Frozen) => Err(EditError::Frozen),
            Err(_) => Err(EditError::Unavailable),
        }
    }
}

fn settle(waiting: &mut Vec<QueuedChange>, is_settled: impl Fn(&QueuedChange) -> bool, outcome: &Edited) {
    waiting.extract_if(.., |it| is_settled(it)).for_each(|it| _ = it.outcome.send(outcome.clone()));
}

/// Work on a table can take long, so it has a thread of its own.
pub async fn on<T: Send + 'static>(
    table: &Arc<Publishers>,
    work: impl FnOnce(&Publishers) -> T + Send + 'static,
) -> Result<T, EditError> {
    let table = Arc::clone(table);
    spawn_blocking(move || work(&table)).await.map_err(|_| EditError::Unavailable)
}
