//! The admin port's signed paths, by which the commands read and change the table.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use http::StatusCode;
use larkspur_publishers::{Change, Publishers, PublishersFile, Revision};
use larkspur_service::{Verifier, files};
use tokio::task::spawn_blocking;

use super::editor::{CHANGE_PATIENCE, EditError};
use super::messages::{
    Action, CHALLENGE_PATH, CHANGE_PATH, Challenge, ChangeRequest, FileState, READ_PATH, Saved, Standing,
};
use super::{Editor, Watcher};
use crate::machine::IntakeMachine;

/// An intake that has not heard from a majority for this long leaves commands to the others.
const SILENCE: Duration = Duration::from_millis(1500);
/// Quoting a file's text in JSON can double it.
const MAX_REQUEST_BYTES: usize = 2 * (files::MAX_INPUT_MIB << 20);

pub struct Port {
    pub editor: Arc<Editor>,
    pub watcher: Arc<Watcher>,
    pub verifier: Arc<Verifier>,
}

type Failure = (StatusCode, String);

impl From<EditError> for Failure {
    fn from(error: EditError) -> Self {
        let is_final = !matches!(error, EditError::Unavailable);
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

    /// The body says whether the reply will be written over the file that this intake watches.
    async fn read(State(port): State<Arc<Self>>, signed: Request) -> Result<String, Failure> {
        let is_watched = port.verifier.signed_json(signed).await?;
        port.watcher.catch_up().await?;
        port.export(port.editor.latest().await?, is_watched).await
    }

    async fn change(State(port): State<Arc<Self>>, signed: Request) -> Result<Json<Saved>, Failure> {
        let deadline = port.editor.clock.now() + CHANGE_PATIENCE;
        let ChangeRequest { request, action, file } =
            serde_json::from_slice(&port.verifier.signed_body(signed, MAX_REQUEST_BYTES).await?)
                .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        // An edit by hand that came just before the command must come before it here too.
        let settled = port.watcher.catch_up().await?;
        port.editor.require_before(deadline)?;
        // A task of its own, so that a client which hangs up does not abandon a proposal halfway.
        let work = tokio::spawn(async move {
            if let Action::Apply(operations) = &action {
                port.editor.offer(request, operations.clone()).await;
            }
            let (action, before) = (Arc::new(action), port.editor.table());
            let planned = Arc::clone(&action);
            let table =
                port.editor.commit_by(deadline, request, move |table| plan(table, request, &planned)).await?;
            if let Some(version) = table.version_made_by(request) {
                tracing::info!(version, "saved a command's change to the publishers");
            }
            let (version, rerouted_at) = (table.version(), action.rerouted_at(&before, &table));
            let is_pushed = !matches!(*action, Action::Apply(_));
            let text = match file.filter(|file| is_pushed || has_no_edits(file, &table, settled)) {
                Some(file) => Some(port.export(table, file.is_watched).await?),
                None => None,
            };
            Ok(Json(Saved { version, text, rerouted_at }))
        });
        work.await.map_err(|_| EditError::Unavailable)?
    }

    async fn export(&self, table: Arc<Publishers>, is_watched: bool) -> Result<String, Failure> {
        let mut rerouted = Vec::from_iter(table.rerouted_after(0).cloned());
        let still_waiting = move |machine: &mut IntakeMachine, _| {
            rerouted.retain(|id| machine.is_misrouted(id));
            rerouted
        };
        let rerouted = self.editor.protocol.call(still_waiting).await.ok_or(EditError::Unavailable)?;
        if is_watched {
            self.watcher.expect_copy_of(table.version());
        }
        blocking(move || PublishersFile { rerouted, ..PublishersFile::of(&table) }.to_text()).await
    }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Failure> {
    Ok(spawn_blocking(work).await.map_err(|_| EditError::Unavailable)?)
}

fn plan(table: &Publishers, request: u64, action: &Action) -> anyhow::Result<Change> {
    match action {
        Action::Apply(operations) => table.plan(request, operations),
        Action::Push(text) => table.plan_file(request, &PublishersFile::parse(text.as_bytes())?, false),
        Action::Replace { text, version } => {
            anyhow::ensure!(table.version() == *version, "another change came first: run this again");
            table.plan_file(request, &PublishersFile::parse(text.as_bytes())?, true)
        }
    }
}

/// Whether nothing is lost if the table is written over the file. `settled` is the fingerprint of this intake's own,
/// unless that is refused.
fn has_no_edits(file: &FileState, table: &Publishers, settled: Option<u64>) -> bool {
    let revision = file.unedited.as_deref().and_then(|text| text.parse::<Revision>().ok());
    revision.is_some_and(|revision| revision.is_of(table))
        || settled == Some(file.fingerprint)
        || table.version_made_by_file(file.fingerprint).is_some()
}
