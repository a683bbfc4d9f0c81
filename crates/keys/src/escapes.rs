//! Undoes the escapes that templates, JSON and HTTP clients put on a key.

use std::borrow::Cow;
use std::iter::successors;

use icu_normalizer::ComposingNormalizer;
use percent_encoding::percent_decode;

/// Programs that each escape the same key give `&amp;amp;`.
const MAX_LAYERS: usize = 4;

/// A way to escape text.
#[derive(Clone, Copy)]
pub enum Escape {
    /// `&amp;` and `&#038;`.
    Html,
    /// `%20`.
    Percent,
    /// `\/`, `\"` and `\u0026`, as in JSON and in quoted strings.
    Backslash,
    /// A letter and then its accent, as in the names of files on a Mac.
    Decomposed,
}

impl Escape {
    /// The text, and then the text with one more layer of these escapes undone each time. Nobody can tell an escape
    /// from text that looks like one, so any of them may be what the sender meant.
    pub fn layers<'a>(escapes: &'a [Self], text: &'a [u8]) -> impl Iterator<Item = Cow<'a, [u8]>> {
        let next = |last: &Cow<[u8]>| escapes.iter().find_map(|escape| escape.undo(last)).map(Cow::Owned);
        successors(Some(text.into()), next).take(1 + MAX_LAYERS)
    }

    /// `None` if the text has no such escape.
    pub(crate) fn undo(self, text: &[u8]) -> Option<Vec<u8>> {
        let undone: Vec<u8> = match self {
            _ if !self.may_be_in(text) => return None,
            Self::Html => html_escape::decode_html_entities(str::from_utf8(text).ok()?).as_bytes().into(),
            Self::Percent => percent_decode(text).collect(),
            Self::Decomposed => {
                ComposingNormalizer::new_nfc().normalize(str::from_utf8(text).ok()?).as_bytes().into()
            }
            Self::Backslash => without_backslashes(text),
        };
        (undone != text).then_some(undone)
    }

    fn may_be_in(self, text: &[u8]) -> bool {
        match self {
            Self::Html => text.contains(&b'&'),
            Self::Percent => text.contains(&b'%'),
            Self::Backslash => text.contains(&b'\\'),
            // The first combining accent is U+0300, which begins with this byte.
            Self::Decomposed => text.iter().any(|&byte| byte >= 0xcc),
        }
    }
}

/// A backslash before a letter stays, as in the class name `App\Post`.
fn without_backslashes(mut text: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(text.len());
    while let [first, rest @ ..] = text {
        let mut units = Vec::new();
        while let Some(unit) = utf16_escape(text) {
            units.push(unit);
            text = &text[6..];
        }
        match (first, rest) {
            _ if !units.is_empty() => out.extend(String::from_utf16_lossy(&units).bytes()),
            (b'\\', [sign, rest @ ..]) if sign.is_ascii_punctuation() => {
                out.push(*sign);
                text = rest;
            }
            _ => {
                out.push(*first);
                text = rest;
            }
        }
    }
    out
}

fn utf16_escape(text: &[u8]) -> Option<u16> {
    let digits = text.strip_prefix(br"\u")?.get(..4)?;
    digits.iter().try_fold(0, |unit, &digit| Some(unit << 4 | char::from(digit).to_digit(16)? as u16))
}
