//! Finds the tokens that a revocation takes along, whether they work or are stopped.
//!
//! A stopped token is stored as its hash alone, so the order of the list tells who made it. Each token is followed by
//! its descendants, and then by itself again. Release 0.5.0 named each token once, somewhere after its maker, and such
//! *flat* tokens end a list. Each of those counts as made by all before it, unless it works again: then its record decides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use rustc_hash::FxHashMap;

use crate::{Change, Publisher, Publishers, TokenHash};

impl Publisher {
    /// Its tokens, as they are stored while they are stopped.
    pub(crate) fn nested_tokens(&self) -> Vec<TokenHash> {
        let mut children = FxHashMap::<_, Vec<_>>::default();
        for token in self.tokens.iter().rev() {
            children.entry(token.parent.clone()).or_default().push((token.hash, false));
        }
        let (mut stack, mut list) = (children.remove(&None).unwrap_or_default(), Vec::new());
        while let Some((hash, is_end)) = stack.pop() {
            list.push(hash);
            if !is_end {
                stack.push((hash, true));
                stack.extend(children.remove(&Some(hash.id())).unwrap_or_default());
            }
        }
        debug_assert!(children.is_empty(), "a token's maker is missing");
        // An only token needs no end.
        if self.tokens.len() == 1 {
            list.pop();
        }
        list
    }
}

impl Publishers {
    /// These tokens, and all that were made from them. A stopped token may also work for another publisher, and have
    /// descendants there. A `file` that is to replace this table may list families that the table never had.
    /// `is_claimed` tells which tokens the change under way gives to a publisher.
    pub(crate) fn with_descendants(
        &self,
        tokens: impl IntoIterator<Item = TokenHash>,
        file: Option<&Self>,
        is_claimed: impl Fn(&TokenHash) -> bool,
    ) -> BTreeSet<TokenHash> {
        let sources = || [self].into_iter().chain(file);
        // The list of a former ID may have nothing to add about a token that works again. A record that also has the
        // maker names the real parents, and a maker that this table has revoked took other publishers' tokens then.
        let is_outdated = |id: &str, (maker, token): &(TokenHash, TokenHash)| {
            let mut records = sources().filter_map(|source| source.by_token_hash(token));
            records.any(|it| it.token(maker).is_some() || it.id != id && self.is_revoked(maker))
        };
        let works = |token: &TokenHash| self.by_token_hash(token).is_some() || is_claimed(token);
        let (mut family, mut searched) = (BTreeSet::from_iter(tokens), 0);
        while std::mem::replace(&mut searched, family.len()) < family.len() {
            let holders = sources().flat_map(|source| source.holders(&family));
            let working = holders.flat_map(|it| it.families(|token| family.contains(&token.hash)));
            let mut found = Vec::from_iter(working.map(|token| token.hash));
            for former in sources().flat_map(|source| source.former_publishers.iter()) {
                let (nested, flat) = split(&former.stopped_tokens);
                let certain = nested_in(nested, &family).filter(|pair| !is_outdated(&former.id, pair));
                let possible = nested_in(flat, &family).filter(|(_, token)| !works(token));
                found.extend(certain.chain(possible).map(|(_, token)| token));
            }
            family.extend(found);
        }
        family
    }

    /// Each publisher that has any of these tokens, in the order of their IDs.
    pub(crate) fn holders<'a>(
        &self,
        tokens: impl IntoIterator<Item = &'a TokenHash>,
    ) -> Vec<&Arc<Publisher>> {
        let holders = tokens.into_iter().filter_map(|hash| self.by_token_hash(hash));
        BTreeMap::from_iter(holders.map(|holder| (&holder.id, holder))).into_values().collect()
    }

    /// Takes these revoked tokens out of any record that still has one.
    pub(crate) fn cleared_of(mut self, revoked: &[TokenHash]) -> Result<Self> {
        let holders = Vec::from_iter(self.holders(revoked).into_iter().cloned());
        if holders.is_empty() {
            return Ok(self);
        }
        let updates = holders.into_iter().map(|it| (it.id.clone(), Some(self.strip_revoked(it)))).collect();
        self.updated(self.version, &Change { updates, ..Change::default() }, Default::default())
    }

    /// The record without its revoked tokens and their descendants, which are revoked too.
    pub(crate) fn strip_revoked(&mut self, mut record: Arc<Publisher>) -> Arc<Publisher> {
        if record.tokens.iter().any(|token| self.is_revoked(&token.hash)) {
            let taken = Arc::make_mut(&mut record).take_tokens(|token| self.is_revoked(&token.hash));
            taken.into_iter().for_each(|token| self.revoke(token));
        }
        record
    }
}

/// The nested tokens of a list, and the flat ones.
fn split(list: &[TokenHash]) -> (&[TokenHash], &[TokenHash]) {
    let mut rest = list;
    while let Some((first, later)) = rest.split_first()
        && let Some(end) = later.iter().position(|token| token == first)
    {
        rest = &later[end + 1..];
    }
    list.split_at(list.len() - rest.len())
}

/// One list of stopped tokens that says all that these two do.
pub(crate) fn joined(first: &[TokenHash], second: &[TokenHash]) -> Vec<TokenHash> {
    if first.is_empty() || first == second {
        return second.to_vec();
    }
    let (mut nested, mut flat) = (Vec::new(), Vec::new());
    for (more_nested, more_flat) in [split(first), split(second)] {
        nested.extend(more_nested);
        if let &[only] = more_flat {
            nested.extend([only; 2]);
        } else {
            let listed = BTreeSet::from_iter(flat.iter().copied());
            flat.extend(more_flat.iter().copied().filter(|token| !listed.contains(token)));
        }
    }
    [nested, flat].concat()
}

/// Pairs of a maker and a token that the list has under it.
fn nested_in(
    list: &[TokenHash],
    makers: &BTreeSet<TokenHash>,
) -> impl Iterator<Item = (TokenHash, TokenHash)> {
    let mut open = None;
    list.iter().copied().filter_map(move |hash| {
        open = match open {
            Some(maker) => (maker != hash).then_some(maker),
            None => makers.contains(&hash).then_some(hash),
        };
        open.map(|maker| (maker, hash))
    })
}
