//! A page's tags and a purge's meet, however each side has joined, quoted and escaped them.

use std::collections::HashSet;

use larkspur_keys::Tag;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode, utf8_percent_encode};
use proptest::prelude::*;
use proptest::sample::select;

const HEADERS: [&str; 5] = ["surrogate-key", "cache-tag", "cache-groups", "xkey", "x-cache-tags"];
const SEPARATORS: [&str; 10] = [" ", ",", ", ", "\t", ";", "; ", "|", " | ", "\u{a0}", "\u{200b}"];
const QUOTES: [(&str, &str); 6] = [("", ""), ("", ""), ("\"", "\""), ("'", "'"), ("`", "`"), ("“", "”")];
const ENDS: [(&str, &str); 8] =
    [("", ""), ("", ""), ("[", "]"), ("[ ", " ]"), ("(", ")"), ("{", "}"), (";", ";"), ("|", "|")];
/// None is a reading of another.
const TAGS: [&str; 14] = [
    "news",
    "node:17",
    "Été",
    "/dist/*",
    "a+b",
    "r&d",
    "items[0]",
    "rust_(language)",
    r"App\Post",
    "100%",
    "l'eau",
    "🙂",
    r#"Post:{"id":"100"}"#,
    r#"Post:{"id":"101"}"#,
];
/// Letters, and all of ASCII's punctuation but the comma and the signs that begin an escape.
const AFFIX: &str = r#"[a-zé!"\#$'()*+./:;<=>?@\[\]^_`{|}~-]{0,8}"#;
const ESCAPES: [fn(&str) -> String; 6] = [
    |text| text.replace('é', "e\u{301}").replace('É', "E\u{301}"),
    |text| text.to_owned(),
    |text| text.to_owned(),
    // An escaped bar or semicolon is part of a tag, so this leaves those alone.
    |text| percent_encoded(text).replace("%7C", "|").replace("%3B", ";"),
    |text| text.replace('&', "&amp;").replace('"', "&quot;").replace('\'', "&#39;"),
    |text| {
        let escaped = text.encode_utf16().map(|unit| match unit {
            0x22 | 0x2f | 0x5c => format!("\\{}", unit as u8 as char),
            ..0x80 => (unit as u8 as char).to_string(),
            _ => format!("\\u{unit:04x}"),
        });
        escaped.collect()
    },
];

fn percent_encoded(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}

/// Some of the tags, and a list of them as some program would write it.
fn list() -> impl Strategy<Value = (Vec<&'static str>, String)> {
    let tags = proptest::sample::subsequence(&TAGS[..], 1..4).prop_shuffle();
    (tags, select(&SEPARATORS), select(&QUOTES), select(&ENDS), select(&ESCAPES), any::<bool>()).prop_map(
        |(tags, separator, (open, close), (start, end), escape, is_upper)| {
            let quoted: Vec<_> = tags.iter().map(|tag| format!("{open}{tag}{close}")).collect();
            let list = format!("{start}{}{end}", quoted.join(separator));
            (tags, escape(&if is_upper { list.to_uppercase() } else { list }))
        },
    )
}

fn of_page(header: &str, line: &str) -> HashSet<Tag> {
    let mut tags = HashSet::new();
    Tag::for_each_in_header(header, line.as_bytes(), |tag| _ = tags.insert(tag));
    tags
}

fn of_purge(text: &str) -> HashSet<Tag> {
    let mut tags = HashSet::new();
    Tag::readings(text.as_bytes(), |tag| _ = tags.insert(tag));
    tags
}

/// How 0.4.0 read a list on both sides: its words, with and without quotes, as sent and unescaped.
fn released_words(text: &str) -> Vec<String> {
    let both = format!("{text} {}", percent_decode(text.as_bytes()).decode_utf8_lossy());
    let words = both.split([',', ' ', '\t']).flat_map(|word| {
        let bare = word.trim_matches(['"', '\'', '[', ']']);
        let is_quoted = word.matches(['"', '\'']).count() > bare.matches(['"', '\'']).count();
        [word, if is_quoted { bare } else { word }]
    });
    words.map(str::to_owned).collect()
}

fn released_page(line: &str) -> HashSet<Tag> {
    released_words(line).iter().flat_map(Tag::parse).collect()
}

