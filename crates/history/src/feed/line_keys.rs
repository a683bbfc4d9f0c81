//! A request's keys as the feed gives them, for caches that look a page up by its exact spelling.

use serde::Serialize;

use crate::keys::{KeyKind, KeyList, as_requested, show};
use crate::scope::ReadScope;

/// Under the names that a request has for them.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct FeedKeys {
    urls: Vec<String>,
    tags: Vec<String>,
    prefixes: Vec<String>,
    hosts: Vec<String>,
    all: bool,
}

impl FeedKeys {
    /// A request that was too long to keep whole is widened to everything.
    pub fn of(list: &KeyList, scope: Option<&ReadScope>) -> Self {
        let mut keys = Self { all: list.is_abridged(), ..Self::default() };
        for ((kind, text), spelling) in list.with_spellings() {
            match kind {
                _ if scope.is_some_and(|scope| !scope.is_reached_by((kind, text))) => {}
                KeyKind::Url => {
                    let url = ["https://", &as_requested(text)].concat();
                    let spelt = spelling.map(|it| ["https://", &String::from_utf8_lossy(it)].concat());
                    keys.urls.extend(spelt.filter(|spelt| *spelt != url).into_iter().chain([url]));
                }
                KeyKind::Queries => keys.urls.push(show(kind, text)),
                KeyKind::Tag => keys.tags.push(show(kind, text)),
                KeyKind::Prefix => keys.prefixes.push(show(kind, text)),
                KeyKind::Host => keys.hosts.push(show(kind, text)),
                KeyKind::Everything => keys.all = true,
            }
        }
        keys
    }
}
