//! Larkspur's own API, as `openapi.json` describes it.

use std::num::NonZeroU32;
use std::time::Duration;

use futures_util::future::join;
use http::{Method, StatusCode};
use larkspur_history::{Api, Understood};
use larkspur_protocol::{Receipt, Refusal};
use larkspur_publishers::{OperatorRole, TokenHash};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::common::{
    ApiReply, BEARER_HEADER, bearer_token, json_reply, parameter, require_method, require_own_id, split_once,
};
use super::request::translate;
use super::{headers, lines, questions};
use crate::body::RequestBody;
use crate::caller::{Authority, Caller};
use crate::failure::{ApiError, quote};
use crate::head::RequestHead;
use crate::order::WidenedTo;
use crate::service::{Acknowledged, ReceiptWait, Service};

/// Long enough for a cut-off server to be barred, which takes under ten seconds.
const DEFAULT_WAIT: Duration = Duration::from_secs(20);
pub const MAX_WAIT_S: u64 = 60;

const OPENAPI: &str = include_str!("../../openapi.json");

#[derive(Serialize, Deserialize)]
pub struct SavedBody {
    pub id: String,
    /// An earlier release leaves it out.
    pub understood: Option<Understood>,
    #[serde(default, skip_serializing_if = "WidenedTo::is_empty")]
    pub widened_to: WidenedTo,
}

