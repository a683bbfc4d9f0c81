//! Takes an operator's word that servers are off, and waits until a majority of intakes no longer waits for them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::anyhow;
use http::StatusCode;
use larkspur_protocol::{
    IDS_IN_A_MESSAGE, OperatorsWord, RETIRE_WAIT, ServerId, ServerName, ServerState, ServerTraces,
};
use larkspur_publishers::{AuditAction, ChangeRequest, Operation, OperatorRole, check_edge_name};
use larkspur_runtime::{CoreReport, Machine};
use larkspur_service::random_u64;
use larkspur_service::servers::ServerQuery;
use larkspur_types::{Drain, DrainKind, Time};
use serde_json::json;

use super::visit::{OperatorRequest, denied};
use super::{intakes, servers};
use crate::api::common::{ApiReply, json_reply};
use crate::failure::ApiError;
use crate::publishers::messages::{NEEDS_FORCE, Retirement};

const MAX_RETIRED: usize = 1000;
const NAMES_IN_AN_ERROR: usize = 10;
/// An entry of the audit record has room for so many of the longest.
const NAMES_IN_A_NOTE: usize = 6;
/// The last ask of a server that was stopped just before the request may come this much later.
const LAST_ASK_WITHIN: Duration = Duration::from_millis(1500);
/// A server that reports this release ends its own origin lease when it has been off. So does 0.5.1, but that reports 0.5.0.
const ENDS_OWN_LEASE: [u16; 3] = [0, 6, 0];

pub async fn retire(visit: &OperatorRequest<'_>, retirement: Retirement) -> Result<ApiReply, ApiError> {
    let Retirement { servers, unlisted, force } = retirement;
    visit.require_unless_autoscaler(OperatorRole::Administrator)?;
    if unlisted || force {
        visit.require(OperatorRole::Administrator)?;
    }
    if servers.is_empty() != unlisted || servers.len() > MAX_RETIRED {
        let text = format!("give either 1 to {MAX_RETIRED} `servers` or `\"unlisted\": true`");
        return Err(ApiError::BadRequest(text));
    }
    let patience = visit.patience()?;
    if patience <= RETIRE_WAIT {
        let seconds = RETIRE_WAIT.as_secs();
        return Err(ApiError::BadRequest(format!(
            "a retirement takes {seconds} s, so allow a longer timeout"
        )));
    }
    visit.require_majority()?;
    if unlisted {
        return retire_unlisted(visit, force, visit.came + patience).await;
    }
    let names = BTreeSet::from_iter(servers.iter().map(|name| name.to_lowercase()));
    retire_named(visit, Vec::from_iter(names), force, visit.came + patience).await
}

