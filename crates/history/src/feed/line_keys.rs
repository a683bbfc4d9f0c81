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
                    keys.urls.extend(both(spelt, url));
                }
                KeyKind::Queries => keys
                    .urls
                    .extend(both(Some(show(kind, text)), format!("https://{}?*", as_requested(text)))),
                KeyKind::Tag => keys.tags.push(show(kind, text)),
                KeyKind::Prefix => {
                    keys.prefixes.extend(both(Some(show(kind, text)), as_requested(text).into()))
                }
                KeyKind::Host => keys.hosts.push(show(kind, text)),
                KeyKind::Everything => keys.all = true,
            }
        }
        keys
    }
}

/// A cache may have the page under either.
fn both(escaped: Option<String>, decoded: String) -> impl Iterator<Item = String> {
    escaped.filter(|escaped| *escaped != decoded).into_iter().chain([decoded])
}

#[cfg(test)]
mod tests {
    use larkspur_keys::{Prefix, Url};

    use super::*;
    use crate::keys::MAX_LIST_BYTES;

    fn add(list: &mut KeyList, written: &str) {
        let url = Url::parse(written).unwrap();
        list.push_url(&url);
        list.push_spelling(&url, written.as_bytes());
    }

    #[test]
    fn a_key_comes_as_it_was_spelt_and_decoded() {
        let mut list = KeyList::default();
        for url in ["https://a.example/A%2A", "https://a.example/p?_rsc=/p", "a.example/q"] {
            add(&mut list, url);
        }
        list.push_queries(&Url::parse("a.example/a,b").unwrap());
        list.push_prefix(&Prefix::parse("a.example/c,d").unwrap());
        let FeedKeys { urls, prefixes, .. } = FeedKeys::of(&list, None);
        let targets = ["/A%2A", "/A*", "/p?_rsc=/p", "/p", "/q", "/a%2Cb?*", "/a,b?*"];
        assert_eq!(urls, targets.map(|target| format!("https://a.example{target}")));
        assert_eq!(prefixes, ["a.example/c%2Cd", "a.example/c,d"]);
    }

    #[test]
    fn a_request_is_widened_if_only_its_last_spelling_does_not_fit() {
        let mut list = KeyList::default();
        list.push(KeyKind::Tag, [&vec![b't'; MAX_LIST_BYTES - 10][..]]);
        add(&mut list, "https://a.example/list?size=m&colour=red");
        assert!(FeedKeys::of(&list, None).all && FeedKeys::of(&list.unacknowledged(), None).all);
    }
}
