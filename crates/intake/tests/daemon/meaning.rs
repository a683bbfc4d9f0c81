//! Keys that would purge nothing if they were taken literally.

use serde_json::json;

use crate::fixture::{Fixture, hard, tags};
use crate::wire::request;

/// The same key through Larkspur's API and through Cloudflare's.
fn requests(intake: &Fixture, field: &str, key: &str) -> [Vec<u8>; 2] {
    let theirs = if field == "urls" { "files" } else { field };
    [("POST /v1/purges", field), ("POST /client/v4/zones/p0/purge_cache", theirs)]
        .map(|(start, field)| request(start, &[&intake.bearer(0)], json!({field: [key]}).to_string()))
}

#[test]
fn every_reading_of_a_key_is_purged() {
    let intake = Fixture::start();
    let cases: &[(&str, &str, &[&str])] = &[
        ("urls", "https://p0.example/w/*", &["prefix:p0.example/w"]),
        ("urls", "p0.example/.*", &["prefix:p0.example"]),
        ("urls", "p0.example/a_(b)/**", &["prefix:p0.example/a_(b)"]),
        ("urls", "p0.example/i/(.+)", &["prefix:p0.example/i"]),
        ("urls", "p0.example/page?.+", &["url:p0.example/page", "queries:p0.example/page"]),
        ("urls", "p0.example/page?(.+)", &["url:p0.example/page", "queries:p0.example/page"]),
        ("urls", "p0.example/page?a=.+&b=1", &["url:p0.example/page", "queries:p0.example/page"]),
        ("urls", "p0.example/page?q=etc.+", &["url:p0.example/page", "queries:p0.example/page"]),
        ("prefixes", "p0.example/w/*", &["prefix:p0.example/w"]),
        ("prefixes", "p0.example/l&#39;a/", &["prefix:p0.example/l'a"]),
        ("urls", "p0.example/w/%2A", &["url:p0.example/w/*"]),
        ("urls", "p0.example/a%2C/b", &["url:p0.example/a,/b"]),
        ("urls", "p0.example/p?a=1&#038;b=2", &["url:p0.example/p?a=1", "url:p0.example/p?a=1&b=2"]),
        (
            "urls",
            "p0.example/p?a=1&amp;amp;b=2",
            &["url:p0.example/p?a=1&amp;amp;b=2", "url:p0.example/p?a=1&amp;b=2", "url:p0.example/p?a=1&b=2"],
        ),
        ("urls", r"https:\/\/p0.example\/a?b=1\u0026c=2", &["url:p0.example/a?b=1&c=2"]),
        ("urls", "p0.example/cre\u{300}me", &["url:p0.example/cre\u{300}me", "url:p0.example/crème"]),
        ("urls", "<https://p0.example/a>", &["url:p0.example/a"]),
        ("urls", "“https://p0.example/a”", &["url:p0.example/a"]),
        ("urls", "p0.example/a’", &["url:p0.example/a", "url:p0.example/a’"]),
        ("urls", "p0.example/a # see *.jpg", &["url:p0.example/a", "url:p0.example/a %23 see *.jpg"]),
        (
            "urls",
            "p0.example/a #why",
            &["url:p0.example/a", "url:p0.example/a%20", "url:p0.example/a %23why"],
        ),
        ("urls", "p0.example/a\",", &["url:p0.example/a", "url:p0.example/a\","]),
        ("urls", "p0.example/a\u{200b}", &["url:p0.example/a", "url:p0.example/a\u{200b}"]),
        ("urls", "\u{feff}https://p0.example/a", &["url:p0.example/a"]),
        (
            "urls",
            "https://p0.example///a//b",
            &["url:p0.example///a//b", "url:p0.example/a//b", "url:p0.example/a/b"],
        ),
        ("urls", "p0.example/a;?b=1", &["url:p0.example/a;?b=1", "url:p0.example/a?b=1"]),
        ("urls", "p0.example/a;b;?c=1", &["url:p0.example/a;b;?c=1"]),
        ("tags", "big hat", &["tag:big", "tag:hat"]),
        ("tags", "a,b\tc\nd", &["tag:a", "tag:b", "tag:c", "tag:d"]),
        ("tags", "a|b c;d", &["tag:a|b", "tag:a", "tag:b", "tag:c;d", "tag:c", "tag:d"]),
        ("tags", "['a', 'b']", &["tag:['a'", "tag:'b']", "tag:a", "tag:b"]),
        ("tags", ";news;", &["tag:;news;", "tag:news"]),
        ("tags", "auth0%7C17", &["tag:auth0%7C17", "tag:auth0|17"]),
        ("tags", "/dist/*", &["tag:/dist/*"]),
        ("tags", "a\u{a0}", &["tag:a\u{a0}", "tag:a"]),
        ("tags", "a\u{a0}b", &["tag:a\u{a0}b", "tag:a", "tag:b"]),
        ("urls", "p0.example/ahttps%3A//b/", &["url:p0.example/ahttps://b/"]),
        ("tags", "a%2A", &["tag:a%2A", "tag:a*"]),
        ("tags", "100%0b", &["tag:100%0b"]),
    ];
    for (field, key, wanted) in cases {
        requests(&intake, field, key).iter().for_each(|request| intake.assert_purges(request, wanted));
    }
}