/// A purge was also cut at bars, semicolons and other spaces.
fn released_purge(text: &str) -> HashSet<Tag> {
    let words = released_words(text);
    let parts =
        words.iter().flat_map(|word| word.split(['|', ';']).chain(word.split_whitespace()).chain([&**word]));
    parts.flat_map(Tag::parse).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn a_purge_reaches_a_page_exactly_if_they_have_a_tag_in_common(
        header in select(&HEADERS), (carried, line) in list(), (named, text) in list()
    ) {
        let (page, purge) = (of_page(header, &line), of_purge(&text));
        let common: Vec<_> = page.intersection(&purge).map(|tag| tag.as_bytes().escape_ascii().to_string()).collect();
        prop_assert_eq!(!common.is_empty(), carried.iter().any(|tag| named.contains(tag)), "{:?}", common);
    }

    #[test]
    fn what_matched_in_0_4_0_still_matches_its_copies_and_its_logs(
        header in select(&HEADERS), (carried, line) in list(), (named, text) in list()
    ) {
        let (stamped, logged) = (released_page(&line), released_purge(&text));
        // A lone bracket or bar was a tag too, and made strangers match.
        let is_real = |tag: &Tag| carried.iter().filter(|it| named.contains(it)).any(|it| !of_purge(it).is_disjoint(&of_purge(&String::from_utf8_lossy(tag.as_bytes()))));
        if stamped.intersection(&logged).any(is_real) {
            prop_assert!(!stamped.is_disjoint(&of_purge(&text)), "a copy of 0.4.0 is missed");
            prop_assert!(!logged.is_disjoint(&of_page(header, &line)), "a purge of 0.4.0 misses");
        }
    }

    /// Only blanks, commas, bars and semicolons may cut a tag, and the last two not if the purge escapes them.
    #[test]
    fn a_purge_of_one_tag_spares_those_that_differ_only_in_a_number(
        header in select(&HEADERS), before in AFFIX, after in AFFIX, escapes in any::<[bool; 2]>()
    ) {
        let written = |number: u32, is_escaped: bool| {
            let tag = format!("{before}{number}{after}");
            if is_escaped { percent_encoded(&tag) } else { tag }
        };
        let has_separator = before.contains(['|', ';']) || after.contains(['|', ';']);
        let purge = of_purge(&written(100, escapes[0] || has_separator));
        prop_assert!(!purge.is_disjoint(&of_page(header, &written(100, escapes[1]))));
        prop_assert!(purge.is_disjoint(&of_page(header, &written(101, escapes[1]))), "{:?}", purge);
    }

    #[test]
    fn any_text_reaches_a_page_that_has_it(header in select(&HEADERS), text in r#"[ab%27C0&#;|,"'\[\]\\u é]{0,12}"#) {
        prop_assert!(of_purge(&text).is_subset(&of_page(header, &text)));
    }
}

#[test]
fn an_escaped_separator_or_an_inner_quote_is_part_of_the_tag() {
    for (named, carried) in [
        ("auth0%7C17", "auth0|17"),
        ("product%3B17", "product;17"),
        ("product%3B17", "product%3B17"),
        (r#"Post:{"id":"17"}"#, r#"Post:{"id":"17"}"#),
    ] {
        let reaches = |tag: &str| !of_purge(named).is_disjoint(&of_page("xkey", &format!("all {tag}")));
        assert!(reaches(carried) && !reaches(&carried.replace("17", "18")), "{named}");
    }
}

#[test]
fn a_tag_is_reached_as_fastlys_sdks_alter_it() {
    for (sent, carried) in
        [("c", "c#1"), ("app/post/7", r"App\Post/7"), ("a/b", r"a\b#1"), ("a%5Cb", r"a\b#1")]
    {
        assert!(!of_purge(sent).is_disjoint(&of_page("xkey", &format!("all {carried}"))), "{carried}");
    }
    assert!(of_purge("c#1").is_disjoint(&of_page("xkey", "c c#2")));
}

#[test]
fn an_item_of_several_words_is_still_reached_by_a_purge_of_0_1_0() {
    for (header, line, whole) in [
        ("cache-tag", "a,big hat", "big hat"),
        ("surrogate-key", "a b,c", "b,c"),
        ("cache-groups", r#""a", "b, c""#, "b, c"),
    ] {
        assert!(of_page(header, line).contains(&Tag::parse(whole).unwrap()), "{line}");
    }
}

#[test]
fn letter_case_makes_no_difference_in_any_script_and_the_keys_of_0_5_0_stay() {
    let letters = ('\u{80}'..=char::MAX).filter(|letter| letter.is_lowercase() || letter.is_uppercase());
    let words = letters.map(|letter| format!("a{letter}.b")).map(|word| [word.to_uppercase(), word]);
    let known =
        [["νεος.κοσμος", "ΝΕΟΣ.ΚΟΣΜΟΣ"], ["kadın", "KADIN"], ["STRAẞE", "strasse"], ["İZMİR", "izmir"]];
    for [one, other] in words.chain(known.map(|pair| pair.map(String::from))) {
        for (carried, named) in [(&one, &other), (&other, &one)] {
            assert!(!of_page("xkey", carried).is_disjoint(&of_purge(named)), "{named} misses {carried}");
            let released = Tag::parse(carried).unwrap();
            assert_eq!(released.as_bytes(), carried.to_lowercase().as_bytes());
            assert!(of_page("xkey", carried).contains(&released) && of_purge(carried).contains(&released));
        }
    }
    assert!(of_page("xkey", "café").is_disjoint(&of_purge("CAFE")));
}

#[test]
fn each_of_a_frameworks_tags_is_read_as_its_own_cache_reads_it() {
    for (name, line, wanted) in [("x-litespeed-tag", "a, public:ab", "ab"), ("typo3-pid", "7, 8", "pageId_8")]
    {
        let mut found = Vec::new();
        Tag::for_each_in_header(name, line.as_bytes(), |tag| found.push(tag));
        assert!(found.contains(&Tag::parse(wanted).unwrap()), "{line} lacks {wanted}");
    }
}
