//! The header lines that the plugin stores with a copy.
//!
//! Debian's Traffic Server checks a whole head each time that a line is added, which costs a tenth of a hit. Changing a
//! value costs little. So a copy has just the lines that its readers get, and one of them holds the stamp until then.

use larkspur_policy::stacked::{shows_removed_tags, tags_mark};
use larkspur_policy::{HeaderLine, is_tag_header};

use crate::head::MessageHead;

/// It holds the stamp, and then each tag header after a tab. One with no name is a target that the fetch went on to.
const TAGS: &str = "Larkspur-Tags";
pub const EDGE: &str = "Larkspur-Edge";
const STATUS: &str = "Cache-Status";
/// Readers get this only if the plugin is removed.
const UNGUARDED: &[u8] = b"larkspur; detail=unguarded";

fn stamp_and_tags<'a>(copy: &'a MessageHead<'_>) -> (&'a [u8], &'a [u8]) {
    let value = copy.get(TAGS).unwrap_or_default();
    value.split_at(memchr::memchr(b'\t', value).unwrap_or(value.len()))
}

pub fn stamp<'a>(copy: &'a MessageHead<'_>) -> &'a [u8] {
    stamp_and_tags(copy).0
}

fn hidden_lines<'a>(copy: &'a MessageHead<'_>) -> impl Iterator<Item = HeaderLine<'a>> {
    stamp_and_tags(copy).1.split(|&byte| byte == b'\t').filter_map(|line| {
        memchr::memchr(b':', line).map(|colon| HeaderLine { name: &line[..colon], value: &line[colon + 1..] })
    })
}

/// Those that a redirect or a late rewrite gave the copy's fetch. A later reader's request does not show them.
pub fn targets<'a>(copy: &'a MessageHead<'_>) -> impl Iterator<Item = &'a [u8]> {
    hidden_lines(copy).filter(|line| line.name.is_empty()).map(|line| line.value)
}

fn tag_lines<'a>(copy: &'a MessageHead<'_>) -> impl Iterator<Item = HeaderLine<'a>> {
    hidden_lines(copy).filter(|&line| !line.name.is_empty() && !shows_removed_tags(line))
}

/// With the tag headers among them.
pub fn lines<'a>(copy: &'a MessageHead<'_>) -> impl Iterator<Item = HeaderLine<'a>> {
    copy.lines().into_iter().chain(tag_lines(copy))
}

/// As they were before [`write`].
pub fn upstream_lines<'a>(copy: &'a MessageHead<'_>) -> impl Iterator<Item = HeaderLine<'a>> {
    lines(copy)
        .filter(|line| !line.name.eq_ignore_ascii_case(TAGS.as_bytes()))
        .map(|line| HeaderLine { value: line.value.strip_suffix(UNGUARDED).unwrap_or(line.value), ..line })
}

/// Call it for each upstream reply. A 304's lines take the place of those of the copy that it has `renewed`.
pub fn write(
    reply: &mut MessageHead<'_>,
    stamp: &str,
    targets: &[Vec<u8>],
    renewed: Option<MessageHead<'_>>,
) {
    let (mut hidden, mut tag_names, mut statuses) = (stamp.as_bytes().to_vec(), Vec::new(), Vec::new());
    let mut hide = |HeaderLine { name, value }: HeaderLine<'_>| {
        hidden.extend([b"\t", name, b":"].concat());
        hidden.extend(value.iter().map(|&byte| if byte == b'\t' { b' ' } else { byte }));
    };
    for line in reply.lines() {
        if is_tag_header(line.name) {
            hide(line);
            tag_names.push(line.name.to_vec());
        } else if shows_removed_tags(line) {
            hide(line);
        } else if line.name.eq_ignore_ascii_case(STATUS.as_bytes()) {
            statuses.extend([line.value, b", "].concat());
        }
    }
    renewed.iter().filter(|_| tag_names.is_empty()).flat_map(tag_lines).for_each(&mut hide);
    targets.iter().for_each(|target| hide(HeaderLine { name: b"", value: target }));
    tag_names.iter().for_each(|name| reply.remove(name));
    reply.remove("Larkspur-Label");
    if reply.get("Trailer").is_some_and(|name| name.eq_ignore_ascii_case(TAGS.as_bytes())) {
        reply.remove("Trailer");
    }
    reply.set(TAGS, hidden);
    reply.set(STATUS, [&statuses, UNGUARDED].concat());
    reply.set(EDGE, "");
}

/// Gives the other two lines of a reader's reply their true values.
pub fn fill_in(reply: &mut MessageHead<'_>, status: &str, edge: &[u8]) {
    match reply.get(STATUS).map(|list| list.strip_suffix(UNGUARDED)) {
        Some(Some([])) => reply.change(STATUS, status),
        Some(Some(others)) => reply.change(STATUS, [others, status.as_bytes()].concat()),
        _ => reply.add(STATUS, status),
    }
    if edge.is_empty() { reply.remove(EDGE) } else { reply.change(EDGE, edge) }
}

/// Gives a reader's reply its tag headers back.
pub fn show_tags(reply: &mut MessageHead<'_>) {
    let lines = Vec::from_iter(tag_lines(reply).map(|line| [line.name, line.value].map(<[u8]>::to_vec)));
    // A copy from before the plugin keeps its own lines through a 304.
    lines.iter().for_each(|[name, _]| reply.remove(name));
    lines.iter().for_each(|[name, value]| reply.add(name, value));
}

/// `is_shown` if the reply has had them back.
pub fn hide_tags(reply: &mut MessageHead<'_>, is_shown: bool) {
    let is_removed = |line: HeaderLine<'_>| shows_removed_tags(line) || !is_shown && !line.name.is_empty();
    let has_removed = hidden_lines(reply).any(is_removed);
    reply.change(TAGS, tags_mark(has_removed).value);
}
