//! `/v1/servers` and `/v1/drains`.

use http::{Method, StatusCode};
use larkspur_publishers::{Operation, OperatorRole};
use larkspur_service::servers::{ServerPage, ServerQuery, page_size};
use larkspur_types::{Drain, DrainKind};

use super::visit::Visit;
use crate::api::common::{Reply, json_reply};
use crate::failure::Failure;

pub async fn list(visit: &Visit<'_>) -> Result<Reply, Failure> {
    visit.require(OperatorRole::ReadOnly)?;
    let query: ServerQuery = visit.query()?;
    let size = page_size(query.limit).map_err(Failure::BadRequest)?;
    Ok(json_reply(StatusCode::OK, &find(visit, &query, size).await?))
}

async fn find(visit: &Visit<'_>, query: &ServerQuery, size: usize) -> Result<ServerPage, Failure> {
    let _turn = visit.service.desk.listing.lock().await;
    query.run(&visit.service.protocol, size).await.ok_or(Failure::BUSY)
}

pub async fn list_drains(visit: &Visit<'_>) -> Result<Reply, Failure> {
    visit.require(OperatorRole::ReadOnly)?;
    Ok(json_reply(StatusCode::OK, &visit.table().await?.drains))
}

/// It takes only a name that is listed or draining, since a misspelt one would leave the server in service.
pub async fn drain(visit: &Visit<'_>, kind: DrainKind, name: &str) -> Result<Reply, Failure> {
    visit.require(OperatorRole::Administrator)?;
    let (table, wanted) = (visit.table().await?, name.to_lowercase());
    let listed = find(visit, &ServerQuery::default(), usize::MAX).await?.servers;
    let listed = listed.into_iter().map(|it| if kind == DrainKind::Server { it.name } else { it.city });
    let drained = table.drains.iter().filter(|it| it.kind == kind).map(|it| it.name);
    let name = drained.chain(listed).find(|name| name.to_lowercase() == wanted);
    let name =
        name.ok_or(Failure::NotFound("no such server or city is known: see `larkspur status --servers`"))?;
    visit
        .answer(vec![Operation::Drain(Drain { kind, name, draining: visit.head.method == Method::PUT })])
        .await
}
