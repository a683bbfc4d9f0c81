//! The keys to purge. All are checked before any is sent, since a long list takes several requests.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use larkspur_intake::{MAX_BODY_BYTES, count_readings, without_comment};
use larkspur_protocol::MAX_REQUEST_PURGES;
use larkspur_service::files;
use serde_json::{Value, json};

/// Each may start another column, and so gives a URL one more reading.
const MAX_SEPARATORS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    Url,
    Tag,
    Prefix,
    Host,
}

#[derive(Debug, PartialEq)]
pub struct Key {
    field: &'static str,
    text: String,
    /// How many keys the intake will make of it.
    readings: usize,
}

impl Key {
    pub fn checked(kind: Kind, text: &str) -> Result<Self> {
        let (field, kind) = match kind {
            Kind::Url => ("urls", larkspur_intake::Kind::Url),
            Kind::Tag => ("tags", larkspur_intake::Kind::Tag),
            Kind::Prefix => ("prefixes", larkspur_intake::Kind::Prefix),
            Kind::Host => ("hosts", larkspur_intake::Kind::Host),
        };
        Ok(Self { field, text: text.into(), readings: count_readings(kind, text.as_bytes())? })
    }
}

pub fn read(path: &Path, kind: Kind, keys: &mut Vec<Key>) -> Result<()> {
    let (name, text) = if path == "-" {
        (
            "standard input".into(),
            std::io::read_to_string(std::io::stdin()).context("cannot read standard input")?,
        )
    } else {
        (path.display().to_string(), files::read_text(path)?)
    };
    parse(&text, path.extension().is_some_and(|end| end.eq_ignore_ascii_case("csv")), kind, keys)
        .with_context(|| format!("nothing was purged: in {name}"))
}

fn parse(text: &str, is_csv: bool, kind: Kind, keys: &mut Vec<Key>) -> Result<()> {
    for (number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let line = line.trim_start_matches('\u{feff}').trim();
        // A tag may itself begin with `#`.
        if line.is_empty() || line.starts_with(if kind == Kind::Tag { "# " } else { "#" }) {
            continue;
        }
        let line = &line[..without_comment(line.as_bytes()).len()];
        let add = |text| Key::checked(kind, text).with_context(|| format!("line {number}"));
        let cuts: Vec<_> = line.match_indices([' ', ',', ';', '|']).map(|(at, _)| at).collect();
        let has_columns = line.contains('\t')
            || line.ends_with([',', ';'])
            || is_csv && line.contains([',', ';'])
            || kind != Kind::Tag && cuts.len() > if kind == Kind::Url { MAX_SEPARATORS } else { 0 };
        ensure!(
            !has_columns && !line.starts_with('"'),
            "line {number}: put one key on each line, with no quotes or other columns; \
             inside a key, write a comma as %2C, a semicolon as %3B, a bar as %7C and a space as %20"
        );
        keys.push(add(line)?);
        // `/a,200` may be a page, or `/a` beside its status, so both go. The intake splits tags itself.
        for cut in cuts.into_iter().filter(|_| kind == Kind::Url) {
            keys.push(add(&line[..cut])?);
        }
    }
    Ok(())
}

/// Request bodies within the intake's limits, each with its number of keys.
pub fn batches(mut keys: &[Key], mut all: bool, soft: bool) -> impl Iterator<Item = (Value, usize)> {
    std::iter::from_fn(move || {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        let (mut size, mut readings, mut bytes) = (usize::from(all), usize::from(all), 0);
        // Escaping can double a key's length, and the last key may run over.
        while let [key, rest @ ..] = keys
            && readings + key.readings <= MAX_REQUEST_PURGES
            && bytes < MAX_BODY_BYTES / 4
        {
            lists.entry(key.field).or_default().push(&key.text);
            (keys, size, readings, bytes) = (rest, size + 1, readings + key.readings, bytes + key.text.len());
        }
        let mut body = json!(lists);
        (body["all"], body["soft"]) = (std::mem::take(&mut all).into(), soft.into());
        (size > 0).then_some((body, size))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(text: &str) -> Result<Vec<Key>> {
        let mut keys = Vec::new();
        parse(text, true, Kind::Url, &mut keys).map(|()| keys)
    }

    #[test]
    fn a_list_saved_on_windows_reads_like_a_clean_one() {
        let untidy = parsed("\u{feff}# pages\r\n https://a.example/x \r\n\r\nhttps://a.example/y").unwrap();
        assert_eq!(untidy, parsed("https://a.example/x\nhttps://a.example/y\n").unwrap());
        assert_eq!(untidy.len(), 2);
    }

    #[test]
    fn a_bad_line_is_named() {
        for line in
            ["/no-host", "https://a.example/x\t200", "https://a.example/x,200", "\"https://a.example/x\""]
        {
            let error = parsed(&format!("https://a.example/\n\n{line}\n")).unwrap_err();
            assert!(error.to_string().starts_with("line 3"), "{error:#}");
        }
    }

    #[test]
    fn a_comment_is_dropped_and_what_may_be_a_column_is_read_both_ways() {
        let mut keys = Vec::new();
        parse("a.example/x # why, and when\na.example/y,200 ok\n", false, Kind::Url, &mut keys).unwrap();
        parse("w x # why\n#y\n", false, Kind::Tag, &mut keys).unwrap();
        let texts: Vec<_> = keys.iter().map(|key| &key.text).collect();
        assert_eq!(
            texts,
            ["a.example/x", "a.example/y,200 ok", "a.example/y", "a.example/y,200", "w x", "#y"]
        );
        assert!(parse("a.example/news,200", false, Kind::Prefix, &mut keys).is_err());
    }

    #[test]
    fn a_batch_has_room_for_every_reading() {
        let keys: Vec<_> = (0..6_000).map(|_| Key::checked(Kind::Tag, "a b").unwrap()).collect();
        assert_eq!(batches(&keys, false, false).map(|(_, size)| size).collect::<Vec<_>>(), [5_000, 1_000]);
    }

    #[test]
    fn batches_keep_within_both_limits_and_lose_nothing() {
        for (count, length) in [(25_000, 5), (3_000, 3_000)] {
            let keys: Vec<_> =
                (0..count).map(|_| Key::checked(Kind::Tag, &"\"".repeat(length)).unwrap()).collect();
            let batches: Vec<_> = batches(&keys, true, false).collect();
            assert!(
                batches
                    .iter()
                    .all(|(body, size)| *size <= MAX_REQUEST_PURGES
                        && body.to_string().len() <= MAX_BODY_BYTES)
            );
            assert_eq!(
                batches.iter().map(|(body, _)| body["tags"].as_array().unwrap().len()).sum::<usize>(),
                count
            );
            assert_eq!(batches.iter().filter(|(body, _)| body["all"] == true).count(), 1);
        }
    }
}
