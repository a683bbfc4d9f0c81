//! What an agent knows of the cache beside it.

pub const NEVER_SEEN: &str = "no cache with the module has opened the gate yet (if one runs, its /readyz says whether it lacks permission)";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum CacheState {
    Guarded,
    Down,
    /// The cache runs without consulting the gate, for this reason.
    Unguarded(String),
    /// No cache has attended yet, which counts as down.
    #[default]
    NeverSeen,
}