async fn retire_named(
    visit: &OperatorRequest<'_>,
    names: Vec<String>,
    is_forced: bool,
    deadline: Time,
) -> Result<ApiReply, ApiError> {
    let parsed = names.iter().map(|name| parse_name(name)).collect::<Result<Vec<_>, _>>()?;
    let foreign = Vec::from_iter(names.iter().filter(|name| !visit.may_manage(name)));
    if !foreign.is_empty() {
        let text = "an autoscaler may retire only the servers that it joined, and not";
        return Ok(refusal(StatusCode::FORBIDDEN, "forbidden", text, foreign));
    }
    // An intake that has just started or been cut off would take a name for a misspelling, and a live server for silent.
    while !intakes::ask(visit, |machine, now| Some(Ok(machine.core().hears_all_servers(now)))).await? {
        intakes::pause(visit, deadline).await?;
    }
    let (table, mut found) = (visit.table().await?, find(visit, &parsed).await?);
    // A server may have come and gone while this intake was out of touch.
    if found.contains(&None) {
        pause_until(visit, visit.came + LAST_ASK_WITHIN, deadline).await?;
        let _turn = visit.service.desk.listing.lock().await;
        visit.service.history.peers().gather_servers().await?;
        found = find(visit, &parsed).await?;
    }
    let is_named = |drained: &&String| names.binary_search(&drained.to_lowercase()).is_ok();
    let drained = Vec::from_iter(table.drains.servers.iter().filter(is_named));
    let is_drained = |name: &str| drained.iter().any(|it| it.to_lowercase() == name);
    let is_in_table = |name: &str| table.revoked_edges().contains(ServerId::named(name)) || is_drained(name);
    let unknown = those(&names, &found, |name, traces| traces.is_none() && !is_in_table(name));
    if !unknown.is_empty() {
        let text =
            "see `larkspur status --servers`, since this intake knows no server of that name or address";
        return Ok(refusal(StatusCode::NOT_FOUND, "not_found", text, unknown));
    }
    if found.iter().flatten().any(|traces| !traces.processes.is_empty()) {
        // The first look only spares the caller the rest of the wait.
        for wait in [2 * LAST_ASK_WITHIN, RETIRE_WAIT] {
            pause_until(visit, visit.came + wait, deadline).await?;
            let least = visit.service.clock.now() - (visit.came + LAST_ASK_WITHIN);
            found = find(visit, &parsed).await?;
            let heard = those(&names, &found, |_, traces| {
                traces.and_then(|it| it.silence).is_some_and(|it| it < least)
            });
            if !heard.is_empty() {
                let text = "stop them first, since these servers have been heard in the last few seconds";
                return Ok(refusal(StatusCode::CONFLICT, "conflict", text, heard));
            }
            if let Some(reply) = refuse_unsafe(&names, &found).filter(|_| !is_forced) {
                return Ok(reply);
            }
        }
    }
    let is_news =
        |name: &str, traces: Option<&ServerTraces>| traces.is_some_and(|it| !it.is_gone) || is_drained(name);
    let retired = those(&names, &found, is_news);
    let already_gone = those(&names, &found, |name, traces| !is_news(name, traces));
    let notes = retired
        .chunks(NAMES_IN_A_NOTE)
        .map(|names| Vec::from_iter(names.iter().map(|it| it.as_str())).join(" "));
    let undrain = |name: &&String| Drain { kind: DrainKind::Server, name: (*name).clone(), draining: false };
    let operations = (notes.map(|names| Operation::Note(AuditAction::RetireEdges, names)))
        .chain(drained.iter().map(undrain).map(Operation::Drain));
    // This comes after the wait, so that a token which has been revoked meanwhile retires nothing.
    let request = ChangeRequest {
        number: random_u64(),
        author: Some(visit.author()),
        operations: operations.collect(),
        is_remembered: false,
    };
    if !request.operations.is_empty() {
        visit.save(&request.into()).await?;
    }
    let ids = Vec::from_iter(found.iter().flatten().flat_map(|traces| traces.processes.iter().copied()));
    tell_intakes(visit, are_off(&ids), deadline).await?;
    Ok(json_reply(StatusCode::OK, &json!({"retired": retired, "already_gone": already_gone})))
}

/// Names those that could serve old pages when they start again, even though they were off while they were retired.
fn refuse_unsafe(names: &[String], found: &[Option<ServerTraces>]) -> Option<ApiReply> {
    let unguarded = those(names, found, |_, traces| traces.is_some_and(|it| it.is_unguarded));
    let old = those(names, found, |_, traces| {
        traces.and_then(|it| it.release).is_some_and(|it| it < ENDS_OWN_LEASE)
    });
    let (text, servers) = if unguarded.is_empty() {
        (
            "they have a release before 0.6.0, which can serve stale when it starts. Once each is gone for good, or \
          is sure to reboot or be upgraded first, an administrator can give --force",
            old,
        )
    } else {
        (
            "their caches were unguarded, and would serve old pages. Once each cache is emptied or gone for good, an \
          administrator can give --force",
            unguarded,
        )
    };
    (!servers.is_empty()).then(|| refusal(StatusCode::CONFLICT, NEEDS_FORCE, text, servers))
}

fn parse_name(name: &str) -> Result<ServerName, ApiError> {
    let enrolled = |_| check_edge_name(name).map(|()| ServerName::Enrolled(ServerId::named(name)));
    name.parse().map(ServerName::Address).or_else(enrolled).map_err(|error| denied(&error))
}

/// A few at a time, so that it never holds up the push for long.
async fn find(
    visit: &OperatorRequest<'_>,
    names: &[ServerName],
) -> Result<Vec<Option<ServerTraces>>, ApiError> {
    let mut found = Vec::new();
    for names in names.chunks(IDS_IN_A_MESSAGE).map(Vec::from) {
        let traces = intakes::ask(visit, move |machine, now| {
            Some(Ok(Vec::from_iter(names.into_iter().map(|name| machine.core().traces_of(now, name)))))
        });
        found.extend(traces.await?);
    }
    Ok(found)
}

fn those<'a>(
    names: &'a [String],
    found: &[Option<ServerTraces>],
    is_wanted: impl Fn(&str, Option<&ServerTraces>) -> bool,
) -> Vec<&'a String> {
    names.iter().zip(found).filter(|(name, traces)| is_wanted(name, traces.as_ref())).map(|it| it.0).collect()
}

