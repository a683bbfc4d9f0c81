//! What an operator asks for, and the step from one version of the table to the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use ipnet::IpNet;
use larkspur_credentials::ServerId;
use larkspur_types::{Drain, DrainKind};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::{Map, Value};
use url::Url;

use crate::ancestry::Carryover;
use crate::former::{FormerGrace, FormerHost, FormerPublisher};
use crate::{
    AuditAction, AuditEntry, OperatorRole, OperatorToken, Publisher, RevokedEdges, Token, TokenHash,
};

/// A publisher's id, and its whole new record. With no record, it is removed.
pub type Update = (String, Option<Arc<Publisher>>);

/// Each names only what it alters, so that two made at the same time both take effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    Add(Publisher),
    /// Adds it, or replaces all but its tokens. Those that it names are added to the ones that it has.
    Put(Publisher),
    /// Refuses the request unless the publisher has one of these [ETags](Publisher::etag), or exists if one is `*`.
    /// With none, it must not exist.
    Expect {
        id: String,
        etags: Vec<String>,
    },
    Set {
        id: String,
        fields: Fields,
    },
    Remove {
        id: String,
    },
    AddToken {
        id: String,
        token: Token,
    },
    /// By [`TokenHash::id`], with every token that was made from it.
    RevokeToken {
        /// The publisher, if it matters whose the token is.
        id: Option<String>,
        token_id: String,
    },
    AddOperator(OperatorToken),
    RevokeOperator {
        token_id: String,
    },
    RevokeEdges {
        names: Vec<String>,
    },
    Drain(Drain),
    /// An operator's word that the table lacks no revocation. See [`crate::Publishers::awaits_approval`].
    Approve {},
    /// The same, though servers that may hold lost changes have yet to be heard.
    ApproveForced {},
    /// An operator's word that the network is new. It approves only a first file, and may be repeated.
    ApproveNew {},
    /// Puts on record what was done outside the table.
    #[serde(skip)]
    Note(AuditAction, String),
}

impl Operation {
    pub fn is_open_to(&self, operator: &OperatorToken) -> bool {
        use OperatorRole::{Autoscaler, Join};
        match (operator.role, self) {
            (Join | Autoscaler, Self::Note(AuditAction::JoinEdge, _))
            | (Autoscaler, Self::Note(AuditAction::RetireEdges, _) | Self::RevokeOperator { .. }) => true,
            (Autoscaler, Self::AddOperator(new)) => new.role == Join,
            (Autoscaler, Self::Drain(it)) => it.kind == DrainKind::Server && operator.manages(&it.name),
            (role, _) => role >= self.role(),
        }
    }

    /// Whether it can be needed again once it has been made. Revocations are for good.
    pub fn is_reversible(&self) -> bool {
        use Operation::{Expect, RevokeEdges, RevokeOperator, RevokeToken};
        !matches!(self, Expect { .. } | RevokeToken { .. } | RevokeOperator { .. } | RevokeEdges { .. })
    }

    /// The least that an operator needs for it.
    pub fn role(&self) -> OperatorRole {
        use Operation::{Add, AddToken, Expect, Put, Remove, RevokeToken, Set};
        match self {
            Add(_)
            | Put(_)
            | Expect { .. }
            | Set { .. }
            | Remove { .. }
            | AddToken { .. }
            | RevokeToken { .. } => OperatorRole::Manager,
            _ => OperatorRole::Administrator,
        }
    }
}

/// The fields to replace. None may be `null`, which could mean either to keep it or to reset it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields, remote = "Self")]
pub struct Fields {
    pub hosts: Option<Vec<String>>,
    pub origin: Option<Url>,
    /// Zero restores the intake's default.
    pub purges_per_s: Option<u32>,
    #[serde(deserialize_with = "crate::publisher::some_networks")]
    pub purge_from: Option<Vec<IpNet>>,
    pub purge_at_edges: Option<bool>,
    pub staleness_bound_s: Option<u32>,
    pub www_alias: Option<bool>,
    /// Zero turns it off.
    pub serve_stale_s: Option<u32>,
}

impl Serialize for Fields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let all = Self::serialize(self, serde_json::value::Serializer).map_err(ser::Error::custom)?;
        serializer.collect_map(all.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null()))
    }
}

