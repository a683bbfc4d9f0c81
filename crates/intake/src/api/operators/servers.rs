//! `/v1/servers` and `/v1/drains`.

use anyhow::anyhow;
use http::{Method, StatusCode};
use larkspur_protocol::{
    EdgeId, GIVE_UP_WAIT, IDS_IN_A_MESSAGE, OperatorsWord, ServerName, ServerState, ServerStatus, Standing,
};
use larkspur_publishers::{AuditAction, Operation, OperatorRole, check_edge_name};
use larkspur_runtime::{CoreReport, Machine};
use larkspur_service::servers::{ServerPage, ServerQuery, page_size};
use larkspur_service::{EdgeSecrets, IntakeEntry, random_u64};
use larkspur_types::{Drain, DrainKind, Time};
use serde::Deserialize;
use serde_json::json;

use super::in_force::POLL_INTERVAL;
use super::intakes;
use super::visit::{OperatorRequest, changed_reply};
use crate::api::common::{ApiReply, json_reply};
use crate::body::RequestBody;
use crate::failure::ApiError;
use crate::publishers::messages::{JoinedServer, NewServer};
use crate::roster;

const MAX_PREFIX_BYTES: usize = 64;
const NAMES_IN_AN_ERROR: usize = 10;

pub async fn list(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::ReadOnly)?;
    let query: ServerQuery = visit.query()?;
    let size = page_size(query.limit).map_err(ApiError::BadRequest)?;
    Ok(json_reply(StatusCode::OK, &find(visit, &query, size).await?))
}

async fn find(visit: &OperatorRequest<'_>, query: &ServerQuery, size: usize) -> Result<ServerPage, ApiError> {
    let _turn = visit.service.desk.listing.lock().await;
    query.run(&visit.service.protocol, size).await.ok_or(ApiError::BUSY)
}

