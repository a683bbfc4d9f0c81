//! Tags, and the one function that finds them both in an origin's header and in a purge.

use crate::key::refuse_controls;
use crate::spelling::{self, Buffer, is_blank, is_invisible};
use crate::{Escape, KeyError};

/// Every hit reads one word of memory for each tag. A reply with more is not cached.
pub const MAX_TAGS: usize = 16_384;

const ESCAPES: [Escape; 4] = [Escape::Html, Escape::Percent, Escape::Backslash, Escape::Decomposed];

/// One tag, of any length, in lower case and without surrounding blanks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tag(pub(crate) Buffer);

impl Tag {
    /// Takes the text as one tag. Text from an origin or a publisher goes through [`Self::readings`].
    pub fn parse(tag: impl AsRef<[u8]>) -> Result<Self, KeyError> {
        let tag = tag.as_ref().trim_ascii();
        if tag.is_empty() {
            return Err(KeyError::EmptyTag);
        }
        refuse_controls(tag)?;
        if !tag.is_ascii() {
            return Ok(Self(Buffer::from_slice(spelling::text(tag).to_lowercase().as_bytes())));
        }
        let mut lower = Buffer::from_slice(tag);
        lower.make_ascii_lowercase();
        Ok(Self(lower))
    }

    /// In its one spelling, which is UTF-8.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Gives every tag that `list` may name, some of them twice. A copy carries all the readings of its headers and
    /// a purge names all of its own, so the two meet however each side has joined, quoted or escaped a tag.
    ///
    /// Blanks and commas always separate tags. A semicolon, a bar, an escape, or a quote or bracket at either end may
    /// be part of a tag or not, so a word counts both ways.
    ///
    /// Each cut makes tags that share a part reach each other. So there is none at an inner quote, as in
    /// `Post:{"id":"17"}`, or at a percent-escaped bar or semicolon: `auth0%7C17` names one user.
    pub fn readings(list: &[u8], mut found: impl FnMut(Self)) {
        for word in Self::words(list) {
            if Self::is_plain(word) {
                found(Self::parse(word).expect("a plain word has no control character"));
                continue;
            }
            for part in whole_and_parts(&spelling::text(word), |letter| letter == '|') {
                read_unescaped(part, &mut found);
                // The semicolon of `&amp;` separates nothing.
                let bare = Escape::layers(&[Escape::Html], part.as_bytes()).last().unwrap_or_default();
                for part in parts(&spelling::text(&bare), |letter| letter == ';') {
                    read_unescaped(part, &mut found);
                }
            }
        }
    }

    /// The spelling that it shares with every tag that has the same capitals, if that is another. Small letters alone
    /// keep `ß` from `ss`, `ς` from `σ`, and Turkish `ı` and `İ` from `i`.
    ///
    /// It is a further reading, and not the tag's only one, since stored copies and logged purges have the other.
    fn folded(&self) -> Option<Self> {
        let text = str::from_utf8(&self.0).ok().filter(|text| !text.is_ascii())?;
        let small = String::from_iter(text.chars().flat_map(char::to_uppercase).flat_map(char::to_lowercase));
        let folded = small.replace("i\u{307}", "i");
        (folded != text).then(|| Self(Buffer::from_slice(folded.as_bytes())))
    }

    pub fn words(list: &[u8]) -> impl Iterator<Item = &[u8]> {
        list.split(|byte| *byte == b',' || byte.is_ascii_whitespace()).filter(|word| !word.is_empty())
    }

    /// Whether the text is its own only reading. Nearly every tag is, and one pass with no early exit shows it.
    pub fn is_plain(text: &[u8]) -> bool {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() | matches!(byte, b'-'..=b':' | b'_' | b'=');
        text.iter().fold(true, |all, &byte| all & is_plain(byte))
    }
}

fn read_unescaped(text: &str, found: &mut impl FnMut(Tag)) {
    for layer in Escape::layers(&ESCAPES, text.as_bytes()) {
        Tag::words(&layer).for_each(|word| read_word(&spelling::text(word), found));
    }
}

fn read_word(word: &str, found: &mut impl FnMut(Tag)) {
    if Tag::is_plain(word.as_bytes()) {
        return Tag::parse(word).into_iter().for_each(found);
    }
    for part in whole_and_parts(word, is_wide_blank) {
        let bare = part.trim_matches(is_wrapper);
        // If a lone bracket were a tag, every list that is printed as an array would match every other.
        if !bare.is_empty() {
            let unquoted = part.trim_matches(['"', '\'', '[', ']']);
            [part, unquoted, bare]
                .chunk_by(|one, next| one == next)
                .flat_map(|same| Tag::parse(same[0]))
                .for_each(|tag| {
                    let folded = tag.folded();
                    [tag].into_iter().chain(folded).for_each(&mut *found);
                });
        }
    }
}

fn whole_and_parts(text: &str, is_separator: impl Fn(char) -> bool) -> impl Iterator<Item = &str> {
    [text].into_iter().chain(parts(text, is_separator))
}

/// There are none if the text has no separator.
fn parts(text: &str, is_separator: impl Fn(char) -> bool) -> impl Iterator<Item = &str> {
    text.split(is_separator).filter(|part| (1..text.len()).contains(&part.len()))
}

/// A no-break space may be inside an origin's tag, or between two that were copied from a page.
fn is_wide_blank(letter: char) -> bool {
    !letter.is_ascii() && is_blank(letter)
}

/// What a printed list or a pasted document leaves at the ends of a tag.
fn is_wrapper(letter: char) -> bool {
    "\"'`[](){}<>;|\\‘’“”".contains(letter) || !letter.is_ascii() && is_invisible(letter)
}
