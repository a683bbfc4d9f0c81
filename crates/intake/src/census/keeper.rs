//! Copies and saves the census, and lets an operator lower a count.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::extract::Request;
use axum::routing::post;
use axum::{Json, Router};
use futures_util::future::join_all;
use http::StatusCode;
use larkspur_protocol::{PeerStatus, SERVER_SILENT_AFTER, Standing};
use larkspur_service::Verifier;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::counts::{Census, Counts};
use crate::peers::{Peers, Question, SHORT_PATIENCE};

pub const FORGET_PATH: &str = "/forget";
const INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);
/// Until then a server that has just died counts as live, and would be counted again. Its last word may be on its way.
const DEAD_ARE_SILENT_AFTER: Duration = SERVER_SILENT_AFTER.saturating_add(Duration::from_secs(1));
const LONGEST_SPREAD: Duration = Duration::from_secs(20);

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

/// Takes the counts of every intake that answers, and tells whether a majority of the voters' are as wanted.
async fn are_most(census: &Census, peers: &Peers, is_wanted: impl Fn(&Counts) -> bool) -> bool {
    let (Ok(roster), Ok(intakes)) = (peers.roster().await, peers.statuses().await) else { return false };
    let others = (0..).zip(intakes).filter(|&(index, _)| index != peers.own && roster.has(index));
    let ask = async |(index, intake): (u8, PeerStatus)| {
        Some((index, peers.ask::<Counts>(intake.address, &Question::Census, PATIENCE).await?))
    };
    let mut agreeing = vec![peers.own];
    for (index, counts) in join_all(others.map(ask)).await.into_iter().flatten() {
        agreeing.extend(is_wanted(&counts).then_some(index));
        census.merge(counts);
    }
    roster.voters().are_most(agreeing)
}

/// Each intake forgets whoever is silent when it learns of this. So it is begun only if a majority can learn at once.
/// They need not have recovered, since they may be waiting for this very city.
async fn forget(census: &Arc<Census>, peers: &Peers, city: &str) -> Result<String> {
    let city = census.find(city)?;
    sleep(DEAD_ARE_SILENT_AFTER).await;
    ensure!(
        are_most(census, peers, |_| true).await,
        "nothing is forgotten, since this intake cannot reach a majority of intakes directly: run this at another"
    );
    let (revision, began) = (census.forget(&city), Instant::now());
    // The others copy it whatever this disk does, and `keep` tells of a failure.
    _ = timeout(PATIENCE, save(census)).await;
    while !are_most(census, peers, |counts| counts.revision(&city) >= revision).await {
        ensure!(
            began.elapsed() < LONGEST_SPREAD,
            "this intake has lost touch with the others, which may forget the city's silent servers when it returns. \
             Run this again at one that has a majority"
        );
        sleep(INTERVAL / 4).await;
    }
    Ok(city)
}

/// For the admin port.
pub fn routes(census: Arc<Census>, peers: Peers, verifier: Arc<Verifier>) -> Router {
    let forget = async move |signed: Request| {
        let city: String = verifier.signed_json(signed).await?;
        let forgotten = forget(&census, &peers, &city).await;
        forgotten.map(Json).map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
    };
    Router::new().route(FORGET_PATH, post(forget))
}
