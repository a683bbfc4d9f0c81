use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::common::{LARKSPUR, eventually};
use crate::site::{Site, page};

fn start(intakes: &[&str], token: &str, arguments: &[&str]) -> Child {
    Command::new(LARKSPUR)
        .arg("purge")
        .args(arguments)
        .env_clear()
        .envs([("LARKSPUR_INTAKES", intakes.join(",").as_str()), ("LARKSPUR_TOKEN", token)])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Runs `larkspur purge`, and gives its exit status and all that it printed.
pub fn purge(intakes: &[&str], token: &str, arguments: &[&str], input: &str) -> (i32, String) {
    let mut child = start(intakes, token, arguments);
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
pub fn expect((status, text): (i32, String), wanted_status: i32, words: &str) {
    assert!(status == wanted_status && text.contains(words), "wanted {words:?}, got status {status}: {text}");
}

#[test]
fn the_command_takes_arguments_and_lists_and_fails_over() {
    let site = Site::start();
    let (intakes, token) = ([0, 1, 2].map(|index| site.intake(index)), site.token());
    let list: String = (0..10_001).map(|n| format!("https://p0.example/{n}\r\n")).collect();
    let file = site.testbed.dir().join("list").display().to_string();
    site.check(&["/0", "/10000", "/news/1"].map(page), &[page("/other")], || {
        let arguments = ["--wait", "--prefix", "p0.example/news", "--file", &file];
        std::fs::write(&file, &list).unwrap();
        expect(purge(&intakes, token, &arguments, ""), 0, "2 keys\ndone ");
    });

    site.check(&[], &[page("/0")], || {
        std::fs::write(&file, format!("{list}/oops\n")).unwrap();
        expect(purge(&intakes, token, &["--file", &file], ""), 2, "line 10002");
        expect(purge(&intakes, token, &["p0.example/0", "p1.example/0"], ""), 2, "not one of p0's");
        expect(purge(&intakes, token, &["--file", "-"], "\r\n"), 0, "nothing was purged");
        expect(purge(&intakes, token, &["--file", "/dev/null"], ""), 0, "nothing was purged");
        std::fs::write(format!("{file}.csv"), "url,status\n").unwrap();
        expect(purge(&intakes, token, &["--file", &format!("{file}.csv")], ""), 0, "nothing was purged");
        expect(purge(&intakes, token, &[], ""), 2, "nothing to purge");
        expect(purge(&intakes, token, &["--file", "/dev/zero"], ""), 2, "larger than the limit");
        expect(purge(&intakes, "wrong", &["--all"], ""), 2, "token is wrong");
        expect(purge(&intakes, "", &["--all"], ""), 2, "LARKSPUR_TOKEN");
        expect(purge(&intakes, token, &["--wait", "p0.example/unrelated"], ""), 0, "done");
    });

    let token_file = site.testbed.dir().join("token");
    std::fs::write(&token_file, format!("\u{feff}{token}\r\n")).unwrap();
    let first = &site.manifest.intakes().next().unwrap().name;
    site.testbed.fault(&format!(r#"{{"fault": "kill", "where": "{first}", "for_ms": 600000}}"#)).unwrap();
    site.check(&[page("/0")], &[page("/other")], || {
        let arguments = ["--wait", "--token-file", token_file.to_str().unwrap(), "p0.example/0"];
        expect(purge(&intakes, "", &arguments, ""), 0, "done");
    });
    expect(purge(&intakes[..1], token, &["--all", "--timeout", "1"], ""), 2, "no intake took");
}

#[test]
fn a_list_with_comments_columns_or_wildcards_purges_what_it_means() {
    let site = Site::start();
    let (intakes, token) = ([site.intake(0)], site.token());
    for (kind, line, purged) in [
        ("url", "https://p0.example/a,200", page("/a")),
        ("url", "https://p0.example/b,c", page("/b,c")),
        ("url", "https://p0.example/d # why", page("/d")),
        ("url", "https://p0.example/e 200 OK", page("/e")),
        ("url", "https://p0.example/g/https://p0.example/h/", page("/h/")),
        ("url", "https://p0.example/i\u{a0}200", page("/i")),
        ("url", "https://p0.example/w/*", page("/w/1")),
        ("url", "p0.example/j p0.example/k", page("/k")),
        ("url", "p0.example/l/p0.example/m", page("/m")),
        ("tag", "w x", page("/f").with("x-reply-surrogate-key", "x")),
    ] {
        site.check(&[purged], &[page("/other").with("x-reply-surrogate-key", "why")], || {
            expect(purge(&intakes, token, &["--wait", "--file", "-", "--kind", kind], line), 0, "done");
        });
    }
    expect(purge(&intakes, token, &["p0.example/*.jpg"], ""), 2, "write %2A");
}

#[test]
fn a_purge_that_is_saved_but_gets_no_receipt_exits_1() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let intake = format!("http://{}", listener.local_addr().unwrap());
    // An intake that dies after its first reply.
    std::thread::spawn(move || {
        let mut stream = BufReader::new(listener.accept().unwrap().0);
        stream.skip_until(b'}').unwrap();
        write!(stream.get_mut(), "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{{\"id\":\"7\"}}").unwrap();
    });
    expect(purge(&[&intake], "token", &["--all", "--wait", "--timeout", "1"], ""), 1, "7 is saved, but");
}

#[test]
fn standard_input_is_sent_as_it_comes_and_a_bad_line_stops_no_other() {
    let site = Site::start();
    let mut child = start(&[site.intake(0)], site.token(), &["--wait", "--file", "-", "--reason", "a feed"]);
    let mut input = child.stdin.take().unwrap();
    site.check(&[page("/first")], &[page("/last")], || {
        input.write_all(b"p0.example/first\np0.example/la").unwrap();
        eventually("the first line has taken effect", || site.read(&page("/first")) == [1]);
    });
    site.check(&["/last", "/0", "/24999"].map(page), &["/first", "/la"].map(page), || {
        let list: String = (0..25_000).map(|n| format!("https://p0.example/{n}\r\n")).collect();
        input
            .write_all(
                &[b"st\n/no-host\n\np1.example/a\np0.example/caf\xe9\n", list.trim_end().as_bytes()].concat(),
            )
            .unwrap();
        drop(input);
        let output = child.wait_with_output().unwrap();
        let errors = String::from_utf8(output.stderr).unwrap();
        for words in ["line 3 was not", "line 5 was not", "line 6 was not", "3 of the lines"] {
            expect((output.status.code().unwrap(), errors.clone()), 2, words);
        }
    });
    let (_, listing) =
        site.send(site.client.get(format!("{}/v1/purges?url=p0.example/first", site.intake(1))));
    assert_eq!(listing["purges"][0]["reason"], "a feed");
}

#[test]
fn a_sheet_of_prefixes_purges_folders_and_a_bad_line_costs_no_later_one() {
    let site = Site::start();
    let run = |arguments: &[&str], input| purge(&[site.intake(0)], site.token(), arguments, input);
    let sheet = site.testbed.dir().join("folders.csv").display().to_string();
    std::fs::write(&sheet, "prefix\np0.example/news\n").unwrap();
    site.check(&["/news/a", "/blog/two", "/i/b.example/a", "/x", "/y"].map(page), &[page("/")], || {
        expect(run(&["--wait", "--file", &sheet], ""), 0, "done");
        let lines = "blog/one\nb.example/a\np0.example/blog/two\np0.example/i/b.example/a\np0.example/xp0.example/y\n";
        expect(run(&["--wait", "--file", "-"], lines), 2, "2 of the lines were not purged");
    });
}

#[test]
fn a_list_in_gzip_is_purged_now_and_again() {
    let site = Site::start();
    let sheet = site.testbed.dir().join("pages.csv");
    std::fs::write(&sheet, "n,url\n1,p0.example/a\n").unwrap();
    assert!(Command::new("gzip").arg(&sheet).status().unwrap().success());
    let arguments = ["--wait", "--again-after-s", "600", "--file", &format!("{}.gz", sheet.display())];
    site.check(&[page("/a")], &[page("/b")], || {
        expect(
            purge(&[site.intake(0)], site.token(), &arguments, ""),
            0,
            "the second purge is still to come",
        );
    });
}

#[test]
fn a_narrow_token_is_held_to_its_scope_at_an_edge_too_and_an_operators_purges_for_anyone() {
    let site = Site::start();
    let (intakes, operator) = ([site.intake(0)], &site.manifest.operator_token);
    let request = site.client.post(format!("{}/v1/publishers/p0/tokens", intakes[0])).bearer_auth(operator);
    let made: Value = request.json(&json!({"prefixes": ["p0.example/blog"]})).send().unwrap().json().unwrap();
    let (narrow, edge) = (made["token"].as_str().unwrap(), &site.manifest.edges().next().unwrap().http);
    site.check(&[page("/blog/a")], &[page("/shop")], || {
        for (path, status) in [("/shop", 403), ("/.*", 403), ("/blog/a", 200)] {
            let request = site.client.request("PURGE".parse().unwrap(), format!("{edge}{path}"));
            assert_eq!(
                request.header("host", "p0.example").bearer_auth(narrow).send().unwrap().status(),
                status
            );
        }
        let (status, text) =
            purge(&intakes, narrow, &["--wait", "--file", "-"], "p0.example/shop\np0.example/blog/a");
        expect(
            (status, text),
            2,
            "line 1 was not purged: a purge of the url https://p0.example/shop is outside",
        );
    });
    site.check(&[page("/shop")], &[page("/blog/a")], || {
        expect(purge(&intakes, operator, &["--wait", "--publisher", "p0", "p0.example/shop"], ""), 0, "done");
    });
}