impl<'de> Deserialize<'de> for Fields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let given = Map::deserialize(deserializer)?;
        if let Some((name, _)) = given.iter().find(|(_, value)| value.is_null()) {
            return Err(de::Error::custom(format!("`{name}` cannot be null: give a value, or leave it out")));
        }
        Self::deserialize(Value::Object(given)).map_err(de::Error::custom)
    }
}

impl Fields {
    pub fn apply(&self, publisher: &mut Publisher) {
        if let Some(hosts) = &self.hosts {
            publisher.hosts.clone_from(hosts);
        }
        if let Some(origin) = &self.origin {
            publisher.origin = Arc::new(origin.clone());
        }
        if let Some(rate) = self.purges_per_s {
            publisher.purges_per_s = (rate > 0).then_some(rate);
        }
        if let Some(networks) = &self.purge_from {
            publisher.purge_from.clone_from(networks);
        }
        publisher.purge_at_edges = self.purge_at_edges.unwrap_or(publisher.purge_at_edges);
        publisher.staleness_bound_s = self.staleness_bound_s.or(publisher.staleness_bound_s);
        publisher.www_alias = self.www_alias.unwrap_or(publisher.www_alias);
        publisher.serve_stale_s = self.serve_stale_s.or(publisher.serve_stale_s);
    }
}

/// Where a table came from. It is stored, so variants keep their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Descent {
    #[default]
    New,
    /// It stands in for a lost table, whose last changes it may lack, or it has since lost some of its own.
    Backup,
    /// Likewise, and an operator has approved it.
    Restored,
    /// Only an operator's approval says that it stands in for another, and that may have been given by mistake.
    Declared,
    /// It is just a first file, which lets someone in. Only an operator can tell whether that has served before.
    FirstFile,
}

/// The step from one version to the next. It is valid only on the version that it was planned on.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Change {
    /// Random numbers, by which a retry finds that it has already been made. See [`crate::Publishers::carry`].
    pub(crate) requests: Vec<u64>,
    pub(crate) updates: Vec<Update>,
    /// Tokens that can never be added again.
    pub(crate) revoked: Vec<TokenHash>,
    pub(crate) revoked_edges: RevokedEdges,
    /// No file has them, so they outdate none.
    pub(crate) drains: Vec<Drain>,
    pub(crate) operators: Vec<OperatorToken>,
    pub(crate) audit: Vec<AuditEntry>,
    /// What a file or a clock adds to the table's own record of former publishers.
    pub(crate) former_publishers: Vec<FormerPublisher>,
    pub(crate) former_hosts: Vec<FormerHost>,
    /// These three come with a restore. They tell what servers may still do on the leases of earlier networks.
    pub(crate) rerouted: Vec<String>,
    pub(crate) former_graces: BTreeMap<String, Vec<FormerGrace>>,
    pub(crate) former_origin_lease_s: Option<u32>,
    /// So do these. See [`crate::Publishers::backup_servers`].
    pub(crate) backup_servers: Option<Arc<[ServerId]>>,
    /// The fingerprint of the file that it takes.
    pub(crate) file: Option<u64>,
    pub(crate) descent: Option<Descent>,
    pub(crate) carryover: Option<Carryover>,
    pub(crate) is_approval: bool,
    /// A release up to 0.4.0 made it.
    pub(crate) is_legacy: bool,
}

impl Change {
    pub(crate) fn new(request: u64, updates: Vec<Update>) -> Self {
        Self { requests: vec![request], updates, ..Self::default() }
    }

    /// Whether the table already is as it was asked to be.
    pub fn is_empty(&self) -> bool {
        self.alters_nothing() && self.audit.is_empty() && !self.is_adoption()
    }

    pub(crate) fn alters_nothing(&self) -> bool {
        self.updates.is_empty()
            && self.operators.is_empty()
            && self.revoked.is_empty()
            && self.revoked_edges.is_empty()
            && self.former_publishers.is_empty()
            && self.former_hosts.is_empty()
            && !self.is_approval
    }

    pub fn updates(&self) -> &[Update] {
        &self.updates
    }

    pub fn revoked_tokens(&self) -> &[TokenHash] {
        &self.revoked
    }

    pub fn operators(&self) -> &[OperatorToken] {
        &self.operators
    }

    pub fn revoked_edges(&self) -> &RevokedEdges {
        &self.revoked_edges
    }
}
