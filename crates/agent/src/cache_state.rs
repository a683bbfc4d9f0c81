//! What an agent knows of the cache beside it.

pub const NEVER_SEEN: &str = "no cache with the module has been seen here, so one may be running without it";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum CacheState {
    Guarded,
    Down,
    /// With the reason.
    Unguarded(String),
    /// It counts as unguarded while the agent runs.
    #[default]
    NeverSeen,
}
