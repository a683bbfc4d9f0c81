//! As a shield, this edge serves a child only once it has applied every purge that the child has, which is its
//! *demand*.

use std::net::SocketAddr;

use http::request::Parts;
use http::{HeaderValue, Method, StatusCode};
use hyper::body::{Body as _, Incoming};
use larkspur_tier::{DemandStatus, POLL_INTERVAL};
use tokio::time::sleep;

use crate::Proxy;
use crate::children::AdmittedChild;
use crate::reply::ErrorReply;

/// Waits until the demand is met. A refusal has no label, which tells the child to ask the origin itself.
pub async fn admit(
    proxy: &Proxy,
    demand: &HeaderValue,
    own_addresses: impl Iterator<Item = SocketAddr>,
    request: &mut Parts,
    body: &Incoming,
) -> Result<AdmittedChild, ErrorReply> {
    let unsigned = ErrorReply(StatusCode::FORBIDDEN, "Larkspur-Demand is not from an edge of this network");
    let demand = proxy.keys.read().tier.admit(demand.as_bytes(), proxy.clock.now()).ok_or(unsigned)?;
    if request.method != Method::GET || !body.is_end_stream() {
        return Err(ErrorReply(StatusCode::BAD_REQUEST, "a shield takes only a GET with no body"));
    }
    loop {
        let now = proxy.clock.now();
        match demand.progress(&proxy.applied_set, proxy.gate.is_confirmed(now), now) {
            DemandStatus::Met => break,
            DemandStatus::Waiting => sleep(POLL_INTERVAL).await,
            DemandStatus::Behind => {
                let message = "this shield has yet to apply all that the edge has";
                return Err(ErrorReply(StatusCode::SERVICE_UNAVAILABLE, message));
            }
        }
    }
    // The demand is met, so the table has every revocation that the child's has.
    let trusted = proxy.forwarders.trusted(proxy.publishers.current().revoked_edges());
    let called_at = own_addresses.map(Into::into).chain(trusted.iter().copied()).collect();
    AdmittedChild::new(demand, called_at, proxy.applied_set.written_off(), request, &proxy.fingerprinter)
}
