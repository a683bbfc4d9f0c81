//! Joining two lists, of which the first has no final line break, runs two keys together.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};

use super::key::{GivenKey, GivenKind};

/// An intake sees by itself where a second scheme begins. Where there is none, as in `a.example/xb.example/y`, only
/// the hosts of the other keys show the joint. Such a URL goes both whole and in its parts.
///
/// A prefix's parts cover far more than it does: `a.example/sites/a.example/` would empty the site. So one is taken as
/// it is among the first `typed` keys, and refused in a list. `hosts` has those of any earlier keys.
pub fn add_parts(keys: &mut Vec<GivenKey>, typed: usize, hosts: &mut HashSet<String>) -> Result<()> {
    let addresses =
        || keys.iter().enumerate().filter(|(_, key)| matches!(key.kind, GivenKind::Url | GivenKind::Prefix));
    // A relative path such as `blog/one` has no host.
    for host in addresses().map(|(_, key)| split_host(&key.text).0).filter(|host| host.contains(['.', ':'])) {
        if !hosts.contains(host) {
            hosts.insert(host.into());
        }
    }
    let mut parts = Vec::new();
    for (index, GivenKey { kind, text, .. }) in addresses() {
        let mut starts = inner_hosts(text, hosts);
        ensure!(
            starts.is_empty() || index < typed || !kind.at_intake().reads_as_prefix(text.as_bytes()),
            "{text:?} may be two prefixes that have run together: put each on its own line, or if it is one, give it with --prefix"
        );
        starts.retain(|&at| !text[..at].ends_with("://"));
        // Several arguments may have come from lists, through `xargs`. In a lone one, such a segment is a folder's name.
        if typed == 1 && index == 0 {
            starts.retain(|&at| text[..at].ends_with(char::is_alphanumeric));
        }
        if !starts.is_empty() && !kind.at_intake().reads_as_prefix(text.as_bytes()) {
            let bounds = [&[0], &starts[..], &[text.len()]].concat();
            // As one key with its joints marked, the parts are guesses to the intake, which skips any on another's host.
            let marked =
                Vec::from_iter(bounds.windows(2).map(|part| &text[part[0]..part[1]])).join(",https://");
            let marked = GivenKey::checked(*kind, &marked).ok();
            parts.push(marked.filter(|it| !kind.at_intake().reads_as_prefix(it.text.as_bytes())).with_context(|| {
                format!("{text:?} may be a URL and a pattern that have run together: give each by itself, or if it is one URL, write the inner host's dots as %2E")
            })?);
        }
    }
    keys.extend(parts);
    Ok(())
}

/// Where one of `hosts` and a slash come in the path. After `=` that is a parameter's value.
fn inner_hosts(text: &str, hosts: &HashSet<String>) -> Vec<usize> {
    let mut end = text.len() - split_host(text).1.len();
    let in_segments = text[end..].split_inclusive('/').filter_map(|segment| {
        end += segment.len();
        // The longest, since `www.a.example` ends in `a.example`.
        let name = segment.strip_suffix('/')?;
        let (at, _) = name.char_indices().find(|&(at, _)| hosts.contains(&name[at..]))?;
        Some(end - segment.len() + at)
    });
    in_segments.filter(|&at| !text[..at].ends_with('=')).collect()
}

/// The host and any port, as they were written, and what follows the slash after them.
fn split_host(text: &str) -> (&str, &str) {
    let rest = text.strip_prefix("https://").or(text.strip_prefix("http://")).unwrap_or(text);
    rest.split_once('/').unwrap_or((rest, ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn added(texts: &[&str]) -> Vec<String> {
        let mut keys: Vec<_> =
            texts.iter().map(|text| GivenKey::checked(GivenKind::Url, text).unwrap()).collect();
        add_parts(&mut keys, 0, &mut HashSet::new()).unwrap();
        keys.drain(texts.len()..).map(|key| key.text).collect()
    }

    #[test]
    fn keys_that_have_run_together_are_also_read_apart() {
        for parts in [
            ["a.example/?p=1", "b.example/?p=2"],
            ["a.example/x", "a.example/y"],
            ["a.example/x/", "b.example/y"],
            ["https://a.example/x/", "a.example/y"],
            ["a.example/x/", "www.a.example/y"],
        ] {
            assert_eq!(
                added(&[&parts.concat(), "b.example/z", "www.a.example/z"]),
                [parts.join(",https://")]
            );
        }
    }

    #[test]
    fn no_cut_is_made_at_a_relative_paths_first_word_or_in_a_lone_argument_and_none_makes_a_pattern() {
        assert_eq!(added(&["blog/one", "a.example/blog/two"]), [""; 0]);
        let key = |text| vec![GivenKey::checked(GivenKind::Url, text).unwrap()];
        let search = "a.example/search?q=site:a.example/*";
        for text in ["a.example/sites/a.example/a.jpg", search] {
            let mut keys = key(text);
            add_parts(&mut keys, 1, &mut HashSet::new()).unwrap();
            assert_eq!(keys, key(text));
        }
        assert!(add_parts(&mut key(search), 0, &mut HashSet::new()).is_err());
    }

    #[test]
    fn a_prefix_is_never_read_apart() {
        for (kind, text) in [
            (GivenKind::Prefix, "a.example/sites/a.example/"),
            (GivenKind::Prefix, "https://a.example/img/https://a.example/photos/"),
            (GivenKind::Url, "a.example/sites/a.example/*"),
            (GivenKind::Url, "a.example/sites/a.example/* "),
            (GivenKind::Url, "a.example/sites/a.example/(.*)"),
            (GivenKind::Url, "a.example/sites/a.example/.+"),
            (GivenKind::Url, "a.example/sites/a.example/(.+)"),
        ] {
            let mut keys = vec![GivenKey::checked(kind, text).unwrap()];
            add_parts(&mut keys, 1, &mut HashSet::new()).unwrap();
            assert_eq!(keys.len(), 1);
            assert!(
                add_parts(&mut keys, 0, &mut HashSet::new())
                    .unwrap_err()
                    .to_string()
                    .contains("give it with --prefix")
            );
        }
    }

    #[test]
    fn a_parameter_or_another_sites_address_stays_inside() {
        let texts = [
            "a.example/in?next=https://a.example/x",
            "a.example/in?next=a.example/x",
            "https://a.example/w_9/https://b.example/x.jpg",
            "a.example",
        ];
        assert_eq!(added(&texts), [""; 0]);
    }
}
