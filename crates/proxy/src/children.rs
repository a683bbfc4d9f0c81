//! This edge as a shield: it serves a child only once it has applied all that the child has.

use http::header::CACHE_STATUS;
use http::{HeaderValue, StatusCode};
use larkspur_tier::{self as tier, Demand, LABEL_HEADER, Label, POLL_INTERVAL, Provenance, Standing};
use tokio::time::sleep;

use crate::Proxy;
use crate::cache::Object;
use crate::reply::{Refusal, Response};

/// When it returns, the child is a reader like any other.
pub async fn admit(proxy: &Proxy, demand: &HeaderValue) -> Result<Demand, Refusal> {
    let arrived = proxy.clock.now();
    let demand = proxy.member().admit(demand.as_bytes(), arrived).map_err(refusal)?;
    loop {
        let now = proxy.clock.now();
        match demand.standing(&proxy.holdings, proxy.gate.is_confirmed(now), now - arrived) {
            Standing::Met => return Ok(demand),
            Standing::Waiting => sleep(POLL_INTERVAL).await,
            Standing::Refused(cause) => return Err(refusal(cause)),
        }
    }
}

fn refusal(cause: tier::Refusal) -> Refusal {
    let message = match cause {
        tier::Refusal::Unsigned => "Larkspur-Demand is not from an edge of this network",
        tier::Refusal::Loop => "this edge is its own shield",
        tier::Refusal::Behind => "this shield has yet to apply all that the edge has",
    };
    Refusal(StatusCode::from_u16(cause.status()).expect("a refusal has a valid status"), message)
}

/// If the reader is a child, gives it all that it needs to keep a copy of its own.
pub fn label(child: Option<&Demand>, object: &Object, mut response: Response) -> Response {
    if let Some(child) = child {
        response.headers_mut().extend(object.hidden.clone());
        let (keys, age) = (object.stamp.keys().collect(), child.age_of(object.at_origin));
        insert(
            child,
            &Label::Known(Provenance { keys, age, trust: object.trust, is_own: false }),
            &mut response,
        );
    }
    response
}

/// For every reply to a child, whether or not it came from a copy.
pub fn finish(child: &Demand, mut response: Response) -> Response {
    // The child would store it, and repeat it to readers long after it was true.
    response.headers_mut().remove(CACHE_STATUS);
    if !response.headers().contains_key(LABEL_HEADER) {
        insert(child, &Label::Unknown, &mut response);
    }
    response
}

fn insert(child: &Demand, label: &Label, response: &mut Response) {
    response
        .headers_mut()
        .insert(LABEL_HEADER, child.label_text(label).try_into().expect("a label is ASCII"));
}
