//! Reads a request's body within limits of size, time and memory.

use std::io::Read;
use std::time::Duration;

use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use http::HeaderValue;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body as _, Incoming};
use tokio::time::timeout;

use crate::failure::ApiError;
use crate::settings::MAX_BODY_BYTES;

/// A body up to this size needs no reservation, since the number of connections already bounds them.
pub const SMALL_BYTES: usize = 8 << 10;
const SKIP_TIMEOUT: Duration = Duration::from_millis(200);

/// A request's body, which is left unread until the request has been authenticated and admitted.
pub struct RequestBody {
    unread: Option<Incoming>,
    finished: bool,
    timeout: Duration,
    most_bytes: usize,
    encoding: Option<HeaderValue>,
    /// How much gzip has inflated. That work is charged even if the body is then refused.
    pub inflated_bytes: usize,
}

impl RequestBody {
    pub fn new(incoming: Incoming, encoding: Option<HeaderValue>, timeout: Duration) -> Self {
        let finished = incoming.is_end_stream();
        Self {
            unread: (!finished).then_some(incoming),
            finished,
            timeout,
            most_bytes: MAX_BODY_BYTES,
            encoding,
            inflated_bytes: 0,
        }
    }

    /// `None` if the body does not state its length.
    pub fn length(&self) -> Result<Option<usize>, ApiError> {
        match self.unread.as_ref().map_or(Some(0), |incoming| incoming.size_hint().exact()) {
            Some(bytes) if bytes > self.most_bytes as u64 => Err(ApiError::BodyTooLarge(self.most_bytes)),
            length => Ok(length.map(|bytes| bytes as usize)),
        }
    }

    /// Calls `reserve` once, with the most that the body can take, as soon as it is known not to be small.
    pub async fn read<T>(
        &mut self,
        reserve: impl Fn(usize) -> Result<T, ApiError>,
    ) -> Result<(Bytes, Option<T>), ApiError> {
        let declared = self.length()?;
        let is_gzip = match self.encoding.take().map(|name| name.as_bytes().to_ascii_lowercase()).as_deref() {
            Some(b"gzip" | b"x-gzip") => true,
            // Some clients name their character set here.
            None | Some(b"" | b"identity" | b"utf-8") => false,
            Some(_) => return Err(ApiError::UnknownEncoding),
        };
        let most = if is_gzip { Some(MAX_BODY_BYTES) } else { declared };
        let mut memory = declared.filter(|&bytes| bytes > SMALL_BYTES).and(most).map(&reserve).transpose()?;
        let Some(incoming) = self.unread.take() else { return Ok((Bytes::new(), memory)) };
        let mut make_room = |bytes| {
            if bytes > SMALL_BYTES && memory.is_none() {
                memory = Some(reserve(MAX_BODY_BYTES)?);
            }
            Ok(())
        };
        let gathered =
            timeout(self.timeout, gather(incoming, self.most_bytes, declared, &mut make_room)).await;
        let mut bytes = gathered.map_err(|_| ApiError::SlowBody(self.timeout))??;
        self.finished = true;
        if is_gzip {
            bytes = self.inflate(&bytes)?;
            make_room(bytes.len())?;
        }
        Ok((bytes, memory))
    }

    fn inflate(&mut self, gzip: &[u8]) -> Result<Bytes, ApiError> {
        let mut whole = Vec::new();
        let outcome = MultiGzDecoder::new(gzip).take(self.most_bytes as u64 + 1).read_to_end(&mut whole);
        self.inflated_bytes = whole.len();
        match outcome {
            Ok(bytes) if bytes <= self.most_bytes => Ok(whole.into()),
            Ok(_) => Err(ApiError::BodyTooLarge(self.most_bytes)),
            Err(error) => Err(ApiError::BadRequest(format!("cannot read the body as gzip: {error}"))),
        }
    }

    /// For an upload with limits of its own.
    pub async fn read_large(&mut self, most_bytes: usize, patience: Duration) -> Result<Bytes, ApiError> {
        (self.most_bytes, self.timeout) = (most_bytes, patience);
        Ok(self.read(|_| Ok(())).await?.0)
    }

    /// Discards a body that nobody read. Returns whether the connection can take another request, as after a small one.
    pub async fn skip(&mut self) -> bool {
        // Nobody would be charged for inflating it.
        (self.timeout, self.encoding) = (SKIP_TIMEOUT, None);
        if matches!(self.length(), Ok(Some(..=SMALL_BYTES))) {
            _ = self.read(|_| Ok(())).await;
        }
        self.unread = None;
        self.finished
    }
}

/// Copies as it goes: keeping each piece would let tiny chunks pin far more memory than they count for.
async fn gather(
    incoming: Incoming,
    most_bytes: usize,
    declared: Option<usize>,
    mut make_room: impl FnMut(usize) -> Result<(), ApiError>,
) -> Result<Bytes, ApiError> {
    let mut limited = Limited::new(incoming, most_bytes);
    let mut whole = Vec::new();
    while let Some(frame) = limited.frame().await {
        let frame = frame.map_err(|error| match error.is::<LengthLimitError>() {
            true => ApiError::BodyTooLarge(most_bytes),
            false => ApiError::BadRequest("the body is cut short or wrongly chunked".into()),
        })?;
        let Ok(piece) = frame.into_data() else { continue };
        if Some(piece.len()) == declared {
            return Ok(piece);
        }
        make_room(whole.len() + piece.len())?;
        whole.reserve(declared.unwrap_or(0).saturating_sub(whole.len()));
        whole.extend_from_slice(&piece);
    }
    Ok(whole.into())
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::io::Write;

    use flate2::write::GzEncoder;
    use hyper::service::service_fn;
    use hyper_util::rt::TokioIo;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_body_that_is_skipped_is_not_inflated() {
        let mut bomb = GzEncoder::new(Vec::new(), Default::default());
        bomb.write_all(&vec![b' '; MAX_BODY_BYTES]).unwrap();
        let bomb = bomb.finish().unwrap();
        let head = format!("POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", bomb.len());
        let (mut client, server) = tokio::io::duplex(2 * SMALL_BYTES);
        client.write_all(&[head.as_bytes(), &bomb].concat()).await.unwrap();
        let seen = std::cell::Cell::new(None);
        let skip = async |request: http::Request<Incoming>| {
            let mut body =
                RequestBody::new(request.into_body(), Some(HeaderValue::from_static("gzip")), Duration::MAX);
            seen.set(Some((body.skip().await, body.inflated_bytes)));
            Ok::<_, Infallible>(http::Response::new(String::new()))
        };
        let serving = hyper::server::conn::http1::Builder::new();
        serving.serve_connection(TokioIo::new(server), service_fn(skip)).await.unwrap();
        assert_eq!(seen.get(), Some((true, 0)));
    }
}
