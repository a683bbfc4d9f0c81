//! Passes a purge that was sent to the site itself on to an intake, which alone can check its token.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use http::header::{CONTENT_LENGTH, EXPECT, HOST};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use larkspur_keys::{SENDER_HEADER, SenderKey};
use larkspur_types::Fingerprint;
use tokio::time::timeout;

use crate::Proxy;
use crate::body::ProxyBody;
use crate::read::{ReaderRequest, origin_uri};
use crate::reply::{self, ErrorReply, Response};
use crate::rules::fields::{self, CDN_LOOP};

/// For each intake. It holds a request back for a second at most, and then needs a round trip to a majority.
const PATIENCE: Duration = Duration::from_secs(3);
const ID_HEADER: &str = "larkspur-purge-id";

/// Keeps the headers that an origin is not shown, since some of them pick pages.
pub fn headers(request: &Parts, read: &ReaderRequest, sender: IpAddr, key: SenderKey) -> HeaderMap {
    let mut headers = request.headers.clone();
    // Without a header that `Connection` lists, a `BAN` of one tag would be a `BAN` of everything.
    fields::remove_hop_by_hop(&mut headers, |_| true);
    headers.remove(EXPECT);
    headers.insert(HOST, read.headers[HOST].clone());
    headers.append(&CDN_LOOP, HeaderValue::from_static("larkspur"));
    headers.insert(SENDER_HEADER, key.vouch(&read.publisher, sender).try_into().expect("a voucher is ASCII"));
    headers
}

pub async fn answer(proxy: Arc<Proxy>, mut read: ReaderRequest, body: Incoming) -> Response {
    let Ok(Ok(body)) =
        timeout(PATIENCE, Limited::new(body, larkspur_keys::MAX_BLANK_BODY_BYTES).collect()).await
    else {
        return ErrorReply(StatusCode::BAD_REQUEST, "nothing was purged: this request takes no body")
            .response();
    };
    let body = body.to_bytes();
    read.headers.insert(CONTENT_LENGTH, body.len().into());
    // Relays are charged to an account of their own, since a hung origin may have used up the publisher's.
    let account = Fingerprint::from_hash(!read.publisher.everything().to_bits());
    for intake in &proxy.purge_intakes {
        let target = read.origin_uri.path_and_query().map_or("/", |target| target.as_str());
        let Some(uri) = origin_uri(intake, target) else { continue };
        let sending = proxy.origins.send_to(
            account,
            &uri,
            read.method.clone(),
            read.headers.clone(),
            ProxyBody::Whole(body.clone()),
        );
        let Ok(Ok(reply)) = timeout(PATIENCE, sending).await else { continue };
        // A success with no ID comes from something that is not an intake.
        if reply.status.is_client_error() || reply.headers.contains_key(ID_HEADER) {
            return reply::assemble(reply.status, reply.headers, ProxyBody::Stream(reply.body));
        }
        reply.discard();
    }
    ErrorReply(StatusCode::SERVICE_UNAVAILABLE, "no intake confirmed the purge: send it again").response()
}
