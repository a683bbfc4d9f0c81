//! The admin port's signed paths, by which an operator sees every publisher's purges and copies.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::routing::post;
use axum::{Json, Router};
use http::StatusCode;
use larkspur_service::Verifier;

use super::asking::History;
use super::messages::{EXPLAIN_PATH, Explanation, HISTORY_PATH, Listing};
use crate::failure::Failure;

type Port = State<(Arc<History>, Arc<Verifier>)>;
type Reply<T> = Result<Json<T>, (StatusCode, String)>;

pub fn routes(history: Arc<History>, verifier: Arc<Verifier>) -> Router {
    Router::new()
        .route(HISTORY_PATH, post(list))
        .route(EXPLAIN_PATH, post(explain))
        .with_state((history, verifier))
}

async fn list(State((history, verifier)): Port, signed: Request) -> Reply<Listing> {
    reply(history.list(verifier.signed_json(signed).await?, None).await)
}

async fn explain(State((history, verifier)): Port, signed: Request) -> Reply<Explanation> {
    reply(history.explain(verifier.signed_json(signed).await?, None).await)
}

fn reply<T>(outcome: Result<T, Failure>) -> Reply<T> {
    outcome.map(Json).map_err(|failure| (failure.status(), failure.to_string()))
}
