//! The head of one of a transaction's messages.

use std::ffi::c_int;
use std::marker::PhantomData;
use std::ptr::{null, null_mut};

use larkspur_keys::Host;
use larkspur_policy::HeaderLine;

use crate::sys::*;

/// In place of the index of a list's member.
const WHOLE_VALUE: c_int = -1;

const URL_PARTS: [(TextGetter, TextSetter); 5] = [
    (TSUrlRawSchemeGet, TSUrlSchemeSet),
    (TSUrlHostGet, TSUrlHostSet),
    (TSUrlPathGet, TSUrlPathSet),
    (TSUrlHttpParamsGet, TSUrlHttpParamsSet),
    (TSUrlHttpQueryGet, TSUrlHttpQuerySet),
];

/// A request's head, as it once was.
pub struct SavedRequest {
    method: Vec<u8>,
    url_parts: [Vec<u8>; URL_PARTS.len()],
    lines: Vec<[Vec<u8>; 2]>,
}

/// Any change may move its texts, so hold only one for each message.
pub struct MessageHead<'hook> {
    buffer: Handle,
    place: Handle,
    hook: PhantomData<&'hook ()>,
}

/// The caller chooses a lifetime within which the text stays in place.
pub unsafe fn text<'a>(get: impl FnOnce(&mut c_int) -> *const u8) -> &'a [u8] {
    let mut length = 0;
    let start = get(&mut length);
    // SAFETY: the getter has given the text's length, and the caller has chosen its lifetime.
    if start.is_null() { &[] } else { unsafe { std::slice::from_raw_parts(start, length as usize) } }
}

