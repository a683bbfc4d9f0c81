/// Why an origin gave no reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OriginFailure {
    Unreachable,
    BadReply,
    Timeout,
    /// The edge has no room for another request.
    Overloaded,
    /// The throttle gave the request no turn.
    HeldBack,
    /// The reader has given up. Its request goes on, for the cache.
    Silent,
    /// Its readers have all left, as have those of too many others.
    Abandoned,
    /// The request was not sent, since the edge no longer knows that this is the host's origin.
    Outdated,
}
