//! What an agent knows of the cache beside it.

use larkspur_protocol::Symptom;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum CacheState {
    Guarded,
    Down,
    /// The cache runs without consulting the gate, for this reason.
    Unguarded(String),
    /// Nobody vouches for a socket where a cache listened, and nothing is known to serve there.
    Suspect,
    /// No cache has attended yet.
    #[default]
    NeverSeen,
}

impl CacheState {
    pub fn symptom(&self) -> Option<Symptom> {
        match self {
            Self::Guarded => None,
            Self::Down => Some(Symptom::CacheDown),
            Self::Unguarded(_) => Some(Symptom::CacheUnguarded),
            Self::Suspect => Some(Symptom::CacheSuspect),
            Self::NeverSeen => Some(Symptom::CacheUnseen),
        }
    }
}
