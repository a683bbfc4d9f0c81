use serde::{Deserialize, Serialize};

/// What a node does for the push.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Joining,
    Leaf,
    /// Feeds other servers in its city.
    Relay,
    /// Takes frames from other cities.
    Feeder,
    Intake,
}
