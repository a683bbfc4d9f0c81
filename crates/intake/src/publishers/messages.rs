//! What the commands and the operators' API say to each other. `openapi.json` describes it for other clients.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::ensure;
use larkspur_publishers::{
    MAX_JOIN_S, Operation, OperatorRole, OperatorToken, Publisher, PublishersFile, Scope, ScopeKind,
    ScopePrefix, Token, TokenTerms,
};
use larkspur_service::{EdgeSecrets, IntakeEntry, new_token};
use serde::{Deserialize, Serialize};

/// In an intake's data folder. It holds a token for commands on that machine.
pub const LOCAL_TOKEN_FILE: &str = "local-token";
/// The `code` of a 503 after which the change may still take effect.
pub const IN_DOUBT: &str = "in_doubt";
/// The `code` of a 403 for a publisher that has chosen a token itself, instead of having the intake draw one.
pub const CHOSEN_TOKEN: &str = "chosen_token";
/// The code of a refusal that an administrator can overrule.
pub const NEEDS_FORCE: &str = "needs_force";
pub const MAX_TIMEOUT_S: u32 = 7200;
const MAX_EXPIRES_IN_S: u32 = 10 * 366 * 86_400;
const USUAL_JOIN_S: u32 = 3600;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operations {
    pub operations: Vec<Operation>,
}

#[derive(Serialize, Deserialize)]
pub struct Changed {
    /// A version that has the change.
    pub version: u64,
    /// What it waits for, unless it is in force.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    pub label: Option<String>,
    pub expires_in_s: Option<u32>,
    pub kinds: Option<BTreeSet<ScopeKind>>,
    pub prefixes: Option<Vec<ScopePrefix>>,
    /// Of an operator's token.
    pub role: Option<OperatorRole>,
}

impl NewToken {
    /// The token itself, and what the table keeps of it.
    pub fn make(self, now_ms: u64) -> anyhow::Result<(String, Token)> {
        let Self { label, expires_in_s, kinds, prefixes, role } = self;
        let (expires_in_s, most) = match role {
            Some(OperatorRole::Join) => (expires_in_s.or(Some(USUAL_JOIN_S)), MAX_JOIN_S),
            _ => (expires_in_s, MAX_EXPIRES_IN_S),
        };
        ensure!(
            expires_in_s.is_none_or(|seconds| (1..=most).contains(&seconds)),
            "`expires_in_s` must be from 1 to {most}, or be left out"
        );
        let ((text, hash), expires_at_ms) =
            (new_token(), expires_in_s.map(|it| now_ms + 1000 * u64::from(it)));
        Ok((
            text,
            Token::new(
                hash,
                TokenTerms { label, expires_at_ms, scope: Scope { kinds, prefixes }, parent: None },
            ),
        ))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// By name or address.
    #[serde(default)]
    pub servers: Vec<String>,
    #[serde(default)]
    pub unlisted: bool,
    /// Also those that could serve old pages when they start again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
}

/// Part of the reply to a [`NewToken`].
#[derive(Deserialize)]
pub struct MadeToken {
    pub token: String,
    #[serde(flatten)]
    pub changed: Changed,
}

#[derive(Serialize, Deserialize)]
pub struct ShownPublisher {
    /// Without its tokens.
    #[serde(flatten)]
    pub publisher: Publisher,
    pub token_count: usize,
}

impl From<&Publisher> for ShownPublisher {
    fn from(publisher: &Publisher) -> Self {
        Self { publisher: publisher.without_tokens(), token_count: publisher.tokens.len() }
    }
}

/// All but its hash.
#[derive(Serialize, Deserialize)]
pub struct ShownToken {
    pub id: String,
    pub publisher: Option<String>,
    pub role: Option<OperatorRole>,
    pub label: Option<String>,
    pub expires_at_ms: Option<u64>,
    #[serde(flatten)]
    pub scope: Scope,
    pub parent: Option<String>,
}

impl ShownToken {
    pub fn new(token: &Token, publisher: Option<&str>, role: Option<OperatorRole>) -> Self {
        let TokenTerms { label, expires_at_ms, mut scope, parent } = (**token).clone();
        scope.kinds = publisher.map(|_| scope.effective_kinds().collect());
        Self {
            id: token.hash.id(),
            publisher: publisher.map(String::from),
            role,
            label,
            expires_at_ms,
            scope,
            parent,
        }
    }

    pub fn all_of(publisher: &Publisher) -> impl Iterator<Item = Self> {
        publisher.tokens.iter().map(|token| Self::new(token, Some(&publisher.id), None))
    }
}

impl From<&OperatorToken> for ShownToken {
    fn from(operator: &OperatorToken) -> Self {
        Self::new(&operator.token, None, Some(operator.role))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewServer {
    /// The start of its name.
    pub prefix: String,
}

#[derive(Serialize, Deserialize)]
pub struct JoinedServer {
    pub secrets: EdgeSecrets,
    pub intakes: Vec<IntakeEntry>,
    /// Where the request came from.
    pub seen_at: IpAddr,
}

/// A page of any list. A reply names its items for what they are.
#[derive(Deserialize)]
pub struct ListPage<T> {
    #[serde(alias = "publishers", alias = "tokens", alias = "entries", alias = "intakes")]
    pub items: Vec<T>,
    pub next: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    pub limit: Option<usize>,
    pub cursor: Option<String>,
    pub publisher: Option<String>,
}

/// For reading the table as a file.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FileQuery {
    /// Any version from this one on will do, which can save a round trip to a majority.
    pub version: Option<u64>,
    /// The fingerprint of a file that the reply will replace. It is refused if edits would be lost by that.
    pub replaces: Option<u64>,
    /// That file's revision, if nobody has edited it since a command wrote it.
    pub unedited: Option<String>,
    /// The reply will be written over the file that the intake watches.
    pub watched: bool,
}

impl FileQuery {
    pub fn replacing(self, file: &PublishersFile) -> Self {
        let unedited = file.revision.filter(|_| file.is_unedited()).map(|revision| revision.to_string());
        Self { replaces: Some(file.fingerprint()), unedited, ..self }
    }
}
