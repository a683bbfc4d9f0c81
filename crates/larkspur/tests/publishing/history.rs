//! The history of purges, through the API and the command.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::common::LARKSPUR;
use crate::site::Site;

impl Site {
    pub fn ask(&self, intake: usize, publisher: usize, path: &str, query: &[(&str, &str)]) -> (u16, Value) {
        let url = url::Url::parse_with_params(&format!("{}{path}", self.intake(intake)), query).unwrap();
        let reply = self.client.get(url).bearer_auth(&self.manifest.publishers[publisher].token).send();
        reply.map_or((0, Value::Null), |reply| (reply.status().as_u16(), reply.json().unwrap()))
    }

    #[track_caller]
    fn list(&self, intake: usize, query: &[(&str, &str)]) -> Value {
        let (status, listing) = self.ask(intake, 0, "/v1/purges", query);
        assert_eq!(status, 200, "{listing}");
        listing
    }

    #[track_caller]
    pub fn purge_at(&self, intake: usize, publisher: usize, query: &str, body: Value) -> String {
        let request = self.client.post(format!("{}/v1/purges?{query}", self.intake(intake))).json(&body);
        let reply = request.bearer_auth(&self.manifest.publishers[publisher].token).send().unwrap();
        assert_eq!(reply.status(), 200, "{body}");
        reply.json::<Value>().unwrap()["id"].as_str().unwrap().into()
    }

