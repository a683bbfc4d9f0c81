//! `/v1/publishers`.

use std::collections::BinaryHeap;

use http::header::{ETAG, IF_MATCH, IF_NONE_MATCH};
use http::{Method, StatusCode};
use larkspur_publishers::{Operation, OperatorRole, Publisher, Publishers};
use serde_json::{Map, Value, json};

use super::visit::{OperatorRequest, changed_reply, denied};
use crate::api::common::{ApiReply, json_reply};
use crate::body::RequestBody;
use crate::failure::{ApiError, quote};
use crate::publishers::messages::{ListQuery, ShownPublisher, ShownToken};

pub async fn list(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    let listed = |table: &Publishers, query: &ListQuery, limit| {
        let (publishers, next) = page(table, query, limit);
        Ok((publishers.into_iter().map(ShownPublisher::from).collect(), next))
    };
    visit.list("publishers", listed).await
}

/// Those of a page of publishers.
pub async fn list_tokens(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    let listed = |table: &Publishers, query: &ListQuery, limit| {
        let (publishers, next) = page(table, query, limit);
        Ok((publishers.into_iter().flat_map(ShownToken::all_of).collect(), next))
    };
    visit.list("tokens", listed).await
}

/// In the order of their IDs, so that a cursor holds at any intake and through any change.
fn page<'a>(table: &'a Publishers, query: &ListQuery, limit: usize) -> (Vec<&'a Publisher>, Option<String>) {
    let is_wanted =
        |&id: &&str| Some(id) > query.cursor.as_deref() && query.publisher.as_ref().is_none_or(|it| it == id);
    let mut least = BinaryHeap::new();
    for id in table.ids().filter(is_wanted) {
        if least.len() <= limit {
            least.push(id);
        } else if let Some(mut last) = least.peek_mut().filter(|last| id < **last) {
            *last = id;
        }
    }
    let ids = least.into_sorted_vec();
    let next = (ids.len() > limit).then(|| ids[limit - 1].to_owned());
    (ids.iter().take(limit).filter_map(|id| Some(&**table.by_id(id)?)).collect(), next)
}

pub async fn read(visit: &OperatorRequest<'_>, id: &str) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::ReadOnly)?;
    let table = visit.table().await?;
    let publisher = &**table.require(id).map_err(|error| denied(&error))?;
    Ok(tagged(json_reply(StatusCode::OK, &ShownPublisher::from(publisher)), publisher))
}

pub async fn change(
    visit: &OperatorRequest<'_>,
    body: &mut RequestBody,
    id: &str,
) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::Manager)?;
    let mut operations = conditions(visit, id)?;
    operations.push(match visit.head.method {
        Method::PUT => Operation::Put(record(visit.json(body).await?, id)?),
        Method::PATCH => Operation::Set { id: id.into(), fields: visit.json(body).await? },
        _ => Operation::Remove { id: id.into() },
    });
    let (changed, table) = visit.change(operations).await?;
    Ok(match table.by_id(id) {
        Some(publisher) => {
            tagged(changed_reply(&changed, json!(ShownPublisher::from(&**publisher))), publisher)
        }
        None => changed_reply(&changed, json!({})),
    })
}

fn conditions(visit: &OperatorRequest, id: &str) -> Result<Vec<Operation>, ApiError> {
    let lines = visit.head.headers.get_all(IF_MATCH).iter().map(|line| line.to_str().unwrap_or_default());
    let etags = Vec::from_iter(lines.flat_map(|line| line.split(',')).map(|etag| etag.trim().to_owned()));
    let absent = match visit.head.header(IF_NONE_MATCH) {
        None => None,
        Some(b"*") => Some(Vec::new()),
        Some(_) => return Err(ApiError::BadRequest("on a change, If-None-Match can only be *".into())),
    };
    let all = Some(etags).filter(|etags| !etags.is_empty()).into_iter().chain(absent);
    Ok(all.map(|etags| Operation::Expect { id: id.into(), etags }).collect())
}

fn record(mut fields: Map<String, Value>, id: &str) -> Result<Publisher, ApiError> {
    if *fields.entry("id").or_insert(id.into()) != id {
        return Err(ApiError::BadRequest(format!(
            "the body's `id` must be the path's, {}, or be left out",
            quote(id)
        )));
    }
    // So that a reply can be sent back.
    fields.retain(|name, _| !["version", "message", "token_count"].contains(&&**name));
    serde_json::from_value(fields.into()).map_err(|error| denied(&error.into()))
}

fn tagged(mut reply: ApiReply, publisher: &Publisher) -> ApiReply {
    reply.headers_mut().insert(ETAG, publisher.etag().try_into().expect("it is hex digits in quotes"));
    reply
}
