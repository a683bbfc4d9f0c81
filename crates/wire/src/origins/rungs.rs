//! Intakes tell each other how far graces of a few lengths are over. Any other goes by the next longer.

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
