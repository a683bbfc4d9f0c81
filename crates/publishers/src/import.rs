//! Takes a publishers file whole, or refuses it. Nothing is merged, and nothing is guessed about what it was made from.
//!
//! A file can replace the version that its revision names, while that is still the table. It can also be a table's first
//! content. Anything else takes an operator's word.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};

use crate::change::Descent;
use crate::families::joined;
use crate::former::FormerPublisher;
use crate::{Change, FileIntegrity, OperatorToken, Publishers, PublishersFile, TokenHash, Update};

const TOKENS_NAMED: usize = 10;
const ALTERED: &str = "it is a backup that does not match its checksum, so it has been edited by hand or has lost \
    lines. Restore an unchanged copy. To take it as it is, move it away and run `larkspur publisher push --force \
    --file ITS_PATH --admin 127.0.0.1:7401`, with this intake's admin port";

impl Publishers {
    /// The change that a file asks for. It is empty if the table is as the file has it. `is_forced` is an operator's
    /// word that the file is meant to replace this version, whatever it was made from.
    pub fn plan_file(&self, request: u64, file: &PublishersFile, is_forced: bool) -> Result<Change> {
        let wanted = &file.publishers;
        let mut change = Change {
            file: Some(file.fingerprint()),
            carryover: self.is_unused().then(|| file.carryover()),
            ..self.plan_replacement(request, wanted)?
        };
        if self.is_unused() && !self.is_restored() && wanted.lets_anyone_in() {
            change.descent = Some(Descent::FirstFile);
        }
        let revived = wanted
            .tokens()
            .chain(wanted.operators.keys())
            .find(|token| self.is_revoked(token) || change.revoked.binary_search(token).is_ok())
            .filter(|_| !is_forced);
        let revision = file.revision.unwrap_or_default();
        // A generator that knows nothing of operators must not lock them out.
        if file.revision.is_some() || !wanted.operators.is_empty() {
            change.revoked.extend(self.operators.keys().filter(|hash| wanted.operator(hash).is_none()));
        }
        change.revoked.sort_unstable();
        change.revoked.dedup();
        let cause = match revived {
            // An earlier release's backup may revoke a token by hand, and leave its descendants in.
            _ if self.is_unused() && revision.version > 0 && !revision.is_of(self) => {
                ensure!(is_forced || file.integrity != FileIntegrity::Altered, ALTERED);
                return Ok(Change {
                    descent: Some(Descent::Backup),
                    rerouted: file.rerouted_for_restore(),
                    former_graces: BTreeMap::clone(&wanted.former_graces),
                    former_origin_lease_s: wanted.former_origin_lease_s,
                    backup_servers: (!file.servers.is_empty()).then(|| file.servers.as_slice().into()),
                    ..change
                });
            }
            None if is_forced && !change.is_empty() => return Ok(self.with_former_terms_of(file, change)),
            None if self.is_unused() || change.is_empty() || revision.is_current_in(self) => {
                return Ok(change);
            }
            Some(token) if revision.is_current_in(self) && !self.is_revoked(token) => {
                format!("it revokes a token from which {} was made: take that out too", token.id())
            }
            Some(token) if revision.is_current_in(self) || change.is_empty() => {
                format!("it has the token {}, which is revoked for good", token.id())
            }
            _ if revision.version == 0 => "it names no version of the table in a `revision`".into(),
            _ if !revision.is_of(self) => "it was written from another network's table".into(),
            _ if revision.checksum.is_none() => "it was written by an earlier release".into(),
            _ => format!("it was written from version {}, and the table has changed since", revision.version),
        };
        let mut warning = self.warn_of_tokens_lacked_by(wanted).unwrap_or_default();
        if change.revoked.iter().any(|hash| self.operator(hash).is_some()) {
            warning += ". The operators' tokens that it lacks STILL WORK until `larkspur operator revoke`";
        }
        bail!("{cause}{warning}")
    }

    fn lets_anyone_in(&self) -> bool {
        !self.operators.is_empty() || self.iter().any(|it| !it.tokens.is_empty() || !it.purge_from.is_empty())
    }

    /// Adds the former origins and graces that only the file knows of, since this table may have lost those changes.
    fn with_former_terms_of(&self, file: &PublishersFile, change: Change) -> Change {
        let mut former_graces = BTreeMap::clone(&file.publishers.former_graces);
        former_graces.retain(|id, graces| {
            graces.iter().any(|new| self.former_graces(id).iter().all(|known| known.seconds < new.seconds))
        });
        let rerouted = file.rerouted.iter().filter(|id| self.rerouted_at(id) == 0).cloned().collect();
        let former_origin_lease_s = file.publishers.former_origin_lease_s;
        Change { rerouted, former_graces, former_origin_lease_s, ..change }
    }