#[test]
fn a_url_that_may_be_a_pattern_purges_the_least_that_covers_both_readings() {
    let intake = Fixture::start();
    for path in [
        "*.jpg",
        "a*",
        "*/a/*",
        "(a|b)",
        "(a/b|c)/d",
        "[0-9]+",
        "[^/]",
        ".+.jpg",
        "x.+",
        "x.+$",
        "x.+?a=1",
        "x.+/*",
        "x-.+-amp",
        "x(.+b)",
        "{a,b}.jpg",
        "{slug}",
        r"\d+",
        "v[12]/a*",
        "a+/b*",
    ] {
        for request in requests(&intake, "urls", &format!("p0.example/w/{path}")) {
            intake.assert_purges(&request, &["prefix:p0.example/w"]);
        }
    }
    for query in ["populate=*", "b=/*", "a&b&c&d"] {
        for request in requests(&intake, "urls", &format!("p0.example/a?{query}")) {
            intake.assert_purges(&request, &["url:p0.example/a", "queries:p0.example/a"]);
        }
    }
}

#[test]
fn a_url_that_may_be_several_is_purged_whole_and_in_parts() {
    let intake = Fixture::start();
    let cases: &[(&str, &[&str])] = &[
        ("/a https://p0.example/b", &["/a", "/b"]),
        ("/a?x=1,https://p0.example/b", &["/a?x=1", "/b"]),
        ("/a;p0.example/b", &["/a", "/b"]),
        ("/a|/b", &["/a", "/b"]),
        ("/a\u{a0}https://p0.example/b", &["/a", "/b"]),
        ("/ahttps://p0.example/b", &["/a", "/b"]),
        ("/caf%C3%A9https://p0.example/b", &["/café", "/b"]),
        ("/?p=1http://p0.example/?p=2", &["/?p=1", "/?p=2", "/%3Fp=1http://p0.example/?p=2"]),
        ("/a/https://p0.example/b", &["/a/", "/b"]),
        ("/iiif/a.jpg/full/198,/0/default.jpg", &["/iiif/a.jpg/full/198", "/0/default.jpg"]),
        // A part on a host that is not the publisher's was not meant as a key.
        ("/hls/clip_,360,.mp4.urlset/master.m3u8", &["/hls/clip_,360"]),
        ("/w_9/https://p1.example/a.jpg", &["/w_9/"]),
    ];
    for (whole, parts) in cases {
        let wanted: Vec<_> =
            parts.iter().chain([whole]).map(|path| format!("url:p0.example{path}")).collect();
        for request in requests(&intake, "urls", &format!("https://p0.example{whole}")) {
            intake.assert_purges(&request, &wanted.iter().map(String::as_str).collect::<Vec<_>>());
        }
    }
    let prefixes = |key| requests(&intake, "prefixes", key)[0].clone();
    let both = ["prefix:p0.example/a,p0.example/b", "prefix:p0.example/a", "prefix:p0.example/b"];
    intake.assert_purges(&prefixes("p0.example/a,p0.example/b"), &both);
    intake.assert_purges(
        &prefixes("p0.example/img/https://p0.example/"),
        &["prefix:p0.example/img/https://p0.example"],
    );
    intake.purge(0, json!({"urls": ["p1.example/a/https://p0.example/b"]})).expect(403, "not one of p0's");
}

