//! `explain` and `status` leave out what they should tell.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use serde_json::{Value, json};

use crate::common::{client, eventually};
use crate::machines::{EDGE, Machines};

/// Gives the URL of an origin whose pages all have these tags.
fn serve_tagged_pages(tags: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let head = "HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nConnection: close";
            // An edge that has hung up needs no reply.
            _ = write!(stream, "{head}\r\nSurrogate-Key: {tags}\r\nContent-Length: 4\r\n\r\npage");
        }
    });
    url
}

fn purge(machines: &Machines, body: &Value) {
    let url = format!("http://{}:7402/v1/purges?wait=applied", machines.site.ip(0));
    eventually("the purge is done", || {
        client().post(&url).bearer_auth(&machines.tokens[0]).json(body).send().unwrap().status() == 200
    });
}

/// Reads the purged front page until the edge serves a copy of it, and judges that copy's verdict.
#[track_caller]
fn assert_explain_finds_the_purge(machines: &Machines) {
    let url = format!("http://{}:7402/v1/explain?url=a.example/", machines.site.ip(0));
    let mut finding = Value::Null;
    eventually("the edge serves a copy", || {
        let is_served = machines.read("a.example").is_ok();
        let answer: Value =
            client().get(&url).bearer_auth(&machines.tokens[0]).send().unwrap().json().unwrap();
        finding = answer["edges"][0]["findings"][0].clone();
        is_served && matches!(finding["verdict"].as_str(), Some("not_purged" | "fetched_after_purge"))
    });
    assert_eq!(finding["verdict"], "fetched_after_purge", "explain denies the purge: {}", finding["reason"]);
}

#[test]
#[should_panic(expected = "explain denies the purge")]
fn known_issue_explain_denies_the_purge_of_a_page_with_many_tags() {
    let mut machines = Machines::prepare();
    let others = Vec::from_iter((0..600).map(|n| format!("category-{n}"))).join(" ");
    let origin = serve_tagged_pages(format!("{others} product-17"));
    for machine in 0..=EDGE {
        machines.put_file(machine, &machines.file(machine).replace(&machines.origin, &origin));
    }
    machines.restart(&[0, 1, 2, EDGE]);
    eventually("the edge serves", || machines.read("a.example").is_ok());
    purge(&machines, &json!({"tags": ["product-17"]}));
    assert_explain_finds_the_purge(&machines);
}
