//! What stored changes and snapshots are made of.
//!
//! To add to the format, append a variant to one of the enums below, and write it only where it differs from the
//! default. Stored bytes and digests then stay as they are. A node that meets a variant which it does not know refuses
//! the table, and so never goes by a token or a publisher whose terms it has read only in part.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use ipnet::IpNet;
use larkspur_credentials::ServerId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::ancestry::{Carryover, TableAncestry};
use crate::audit::AuditLog;
use crate::change::Descent;
use crate::checksum::{append, checksum_of};
use crate::former::{FormerHost, FormerPublisher};
use crate::{
    AuditEntry, FormerGrace, OperatorRole, OperatorToken, Publisher, Scope, ScopeKind, ScopePrefix, Token,
    TokenHash, TokenTerms,
};

/// The most that a version takes, with its tag.
const VERSION_BYTES: usize = 11;
/// What a host takes once it is given up, beyond its name and its owner's ID.
const FORMER_HOST_BYTES: usize = 15;
/// An origin that many publishers share comes again within this many others. Looking among all would cost more
/// than it saves.
pub const RECENT_ORIGINS: usize = 4096;
/// No name under `.invalid` ever resolves.
const UNREADABLE_ORIGIN: &str = "http://unreadable.invalid/";

/// The versions in a publisher's [`crate::PublisherEntry`], and its hosts' generations.
#[derive(Serialize, Deserialize)]
pub struct EntryVersions {
    pub generations: Vec<u64>,
    pub since: u64,
    pub bound_since: u64,
}

