//! Those who change the table of publishers, as `larkspur publisher` and `larkspur token` do, and a thief
//! who keeps trying the tokens that they revoke. Part 0 plays them all.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use http::StatusCode;
use larkspur_client::publishers::Intakes;
use larkspur_runtime::CoreReport;
use larkspur_scenario::{
    ChangeRecord, MILLISECOND, Micros, OPERATOR_GAP_US, Record, Save, Sighting, Table, TokenTry,
};
use larkspur_service::Status;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use super::stage::Stage;
use crate::client::{self, Client};
use crate::fleet::Fleet;
use crate::machine_time::now_us;
use crate::publishers::{PATIENCE_S, client_of};

const STATUS_GAP_US: Micros = 20 * MILLISECOND;
const STATUS_PATIENCE: Duration = Duration::from_secs(1);
/// Any ID will do: only a token that works is told that there is no such purge.
const RECEIPT_PATH: &str = "/v1/purges/0";

#[derive(Clone)]
pub struct Operators {
    pub stage: Arc<Stage>,
    pub fleet: Arc<Fleet>,
    pub client: Client,
}

/// What one intake's status showed, each time that it changed.
struct Showing {
    intake: usize,
    at_us: Micros,
    version: u64,
    done: u64,
}

impl Operators {
    fn intakes(&self) -> std::ops::Range<usize> {
        0..self.stage.plan.world.intakes().len()
    }

    /// The commands' client blocks, and may not even be dropped on the runtime's threads.
    async fn command<T: Send + 'static>(
        &self,
        intakes: std::ops::Range<usize>,
        run: impl FnOnce(&Intakes) -> Result<Option<T>> + Send + 'static,
    ) -> Result<T> {
        let fleet = Arc::clone(&self.fleet);
        spawn_blocking(move || run(&client_of(&fleet.blueprint, intakes)?)).await??.context("no intake runs")
    }

    /// Returns once the plan's first table is in force everywhere.
    pub async fn prepare(&self) -> Result<()> {
        let reroutes = self
            .stage
            .plan
            .table
            .changes
            .iter()
            .any(|it| it.wish.change == larkspur_scenario::Edit::SetOrigin);
        ensure!(!reroutes, "only `larkspur sim` can run a `set_origin`");
        let blueprint = &self.fleet.blueprint;
        let operations =
            self.stage.plan.table.preparation(&blueprint.origin, &|holder| blueprint.key.token(holder));
        if operations.is_empty() {
            return Ok(());
        }
        let change = |intakes: &Intakes| intakes.change(operations, PATIENCE_S);
        ensure!(
            self.command(self.intakes(), change).await?.error.is_none(),
            "some nodes do not take up the plan's publishers"
        );
        Ok(())
    }

    /// Times are on this machine's clock.
    pub async fn run(self) -> Record {
        let changes = &self.stage.plan.table.changes;
        if changes.is_empty() {
            return Record::default();
        }
        let saves = watch::Sender::new(vec![None; changes.len()]);
        let (_, showings, token_tries) = tokio::join!(
            join_all((0..changes.len()).map(|change| self.make(change, &saves))),
            join_all(self.intakes().map(|intake| self.follow(intake))),
            self.try_tokens(),
        );
        let showings: Vec<Showing> = showings.into_iter().flatten().collect();
        let record = |(change, &saved): (usize, &Option<Save>)| {
            let done = showings.iter().filter(|it| saved.is_some_and(|saved| it.done >= saved.version));
            let sent_us = self.stage.to_local_us(changes[change].at_us);
            ChangeRecord {
                change,
                sent_us,
                saved,
                done_us: done.map(|it| it.at_us).min(),
                routes_done_us: None,
            }
        };
        let changes = saves.borrow().iter().enumerate().map(record).collect();
        let sighting =
            |it: &Showing| Sighting { node: it.intake, at_us: it.at_us, version: it.version, content: None };
        let mut sightings: Vec<_> = showings.iter().map(sighting).collect();
        sightings.extend(self.read_table().await);
        Record { changes, sightings, token_tries, ..Record::default() }
    }

    async fn make(&self, number: usize, saves: &watch::Sender<Vec<Option<Save>>>) {
        let (plan, key) = (&self.stage.plan, &self.fleet.blueprint.key);
        let (change, operations) =
            (&plan.table.changes[number], plan.table.operations(number, &|it| key.token(it)));
        let persist = async {
            self.stage.sleep_until(change.at_us).await;
            _ = saves.subscribe().wait_for(|saves| change.follows.is_none_or(|it| saves[it].is_some())).await;
            for intake in self.intakes().cycle().skip(change.intake) {
                let (sent_us, operations) = (now_us(), operations.clone());
                if let Ok(saved) =
                    self.command(intake..intake + 1, |intakes| intakes.change(operations, 0)).await
                {
                    let save = Save { intake, sent_us, at_us: now_us(), version: saved.version };
                    return saves.send_modify(|saves| saves[number] = Some(save));
                }
                self.stage.sleep_until(self.stage.now_us() + OPERATOR_GAP_US).await;
            }
        };
        tokio::select! {
            () = persist => {}
            () = self.stage.sleep_until(plan.end_us) => {}
        }
    }

    async fn follow(&self, intake: usize) -> Vec<Showing> {
        let mut showings: Vec<Showing> = Vec::new();
        while self.stage.now_us() < self.stage.plan.end_us {
            let get = client::get(self.fleet.blueprint.addresses[intake].admin, "/status");
            if let Ok(Status { report: CoreReport::Intake(status), .. }) =
                self.client.json(get, STATUS_PATIENCE).await
                && let (version, done) = (status.node.table_version, status.table_done)
                && showings.last().is_none_or(|last| (last.version, last.done) != (version, done))
            {
                showings.push(Showing { intake, at_us: now_us(), version, done });
            }
            self.stage.sleep_until(self.stage.now_us() + STATUS_GAP_US).await;
        }
        showings
    }

    /// Each round tries one of the tokens at every intake.
    async fn try_tokens(&self) -> Vec<TokenTry> {
        let (plan, blueprint, mut tries) = (&self.stage.plan, &self.fleet.blueprint, JoinSet::new());
        let revocations: Vec<usize> = plan.table.revocations().collect();
        let rounds_us = (plan.start_us..plan.end_us).step_by(OPERATOR_GAP_US as usize);
        for (at_us, &change) in rounds_us.zip(revocations.iter().cycle()) {
            self.stage.sleep_until(at_us).await;
            let token = Table::spare_token(change, &|holder| blueprint.key.token(holder));
            for intake in self.intakes() {
                let get = client::authorised(
                    client::get(blueprint.addresses[intake].service, RECEIPT_PATH),
                    &token,
                );
                let client = self.client.clone();
                tries.spawn(async move {
                    let started_us = now_us();
                    let reply = client.send(get, Bytes::new(), client::PATIENCE).await.ok()?;
                    let was_taken = reply.status() == StatusCode::NOT_FOUND;
                    Some(TokenTry { change, intake, started_us, ended_us: now_us(), was_taken })
                });
            }
        }
        tries.join_all().await.into_iter().flatten().collect()
    }

    /// Only an intake shows its table's content.
    async fn read_table(&self) -> Option<Sighting> {
        let (version, file) = self.command(0..1, Intakes::read).await.ok()?;
        let content =
            self.stage.plan.table.content(&file.publishers, &|it| self.fleet.blueprint.key.token(it));
        Some(Sighting { node: 0, at_us: now_us(), version, content: Some(content) })
    }
}
