use larkspur_policy::{CacheRequest, SharedGate, Spelling, stacked};

use crate::handles::{CRequest, Header, Text};

/// Whether this line of a reply shows that another Larkspur cache had a part in it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_is_from_cache(line: Header) -> bool {
    // SAFETY: C keeps the line's texts valid until this call returns.
    let (name, value) = unsafe { (line.name.bytes(), line.value.bytes()) };
    stacked::is_from_cache([larkspur_policy::HeaderLine { name, value }])
}

/// Why the reader must get 502 in place of such a reply, unless it is a shield's. It is empty if the reply may pass.
/// `sent` begins with the HTTP/1 request that the other cache got.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn larkspur_escapes_purges(gate: &SharedGate, sent: Text, reader: &CRequest) -> Text {
    // SAFETY: C keeps `sent` valid until this call returns.
    let lines = unsafe { sent.bytes() }.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
    let mut lines = lines.take_while(|line| !line.is_empty());
    let target = lines.next().and_then(|line| line.split(|&byte| byte == b' ').nth(1)).unwrap_or_default();
    let value = |name: &[u8]| {
        let mut halves = lines.clone().filter_map(|line| line.split_at_checked(name.len()));
        halves.find(|(start, _)| start.eq_ignore_ascii_case(name)).unwrap_or_default().1.trim_ascii()
    };
    let sent = CacheRequest {
        urls: &[Spelling { host: value(b"host:"), target }],
        front_host: value(b"x-forwarded-host:"),
        ..CacheRequest::default()
    };
    // SAFETY: C keeps the request valid until this call returns.
    let escapes = unsafe { reader.lend(|reader| stacked::escapes_purges(gate, &sent, reader)) };
    Text::of(if escapes { stacked::REFUSAL.body.trim_end().as_bytes() } else { b"" })
}
