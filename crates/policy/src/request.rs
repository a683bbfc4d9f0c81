//! The requests that a module answers or passes on itself, and that no operator's rule and no origin sees.

use std::net::IpAddr;
use std::time::Duration;

use larkspur_shm::{CacheRequest, Readiness, SharedGate};

pub const DEFAULT_GATE: &str = "/run/larkspur/gate";
/// Room for [`SharedGate::name`], which each reply gets as `Larkspur-Edge`.
pub const NAME_BYTES: usize = 160;
/// How often each process that takes readers calls [`SharedGate::attend`].
pub const ATTEND_INTERVAL: Duration = Duration::from_millis(50);

/// Those in which a purge's sender may give its token. No origin may get them.
pub const TOKEN_HEADERS: [&str; 2] = ["Authorization", "Fastly-Key"];
/// The value of `Fastly-Key` in a purge that goes through a cache's own rules. They may pass it to a cache behind, which
/// would vouch for this cache's address as the sender's. An intake goes by no address once a request has a token.
pub const WITHHELD_TOKEN: &str = "withheld";

/// Send it as `text/plain`, with `Cache-Control: no-store`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnAnswer {
    pub status: u16,
    pub body: &'static str,
}

/// Whether a request is for `/readyz`. The caller must check the host too, since on a publisher's the path is the
/// site's.
pub fn is_health_check(method: &[u8], target: &[u8]) -> bool {
    matches!(target.strip_prefix(b"/readyz"), Some([] | [b'?', ..])) && matches!(method, b"GET" | b"HEAD")
}

/// Call it before any rule of the config, with the request as it was sent. `has_demand` if that has `Larkspur-Demand`.
pub fn own_answer(
    gate: &SharedGate,
    method: &[u8],
    request: &CacheRequest<'_>,
    has_demand: bool,
) -> Option<OwnAnswer> {
    if has_demand {
        let body =
            "only the built-in edge can be a shield, and a read that Varnish pipes here must keep its URL\n";
        return Some(OwnAnswer { status: 501, body });
    }
    is_health_check(method, request.urls.first()?.target).then_some(())?;
    // No origin would say these words, so a balancer that expects them also finds out a cache that lacks the module.
    Some(match gate.readiness(request)? {
        Readiness::Ready => OwnAnswer { status: 200, body: "larkspur ready\n" },
        Readiness::Unconfirmed => OwnAnswer { status: 503, body: "unconfirmed\n" },
        Readiness::ShutOut => OwnAnswer { status: 503, body: "no permission to open the gate\n" },
        Readiness::Draining => OwnAnswer { status: 503, body: "draining\n" },
        Readiness::Unguarded => OwnAnswer { status: 503, body: "unguarded\n" },
    })
}

/// The value of `Larkspur-Sender`, for a purge that is passed to an intake.
pub fn sender(gate: &SharedGate, host: &[u8], address: &[u8]) -> String {
    let address = str::from_utf8(address).ok().and_then(|text| text.parse::<IpAddr>().ok());
    // Without any text, the intake would take the cache itself for the sender.
    address.and_then(|address| gate.vouch(host, address.to_canonical())).unwrap_or_else(|| "unknown".into())
}

/// Whether the reply to such a purge is for its sender. If not, try the next intake, and after the last answer 503. A
/// success with no `Larkspur-Purge-Id` comes from something that is not an intake.
pub fn settles_purge(status: u16, has_purge_id: bool) -> bool {
    has_purge_id || status / 100 == 4
}
