//! Intakes tell each other how far graces of a few lengths are over. Any other goes by the next longer.

use serde::{Deserialize, Serialize};

use crate::position::Progress;

pub(crate) const RUNGS_S: [u32; 5] = [15, 60, 300, 3600, 86_400];

pub(crate) type Rungs = [Progress; RUNGS_S.len()];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GraceReport {
    /// By the sender alone.
    pub released: Rungs,
    pub outwaited: Rungs,
}
