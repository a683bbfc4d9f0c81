//! The native API's questions: `GET /v1/purges` and `GET /v1/explain`.

use bytes::Bytes;
use http::StatusCode;
use larkspur_publishers::{OperatorRole, TokenHash};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::common::{
    ApiReply, BEARER_HEADER, bearer_token, json_bytes_reply, json_reply, require_own_id, to_json,
};
use crate::admission::CallerShare;
use crate::body::SMALL_BYTES;
use crate::caller::Caller;
use crate::failure::ApiError;
use crate::head::RequestHead;
use crate::history::messages::Search;
use crate::service::Service;
use crate::settings::MAX_BODY_BYTES;

const MAX_MESSAGE_CHARS: usize = 300;

pub async fn list(service: &Service, head: &RequestHead, query: &[u8]) -> Result<ApiReply, ApiError> {
    if is_operators(service, head)? {
        return Ok(json_reply(StatusCode::OK, &service.history.list(parameters(query)?, None).await?));
    }
    let caller = service.authenticate(head, bearer_token(head), BEARER_HEADER)?;
    let mut search: Search = parameters(query)?;
    if let Some(named) = search.publisher.replace(caller.id.clone()) {
        require_own_id(&caller, "publisher", named.as_bytes())?;
    }
    let _turn = service.admit_search(&caller).await?;
    reply(service, &caller, &service.history.list(search, Some(&caller)).await?)
}

pub async fn explain(service: &Service, head: &RequestHead, query: &[u8]) -> Result<ApiReply, ApiError> {
    if is_operators(service, head)? {
        return Ok(json_reply(StatusCode::OK, &service.history.explain(parameters(query)?, None).await?));
    }
    let caller = service.authenticate(head, bearer_token(head), BEARER_HEADER)?;
    let ticket = parameters(query)?;
    let _turn = service.admit_search(&caller).await?;
    reply(service, &caller, &service.history.explain(ticket, Some(&caller)).await?)
}

fn is_operators(service: &Service, head: &RequestHead) -> Result<bool, ApiError> {
    let Some(token) = bearer_token(head) else { return Ok(false) };
    Ok(service.operator(head, &TokenHash::of(token), OperatorRole::ReadOnly)?.is_some())
}

/// A large reply takes of its publisher's memory for bodies, until it has been sent.
fn reply(service: &Service, caller: &Caller, body: &impl Serialize) -> Result<ApiReply, ApiError> {
    let json = to_json(body);
    // The least share is that of the largest request.
    let reserve = || service.admission.reserve_body(caller, json.len().min(MAX_BODY_BYTES));
    let lease = (json.len() > SMALL_BYTES).then(reserve).transpose()?;
    Ok(leased_reply(json, lease))
}

pub fn leased_reply(json: Vec<u8>, lease: Option<CallerShare>) -> ApiReply {
    struct Leased<L>(Box<[u8]>, L);

    impl<L> AsRef<[u8]> for Leased<L> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    json_bytes_reply(StatusCode::OK, Bytes::from_owner(Leased(json.into(), lease)))
}

pub(super) fn parameters<T: DeserializeOwned>(query: &[u8]) -> Result<T, ApiError> {
    serde_urlencoded::from_bytes(query).map_err(|error| {
        let cause: String = error.to_string().chars().take(MAX_MESSAGE_CHARS).collect();
        ApiError::BadRequest(format!(
            "cannot read the query: {cause}. In a URL that you ask about, write & as %26"
        ))
    })
}
