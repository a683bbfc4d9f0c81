//! The change that some requests come to, and a view of the table as it would then be. It copies nothing of the table,
//! so a request costs the same whatever the table's size.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::token::TokenId;
use crate::{Change, Publisher, Publishers, TokenHash};

pub(crate) struct Draft<'a> {
    pub table: &'a Publishers,
    pub change: Change,
    /// These three point into the change's updates. A later request may have taken the host or the token away again.
    ids: FxHashMap<String, usize>,
    hosts: FxHashMap<String, usize>,
    tokens: BTreeMap<TokenHash, usize>,
    revoked: FxHashSet<TokenHash>,
}

impl<'a> Draft<'a> {
    pub fn new(table: &'a Publishers) -> Self {
        let (ids, hosts, tokens, revoked, change) = Default::default();
        Self { table, change, ids, hosts, tokens, revoked }
    }

    /// `later` was planned on this view, and neither takes a file nor approves.
    pub fn append(&mut self, later: Change) {
        for (id, record) in later.updates {
            let has_new_hosts = record.as_ref().is_some_and(|new| !self.has_hosts_of(new));
            let change = &mut self.change;
            let place = *self.ids.entry(id.clone()).or_insert(change.updates.len());
            if let Some(new) = &record {
                if has_new_hosts {
                    self.hosts.extend(new.hosts.iter().map(|host| (host.clone(), place)));
                }
                self.tokens.extend(new.tokens.iter().map(|token| (token.hash, place)));
            }
            match change.updates.get_mut(place) {
                Some(update) => update.1 = record,
                None => change.updates.push((id, record)),
            }
        }
        self.revoked.extend(&later.revoked);
        let change = &mut self.change;
        change.revoked.extend(later.revoked);
        change.revoked_edges.extend(later.revoked_edges.names());
        change.drains.extend(later.drains);
        change.operators.extend(later.operators);
        change.former_publishers.extend(later.former_publishers);
        change.requests.extend(later.requests);
        change.audit.extend(later.audit);
    }

    pub fn by_id(&self, id: &str) -> Option<&Arc<Publisher>> {
        self.ids.get(id).map_or_else(|| self.table.by_id(id), |&place| self.change.updates[place].1.as_ref())
    }

    /// Whether the record's publisher has just these hosts already.
    pub fn has_hosts_of(&self, record: &Publisher) -> bool {
        self.by_id(&record.id).is_some_and(|old| old.hosts == record.hosts)
    }

    /// The publisher that lists the host, unless that is the one named.
    pub fn lister(&self, host: &String, other_than: &str) -> Option<&Arc<Publisher>> {
        let saved = self.table.listed(host).map(|site| site.publisher);
        self.latest(self.hosts.get(host), saved)
            .filter(|owner| owner.id != other_than && owner.hosts.contains(host))
    }

    pub fn holder(&self, token: &TokenHash) -> Option<&Arc<Publisher>> {
        let saved = self.table.by_token_hash(token);
        self.latest(self.tokens.get(token), saved).filter(|owner| owner.token(token).is_some())
    }

    fn latest(&self, place: Option<&usize>, saved: Option<&Arc<Publisher>>) -> Option<&Arc<Publisher>> {
        self.by_id(place.map(|&place| &self.change.updates[place].0).or(saved.map(|owner| &owner.id))?)
    }

    pub fn is_operators(&self, hash: &TokenHash) -> bool {
        self.table.operator(hash).is_some() || self.change.operators.iter().any(|it| it.token.hash == *hash)
    }

    /// The tokens with this ID that publishers have or that are revoked.
    pub fn tokens_named(&self, id: TokenId) -> impl Iterator<Item = TokenHash> {
        let least = TokenHash::least_with(id);
        let saved = self.table.tokens.near(&least).chain(self.table.revoked.near(&least));
        let new =
            self.tokens.range(least..).map(|(hash, _)| hash).take_while(move |hash| hash.id_bytes() == id);
        saved.filter(move |hash| hash.id_bytes() == id).chain(new).copied()
    }

    pub fn is_revoked(&self, token: &TokenHash) -> bool {
        self.revoked.contains(token) || self.table.is_revoked(token)
    }
}