#[test]
fn a_second_url_is_found_in_any_spelling_of_its_host() {
    let intake = Fixture::start();
    for host in ["p0.example:8443", "bücher.example", "P0.example."] {
        let [one, other] = ["a", "b"].map(|path| format!("{host}/{path}"));
        let whole = format!("{one} {other}");
        let wanted = [&whole, &one, &other].map(|url| format!("url:{url}"));
        intake.assert_purges(&requests(&intake, "urls", &whole)[0], &wanted.each_ref().map(String::as_str));
    }
}

#[test]
fn no_guess_empties_a_folder_or_a_host() {
    let intake = Fixture::start();
    for (field, key, advice) in [
        ("urls", "p0.example/full/198,/*", "%2C"),
        ("urls", "p0.example/full/198,/0/*.jpg", "%2C"),
        ("urls", "p0.example/a;/.*", "%3B"),
        ("urls", "p0.example/search?q=a /*", "%20"),
        ("urls", "p0.example/search?q=site:https://p0.example/*", "%3A"),
        ("prefixes", "p0.example/full/198,/0", "%2C"),
        ("urls", "p0.example/*?lang=de", "whole host"),
        ("urls", r"p0.example/.*?\.css", "whole host"),
        ("prefixes", "p0.example/*?lang=de", "whole host"),
    ] {
        for request in requests(&intake, field, key) {
            intake.wire().send(request).reply().expect(400, advice);
        }
    }
    intake.assert_nothing_was_purged();
    let cases: &[(&str, &[&str])] = &[
        ("p0.example/full/198%2C/*", &["prefix:p0.example/full/198,"]),
        ("p0.example/a/*,/b/*", &["prefix:p0.example/a", "prefix:p0.example/b"]),
        ("p0.example/a/*?lang=de", &["prefix:p0.example/a"]),
        ("p0.example/*?*", &["prefix:p0.example"]),
    ];
    for (key, wanted) in cases {
        intake.assert_purges(&requests(&intake, "urls", key)[0], wanted);
    }
}

#[test]
fn a_query_is_purged_in_each_spelling_that_a_client_may_have_given_it() {
    let intake = Fixture::start();
    let families: &[&[&str]] = &[
        &["amp", "amp="],
        &["a&b=1&c=", "a=&b=1&c=", "a&b=1&c", "a=&b=1&c"],
        &["q=a+b", "q=a%20b"],
        &["q=a+b&c", "q=a+b&c=", "q=a%20b&c", "q=a%20b&c="],
        &["q=Dr.+Dre", "q=Dr.%20Dre"],
        &["token=abc="],
    ];
    for family in families {
        for sent in *family {
            let mut wanted: Vec<_> = family.iter().map(|query| format!("url:p0.example/a?{query}")).collect();
            wanted.extend((*sent == "amp").then(|| "url:p0.example/a%3Famp".into()));
            let [native, _] = requests(&intake, "urls", &format!("p0.example/a?{sent}"));
            intake.assert_purges(&native, &wanted.iter().map(String::as_str).collect::<Vec<_>>());
        }
    }
}

#[test]
fn readings_do_not_count_against_a_full_batch() {
    let intake = Fixture::start();
    let urls: Vec<_> = (0..10_000).map(|page| format!("p0.example/{page}?a&b")).collect();
    intake.purge(0, json!({"urls": urls})).expect(200, "id");
    assert_eq!(intake.saved().len(), 40_000);
}

#[test]
fn a_star_in_a_tag_is_text_unless_the_caller_may_hope_for_a_wildcard() {
    let intake = Fixture::start();
    for (tag, escaped) in [("*", "%2A"), ("article-*", "%2A"), ("^a$", "%5E")] {
        let [native, cloudflare] = requests(&intake, "tags", tag);
        intake.wire().send(native).reply().expect(400, escaped);
        intake.assert_purges(&cloudflare, &[&format!("tag:{tag}")]);
    }
    intake.purge(0, json!({"tags": ["(a|b)"]})).expect(400, "%28");
}

