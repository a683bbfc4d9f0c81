//! What a lookup tells its fetch, with which it shares nothing but headers. Only a guarded lookup does so.

use larkspur_policy::{CacheRequest, Spelling};

use crate::http::{ASKED, Http};

/// Its texts lie in the task's workspace.
#[derive(Clone, Copy)]
pub struct Handover {
    /// As sent, and as rewritten.
    pub urls: [Spelling<'static>; 2],
    pub front_host: &'static [u8],
    /// The request wants a newer copy than the cache would otherwise give.
    pub is_forced: bool,
    /// The reply is for this reader alone, and must not hide the body that is arriving for another.
    pub is_aside: bool,
}

impl Handover {
    pub fn request(&self) -> CacheRequest<'_> {
        let [sent, rewritten] = self.urls;
        // Most URLs are not rewritten, and then these are the very same bytes.
        let is_same = std::ptr::eq(sent.host, rewritten.host) && std::ptr::eq(sent.target, rewritten.target);
        CacheRequest {
            urls: &self.urls[..if is_same { 1 } else { 2 }],
            front_host: self.front_host,
            ..CacheRequest::default()
        }
    }

    /// VCL may put any text in a URL, so each part has its length. It returns whether there was room.
    pub fn write_to(self, request: Http) -> bool {
        let urls = self.request().urls;
        let mut value = vec![b'0' + u8::from(self.is_forced), b'0' + u8::from(self.is_aside)];
        for part in [self.front_host].into_iter().chain(urls.iter().flat_map(|url| [url.host, url.target])) {
            value.extend([format!("{}:", part.len()).as_bytes(), part].concat());
        }
        request.unset(ASKED);
        request.add(ASKED, &value)
    }

    pub fn read_from(request: Http) -> Option<Self> {
        let (flags, mut rest) = request.get(ASKED)?.split_first_chunk()?;
        let [is_forced, is_aside] = flags.map(|flag| flag == b'1');
        let mut part = || {
            let digits = rest.split_off(..=rest.iter().position(|&byte| byte == b':')?)?;
            rest.split_off(..str::from_utf8(digits).ok()?.trim_end_matches(':').parse().ok()?)
        };
        let front_host = part()?;
        let mut url = || Some(Spelling { host: part()?, target: part()? });
        let sent = url()?;
        Some(Self { urls: [sent, url().unwrap_or(sent)], front_host, is_forced, is_aside })
    }
}