    /// The change that makes this table equal to `wanted`, except that what is revoked or former stays so.
    pub fn plan_replacement(&self, request: u64, wanted: &Self) -> Result<Change> {
        let mut updates = wanted.updates_since(self);
        let revoked = self.revocations(&updates, wanted);
        // A descendant may work for a publisher whose line is unchanged. Release 0.5.0 needs to be given that record.
        let unchanged = self.holders(&revoked).into_iter().filter(|it| wanted.by_id(&it.id) == Some(it));
        updates.extend(unchanged.map(|it| (it.id.clone(), Some(Arc::clone(it)))));
        let is_revoked = |hash: &TokenHash| self.is_revoked(hash) || revoked.binary_search(hash).is_ok();
        for publisher in updates.iter_mut().flat_map(|(_, publisher)| publisher) {
            if publisher.tokens.iter().any(|token| is_revoked(&token.hash)) {
                Arc::make_mut(publisher).take_tokens(|token| is_revoked(&token.hash));
            }
        }
        updates.retain(|(id, publisher)| self.by_id(id) != publisher.as_ref());
        let change = Change::new(request, updates);
        let former_publishers = wanted.former_publishers.sorted().into_iter();
        let mut former_hosts = wanted.former_hosts.sorted();
        former_hosts.retain(|new| {
            let old = self.former_hosts.get(&new.name);
            old.is_none_or(|old| new.owners.iter().any(|owner| !old.owners.contains(owner)))
        });
        let is_news = |new: &&OperatorToken| {
            self.operator(&new.token.hash) != Some(new) && !is_revoked(&new.token.hash)
        };
        Ok(Change {
            revoked_edges: wanted.revoked_edges.without(&self.revoked_edges),
            former_publishers: former_publishers.filter_map(|new| self.news_of_former(new, wanted)).collect(),
            former_hosts: former_hosts.into_iter().cloned().collect(),
            operators: wanted.operators().filter(is_news).cloned().collect(),
            revoked,
            ..change
        })
    }

    /// The record to save, if `wanted` knows more of a former publisher than this table does.
    fn news_of_former(&self, new: &FormerPublisher, wanted: &Self) -> Option<FormerPublisher> {
        let old = self.former_publishers.get(&new.id).filter(|old| old.reused_at_ms >= new.reused_at_ms);
        let Some(old) = old else { return Some(new.clone()) };
        let listed = BTreeSet::from_iter(&old.stopped_tokens);
        let has_more = new.stopped_tokens.iter().any(|it| !listed.contains(it) && !self.is_revoked(it));
        // An earlier owner's token would pass that owner off as the last, if it came back.
        let is_same_owner = old.reused_at_ms == new.reused_at_ms;
        (has_more && is_same_owner && wanted.by_id(&new.id).is_none()).then(|| FormerPublisher {
            stopped_tokens: joined(&old.stopped_tokens, &new.stopped_tokens),
            ..new.clone()
        })
    }

    /// Each token that a change takes from a publisher is revoked too. Those of a publisher that it removes are only
    /// stopped, since a line can go missing by accident. They are sorted.
    fn revocations(&self, updates: &[Update], wanted: &Self) -> Vec<TokenHash> {
        let mut revoked = wanted.revoked_tokens();
        for (id, _) in updates.iter().filter(|(_, new)| new.is_some()) {
            match self.by_id(id) {
                Some(old) => revoked.extend(old.tokens.iter().map(|token| token.hash)),
                None => revoked.extend(self.stopped_tokens(id)),
            }
        }
        revoked.retain(|token| wanted.by_token_hash(token).is_none() && !self.is_revoked(token));
        let family = self.with_descendants(revoked, Some(wanted), |it| wanted.by_token_hash(it).is_some());
        family.into_iter().filter(|token| !self.is_revoked(token)).collect()
    }

    /// The version that this very file made, if it is the last that the table took.
    pub fn version_made_by_file(&self, fingerprint: u64) -> Option<u64> {
        self.provenance.last_file.filter(|last| last.0 == fingerprint).map(|last| last.1)
    }

    /// The end of a message about a file that is not taken. A token may have been taken out because it has leaked.
    pub fn warn_of_tokens_lacked_by(&self, file: &Self) -> Option<String> {
        let lacked = self.tokens().filter(|token| file.by_token_hash(token).is_none());
        let owner = |token: &TokenHash| Some((*token, &self.by_token_hash(token)?.id));
        let lacked = BTreeMap::from_iter(lacked.filter_map(owner));
        let named = lacked.iter().take(TOKENS_NAMED).map(|(token, id)| format!("{} of {id}", token.id()));
        let more = lacked.len().checked_sub(TOKENS_NAMED + 1).map(|more| format!("{} more", more + 1));
        let named = Vec::from_iter(named.chain(more)).join(", ");
        (!lacked.is_empty()).then(|| {
            format!(". These tokens, which it lacks, STILL WORK until `larkspur token revoke`: {named}")
        })
    }
}
