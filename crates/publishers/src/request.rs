//! Who asks for a change, and how it can be refused.

use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::{Change, Operation, TokenHash};

/// It holds all that its outcome depends on, so every intake plans it alike.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangeRequest {
    /// Random, and the same in every retry.
    pub number: u64,
    /// Without one, anything is allowed and nothing goes on record. That is for a file that no network has yet.
    pub author: Option<Author>,
    /// They take effect together or not at all.
    pub operations: Vec<Operation>,
    /// Its number is saved even if the table needs no change, since a repeat could otherwise undo a later one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_remembered: bool,
}

impl ChangeRequest {
    /// Whether it needs no version, if this is what it comes to.
    pub(crate) fn is_needless(&self, change: &Change) -> bool {
        change.is_empty() && !self.is_remembered
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Author {
    pub credential: Credential,
    pub from: Option<IpAddr>,
    /// Since 1970, by the wall clock of the intake that took the request.
    pub at_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Credential {
    /// An operator's or a publisher's. Its rights are read from the very version that the change follows.
    Token(TokenHash),
    /// A command on the machine of that city's intake.
    Local(String),
    /// The publishers file of that city's intake.
    File(String),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Objection {
    Forbidden,
    NotFound,
    Conflict,
    /// An [`Operation::Expect`] does not hold.
    Unexpected,
    Limit,
}

/// Any other error of planning means that the request is malformed.
#[derive(Debug)]
pub struct Denial(pub Objection, String);

impl Objection {
    pub fn unless<Text: Into<String>>(self, holds: bool, text: impl FnOnce() -> Text) -> Result<(), Denial> {
        if holds { Ok(()) } else { Err(self.because(text())) }
    }

    pub fn because(self, text: impl Into<String>) -> Denial {
        Denial(self, text.into())
    }
}

impl fmt::Display for Denial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.1)
    }
}

impl std::error::Error for Denial {}

pub(crate) fn taken(kind: &str, name: &str, owner: &str) -> Denial {
    Objection::Conflict.because(format!("the {kind} {name} already belongs to {owner}"))
}
