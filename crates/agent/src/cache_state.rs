//! What an agent knows of the cache beside it.

pub const NEVER_SEEN: &str = "no cache with the module has been seen here, so one may be running without it";
pub const OUTDATED: &str =
    "the cache has the module of 0.2.0, so it revalidates every read until it is restarted";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum CacheState {
    Guarded,
    Down,
    /// It serves nothing unchecked, and so counts as down.
    Outdated,
    /// With the reason.
    Unguarded(String),
    /// It counts as unguarded while the agent runs.
    #[default]
    NeverSeen,
}
