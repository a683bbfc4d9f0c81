/// Whether a request to a site is a purge. Many origins answer 200 to any method, which the sender would take for
/// success. So no edge sends these to one.
pub fn is_purge_method(method: &[u8]) -> bool {
    method.windows(5).any(|word| word.eq_ignore_ascii_case(b"PURGE"))
        || method.last_chunk::<3>().is_some_and(|end| end.eq_ignore_ascii_case(b"BAN"))
        || method.eq_ignore_ascii_case(b"REFRESH")
}

/// An edge reads no more of such a request's body.
pub const MAX_BLANK_BODY_BYTES: usize = 64;

/// An intake takes no other body with it. SDKs send one of these when they have nothing to send.
pub fn is_blank_body(body: &[u8]) -> bool {
    matches!(body.trim_ascii(), b"" | b"null" | b"{}" | b"[]" | b"\"\"")
}
