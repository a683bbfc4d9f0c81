//! Whether an origin may know who a reader is.

use http::HeaderMap;
use http::header::{AUTHORIZATION, CONNECTION};

use super::fields;

/// Cookies, `Authorization`, and headers named like `X-API-Key` or `Private-Token`.
pub fn are_in(request: &HeaderMap) -> bool {
    request.keys().flat_map(fields::words).any(|word| {
        matches!(
            word,
            "apikey"
                | "auth"
                | "authentication"
                | "authorization"
                | "cert"
                | "cookie"
                | "jwt"
                | "key"
                | "password"
                | "secret"
                | "session"
                | "signature"
                | "token"
        )
    })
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