#[test]
fn real_urls_with_odd_characters_are_taken_literally() {
    let intake = Fixture::start();
    for path in [
        "/wiki/Rust_(language)",
        "/wiki/US$",
        "/music/Dr.+Dre",
        "/music/Dinosaur+Jr.+-+Bug+(Vol.+2)/R.E.M./+wiki",
        "/chunks/[slug].js",
        "/w_100,ar_1.5/a.jpg",
        "/@51.5,-0.1,15z/data",
        "/css?family=A|B&a[]=1&q={\"x\":1}&copy=1",
        "/iiif/a.jpg/full/^max/0/default.jpg",
        "/combo?files=/a.js,/b.js&v=1",
        "/login?next=https://p0.example/a",
        "/prix\u{a0}net.pdf",
        "/a;v=1",
        "/annual report.pdf",
        "/wiki/Ke$ha",
        "/wiki/A$AP_Rocky",
        "/javadoc/Map$Entry.html",
        "/odata/Products('a')/$value?$filter=b&$top=1",
        "/gifts-under-$10",
        "/is/image/hat?$thumb$=1",
        "/wiki/'s-Hertogenbosch",
        "/wiki/'Allo_'Allo!",
        "/12\"-single",
        "/caf%C3%A9s%20%E2%82%AC/%AB%CD%EF/50%off%20now/%d0%b4%d0%b0",
        "/@a/@b/c@2x.png",
        "/Yahoo!/Wham!/!ut/p",
    ] {
        let url = format!("https://p0.example{path}");
        let wanted = [format!("url:{url}"), format!("url:{}", url.replace('+', "%20"))];
        intake.assert_purges(&requests(&intake, "urls", &url)[0], &wanted.each_ref().map(String::as_str));
    }
}

#[test]
fn a_number_sign_or_a_question_mark_may_be_part_of_a_files_name() {
    let intake = Fixture::start();
    let cases: &[(&str, &[&str])] = &[
        ("/part#2.pdf", &["/part", "/part%232.pdf"]),
        ("/C#/F#/a", &["/C", "/C%23/F", "/C%23/F%23/a"]),
        ("/why?", &["/why", "/why%3F"]),
        ("/why?.png", &["/why?.png", "/why?.png=", "/why%3F.png"]),
        ("/x?y=z.html", &["/x?y=z.html", "/x%3Fy=z.html"]),
        ("/part#2.pdf?v=3", &["/part", "/part%232.pdf?v=3", "/part%232.pdf%3Fv=3"]),
        ("/why?.png?v=3", &["/why?.png?v=3", "/why%3F.png?v=3"]),
        ("/hat?colour=#fff", &["/hat?colour=", "/hat?colour", "/hat?colour=%23fff"]),
        ("/Track # 1.mp3", &["/Track", "/Track %23 1.mp3"]),
        ("/hat?v=1.2", &["/hat?v=1.2"]),
    ];
    let key = format!("Fastly-Key: {}", intake.tokens[0]);
    for (sent, pages) in cases {
        let wanted = Vec::from_iter(pages.iter().map(|page| format!("url:p0.example{page}")));
        let in_target = [format!("POST /purge/p0.example{sent}"), format!("PURGE {sent}")];
        let in_target = in_target.iter().map(|start| request(start, &[&key, "Host: p0.example"], ""));
        let in_body = requests(&intake, "urls", &format!("https://p0.example{sent}"));
        for request in in_target.filter(|_| !sent.contains(' ')).chain(in_body) {
            intake.assert_purges(&request, &Vec::from_iter(wanted.iter().map(String::as_str)));
        }
    }
    let [folder, _] = requests(&intake, "urls", "p0.example/C#/*");
    intake.assert_purges(&folder, &["url:p0.example/C", "prefix:p0.example/C%23"]);
    let [stem, _] = requests(&intake, "urls", "p0.example/books/C#*");
    intake.assert_purges(&stem, &["url:p0.example/books/C", "prefix:p0.example/books"]);
}

