//! What the commands and an intake's admin port say to each other, as JSON.

use larkspur_publishers::{Operation, Update};
use serde::{Deserialize, Serialize};

pub const CHALLENGE_PATH: &str = "/publishers/challenge";
pub const READ_PATH: &str = "/publishers/read";
pub const CHANGE_PATH: &str = "/publishers/change";

#[derive(Serialize, Deserialize)]
pub struct Challenge {
    pub challenge: String,
    pub standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Ready,
    #[serde(alias = "new")]
    Unavailable,
}

#[derive(Serialize, Deserialize)]
pub struct ChangeRequest {
    /// The same in every retry.
    pub request: u64,
    pub action: Action,
    pub file: Option<FileState>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Apply(Vec<Operation>),
    /// With the text of a publishers file, if the table is still at that version.
    Replace {
        text: String,
        version: u64,
    },
}

impl Action {
    /// Those whose hosts or origin it sets. `None` stands for all.
    pub(crate) fn publishers_set(&self) -> Option<Vec<String>> {
        let Self::Apply(operations) = self else { return None };
        let id = |operation: &Operation| match operation {
            Operation::Add(publisher) => Some(publisher.id.clone()),
            Operation::Set { id, fields } if fields.hosts.is_some() || fields.origin.is_some() => {
                Some(id.clone())
            }
            _ => None,
        };
        Some(operations.iter().filter_map(id).collect())
    }
}

/// Describes the command's own copy of the publishers file.
#[derive(Serialize, Deserialize)]
pub struct FileState {
    pub digest: u64,
    pub revision: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// A version that has the change.
    pub version: u64,
    pub table_id: u64,
    /// What brings the command's file to that version. `None` if the file has edits that the table lacks.
    pub file_updates: Option<Vec<Update>>,
    pub revoked_edges: Vec<String>,
    /// The lines of that version's file that are no publisher's.
    pub preamble: Option<String>,
    /// It gives a host another origin, so it is not in force until the edges that are out of touch have it too.
    #[serde(default)]
    pub reroutes: bool,
}
