use larkspur_publishers::{FileRevision, PublishersFile};

use crate::{Network, remove, revoke};

const LINE: &str = r#"{"id": "a", "hosts": ["a.example"], "origin": "https://origin.example"}"#;

/// The URL parser takes it, and then refuses its own spelling of it.
fn unreadable_host() -> String {
    (0..800).filter_map(|index| char::from_u32(0x4e00 + index * 7919 % 20_000)).collect()
}

fn parse(text: impl AsRef<[u8]>) -> Result<PublishersFile, String> {
    PublishersFile::parse(text.as_ref()).map_err(|error| format!("{error:#}"))
}

#[test]
fn a_file_as_people_save_it_reads_like_a_clean_one() {
    let second = r#"{"id":"b","hosts":[" Bücher.Example. "],"origin":"http://o","purge_from":["192.0.2.7"]}"#;
    let table = parse(format!("\u{feff}{LINE}\r\n\r\n  {second}")).unwrap().publishers;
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
        (other.replace("a.example", "a*.example"), "not a host name"),
        (other.replace("a.example", "https://b.example"), "not a host name"),
        (format!("{other}\r{other}"), "bare carriage return"),
        (other.replace("hosts", "host"), "unknown field `host`"),
        (other.replace("origin.example", "origin.example/path"), "with no path"),
        (other.replace('}', r#", "purges_per_s": 0}"#), "above zero"),
        (other.replace('}', r#", "purges_per_s": "5"}"#), "a whole number"),
        (other.replace('}', r#", "staleness_bound_s": 1}"#), "from 2 to 10"),
        (other.replace('}', r#", "purge_at_edges": true}"#), "needs a `purge_from`"),
        (other.replace('}', r#", "serve_stale_s": 86401}"#), "at most 86400"),
        (other.replace('}', r#", "tokens": ["lk_pasted"]}"#), "larkspur token add"),
        (r#"{"revoked_token": "lk_pasted"}"#.into(), "whole SHA-256"),
        (other.replace("origin.example", &unreadable_host()), "too long"),
        (other.replace('}', r#", "revision": "7"}"#), "`revision`"),
        (other.replace('}', r#", "revision": "7@0", "token": []}"#), "unknown field `token`"),
    ] {
        let error = parse(format!("{LINE}\n{line}\n")).err().unwrap();
        assert!(error.contains("line 2") && error.contains(cause) && !error.contains("pasted"), "{error}");
    }
    let utf16: Vec<u8> = LINE.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert!(parse(utf16).err().unwrap().contains("UTF-16"));
}

#[test]
fn a_written_file_keeps_its_order_and_revision() {
    let ids = ["z", "revision", "a"];
    let network = Network::with(&ids);
    let read = network.pull();
    assert_eq!(read.publishers.iter().map(|publisher| &*publisher.id).collect::<Vec<_>>(), ids);
    assert!(read.revision == Some(FileRevision::of(&network.intake)) && read.is_unedited());
}

#[test]
fn a_file_of_an_earlier_release_is_read() {
    let other = LINE.replace("a.", "b.").replace("\"a\"", "\"b\"");
    let [first, last] = [(LINE, "57@9c1f03ab+00e3+b2a1..."), (&other, "57@9c1f03ab+00e3+b2a1")]
        .map(|(line, revision)| line.replace('}', &format!(", \"revision\": \"{revision}\"}}\n")));
    let file = parse(first + &last).unwrap();
    assert_eq!((file.publishers.len(), file.revision.unwrap().version, file.is_unedited()), (2, 57, false));
}

#[test]
fn a_file_shows_every_cut() {
    let mut network = Network::with(&["a", "b", "c"]);
    network.run(&[revoke("a"), revoke("b"), remove("c")]).unwrap();
    let text = network.pull().to_text();
    assert_eq!(parse(&text).unwrap().publishers.revoked_tokens(), network.intake.revoked_tokens());
    for bytes in 1..text.trim_end().len() {
        assert!(parse(&text[..bytes]).is_err(), "{}", &text[..bytes]);
    }
}

#[test]
fn a_line_from_another_file_does_not_pass_its_revision_on() {
    let other = LINE.replace("a.", "b.").replace("\"a\"", "\"b\"");
    let [own, pasted] = [(LINE, "7@1"), (&other, "9@1")]
        .map(|(line, revision)| line.replace('}', &format!(", \"revision\": \"{revision}\"}}\n")));
    let error = parse(own + &pasted).err().unwrap();
    assert!(error.contains("another file"));
}