/// Enrols a server. Its keys follow from its name, which ends in random digits, so the caller gets no other server's
/// keys.
pub async fn join(visit: &OperatorRequest<'_>, body: &mut RequestBody) -> Result<ApiReply, ApiError> {
    if visit.role != Some(OperatorRole::Join) {
        visit.require(OperatorRole::Administrator)?;
    }
    let (NewServer { prefix }, desk) = (visit.json(body).await?, &visit.service.desk);
    if prefix.len() > MAX_PREFIX_BYTES || check_edge_name(&prefix).is_err() {
        return Err(ApiError::BadRequest(format!(
            "`prefix` must be 1 to {MAX_PREFIX_BYTES} bytes of letters, digits, '-', '_', '.' or '%'"
        )));
    }
    // Without a limit, a stolen token could push its own uses out of the record. No publisher's ID has a space.
    let _room = desk.admit(Some(&format!("join {}", visit.token.id())), 1, 1)?;
    let present =
        intakes::ask(visit, roster::list).await?.into_iter().filter(|it| it.standing != Standing::Removed);
    let intakes = present.map(|it| IntakeEntry::new(it.city, it.address)).collect();
    let name = format!("{prefix}-{:012x}", random_u64() >> 16);
    // The keys are given only once a majority has the record, and has found the token not revoked.
    let revoked = visit.note(AuditAction::JoinEdge, name.clone()).await?.revoked_edges().ids();
    let secrets = EdgeSecrets::new(&name, &visit.service.keys, desk.fingerprint_key, &revoked)
        .map_err(|error| ApiError::BadRequest(error.to_string()))?;
    Ok(json_reply(
        StatusCode::OK,
        &JoinedServer { secrets, intakes, seen_at: visit.head.peer.to_canonical() },
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GivenUp {
    server: Option<String>,
    #[serde(default)]
    unlisted: bool,
}

/// Takes an operator's word that servers are off, and waits until a majority no longer waits for their origin leases.
pub async fn give_up(visit: &OperatorRequest<'_>, body: &mut RequestBody) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::Administrator)?;
    let (deadline, given_up) = (visit.came + visit.patience()?, visit.json(body).await?);
    visit.require_majority()?;
    let GivenUp { unlisted, .. } = given_up;
    let (words, whom) = match given_up {
        GivenUp { server: None, unlisted: true } => {
            (vec![OperatorsWord::UnlistedAreOff], "every unlisted server".into())
        }
        GivenUp { server: Some(name), unlisted: false } => {
            (words_for(visit, &name).await?, format!("{name:?}"))
        }
        _ => return Err(ApiError::BadRequest("give either `server` or `\"unlisted\": true`".into())),
    };
    let off_until = visit.came + GIVE_UP_WAIT;
    if deadline <= off_until {
        let seconds = GIVE_UP_WAIT.as_secs();
        return Err(ApiError::BadRequest(format!("a give-up takes {seconds} s, so allow a longer timeout")));
    }
    // Intakes of 0.5.0 could not read a new action.
    visit.note(AuditAction::ChangeIntakes, format!("asked to give up {whom}")).await?;
    if unlisted {
        // By then a server that was cut off as the operator read the list counts as silent.
        pause_until(visit, visit.came + GIVE_UP_WAIT / 2, deadline).await?;
        // Each intake goes by its own list, and the operator may have read any.
        while !visit.service.history.peers().pool_servers().await? {
            intakes::pause(visit, deadline).await?;
        }
    }
    pause_until(visit, off_until, deadline).await?;
    tell_intakes(visit, words, deadline).await?;
    if unlisted {
        // Only now has this intake read the others' leases.
        let ids = intakes::ask(visit, |machine, _| Some(Ok(machine.core().unlisted_holders()))).await?;
        tell_intakes(visit, are_off(&ids), deadline).await?;
        refuse_if_listed_are_awaited(visit).await?;
    }
    Ok(json_reply(StatusCode::OK, &json!({})))
}

async fn in_state(visit: &OperatorRequest<'_>, state: ServerState) -> Result<Vec<ServerStatus>, ApiError> {
    Ok(find(visit, &ServerQuery { state: Some(state), ..ServerQuery::default() }, usize::MAX).await?.servers)
}

async fn refuse_if_listed_are_awaited(visit: &OperatorRequest<'_>) -> Result<(), ApiError> {
    let report = visit.service.protocol.call(|machine, now| machine.report(now)).await;
    let Some(CoreReport::Intake(status)) = report else { return Err(ApiError::BUSY) };
    let mut awaited = in_state(visit, ServerState::Down).await?;
    awaited.retain(|server| status.misrouting.contains(&server.city));
    if awaited.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(awaited.iter().take(NAMES_IN_AN_ERROR).map(|it| it.name.as_str())).join(", ");
    Err(intakes::conflict(anyhow!(
        "the unlisted servers are given up, but receipts still wait for listed ones, such as {names}. \
         See `larkspur status --servers --state down`, and give up by name those that are off"
    )))
}

async fn pause_until(visit: &OperatorRequest<'_>, time: Time, deadline: Time) -> Result<(), ApiError> {
    while visit.service.clock.now() < time {
        intakes::pause(visit, deadline).await?;
    }
    Ok(())
}

fn are_off(ids: &[(EdgeId, u64)]) -> Vec<OperatorsWord> {
    ids.chunks(IDS_IN_A_MESSAGE).map(|ids| OperatorsWord::AreOff(ids.into())).collect()
}

async fn tell_intakes(
    visit: &OperatorRequest<'_>,
    words: Vec<OperatorsWord>,
    deadline: Time,
) -> Result<(), ApiError> {
    for word in words {
        let number = random_u64();
        let tell =
            |word| intakes::ask(visit, move |machine, now| Some(Ok(machine.take_word(now, number, word))));
        while !tell(word.clone()).await? {
            intakes::pause(visit, deadline).await?;
        }
    }
    Ok(())
}

async fn words_for(visit: &OperatorRequest<'_>, name: &str) -> Result<Vec<OperatorsWord>, ApiError> {
    let is_named = |it: &&ServerStatus| it.name == name || it.address.to_string() == name;
    if let Some(ServerStatus { name, .. }) =
        in_state(visit, ServerState::CacheUnguarded).await?.iter().find(is_named)
    {
        return Err(intakes::conflict(anyhow!(
            "its cache ignored purges, so it holds every receipt even if it is given up. Mend the cache, or if the \
             server is gone for good, run `larkspur node revoke {name}`"
        )));
    }
    let name = name.parse().map_or_else(|_| ServerName::Enrolled(EdgeId::named(name)), ServerName::Address);
    match intakes::ask(visit, move |machine, now| Some(Ok(machine.core().lease_holders(now, name)))).await? {
        (silent, _) if !silent.is_empty() => Ok(are_off(&silent)),
        (_, true) => Err(intakes::conflict(anyhow!("that server has been heard in the last few seconds"))),
        (_, false) => Err(ApiError::NotFound(
            "this intake waits for no server of that name or address: see `larkspur status` on each intake",
        )),
    }
}

pub async fn list_drains(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::ReadOnly)?;
    Ok(json_reply(StatusCode::OK, &visit.table().await?.drains))
}

/// Begins or ends a drain. An unknown name is refused, since a misspelling would leave the server in service.
pub async fn drain(visit: &OperatorRequest<'_>, kind: DrainKind, name: &str) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::Administrator)?;
    let (table, wanted) = (visit.table().await?, name.to_lowercase());
    let known = loop {
        let hears_all =
            visit.service.protocol.call(|machine, now| machine.core().silent_servers(now).is_some()).await;
        let listed = find(visit, &ServerQuery::default(), usize::MAX).await?.servers;
        let listed = listed.into_iter().map(|it| if kind == DrainKind::Server { it.name } else { it.city });
        let drained = table.drains.iter().filter(|it| it.kind == kind).map(|it| it.name);
        let known = drained.chain(listed).find(|name| name.to_lowercase() == wanted);
        // An intake that has just started or been cut off would take a server's name for a misspelling.
        if known.is_some() || hears_all.ok_or(ApiError::BUSY)? {
            break known;
        }
        visit.require_majority()?;
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let drain =
        |name| vec![Operation::Drain(Drain { kind, name, draining: visit.head.method == Method::PUT })];
    let number = visit.request_number(&drain(name.into()));
    // The first try may have ended the last trace of a server that has stopped.
    if known.is_none()
        && (visit.idempotency_key().is_none()
            || visit.service.desk.editor.latest().await?.version_made_by(number).is_none())
    {
        return Err(ApiError::NotFound("no such server or city is known: see `larkspur status --servers`"));
    }
    let (changed, _) = visit.change_as(number, drain(known.unwrap_or_else(|| name.into()))).await?;
    Ok(changed_reply(&changed, json!({})))
}
