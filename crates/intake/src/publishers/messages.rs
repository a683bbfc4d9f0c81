//! What the commands and an intake's admin port say to each other, as JSON.

use larkspur_publishers::{Operation, Publishers, PublishersFile};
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
    /// With the text of a publishers file, against the version that it names.
    Push(String),
    /// Likewise whatever it names, if the table is still at that version.
    Replace {
        text: String,
        version: u64,
    },
}

impl Action {
    /// The newest change of origin among the publishers that this has routed, in making `table` out of `before`.
    /// A command that is repeated changes nothing, and so waits for the same servers.
    pub(crate) fn rerouted_at(&self, before: &Publishers, table: &Publishers) -> u64 {
        let Self::Apply(operations) = self else { return table.last_rerouted_at() };
        let routed = operations.iter().filter_map(|operation| match operation {
            Operation::Add(publisher) => Some(&publisher.id),
            Operation::Set { id, fields } if fields.hosts.is_some() || fields.origin.is_some() => Some(id),
            Operation::Remove { id } => Some(id),
            _ => None,
        });
        // A wildcard's owner can inherit a host, and with it a wait.
        let hosts = routed.clone().filter_map(|id| before.by_id(id)).flat_map(|publisher| &publisher.hosts);
        let heirs = hosts.filter_map(|host| table.by_host(host)).map(|site| &site.publisher.id);
        let present = routed.filter(|id| table.by_id(id).is_some());
        present.chain(heirs).map(|id| table.rerouted_at(id)).max().unwrap_or(0)
    }
}

/// Describes the command's own publishers file, which it would like to replace with the table.
#[derive(Serialize, Deserialize)]
pub struct FileState {
    pub fingerprint: u64,
    /// Its revision, if nobody has edited it since a command wrote it.
    pub unedited: Option<String>,
    /// It is the file that the intake watches.
    pub is_watched: bool,
}

impl FileState {
    pub fn new(file: &PublishersFile, is_watched: bool) -> Self {
        let unedited = file.revision.filter(|_| file.is_unedited()).map(|revision| revision.to_string());
        Self { fingerprint: file.fingerprint(), unedited, is_watched }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// A version that has the change.
    pub version: u64,
    /// That version as a file. `None` if the command has no file, or one with edits that the table has not taken.
    pub text: Option<String>,
    /// The change is not in force until the servers that are out of touch have had this version too. It may be zero.
    pub rerouted_at: u64,
}
