//! What an operator asks for, and what that comes to on one version of the table.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::table::unknown;
use crate::{Publisher, Publishers, TokenHash};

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
    }
}

/// The step from one version to the next. It is valid only on the version that it was planned on.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    /// A random number, by which a retry finds that it has already been made.
    pub(crate) request: u64,
    pub(crate) is_takeover: bool,
    pub(crate) updates: Vec<Update>,
}

impl Change {
    pub(crate) fn new(request: u64, updates: Vec<Update>) -> Self {
        Self { request, is_takeover: false, updates }
    }

    /// With none, the table already is as it was asked to be.
    pub fn updates(&self) -> &[Update] {
        &self.updates
    }
}

impl Publishers {
    /// Checks operations against this version. They take effect together or not at all.
    pub fn plan(&self, request: u64, operations: &[Operation]) -> Result<Change> {
        let mut draft = Draft { table: self, touched: BTreeMap::new() };
        operations.iter().try_for_each(|operation| draft.apply(operation))?;
        let mut touched: Vec<_> = draft.touched.into_iter().collect();
        touched.sort_unstable_by_key(|(_, (order, _))| *order);
        let updates = touched.into_iter().map(|(id, (_, mut publisher))| {
            publisher.as_mut().map(Publisher::normalise).transpose()?;
            Ok((id, publisher.map(Arc::new)))
        });
        self.plan_updates(request, updates.collect::<Result<_>>()?)
    }

    /// The change that makes this table equal to `wanted`, except that revoked tokens stay revoked.
    pub fn plan_replacement(&self, request: u64, wanted: &Self) -> Result<Change> {
        let mut updates = wanted.updates_since(self);
        for publisher in updates.iter_mut().flat_map(|(_, publisher)| publisher) {
            if publisher.tokens.iter().any(|token| self.is_revoked(token)) {
                Arc::make_mut(publisher).tokens.retain(|token| !self.is_revoked(token));
            }
        }
        self.plan_updates(request, updates)
    }

    /// `updates` are normalised, and name each publisher once.
    pub fn plan_updates(&self, request: u64, mut updates: Vec<Update>) -> Result<Change> {
        updates.retain(|(id, publisher)| self.by_id(id) != publisher.as_ref());
        let change = Change::new(request, updates);
        self.after(self.version + 1, &change).map(|_| change)
    }
}

struct Draft<'a> {
    table: &'a Publishers,
    /// Each record as it now is, with the order in which it was first touched.
    touched: BTreeMap<String, (usize, Option<Publisher>)>,
}

impl Draft<'_> {
    fn apply(&mut self, operation: &Operation) -> Result<()> {
        match operation {
            Operation::Add(publisher) => {
                let record = self.record(&publisher.id);
                ensure!(record.is_none(), "there is already a publisher {}", publisher.id);
                *record = Some(publisher.clone());
            }
            Operation::Set { id, fields } => fields.apply(self.existing(id)?),
            Operation::Remove { id } => {
                self.existing(id)?;
                *self.record(id) = None;
            }
            Operation::AddToken { id, token } => self.existing(id)?.tokens.push(*token),
            Operation::RevokeToken { token_id } => self.revoke(token_id)?,
        }
        Ok(())
    }

    /// Revoking a token again succeeds, so that the command can be repeated to wait for the first.
    fn revoke(&mut self, token_id: &str) -> Result<()> {
        let (table, prefix) = (self.table, TokenHash::parse_id(token_id));
        let is_named = |token: &&TokenHash| prefix.is_some_and(|prefix| token.0.starts_with(&prefix));
        let named: Vec<_> = table.tokens().filter(is_named).collect();
        ensure!(
            !named.is_empty() || table.revoked.iter().any(|token| is_named(&token)),
            "no publisher has that token: `larkspur token list` shows the IDs"
        );
        for token in named {
            if let Some(Some(owner)) = table.by_token_hash(token).map(|owner| self.record(&owner.id)) {
                owner.tokens.retain(|held| held != token);
            }
        }
        Ok(())
    }

    fn record(&mut self, id: &str) -> &mut Option<Publisher> {
        let order = self.touched.len();
        let current = || (order, self.table.by_id(id).map(|publisher| Publisher::clone(publisher)));
        &mut self.touched.entry(id.to_owned()).or_insert_with(current).1
    }

    fn existing(&mut self, id: &str) -> Result<&mut Publisher> {
        self.record(id).as_mut().with_context(|| unknown(id))
    }
}
