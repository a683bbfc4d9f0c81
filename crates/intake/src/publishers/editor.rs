//! Has changes saved, one at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_history::wall_ms;
use larkspur_protocol::TableRefusal;
use larkspur_publishers::{Change, Operation, Publishers};
use larkspur_runtime::{Clock, Protocol};
use larkspur_service::{LivePublishers, table_content};
use larkspur_types::Time;
use tokio::sync::{Mutex, oneshot};
use tokio::task::spawn_blocking;

use super::Confirmation;
use crate::machine::{Command, IntakeMachine};

/// Several round trips to a majority, with loss.
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(2);
/// A change that has waited this long, as for a disk, is dropped. It could undo what its sender has done since it gave up.
pub const CHANGE_PATIENCE: Duration = Duration::from_secs(50);

#[derive(Debug, thiserror::Error)]
pub enum EditError {
    /// It was not made, and would not be on another try.
    #[error("{0:#}")]
    Refused(anyhow::Error),
    /// It was not made, and none can be for now.
    #[error("{}", TableRefusal::Frozen)]
    Frozen,
    /// It may yet take effect. Trying again with the same request number is safe.
    #[error("this intake cannot reach a majority of intakes")]
    Unavailable,
}

pub struct Editor {
    pub publishers: LivePublishers,
    pub confirmation: Arc<Confirmation>,
    pub clock: Clock,
    pub protocol: Protocol<IntakeMachine>,
    /// The protocol takes one proposal at a time.
    pub turn: Mutex<()>,
    /// The requests that were offered, and have yet to have their turn.
    pub offered: parking_lot::Mutex<BTreeMap<u64, Vec<Operation>>>,
}

impl Editor {
    /// A table with every change that was saved before this call.
    pub async fn latest(&self) -> Result<Arc<Publishers>, EditError> {
        let is_current = self.confirmation.renew(&self.clock, CONFIRMATION_PATIENCE).await;
        is_current.then(|| self.table()).ok_or(EditError::Unavailable)
    }

    pub fn table(&self) -> Arc<Publishers> {
        Arc::clone(&self.publishers.current())
    }

    /// Lets any intake's next change make the request too. [`Self::commit`] must follow, and finds out if one did.
    pub async fn offer(&self, request: u64, operations: Vec<Operation>) {
        let request = BTreeMap::from([(request, operations)]);
        self.send_offers(self.table(), request.clone()).await;
        self.offered.lock().extend(request);
    }

    async fn send_offers(&self, table: Arc<Publishers>, requests: BTreeMap<u64, Vec<Operation>>) {
        let offers = move || {
            let open = requests.iter().filter(|&(&request, _)| table.version_made_by(request).is_none());
            Vec::from_iter(open.filter_map(|(&request, operations)| table.offer(request, operations)))
        };
        for edit in spawn_blocking(offers).await.unwrap_or_default() {
            self.protocol.send(Command::Offer { edit });
        }
    }

    /// Saves the change that `plan` gives for the latest table, and returns a table that has it.
    /// Whenever another change comes first, it plans again.
    pub async fn commit(
        &self,
        request: u64,
        plan: impl Fn(&Publishers) -> anyhow::Result<Change> + Send + Sync + 'static,
    ) -> Result<Arc<Publishers>, EditError> {
        self.commit_by(self.clock.now() + CHANGE_PATIENCE, request, plan).await
    }

    /// As [`Self::commit`], but nothing is offered or proposed after the deadline.
    pub async fn commit_by(
        &self,
        deadline: Time,
        request: u64,
        plan: impl Fn(&Publishers) -> anyhow::Result<Change> + Send + Sync + 'static,
    ) -> Result<Arc<Publishers>, EditError> {
        let (_turn, plan) = (self.turn.lock().await, Arc::new(plan));
        let own = self.offered.lock().remove_entry(&request);
        let mut is_latest = false;
        loop {
            let table = self.table();
            if table.version_made_by(request).is_some() {
                return Ok(table);
            }
            self.require_before(deadline)?;
            // An offer is carried only on the version that it was made on, or the next. Renewing offers under the
            // turn ensures that none is made after its request was refused.
            let offered = self.offered.lock().clone().into_iter().chain(own.clone()).collect();
            self.send_offers(Arc::clone(&table), offered).await;
            let (base, plan) = (Arc::clone(&table), Arc::clone(&plan));
            // The first change is made even if it is empty, since nodes wait for a first version.
            let is_needed =
                move |change: &Change, base: &Publishers| !change.is_empty() || base.version() == 0;
            let encode = move || {
                let change = base.dated(plan(&base)?, wall_ms());
                is_needed(&change, &base).then(|| base.encode_checked(&change)).transpose()
            };
            let outcome = match spawn_blocking(encode).await.map_err(|_| EditError::Unavailable)? {
                Ok(Some(change)) => match self.propose(table.version(), change).await {
                    Ok(_) => return Ok(self.table()),
                    Err(TableRefusal::Conflict) => continue,
                    Err(refusal @ TableRefusal::TooLarge) => return Err(EditError::Refused(refusal.into())),
                    Err(TableRefusal::Frozen) => return Err(EditError::Frozen),
                    Err(_) => return Err(EditError::Unavailable),
                },
                Ok(None) => Ok(()),
                Err(error) => Err(EditError::Refused(error)),
            };
            // With no proposal, nothing has shown that the table which gave this outcome was the latest.
            if std::mem::replace(&mut is_latest, true) || self.latest().await?.version() == table.version() {
                return outcome.map(|()| table);
            }
        }
    }

    pub fn require_before(&self, deadline: Time) -> Result<(), EditError> {
        (self.clock.now() < deadline).then_some(()).ok_or(EditError::Unavailable)
    }

    async fn propose(&self, base: u64, change: larkspur_publishers::Encoded) -> Result<u64, TableRefusal> {
        let (outcome, settled) = oneshot::channel();
        self.protocol.send(Command::Propose { base, change: table_content(change), outcome });
        settled.await.unwrap_or(Err(TableRefusal::Unknown))
    }
}
