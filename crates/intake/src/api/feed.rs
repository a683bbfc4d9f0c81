//! `GET /v1/feed`, whose reply has no end.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::poll_fn;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::{HeaderValue, Response};
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use larkspur_history::feed::FeedCursor;
use larkspur_publishers::{OperatorRole, TokenHash};
use larkspur_types::Time;
use serde::Deserialize;

use super::common::{BEARER_HEADER, bearer_token, require_method, require_own_id, split_once};
use super::questions::parameters;
use crate::caller::Caller;
use crate::failure::ApiError;
use crate::feed::{FeedAudience, FeedRequest, PurgeFeed};
use crate::head::RequestHead;
use crate::service::Service;

pub type FeedBody = BoxBody<Bytes, Infallible>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FeedQuery {
    after: Option<String>,
    publisher: Option<String>,
}

pub fn is_for_feed(head: &RequestHead) -> bool {
    head.method.is_safe() && split_once(head.host_and_path().1, b'?').0 == b"/v1/feed"
}

pub async fn answer(
    service: Arc<Service>,
    feed: Arc<PurgeFeed>,
    head: RequestHead,
    arrived: Time,
) -> Result<Response<FeedBody>, ApiError> {
    require_method(&head, "GET")?;
    service.await_publishers().await;
    let FeedQuery { after, publisher } = parameters(split_once(head.host_and_path().1, b'?').1)?;
    let (audience, caller) = identify(&service, &head, publisher.as_deref())?;
    if let Some(caller) = caller {
        service.admit_question(&caller).await?;
    }
    let damaged = || ApiError::BadRequest("`after` must be the `cursor` of a line of the feed".into());
    let after = after.map(|text| FeedCursor::decode(&text).ok_or_else(damaged)).transpose()?;
    let granted = audience.clone();
    let is_allowed =
        move || identify(&service, &head, publisher.as_deref()).is_ok_and(|(now, _)| now == granted);
    let mut lines =
        feed.open(FeedRequest { after, audience, arrived, is_allowed: Box::new(is_allowed) }).await?;
    let frames = poll_fn(move |cx| lines.poll_recv(cx).map(|text| text.map(|text| Ok(Frame::data(text)))));
    let mut reply = Response::new(BodyExt::boxed(StreamBody::new(frames)));
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/jsonl"));
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(reply)
}

/// An operator is no [`Caller`], and may name one publisher.
fn identify(
    service: &Service,
    head: &RequestHead,
    named: Option<&str>,
) -> Result<(FeedAudience, Option<Caller>), ApiError> {
    let token = bearer_token(head);
    if let Some(token) = token
        && service.operator(head, &TokenHash::of(token), OperatorRole::ReadOnly)?.is_some()
    {
        let table = service.publishers()?;
        if named.is_some_and(|id| table.by_id(id).is_none()) {
            return Err(ApiError::NotFound("there is no such publisher"));
        }
        // An operator also gets the purges of an earlier holder of that ID, whose pages the follower may still have.
        let publisher = named.map(|id| (id.into(), 0));
        return Ok((FeedAudience { publisher, scope: None }, None));
    }
    let caller = service.authenticate(head, token, BEARER_HEADER)?;
    named.map_or(Ok(()), |named| require_own_id(&caller, "publisher", named.as_bytes()))?;
    let publisher = Some((caller.id.clone(), caller.ownership));
    Ok((FeedAudience { publisher, scope: caller.scope() }, Some(caller)))
}
