//! Joining two lists, of which the first has no final line break, runs two keys together.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use larkspur_keys::{Host, Url};

use super::key::{Key, Kind};

const SCHEMES: [&str; 2] = ["http://", "https://"];

/// `a.example/x/https://a.example/y` may be one page or two, so all three go. An address on a host that no key
/// has is left inside, since image servers name other sites in their paths, and those would get the list refused.
///
/// A prefix's parts cover far more than it does: `a.example/sites/a.example/` would empty the site. So one is taken as
/// it is among the first `typed` keys, and refused in a list.
pub fn add_parts(keys: &mut Vec<Key>, typed: usize) -> Result<()> {
    let addresses =
        || keys.iter().enumerate().filter(|(_, key)| matches!(key.kind, Kind::Url | Kind::Prefix));
    let hosts: HashSet<_> = addresses().filter_map(|(_, key)| host(&key.text)).collect();
    let names: HashSet<_> = addresses().map(|(_, key)| authority(&key.text)).collect();
    let mut parts = Vec::new();
    for (index, Key { kind, text, .. }) in addresses() {
        let mut starts = inner_starts(text, &names);
        starts.retain(|&at| host(&text[at..]).is_some_and(|host| hosts.contains(&host)));
        if kind.at_intake().reads_as_prefix(text.as_bytes()) {
            ensure!(
                starts.is_empty() || index < typed,
                "{text:?} may be two prefixes that have run together: put each on its own line, or if it is one, give it with --prefix"
            );
        } else if !starts.is_empty() {
            let bounds = [&[0], &starts[..], &[text.len()]].concat();
            // A part that is no key by itself was not a line of a list.
            parts.extend(bounds.windows(2).flat_map(|part| Key::checked(*kind, &text[part[0]..part[1]])));
        }
    }
    keys.extend(parts);
    Ok(())
}

/// Where a scheme comes, or if none does, one of `names` and a slash. After `=` that is a parameter's value.
fn inner_starts(text: &str, names: &HashSet<&str>) -> Vec<usize> {
    let path = text.len() - without_scheme(text).len() + authority(text).len();
    let is_scheme = |at: &usize| *at > path && SCHEMES.iter().any(|scheme| text[*at..].starts_with(scheme));
    let mut starts: Vec<_> = text.match_indices("http").map(|(at, _)| at).filter(is_scheme).collect();
    if starts.is_empty() {
        // The longest, since `www.a.example` ends in `a.example`.
        let name_before = |end: usize| {
            let segment = text[..end].rfind('/').map_or(0, |slash| slash + 1);
            (segment..end).find(|&at| text.get(at..end).is_some_and(|name| names.contains(name)))
        };
        starts.extend(text.match_indices('/').filter_map(|(end, _)| name_before(end)));
    }
    starts.retain(|&at| at > path && !text[..at].ends_with('='));
    starts
}

fn without_scheme(text: &str) -> &str {
    SCHEMES.iter().find_map(|scheme| text.strip_prefix(scheme)).unwrap_or(text)
}

/// The host and any port, as they were written.
fn authority(text: &str) -> &str {
    let rest = without_scheme(text);
    rest.split_once('/').map_or(rest, |(authority, _)| authority)
}

fn host(text: &str) -> Option<Host> {
    Url::parse(text).ok().map(|url| url.host().clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn added(texts: &[&str]) -> Vec<String> {
        let mut keys: Vec<_> = texts.iter().map(|text| Key::checked(Kind::Url, text).unwrap()).collect();
        add_parts(&mut keys, 0).unwrap();
        keys.drain(texts.len()..).map(|key| key.text).collect()
    }

    #[test]
    fn keys_that_have_run_together_are_also_read_apart() {
        for parts in [
            ["https://a.example/x/", "https://a.example/y/"],
            ["https://a.example/?p=1", "http://b.example/?p=2"],
            ["https://a.example/caf%C3%A9", "https://a.example/y"],
            ["a.example/x", "a.example/y"],
            ["a.example/x/", "b.example/y"],
            ["https://a.example/x/", "a.example/y"],
            ["a.example/x/", "www.a.example/y"],
        ] {
            assert_eq!(added(&[&parts.concat(), "b.example/z", "www.a.example/z"]), parts);
        }
    }

    #[test]
    fn a_prefix_is_never_read_apart() {
        for (kind, text) in [
            (Kind::Prefix, "a.example/sites/a.example/"),
            (Kind::Prefix, "https://a.example/img/https://a.example/photos/"),
            (Kind::Url, "a.example/sites/a.example/*"),
            (Kind::Url, "a.example/sites/a.example/* "),
            (Kind::Url, "a.example/sites/a.example/(.*)"),
            (Kind::Url, "a.example/sites/a.example/.+"),
            (Kind::Url, "a.example/sites/a.example/(.+)"),
        ] {
            let mut keys = vec![Key::checked(kind, text).unwrap()];
            add_parts(&mut keys, 1).unwrap();
            assert_eq!(keys.len(), 1);
            assert!(add_parts(&mut keys, 0).unwrap_err().to_string().contains("give it with --prefix"));
        }
    }

    #[test]
    fn a_parameter_or_another_sites_address_stays_inside() {
        let texts = [
            "a.example/in?next=https://a.example/x",
            "https://a.example/w_9/https://b.example/x.jpg",
            "a.example",
        ];
        assert_eq!(added(&texts), [""; 0]);
    }
}
