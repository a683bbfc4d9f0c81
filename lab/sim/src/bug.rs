//! Deliberate bugs, which show that the checks can fail. Each is planted in the simulated host round the
//! production code, and has the effect that the same mistake in the product would have.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// An intake reports each batch as synced, but syncs it only when it writes the next.
    AcknowledgeBeforeSync,
    /// Frames are told apart by sequence number alone, so those of a restarted intake look like duplicates.
    ReuseFrameNumbers,
    /// A server counts a confirmation's age from when it arrived.
    TrustDelayedConfirmation,
    /// A cache dates a copy by the origin's reply, and so keeps one that a purge overtook on its way.
    IgnoreFetchInFlight,
    /// A cache believes a clock that dates each late purge 5 s early, and keeps what it fetched in that time.
    DatePurgesEarly,
    /// A server puts only `drop_by` of each late purge 500 ms early, so a hard purge acts as a soft one for that time.
    DropBodiesEarly,
    /// A cache is emptied when it is confirmed again after a lapse.
    FlushOnHeal,
    /// A cache never trusts its confirmations.
    AlwaysRevalidate,
    /// An agent's bookmark runs ahead of the purges that its cache has.
    BookmarkAhead,
    /// An agent has no bookmark when it restarts.
    ForgetBookmark,
    /// A server goes on asking origins after its lease for that has run out.
    OutstayOriginLease,
}
