//! Finds the tokens that a revocation takes along, whether they work or are stopped.
//!
//! A stopped token is stored as its hash alone, so the order of the list tells who made it. Each token is followed by
//! its descendants, and then by itself again unless the list ends there. Release 0.5.0 named each token once, after
//! its maker. In such a list every later token counts as a descendant, which errs on the safe side.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::{Publisher, Publishers, TokenHash};

impl Publisher {
    /// Its tokens, as they are stored while they are stopped.
    pub(crate) fn nested_tokens(&self) -> Vec<TokenHash> {
        let mut children = FxHashMap::<_, Vec<_>>::default();
        for token in self.tokens.iter().rev() {
            children.entry(token.parent.clone()).or_default().push((token.hash, false));
        }
        let (mut stack, mut list, mut length) = (children.remove(&None).unwrap_or_default(), Vec::new(), 0);
        while let Some((hash, is_end)) = stack.pop() {
            list.push(hash);
            if !is_end {
                length = list.len();
                stack.push((hash, true));
                stack.extend(children.remove(&Some(hash.id())).unwrap_or_default());
            }
        }
        debug_assert!(children.is_empty(), "a token's maker is missing");
        list.truncate(length);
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
            let stopped = self.former_publishers.iter().flat_map(|it| nested_in(&it.stopped_tokens, &family));
            let stopped = stopped.filter(|(maker, hash)| !self.knows_better(maker, hash)).map(|it| it.1);
            let found = Vec::from_iter(working.map(|token| token.hash).chain(stopped));
            family.extend(found);
        }
        family
    }

    /// Whether a list of stopped tokens has nothing to add about a token that works again. A record that also has the
    /// supposed maker names the real parents, and a maker that is already revoked took its descendants along then.
    fn knows_better(&self, maker: &TokenHash, token: &TokenHash) -> bool {
        self.by_token_hash(token).is_some_and(|it| it.token(maker).is_some() || self.is_revoked(maker))
    }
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
