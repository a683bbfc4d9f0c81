//! What an agent knows of the cache beside it.

const NEVER_SEEN: &str = "no cache with the module has been seen here, so one may be running without it";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CacheState {
    Guarded,
    Down,
    /// With the reason.
    Unguarded(String),
}

impl Default for CacheState {
    fn default() -> Self {
        Self::Unguarded(NEVER_SEEN.into())
    }
}
