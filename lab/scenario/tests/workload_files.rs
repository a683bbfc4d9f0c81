//! `--workload DIR`, with files as people really save them.

use larkspur_scenario::{Args, Plan, Request, SECOND};

const PURGES: &str = r#"{"at_ms": 1.5, "city": "dublin", "publisher": "p61", "urls": ["https://p61.example/a"], "tags": [], "soft": false}
{"at_ms": 900, "city": "tokyo", "publisher": "p2", "tags": ["news"], "soft": true}
{"at_ms": 910, "city": "tokyo", "publisher": "p61", "urls": ["https://p61.example/a", "https://p61.example/b"]}
{"at_ms": 920, "city": "tokyo", "publisher": "p3", "tags": ["news"]}
"#;
const FAULTS: &str = r#"{"at_ms": 0, "for_ms": 5000, "fault": "loss", "where": "as", "percent": 8}"#;

fn plan(
    purges: impl AsRef<[u8]>,
    faults: &str,
    seconds: Option<f64>,
) -> anyhow::Result<(Plan, Vec<Request>)> {
    let folder = tempfile::tempdir()?;
    std::fs::write(folder.path().join("purges.jsonl"), purges)?;
    std::fs::write(folder.path().join("faults.jsonl"), faults)?;
    let plan = Plan::new(&Args {
        workload: Some(folder.path().into()),
        servers: Some(20),
        seconds,
        ..Args::default()
    })?;
    let requests = plan
        .requests(|_| true)?
        .map(|request| Ok(Request { id: 0, ..request? }))
        .collect::<anyhow::Result<_>>()?;
    Ok((plan, requests))
}

#[test]
fn the_origin_changes_an_object_for_each_of_its_own_purges() {
    let (plan, requests) = plan(PURGES, FAULTS, None).unwrap();
    assert_eq!((requests.len(), plan.purges, plan.publishers, plan.load_us), (4, 5, 62, SECOND));
    assert_eq!((requests[0].at_us, requests[1].soft, plan.schedule.faults.len()), (1500, true, 1));
    let page = plan.readers.objects.iter().find(|object| object.path == "/a").unwrap();
    assert_eq!([-SECOND, 1500, 910_000].map(|at_us| page.version_at(at_us)), [0, 1, 2]);
    let tagged = plan.readers.objects.iter().find(|object| object.tag.as_deref() == Some("news")).unwrap();
    assert_eq!((tagged.host().as_str(), tagged.version_at(SECOND)), ("p2.example", 1));
}

#[test]
fn line_ends_marks_blank_lines_and_case_change_nothing() {
    let untidy = |text: &str| {
        format!("\u{feff}\r\n{}\r\n  \r\n", text.replace('\n', " \r\n\r\n").replace("tokyo", "Tokyo"))
    };
    let (clean, saved) =
        (plan(PURGES, FAULTS, None).unwrap(), plan(untidy(PURGES), &untidy(FAULTS), None).unwrap());
    assert_eq!(clean.1, saved.1);
    assert_eq!(clean.0.schedule.faults[0].fault, saved.0.schedule.faults[0].fault);
}

#[test]
fn seconds_cuts_off_purges_and_faults() {
    let (plan, requests) = plan(PURGES.replace("920", "1920"), FAULTS, Some(1.0)).unwrap();
    assert_eq!((requests.len(), plan.schedule.faults[0].end_us), (3, 3 * SECOND));
}

#[test]
fn an_error_names_the_file_the_line_and_the_cause() {
    for (good, bad, expected) in [
        ("910", "800", "line 3: `at_ms` goes back to 800"),
        ("1.5", "-1", "line 1: `at_ms` is from 0"),
        ("dublin", "atlantis", "line 1: this world has no city `atlantis`"),
        ("\"p2\"", "\"acme\"", "line 2: `publisher` is from p0"),
        (
            "p61.example/b",
            "p6.example/b",
            "line 3: `https://p6.example/b` is not an http or https URL on p61.example",
        ),
        ("[\"news\"], ", "[], ", "line 2: a line has from 1 to"),
        ("\"soft\": true", "\"sotf\": true", "line 2: unknown field `sotf`"),
        ("true}", "true", "line 2: EOF while parsing"),
    ] {
        let message = format!("{:#}", plan(PURGES.replace(good, bad), "", None).unwrap_err());
        assert!(message.contains(&format!("purges.jsonl, {expected}")), "{message}");
    }
    assert!(plan("", "", None).unwrap_err().to_string().contains("has no purges"));
    let message = format!("{:#}", plan(PURGES, &FAULTS.replace("\"as\"", "\"mars\""), None).unwrap_err());
    assert!(message.contains("faults.jsonl, line 1: `mars` is not"), "{message}");
    assert!(format!("{:#}", plan(b"\xff\xfe{\0", "", None).unwrap_err()).contains("not in UTF-8"));
}