#[derive(Serialize, Deserialize)]
pub struct ReceiptBody {
    pub id: String,
    pub done: bool,
    /// Only for a purge with a repeat.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub covers: Option<Covers>,
    pub connected: bool,
    pub servers: Servers,
    pub lagging: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub understood: Option<Understood>,
    #[serde(default, skip_serializing_if = "WidenedTo::is_empty")]
    pub widened_to: WidenedTo,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Covers {
    First,
    Both,
}

#[derive(Serialize, Deserialize)]
pub struct Servers {
    pub applied: u32,
    pub barred: u32,
    pub pending: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub observing: Option<NonZeroU32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unguarded: Option<NonZeroU32>,
}

pub async fn answer(
    service: &Service,
    head: &RequestHead,
    body: &mut RequestBody,
    path: &[u8],
) -> Result<ApiReply, ApiError> {
    let (path, query) = split_once(path, b'?');
    // A redirect turns a purge into a bare GET, which must not pass for a success.
    if path == b"/v1/purges" && head.method == Method::GET && !query.is_empty() {
        Box::pin(questions::list(service, head, query)).await
    } else if path == b"/v1/purges" {
        require_method(head, "POST")?;
        let publisher = caller(service, head, query, OperatorRole::Manager)?;
        let wait = parse_wait(query)?;
        headers::refuse_selectors(head, &[])?;
        let Acknowledged { id, text, understood, widened_to } =
            service.purge(&publisher, Api::Larkspur, body, translate).await?;
        let is_soft = understood.soft;
        let saved = SavedBody { id: text, understood: Some(understood), widened_to };
        if wait.is_none() {
            return Ok(json_reply(StatusCode::OK, &saved));
        }
        // The purge is saved, so even with no receipt the reply must give its ID.
        let receipt = Box::pin(service.receipt(&publisher, id, is_soft, wait)).await.unwrap_or_default();
        Ok(progress(saved, id.has_repeat(), receipt, wait))
    } else if path == b"/v1/purges/lines" {
        require_method(head, "POST")?;
        let publisher = caller(service, head, query, OperatorRole::Manager)?;
        if parse_wait(query)?.is_some() {
            return Err(ApiError::BadRequest("lines take no wait; ask for each ID's receipt".into()));
        }
        headers::refuse_selectors(head, &[])?;
        Box::pin(lines::answer(service, &publisher, body)).await
    } else if let Some(text) = path.strip_prefix(b"/v1/purges/") {
        require_method(head, "GET")?;
        let publisher = caller(service, head, query, OperatorRole::ReadOnly)?;
        let (text, wait) = (String::from_utf8_lossy(text), parse_wait(query)?);
        let id = Box::pin(service.look_up(&publisher, &text)).await?;
        // Softness matters only under a grace. A purge whose record is out of reach counts as soft, which waits longer.
        let is_soft = publisher.serve_stale_s.is_some()
            && Box::pin(service.understood(&publisher, id)).await?.is_none_or(|it| it.soft);
        let both = join(service.understood(&publisher, id), service.receipt(&publisher, id, is_soft, wait));
        let (understood, receipt) = Box::pin(both).await;
        let saved = SavedBody { id: text.into(), understood: understood?, widened_to: WidenedTo::default() };
        Ok(progress(saved, id.has_repeat(), receipt.ok_or(Refusal::Overloaded)?, wait))
    } else if path == b"/v1/explain" {
        require_method(head, "GET")?;
        Box::pin(questions::explain(service, head, query)).await
    } else if path == b"/v1/openapi.json" {
        require_method(head, "GET")?;
        Ok(json_reply(StatusCode::OK, &()).map(|_| OPENAPI.into()))
    } else {
        Err(ApiError::NotFound("no such path; POST purges to /v1/purges, and see /v1/openapi.json"))
    }
}

pub fn word(failure: &ApiError) -> serde_json::Value {
    json!({"error": failure.to_string(), "code": failure.code()})
}

/// An operator names the publisher that it acts for.
fn caller(
    service: &Service,
    head: &RequestHead,
    query: &[u8],
    least: OperatorRole,
) -> Result<Caller, ApiError> {
    let (token, named) = (bearer_token(head), parameter(query, "publisher"));
    match service.authenticate(head, token, BEARER_HEADER) {
        Ok(own) => {
            return named.map_or(Ok(()), |named| require_own_id(&own, "publisher", &named)).map(|()| own);
        }
        Err(ApiError::WrongToken) => {}
        Err(failure) => return Err(failure),
    }
    let (hash, table) = (TokenHash::of(token.unwrap_or_default()), service.publishers()?);
    let operator = service.operator(head, &hash, least)?.ok_or(ApiError::WrongToken)?;
    let named =
        named.ok_or_else(|| ApiError::BadRequest("an operator's token needs ?publisher=ID".into()))?;
    let publisher = table
        .by_id(&String::from_utf8_lossy(&named))
        .ok_or(ApiError::NotFound("there is no such publisher"))?;
    let mut caller = Caller::new(&table, publisher, Some(operator.token), head.peer);
    caller.authority = Authority::Operator { is_in_table: table.operator(&hash).is_some() };
    Ok(caller)
}

/// A misspelt parameter is refused: ignoring it would pass off a saved purge as an applied one.
fn parse_wait(query: &[u8]) -> Result<Option<ReceiptWait>, ApiError> {
    let (mut for_all, mut timeout) = (None, None);
    for parameter in query.split(|&byte| byte == b'&').filter(|parameter| !parameter.is_empty()) {
        let (name, value) = split_once(parameter, b'=');
        match (name, value, str::from_utf8(value).ok().and_then(|value| value.parse().ok())) {
            (b"wait", b"applied" | b"connected", _) => for_all = for_all.max(Some(value == b"applied")),
            (b"timeout_s", _, Some(seconds @ 0..=MAX_WAIT_S)) => timeout = Some(Duration::from_secs(seconds)),
            (b"publisher", ..) => {}
            _ => {
                return Err(ApiError::BadRequest(format!(
                    "cannot use the parameter {}; there are publisher, wait=applied, wait=connected, and timeout_s from 0 to {MAX_WAIT_S}",
                    quote(parameter)
                )));
            }
        }
    }
    if timeout.is_some() && for_all.is_none() {
        return Err(ApiError::BadRequest("timeout_s needs wait=applied or wait=connected".into()));
    }
    Ok(for_all.map(|for_all| ReceiptWait { for_all, timeout: timeout.unwrap_or(DEFAULT_WAIT) }))
}

fn progress(
    SavedBody { id, understood, widened_to }: SavedBody,
    has_repeat: bool,
    receipt: Receipt,
    wait: Option<ReceiptWait>,
) -> ApiReply {
    let gave_up = wait.is_some_and(|wait| !wait.is_met(&receipt));
    let Receipt {
        done,
        connected,
        applied,
        barred,
        pending,
        observing,
        unguarded,
        held_by,
        lagging,
        is_repeated,
    } = receipt;
    let covers = has_repeat.then_some(if is_repeated { Covers::Both } else { Covers::First });
    let servers = Servers {
        applied,
        barred,
        pending,
        observing: NonZeroU32::new(observing),
        unguarded: NonZeroU32::new(unguarded),
    };
    let message = gave_up.then(|| {
        let state = match connected && lagging.is_empty() {
            true => "an old copy may still be served",
            false => "not yet known to be applied everywhere",
        };
        let hold = held_by.map_or_else(String::new, |name| {
            format!(", since the cache of {name} ignores purges: an operator must mend it, retire it or run `larkspur node revoke {name}`")
        });
        format!("the purge is saved, but {state}{hold}; ask again at /v1/purges/{id}")
    });
    let status = if gave_up { StatusCode::ACCEPTED } else { StatusCode::OK };
    json_reply(
        status,
        &ReceiptBody { id, done, covers, connected, servers, lagging, understood, widened_to, message },
    )
}
