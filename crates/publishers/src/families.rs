//! Finds the tokens that a revocation takes along, whether they work or are stopped.
//!
//! A stopped token is stored as its hash alone, so the order of the list tells who made it. Each token is followed by
//! its descendants, and then by itself again. Release 0.5.0 named each token once, somewhere after its maker, and such
//! *flat* tokens end a list. Each of those counts as made by all before it, unless it works again: then its record decides.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::former::FormerPublisher;
use crate::{Publisher, Publishers, TokenHash};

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
    /// descendants there.
    pub(crate) fn with_descendants(
        &self,
        tokens: impl IntoIterator<Item = TokenHash>,
    ) -> BTreeSet<TokenHash> {
        let (mut family, mut searched) = (BTreeSet::from_iter(tokens), 0);
        while std::mem::replace(&mut searched, family.len()) < family.len() {
            let holders = family.iter().filter_map(|hash| self.by_token_hash(hash));
            let holders = FxHashMap::from_iter(holders.map(|holder| (&holder.id, holder)));
            let working = holders.values().flat_map(|it| it.families(|token| family.contains(&token.hash)));
            let stopped = self.former_publishers.iter().flat_map(|it| self.stopped_descendants(it, &family));
            let found = Vec::from_iter(working.map(|token| token.hash).chain(stopped));
            family.extend(found);
        }
        family
    }

    fn stopped_descendants(
        &self,
        former: &FormerPublisher,
        makers: &BTreeSet<TokenHash>,
    ) -> impl Iterator<Item = TokenHash> {
        let (nested, flat) = split(&former.stopped_tokens);
        let certain =
            nested_in(nested, makers).filter(|(maker, it)| !self.knows_better(&former.id, maker, it));
        let possible = nested_in(flat, makers).filter(|(_, it)| self.by_token_hash(it).is_none());
        certain.chain(possible).map(|(_, token)| token)
    }

    /// Whether the list of that `id` has nothing to add about a token that works again. A record that also has the
    /// maker names the real parents, and a maker that is already revoked took other publishers' tokens along then.
    fn knows_better(&self, id: &str, maker: &TokenHash, token: &TokenHash) -> bool {
        self.by_token_hash(token)
            .is_some_and(|it| it.token(maker).is_some() || it.id != id && self.is_revoked(maker))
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
