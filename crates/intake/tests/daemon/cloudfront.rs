//! CloudFront's API, in what its own clients never send. `tests/clients` runs those.

use larkspur_service::new_token;
use serde_json::json;

use crate::fixture::Fixture;
use crate::wire::{Reply, request};

const PATH: &str = "/2020-05-31/distribution/p0/invalidation";

fn batch(reference: &str, paths: &[&str]) -> String {
    let items = String::from_iter(paths.iter().map(|path| format!("<Path>{path}</Path>")));
    format!(
        "<InvalidationBatch><Paths><Quantity>{}</Quantity><Items>{items}</Items></Paths>\
         <CallerReference>{reference}</CallerReference></InvalidationBatch>",
        paths.len()
    )
}

fn create(token: &str, body: &str) -> Vec<u8> {
    request(format!("POST {PATH}"), &[&format!("X-Amz-Security-Token: {token}")], body)
}

fn get(intake: &Fixture, token: &str, rest: &str) -> Reply {
    intake.call(format!("GET {PATH}{rest}"), &[&format!("X-Amz-Security-Token: {token}")], "")
}

#[test]
fn a_path_is_purged_on_each_host_and_shown_again_as_text() {
    let intake = Fixture::start();
    let paths = ["/a&lt;b&gt;?x=1&amp;y=]]&gt;", "/img/*", "#News"];
    let wanted = [
        "url:p0.example/a<b>?x=1&y=]]>",
        "url:p0.example/a<b>?x=1&y=]]",
        "url:bücher.example/a<b>?x=1&y=]]>",
        "url:bücher.example/a<b>?x=1&y=]]",
    ];
    let xml = batch("&lt;r&gt;", &paths).replace("<Path>", "\n  <Path>");
    let xml = format!("<?xml version=\"1.0\"?>\n{xml}\n");
    let reply = intake.wire().send(create(&intake.tokens[0], &xml)).reply();
    let mut purged = Vec::from_iter(intake.saved().iter().map(|purge| purge.fingerprint()));
    let folder = |host| intake.keys(0).prefix(&larkspur_keys::Prefix::parse(format!("{host}/img")).unwrap());
    let mut wanted = Vec::from_iter(wanted.map(|url| intake.url(0, &url[4..])));
    wanted.extend([folder("p0.example"), folder("bücher.example"), intake.tag(0, "news")]);
    purged.sort();
    wanted.sort();
    assert_eq!(purged, wanted, "{reply:?}");
    let id = reply.headers["larkspur-purge-id"].clone();
    assert!(reply.headers["location"].ends_with(&format!("{PATH}/{id}")));
    let items = String::from_iter(paths.map(|path| format!("<Path>{path}</Path>")));
    reply.expect(201, &items).expect(201, "&lt;r&gt;");
    get(&intake, &intake.tokens[0], &format!("/{id}")).expect(200, &items).expect(200, "&lt;r&gt;");
}

