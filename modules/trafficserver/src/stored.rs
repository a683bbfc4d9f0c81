//! The header lines that the plugin stores with a copy.
//!
//! Debian's Traffic Server checks a whole head each time that a line is added, which costs a tenth of a hit. Changing a
//! value costs little. So a copy has just the lines that its readers get, and one of them holds the stamp until then.

use larkspur_policy::{HeaderLine, is_tag_header};

use crate::head::Head;

/// It holds the stamp, and then each tag header after a tab.
const TAGS: &str = "Larkspur-Tags";
const EDGE: &str = "Larkspur-Edge";
const STATUS: &str = "Cache-Status";
/// Readers get this only if the plugin is removed.
const UNGUARDED: &[u8] = b"larkspur; detail=unguarded";

fn stamp_and_tags<'a>(copy: &'a Head<'_>) -> (&'a [u8], &'a [u8]) {
    let value = copy.get(TAGS).unwrap_or_default();
    value.split_at(memchr::memchr(b'\t', value).unwrap_or(value.len()))
}

pub fn stamp<'a>(copy: &'a Head<'_>) -> &'a [u8] {
    stamp_and_tags(copy).0
}

/// With the tag headers among them.
pub fn lines<'a>(copy: &'a Head<'_>) -> impl Iterator<Item = HeaderLine<'a>> {
    let tags = stamp_and_tags(copy).1.split(|&byte| byte == b'\t').filter_map(|line| {
        memchr::memchr(b':', line).map(|colon| HeaderLine { name: &line[..colon], value: &line[colon + 1..] })
    });
    copy.lines().into_iter().chain(tags)
}

/// Call it for each upstream reply. A 304's lines take the place of those of the copy that it has `renewed`.
pub fn write(reply: &mut Head<'_>, stamp: &str, renewed: Option<Head<'_>>) {
    let (mut names, mut tags, mut statuses) = (vec![b"Larkspur-Label".to_vec()], Vec::new(), Vec::new());
    for HeaderLine { name, value } in reply.lines() {
        if is_tag_header(name) {
            tags.extend([b"\t", name, b":"].concat());
            tags.extend(value.iter().map(|&byte| if byte == b'\t' { b' ' } else { byte }));
            names.push(name.to_vec());
        } else if name.eq_ignore_ascii_case(STATUS.as_bytes()) {
            statuses.extend([value, b", "].concat());
        }
    }
    let old_tags = renewed.as_ref().filter(|_| tags.is_empty()).map(|copy| stamp_and_tags(copy).1);
    names.iter().for_each(|name| reply.remove(name));
    reply.set(TAGS, [stamp.as_bytes(), old_tags.unwrap_or(&tags)].concat());
    reply.set(STATUS, [&statuses, UNGUARDED].concat());
    reply.set(EDGE, "");
}

/// Gives the lines of a reader's reply their true values.
pub fn fill_in(reply: &mut Head<'_>, status: &str, edge: &[u8]) {
    hide_tags(reply);
    match reply.get(STATUS).map(|list| list.strip_suffix(UNGUARDED)) {
        Some(Some([])) => reply.change(STATUS, status),
        Some(Some(others)) => reply.change(STATUS, [others, status.as_bytes()].concat()),
        _ => reply.add(STATUS, status),
    }
    if edge.is_empty() { reply.remove(EDGE) } else { reply.change(EDGE, edge) }
}

pub fn hide_tags(reply: &mut Head<'_>) {
    reply.change(TAGS, "hidden");
}
