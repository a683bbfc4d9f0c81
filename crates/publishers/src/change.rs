//! What an operator asks for, and the step from one version of the table to the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::history::TakenFile;
use crate::{Publisher, RevokedEdges, TokenHash};

/// A publisher's id, and its whole new record. With no record, it is removed.
pub type Update = (String, Option<Arc<Publisher>>);

/// Each names only what it alters, so that two made at the same time both take effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    Add(Publisher),
    Set {
        id: String,
        fields: Fields,
    },
    Remove {
        id: String,
    },
    AddToken {
        id: String,
        token: TokenHash,
    },
    /// By [`TokenHash::id`].
    RevokeToken {
        token_id: String,
    },
    RevokeEdges {
        names: Vec<String>,
    },
}

/// The fields to replace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fields {
    pub hosts: Option<Vec<String>>,
    pub origin: Option<Url>,
    /// Zero restores the intake's default.
    pub purges_per_s: Option<u32>,
    pub purge_from: Option<Vec<IpNet>>,
    pub staleness_bound_s: Option<u32>,
    pub www_alias: Option<bool>,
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
        publisher.staleness_bound_s = self.staleness_bound_s.or(publisher.staleness_bound_s);
        publisher.www_alias = self.www_alias.unwrap_or(publisher.www_alias);
    }
}

/// The step from one version to the next. It is valid only on the version that it was planned on.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    /// A random number, by which a retry finds that it has already been made.
    pub(crate) request: u64,
    /// Further requests that it makes. See [`crate::Publishers::carry`].
    pub(crate) carried: Vec<u64>,
    pub(crate) is_takeover: bool,
    pub(crate) updates: Vec<Update>,
    /// Tokens that can never be added again.
    pub(crate) revoked: Vec<TokenHash>,
    pub(crate) revoked_edges: RevokedEdges,
    /// An operator vouches for the table, in spite of [`crate::Publishers::lost_after`].
    pub(crate) settles_loss: bool,
    /// The file that it takes up.
    pub(crate) file: Option<TakenFile>,
    /// See [`crate::Publishers::dated`].
    pub(crate) former: BTreeMap<String, u64>,
}

impl Change {
    pub(crate) fn new(request: u64, updates: Vec<Update>) -> Self {
        Self {
            request,
            carried: Vec::new(),
            is_takeover: false,
            updates,
            revoked: Vec::new(),
            revoked_edges: RevokedEdges::default(),
            settles_loss: false,
            file: None,
            former: BTreeMap::new(),
        }
    }

    /// Whether the table already is as it was asked to be.
    pub fn is_empty(&self) -> bool {
        self.updates.is_empty()
            && self.revoked.is_empty()
            && self.revoked_edges.is_empty()
            && !self.settles_loss
            && self.file.is_none()
            && self.former.is_empty()
    }

    pub fn updates(&self) -> &[Update] {
        &self.updates
    }
}