#[test]
fn a_bad_request_gets_cloudfronts_code_and_purges_nothing() {
    let intake = Fixture::start();
    let (token, good) = (&intake.tokens[0], batch("r", &["/a"]));
    let entity = format!(r#"<!DOCTYPE a [<!ENTITY e "/a">]>{}"#, batch("r", &["&e;"]));
    let deep = batch("r", &[&"<a>".repeat(10_000)]);
    for (body, status, code) in [
        ("", 400, "MissingBody"),
        (r#"{"Paths": ["/a"]}"#, 400, "MalformedInput"),
        (&good[..good.len() - 5], 400, "MalformedInput"),
        (&entity, 400, "MalformedInput"),
        (&batch("r", &["/&e;"]), 400, "MalformedInput"),
        (&format!("<!DOCTYPE a>{good}"), 400, "MalformedInput"),
        (&good.repeat(2), 400, "MalformedInput"),
        (&good.replace("InvalidationBatch", "Other"), 400, "MalformedInput"),
        (&batch("r", &[&"<a>".repeat(200_000)]), 413, "BatchTooLarge"),
        (&deep, 400, "MalformedInput"),
        (&good.replace("</Items>", "<Tag>b</Tag></Items>"), 400, "MalformedInput"),
        (&good.replace("</Items>", "</Items><Items><Path>/b</Path></Items>"), 400, "MalformedInput"),
        (&good.replace(">1<", ">2<"), 400, "InconsistentQuantities"),
        (&batch("r", &[]), 400, "InvalidArgument"),
        (&batch("", &["/a"]), 400, "InvalidArgument"),
        (&batch("&#1;", &["/a"]), 400, "InvalidArgument"),
        (&batch("r", &["/a", ".p1.example/a"]), 400, "InvalidArgument"),
        (&batch("r", &["/a\n/b"]), 400, "InvalidArgument"),
        (&batch("r", &["/a", "#"]), 400, "InvalidArgument"),
        (&batch("r", &["/*.css"]), 400, "InvalidArgument"),
        (&batch("r", &["/a"; 3001]), 413, "BatchTooLarge"),
    ] {
        intake.wire().send(create(token, body)).reply().expect(status, &format!("<Code>{code}</Code>"));
    }
    let huge =
        format!("POST {PATH} HTTP/1.1\r\nX-Amz-Security-Token: {token}\r\nContent-Length: 9000000\r\n\r\n");
    intake.wire().send(huge).reply().expect(413, "BatchTooLarge");
    for (token, status, code) in [
        ("", 403, "AccessDenied"),
        ("wrong", 403, "AccessDenied"),
        (&intake.tokens[1], 404, "NoSuchDistribution"),
    ] {
        intake.wire().send(create(token, &good)).reply().expect(status, code);
    }
    get(&intake, token, "/I2J0I21PCUYOIK").expect(404, "NoSuchInvalidation");
    for query in ["?MaxItems=0", "?MaxItems=x", "?Marker=%3Cx"] {
        get(&intake, token, query).expect(400, "InvalidArgument");
    }
    intake.assert_nothing_was_purged();
}

#[test]
fn under_a_wildcard_host_only_tags_and_the_whole_site_can_be_purged() {
    let mut intake = Fixture::start();
    intake.publishers[0].hosts.push("*.wide.example".into());
    intake.push_publishers();
    let send = |path| intake.wire().send(create(&intake.tokens[0], &batch(path, &[path]))).reply();
    send("/a").expect(400, "*.wide.example");
    send("#a").expect(201, "InProgress");
    send("/*").expect(201, "InProgress");
    assert_eq!(intake.saved(), crate::fixture::hard([intake.tag(0, "a"), intake.keys(0).everything()]));
}

#[test]
fn a_scope_holds_for_what_is_purged_and_for_what_is_shown() {
    let (mut intake, (token, hash)) = (Fixture::start(), new_token());
    let terms = json!({"hash": hash, "prefixes": ["p0.example/blog"]});
    intake.publishers[0].tokens.push(serde_json::from_value(terms).unwrap());
    intake.publishers[0].hosts.truncate(1);
    intake.push_publishers();
    let send = |token, reference, paths: &[&str]| {
        intake.wire().send(create(token, &batch(reference, paths))).reply()
    };
    send(&token, "a", &["/blog*"]).expect(403, "scope");
    let id = |reply: Reply| reply.headers["larkspur-purge-id"].clone();
    let mixed = id(send(&intake.tokens[0], "secret", &["/blog/a", "/secret"]));
    let other = id(send(&intake.tokens[0], "other", &["/shop"]));
    assert!(!get(&intake, &token, &format!("/{mixed}")).expect(200, &mixed).text.contains("secret"));
    get(&intake, &token, &format!("/{other}")).expect(403, "AccessDenied");
    assert!(!get(&intake, &token, "").expect(200, &mixed).text.contains(&other));
    send(&token, "other", &["/blog/a*"]).expect(201, "/blog/a*");
}

#[test]
fn no_item_that_a_script_has_mangled_is_completed_and_misses() {
    let intake = Fixture::start();
    let cases: &[(&str, &[&str])] = &[
        ("/index.html /", &["/index.html", "/"]),
        ("/index.html, /", &["/index.html", "/"]),
        ("/index.html|/|", &["/index.html", "/"]),
        ("/a / /b", &["/a", "/", "/b"]),
        (r#"/a.html","/b.js"#, &["/a.html", "/b.js"]),
        ("/a.html' '/b.js' '/'", &["/a.html", "/b.js", "/"]),
        ("/https://p0.example/img/*", &["/img/a.png"]),
        ("/https://p0.example/img/* /css/*", &["/img/a.png", "/css/a.css"]),
        ("/https://p0.example/img/* https://p0.example/js/*", &["/img/a.png", "/js/a.js"]),
        ("/Issue # 5/*", &["/Issue%20%23%205/cover.jpg"]),
        ("/Issue # 5/*.jpg", &["/Issue%20%23%205/cover.jpg"]),
        ("/Issue # 5", &["/Issue%20%23%205"]),
        ("/Room # A/", &["/Room%20%23%20A/"]),
        ("/music/Track # 1*", &["/music/Track%20%23%201.mp3"]),
        ("/books/C#*", &["/books/C%23-in-depth.pdf"]),
        ("/books/C#*.pdf", &["/books/C%23-in-depth.pdf"]),
        ("/C#/*.pdf", &["/C%23/a.pdf"]),
        ("/why?-*", &["/why%3F-1.html"]),
        ("/why?*", &["/why%3F.html", "/why%3F"]),
        ("/why? # 1*", &["/why%3F%20%23%201.html"]),
        ("/what?a#b*", &["/what%3Fa%23b.html"]),
        ("/img/red+hat.png", &["/img/red%20hat.png", "/img/red+hat.png"]),
        ("/img//a.png", &["/img/a.png", "/img//a.png"]),
        ("/my+img///red+hat.png?*", &["/my%20img/red%20hat.png?v=1"]),
        ("/my+img/*", &["/my%20img/a.png"]),
        ("/my+img/red*", &["/my%20img/red.png"]),
    ];
    for (number, (item, pages)) in cases.iter().enumerate() {
        let before = intake.saved().len();
        let reply =
            intake.wire().send(create(&intake.tokens[0], &batch(&number.to_string(), &[item]))).reply();
        assert_eq!(reply.status, 201, "{item}: {reply:?}");
        let purged = Vec::from_iter(intake.saved()[before..].iter().map(|purge| purge.fingerprint()));
        let reaches = |page: &str| {
            let url = larkspur_keys::Url::parse(format!("p0.example{page}")).unwrap();
            intake.keys(0).implicit(&url).any(|key| purged.contains(&key))
        };
        assert!(pages.iter().all(|page| reaches(page)) && !reaches("/other/page"), "{item}");
    }
    for item in ["/https://p0.example/*", "/https://p0.example/a.html /fonts/*"] {
        assert_eq!(intake.wire().send(create(&intake.tokens[0], &batch(item, &[item]))).reply().status, 400);
    }
    intake.wire().send(create(&intake.tokens[0], &batch("tags", &["#one #two"]))).reply().expect(201, "Id");
    assert!(intake.saved().iter().any(|purge| purge.fingerprint() == intake.tag(0, "two")));
}