/// It has all of the `servers` to blame, so that a program can send the rest again.
fn refusal(status: StatusCode, code: &str, text: &str, servers: Vec<&String>) -> ApiReply {
    let error = format!("nothing was retired: {text}: {}", first_few(servers.iter().map(|it| it.as_str())));
    json_reply(status, &json!({"code": code, "error": larkspur_service::redact(&error), "servers": servers}))
}

fn first_few<'a>(names: impl ExactSizeIterator<Item = &'a str>) -> String {
    let rest =
        (names.len() > NAMES_IN_AN_ERROR).then(|| format!(" and {} more", names.len() - NAMES_IN_AN_ERROR));
    Vec::from_iter(names.take(NAMES_IN_AN_ERROR)).join(", ") + &rest.unwrap_or_default()
}

async fn retire_unlisted(
    visit: &OperatorRequest<'_>,
    is_forced: bool,
    deadline: Time,
) -> Result<ApiReply, ApiError> {
    // By then a server that was cut off as the operator read the list counts as silent.
    pause_until(visit, visit.came + RETIRE_WAIT / 2, deadline).await?;
    // Each intake goes by its own list, and the operator may have read any.
    while !visit.service.history.peers().pool_servers().await? {
        intakes::pause(visit, deadline).await?;
    }
    pause_until(visit, visit.came + RETIRE_WAIT, deadline).await?;
    let names = intakes::ask(visit, |machine, _| Some(Ok(machine.core().names_off_the_list()))).await?;
    let parsed = names.iter().map(|name| parse_name(name)).collect::<Result<Vec<_>, _>>()?;
    if let Some(reply) = refuse_unsafe(&names, &find(visit, &parsed).await?).filter(|_| !is_forced) {
        return Ok(reply);
    }
    visit.note(AuditAction::RetireEdges, "every unlisted server".into()).await?;
    tell_intakes(visit, vec![OperatorsWord::UnlistedAreOff], deadline).await?;
    // Only now has this intake read the others' leases.
    let ids = intakes::ask(visit, |machine, _| Some(Ok(machine.core().unlisted_holders()))).await?;
    tell_intakes(visit, are_off(&ids), deadline).await?;
    refuse_if_listed_are_awaited(visit).await?;
    Ok(json_reply(StatusCode::OK, &json!({"retired": [], "already_gone": []})))
}

async fn refuse_if_listed_are_awaited(visit: &OperatorRequest<'_>) -> Result<(), ApiError> {
    let report = visit.service.protocol.call(|machine, now| machine.report(now)).await;
    let Some(CoreReport::Intake(status)) = report else { return Err(ApiError::BUSY) };
    let down = ServerQuery { state: Some(ServerState::Down), ..ServerQuery::default() };
    let mut awaited = servers::find(visit, &down, usize::MAX).await?.servers;
    awaited.retain(|server| status.misrouting.contains(&server.city));
    if awaited.is_empty() {
        return Ok(());
    }
    Err(intakes::conflict(anyhow!(
        "the unlisted servers are retired, but receipts still wait for listed ones, such as {}. \
         See `larkspur status --servers --state down`, and retire by name those that are off",
        first_few(awaited.iter().map(|it| it.name.as_str()))
    )))
}

async fn pause_until(visit: &OperatorRequest<'_>, time: Time, deadline: Time) -> Result<(), ApiError> {
    while visit.service.clock.now() < time {
        intakes::pause(visit, deadline).await?;
    }
    Ok(())
}

fn are_off(ids: &[(ServerId, u64)]) -> Vec<OperatorsWord> {
    ids.chunks(IDS_IN_A_MESSAGE).map(|ids| OperatorsWord::AreOff(ids.into())).collect()
}

async fn tell_intakes(
    visit: &OperatorRequest<'_>,
    words: Vec<OperatorsWord>,
    deadline: Time,
) -> Result<(), ApiError> {
    let mut unheeded = Vec::from_iter(words.into_iter().map(|word| (random_u64(), word)));
    loop {
        let tell = intakes::ask(visit, move |machine, now| {
            unheeded.retain(|(number, word)| !machine.take_word(now, *number, word.clone()));
            Some(Ok(unheeded))
        });
        unheeded = tell.await?;
        if unheeded.is_empty() {
            return Ok(());
        }
        intakes::pause(visit, deadline).await?;
    }
}
