use larkspur_keys::{Fingerprinter, Host, KeyError, Prefix, PublisherKeys, Tag, Url};
use larkspur_types::Fingerprint;
use proptest::prelude::*;

fn keys() -> PublisherKeys {
    Fingerprinter::new([7; 32]).publisher("p0")
}

fn url(spelling: impl AsRef<[u8]>) -> Fingerprint {
    keys().url(&Url::parse(spelling).unwrap())
}

fn covers(prefix: &str, url: &str) -> bool {
    let prefix = keys().prefix(&Prefix::parse(prefix).unwrap());
    keys().implicit(&Url::parse(url).unwrap()).any(|key| key == prefix)
}

#[test]
fn spellings_of_one_url_match() {
    let families: &[&[&[u8]]] = &[
        &[
            b"https://a.example/",
            b"HTTP://A.Example.:80",
            b"a.example",
            b"//u:p@a.example:443/?#x",
            b" a.example/b/..\r\n",
        ],
        &[b"a.example/caf%C3%A9", b"a.example/caf%c3%a9", "a.example/café".as_bytes(), b"a.example/caf\xE9"],
        &[
            b"xn--bcher-kva.example/",
            "BÜCHER.example".as_bytes(),
            b"b\xFCcher.example",
            b"b%C3%BCcher.example",
        ],
        &[b"a.example/a/c", b"a.example/a/./b/../c", b"a.example/../%61/b/%2E%2e/c#top"],
        &[b"a.example/a b?x=1&y=%7C", b"a.example/a%20b?y=|&&%78=1"],
        &[b"a.example/hat", b"a.example/hat?_rsc", b"a.example/hat?_rsc=1x", b"a.example/hat?%5Frsc=&_rsc=2"],
        &[b"a.example/hat?a=1&z=2", b"a.example/hat?z=2&a=1&_rsc=1x"],
        &[b"a.example/100%", b"a.example/100%25"],
        &[b"a.example/a%2fb?u=http://b/", b"a.example/a%2Fb?u=http%3A%2F%2Fb%2F"],
        &[b"http://[::1]:8080/a", b"[0:0::1]/a"],
    ];
    for family in families {
        for spelling in *family {
            assert_eq!(url(spelling), url(family[0]), "{}", spelling.escape_ascii());
        }
    }
}

#[test]
fn different_urls_stay_apart() {
    let targets = [
        "/a",
        "/A",
        "/a/",
        "//a",
        "/a/b",
        "/a%2Fb",
        "/a%252Fb",
        "/a?b",
        "/a%3Fb",
        "/a+b",
        "/a b",
        "/?a&b",
        "/?a%26b",
        "/a?_rscs=1",
        "/a?b=_rsc",
        "/a?b_rsc",
    ];
    let distinct: std::collections::HashSet<_> =
        targets.iter().map(|target| url(format!("a.example{target}"))).collect();
    assert_eq!(distinct.len(), targets.len());
}

#[test]
fn a_purge_of_every_query_reaches_the_data_of_next_js() {
    let page = Url::parse("a.example/hat?_rsc=1x").unwrap();
    assert!(keys().implicit(&page).any(|key| key == keys().queries(&page)));
}

#[test]
fn a_purge_reaches_a_file_whose_question_mark_it_left_unescaped() {
    let reaches = |purged: &str, read: &str| {
        let [purged, read] = [purged, read].map(|target| Url::parse(format!("a.example{target}")).unwrap());
        keys().implicit(&read).any(|key| key == keys().url(&purged))
    };
    for (purged, read) in [
        ("/a?b=c", "/a%3Fb=c"),
        ("/a?b=c", "/a%3fb%3Dc"),
        ("/d/é?y=2&x=1/e", "/d/%C3%A9%3Fy%3D2%26x%3D1/e"),
        ("/a?b=c?d=e", "/a%3Fb=c%3Fd=e"),
        ("/a?b=c?v=3", "/a%3Fb=c?v=3"),
    ] {
        assert!(reaches(purged, read), "{read}");
    }
    for (purged, read) in [("/a", "/a%3Fb=c"), ("/a%3Fb=c", "/a?b=c"), ("/a?b=c", "/a%253Fb=c")] {
        assert!(!reaches(purged, read), "{read}");
    }
}

#[test]
fn prefixes_match_whole_segments() {
    for inside in ["a.example/b", "a.example/b/", "a.example/b?c", "a.example/%62/c/d"] {
        assert!(covers("a.example/b", inside) && covers("https://A.example/b/", inside), "{inside}");
    }
    for outside in ["a.example/bc", "a.example/c/b", "a.example/B", "b.example/b", "a.example/b/../c"] {
        assert!(!covers("a.example/b", outside), "{outside}");
    }
    assert!(covers("a.example/", "a.example/b"));
    assert!(covers(&format!("a.example{}", "/x".repeat(31)), &format!("a.example{}", "/x".repeat(40))));
}

