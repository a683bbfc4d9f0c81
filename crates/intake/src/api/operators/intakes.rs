//! `/v1/intakes`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::anyhow;
use http::{Method, StatusCode};
use larkspur_protocol::{PeerStatus, RosterChange, RosterRefusal, Standing};
use larkspur_publishers::{AuditAction, ChangeRequest, Operation, OperatorRole, Publishers};
use larkspur_types::Time;
use serde::Deserialize;
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::in_force::POLL_INTERVAL;
use super::visit::OperatorRequest;
use crate::api::common::{ApiReply, json_reply};
use crate::body::RequestBody;
use crate::failure::ApiError;
use crate::machine::IntakeMachine;
use crate::publishers::on;
use crate::roster;

/// Too few intakes must have been up for this long before a change is refused. Load or loss can silence one for a second.
const DOWN_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewIntake {
    address: SocketAddr,
}

pub async fn list(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::ReadOnly)?;
    // A command on this machine must work with no majority.
    if !visit.is_local() {
        catch_up(visit).await?;
    }
    Ok(json_reply(StatusCode::OK, &json!({"intakes": ask(visit, roster::list).await?})))
}

/// This intake may have yet to hear of a change that another has answered.
async fn catch_up(visit: &OperatorRequest<'_>) -> Result<(), ApiError> {
    visit.require_majority()?;
    Ok(visit.service.desk.editor.latest().await.map(drop)?)
}

/// Adds or removes an intake, and waits until it is listed or no longer votes.
pub async fn change(
    visit: &OperatorRequest<'_>,
    body: &mut RequestBody,
    city: &str,
) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::Administrator)?;
    let (deadline, adds) = (visit.came + visit.patience()?, visit.head.method == Method::PUT);
    let rules = &visit.service.desk.roster;
    let (change, detail) = if adds {
        let (NewIntake { address }, rules) = (visit.json(body).await?, rules.clone());
        spawn_blocking(move || rules.check_growth()).await.map_err(|_| ApiError::BUSY)?.map_err(conflict)?;
        (RosterChange::Add { city: city.into(), address }, format!("asked to add {city:?} at {address}"))
    } else {
        (RosterChange::Remove { city: city.into() }, format!("asked to remove {city:?}"))
    };
    catch_up(visit).await?;
    let is_done = |it: &PeerStatus| {
        it.city.to_lowercase() == city.to_lowercase()
            && matches!(it.standing, Standing::Joining | Standing::Voting) == adds
    };
    // The note comes before the change, since an intake that has been removed can save none. A refusal gets no note.
    let is_needed = !ask(visit, roster::list).await?.iter().any(is_done);
    if is_needed {
        let (rules, change) = (rules.clone(), change.clone());
        ask_patiently(visit, deadline, move |machine, now| rules.check(machine, now, &change)).await?;
    }
    if is_needed || visit.idempotency_key().is_some() {
        note_once(visit, city, detail, is_needed).await?;
    }
    // Once the change has been asked for, it may still be made, so the deadline brings no refusal.
    let mut refuse_by = deadline;
    loop {
        let (rules, change) = (rules.clone(), change.clone());
        let intakes =
            ask_patiently(visit, refuse_by, move |machine, now| rules.ask_for(machine, now, change)).await?;
        if intakes.iter().any(is_done) {
            return Ok(json_reply(StatusCode::OK, &json!({"intakes": intakes})));
        }
        refuse_by = Time::NEVER;
        pause(visit, deadline).await?;
    }
}

/// As [`ask`], but gives too few intakes some time to come back, until `refuse_by` at the latest.
async fn ask_patiently<T: Send + 'static>(
    visit: &OperatorRequest<'_>,
    refuse_by: Time,
    question: impl FnOnce(&mut IntakeMachine, Time) -> Option<anyhow::Result<T>> + Clone + Send + 'static,
) -> Result<T, ApiError> {
    let clock = &visit.service.clock;
    let refuse_at = refuse_by.min(clock.now() + DOWN_PATIENCE);
    loop {
        let question = question.clone();
        match ask(visit, move |machine, now| question(machine, now).map(Ok)).await? {
            Err(error)
                if error.downcast_ref() == Some(&RosterRefusal::TooFewUp) && clock.now() < refuse_at => {}
            answer => return answer.map_err(conflict),
        }
        pause(visit, visit.came + visit.patience()?).await?;
    }
}

/// Saves the request's number, and a note if it `is_needed`. It refuses a repeat that would undo a later request.
async fn note_once(
    visit: &OperatorRequest<'_>,
    city: &str,
    detail: String,
    is_needed: bool,
) -> Result<(), ApiError> {
    let (number, author) = (visit.request_number(&detail), Some(visit.author()));
    let operations =
        Vec::from_iter(is_needed.then(|| Operation::Note(AuditAction::ChangeIntakes, detail.clone())));
    let table = visit.save(&ChangeRequest { number, author, operations, is_remembered: true }.into()).await?;
    let name = format!("{city:?}").to_lowercase();
    let is_latest = move |table: &Publishers| {
        let notes = table.audit().filter(|it| it.action == AuditAction::ChangeIntakes);
        let latest = notes.filter(|it| it.detail.to_lowercase().contains(&name)).max_by_key(|it| it.number);
        latest.is_some_and(|it| it.detail == detail)
    };
    if is_needed && !on(&table, is_latest).await? {
        return Err(conflict(anyhow!(
            "a later request for this city has overtaken this one. To make it anew, use a new Idempotency-Key"
        )));
    }
    Ok(())
}

pub async fn give_up(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::Administrator)?;
    let deadline = visit.came + visit.patience()?;
    while !ask(visit, |machine, now| Some(roster::give_up(machine, now))).await?
        || visit.require_majority().is_err()
    {
        pause(visit, deadline).await?;
    }
    visit.note(AuditAction::ChangeIntakes, "gave up the missing intakes".into()).await?;
    list(visit).await
}

/// The question gives `None` if another intake should be asked.
pub async fn ask<T: Send + 'static>(
    visit: &OperatorRequest<'_>,
    question: impl FnOnce(&mut IntakeMachine, Time) -> Option<anyhow::Result<T>> + Send + 'static,
) -> Result<T, ApiError> {
    let text = "this intake is not accepting purges; try another intake";
    let answer = visit.service.protocol.call(question).await.flatten();
    answer
        .ok_or_else(|| ApiError::Other(StatusCode::SERVICE_UNAVAILABLE, "unavailable", text.into()))?
        .map_err(conflict)
}

pub fn conflict(error: anyhow::Error) -> ApiError {
    ApiError::Other(StatusCode::CONFLICT, "conflict", format!("{error:#}"))
}

pub async fn pause(visit: &OperatorRequest<'_>, deadline: Time) -> Result<(), ApiError> {
    if visit.service.clock.now() >= deadline {
        let text = "the intakes have yet to do that; ask again";
        return Err(ApiError::Other(StatusCode::GATEWAY_TIMEOUT, "not_in_force", text.into()));
    }
    sleep(POLL_INTERVAL).await;
    Ok(())
}