#[test]
fn a_path_of_zopes_virtual_hosting_purges_the_readers_url() {
    let intake = Fixture::start();
    let (key, base) = (format!("Fastly-Key: {}", intake.tokens[0]), "/VirtualHostBase/https/p0.example:443");
    for (inner, outer) in [
        (format!("{base}/Plone/VirtualHostRoot/events/fair"), "/events/fair"),
        (format!("{base}/a/Plone/VirtualHostRoot/_vh_en/_vh_site/@@view/?b=1"), "/en/site/@@view/?b=1"),
        (format!("{base}/VirtualHostRoot"), "/"),
        (format!("{base}/Plone/fair"), "/Plone/fair"),
        ("/Plone/VirtualHostRoot/_vh_en".into(), "/en"),
        ("/++skin++a/site/++vh++https:p0.example:443/en/++/fair".into(), "/en/fair"),
    ] {
        let wanted = [&inner, &inner.replace('+', "%20"), outer].map(|path| format!("url:p0.example{path}"));
        let purge = request(format!("PURGE {inner}"), &[&key, "Host: p0.example"], "");
        for request in requests(&intake, "urls", &format!("p0.example{inner}")).into_iter().chain([purge]) {
            intake.assert_purges(&request, &wanted.each_ref().map(String::as_str));
        }
    }
    // Plone addresses the request to its caching proxy.
    let root = format!("{base}/Plone/VirtualHostRoot");
    for (start, wanted) in [
        (format!("PURGE {root}/fair"), "url:p0.example/fair"),
        (format!("PURGE {root}/events/*"), "prefix:p0.example/events"),
        (format!("BAN {root}/events/.*"), "prefix:p0.example/events"),
    ] {
        intake.assert_purges(&request(&start, &[&key, "Host: varnish:6081"], ""), &[wanted]);
    }
    for (path, status, words) in [
        (format!("{base}/Plone/*"), 400, "%56"),
        ("/VirtualHostBase/https".into(), 400, "%56"),
        (root.replace("p0", "p1"), 403, "not one of p0's"),
    ] {
        intake.call(format!("PURGE {path}"), &[&key, "Host: p0.example"], "").expect(status, words);
    }
}

#[test]
fn a_name_that_a_tool_has_quoted_is_refused() {
    let intake = Fixture::start();
    for path in [
        r#"/"recipes/cr\303\252pe.html""#,
        r#"/recipes/cr\303\252pe.html""#,
        r#"/w/"a b.html""#,
        r#"/"a b.html"?v=1"#,
        r#"/"a\tb.html""#,
        r"/'a b.html'",
        r"/'why?.png'",
        r"/w/'cr'$'\303\252''pe.html'",
        r"/w/cr$'\303'$'\252'pe.html",
        r"/w/cr\#303\#252pe.html",
        r"/w/cr?\195?\170pe.html",
        r"/b'cr\xc3\xaape.html'",
        "/‘a b.html’",
    ] {
        for field in ["urls", "prefixes"] {
            for request in requests(&intake, field, &format!("https://p0.example{path}")) {
                intake.wire().send(request).reply().expect(400, "has quoted");
            }
        }
    }
    intake.assert_nothing_was_purged();
    let [literal, _] = requests(&intake, "urls", "p0.example/%22Heroes%22");
    intake.assert_purges(&literal, &["url:p0.example/\"Heroes\""]);
}

