use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use ipnet::IpNet;
use larkspur_keys::{Host, KeyError};
use larkspur_types::{LEAST_STALENESS_BOUND, STALENESS_BOUND};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Deserializer, Serialize};
use url::Url;

use crate::checksum::checksum_of;
use crate::{Token, TokenHash, TokenTerms};

const MAX_ID_BYTES: usize = 64;
pub const MAX_SERVE_STALE_S: u32 = 86_400;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publisher {
    pub id: String,
    /// In lower case and punycode, with no port. `*.name` is every name below that one.
    pub hosts: Vec<String>,
    /// A scheme, a host and perhaps a port.
    pub origin: Arc<Url>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<Token>,
    /// The sustained rate, if not the intake's default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub purges_per_s: Option<u32>,
    /// Source addresses that may send `PURGE` with no token.
    #[serde(default, deserialize_with = "networks", skip_serializing_if = "Vec::is_empty")]
    pub purge_from: Vec<IpNet>,
    /// Whether `purge_from` also holds for a `PURGE` that a reader sends to an edge, which a stolen edge could forge.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub purge_at_edges: bool,
    /// Its own staleness bound, if that is below everyone's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub staleness_bound_s: Option<u32>,
    /// Whether a purge on `www.name` or on `name` covers both.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub www_alias: bool,
    /// For how long it prefers an old page to an error. Never zero.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub serve_stale_s: Option<u32>,
}

impl Publisher {
    pub fn new(id: impl Into<String>, hosts: Vec<String>, origin: Url) -> Self {
        Self::sharing(id, hosts, Arc::new(origin))
    }

    pub(crate) fn sharing(id: impl Into<String>, hosts: Vec<String>, origin: Arc<Url>) -> Self {
        Self {
            id: id.into(),
            hosts,
            origin,
            tokens: Vec::new(),
            purges_per_s: None,
            purge_from: Vec::new(),
            purge_at_edges: false,
            staleness_bound_s: None,
            www_alias: false,
            serve_stale_s: None,
        }
    }

    /// It may have expired.
    pub fn token(&self, hash: &TokenHash) -> Option<&Token> {
        self.tokens.iter().find(|token| token.hash == *hash)
    }

    /// One of its tokens, within the limits of all that it was made from. A file may have narrowed those since.
    pub fn limited(&self, token: &Token) -> Token {
        let (mut limited, mut parent) =
            (token.clone(), token.parent.as_deref().and_then(TokenHash::parse_id));
        // A token comes after its maker.
        for maker in self.tokens.iter().rev() {
            let Some(id) = parent else { break };
            if maker.hash.id_bytes() != id {
                continue;
            }
            if !limited.is_within(maker) {
                let terms = TokenTerms {
                    scope: limited.scope.intersection(&maker.scope),
                    expires_at_ms: limited.expires_at_ms.into_iter().chain(maker.expires_at_ms).min(),
                    ..TokenTerms::clone(&limited)
                };
                limited = Token::new(token.hash, terms);
            }
            parent = maker.parent.as_deref().and_then(TokenHash::parse_id);
        }
        limited
    }

    /// Those that one of its tokens may list and revoke: itself and those that were made from it, or all if it is a main one.
    /// So no token revokes its maker, and none outlives it.
    pub fn tokens_under(&self, own: &Token) -> impl Iterator<Item = &Token> {
        self.families(|token| own.is_main() || token.hash == own.hash)
    }

    /// Takes out some tokens, and all that were made from them.
    pub(crate) fn take_tokens(&mut self, is_named: impl Fn(&Token) -> bool) -> Vec<TokenHash> {
        let taken = Vec::from_iter(self.families(is_named).map(|token| token.hash));
        let mut next = taken.iter().peekable();
        self.tokens.retain(|token| next.next_if_eq(&&token.hash).is_none());
        taken
    }

    /// Some tokens, and all that were made from them. A token comes after its maker.
    pub(crate) fn families(&self, is_named: impl Fn(&Token) -> bool) -> impl Iterator<Item = &Token> {
        let mut makers = FxHashSet::default();
        self.tokens.iter().filter(move |token| {
            let belongs = is_named(token) || token.parent.as_ref().is_some_and(|id| makers.contains(id));
            makers.extend(belongs.then(|| token.hash.id()));
            belongs
        })
    }

    pub fn without_tokens(&self) -> Self {
        Self { tokens: Vec::new(), ..self.clone() }
    }

