//! Whether an origin may know who a reader is.

use http::HeaderMap;
use http::header::{AUTHORIZATION, CONNECTION};

use super::fields;

/// Anywhere in a name, since people write `X-Auth-Token`, `X-AuthToken` and `X-Sessionid` alike. Taking a guest
/// for a member costs only a fetch.
const NAME_PARTS: [&str; 15] = [
    "auth",
    "bearer",
    "cert",
    "cookie",
    "credential",
    "jwt",
    "key",
    "login",
    "passw",
    "secret",
    "sess",
    "signature",
    "ticket",
    "token",
    "user",
];

/// Cookies, `Authorization`, and headers named like `X-API-Key` or `Private-Token`.
pub fn are_in(request: &HeaderMap) -> bool {
    // Every browser sends these.
    let is_anonymous = |name: &str| name.ends_with("user-agent") || name == "sec-fetch-user";
    let is_credential = |name: &str| !is_anonymous(name) && NAME_PARTS.iter().any(|part| name.contains(part));
    request.keys().any(|name| is_credential(name.as_str()))
}

/// Whether the origin will get `Authorization`, which it does not if `Connection` names it.
pub fn is_authorised(request: &HeaderMap) -> bool {
    request.contains_key(AUTHORIZATION) && !fields::has_member(request, &CONNECTION, "authorization")
}

/// With NTLM and Kerberos, an origin may take every later request on the connection for the same reader's.
pub fn log_in_the_connection(request: &HeaderMap) -> bool {
    request.get(AUTHORIZATION).is_some_and(|value| {
        let scheme = value.as_bytes().split(u8::is_ascii_whitespace).next().unwrap_or_default();
        ["ntlm", "negotiate", "kerberos"].iter().any(|name| scheme.eq_ignore_ascii_case(name.as_bytes()))
    })
}
