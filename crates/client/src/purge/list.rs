//! Lists of keys. All in a file are checked before any is sent, since a long list takes several requests.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use flate2::read::MultiGzDecoder;
use larkspur_intake::{MAX_BODY_BYTES, MAX_LIST_BYTES, without_comment};
use larkspur_protocol::MAX_REQUEST_PURGES;
use larkspur_service::files;
use serde_json::Value;

use super::key::{GivenKey, GivenKind, is_skipped, trimmed};
use super::sheet;

/// Each may start another column, and so gives a URL one more reading.
const MAX_SEPARATORS: usize = 64;
const ESCAPES: &str =
    "inside a key, write a comma as %2C, a semicolon as %3B, a bar as %7C and a space as %20";

pub fn read(path: &Path, kind: Option<GivenKind>, keys: &mut Vec<GivenKey>) -> Result<()> {
    let ends_in = |path: &Path, end| path.extension().is_some_and(|found| found.eq_ignore_ascii_case(end));
    let (text, name) = if ends_in(path, "gz") {
        let inflate =
            || anyhow::Ok(String::from_utf8(files::read_all(MultiGzDecoder::new(File::open(path)?))?)?);
        (inflate().with_context(|| format!("cannot read {}", path.display()))?, path.with_extension(""))
    } else {
        (files::read_text(path)?, path.into())
    };
    let parsed = if ends_in(&name, "csv") || ends_in(&name, "tsv") {
        kind.map_or_else(|| sheet::kind(&text), Ok).and_then(|kind| parse_sheet(&text, kind, keys))
    } else {
        parse(&text, kind.unwrap_or(GivenKind::Url), keys)
    };
    parsed.with_context(|| format!("nothing was purged: in {}", path.display()))
}

fn parse(text: &str, kind: GivenKind, keys: &mut Vec<GivenKey>) -> Result<()> {
    (1..)
        .zip(lines(text))
        .try_for_each(|(number, line)| add_line(line, kind, keys).with_context(|| format!("line {number}")))
}

pub fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split('\r'))
}

fn parse_sheet(text: &str, kind: GivenKind, keys: &mut Vec<GivenKey>) -> Result<()> {
    for cell in sheet::key_column(text, kind)? {
        add_readings(&cell.text, kind, keys).with_context(|| format!("line {}", cell.line))?;
    }
    Ok(())
}

pub fn add_line(line: &str, kind: GivenKind, keys: &mut Vec<GivenKey>) -> Result<()> {
    let line = trimmed(line.trim_start_matches('\u{feff}'), kind);
    if is_skipped(line, kind) {
        return Ok(());
    }
    let (whole, line) = (line, &line[..without_comment(line.as_bytes()).len()]);
    if kind.at_intake().reads_past_comment(whole.as_bytes()) {
        keys.extend(GivenKey::checked(kind, whole));
    }
    ensure!(
        !line.contains('\t') && !line.ends_with([',', ';']) && !line.starts_with('"'),
        "put one key on each line, with no quotes or other columns, or else name the file .csv; {ESCAPES}"
    );
    add_readings(line, kind, keys)
}

/// `/a,200` may be a page, or `/a` beside its status, so both go. The intake splits tags itself.
fn add_readings(text: &str, kind: GivenKind, keys: &mut Vec<GivenKey>) -> Result<()> {
    let separators =
        text.trim_end().match_indices([' ', '\u{a0}', ',', ';', '|']).filter(|_| kind != GivenKind::Tag);
    let cuts: Vec<_> = separators.map(|(at, _)| at).collect();
    let most_cuts = if kind == GivenKind::Url { MAX_SEPARATORS } else { 0 };
    ensure!(cuts.len() <= most_cuts, "it looks like several columns; {ESCAPES}");
    for end in [text.len()].into_iter().chain(cuts) {
        keys.push(GivenKey::checked(kind, &text[..end])?);
    }
    Ok(())
}

/// `manner` is an object with a request's other fields.
pub fn body(keys: &[GivenKey], manner: &Value) -> Value {
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    keys.iter().for_each(|key| lists.entry(key.kind.field()).or_default().push(&*key.text));
    let mut body = manner.clone();
    lists.into_iter().for_each(|(field, list)| body[field] = list.into());
    body
}