    /// With its quotes. It stands for all but the tokens, which a publisher may change at any time.
    pub fn etag(&self) -> String {
        format!("\"{:016x}\"", checksum_of(serde_json::json!(self.without_tokens()).to_string().as_bytes()))
    }

    /// How long edges may serve its copies without a confirmation.
    pub fn staleness_bound(&self) -> Duration {
        self.staleness_bound_s.map_or(STALENESS_BOUND, |seconds| Duration::from_secs(seconds.into()))
    }

    /// Reads `192.0.2.0/24`, or a single address.
    pub fn parse_network(text: &str) -> Result<IpNet> {
        text.parse()
            .or_else(|_| text.parse::<IpAddr>().map(IpNet::from))
            .map_err(|_| anyhow!("{text:?} is neither an IP address nor a network such as 192.0.2.0/24"))
    }

    /// Whether it has only a web scheme, a host and perhaps a port.
    pub fn is_origin(url: &Url) -> bool {
        matches!(url.scheme(), "http" | "https")
            && (url.username(), url.password()) == ("", None)
            && (url.path(), url.query(), url.fragment()) == ("/", None, None)
    }

    /// Checks every field, and spells the hosts as lookups will.
    pub(crate) fn normalise(&mut self) -> Result<()> {
        self.normalise_terms()?;
        self.normalise_hosts()
    }

    /// The same for all but the hosts.
    pub(crate) fn normalise_terms(&mut self) -> Result<()> {
        let Self { id, origin, .. } = &*self;
        ensure!(
            (1..=MAX_ID_BYTES).contains(&id.len())
                && id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)),
            "the id {id:?} must be 1 to {MAX_ID_BYTES} letters, digits, '-', '_' or '.'"
        );
        // The origin is not quoted, since it may hold a password.
        ensure!(
            Self::is_origin(origin),
            "the origin of {id} must be like https://origin.example:8443, with no path, query or user"
        );
        // Nodes store its text, and the parser gives some names that it would not take.
        ensure!(
            origin.as_str().parse().is_ok_and(|read: Url| read == **origin),
            "the origin of {id} has a host name that is too long or is not valid"
        );
        ensure!(self.purges_per_s != Some(0), "`purges_per_s` of {id} must be above zero");
        ensure!(
            (LEAST_STALENESS_BOUND..=STALENESS_BOUND).contains(&self.staleness_bound()),
            "the staleness bound of {id} must be from {} to {} seconds",
            LEAST_STALENESS_BOUND.as_secs(),
            STALENESS_BOUND.as_secs()
        );
        ensure!(
            !self.purge_at_edges || !self.purge_from.is_empty(),
            "`purge_at_edges` of {id} needs a `purge_from`: give one, or turn it off"
        );
        ensure!(
            self.serve_stale_s <= Some(MAX_SERVE_STALE_S),
            "`serve_stale_s` of {id} must be at most {MAX_SERVE_STALE_S}"
        );
        for (index, token) in self.tokens.iter().enumerate() {
            token.check()?;
            let is_earlier = |id: &String| self.tokens[..index].iter().any(|it| it.hash.id() == *id);
            ensure!(
                token.parent.as_ref().is_none_or(is_earlier),
                "the `parent` of the token {} is no earlier token of {id}: take that token out too, or put its parent back",
                token.hash.id()
            );
        }
        if self.staleness_bound() == STALENESS_BOUND {
            self.staleness_bound_s = None;
        }
        self.serve_stale_s.take_if(|seconds| *seconds == 0);
        self.tokens.shrink_to_fit();
        Ok(())
    }

    fn normalise_hosts(&mut self) -> Result<()> {
        ensure!(!self.hosts.is_empty(), "{} needs at least one host", self.id);
        for host in &mut self.hosts {
            let parsed = Host::parse_pattern(&*host).map_err(|error| match error {
                KeyError::Wildcard => {
                    anyhow!("{host:?} is not a host name: write a wildcard as *.example.com")
                }
                error => anyhow!("{host:?} is not a host name: {error}"),
            })?;
            *host = parsed.as_str().to_owned();
        }
        self.hosts.shrink_to_fit();
        Ok(())
    }
}

fn networks<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    some_networks(deserializer).map(Option::unwrap_or_default)
}

pub(crate) fn some_networks<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Vec<IpNet>>, D::Error> {
    let parse = |text: &String| Publisher::parse_network(text).map_err(serde::de::Error::custom);
    Option::<Vec<String>>::deserialize(deserializer)?
        .map(|texts| texts.iter().map(parse).collect())
        .transpose()
}
