//! Copies and saves the census, and lets an operator lower a count.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::Request;
use axum::routing::post;
use axum::{Json, Router};
use http::StatusCode;
use larkspur_protocol::Standing;
use larkspur_service::Verifier;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::counts::Census;
use crate::peers::{Peers, Question, SHORT_PATIENCE};

pub const FORGET_PATH: &str = "/forget";
const INTERVAL: Duration = Duration::from_secs(1);

/// Takes one other intake's counts in turn, and saves them with its own.
pub async fn keep(census: Arc<Census>, peers: Peers) {
    let mut is_failing = false;
    for turn in 1.. {
        let mut intakes = peers.statuses().await.unwrap_or_default();
        intakes.retain(|intake| intake.standing != Standing::Removed);
        if let Some(intake) = intakes.get((usize::from(peers.own) + turn) % intakes.len().max(1))
            && let Some(counts) = peers.ask(intake.address, &Question::Census, SHORT_PATIENCE).await
        {
            census.merge(counts);
        }
        let failure = save(&census).await.err();
        if let Some(error) = failure.as_ref().filter(|_| !is_failing) {
            tracing::warn!(error = format!("{error:#}"), "cannot save the count of servers; it tries again");
        }
        is_failing = failure.is_some();
        sleep(INTERVAL).await;
    }
}

async fn save(census: &Arc<Census>) -> Result<()> {
    let census = Arc::clone(census);
    spawn_blocking(move || census.save()).await?
}

/// For the admin port.
pub fn routes(census: Arc<Census>, verifier: Arc<Verifier>) -> Router {
    let forget = async move |signed: Request| {
        let city: String = verifier.signed_json(signed).await?;
        let city = census.forget(&city).map_err(|error| (StatusCode::CONFLICT, error.to_string()))?;
        save(&census).await.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
        Ok::<_, (StatusCode, String)>(Json(city))
    };
    Router::new().route(FORGET_PATH, post(forget))
}
