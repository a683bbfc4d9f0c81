//! Operators' tokens. They belong to no publisher, and only intakes hold them.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{Scope, Token};

pub(crate) const MAX_OPERATORS: usize = 1000;
pub const MAX_JOIN_S: u32 = 86_400;

/// After `ReadOnly`, each may do all that the one before it may. It is stored, so variants keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorRole {
    /// Gets keys for new edges, and can read nothing.
    Join,
    #[serde(alias = "read-only")]
    ReadOnly,
    /// Changes publishers and their tokens, and purges for any.
    Manager,
    Administrator,
}

impl OperatorRole {
    pub fn name(self) -> &'static str {
        match self {
            Self::Join => "join",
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
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(
            self.token.scope == Scope::default() && self.token.parent.is_none(),
            "an operator's token has a role, and no `kinds`, `prefixes` or `parent`"
        );
        ensure!(
            self.role != OperatorRole::Join || self.token.expires_at_ms.is_some(),
            "a join token must expire"
        );
        self.token.check()
    }
}