#[test]
fn a_variable_that_was_not_filled_in_is_refused_with_a_spelling_that_is_taken() {
    let intake = Fixture::start();
    #[rustfmt::skip]
    let variables = [
        "${BUILD_NUMBER}", "${tag:-a}", "${{github.sha}}", "${{ github.sha }}", "$(Build.BuildId)", "$[[ inputs.a ]]",
        "$BUILD", "$slug", "$1", "`date`", "{{a}}", "{{ .Values.a }}", "{% a %}", "#{a}", "%{a}", "@{a}", "[% a %]",
        "<%= a %>", "<?= $a ?>", "<< pipeline.id >>", "<+pipeline.id>", "((id))", "<id>", "%BUILD_NUMBER%", "%DATE%",
        "%build.number%", "%id%", "%env(A)%", "!BUILD!", "@project.version@", "%s", "%(id)s", "[object Object]", "{id}",
        "{0}",
    ];
    for variable in variables {
        let mut keys =
            vec![("tags", format!("post-{variable}")), ("urls", format!("p0.example/a?b={variable}"))];
        if !matches!(variable, "{id}" | "{0}") {
            keys.extend(["urls", "prefixes"].map(|field| (field, format!("p0.example/w/{variable}/a"))));
            keys.push(("hosts", format!("{variable}.p0.example")));
        }
        for (field, key) in keys {
            let refusal = intake.purge(0, json!({field: [key]}));
            let said = format!("{refusal:?}");
            refusal.expect(400, if field == "hosts" { "" } else { "did not fill in" });
            if let Some((_, advice)) = said.split_once("part of it, write ").filter(|_| field != "hosts") {
                let literal = key.replace(variable, advice.split(['"', '\\']).next().unwrap());
                intake.purge(0, json!({field: [literal]})).expect(200, "id");
            }
        }
    }
    let key = format!("Fastly-Key: {}", intake.tokens[0]);
    for (start, header) in [
        ("POST /service/p0/purge/v$VERSION", "Accept: */*"),
        ("POST /service/p0/purge", "Surrogate-Key: a ${B}"),
        ("POST /purge/p0.example/w/$%7Bslug%7D", "Accept: */*"),
        ("PURGE /w/$env:SLUG", "Accept: */*"),
        ("PURGE /w/$1?a=b", "Accept: */*"),
        ("PURGE /w?a=$1&b=c", "Accept: */*"),
        ("PURGE /w?$A_NAME$B_NAME", "Accept: */*"),
        ("PURGE /w/[object%20Object]", "Accept: */*"),
        ("PURGE /", "xkey: post-{{id}}"),
        ("BAN /", "X-Url: ^/w/%SLUG%$"),
    ] {
        intake.call(start, &[&key, header, "Host: p0.example"], "").expect(400, "did not fill in");
    }
}

/// Returns the key with the refusal's advice in place of `variable`.
fn advised(intake: &Fixture, field: &str, key: &str, variable: &str) -> String {
    let refusal = intake.purge(0, json!({field: [key]}));
    let said = format!("{refusal:?}");
    refusal.expect(400, "did not fill in");
    let advice = said.split_once("part of it, write ").unwrap().1;
    key.replace(variable, advice.split(['"', '\\']).next().unwrap())
}

#[test]
fn a_variable_inside_a_word_is_told_by_its_name() {
    let intake = Fixture::start();
    for variable in ["$id", "$Id", "$slug", "$postId", "$post_id", "$userid", "$i", "$sku", "$fileName2"] {
        for path in
            [format!("/post{variable}"), format!("/w/img{variable}.png"), format!("/a?b=c{variable}&d=1")]
        {
            let key = format!("p0.example{path}");
            let [literal, _] = requests(&intake, "urls", &advised(&intake, "urls", &key, variable));
            intake.assert_purges(&literal, &[&format!("url:{key}")]);
        }
        advised(&intake, "tags", &format!("post{variable}"), variable);
    }
    for path in
        ["/tag/ke$ha", "/Ke$ha_video", "/micro$oft", "/curren$y", "/in$ide", "/Outer$Type.html", "/a?f$id=1"]
    {
        let key = format!("p0.example{path}");
        intake.assert_purges(&requests(&intake, "urls", &key)[0], &[&format!("url:{key}")]);
    }
}