    /// As an operator, or with a publisher's token. Gives the exit status and all that it printed.
    pub fn command(&self, publisher: Option<usize>, arguments: &[&str]) -> (i32, String) {
        let mut command = Command::new(LARKSPUR);
        command.args(arguments).env_clear();
        match publisher.map(|index| &self.manifest.publishers[index].token) {
            Some(token) => command.envs([("LARKSPUR_INTAKES", self.intake(1)), ("LARKSPUR_TOKEN", token)]),
            None => command.arg("--dir").arg(self.testbed.dir()),
        };
        let output = command.output().unwrap();
        (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    fn break_intake(&self, fault: &str, intake: usize, for_ms: u32) {
        let name = &self.manifest.intakes().nth(intake).unwrap().name;
        self.testbed.fault(&json!({"fault": fault, "where": name, "for_ms": for_ms}).to_string()).unwrap();
    }
}

fn ids(listing: &Value) -> Vec<String> {
    let purges = listing["purges"].as_array().map_or(&[][..], Vec::as_slice);
    purges.iter().map(|purge| purge["id"].as_str().unwrap().into()).collect()
}

#[track_caller]
fn eventually(mut holds: impl FnMut() -> Result<(), Value>) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while let Err(last) = holds() {
        assert!(Instant::now() < deadline, "{last}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn any_intake_tells_a_publisher_its_own_purges_and_an_operator_all() {
    let site = Site::start();
    let url = site.purge_at(0, 0, "", json!({"urls": ["HTTP://P0.example:80/news/./caf%c3%a9?b=2&a=1#top"]}));
    let prefix = site.purge_at(1, 0, "", json!({"prefixes": ["p0.example/news/"], "soft": true}));
    let tag = site.purge_at(2, 0, "", json!({"tags": ["Sale"], "urls": ["p0.example/newsletter"]}));
    let foreign = site.purge_at(2, 1, "", json!({"all": true, "tags": ["sale"]}));
    let host = site.purge_at(0, 0, "", json!({"hosts": ["p0.example"]}));
    let all = site.purge_at(1, 0, "wait=applied", json!({"all": true}));

    for intake in 0..3 {
        let listing = site.list(intake, &[("url", "https://p0.example/news/café?a=1&b=2")]);
        assert_eq!(ids(&listing), [&*all, &host, &prefix, &url]);
        assert_eq!((&listing["complete"], &listing["next"]), (&json!(true), &Value::Null), "{listing}");
        let oldest = &listing["purges"][3];
        let readings =
            ["a=1&b=2", "a=1%23top&b=2"].map(|it| format!("https://p0.example/news/caf%C3%A9?{it}"));
        assert_eq!(oldest["understood"]["urls"], json!(readings));
        assert_eq!(
            (&oldest["intake"], &oldest["from"]),
            (&json!(site.manifest.nodes[0].city), &json!("127.0.0.1"))
        );
        assert!(listing["purges"][0]["done_at"].is_string() && !listing.to_string().contains(site.token()));
        assert_eq!(ids(&site.list(intake, &[("tag", "SALE")])), [&*tag]);
        let (_, receipt) = site.ask(intake, 0, &format!("/v1/purges/{prefix}"), &[]);
        assert_eq!(receipt["understood"], listing["purges"][2]["understood"]);
        assert_eq!(
            (&receipt["understood"]["prefixes"], &receipt["understood"]["soft"]),
            (&json!(["p0.example/news"]), &json!(true))
        );
    }
    assert!(ids(&site.list(0, &[("url", "p1.example/")])).is_empty());
    assert_eq!(site.ask(0, 0, "/v1/purges", &[("publisher", "p1")]).0, 403);
    assert_eq!(site.ask(0, 0, "/v1/purges", &[("id", &foreign)]).0, 404);

    let first = site.list(2, &[("since", "1h"), ("limit", "3")]);
    assert_eq!(ids(&first), [&*all, &host, &tag]);
    assert_eq!(ids(&site.list(0, &[("cursor", first["next"].as_str().unwrap())])), [&*prefix, &url]);
    assert_eq!(ids(&site.list(1, &[("since", first["purges"][1]["at"].as_str().unwrap())])), [&*all, &host]);

    let file = site.testbed.dir().join("nodes/publishers.jsonl");
    let tokens =
        Command::new(LARKSPUR).args(["token", "list", "p0", "--file"]).arg(file).output().unwrap().stdout;
    assert!(String::from_utf8(tokens).unwrap().contains(first["purges"][0]["token_id"].as_str().unwrap()));
    let (own, everyones) =
        (site.command(Some(0), &["history"]), site.command(None, &["history", "--tag", "sale"]));
    assert!(own.1.contains("The history goes back to 20"), "{own:?}");
    assert!(everyones.1.contains("tag sale: it matches"), "{everyones:?}");
    assert!(
        own.0 == 0 && own.1.contains("prefix p0.example/news (soft)") && !own.1.contains(&foreign),
        "{own:?}"
    );
    assert!(
        everyones.0 == 0 && everyones.1.contains(&tag) && everyones.1.contains(&foreign),
        "{everyones:?}"
    );
    let intake = site.manifest.intakes().next().unwrap();
    let without_token = |base| site.client.get(format!("{base}/v1/purges?limit=1")).send().unwrap().status();
    assert_eq!([&intake.http, &intake.admin].map(without_token), [401, 404]);
}

#[test]
fn a_purge_whose_sender_hangs_up_is_listed() {
    let site = Site::start();
    let delay = json!({"fault": "delay", "where": site.manifest.nodes[0].city, "ms": 300, "jitter_ms": 0, "for_ms": 600_000});
    site.testbed.fault(&delay.to_string()).unwrap();
    let is_answered = |tag| {
        let request = site.client.post(format!("{}/v1/purges", site.intake(0))).bearer_auth(site.token());
        request.json(&json!({"tags": [tag]})).timeout(Duration::from_millis(200)).send().is_ok()
    };
    eventually(|| (!is_answered("early")).then_some(()).ok_or(json!("the delay has not begun")));
    eventually(|| {
        assert!(!is_answered("left"));
        let listing = site.list(0, &[("tag", "left")]);
        (!ids(&listing).is_empty()).then_some(()).ok_or(listing)
    });
}

#[test]
fn hostile_text_stays_text() {
    let site = Site::start();
    let (url, tag) = ("p0.example/%1b%5b2J%0d%0a<b>'%22%ff/%2A", "<i>\u{202e}'--\u{9b}2J\\\"x");
    let (status, printed) = site.command(Some(0), &["purge", url, "--tag", tag]);
    assert!(
        status == 0 && printed.contains("url https://p0.example/%1B%5B2J%0D%0A%3Cb%3E%27%22%C3%BF/%2A"),
        "{printed}"
    );
    for arguments in
        [["history", "--url", url], ["history", "--tag", tag], ["explain", url, "--city=nowhere\x1b"]]
    {
        let (_, text) = site.command(None, &arguments);
        assert_eq!(text.contains("\\u{202e}"), arguments[0] == "history", "{text}");
        assert!(
            text.chars().chain(printed.chars()).all(|letter| matches!(letter, '\n' | ' '..='~')),
            "{text}"
        );
    }

    let request =
        site.client.post(format!("{}/service/p0/purge", site.intake(0))).header("fastly-key", site.token());
    let reply = request.json(&json!({"surrogate_keys": ["É\u{1f600}"]})).send().unwrap();
    let understood: Value =
        serde_json::from_str(reply.headers()["larkspur-understood"].to_str().unwrap()).unwrap();
    assert_eq!(understood["tags"], json!(["é\u{1f600}"]));
}

/// A tag that compression leaves whole.
fn mark(intake: usize) -> String {
    format!("qzxjvw{intake}")
}

/// How many of the histories in or below the folder have this text.
fn histories_with(folder: &Path, text: &str) -> usize {
    let has_it =
        |name| fs::read(folder.join(name)).is_ok_and(|it| String::from_utf8_lossy(&it).contains(text));
    // A folder that is being wiped has nothing.
    let below = fs::read_dir(folder).into_iter().flatten().flatten();
    let below = below.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    usize::from(has_it("history.sqlite") || has_it("history.sqlite-wal"))
        + below.map(|entry| histories_with(&entry.path(), text)).sum::<usize>()
}

#[test]
fn the_history_survives_the_wiping_of_each_intake_in_turn_and_says_when_it_may_lack_purges() {
    let site = Site::start();
    let purge = |intake| site.purge_at(intake, 0, "wait=applied", json!({"tags": ["kept", mark(intake)]}));
    let mut purged: Vec<_> = (0..3).map(purge).collect();
    purged.reverse();
    let lists_all = |intake, warning: &str| {
        eventually(|| {
            let (_, listing) = site.ask(intake, 0, "/v1/purges", &[("tag", "kept")]);
            let warnings = listing["warnings"].to_string();
            let is_right =
                ids(&listing) == purged && listing["complete"] == false && warnings.contains(warning);
            is_right.then_some(()).ok_or(listing)
        })
    };
    let copied = || {
        eventually(|| {
            let copies = [0, 1, 2].map(|intake| histories_with(site.testbed.dir(), &mark(intake)));
            copies.iter().all(|&count| count >= 2).then_some(()).ok_or(json!({"copies": copies}))
        })
    };

    for (intake, city) in site.manifest.intakes().map(|intake| &intake.city).enumerate() {
        copied();
        // It stays down until the wipe, however long the search takes.
        let pid = site.manifest.intakes().nth(intake).unwrap().pid.unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
        lists_all((intake + 2) % 3, &format!("{city} did not answer, so the latest"));
        site.break_intake("wipe", intake, 3_000);
        lists_all(intake, &format!("{city} failed"));
    }
    let (status, text) = site.command(None, &["history"]);
    assert!(status == 1 && purged.iter().all(|id| text.contains(id)), "{text}");
    let latest = purge(0);
    let at = site.list(1, &[("id", &latest)])["purges"][0]["at"].clone();
    let listing = site.list(2, &[("since", at.as_str().unwrap())]);
    assert_eq!((ids(&listing), &listing["complete"]), (vec![latest], &json!(true)), "{listing}");
}

#[test]
fn a_new_publisher_with_a_former_ones_id_sees_only_its_own_purges() {
    let mut site = Site::start();
    let urls = json!({"urls": ["https://p0.example/embargoed"]});
    let former = site.purge_at(0, 0, "", urls.clone());
    let file = site.testbed.dir().join("nodes/publishers.jsonl");
    let run = |line: &str| {
        let output = Command::new(LARKSPUR).args(line.split(' ')).arg("--file").arg(&file).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    };
    run("publisher remove p0");
    run("publisher add p0 --host p0.example --origin http://127.0.0.1:9");
    site.manifest.publishers[0].token = run("token add p0");
    let own = site.purge_at(0, 0, "", urls);

    assert_eq!(ids(&site.list(0, &[("since", "7d")])), [&*own]);
    assert_eq!(site.ask(0, 0, "/v1/purges", &[("id", &former)]).0, 404);
    let (status, receipt) = site.ask(0, 0, &format!("/v1/purges/{former}"), &[]);
    assert!(status == 404 && !receipt.to_string().contains("embargoed"), "{receipt}");
    let (_, explanation) = site.ask(0, 0, "/v1/explain", &[("url", "https://p0.example/embargoed")]);
    assert_eq!(ids(&explanation["history"]), [own]);
    assert!(site.command(None, &["history", "--json"]).1.contains(&former));
}

#[test]
fn another_intake_stands_in_for_a_keeper_that_is_cut_off() {
    let site = Site::start();
    let sides = json!([[site.manifest.intakes().nth(1).unwrap().name], ["rest"]]);
    let cut = Instant::now();
    site.testbed.fault(&json!({"fault": "partition", "sides": sides, "for_ms": 30_000}).to_string()).unwrap();
    eventually(|| {
        let (_, listing) = site.ask(0, 0, "/v1/purges", &[("since", "1h")]);
        (listing["complete"] == false).then_some(()).ok_or(listing)
    });
    let id = site.purge_at(0, 0, "", json!({"tags": ["kept"]}));
    // The keeper never hears from the intake that took it.
    std::thread::sleep(Duration::from_secs(27).saturating_sub(cut.elapsed()));
    site.break_intake("kill", 0, 600_000);
    eventually(|| {
        let (_, listing) = site.ask(1, 0, "/v1/purges", &[("id", &id)]);
        (ids(&listing) == [&*id]).then_some(()).ok_or(listing)
    });
}

#[test]
fn an_empty_intake_is_refilled_round_a_cut_link() {
    let site = Site::start();
    let intakes = Vec::from_iter(site.manifest.intakes());
    let is_well =
        || Command::new(LARKSPUR).args(["status", &intakes[0].admin]).output().unwrap().status.success();
    eventually(|| is_well().then_some(()).ok_or(json!("it has not started")));
    let sides = json!([[intakes[0].name], [intakes[1].name, intakes[2].name]]);
    site.testbed
        .fault(&json!({"fault": "partition", "sides": sides, "for_ms": 600_000}).to_string())
        .unwrap();
    std::thread::sleep(Duration::from_secs(5));
    eventually(|| is_well().then_some(()).ok_or(json!("it has no detour")));
    let id = site.purge_at(0, 0, "", json!({"tags": ["kept"]}));
    // The time in which a record is promised to be copied.
    std::thread::sleep(Duration::from_secs(10));
    site.break_intake("wipe", 0, 1_000);
    eventually(|| (!is_well()).then_some(()).ok_or(json!("the wipe has not begun")));
    eventually(|| is_well().then_some(()).ok_or(json!("it is not refilled")));
    // Once the status says so, the other keeper may go.
    site.break_intake("kill", 1, 600_000);
    eventually(|| (site.ask(1, 0, "/v1/purges", &[]).0 == 0).then_some(()).ok_or(json!("the keeper runs")));
    eventually(|| {
        let (_, listing) = site.ask(0, 0, "/v1/purges", &[("id", &id)]);
        (ids(&listing) == [&*id]).then_some(()).ok_or(listing)
    });
}

#[test]
fn a_look_up_by_id_waits_for_intakes_that_are_far_away() {
    let site = Site::start();
    let urls = Vec::from_iter((0..100).map(|number| format!("p0.example/story/{number}")));
    let id = site.purge_at(0, 0, "", json!({"urls": urls}));
    let far = &site.manifest.intakes().nth(2).unwrap().name;
    let delay = json!({"fault": "delay", "where": far, "ms": 400, "jitter_ms": 0, "for_ms": 600_000});
    site.testbed.fault(&delay.to_string()).unwrap();
    eventually(|| {
        let began = Instant::now();
        let (status, listing) = site.ask(2, 0, "/v1/purges", &[("id", &id)]);
        assert_ne!(status, 404, "{listing}");
        (status == 200 && began.elapsed() > Duration::from_millis(1_600)).then_some(()).ok_or(listing)
    });
    let (_, receipt) = site.ask(2, 0, &format!("/v1/purges/{id}"), &[]);
    assert!(receipt["understood"]["urls"].is_array(), "{receipt}");
}

#[test]
fn a_purge_that_got_503_but_may_take_effect_is_listed_with_no_receipt() {
    for again_after_s in [None, Some(30)] {
        let site = Site::start();
        let request = site.client.post(format!("{}/v1/purges", site.intake(0))).bearer_auth(site.token());
        let request = request.json(&json!({"all": true, "again_after_s": again_after_s}));
        let mut listed = Value::Null;
        // An intake that has already noticed the pause refuses the purge outright, and rightly lists nothing.
        eventually(|| {
            (1..3).for_each(|intake| site.break_intake("pause", intake, 4_000));
            let status = request.try_clone().unwrap().send().unwrap().status();
            std::thread::sleep(Duration::from_secs(5));
            let (_, listing) = site.ask(1, 0, "/v1/purges", &[("url", "p0.example/hat")]);
            listed = listing["purges"][0].clone();
            if status == 503 && listed["acknowledged"] == false { Ok(()) } else { Err(listing) }
        });
        assert!(listed["understood"]["all"] == true && listed["done"] == false, "{listed}");
        assert_eq!(site.ask(0, 0, &format!("/v1/purges/{}", listed["id"].as_str().unwrap()), &[]).0, 404);
    }
}
