use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body as _, Incoming};
use tokio::time::timeout;

use crate::failure::Failure;
use crate::settings::MAX_BODY_BYTES;

/// A body up to this size needs no reservation, since the number of connections already bounds them.
pub const SMALL_BYTES: usize = 8 << 10;
const SKIP_TIMEOUT: Duration = Duration::from_millis(200);

/// A request's body, which is read only once the request has earned it.
pub struct Body {
    unread: Option<Incoming>,
    finished: bool,
    timeout: Duration,
    most_bytes: usize,
}

impl Body {
    pub fn new(incoming: Incoming, timeout: Duration) -> Self {
        let finished = incoming.is_end_stream();
        Self { unread: (!finished).then_some(incoming), finished, timeout, most_bytes: MAX_BODY_BYTES }
    }

    /// `None` if the body does not state its length.
    pub fn length(&self) -> Result<Option<usize>, Failure> {
        match self.unread.as_ref().map_or(Some(0), |incoming| incoming.size_hint().exact()) {
            Some(bytes) if bytes > self.most_bytes as u64 => Err(Failure::BodyTooLarge(self.most_bytes)),
            length => Ok(length.map(|bytes| bytes as usize)),
        }
    }

    /// Calls `reserve` once, with the most that the body can take, as soon as it is known not to be small.
    pub async fn read<T>(
        &mut self,
        reserve: impl Fn(usize) -> Result<T, Failure>,
    ) -> Result<(Bytes, Option<T>), Failure> {
        let declared = self.length()?;
        let mut memory = declared.filter(|&bytes| bytes > SMALL_BYTES).map(&reserve).transpose()?;
        let Some(incoming) = self.unread.take() else { return Ok((Bytes::new(), memory)) };
        let make_room = |bytes| {
            if bytes > SMALL_BYTES && memory.is_none() {
                memory = Some(reserve(MAX_BODY_BYTES)?);
            }
            Ok(())
        };
        let gathered = timeout(self.timeout, gather(incoming, self.most_bytes, declared, make_room)).await;
        let bytes = gathered.map_err(|_| Failure::SlowBody(self.timeout))??;
        self.finished = true;
        Ok((bytes, memory))
    }

    /// For an upload with limits of its own.
    pub async fn read_large(&mut self, most_bytes: usize, patience: Duration) -> Result<Bytes, Failure> {
        (self.most_bytes, self.timeout) = (most_bytes, patience);
        Ok(self.read(|_| Ok(())).await?.0)
    }

    /// Discards a body that nobody read. Returns whether the connection can take another request, as after a small one.
    pub async fn skip(&mut self) -> bool {
        self.timeout = SKIP_TIMEOUT;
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
    mut make_room: impl FnMut(usize) -> Result<(), Failure>,
) -> Result<Bytes, Failure> {
    let mut limited = Limited::new(incoming, most_bytes);
    let mut whole = Vec::new();
    while let Some(frame) = limited.frame().await {
        let frame = frame.map_err(|error| match error.is::<LengthLimitError>() {
            true => Failure::BodyTooLarge(most_bytes),
            false => Failure::BadRequest("the body is cut short or wrongly chunked".into()),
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
