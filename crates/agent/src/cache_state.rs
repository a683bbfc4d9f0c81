//! What an agent knows of the cache beside it.

pub const NEVER_SEEN: &str = "no cache with the module has been seen here yet";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum CacheState {
    Guarded,
    Down,
    /// With the reason.
    Unguarded(String),
    /// It counts as down.
    #[default]
    NeverSeen,
}
