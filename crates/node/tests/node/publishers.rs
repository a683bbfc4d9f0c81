use larkspur_node::{LivePublishers, Publisher, Publishers};

use crate::fixture::publisher;

const LINE: &str = r#"{"id": "a", "hosts": ["a.example"], "origin": "https://origin.example"}"#;

fn load(text: &str) -> Result<Publishers, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Publishers::load(file.path()).map_err(|error| format!("{error:#}"))
}

#[test]
fn a_file_as_people_save_it_reads_like_a_clean_one() {
    let second = r#"{"id":"b","hosts":[" Bücher.Example. "],"origin":"http://o","purge_from":["192.0.2.7"]}"#;
    let table = load(&format!("\u{feff}{LINE}\r\n\r\n  {second}")).unwrap();
    assert_eq!(table.by_host("a.example").unwrap().publisher.id, "a");
    let found = table.by_host("xn--bcher-kva.example").unwrap().publisher;
    assert_eq!(found.purge_from, ["192.0.2.7/32".parse().unwrap()]);
}

#[test]
fn each_mistake_is_named_with_its_line() {
    let other = LINE.replace("\"a\"", "\"b\"");
    for (line, cause) in [
        (LINE.to_owned(), "already a publisher a"),
        (other.replace("a.example", "A.example"), "a.example already belongs to a"),
        (other.replace("a.example", "*.example"), "not a host name"),
        (other.replace("a.example", "https://b.example"), "not a host name"),
        (format!("{other}\r{other}"), "bare carriage return"),
        (other.replace("hosts", "host"), "unknown field `host`"),
        (other.replace("origin.example", "origin.example/path"), "with no path"),
        (other.replace('}', r#", "purges_per_s": 0}"#), "above zero"),
        (other.replace('}', r#", "tokens": ["lk_pasted"]}"#), "larkspur token add"),
    ] {
        let error = load(&format!("{LINE}\n{line}\n")).err().unwrap();
        assert!(error.contains("line 2") && error.contains(cause) && !error.contains("pasted"), "{error}");
    }
}

#[test]
fn a_token_is_stored_only_as_its_hash() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut owner = publisher("a", "a.example");
    let token = owner.issue_token();
    Publishers::write(file.path(), &[owner]).unwrap();
    assert!(!std::fs::read_to_string(&file).unwrap().contains(&token[3..]));
    let table = Publishers::load(file.path()).unwrap();
    assert_eq!(table.by_token(token.as_bytes()).unwrap().id, "a");
    assert!(table.by_token(&token.as_bytes()[1..]).is_none());
}

#[test]
fn a_host_that_changes_hands_never_gets_an_old_tenure_back() {
    let table = |holder: Publisher| Publishers::new([holder, publisher("z", "z.example")]).unwrap();
    let live = LivePublishers::new(table(publisher("a", "a.example")));
    let tenure = |host| live.current().by_host(host).unwrap().tenure;
    let (mut seen, bystander) = (vec![tenure("a.example")], tenure("z.example"));
    let moved = Publisher::new("a", vec!["a.example".into()], "http://new.example".parse().unwrap());
    for holder in
        [publisher("b", "a.example"), publisher("a", "a.example"), moved, publisher("a", "x.example")]
    {
        live.replace(table(holder));
        if let Some(site) = live.current().by_host("a.example") {
            assert!(!seen.contains(&site.tenure));
            seen.push(site.tenure);
        }
    }
    live.replace(table(publisher("a", "a.example")));
    assert!(!seen.contains(&tenure("a.example")));
    assert_eq!(tenure("z.example"), bystander);
}
