use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body as _, Incoming};
use tokio::time::timeout;

use crate::failure::Failure;
use crate::settings::MAX_BODY_BYTES;

/// A body up to this size needs no reservation, since the number of connections already bounds them.
const SMALL_BYTES: usize = 8 << 10;
const SKIP_TIMEOUT: Duration = Duration::from_millis(200);

/// A request's body, which is read only once the request has earned it.
pub struct Body {
    unread: Option<Incoming>,
    finished: bool,
    timeout: Duration,
}

impl Body {
    pub fn new(incoming: Incoming, timeout: Duration) -> Self {
        let finished = incoming.is_end_stream();
        Self { unread: (!finished).then_some(incoming), finished, timeout }
    }

    /// The memory to reserve before reading, if it is not small. A chunked body may be of any size.
    pub fn bytes_to_reserve(&self) -> Result<Option<usize>, Failure> {
        let declared = self.unread.as_ref().map_or(Some(0), |incoming| incoming.size_hint().exact());
        match declared.map_or(Ok(MAX_BODY_BYTES), usize::try_from) {
            Ok(bytes) if bytes <= MAX_BODY_BYTES => Ok((bytes > SMALL_BYTES).then_some(bytes)),
            _ => Err(Failure::BodyTooLarge),
        }
    }

    pub async fn read(&mut self) -> Result<Bytes, Failure> {
        let Some(incoming) = self.unread.take() else { return Ok(Bytes::new()) };
        let bytes =
            timeout(self.timeout, gather(incoming)).await.map_err(|_| Failure::SlowBody(self.timeout))??;
        self.finished = true;
        Ok(bytes)
    }

    /// Discards a small body that nobody read. Returns whether the connection can take another request.
    pub async fn skip(mut self) -> bool {
        self.timeout = SKIP_TIMEOUT;
        matches!(self.bytes_to_reserve(), Ok(None)) && self.read().await.is_ok() && self.finished
    }
}

/// Copies as it goes: keeping each piece would let tiny chunks pin far more memory than they count for.
async fn gather(incoming: Incoming) -> Result<Bytes, Failure> {
    let declared = incoming.size_hint().exact().map(|bytes| bytes as usize);
    let mut limited = Limited::new(incoming, MAX_BODY_BYTES);
    let mut whole = Vec::new();
    while let Some(frame) = limited.frame().await {
        let frame = frame.map_err(|error| match error.is::<LengthLimitError>() {
            true => Failure::BodyTooLarge,
            false => Failure::BadRequest("the body is cut short or wrongly chunked".into()),
        })?;
        let Ok(piece) = frame.into_data() else { continue };
        if Some(piece.len()) == declared {
            return Ok(piece);
        }
        whole.reserve(declared.unwrap_or(0).saturating_sub(whole.len()));
        whole.extend_from_slice(&piece);
    }
    Ok(whole.into())
}