#[test]
fn keys_that_can_never_match_are_refused() {
    for no_host in ["", "/path", "https:///path", "https:/a.example", "?a"] {
        assert_eq!(Url::parse(no_host).unwrap_err(), KeyError::NoHost, "{no_host}");
    }
    assert_eq!(Url::parse("ftp://a.example/").unwrap_err(), KeyError::BadScheme);
    assert_eq!(Url::parse("a b.example/").unwrap_err(), KeyError::BadHost);
    assert_eq!(Url::parse("a.example/a\nb").unwrap_err(), KeyError::ControlCharacter);
    assert_eq!(Url::parse(format!("a.example/{}", "a".repeat(70_000))).unwrap_err(), KeyError::TooLong);
    assert_eq!(Host::parse("*.example").unwrap_err(), KeyError::Wildcard);
    assert_eq!(Host::parse("https://a.example/").unwrap_err(), KeyError::BadHost);
    assert_eq!(Prefix::parse("a.example/a/*").unwrap_err(), KeyError::Wildcard);
    assert_eq!(Prefix::parse("a.example/a?b").unwrap_err(), KeyError::PrefixWithQuery);
    assert_eq!(Prefix::parse(format!("a.example{}", "/x".repeat(32))).unwrap_err(), KeyError::PrefixTooDeep);
    assert_eq!(Tag::parse(" ").unwrap_err(), KeyError::EmptyTag);
}

#[test]
fn tags_ignore_case_and_stay_within_their_publisher_and_kind() {
    let tag = Tag::parse("CafÉ").unwrap();
    assert_eq!(tag, Tag::parse(b" caf\xE9").unwrap());
    assert_ne!(keys().tag(&tag), Fingerprinter::new([7; 32]).publisher("p1").tag(&tag));
    assert_ne!(keys().tag(&tag), Fingerprinter::new([8; 32]).publisher("p0").tag(&tag));
    assert_ne!(
        keys().tag(&Tag::parse("a.example").unwrap()),
        keys().host(&Host::parse("a.example").unwrap())
    );
}

proptest! {
    #[test]
    fn a_purge_matches_what_a_browser_sends(target in r"/[a-c/.%2eEF?&=# é+'|]{0,16}[a-c]") {
        let typed = format!("https://a.example{target}");
        let sent = url::Url::parse(&typed).unwrap();
        let request = Url::from_request(Host::parse("a.example").unwrap(), &sent[url::Position::BeforePath..url::Position::AfterQuery]);
        prop_assert_eq!(Url::parse(&typed).unwrap(), request);
    }

    #[test]
    fn no_bytes_panic(bytes in proptest::collection::vec(any::<u8>(), 0..40)) {
        let _ = (Url::parse(&bytes), Prefix::parse(&bytes), Tag::parse(&bytes), Host::parse(&bytes));
        let url = Url::from_request(Host::parse("a.example").unwrap(), &bytes);
        prop_assert!(keys().implicit(&url).count() >= 3);
    }
}

/// Logs hold fingerprints and nodes of two versions run together, so a change here loses purges.
#[test]
fn fingerprints_never_change() {
    let page = Url::parse("https://a.example/caf%C3%A9/%2F?b=2&a=1").unwrap();
    let keys = keys();
    let all = keys.implicit(&page).take(5).chain([keys.tag(&Tag::parse("News").unwrap())]);
    assert_eq!(
        keys.implicit(&page).skip(5).map(|key| key.to_bits()).collect::<Vec<_>>(),
        [0x433f_a0c3_46dd_38dc]
    );
    assert_eq!(
        all.map(|key| format!("{:016x}", key.to_bits())).collect::<Vec<_>>().join(" "),
        "58ffe3cea56ad188 877baca03da9e040 4ffae2337f042b9c 2f1070809ea22164 7ce302d82083e654 2a34b51890c54ea2"
    );
}

#[test]
fn a_wildcard_is_a_whole_first_label() {
    let wildcards = |host: &str| {
        Host::parse_pattern(host).unwrap().wildcards().map(|host| host.to_string()).collect::<Vec<_>>()
    };
    assert_eq!(Host::parse_pattern(" *.Bücher.example.").unwrap().as_str(), "*.xn--bcher-kva.example");
    assert_eq!(wildcards("a.b.example"), ["*.b.example", "*.example"]);
    assert_eq!(wildcards("*.b.example"), ["*.example"]);
    for pattern in ["*", "*.", "*a.example", "a.*.example", "*.*.example"] {
        assert!(Host::parse_pattern(pattern).is_err(), "{pattern}");
    }
}

#[test]
fn a_parsed_host_reads_the_same_again() {
    for text in [
        "a.example.",
        "a.example..",
        "..",
        ".",
        "*.a.example..",
        "A.example.:80",
        "a.example。.",
        "a%2E%2E",
        "0x7f.1.",
        "bücher.example.",
    ] {
        if let Ok(host) = Host::parse_pattern(text) {
            assert_eq!(Host::parse_pattern(host.as_bytes()).ok(), Some(host), "{text}");
        }
    }
}

/// Whoever has the key can find such a pair in seconds. To match a given tag is far harder.
#[test]
#[should_panic(expected = "one publisher can purge another's tag")]
fn known_issue_a_stolen_fingerprint_key_finds_collisions_between_publishers() {
    let [one, other] = [("p0", "omocgnhoeghligda"), ("p1", "mhdfhebkdjgnmfol")]
        .map(|(id, tag)| Fingerprinter::new([7; 32]).publisher(id).tag(&Tag::parse(tag).unwrap()));
    assert_ne!(one, other, "one publisher can purge another's tag");
}
