//! The header lines that keep a reply out of every Larkspur cache, whatever its config says.

use larkspur_keys::Tag;
use sfv::{BareItem, Dictionary, ListEntry, Parser};

use crate::label::LABEL_HEADER;

/// On a reply from which a Larkspur cache has removed tags, or which it may have had in store.
pub const HIDDEN_TAGS_HEADER: &str = "larkspur-tags";

/// An origin that was written for another CDN says in one of these that a page is personal. So does any name that ends
/// in `cdn-cache-control`, as Cloudflare's, Netlify's and Vercel's do.
const FOR_CDNS: [&[u8]; 3] = [b"akamai-cache-control", b"edge-control", b"surrogate-control"];
const PROHIBITIONS: [&[u8]; 5] = [b"bypass-cache", b"no-cache", b"no-store", b"no-store-remote", b"private"];

/// Whether this line of a reply forbids a CDN to store it. `name` is in lower case.
///
/// `Cache-Control` is left to each cache's own rules, since operators overrule what an origin tells browsers.
pub fn forbids_storing(name: &[u8], value: &[u8]) -> bool {
    let forbids = |member| {
        let mut parts = parts(member);
        let directive = parts.next().unwrap_or_default();
        // `Surrogate-Control` may name one cache after a semicolon.
        let is_for_another = name == b"surrogate-control"
            && parts
                .next()
                .is_some_and(|cache| !cache.eq_ignore_ascii_case(b"larkspur") && !cache.contains(&b'='));
        !is_for_another && PROHIBITIONS.iter().any(|known| known.eq_ignore_ascii_case(directive))
    };
    name.ends_with(b"cdn-cache-control") && dictionary_forbids(value)
        || FOR_CDNS.contains(&name) && members(value).any(forbids)
}

/// For a targeted field (RFC 9213). A prohibition holds even in a malformed line, or as a parameter in
/// `max-age=60; private`, since the page may be personal.
fn dictionary_forbids(line: &[u8]) -> bool {
    fn letters(text: &[u8]) -> Vec<u8> {
        text.iter().filter(|byte| byte.is_ascii_alphabetic()).map(u8::to_ascii_lowercase).collect()
    }
    let has_prohibition = |text: &[u8]| {
        let text = letters(text);
        PROHIBITIONS.iter().any(|known| memchr::memmem::find(&text, &letters(known)).is_some())
    };
    let Ok(directives) = Parser::new(line.trim_ascii()).parse::<Dictionary>() else {
        return has_prohibition(line);
    };
    let is_prohibition = |name: &sfv::Key| PROHIBITIONS.contains(&name.as_str().as_bytes());
    directives.iter().any(|(name, entry)| match entry {
        ListEntry::Item(item) => {
            // A string lists the only headers that are private.
            let is_on = !matches!(item.bare_item, BareItem::Boolean(false) | BareItem::String(_));
            is_on && is_prohibition(name) || item.params.keys().any(is_prohibition)
        }
        ListEntry::InnerList(_) => is_prohibition(name),
    })
}

/// Whether a reply's header says who may have the reply, for how long, or what purges it. As a trailer it comes too late
/// to be obeyed, so it keeps the reply out. `name` is in lower case.
pub fn governs_caching(name: &[u8]) -> bool {
    matches!(name, b"age" | b"content-encoding" | b"expires" | b"pragma" | b"set-cookie" | b"vary")
        || name.ends_with(b"-control")
        || name == LABEL_HEADER.as_bytes()
        || Tag::is_header_in_any_case(name)
}

/// Whether a trailer that has come keeps its reply out. A shield always announces [`HIDDEN_TAGS_HEADER`], and sends it only
/// in place of such a trailer of the origin's. `name` is in lower case.
pub fn is_late_header(name: &[u8]) -> bool {
    governs_caching(name) || name == HIDDEN_TAGS_HEADER.as_bytes()
}

/// Whether this line of a reply announces a trailer that [`governs_caching`]. `name` is in lower case.
pub fn announces_late_header(name: &[u8], value: &[u8]) -> bool {
    name == b"trailer" && members(&value.to_ascii_lowercase()).any(|late| governs_caching(late.trim_ascii()))
}

/// Whether this line of a reply shows that another Larkspur cache had a part in it. That cache may lack a purge, and
/// hides the tags. `name` is in lower case.
pub fn is_from_another_cache(name: &[u8], value: &[u8]) -> bool {
    let is_passed = |part: &[u8]| matches!(part, b"fwd=bypass" | b"fwd=method");
    let has_cached = |member| is_larkspur(member) && !parts(member).any(is_passed);
    name == HIDDEN_TAGS_HEADER.as_bytes() || name == b"cache-status" && members(value).any(has_cached)
}

/// Whether a Larkspur edge is in a line of `CDN-Loop`.
pub fn names_larkspur(line: &[u8]) -> bool {
    members(line).any(is_larkspur)
}

fn members(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(|&byte| byte == b',')
}

fn parts(member: &[u8]) -> impl Iterator<Item = &[u8]> {
    member.split(|&byte| byte == b';').map(<[u8]>::trim_ascii)
}

fn is_larkspur(member: &[u8]) -> bool {
    parts(member).next() == Some(b"larkspur")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holds(rule: fn(&[u8], &[u8]) -> bool, line: &str) -> bool {
        let (name, value) = line.split_once(':').unwrap();
        rule(name.as_bytes(), value.as_bytes())
    }

    #[test]
    fn what_forbids_any_cdn_forbids_this_one() {
        for line in [
            "cloudflare-cdn-cache-control: no-store",
            "netlify-cdn-cache-control: max-age=60, Private",
            "cdn-cache-control: no-cache",
            "cdn-cache-control: no-store=?1",
            "cdn-cache-control: max-age=60; private",
            "cdn-cache-control: max-age=60 No_Store",
            "edge-control: no-store",
            "edge-control: bypass-cache",
            "akamai-cache-control: private; max-age=5",
            "surrogate-control: content=\"ESI/1.0\", no-store;larkspur",
        ] {
            assert!(holds(forbids_storing, line), "{line}");
        }
        for line in [
            "cache-control: no-store",
            "edge-control: !no-store, max-age=60s",
            "cdn-cache-control: max-age=60, private=\"Set-Cookie\"",
            "cdn-cache-control: max-age=60, note=\"a, private, b\", no-store=?0",
            "cdn-cache-control: max-age=60, &&",
            "surrogate-control: no-store;other",
        ] {
            assert!(!holds(forbids_storing, line), "{line}");
        }
    }

    #[test]
    fn a_cache_that_only_passed_a_reply_on_had_no_part_in_it() {
        for (line, is_marked) in [
            ("cache-status: other; hit, larkspur; fwd=miss", true),
            ("cache-status: larkspur; hit, larkspur; fwd=bypass", true),
            ("larkspur-tags: hidden", true),
            ("cache-status: larkspur; fwd=bypass; fwd-status=200", false),
            ("cache-status: larkspur; fwd=method; fwd-status=200", false),
            ("cache-status: other; hit", false),
        ] {
            assert_eq!(holds(is_from_another_cache, line), is_marked, "{line}");
        }
    }
}
