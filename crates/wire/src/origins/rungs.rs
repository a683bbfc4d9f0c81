//! A *grace* is how long a publisher lets purged copies be served stale. Intakes tell each other how far graces of a
//! few fixed lengths, the *rungs*, are over. Any other length goes by the next longer rung.

use larkspur_types::position::Progress;
use serde::{Deserialize, Serialize};

pub const RUNGS_S: [u32; 5] = [15, 60, 300, 3600, 86_400];

pub type Rungs = [Progress; RUNGS_S.len()];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GraceReport {
    /// By the sender alone.
    pub released: Rungs,
    pub outwaited: Rungs,
}
