//! The admin port's signed paths, by which the commands read and change the table.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use http::StatusCode;
use larkspur_protocol::MAX_TABLE_BYTES;
use larkspur_publishers::{Baseline, Change, Publishers, PublishersFile, Revision, Update};
use larkspur_service::Verifier;
use tokio::task::spawn_blocking;

use super::editor::{CHANGE_PATIENCE, EditError};
use super::messages::{
    Action, CHALLENGE_PATH, CHANGE_PATH, Challenge, ChangeRequest, FileState, READ_PATH, Saved, Standing,
};
use super::{Editor, Watcher};
use crate::machine::IntakeMachine;

/// An intake that has not heard from a majority for this long leaves commands to the others.
const SILENCE: Duration = Duration::from_millis(1500);

pub struct Port {
    pub editor: Arc<Editor>,
    pub watcher: Arc<Watcher>,
    pub verifier: Arc<Verifier>,
}

type Failure = (StatusCode, String);

impl From<EditError> for Failure {
    fn from(error: EditError) -> Self {
        let is_final = matches!(error, EditError::Refused(_));
        (if is_final { StatusCode::CONFLICT } else { StatusCode::SERVICE_UNAVAILABLE }, error.to_string())
    }
}

impl Port {
    pub fn routes(self) -> Router {
        Router::new()
            .route(CHALLENGE_PATH, get(Self::challenge))
            .route(READ_PATH, post(Self::read))
            .route(CHANGE_PATH, post(Self::change))
            .with_state(Arc::new(self))
    }

    async fn challenge(State(port): State<Arc<Self>>) -> Json<Challenge> {
        let standing = match port.editor.confirmation.as_of() {
            Some(as_of) if port.editor.clock.now() - as_of < SILENCE => Standing::Ready,
            _ => Standing::Unavailable,
        };
        Json(Challenge { challenge: port.verifier.challenge(), standing })
    }

    async fn read(State(port): State<Arc<Self>>, signed: Request) -> Result<Vec<u8>, Failure> {
        port.verifier.signed_body(signed, MAX_TABLE_BYTES).await?;
        port.watcher.catch_up().await?;
        let table = port.editor.latest().await?;
        blocking(move || {
            [format!("{}\n", table.version()).into_bytes(), PublishersFile::of(&table).to_text()].concat()
        })
        .await
    }

    async fn change(State(port): State<Arc<Self>>, signed: Request) -> Result<Json<Saved>, Failure> {
        let deadline = port.editor.clock.now() + CHANGE_PATIENCE;
        let ChangeRequest { request, action, file } =
            serde_json::from_slice(&port.verifier.signed_body(signed, MAX_TABLE_BYTES).await?)
                .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        // An edit by hand that came just before the command must come before it here too.
        let baseline = port.watcher.catch_up().await?;
        port.editor.require_before(deadline)?;
        // A task of its own, so that a client which hangs up does not abandon a proposal halfway.
        let work = tokio::spawn(async move {
            if let Action::Apply(operations) = &action {
                port.editor.offer(request, operations.clone()).await;
            }
            let (named, before) = (action.publishers_set(), port.editor.table());
            let table =
                port.editor.commit_by(deadline, request, move |table| plan(table, request, &action)).await?;
            if let Some(version) = table.version_made_by(request) {
                tracing::info!(version, "saved a command's change to the publishers");
            }
            // A command that is repeated changes nothing, and waits for the same edges. A wildcard's owner can inherit
            // a host, and with it a wait.
            let named: Vec<_> = match named {
                Some(named) => table.rerouted_since(&before).cloned().chain(named).collect(),
                None => table.iter().map(|publisher| publisher.id.clone()).collect(),
            };
            let is_waiting =
                move |machine: &mut IntakeMachine, _| named.iter().any(|id| machine.is_misrouted(id));
            let reroutes = table.version_made_by(request) == Some(table.last_rerouted_at())
                || port.editor.protocol.call(is_waiting).await == Some(true);
            blocking(move || {
                let file_updates = file.and_then(|file| file_updates(&table, &file, baseline.as_deref()));
                let revoked_edges = table.revoked_edges().names().into_iter().map(String::from).collect();
                let (version, table_id, preamble) =
                    (table.version(), table.id(), PublishersFile::preamble(&table));
                Json(Saved {
                    version,
                    table_id,
                    file_updates,
                    revoked_edges,
                    preamble: Some(preamble),
                    reroutes,
                })
            })
            .await
        });
        work.await.map_err(|_| EditError::Unavailable)?
    }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Failure> {
    Ok(spawn_blocking(work).await.map_err(|_| EditError::Unavailable)?)
}

fn plan(table: &Publishers, request: u64, action: &Action) -> anyhow::Result<Change> {
    match action {
        Action::Apply(operations) => table.plan(request, operations),
        Action::Replace { text, version } => {
            anyhow::ensure!(table.version() == *version, "another change came first: run this again");
            table.plan_push(request, &PublishersFile::parse(text.as_bytes())?)
        }
    }
}

/// `None` if the file may have edits that the table has not had.
fn file_updates(table: &Publishers, file: &FileState, baseline: Option<&Baseline>) -> Option<Vec<Update>> {
    let revision: Revision = file.revision.as_deref().map(str::parse).transpose().ok()?.unwrap_or_default();
    let own = baseline
        .map(|it| &it.file)
        .filter(|it| it.publishers.digest() == file.digest && it.mark() == revision);
    let publishers =
        own.map(|own| own.publishers.clone()).or_else(|| table.recall_file(&revision, file.digest))?;
    Some(table.updates_since(&publishers))
}
