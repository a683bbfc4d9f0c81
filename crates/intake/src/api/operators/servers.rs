//! `/v1/servers` and `/v1/drains`.

use std::collections::BTreeSet;

use http::{Method, StatusCode};
use larkspur_protocol::{ServerStatus, Standing};
use larkspur_publishers::{AuditAction, Operation, OperatorRole, check_edge_name};
use larkspur_service::servers::{ServerPage, ServerQuery, page_size};
use larkspur_service::{EdgeSecrets, IntakeEntry, random_u64};
use larkspur_types::{Drain, DrainKind, joined_name};
use serde_json::json;

use super::in_force::POLL_INTERVAL;
use super::intakes;
use super::visit::{OperatorRequest, changed_reply};
use crate::api::common::{ApiReply, json_reply};
use crate::body::RequestBody;
use crate::failure::ApiError;
use crate::publishers::messages::{JoinedServer, NewServer};
use crate::roster;

const KNOWS_SERVERS_WITHIN: std::time::Duration = std::time::Duration::from_secs(15);
const MAX_PREFIX_BYTES: usize = 64;

pub async fn list(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    visit.require_unless_autoscaler(OperatorRole::ReadOnly)?;
    let query = ServerQuery { autoscaler: visit.autoscaler(), ..visit.query()? };
    let size = page_size(query.limit).map_err(ApiError::BadRequest)?;
    let intake_key = query.autoscaler.is_none().then(|| visit.service.keys.newest().to_string());
    Ok(json_reply(StatusCode::OK, &ServerPage { intake_key, ..find(visit, &query, size).await? }))
}

pub async fn find(
    visit: &OperatorRequest<'_>,
    query: &ServerQuery,
    size: usize,
) -> Result<ServerPage, ApiError> {
    let unlisted = if query.key_behind == Some(true) { missing(visit).await? } else { Vec::new() };
    let _turn = visit.service.desk.listing.lock().await;
    query.run(&visit.service.protocol, size, unlisted).await.ok_or(ApiError::BUSY)
}

/// A change of keys would cut these off too. An intake that has just started waits until it knows of every server.
async fn missing(visit: &OperatorRequest<'_>) -> Result<Vec<ServerStatus>, ApiError> {
    loop {
        match intakes::ask(visit, |machine, now| Some(Ok(machine.core().missing_servers(now)))).await? {
            Some(servers) => return Ok(servers),
            None => intakes::pause(visit, visit.came + KNOWS_SERVERS_WITHIN).await?,
        }
    }
}

/// Enrols a server. Its keys follow from its name, which ends in random digits, so the caller gets no other server's
/// keys.
pub async fn join(visit: &OperatorRequest<'_>, body: &mut RequestBody) -> Result<ApiReply, ApiError> {
    if visit.role() != Some(OperatorRole::Join) {
        visit.require_unless_autoscaler(OperatorRole::Administrator)?;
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
    let name = joined_name(&prefix, random_u64(), visit.autoscaler().as_deref());
    // The keys are given only once a majority has the record, and has found the token not revoked.
    let revoked = visit.note(AuditAction::JoinEdge, name.clone()).await?.revoked_edges().ids();
    let secrets = EdgeSecrets::new(&name, &visit.service.keys, desk.fingerprint_key, &revoked)
        .map_err(|error| ApiError::BadRequest(error.to_string()))?;
    Ok(json_reply(
        StatusCode::OK,
        &JoinedServer { secrets, intakes, seen_at: visit.head.peer.to_canonical() },
    ))
}

pub async fn list_drains(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::ReadOnly)?;
    Ok(json_reply(StatusCode::OK, &visit.table().await?.drains))
}

/// Begins or ends a drain. An unknown name is refused, since a misspelling would leave the server in service.
pub async fn drain(visit: &OperatorRequest<'_>, kind: DrainKind, name: &str) -> Result<ApiReply, ApiError> {
    if kind == DrainKind::City || !visit.may_manage(&name.to_lowercase()) {
        visit.require(OperatorRole::Administrator)?;
    }
    let (table, wanted) = (visit.table().await?, name.to_lowercase());
    let (known, former) = loop {
        let hears_all =
            visit.service.protocol.call(|machine, now| machine.core().hears_all_servers(now)).await;
        let listed = find(visit, &ServerQuery::default(), usize::MAX).await?.servers;
        let server = listed.iter().find(|it| kind == DrainKind::Server && it.name.to_lowercase() == wanted);
        let former = server.and_then(|it| it.drained_as.clone()).filter(|_| visit.head.method != Method::PUT);
        let listed = listed.into_iter().map(|it| if kind == DrainKind::Server { it.name } else { it.city });
        let drained = table.drains.iter().filter(|it| it.kind == kind).map(|it| it.name);
        // Servers compare names exactly, and may spell one city in several ways.
        let known = BTreeSet::from_iter(drained.chain(listed).filter(|name| name.to_lowercase() == wanted));
        // An intake that has just started or been cut off would take a server's name for a misspelling.
        if !known.is_empty() || hears_all.ok_or(ApiError::BUSY)? {
            break (known, former);
        }
        visit.require_majority()?;
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let drain =
        |name| vec![Operation::Drain(Drain { kind, name, draining: visit.head.method == Method::PUT })];
    let number = visit.request_number(&drain(name.into()));
    // The first try may have ended the last trace of a server that has stopped.
    if known.is_empty()
        && (visit.idempotency_key().is_none()
            || visit.service.desk.editor.latest().await?.version_made_by(number).is_none())
    {
        return Err(ApiError::NotFound("no such server or city is known: see `larkspur status --servers`"));
    }
    let unknown = known.is_empty().then(|| name.into());
    let names = known.into_iter().chain(unknown).chain(former);
    let (changed, _) = visit.change_as(number, names.flat_map(drain).collect()).await?;
    Ok(changed_reply(&changed, json!({})))
}
