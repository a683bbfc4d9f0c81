//! Every way in which a request can fail. Each API words it in its own JSON.

use std::time::Duration;

use http::StatusCode;
use larkspur_protocol::{MAX_REQUEST_PURGES, Refusal};

use crate::meaning::{MAX_READINGS, MAX_READINGS_BYTES, Unclear};

#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    #[error("{0}")]
    BadRequest(String),
    #[error("cannot purge the {kind} {key}: {cause}")]
    BadKey { kind: &'static str, key: String, cause: Unclear },
    #[error("the request has no token; send it as {header}")]
    NoToken { header: &'static str },
    #[error("the token is wrong or has been revoked")]
    WrongToken,
    #[error("the token has expired")]
    ExpiredToken,
    #[error("{0} is outside this token's scope")]
    OutOfScope(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(&'static str),
    #[error("this path takes only {allow}")]
    WrongMethod { allow: &'static str },
    #[error("the body did not arrive within the limit of {} s", .0.as_secs())]
    SlowBody(Duration),
    #[error("the body is larger than the limit of {0} bytes; split the request")]
    BodyTooLarge(usize),
    #[error("the request names more than the limit of {limit} keys; split it")]
    TooManyKeys { limit: usize },
    #[error(
        "with every way to read them, the keys are over the limit of {MAX_READINGS} readings or {MAX_READINGS_BYTES} \
         bytes; split the request"
    )]
    TooManyReadings,
    #[error(
        "with again_after_s, the limit of {MAX_REQUEST_PURGES} keys counts every reading and alias; split the request"
    )]
    TooManyToRepeat,
    #[error(
        "this publisher has used its share of the room for purges that wait to be sent again; put more keys in each request"
    )]
    TooManyRepeats,
    #[error("cannot read a body in that Content-Encoding; send it as it is, or in gzip")]
    UnknownEncoding,
    #[error("this publisher is over its limit, which is now {purges_per_s} purges a second")]
    OverRate { retry_after: Duration, purges_per_s: u32 },
    #[error("this publisher has too many large requests in progress")]
    TooManyUploads,
    #[error("this intake's links are full, and this publisher is among those that send it the most bytes")]
    TooManyBytes,
    #[error("this publisher has too many searches in progress")]
    TooManyQuestions,
    #[error("{0}; try another intake")]
    Unavailable(#[from] Refusal),
    #[error(
        "this intake may lack a revocation, and takes no token until the missing intakes or servers return or the network's operator runs `larkspur intakes give-up`"
    )]
    LacksTable,
    #[error(
        "the publishers are new, have been restored or may have lost a change, and no purge is taken until the network's operator runs `larkspur publisher approve`"
    )]
    AwaitingApproval,
    #[error("an intake that may have that purge's record did not answer; try again")]
    RecordOutOfReach,
    #[error("this intake is shutting down; try another")]
    ShuttingDown,
    #[error("this publisher's tokens changed while the request was in progress; send it again")]
    PublisherChanged,
    /// With its status and its code.
    #[error("{2}")]
    Other(StatusCode, &'static str, String),
}

impl ApiError {
    /// The protocol thread has no room for a question.
    pub const BUSY: Self = Self::Unavailable(Refusal::Overloaded);
    pub const NO_SUCH_PURGE: Self = Self::NotFound("this publisher has no such purge");

    pub fn clocks_disagree() -> Self {
        let message = "the wall clocks of the intakes in touch disagree on when this token expires; try again, or have \
                       the network's operator set them right";
        Self::Other(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message.into())
    }

    pub fn status(&self) -> StatusCode {
        self.class().0
    }

    /// A stable name, for programs and metrics.
    pub fn code(&self) -> &'static str {
        self.class().1
    }

    fn class(&self) -> (StatusCode, &'static str) {
        match self {
            Self::Other(status, code, _) => (*status, code),
            Self::BadRequest(_) => (StatusCode::BAD_REQUEST, "bad_request"),
            Self::BadKey { .. } => (StatusCode::BAD_REQUEST, "bad_key"),
            Self::NoToken { .. } | Self::WrongToken | Self::ExpiredToken => {
                (StatusCode::UNAUTHORIZED, "unauthorized")
            }
            Self::Forbidden(_) | Self::OutOfScope(_) => (StatusCode::FORBIDDEN, "forbidden"),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, "not_found"),
            Self::WrongMethod { .. } => (StatusCode::METHOD_NOT_ALLOWED, "wrong_method"),
            Self::SlowBody(_) => (StatusCode::REQUEST_TIMEOUT, "timeout"),
            Self::BodyTooLarge(_)
            | Self::TooManyKeys { .. }
            | Self::TooManyReadings
            | Self::TooManyToRepeat => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Self::UnknownEncoding => (StatusCode::UNSUPPORTED_MEDIA_TYPE, "bad_request"),
            Self::OverRate { .. }
            | Self::TooManyRepeats
            | Self::TooManyUploads
            | Self::TooManyBytes
            | Self::TooManyQuestions => (StatusCode::TOO_MANY_REQUESTS, "rate_limited"),
            Self::Unavailable(_)
            | Self::LacksTable
            | Self::AwaitingApproval
            | Self::RecordOutOfReach
            | Self::ShuttingDown
            | Self::PublisherChanged => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        }
    }

    /// Rounded up, so that a client which obeys it is not early.
    pub fn retry_after_s(&self) -> Option<u64> {
        match self {
            Self::OverRate { retry_after, .. } => Some(retry_after.as_secs_f64().ceil() as u64),
            _ => matches!(self.status().as_u16(), 429 | 503).then_some(1),
        }
    }
}

/// A user's text in quotes, with control characters escaped, and short enough for a message.
pub fn quote(text: impl AsRef<[u8]>) -> String {
    const SHOWN_BYTES: usize = 200;
    let text = text.as_ref();
    let shown = String::from_utf8_lossy(&text[..text.len().min(SHOWN_BYTES)]);
    format!("{shown:?}{}", if text.len() > SHOWN_BYTES { "..." } else { "" })
}
