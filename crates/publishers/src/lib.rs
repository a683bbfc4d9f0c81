//! The table of publishers: who owns each host, and who may purge it. It has no clock, threads or IO.
//!
//! An intake turns [`Operation`]s into a [`Change`] against the version that it holds. The network
//! orders changes, and every node applies them. An edge is given only their public part.
//!
//! ```
//! use larkspur_publishers::{Operation, Publisher, Publishers};
//!
//! let (mut intake, mut edge) = (Publishers::default(), Publishers::default());
//! let mut news = Publisher::new("news", vec!["news.example".into()], "https://origin.example".parse()?);
//! news.tokens.push(larkspur_publishers::Token::of(b"token"));
//! let change = intake.plan(7, &[Operation::Add(news)])?.encode();
//!
//! intake.apply(1, &change.public, &change.secret)?;
//! edge.apply(1, &change.public, &[])?;
//! assert_eq!(edge.route("news.example").unwrap().id, "news");
//! assert!(intake.by_token(b"token").is_some() && edge.by_token(b"token").is_none());
//! # anyhow::Ok(())
//! ```

mod adoption;
mod ancestry;
mod approval;
mod audit;
mod change;
mod checksum;
mod deeds;
mod draft;
mod encoding;
mod entry;
mod families;
mod file;
mod former;
mod former_terms;
mod graces;
mod grid;
mod host_edit;
mod import;
mod integrity;
mod items;
mod legacy;
mod limits;
mod offer;
mod operators;
mod ownerships;
mod packed;
mod packing;
mod parts;
mod plan;
mod provenance;
mod publisher;
mod record;
mod repack;
mod request;
mod reroutes;
mod revision;
mod revoked_edges;
mod route;
mod routing;
mod scope;
mod shards;
mod snapshot;
mod sources;
mod step;
mod table;
mod token;

pub use audit::{AuditAction, AuditEntry, AuthorKind, MAX_AUDIT_BYTES};
pub use change::{Change, Fields, Operation, Update};
pub use encoding::Encoded;
pub use entry::{PublisherEntry, Site};
pub use file::PublishersFile;
pub use former::FormerGrace;
pub use former_terms::FormerTerms;
pub use integrity::FileIntegrity;
pub use limits::{MAX_HOSTS, MAX_TABLE_BYTES};
pub use operators::{MAX_JOIN_S, OperatorRole, OperatorToken};
pub use publisher::{MAX_SERVE_STALE_S, Publisher};
pub use request::{Author, ChangeRequest, Credential, Denial, Objection};
pub use revision::FileRevision;
pub use revoked_edges::{RevokedEdges, check_edge_name};
pub use route::HostRoute;
pub use scope::{Scope, ScopeKind, ScopePrefix};
pub use table::Publishers;
pub use token::{Token, TokenHash, TokenTerms};