#[test]
fn a_placeholder_that_may_be_a_real_name_purges_all_that_it_could_stand_for() {
    let intake = Fixture::start();
    let purges = |field, key: &str, wanted: &[&str]| {
        requests(&intake, field, key).iter().for_each(|request| intake.assert_purges(request, wanted));
    };
    #[rustfmt::skip]
    let placeholders = [
        ":slug", ":postId", ":z", "%7Bslug%7D", "%7bpost.id%7d", "%7B%7Bid%7D%7D", "%7B%7B%20.Slug%20%7D%7D", "%7B0%7D",
        "[slug]", "[[...path]]", "%5Bslug%5D", "%3Cint:id%3E", "__SLUG__", "%25SLUG%25",
    ];
    for it in placeholders {
        for path in [format!("/w/{it}"), format!("/w/{it}.html?a=1"), format!("/w/{it}/a/{it}")] {
            purges("urls", &format!("https://p0.example:443{path}"), &["prefix:p0.example/w"]);
        }
        purges("prefixes", &format!("p0.example/w/{it}/"), &["prefix:p0.example/w"]);
        purges("urls", &format!("p0.example/a?b={it}&c=1"), &["url:p0.example/a", "queries:p0.example/a"]);
        // Only the whole host would cover this one.
        let key = format!("p0.example/{it}");
        purges("urls", &advised(&intake, "urls", &key, it), &[&format!("url:{key}")]);
    }
    for tag in ["post-%7Bid%7D", "%7Bid%7D", "a:%7Bid%7D:b"] {
        intake.purge(0, json!({"tags": [advised(&intake, "tags", tag, "%7Bid%7D")]})).expect(200, "id");
    }
    intake.purge(0, json!({"tags": ["%7Buser%7D:17", "/blog/[slug]/page", "post:id"]})).expect(200, "id");
    for path in [
        "/:w:/g/personal/a",
        "/wiki/Help:contents",
        "/wiki/:D",
        "/css/::before",
        "/css/:first-child",
        "/media/%7B3F2504E0-4F89-11D3-9A0C-0305E82C3301%7D.pdf",
        "/a?q=%7B%22b%22:1%7D&ids%5Bpost%5D=2",
        "/_next/static/chunks/app/%5Bslug%5D/page-1f.js",
        "/wiki/[Untitled]",
        "/pkg/__init__.py",
    ] {
        purges("urls", &format!("p0.example{path}"), &[&format!("url:p0.example{path}")]);
    }
}

#[test]
fn a_profile_or_an_image_preset_is_no_variable() {
    let intake = Fixture::start();
    for target in ["/@ann@social.example/1", "/a.jpg?$ZOOM$", "/a.jpg?$PDP_MAIN$&$LARGE$&wid=9"] {
        intake.purge(0, json!({"urls": [format!("p0.example{target}")]})).expect(200, "id");
    }
}

#[test]
fn a_key_that_cannot_be_honoured_is_refused_with_the_way_to_write_it() {
    let intake = Fixture::start();
    let long = "x".repeat(500_000);
    for (field, key, advice) in [
        ("urls", "p0.example/*.jpg", "%2A"),
        ("urls", "p0.example/*w*", "%2A"),
        ("urls", "p0.example/*/a/*", "%2A"),
        ("urls", "p0.example/a/../*.jpg", "%2A"),
        ("urls", "p0.example/(a|b)", "%7C"),
        ("urls", "p0.example/[0-9]+", "%5B"),
        ("urls", "p0.example/x.+", "%2B"),
        ("urls", "p0.example/{slug}", "%7B"),
        ("urls", r"p0.example/a\.jpg", "%5C"),
        ("urls", "p0.example/w/a p0.example/*.jpg", "%2A"),
        ("prefixes", "p0.example/img*/a", "%2A"),
        ("prefixes", "p0.example/a?b=1,/c", "query"),
        ("prefixes", "p0.example/c#/intro", "fragment"),
        ("hosts", "p0.example p1.example", "not a valid name"),
        ("tags", "[]", "empty"),
        ("tags", " , ", "empty"),
        ("tags", "a b\0", "control character"),
        ("tags", &long, "no origin's header"),
    ] {
        for request in requests(&intake, field, key) {
            intake.wire().send(request).reply().expect(400, advice);
        }
    }
    intake.purge(0, json!({"tags": [tags(40_001).join(" ")]})).expect(413, "40000");
    intake.assert_nothing_was_purged();
}

