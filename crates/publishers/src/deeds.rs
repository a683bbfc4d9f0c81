//! Puts a change into words, for the [audit record](crate::audit).

use std::collections::BTreeSet;
use std::sync::Arc;

use serde_json::{Value, json};

use crate::{AuditAction, AuditEntry, Author, AuthorKind, Change, Credential, Publisher, Publishers, Token};

/// A file can change every publisher, and would push all else out of the record.
pub(crate) const MAX_FILE_ENTRIES: usize = 2000;
/// More than a request's body can name. Only the tokens of publishers that it removes can pass it, so revocations come last.
pub(crate) const MAX_REQUEST_ENTRIES: usize = 70_000;
const MAX_DETAIL_BYTES: usize = 1000;

/// An entry's action, publisher and detail.
pub(crate) type Deed<'a> = (AuditAction, Option<&'a String>, String);

impl Publishers {
    pub(crate) fn entries_by<'a>(
        &self,
        author: &Author,
        most: usize,
        deeds: impl Iterator<Item = Deed<'a>>,
    ) -> Vec<AuditEntry> {
        let (by, token, city) = match &author.credential {
            Credential::Token(hash) => match self.operator(hash) {
                Some(it) if it.autoscaler().is_some() => (AuthorKind::Autoscaler, Some(&it.token), None),
                Some(operator) => (AuthorKind::Operator, Some(&operator.token), None),
                None => (AuthorKind::Publisher, self.token(hash).map(|found| found.1), None),
            },
            Credential::Local(city) => (AuthorKind::Local, None, Some(city)),
            Credential::File(city) => (AuthorKind::File, None, Some(city)),
        };
        let omitted = || (AuditAction::Omitted, None, format!("all after the first {most} entries"));
        let entry = |(index, deed): (usize, Deed)| {
            let (action, publisher, mut detail) = if index < most { deed } else { omitted() };
            if detail.len() > MAX_DETAIL_BYTES {
                detail.replace_range(detail.floor_char_boundary(MAX_DETAIL_BYTES).., "...");
            }
            AuditEntry {
                number: 0,
                version: 0,
                at_ms: author.at_ms,
                by,
                token_id: token.map(|token| token.hash.id()),
                label: token.map_or(city, |token| token.label.as_ref()).cloned(),
                from: author.from,
                action,
                publisher: publisher.cloned(),
                detail,
            }
        };
        deeds.take(most + 1).enumerate().map(entry).collect()
    }
}

/// What a change does. `old` gives each publisher as it was just before, which may be later than in `table`.
pub(crate) fn deeds<'a>(
    table: &'a Publishers,
    change: &'a Change,
    old: impl Fn(&str) -> Option<&'a Arc<Publisher>>,
) -> impl Iterator<Item = Deed<'a>> {
    let revoked = change.revoked.iter().map(|hash| match table.operator(hash) {
        Some(_) => (AuditAction::RevokeOperator, None, hash.id()),
        None => (AuditAction::RevokeToken, table.by_token_hash(hash).map(|owner| &owner.id), hash.id()),
    });
    let operators = (change.operators.iter())
        .map(|it| (AuditAction::AddOperator, None, format!("{} as {}", show(&it.token), it.role.name())));
    let edges =
        change.revoked_edges.names().into_iter().map(|name| (AuditAction::RevokeEdge, None, name.into()));
    let updates = change.updates.iter().flat_map(move |(id, new)| {
        let (old, new) = (old(id), new.as_ref());
        let action = match (old, new) {
            (None, _) => AuditAction::AddPublisher,
            (_, None) => AuditAction::RemovePublisher,
            _ => AuditAction::ChangePublisher,
        };
        let changed = Some(differences(old, new)).filter(|text| !text.is_empty()).map(|text| (action, text));
        let tokens = new.into_iter().flat_map(|new| &new.tokens);
        let added = tokens.filter(move |token| old.is_none_or(|old| !old.tokens.contains(token)));
        let all = changed.into_iter().chain(added.map(|token| (AuditAction::AddToken, show(token))));
        all.map(move |(action, detail)| (action, Some(id), detail))
    });
    let approval = change.is_approval.then(|| (AuditAction::Approve, None, String::new()));
    operators.chain(edges).chain(approval).chain(updates).chain(revoked)
}

/// Its ID and its terms.
fn show(token: &Token) -> String {
    let terms = json!(token).as_object().cloned().unwrap_or_default();
    let terms =
        terms.iter().filter(|(name, _)| *name != "hash").map(|(name, value)| format!(" {name}={value}"));
    token.hash.id() + &String::from_iter(terms)
}

/// The shortest come first, so that a long list of hosts hides no other field.
fn differences(old: Option<&Arc<Publisher>>, new: Option<&Arc<Publisher>>) -> String {
    let keeps_hosts = old.zip(new).is_some_and(|(old, new)| old.hosts == new.hosts);
    let shown = |it: &Arc<Publisher>| {
        let hosts = if keeps_hosts { Vec::new() } else { it.hosts.clone() };
        let (id, origin, purge_from) = (it.id.clone(), Arc::clone(&it.origin), it.purge_from.clone());
        json!(Publisher { id, hosts, origin, tokens: Vec::new(), purge_from, ..**it })
    };
    let [was, now] = [old, new].map(|record| record.map_or(Value::Null, shown));
    let names =
        BTreeSet::from_iter([&was, &now].into_iter().flat_map(Value::as_object).flat_map(|it| it.keys()));
    let changed = names.into_iter().filter(|&name| name != "id" && was[name] != now[name]);
    let mut shown = Vec::from_iter(changed.map(|name| match (old, new) {
        (None, _) => format!("{name}={}", now[name]),
        (_, None) => format!("{name}={}", was[name]),
        _ => format!("{name}={} (was {})", now[name], was[name]),
    }));
    shown.sort_by_key(String::len);
    shown.join(" ")
}
