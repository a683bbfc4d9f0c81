//! What an operator's requests come to on one version of the table.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use crate::table::unknown;
use crate::{Change, Operation, Publisher, Publishers, RevokedEdges, TokenHash};

impl Publishers {
    /// Checks operations against this version. They take effect together or not at all.
    pub fn plan(&self, request: u64, operations: &[Operation]) -> Result<Change> {
        self.plan_among(request, operations, None)
    }

    /// If `candidates` are given, a token's ID is looked up among them alone.
    pub(crate) fn plan_among(
        &self,
        request: u64,
        operations: &[Operation],
        candidates: Option<&[TokenHash]>,
    ) -> Result<Change> {
        let mut draft = Draft {
            table: self,
            candidates,
            touched: BTreeMap::new(),
            revoked: Vec::new(),
            revoked_edges: RevokedEdges::default(),
            is_approval: false,
        };
        operations.iter().try_for_each(|operation| draft.apply(operation))?;
        let mut touched: Vec<_> = draft.touched.into_iter().collect();
        touched.sort_unstable_by_key(|(_, (order, _))| *order);
        let updates = touched.into_iter().map(|(id, (_, mut publisher))| {
            publisher.as_mut().map(Publisher::normalise).transpose()?;
            Ok((id, publisher.map(Arc::new)))
        });
        let mut change = Change::new(request, updates.collect::<Result<_>>()?);
        change.updates.retain(|(id, publisher)| self.by_id(id) != publisher.as_ref());
        change.revoked = self.revocations(&change, &self.updated(self.version + 1, &change)?, draft.revoked);
        let change = Change { revoked_edges: draft.revoked_edges.without(&self.revoked_edges), ..change };
        Ok(if draft.is_approval { self.provenance.approving(change) } else { change })
    }

    /// What a change revokes, beyond `revoked`, if it leads to the tokens of `next`: each token that it takes from a
    /// publisher. Those of a publisher that is removed are only stopped, since a line can go missing by accident.
    pub(crate) fn revocations(
        &self,
        change: &Change,
        next: &Self,
        mut revoked: Vec<TokenHash>,
    ) -> Vec<TokenHash> {
        for (id, _) in change.updates.iter().filter(|(_, new)| new.is_some()) {
            match self.by_id(id) {
                Some(old) => revoked.extend(old.tokens.iter().map(|token| token.hash)),
                None => revoked.extend(self.stopped_tokens(id)),
            }
        }
        revoked.retain(|token| next.by_token_hash(token).is_none() && !self.is_revoked(token));
        revoked.sort_unstable();
        revoked.dedup();
        revoked
    }
}

struct Draft<'a> {
    table: &'a Publishers,
    candidates: Option<&'a [TokenHash]>,
    /// Each record as it now is, with the order in which it was first touched.
    touched: BTreeMap<String, (usize, Option<Publisher>)>,
    revoked: Vec<TokenHash>,
    revoked_edges: RevokedEdges,
    is_approval: bool,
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
                let tokens = std::mem::take(&mut self.existing(id)?.tokens);
                self.revoked.extend(tokens.iter().map(|token| token.hash));
                *self.record(id) = None;
            }
            Operation::AddToken { id, token } => self.existing(id)?.tokens.push(token.clone()),
            Operation::RevokeToken { token_id } => self.revoke(token_id)?,
            Operation::RevokeEdges { names } => {
                names.iter().try_for_each(|name| crate::check_edge_name(name))?;
                self.revoked_edges.extend(names);
            }
            Operation::Approve => self.is_approval = true,
        }
        Ok(())
    }

    /// Revoking a token again succeeds, so that the command can be repeated to wait for the first.
    fn revoke(&mut self, token_id: &str) -> Result<()> {
        let (table, prefix) = (self.table, TokenHash::parse_id(token_id));
        let is_named = |token: &TokenHash| prefix.is_some_and(|prefix| token.0.starts_with(&prefix));
        // The token of a publisher that a file removed could come back with it.
        let stopped = table.former_publishers.iter().flat_map(|former| &former.stopped_tokens);
        let named: Vec<_> = match self.candidates {
            Some(candidates) => candidates.iter().copied().filter(is_named).collect(),
            None => table.tokens().chain(stopped).copied().filter(is_named).collect(),
        };
        ensure!(
            !named.is_empty() || table.revoked.iter().any(is_named),
            "no publisher has that token: `larkspur token list` shows the IDs"
        );
        for token in &named {
            self.revoked.push(*token);
            if let Some(Some(owner)) = table.by_token_hash(token).map(|owner| self.record(&owner.id)) {
                owner.tokens.retain(|held| held.hash != *token);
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
