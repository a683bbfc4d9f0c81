//! A *grace* is how long a publisher lets purged copies be served stale. Intakes tell each other how far graces of a
//! few fixed lengths, the *buckets*, are over. Any other length goes by the next longer bucket.

use larkspur_types::position::Progress;
use serde::{Deserialize, Serialize};

pub const BUCKETS_S: [u32; 5] = [15, 60, 300, 3600, 86_400];

pub type Buckets = [Progress; BUCKETS_S.len()];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GraceReport {
    /// By the sender alone.
    pub released: Buckets,
    pub outwaited: Buckets,
}
