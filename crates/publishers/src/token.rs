//! What the table keeps of a token: its hash, and the terms on which it was given.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use aws_lc_rs::digest;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use crate::{Scope, ScopeKind, ScopePrefix};

const TOKEN_ID_BYTES: usize = 6;
const MAX_LABEL_BYTES: usize = 200;

pub(crate) type TokenId = [u8; TOKEN_ID_BYTES];

/// In a file it is its hash alone, or an object if it has terms.
#[derive(Clone, Debug, PartialEq)]
pub struct Token {
    pub hash: TokenHash,
    /// Most have none, and a table holds millions.
    terms: Option<Arc<TokenTerms>>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TokenTerms {
    pub label: Option<String>,
    /// Since 1970, by the wall clock of the intake that is shown the token.
    pub expires_at_ms: Option<u64>,
    pub scope: Scope,
    /// The ID of the publisher's token that made it. It is revoked with that one.
    pub parent: Option<String>,
}

impl Token {
    pub fn new(hash: TokenHash, terms: TokenTerms) -> Self {
        Self { hash, terms: (terms != TokenTerms::default()).then(|| Arc::new(terms)) }
    }

    /// One with no terms.
    pub fn of(token: &[u8]) -> Self {
        TokenHash::of(token).into()
    }
}

impl From<TokenHash> for Token {
    fn from(hash: TokenHash) -> Self {
        Self { hash, terms: None }
    }
}

impl Deref for Token {
    type Target = TokenTerms;

    fn deref(&self) -> &TokenTerms {
        static NONE: LazyLock<TokenTerms> = LazyLock::new(TokenTerms::default);
        self.terms.as_deref().unwrap_or(&NONE)
    }
}

impl TokenTerms {
    pub fn is_expired(&self, now_ms: u64) -> bool {
        self.expires_at_ms.is_some_and(|at| at <= now_ms)
    }

    /// Whether an operator made it, with no scope and no expiry.
    pub fn is_main(&self) -> bool {
        self.parent.is_none() && Self::default().is_within(self)
    }

    /// Whether it is neither wider nor longer-lived than `wider`.
    pub fn is_within(&self, wider: &Self) -> bool {
        self.scope.is_within(&wider.scope) && wider.expires_at_ms.is_none_or(|at| self.is_expired(at))
    }

    /// What these terms leave open is as their maker has it.
    pub fn made_by(&self, maker: &Token) -> Self {
        let prefixes = self.scope.prefixes.clone().or(maker.scope.prefixes.clone());
        let mut scope = Scope { kinds: self.scope.kinds.clone(), prefixes };
        if let (None, Some(kinds)) = (&scope.kinds, &maker.scope.kinds) {
            scope.kinds = Some(match self.scope.prefixes {
                Some(_) => scope.effective_kinds().filter(|kind| kinds.contains(kind)).collect(),
                None => kinds.clone(),
            });
        }
        let expires_at_ms = self.expires_at_ms.or(maker.expires_at_ms);
        Self { label: self.label.clone(), expires_at_ms, scope, parent: Some(maker.hash.id()) }
    }

    pub fn check(&self) -> Result<()> {
        let label = self.label.as_deref().unwrap_or_default();
        ensure!(
            label.len() <= MAX_LABEL_BYTES && !label.contains(char::is_control),
            "a token's `label` may have up to {MAX_LABEL_BYTES} bytes, and no control character"
        );
        self.scope.check()
    }
}

/// A token with terms, as a file has it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenObject {
    hash: TokenHash,
    #[serde(skip_serializing_if = "Option::is_none")]
    label: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    kinds: Option<BTreeSet<ScopeKind>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prefixes: Option<Vec<ScopePrefix>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    parent: Option<String>,
}

impl Serialize for Token {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(terms) = self.terms.as_deref().cloned() else { return self.hash.serialize(serializer) };
        let TokenTerms { label, expires_at_ms, scope: Scope { kinds, prefixes }, parent } = terms;
        TokenObject { hash: self.hash, label, expires_at_ms, kinds, prefixes, parent }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Token {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = Value::deserialize(deserializer)?;
        if !value.is_object() {
            return TokenHash::deserialize(value).map(Self::from).map_err(D::Error::custom);
        }
        let TokenObject { hash, label, expires_at_ms, kinds, prefixes, parent } =
            TokenObject::deserialize(value).map_err(D::Error::custom)?;
        Ok(Self::new(hash, TokenTerms { label, expires_at_ms, scope: Scope { kinds, prefixes }, parent }))
    }
}

/// The SHA-256 of a token. Tokens are 256 random bits, so a slow hash would add nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenHash(
    #[serde(serialize_with = "hex::serialize", deserialize_with = "digest")] pub(crate) [u8; 32],
);

/// Of its ID alone, so that an index finds it by that.
impl Hash for TokenHash {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id_bytes().hash(state);
    }
}

impl TokenHash {
    pub(crate) fn least_with(id: TokenId) -> Self {
        Self(std::array::from_fn(|index| id.get(index).copied().unwrap_or(0)))
    }

    pub fn of(token: &[u8]) -> Self {
        Self(digest::digest(&digest::SHA256, token).as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// A short public name, by which an operator lists and revokes the token.
    pub fn id(&self) -> String {
        hex::encode(self.id_bytes())
    }

    pub fn id_bytes(&self) -> TokenId {
        std::array::from_fn(|index| self.0[index])
    }

    /// The first bytes of the hash that an ID names.
    pub fn parse_id(text: &str) -> Option<TokenId> {
        hex::FromHex::from_hex(text).ok()
    }
}

fn digest<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
    let advice = "`tokens` holds SHA-256 hashes, not tokens: make one with `larkspur token add`";
    hex::deserialize(deserializer).map_err(|_: D::Error| D::Error::custom(advice))
}