#[test]
fn keys_in_a_fastly_target_are_read_in_the_same_way() {
    let intake = Fixture::start();
    let key = format!("Fastly-Key: {}", intake.tokens[0]);
    let cases: &[(&str, &[&str])] = &[
        ("POST /purge/p0.example?s=r%26d", &["url:p0.example/?s=r%26d"]),
        ("POST /purge/p0.example/w/*", &["prefix:p0.example/w"]),
        ("POST /purge/p0.example%2Fw%2F%2A", &["prefix:p0.example/w"]),
        ("POST /purge/p0.example/p?a=1&#038;b=2", &["url:p0.example/p?a=1", "url:p0.example/p?a=1&b=2"]),
        ("POST /purge/p0.example/p?wait=%61pplied", &["url:p0.example/p?wait=applied"]),
        ("POST /service/p0/purge/big%20hat", &["tag:big%20hat", "tag:big", "tag:hat"]),
        ("POST /service/p0/purge/news/", &["tag:news/", "tag:news"]),
        ("POST /service/p0/purge/news?soft=1", &["tag:news?soft=1", "tag:news"]),
    ];
    for (start, wanted) in cases {
        intake.assert_purges(&request(start, &[&key], ""), wanted);
    }
}

#[test]
fn a_target_is_whole_after_a_chunked_or_pipelined_request() {
    let intake = Fixture::start();
    let key = format!("Fastly-Key: {}", intake.tokens[0]);
    let mut wire = intake
        .wire()
        .send([request("GET /", &[], ""), request("POST /service/p0/purge/a#b", &[&key], "")].concat());
    wire.reply().expect(404, "");
    wire.reply().expect(200, "ok");
    assert_eq!(intake.saved(), hard([intake.tag(0, "a#b")]));
    let framing = "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n";
    wire = wire.send(format!("POST /service/p0/purge/c HTTP/1.1\r\n{key}\r\n{framing}"));
    wire.reply().expect(200, "ok");
    wire.send(request("POST /service/p0/purge/d#e", &[&key], "")).reply().expect(200, "ok");
    assert_eq!(intake.saved(), hard(["a#b", "c", "d#e"].map(|tag| intake.tag(0, tag))));
}

#[test]
fn no_part_of_a_request_that_may_name_pages_is_ignored() {
    let intake = Fixture::start();
    let (key, bearer) = (format!("Fastly-Key: {}", intake.tokens[0]), intake.bearer(0));
    let (zone, listed) = ("POST /client/v4/zones/p0/purge_cache", r#"{"tags": ["a"]}"#);
    let with_query = format!("{zone}?tags=b");
    for (start, header, body, words) in [
        ("POST /purge/p0.example/", "Accept: */*", listed, "no body"),
        ("POST /service/p0/purge/a", "Accept: */*", r#"{"surrogate_keys": ["b"]}"#, "no body"),
        ("PURGE /", "Host: p0.example", listed, "no body"),
        ("PURGE /a?wait=applied", "Host: p0.example", "", "/v1/purges"),
        ("POST /purge/p0.example/a?wait=applied", "Accept: */*", "", "/v1/purges"),
        ("POST /purge/p0.example/", "Surrogate-Key: a", "", "surrogate-key"),
        ("POST /purge/p0.example/", "X-Purge-Method: regex", "", "x-purge-method"),
        ("POST /service/p0/purge/a", "Surrogate-Key: b", "", "surrogate-key"),
        ("POST /service/p0/purge", "Cache-Tag: b", r#"{"surrogate_keys": ["a"]}"#, "cache-tag"),
        ("POST /v1/purges", "X-Ban-Url: /a", listed, "x-ban-url"),
        (zone, "Cache-Tags: b", listed, "cache-tags"),
        (&with_query, "Accept: */*", listed, "tags=b"),
        (zone, "Accept: */*", r#"{"files": [{"url": "p0.example/a", "recursive": true}]}"#, "nothing else"),
    ] {
        intake.call(start, &[&key, &bearer, header], body).expect(400, words);
    }
    intake.assert_nothing_was_purged();
    intake.assert_purges(&request("POST /v1/purges", &[&bearer, "X-Tenant: 7"], listed), &["tag:a"]);
}
