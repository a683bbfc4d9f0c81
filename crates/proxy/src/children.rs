//! This edge as a shield: it serves a child only once it has applied all that the child has.

use std::sync::Arc;
use std::time::Duration;

use http::header::{AGE, CACHE_STATUS, CONTENT_LENGTH};
use http::{HeaderValue, StatusCode};
use larkspur_gate::validators::Trust;
use larkspur_tier::{
    self as tier, Assembly, Demand, LABEL_HEADER, Label, Life, POLL_INTERVAL, Provenance, Standing,
};
use larkspur_types::{Fingerprint, Time};
use tokio::time::{sleep, timeout};

use crate::Proxy;
use crate::cache::Object;
use crate::reply::{Refusal, Response};

/// A body of unstated length may end with more tags. A child waits this long for its end, and otherwise gets it as
/// it arrives, and keeps the page only when it next asks.
const TRAILER_PATIENCE: Duration = Duration::from_millis(400);

/// When it returns, the child is a reader like any other.
pub async fn admit(proxy: &Proxy, demand: &HeaderValue) -> Result<Demand, Refusal> {
    let arrived = proxy.clock.now();
    let demand = proxy.member().admit(demand.as_bytes(), arrived).map_err(refusal)?;
    // This edge composes nothing, so the origin can give such a child the same.
    if demand.refuses_copies() {
        return Err(refusal(tier::Refusal::Behind));
    }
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

/// What a reply to a child was made of. Any other reply is one that the child must not reuse.
#[derive(Clone)]
enum Source {
    Copy { object: Arc<Object>, is_own: bool },
    Origin(Provenance),
}

/// `is_own` if the copy was fetched for this very request.
pub fn of_copy(
    child: Option<&Demand>,
    object: &Arc<Object>,
    is_own: bool,
    mut response: Response,
) -> Response {
    if child.is_some() {
        response.extensions_mut().insert(Source::Copy { object: Arc::clone(object), is_own });
    }
    response
}

/// For a reply that was fetched for this child, and that only this edge has no room for.
pub fn straight_from_origin(keys: Vec<Fingerprint>, trust: Trust, mut response: Response) -> Response {
    response.extensions_mut().insert(Source::Origin(Provenance {
        keys,
        age: Duration::ZERO,
        trust,
        is_own: true,
        is_template: false,
        life: Life::default(),
    }));
    response
}

/// Gives a child all that it needs to keep a copy of its own, or tells it not to.
pub async fn label(child: &Demand, mut response: Response, now: Time) -> Response {
    let source = response.extensions_mut().remove();
    let headers = response.headers_mut();
    let label = match source {
        None => Label::Unknown,
        Some(Source::Origin(provenance)) => Label::Known(provenance),
        Some(Source::Copy { object, is_own }) => {
            headers.extend(object.hidden.clone());
            // The child counts on from this, so the part of a second that has gone must not be lost.
            if !child.age_of(object.stamp.began()).is_zero() {
                headers.insert(AGE, object.freshness.age(object.elapsed(now)).saturating_add(1).into());
            }
            label_of(child, &object, is_own).await
        }
    };
    // The child would store it, and repeat it to readers long after it was true.
    headers.remove(CACHE_STATUS);
    headers.insert(LABEL_HEADER, child.label_text(&label).try_into().expect("a label is ASCII"));
    response
}

async fn label_of(child: &Demand, object: &Object, is_own: bool) -> Label {
    let (keys, age) = (object.stamp.keys().collect(), child.age_of(object.at_origin));
    let may_have_trailer = !object.headers.contains_key(CONTENT_LENGTH);
    if may_have_trailer && !matches!(timeout(TRAILER_PATIENCE, object.whole()).await, Ok(Some(_))) {
        return Label::Assembled(Assembly { owners: keys, is_own, ..Assembly::default() });
    }
    Label::Known(Provenance {
        keys,
        age,
        trust: object.trust,
        is_own,
        is_template: false,
        life: Life::default(),
    })
}
