//! Operators' tokens. They belong to no publisher, and only intakes hold them.

use anyhow::{Result, ensure};
use larkspur_types::autoscaler_of;
use serde::{Deserialize, Serialize};

use crate::{Scope, Token};

pub(crate) const MAX_OPERATORS: usize = 1000;
pub const MAX_JOIN_S: u32 = 86_400;

/// They rank by their numbers, and after `ReadOnly` each may do all that the one before it may. It is stored, so
/// variants keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorRole {
    /// Gets keys for new edges, and can read nothing.
    Join = 0,
    #[serde(alias = "read-only")]
    ReadOnly = 2,
    /// Changes publishers and their tokens, and purges for any.
    Manager = 3,
    Administrator = 4,
    /// Makes join tokens, and lists, drains and retires the servers that have joined with them.
    Autoscaler = 1,
}

impl OperatorRole {
    pub fn name(self) -> &'static str {
        match self {
            Self::Join => "join",
            Self::Autoscaler => "autoscaler",
            Self::ReadOnly => "read_only",
            Self::Manager => "manager",
            Self::Administrator => "administrator",
        }
    }

    /// The refusal of any lesser token.
    pub fn is_needed(self) -> String {
        format!("this takes an operator's token with at least the role {}", self.name())
    }
}

/// As a line of the file has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorToken {
    #[serde(rename = "operator_token")]
    pub token: Token,
    pub role: OperatorRole,
}

impl OperatorToken {
    /// The ID of the autoscaler's token, if it is that or a join token which that has made.
    pub fn autoscaler(&self) -> Option<String> {
        if self.role == OperatorRole::Autoscaler {
            Some(self.token.hash.id())
        } else {
            self.token.parent.clone()
        }
    }

    /// Whether it may drain and retire that server.
    pub fn manages(&self, server: &str) -> bool {
        let is_own = || autoscaler_of(server).is_some_and(|id| id == self.token.hash.id());
        self.role == OperatorRole::Administrator || self.role == OperatorRole::Autoscaler && is_own()
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(
            self.token.scope == Scope::default()
                && (self.token.parent.is_none() || self.role == OperatorRole::Join),
            "an operator's token has a role, and no `kinds` or `prefixes`. Only a join token has a `parent`"
        );
        ensure!(
            self.role != OperatorRole::Join || self.token.expires_at_ms.is_some(),
            "a join token must expire"
        );
        self.token.check()
    }
}
