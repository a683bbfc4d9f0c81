//! Compares and merges the records of publishers, field by field.

use std::hash::Hash;
use std::sync::Arc;

use anyhow::{Result, bail};
use ipnet::IpNet;
use rustc_hash::FxHashSet;

use crate::{Publisher, Publishers, TokenHash, Update};

const NAMES_SHOWN: usize = 5;

/// The least part of a record that an edit can change.
#[derive(PartialEq, Eq, Hash)]
pub(crate) enum Field<'a> {
    Presence,
    Origin,
    Rate,
    Bound,
    Alias,
    Host(&'a String),
    Token(&'a TokenHash),
    Source(&'a IpNet),
}

pub(crate) fn differences<'a>(
    one: Option<&'a Arc<Publisher>>,
    other: Option<&'a Arc<Publisher>>,
) -> FxHashSet<Field<'a>> {
    let (Some(one), Some(other)) = (one, other) else {
        return one.or(other).map(|_| Field::Presence).into_iter().collect();
    };
    let values = [
        (one.origin != other.origin).then_some(Field::Origin),
        (one.purges_per_s != other.purges_per_s).then_some(Field::Rate),
        (one.staleness_bound_s != other.staleness_bound_s).then_some(Field::Bound),
        (one.www_alias != other.www_alias).then_some(Field::Alias),
    ];
    (values.into_iter().flatten())
        .chain(unshared(&one.hosts, &other.hosts).map(Field::Host))
        .chain(unshared(&one.tokens, &other.tokens).map(Field::Token))
        .chain(unshared(&one.purge_from, &other.purge_from).map(Field::Source))
        .collect()
}

/// That is no reason to keep a publisher. A refused copy of the file that removes it revokes its tokens ahead of the rest.
pub(crate) fn has_only_lost_tokens(base: Option<&Arc<Publisher>>, current: Option<&Arc<Publisher>>) -> bool {
    let is_lost = |field: &Field| matches!(field, Field::Token(it) if base.is_some_and(|base| base.tokens.contains(it)));
    differences(base, current).iter().all(is_lost)
}

fn unshared<'a, T: Eq + Hash>(one: &'a [T], other: &'a [T]) -> impl Iterator<Item = &'a T> {
    let (head, tail) = crate::patch::common_ends(one, other);
    let [one, other] = [one, other].map(|list| FxHashSet::from_iter(&list[head..list.len() - tail]));
    (&one ^ &other).into_iter()
}

impl Publishers {
    /// The updates that make here the edits which turned `base` into `edited`. A conflict refuses them all.
    pub(crate) fn updates_for(&self, base: &Self, edited: &Self) -> Result<Vec<Update>> {
        let (updates, conflicts) = self.updates_and_conflicts(base, edited);
        match conflicts.first() {
            Some(id) => bail!("its edit of {id} conflicts with a change that was made elsewhere"),
            None => Ok(updates),
        }
    }

    /// The same, but what conflicts stays as it is here, and those publishers are named.
    pub(crate) fn updates_and_conflicts(&self, base: &Self, edited: &Self) -> (Vec<Update>, Vec<String>) {
        let mut conflicts = Vec::new();
        let update = |(id, record): Update| {
            let (current, mut has_conflict) = (self.by_id(&id), false);
            let merged = merge_records(base.by_id(&id), record, current, &mut has_conflict);
            if has_conflict || merged.is_none() {
                conflicts.push(id.clone());
            }
            (id, merged.unwrap_or(current.cloned()))
        };
        (edited.updates_since(base).into_iter().map(update).collect(), conflicts)
    }
}

/// The record with both the file's edit and the changes made elsewhere, or `None` if they conflict as wholes.
fn merge_records(
    base: Option<&Arc<Publisher>>,
    edited: Option<Arc<Publisher>>,
    current: Option<&Arc<Publisher>>,
    has_conflict: &mut bool,
) -> Option<Option<Arc<Publisher>>> {
    if base == current
        || edited.as_ref() == current
        || edited.is_none() && has_only_lost_tokens(base, current)
    {
        return Some(edited);
    }
    let (edited, current) = (edited?, current?);
    // A publisher that both sides added is the same one if only its tokens differ.
    let tokenless = Publisher { tokens: Vec::new(), ..Publisher::clone(current) };
    let base = match base {
        Some(base) => base,
        None if tokenless == (Publisher { tokens: Vec::new(), ..Publisher::clone(&edited) }) => &tokenless,
        None => return None,
    };
    let mut merged = Publisher {
        id: edited.id.clone(),
        hosts: merge_sets(&base.hosts, &edited.hosts, &current.hosts),
        tokens: merge_sets(&base.tokens, &edited.tokens, &current.tokens),
        purge_from: merge_sets(&base.purge_from, &edited.purge_from, &current.purge_from),
        origin: merge_values(&base.origin, &edited.origin, &current.origin, has_conflict),
        purges_per_s: merge_values(
            &base.purges_per_s,
            &edited.purges_per_s,
            &current.purges_per_s,
            has_conflict,
        ),
        www_alias: merge_values(&base.www_alias, &edited.www_alias, &current.www_alias, has_conflict),
        staleness_bound_s: merge_values(
            &base.staleness_bound_s,
            &edited.staleness_bound_s,
            &current.staleness_bound_s,
            has_conflict,
        ),
    };
    merged.normalise().ok()?;
    Some(Some(Arc::new(merged)))
}

fn merge_values<T: PartialEq + Clone>(base: &T, edited: &T, current: &T, has_conflict: &mut bool) -> T {
    *has_conflict |= edited != base && current != base && current != edited;
    if current == base { edited } else { current }.clone()
}

fn merge_sets<T: Eq + Hash + Clone>(base: &[T], edited: &[T], current: &[T]) -> Vec<T> {
    let [in_base, in_edited, in_current] = [base, edited, current].map(FxHashSet::from_iter);
    let kept = current.iter().filter(|item| in_edited.contains(item) || !in_base.contains(item));
    let added = edited.iter().filter(|item| !in_base.contains(item) && !in_current.contains(item));
    kept.chain(added).cloned().collect()
}

/// The first few publishers of a list, for a message.
pub(crate) fn names<T>(list: &[(String, T)]) -> String {
    let mut list = Vec::from_iter(list.iter().map(|(id, _)| &**id));
    list.dedup();
    let shown = list[..list.len().min(NAMES_SHOWN)].join(", ");
    if list.len() <= NAMES_SHOWN { shown } else { format!("{shown} and {} more", list.len() - NAMES_SHOWN) }
}
