//! The native API's questions: `GET /v1/purges` and `GET /v1/explain`.

use http::StatusCode;
use jiff::Timestamp;
use serde::de::DeserializeOwned;

use super::common::{BEARER_HEADER, Reply, bearer_token, json_reply, require_own_id};
use crate::failure::Failure;
use crate::head::Head;
use crate::history::messages::Search;
use crate::service::Service;

const MAX_MESSAGE_CHARS: usize = 300;

pub async fn list(service: &Service, head: &Head, query: &[u8]) -> Result<Reply, Failure> {
    let caller = service.authenticate(head, bearer_token(head), BEARER_HEADER)?;
    let mut search: Search = parameters(query)?;
    if let Some(named) = search.publisher.replace(caller.id.clone()) {
        require_own_id(&caller, "publisher", named.as_bytes())?;
    }
    let _turn = service.admit_search(&caller).await?;
    let mut listing = service.history.list(search).await?;
    // What is older is a former publisher's, that had the same ID.
    let began = Timestamp::from_millisecond(service.publishers()?.tenure_began_ms(&caller.id) as i64);
    let began = began.unwrap_or(Timestamp::MAX);
    if let Some(first) = listing.purges.iter().position(|purge| purge.at < began) {
        listing.purges.truncate(first);
        listing.next = None;
    }
    listing.kept_since = listing.kept_since.max(began);
    Ok(json_reply(StatusCode::OK, &listing))
}

pub async fn explain(service: &Service, head: &Head, query: &[u8]) -> Result<Reply, Failure> {
    let caller = service.authenticate(head, bearer_token(head), BEARER_HEADER)?;
    let ticket = parameters(query)?;
    let _turn = service.admit_search(&caller).await?;
    Ok(json_reply(StatusCode::OK, &service.history.explain(ticket, Some(&caller.id)).await?))
}

fn parameters<T: DeserializeOwned>(query: &[u8]) -> Result<T, Failure> {
    serde_urlencoded::from_bytes(query).map_err(|error| {
        let cause: String = error.to_string().chars().take(MAX_MESSAGE_CHARS).collect();
        Failure::BadRequest(format!(
            "cannot read the query: {cause}. In a URL that you ask about, write & as %26"
        ))
    })
}