/// Request bodies within the intake's limits, which its history and its feed keep whole, each with its number of keys.
pub fn batches(
    mut keys: &[GivenKey],
    mut all: bool,
    manner: &Value,
    most_bytes: usize,
) -> impl Iterator<Item = (Value, usize)> {
    // With a repeat the limit also counts each key's `www` alias.
    let most = MAX_REQUEST_PURGES / if manner["again_after_s"].is_null() { 1 } else { 2 };
    std::iter::from_fn(move || {
        let (mut readings, mut bytes, mut record_bytes) = (usize::from(all), 0, 0);
        // Escaping can double a key's length, and the last key may run over.
        let fitting = keys.iter().take_while(|key| {
            record_bytes += key.record_bytes;
            let fits = (readings == 0 || readings + key.readings <= most && record_bytes <= MAX_LIST_BYTES)
                && bytes < most_bytes.min(MAX_BODY_BYTES / 4);
            (readings, bytes) = (readings + key.readings, bytes + key.text.len());
            fits
        });
        let batch = keys.split_off(..fitting.count())?;
        let (mut body, size) = (body(batch, manner), batch.len() + usize::from(all));
        body["all"] = std::mem::take(&mut all).into();
        (size > 0).then_some((body, size))
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parsed(text: &str) -> Result<Vec<GivenKey>> {
        let mut keys = Vec::new();
        parse(text, GivenKind::Url, &mut keys).map(|()| keys)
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
            ["/no-host", "https://a.example/x\t200", "https://a.example/x,", "\"https://a.example/x\""]
        {
            let error = parsed(&format!("https://a.example/\n\n{line}\n")).unwrap_err();
            assert!(error.to_string().starts_with("line 3"), "{error:#}");
        }
    }

    #[test]
    fn a_comment_is_dropped_and_what_may_be_a_column_is_read_both_ways() {
        let mut keys = Vec::new();
        parse("a.example/x # why, and when\na.example/y,200 ok\n", GivenKind::Url, &mut keys).unwrap();
        parse("w x # why\n#y\n", GivenKind::Tag, &mut keys).unwrap();
        let texts: Vec<_> = keys.iter().map(|key| &key.text).collect();
        assert_eq!(
            texts,
            ["a.example/x", "a.example/y,200 ok", "a.example/y", "a.example/y,200", "w x", "#y"]
        );
        assert!(parse("a.example/news,200", GivenKind::Prefix, &mut keys).is_err());
    }

    #[test]
    fn what_looks_like_a_comment_may_end_a_files_name() {
        assert_eq!(parsed("a.example/Track # 1.mp3\n").unwrap()[0].text, "a.example/Track # 1.mp3");
    }

    fn sheet_keys(text: &str, kind: GivenKind) -> Result<Vec<String>> {
        let mut keys = Vec::new();
        parse_sheet(text, kind, &mut keys)?;
        Ok(keys.into_iter().map(|key| key.text).collect())
    }

    #[test]
    fn a_sheet_gives_its_column_of_keys_however_it_was_saved() {
        for text in [
            "a.example/x\na.example/y",
            "\u{feff}\"a.example/x\"\r\n\r\n\"a.example/y\"\r\n",
            "URL\na.example/x\na.example/y\n",
            "Address,Status\r\na.example/x,200\r\n,\r\na.example/y,404\r\n",
            "sep=;\nTitle;Page;Share\n\"A; \"\"b\"\"\nc\";a.example/x;1,5\nd;a.example/y;2,5\n",
            "Pages, as of 2.5.\n\nPage,Figures\nURL,Status\na.example/x,200\na.example/y,404\n",
            "from\turl\nb.example/1\ta.example/x\nb.example/2\ta.example/y\n",
            "title,url\n\"#MeToo, five years on\",a.example/x\nsep=arate,a.example/y\n",
            "#,url\n# 1,a.example/x\n#N/A,a.example/y\n",
            "url,note\na.example/x,\"Wrong price, see\nhttps://b.example/1\"\na.example/y,\n",
            "url,image\na.example/x,\n#a.example/z,a.example/z.jpg\na.example/y,\n",
            "title,url\na,a.example/x\nNot out yet,\nb,a.example/y\n",
            "#1,a.example/x\n#2,a.example/y\n",
            "url\n\"a.example/x\n\"\n\"\r\na.example/y\"\n",
            "n,url\n1,a.example/x\n# these, too, went\n2,a.example/y\n",
            "url,note\na.example/x,\n#a.example/z,\"not\nyet\"\na.example/y,\n",
            "url,type\na.example/x,text/html\n#a.example/z,text/html\na.example/y,text/html\n",
            "# why, and when\n1, a.example/x ,text/html\n2,a.example/y,text/html\n",
        ] {
            assert_eq!(sheet_keys(text, GivenKind::Url).unwrap(), ["a.example/x", "a.example/y"], "{text:?}");
        }
        // With no heading, the comma may be part of the URL. And the first tag may be no heading.
        assert_eq!(sheet_keys("a.example/x,y", GivenKind::Url).unwrap(), ["a.example/x,y", "a.example/x"]);
        assert_eq!(sheet_keys("tag\nb\n", GivenKind::Tag).unwrap(), ["tag", "b"]);
        assert_eq!(sheet_keys("Count,Tags\n1,\"a,b\"\n", GivenKind::Tag).unwrap(), ["a,b"]);
        for text in ["n,tag\n# 1,a\n", "# why, and when\ntag,note\na,\"b, c\nd\"\n"] {
            assert_eq!(sheet_keys(text, GivenKind::Tag).unwrap(), ["a"], "{text:?}");
        }
        assert_eq!(sheet_keys("Host\na.example\n", GivenKind::Host).unwrap(), ["a.example"]);
        assert_eq!(sheet_keys("rank,prefix\n#1,a.example\n", GivenKind::Prefix).unwrap(), ["a.example"]);
    }

    #[test]
    fn a_url_is_sent_whole_whatever_blanks_and_delimiters_it_has() {
        assert_eq!(parsed("a.example/x\u{a0}\n").unwrap()[0].text, "a.example/x\u{a0}");
        for (text, wanted) in [
            ("url,n\na.example/x\u{a0},1\n", "a.example/x\u{a0}"),
            ("a.example/Paris, France\n", "a.example/Paris, France"),
            ("a.example/x;v=1,\"Hats, new\"\na.example/y;v=2,Coats\n", "a.example/x;v=1"),
            ("a.example/x;v=1\na.example/12\";v=2\n", "a.example/12\";v=2"),
            ("a.example/x;\"A; b\nc\"\n", "a.example/x"),
        ] {
            let keys = sheet_keys(text, GivenKind::Url).unwrap();
            assert!(keys.contains(&wanted.into()), "{text:?} gives {keys:?}");
        }
    }

    #[test]
    fn a_title_becomes_neither_a_wildcard_nor_part_of_a_host() {
        for (text, wanted) in [
            ("https://a.example;Home\n", &["https://a.example"][..]),
            ("https://a.example,Home\n", &["https://a.example"]),
            ("url;title\na.example/ritz;Ritz 5*\n", &["a.example/ritz"]),
        ] {
            assert_eq!(sheet_keys(text, GivenKind::Url).unwrap(), wanted, "{text:?}");
        }
        let keys = sheet_keys("a.example/img;w=100/a.jpg\na.example/s;\"x\"\n", GivenKind::Url).unwrap();
        assert_eq!(keys[0], "a.example/img;w=100/a.jpg");
        for text in [
            "a.example/ritz;Ritz 5*\n",
            "a.example/x/ritz;Ritz 5*\na.example/b;\"Bed; board\"\n",
            "a.example/ritz,A 5* hotel\n",
        ] {
            let error = sheet_keys(text, GivenKind::Url).unwrap_err().to_string();
            assert!(error.starts_with("line 1: cannot tell"), "{error}");
        }
        assert_eq!(
            sheet_keys("url\na.example/x/Paris, Texas*\n", GivenKind::Url).unwrap()[0],
            "a.example/x/Paris, Texas*"
        );
    }

    #[test]
    fn a_sheet_whose_keys_are_in_doubt_is_refused() {
        for (text, kind, words) in [
            ("a.example/old,a.example/new\n", GivenKind::Url, "heading \"url\""),
            ("a,1\nb,2\n", GivenKind::Tag, "heading \"tag\""),
            ("url,n\na.example/x,1\n/y,2\n", GivenKind::Url, "line 3"),
            ("url,n\r\n\r\na.example/x,1\r\n/y,2\r\n", GivenKind::Url, "line 4"),
            ("Report\nurl,n\n/y,2\n", GivenKind::Url, "line 3"),
            ("/x\na.example/y\n", GivenKind::Url, "line 1"),
            ("url,note\na.example/x,\n,a.example/y\n", GivenKind::Url, "line 3: its key's cell is empty"),
            ("n;url\n1;a.example/x\n/y;\n", GivenKind::Url, "line 3: its key's cell is empty"),
            ("n,url\n1,a.example/x\n#2,/y\n", GivenKind::Url, "line 3"),
            ("url\ttitle\na.example/x\t\"cut short\na.example/y\tb\n", GivenKind::Url, "line 2: a quote"),
            ("title\turl\n\"cut\ta.example/x\nshort\"\ta.example/y\n", GivenKind::Url, "line 2: a quote"),
            ("url,note\na.example/x,\"cut short\na.example/y\n", GivenKind::Url, "line 2: a quote"),
            (
                "title,url\n#MeToo, five years on,https://a.example/x\nz,https://a.example/y\n",
                GivenKind::Url,
                "line 2: it has 3",
            ),
            ("title,host\n#MeToo, x,img.example\nz,b.example\n", GivenKind::Host, "line 2: it has 3"),
            ("title,prefix\n#MeToo, x,img.example\nz,b.example\n", GivenKind::Prefix, "line 2: it has 3"),
            ("url,why\na.example/x,\"\na.example/y,\"\na.example/z,c\n", GivenKind::Url, "line 2: a quote"),
            ("url,why\na.example/x,\"\na.example/y,c\n", GivenKind::Url, "line 2: a quote"),
            ("n,url,why\n#1,a.example/x,b\n#2,a.example/y\n", GivenKind::Url, "line 3: it has 2"),
            ("title,tag\n# 1, x,a\nz,b\n", GivenKind::Tag, "line 2: it has 3"),
            (
                "url,note\n#a.example/z,\"cut\na.example/x,\"b\"\na.example/y,c\n",
                GivenKind::Url,
                "line 2: a quote",
            ),
            ("url\tnote\na.example/y\tc\n# why\t\"cut\na.example/x\tb\n", GivenKind::Url, "line 3: a quote"),
            ("tag\ttitle\na\t\"cut short\nb\tc\n", GivenKind::Tag, "line 2: a quote"),
        ] {
            let error = format!("{:#}", sheet_keys(text, kind).unwrap_err());
            assert!(error.contains(words), "{text:?}: {error}");
        }
    }

    #[test]
    fn a_sheets_heading_says_what_its_keys_are_unless_that_is_in_doubt() {
        for (text, kind) in [
            ("\u{feff}Prefix\r\na.example/news\r\n", Some(GivenKind::Prefix)),
            ("Report\nn;\"hosts\"\n1;a.example\n", Some(GivenKind::Host)),
            ("tag,n\nhost,1\n", Some(GivenKind::Tag)),
            ("url,referrer\na.example/x,a.example/y\n", Some(GivenKind::Url)),
            ("a.example/x,host\n", Some(GivenKind::Url)),
            ("url,tag\na.example/x,\n,hats\n", None),
            ("host,path\na.example,/x\n", None),
            ("Address,Host\na.example/x,a.example\n", None),
            ("Page,Tags\na.example/x,hats\n", None),
        ] {
            assert_eq!(sheet::kind(text).ok(), kind, "{text:?}");
        }
    }

    #[test]
    fn a_batch_has_room_for_every_reading() {
        let keys: Vec<_> = (0..6_000).map(|_| GivenKey::checked(GivenKind::Tag, "a b").unwrap()).collect();
        assert_eq!(
            batches(&keys, false, &json!({}), usize::MAX).map(|(_, size)| size).collect::<Vec<_>>(),
            [5_000, 1_000]
        );
    }

    #[test]
    fn a_batch_fits_its_record_with_each_spelling_and_alias() {
        let url = |page| format!("https://shop.example/list/category?size=m&colour=red&page={page:05}");
        let keys =
            Vec::from_iter((0..10_000).map(|page| GivenKey::checked(GivenKind::Url, &url(page)).unwrap()));
        let sizes = Vec::from_iter(batches(&keys, false, &json!({}), usize::MAX).map(|(_, size)| size));
        let each = 4 * (url(0).len() - "https://".len() + 2);
        assert!(sizes.len() == 3 && sizes.iter().all(|size| size * each <= MAX_LIST_BYTES), "{sizes:?}");
    }

    #[test]
    fn a_key_with_more_readings_than_a_batch_goes_by_itself() {
        let many: String = (0..=MAX_REQUEST_PURGES).map(|number| format!("{number} ")).collect();
        let keys = ["a", &many, "b"].map(|text| GivenKey::checked(GivenKind::Tag, text).unwrap());
        assert_eq!(
            batches(&keys, false, &json!({}), usize::MAX).map(|(_, size)| size).collect::<Vec<_>>(),
            [1, 1, 1]
        );
    }

    #[test]
    fn batches_keep_within_both_limits_and_lose_nothing() {
        for (count, length) in [(25_000, 5), (3_000, 3_000)] {
            let keys: Vec<_> = (0..count)
                .map(|_| GivenKey::checked(GivenKind::Tag, &"\"a".repeat(length / 2)).unwrap())
                .collect();
            let batches: Vec<_> = batches(&keys, true, &json!({}), usize::MAX).collect();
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