impl MessageHead<'_> {
    pub unsafe fn of(transaction: Handle, get: HeadGetter) -> Option<Self> {
        let mut head = Self { buffer: null_mut(), place: null_mut(), hook: PhantomData };
        // SAFETY: the caller's transaction is valid, and the getter only fills in the handles.
        (unsafe { get(transaction, &mut head.buffer, &mut head.place) } == TS_SUCCESS).then_some(head)
    }

    pub fn buffer(&mut self) -> Handle {
        self.buffer
    }

    pub fn method(&self) -> &[u8] {
        // SAFETY: both handles are valid until the hook ends.
        unsafe { text(|length| TSHttpHdrMethodGet(self.buffer, self.place, length)) }
    }

    pub fn status(&self) -> u16 {
        // SAFETY: both handles are valid until the hook ends.
        unsafe { TSHttpHdrStatusGet(self.buffer, self.place) as u16 }
    }

    pub fn set_status(&mut self, status: u16) {
        // SAFETY: both handles are valid until the hook ends, and the reason ends in a zero.
        unsafe {
            TSHttpHdrStatusSet(self.buffer, self.place, status.into());
            let reason = TSHttpHdrReasonLookup(status.into());
            if !reason.is_null() {
                TSHttpHdrReasonSet(self.buffer, self.place, reason, -1);
            }
        }
    }

    fn url(&self) -> Handle {
        let mut url = null_mut();
        // SAFETY: both handles are valid until the hook ends.
        assert_eq!(unsafe { TSHttpHdrUrlGet(self.buffer, self.place, &mut url) }, TS_SUCCESS);
        url
    }

    fn url_part(&self, url: Handle, get: TextGetter) -> &[u8] {
        // SAFETY: `url` is this head's, and the text is borrowed from the head.
        unsafe { text(|length| get(self.buffer, url, length)) }
    }

    /// The scheme, host and port of a request's URL.
    pub fn server(&self) -> (&[u8], &[u8], u16) {
        let url = self.url();
        // SAFETY: `url` is this head's.
        let port = unsafe { TSUrlPortGet(self.buffer, url) };
        (self.url_part(url, TSUrlSchemeGet), self.url_part(url, TSUrlHostGet), port as u16)
    }

    pub fn set_scheme(&mut self, scheme: &str) {
        // SAFETY: both handles are valid until the hook ends, and Traffic Server copies the text.
        unsafe { TSUrlSchemeSet(self.buffer, self.url(), scheme.as_ptr(), scheme.len() as c_int) };
    }

    pub fn set_url_host(&mut self, host: &str) {
        // SAFETY: both handles are valid until the hook ends, and Traffic Server copies the text.
        unsafe { TSUrlHostSet(self.buffer, self.url(), host.as_ptr(), host.len() as c_int) };
    }

    pub fn host(&self) -> &[u8] {
        self.get("Host").unwrap_or_default()
    }

    /// The host that a server takes a request to be for. A parent that is a proxy gets one in the URL, which comes first.
    pub fn effective_host(&self) -> Option<Host> {
        let (_, in_url, _) = self.server();
        Host::parse(if in_url.is_empty() { self.host() } else { in_url }).ok()
    }

    pub fn target(&self) -> Vec<u8> {
        let mut target = Vec::new();
        self.write_target(|piece| target.extend_from_slice(piece));
        target
    }

    /// Gives the path and query in pieces, as Traffic Server would send them.
    pub fn write_target(&self, mut write: impl FnMut(&[u8])) {
        let url = self.url();
        write(b"/");
        write(self.url_part(url, TSUrlPathGet));
        for (mark, get) in [(b";", TSUrlHttpParamsGet as TextGetter), (b"?", TSUrlHttpQueryGet)] {
            let part = self.url_part(url, get);
            if !part.is_empty() {
                write(mark);
                write(part);
            }
        }
    }

    pub fn save(&self) -> SavedRequest {
        SavedRequest {
            method: self.method().into(),
            url_parts: URL_PARTS.map(|(get, _)| self.url_part(self.url(), get).into()),
            lines: self.copy_lines(|_| true),
        }
    }

    pub fn restore(&mut self, saved: &SavedRequest) {
        let (now, buffer) = (self.save(), self.buffer);
        // SAFETY: both handles are valid until the hook ends, and Traffic Server copies the text.
        let put = |set: TextSetter, place, text: &[u8]| unsafe {
            set(buffer, place, if text.is_empty() { null() } else { text.as_ptr() }, text.len() as c_int)
        };
        put(TSHttpHdrMethodSet, self.place, &saved.method);
        for (part, (_, set)) in URL_PARTS.into_iter().enumerate() {
            if now.url_parts[part] != saved.url_parts[part] {
                put(set, self.url(), &saved.url_parts[part]);
            }
        }
        for [name, _] in now.lines.iter().chain(&saved.lines) {
            let is_named = |other: &[u8]| other.eq_ignore_ascii_case(name);
            let wanted = saved.lines.iter().filter(|[other, _]| is_named(other));
            if !self.copy_lines(is_named).iter().eq(wanted.clone()) {
                self.remove(name);
                wanted.for_each(|[name, value]| self.add(name, value));
            }
        }
    }

    fn find(&self, name: &[u8]) -> Option<Handle> {
        // SAFETY: both handles are valid until the hook ends, and the name's length is given.
        let line = unsafe { TSMimeHdrFieldFind(self.buffer, self.place, name.as_ptr(), name.len() as c_int) };
        (!line.is_null()).then_some(line)
    }

    /// Releases the line's handle. The text belongs to the head.
    unsafe fn take_value(&self, line: Handle) -> &[u8] {
        let Self { buffer, place, .. } = *self;
        // SAFETY: the caller's line is this head's, and the text stays in the head after the release.
        unsafe {
            let value = text(|length| TSMimeHdrFieldValueStringGet(buffer, place, line, WHOLE_VALUE, length));
            TSHandleMLocRelease(buffer, place, line);
            value
        }
    }

    /// The value of the first line with this name.
    pub fn get(&self, name: &str) -> Option<&[u8]> {
        // SAFETY: the line is this head's, and its handle is released once.
        self.find(name.as_bytes()).map(|line| unsafe { self.take_value(line) })
    }

    /// It takes several calls for each line, so a hit must do without it.
    pub fn lines(&self) -> Vec<HeaderLine<'_>> {
        let mut lines = Vec::new();
        // SAFETY: each line is this head's, and is released only after its successor has been found.
        unsafe {
            let mut line = TSMimeHdrFieldGet(self.buffer, self.place, 0);
            while !line.is_null() {
                let next = TSMimeHdrFieldNext(self.buffer, self.place, line);
                let name = text(|length| TSMimeHdrFieldNameGet(self.buffer, self.place, line, length));
                lines.push(HeaderLine { name, value: self.take_value(line) });
                line = next;
            }
        }
        lines
    }

    /// The name and value of each line whose name is wanted.
    pub fn copy_lines(&self, is_wanted: impl Fn(&[u8]) -> bool) -> Vec<[Vec<u8>; 2]> {
        let lines = self.lines().into_iter().filter(|line| is_wanted(line.name));
        lines.map(|line| [line.name.into(), line.value.into()]).collect()
    }

    /// The lines whose names are wanted, as they would be sent.
    pub fn to_text(&self, is_wanted: impl Fn(&[u8]) -> bool) -> Vec<u8> {
        let lines = self.lines().into_iter().filter(|line| is_wanted(line.name));
        lines.flat_map(|line| [line.name, b": ", line.value, b"\r\n"]).flatten().copied().collect()
    }

    pub fn date_s(&self) -> Option<libc::time_t> {
        self.get("Date")
            .filter(|date| !date.is_empty())
            // SAFETY: the date's length is given, and is not zero.
            .map(|date| unsafe { TSMimeParseDate(date.as_ptr(), date.len() as c_int) })
    }

    pub fn age_s(&self) -> u64 {
        self.get("Age").and_then(|text| str::from_utf8(text).ok()?.parse().ok()).unwrap_or(0)
    }

    /// Whether it is that of a template, which the plugin esi fills in.
    pub fn is_assembled(&self) -> bool {
        self.get("X-Esi").is_some()
    }

    pub fn add(&mut self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        let (Self { buffer, place, .. }, name, value) = (&*self, name.as_ref(), value.as_ref());
        let (buffer, place, mut line) = (*buffer, *place, null_mut());
        // SAFETY: both handles are valid until the hook ends, and Traffic Server copies the text.
        unsafe {
            let made =
                TSMimeHdrFieldCreateNamed(buffer, place, name.as_ptr(), name.len() as c_int, &mut line);
            assert_eq!(made, TS_SUCCESS, "only a stored head cannot be changed");
            TSMimeHdrFieldValueStringSet(
                buffer,
                place,
                line,
                WHOLE_VALUE,
                value.as_ptr(),
                value.len() as c_int,
            );
            TSMimeHdrFieldAppend(buffer, place, line);
            TSHandleMLocRelease(buffer, place, line);
        }
    }

    pub fn remove(&mut self, name: impl AsRef<[u8]>) {
        while let Some(line) = self.find(name.as_ref()) {
            // SAFETY: the line is this head's, and its handle is released once.
            unsafe {
                TSMimeHdrFieldDestroy(self.buffer, self.place, line);
                TSHandleMLocRelease(self.buffer, self.place, line);
            }
        }
    }

    /// Gives the first line with this name another value, or else adds one.
    pub fn change(&mut self, name: &str, value: impl AsRef<[u8]>) {
        let (Self { buffer, place, .. }, value) = (&*self, value.as_ref());
        let Some(line) = self.find(name.as_bytes()) else { return self.add(name, value) };
        // SAFETY: the line is this head's, its handle is released once, and Traffic Server copies the value.
        unsafe {
            TSMimeHdrFieldValueStringSet(
                *buffer,
                *place,
                line,
                WHOLE_VALUE,
                value.as_ptr(),
                value.len() as c_int,
            );
            TSHandleMLocRelease(*buffer, *place, line);
        }
    }

    /// Leaves only this line with its name.
    pub fn set(&mut self, name: &str, value: impl AsRef<[u8]>) {
        self.remove(name);
        self.add(name, value);
    }
}
