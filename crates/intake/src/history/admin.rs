//! The admin port's signed paths, by which an operator sees every publisher's purges and copies, and
//! lowers the census.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use http::{HeaderMap, StatusCode};
use larkspur_service::Verifier;
use serde::de::DeserializeOwned;

use super::messages::{EXPLAIN_PATH, Explanation, HISTORY_PATH, Listing};
use super::peers::History;
use crate::census::FORGET_PATH;
use crate::failure::Failure;

const MAX_QUESTION_BYTES: usize = 1 << 20;

type Port = State<(Arc<History>, Arc<Verifier>)>;
type Reply<T> = Result<Json<T>, (StatusCode, String)>;

pub fn routes(history: Arc<History>, verifier: Arc<Verifier>) -> Router {
    Router::new()
        .route(HISTORY_PATH, post(list))
        .route(EXPLAIN_PATH, post(explain))
        .route(FORGET_PATH, post(forget))
        .with_state((history, verifier))
}

async fn list(State((history, verifier)): Port, headers: HeaderMap, body: Body) -> Reply<Listing> {
    reply(history.list(question(&verifier, &headers, body).await?.0).await)
}

async fn explain(State((history, verifier)): Port, headers: HeaderMap, body: Body) -> Reply<Explanation> {
    reply(history.explain(question(&verifier, &headers, body).await?.0, None).await)
}

async fn forget(State((history, verifier)): Port, headers: HeaderMap, body: Body) -> Reply<String> {
    let Json(city): Json<String> = question(&verifier, &headers, body).await?;
    let city = history.census.forget(&city).map_err(|error| (StatusCode::CONFLICT, error.to_string()))?;
    history.save_census().await.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
    Ok(Json(city))
}

async fn question<T: DeserializeOwned>(verifier: &Verifier, headers: &HeaderMap, body: Body) -> Reply<T> {
    let body = verifier.signed_body(headers, body, MAX_QUESTION_BYTES).await?;
    Json::from_bytes(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

fn reply<T>(outcome: Result<T, Failure>) -> Reply<T> {
    outcome.map(Json).map_err(|failure| (failure.status(), failure.to_string()))
}
