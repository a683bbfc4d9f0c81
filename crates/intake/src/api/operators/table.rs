//! The table as a whole: `/v1/changes`, `/v1/table` and `/v1/audit`.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, StatusCode};
use larkspur_publishers::{FileRevision, Objection, Operation, OperatorRole, Publishers, PublishersFile};
use larkspur_service::files::MAX_INPUT_MIB;
use serde::Deserialize;
use serde_json::json;

use super::approval;
use super::in_force::Awaited;
use super::visit::{OperatorRequest, changed_reply, denied, patience, unsaved};
use crate::api::common::{ApiReply, json_bytes_reply};
use crate::body::RequestBody;
use crate::failure::ApiError;
use crate::publishers::messages::{CHOSEN_TOKEN, FileQuery, ListQuery, Operations};
use crate::publishers::{EditError, backups, on};

const UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);
const UNTAKEN_EDITS: &str = "it has edits that are not in force. `larkspur publisher push --dry-run` shows them, and `pull` drops them";

pub async fn change(visit: &OperatorRequest<'_>, body: &mut RequestBody) -> Result<ApiReply, ApiError> {
    let Operations { operations } = visit.json(body).await?;
    // A publisher could otherwise claim what another's client sends by mistake, such as `undefined`, and get its purges.
    if let Some(own) = &visit.publisher
        && operations.iter().any(|it| matches!(it, Operation::AddToken { id, .. } if *id == own.id))
    {
        let text = format!(
            "only an operator can add a token by its hash: use POST /v1/publishers/{}/tokens. If `larkspur token add` \
             says this, upgrade the command",
            own.id
        );
        return Err(ApiError::Other(StatusCode::FORBIDDEN, CHOSEN_TOKEN, text));
    }
    // Nothing here checks that the server exists, so an autoscaler could use up everyone's room for drains.
    if visit.autoscaler().is_some() && operations.iter().any(|it| matches!(it, Operation::Drain(_))) {
        return Err(ApiError::Forbidden("an autoscaler drains by /v1/drains/servers/NAME".into()));
    }
    if operations.iter().any(|it| matches!(it, Operation::Approve {})) {
        approval::await_servers(visit).await?;
    }
    visit.answer(operations).await
}

pub async fn pull(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::Administrator)?;
    visit.require_majority()?;
    let (query, desk) = (visit.query::<FileQuery>()?, &visit.service.desk);
    let (settled, mut table) = (desk.watcher.catch_up().await?, desk.editor.table());
    if query.version.is_none_or(|version| version > table.version()) {
        table = desk.editor.latest().await?;
    }
    let revision = query.unedited.and_then(|text| text.parse::<FileRevision>().ok());
    let is_taken = |file| settled == Some(file) || table.version_made_by_file(file).is_some();
    if !revision.is_some_and(|revision| revision.is_of(&table)) && !query.replaces.is_none_or(is_taken) {
        return Err(denied(&Objection::Conflict.because(UNTAKEN_EDITS).into()));
    }
    let term = visit
        .service
        .protocol
        .call(|machine, _| machine.core().longest_origin_lease())
        .await
        .ok_or(ApiError::BUSY)?;
    if query.watched {
        desk.watcher.expect_copy_of(table.version());
    }
    let text = on(&table, move |table| backups::file_of(table, term).to_text()).await?;
    let mut reply = json_bytes_reply(StatusCode::OK, text.into());
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
    Ok(reply)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PushQuery {
    /// The version that the file replaces, whatever it was made from.
    force: Option<u64>,
    timeout_s: Option<u32>,
}

pub async fn push(visit: &OperatorRequest<'_>, body: &mut RequestBody) -> Result<ApiReply, ApiError> {
    visit.require(OperatorRole::Administrator)?;
    let (PushQuery { force, timeout_s }, desk) = (visit.query()?, &visit.service.desk);
    let patience = patience(timeout_s)?;
    let text = body.read_large(MAX_INPUT_MIB << 20, UPLOAD_TIMEOUT).await?;
    if text.is_empty() {
        return Err(ApiError::BadRequest(
            "the body has no bytes. A file with no publishers holds a blank line".into(),
        ));
    }
    visit.require_majority()?;
    let file = on(&desk.editor.table(), move |_| PublishersFile::parse(&text))
        .await?
        .map_err(|error| denied(&error))?;
    let (came, request) = (visit.service.clock.now(), visit.request_number(&file.fingerprint()));
    desk.watcher.catch_up().await?;
    let plan = move |table: &Publishers| {
        let is_first = force.is_none_or(|version| version == table.version());
        Objection::Conflict.unless(is_first, || "another change came first: run this again")?;
        Ok(table
            .plan_file(request, &file, force.is_some())
            .map_err(|it| Objection::Conflict.because(format!("{it:#}")))?)
    };
    // A task of its own, so that a client which hangs up does not abandon a proposal halfway.
    let (editor, author) = (Arc::clone(&desk.editor), visit.author());
    let work = tokio::spawn(async move {
        let plan = Arc::new(plan);
        loop {
            let plan = Arc::clone(&plan);
            match editor.commit(author.clone(), came, request, move |table| plan(table)).await {
                Err(EditError::Adopting) => editor.await_copies().await?,
                outcome => return outcome,
            }
        }
    });
    let table = work.await.map_err(|_| ApiError::ShuttingDown)?.map_err(unsaved)?;
    let awaited = move |table: &Publishers| Awaited::of_file(table, request);
    Ok(changed_reply(&visit.follow(&table, awaited, patience).await?, json!({})))
}

/// Newest first.
pub async fn audit(visit: &OperatorRequest<'_>) -> Result<ApiReply, ApiError> {
    let page = |table: &Publishers, ListQuery { cursor, publisher, .. }: &ListQuery, limit: usize| {
        let before = cursor.as_deref().map_or(Ok(u64::MAX), str::parse);
        let before =
            before.map_err(|_| ApiError::BadRequest("`cursor` must be the `next` of a page".into()))?;
        let wanted = table
            .audit()
            .filter(|it| it.number < before && (publisher.is_none() || it.publisher == *publisher));
        let mut entries = Vec::from_iter(wanted);
        entries.sort_by_key(|entry| Reverse(entry.number));
        let next = (entries.len() > limit).then(|| entries[limit - 1].number.to_string());
        entries.truncate(limit);
        Ok((entries, next))
    };
    visit.list("entries", page).await
}