#[derive(Serialize, Deserialize)]
pub enum PublicItem<'a> {
    Publisher {
        id: &'a str,
        hosts: Cow<'a, [String]>,
        #[serde(borrow)]
        origin: Cow<'a, str>,
        fields: Vec<PublicField>,
    },
    Removed(&'a str),
    RevokedEdge(&'a str),
    Drain(larkspur_types::Drain),
    // In snapshots.
    UnlistedHost {
        name: &'a str,
        version: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub enum PublicField {
    /// In snapshots.
    Dates(EntryVersions),
    StalenessBoundS(u32),
    ServeStaleS(u32),
}

#[derive(Serialize, Deserialize)]
pub enum SecretItem<'a> {
    Publisher(Vec<SecretField<'a>>),
    RevokedToken([u8; 32]),
    FormerPublisher(Cow<'a, FormerPublisher>),
    FormerHost(Cow<'a, FormerHost>),
    Descent(Descent),
    // In changes.
    Request(u64),
    File(u64),
    Approval,
    Rerouted(&'a str),
    // In snapshots.
    Table {
        id: u64,
        changed_at: u64,
        is_edited: bool,
    },
    MadeRequest {
        request: u64,
        version: u64,
    },
    LastFile {
        fingerprint: u64,
        version: u64,
    },
    LostAfter(u64),
    ReroutedAt(&'a str, u64),
    /// Also in a restore's change.
    FormerGraces(&'a str, Cow<'a, [FormerGrace]>),
    Audit(Arc<AuditLog>),
    // In changes.
    AuditEntry(Cow<'a, AuditEntry>),
    // In both.
    Operator([u8; 32], OperatorRole, Vec<TokenField>),
    FormerOriginLeaseS(u32),
    // In changes.
    Carryover(Cow<'a, Carryover>),
    // In snapshots.
    Ancestry(TableAncestry),
    // In both.
    BackupServers(Arc<[ServerId]>),
}

#[derive(Serialize, Deserialize)]
pub enum SecretField<'a> {
    Token([u8; 32], Vec<TokenField>),
    PurgesPerS(u32),
    PurgeFrom(Cow<'a, [IpNet]>),
    PurgeAtEdges,
    WwwAlias,
}

/// Whatever narrows or describes a token goes here. A token with none may purge all that its publisher has.
#[derive(Serialize, Deserialize)]
pub enum TokenField {
    Label(String),
    ExpiresAtMs(u64),
    Kinds(BTreeSet<ScopeKind>),
    Prefixes(Vec<ScopePrefix>),
    Parent(String),
}

pub fn fields_of(terms: &TokenTerms) -> Vec<TokenField> {
    let TokenTerms { label, expires_at_ms, scope: Scope { kinds, prefixes }, parent } = terms.clone();
    let fields = [
        label.map(TokenField::Label),
        expires_at_ms.map(TokenField::ExpiresAtMs),
        kinds.map(TokenField::Kinds),
        prefixes.map(TokenField::Prefixes),
        parent.map(TokenField::Parent),
    ];
    fields.into_iter().flatten().collect()
}

pub fn token_from(hash: [u8; 32], fields: Vec<TokenField>) -> Token {
    let mut terms = TokenTerms::default();
    for field in fields {
        match field {
            TokenField::Label(label) => terms.label = Some(label),
            TokenField::ExpiresAtMs(at) => terms.expires_at_ms = Some(at),
            TokenField::Kinds(kinds) => terms.scope.kinds = Some(kinds),
            TokenField::Prefixes(prefixes) => terms.scope.prefixes = Some(prefixes),
            TokenField::Parent(id) => terms.parent = Some(id),
        }
    }
    Token::new(TokenHash(hash), terms)
}

pub fn public_of<'a>(publisher: &'a Publisher, dates: Option<EntryVersions>) -> PublicItem<'a> {
    let bound = publisher.staleness_bound_s.map(PublicField::StalenessBoundS);
    let stale = publisher.serve_stale_s.map(PublicField::ServeStaleS);
    let fields = dates.map(PublicField::Dates).into_iter().chain(bound).chain(stale).collect();
    let Publisher { id, hosts, origin, .. } = publisher;
    PublicItem::Publisher { id, hosts: hosts.into(), origin: origin.as_str().into(), fields }
}

pub fn secret_of(publisher: &Publisher) -> SecretItem<'_> {
    let Publisher { tokens, purges_per_s, purge_from, purge_at_edges, www_alias, .. } = publisher;
    let tokens = tokens.iter().map(|token| SecretField::Token(token.hash.0, fields_of(token)));
    let others = [
        purges_per_s.map(SecretField::PurgesPerS),
        (!purge_from.is_empty()).then(|| SecretField::PurgeFrom(purge_from.into())),
        purge_at_edges.then_some(SecretField::PurgeAtEdges),
        www_alias.then_some(SecretField::WwwAlias),
    ];
    SecretItem::Publisher(tokens.chain(others.into_iter().flatten()).collect())
}

pub fn operator_of(OperatorToken { token, role }: &OperatorToken) -> SecretItem<'_> {
    SecretItem::Operator(token.hash.0, *role, fields_of(token))
}

/// One publisher's share of [`crate::Publishers::digest`], and the most that it takes in a snapshot, now or once removed.
pub fn measure(publisher: &Publisher) -> (u64, usize) {
    let bytes = append(Vec::with_capacity(256), &(public_of(publisher, None), secret_of(publisher)));
    let for_hosts = publisher.hosts.len() * (FORMER_HOST_BYTES + publisher.id.len());
    (checksum_of(&bytes), bytes.len() + for_hosts + 3 * VERSION_BYTES)
}

/// Earlier releases could save an origin that cannot be read back. That must cost its publisher alone.
pub fn origin_from(text: &str) -> Url {
    text.parse().or_else(|_| UNREADABLE_ORIGIN.parse()).expect("the stand-in is a URL")
}

/// Lets publishers with the same origin share one copy of it.
#[derive(Default)]
pub struct OriginInterner(FxHashMap<Box<str>, Arc<Url>>);

impl OriginInterner {
    pub fn get(&mut self, text: &str) -> Arc<Url> {
        if self.0.len() == RECENT_ORIGINS {
            self.0.clear();
        }
        Arc::clone(self.0.entry(text.into()).or_insert_with(|| origin_from(text).into()))
    }
}

pub fn fill_in(publisher: &mut Publisher, fields: Vec<SecretField>) {
    for field in fields {
        match field {
            SecretField::Token(hash, fields) => publisher.tokens.push(token_from(hash, fields)),
            SecretField::PurgesPerS(rate) => publisher.purges_per_s = Some(rate),
            SecretField::PurgeFrom(networks) => publisher.purge_from = networks.into_owned(),
            SecretField::PurgeAtEdges => publisher.purge_at_edges = true,
            SecretField::WwwAlias => publisher.www_alias = true,
        }
    }
    publisher.tokens.shrink_to_fit();
}
