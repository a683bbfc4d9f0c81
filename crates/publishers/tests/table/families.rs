//! A revocation takes every descendant along, by whichever path it comes and in whichever state they are.

use larkspur_publishers::{Operation, Publisher, Publishers, PublishersFile, Token, TokenHash, TokenTerms};

use crate::{Network, add_token, edited, publisher, revoke};

/// Each token with its maker. Families are interleaved, as when they are made over time.
const TOKENS: [(&str, &str); 6] = [
    ("a", ""),
    ("other", ""),
    ("child", "a"),
    ("cousin", "other"),
    ("sibling", "a"),
    ("grandchild", "child"),
];

fn record(tokens: &[(&str, &str)]) -> Publisher {
    let token = |&(text, maker): &(&str, &str)| {
        let parent = (!maker.is_empty()).then(|| TokenHash::of(maker.as_bytes()).id());
        Token::new(TokenHash::of(text.as_bytes()), TokenTerms { parent, ..TokenTerms::default() })
    };
    Publisher { tokens: tokens.iter().map(token).collect(), ..publisher("a") }
}

impl Network {
    fn with_families() -> Self {
        let mut network = Self::with(&["b"]);
        network.run(&[Operation::Add(record(&TOKENS))]).unwrap();
        network
    }

    /// A pulled file in which this is the line of `a`.
    fn file_with(&self, line: Option<Publisher>) -> PublishersFile {
        let publishers = Publishers::new([publisher("b")].into_iter().chain(line)).unwrap();
        PublishersFile { publishers, ..self.pull() }
    }

    fn suspended() -> Self {
        let mut network = Self::with_families();
        network.push(&network.file_with(None), false).unwrap();
        network.reload();
        network
    }

    fn revoked(&self) -> String {
        let is_revoked = |text: &&str| self.intake.is_revoked(&TokenHash::of(text.as_bytes()));
        Vec::from_iter(TOKENS.iter().map(|token| token.0).filter(is_revoked)).join(" ")
    }
}

#[test]
fn revoking_a_stopped_token_revokes_its_descendants_and_no_others() {
    for family in ["a child sibling grandchild", "other cousin", "child grandchild", "sibling", "cousin"] {
        let mut network = Network::suspended();
        network.run(&[revoke(family.split(' ').next().unwrap())]).unwrap();
        assert_eq!(network.revoked(), family);
    }
}

#[test]
fn a_family_holds_though_a_stopped_token_is_given_to_another_publisher() {
    for moved in ["other", "cousin"] {
        let mut network = Network::suspended();
        network.run(&[add_token("b", moved)]).unwrap();
        network.run(&[revoke("other")]).unwrap();
        assert_eq!(network.revoked(), "other cousin");
        assert!(network.intake.by_token(moved.as_bytes()).is_none());
    }
}

#[test]
fn no_token_outlives_its_maker_by_dropping_its_parent() {
    let orphaned = || record(&[("other", ""), ("cousin", "other"), ("child", "")]);
    let refusal = Network::suspended().run(&[Operation::Put(orphaned())]).unwrap_err();
    assert!(refusal.contains("has been revoked"), "{refusal}");
    for mut network in [Network::with_families(), Network::suspended()] {
        let file = network.file_with(Some(orphaned()));
        assert!(network.push(&file, false).unwrap_err().contains("take that out too"));
        network.push(&file, true).unwrap();
        assert_eq!(network.revoked(), "a child sibling grandchild");
        assert!(network.intake.by_token(b"child").is_none());
    }
}

#[test]
fn a_stopped_token_can_be_revoked_after_a_restore() {
    let backup = Network::suspended().pull();
    assert!(backup.is_unedited());
    let mut network = Network::founded_on(&backup);
    network.reload();
    network.run(&[revoke("child")]).unwrap();
    network.push(&network.file_with(Some(record(&TOKENS))), true).unwrap();
    assert_eq!(network.revoked(), "child grandchild");
    assert!(network.intake.by_token(b"child").is_none() && network.intake.by_token(b"a").is_some());
}

#[test]
fn a_renamed_publishers_record_says_who_made_each_token() {
    // A chain is stored just as release 0.5.0 stored unrelated tokens.
    let mut network = Network::with(&["b"]);
    network.run(&[Operation::Add(record(&[("a", ""), ("child", "a"), ("other", "child")]))]).unwrap();
    let renamed = Publisher { id: "c".into(), ..record(&[("a", ""), ("child", "a"), ("other", "")]) };
    network.push(&network.file_with(Some(renamed)), false).unwrap();
    for _ in 0..2 {
        network.run(&[revoke("a")]).unwrap();
        assert_eq!(network.revoked(), "a child");
    }
}

/// As a backup of an earlier release, which has no checksum of its lines, and may have been edited by hand.
fn with_line(file: &PublishersFile, line: serde_json::Value) -> PublishersFile {
    let text = file.to_text().replacen('\n', &format!("\n{line}\n"), 1);
    PublishersFile { integrity: Default::default(), ..PublishersFile::parse(text.as_bytes()).unwrap() }
}

#[test]
fn a_list_of_release_0_5_0_takes_no_token_that_works_for_another_publisher() {
    let mut network = Network::with(&["b", "c"]);
    network.run(&[add_token("b", "a"), add_token("c", "other")]).unwrap();
    let flat = ["a", "other", "child"].map(|text| TokenHash::of(text.as_bytes()));
    let line = serde_json::json!({"removed_publisher": "a", "stopped_tokens": flat});
    let mut network = Network::founded_on(&with_line(&network.pull(), line));
    network.run(&[revoke("a")]).unwrap();
    assert_eq!(network.revoked(), "a child");
}

#[test]
fn an_only_child_that_works_for_another_publisher_is_revoked_with_its_maker() {
    let mut network = Network::with(&["b"]);
    network.run(&[Operation::Add(record(&[("a", ""), ("child", "a")]))]).unwrap();
    network.push(&network.file_with(None), false).unwrap();
    network.run(&[add_token("b", "child")]).unwrap();
    network.run(&[revoke("a")]).unwrap();
    assert_eq!(network.revoked(), "a child");
}

#[test]
fn a_revocation_that_is_added_to_a_backup_takes_stopped_descendants() {
    let line = serde_json::json!({"revoked_token": TokenHash::of(b"child")});
    let network = Network::founded_on(&with_line(&Network::suspended().pull(), line));
    assert_eq!(network.revoked(), "child grandchild");
}

#[test]
fn a_backup_that_is_pushed_over_an_earlier_table_keeps_its_stopped_tokens() {
    let backup = Network::suspended().pull();
    for is_suspended in [false, true] {
        let mut network = Network::with(&["b"]);
        network.run(&[Operation::Add(record(&[("a", ""), ("unlisted", "a")]))]).unwrap();
        if is_suspended {
            network.push(&network.file_with(None), false).unwrap();
        }
        network.push(&backup, true).unwrap();
        assert!(network.intake.plan_replacement(1, &backup.publishers).unwrap().is_empty());
        network.run(&[revoke("child")]).unwrap();
        assert_eq!(network.revoked(), "child grandchild");
        network.run(&[revoke("a")]).unwrap();
        assert_eq!(network.revoked(), "a child sibling grandchild");
        assert!(network.intake.is_revoked(&TokenHash::of(b"unlisted")));
    }
}

fn revoking(file: &PublishersFile, token: &str) -> PublishersFile {
    with_line(file, serde_json::json!({"revoked_token": TokenHash::of(token.as_bytes())}))
}

impl Network {
    fn with_moved_cousin() -> Self {
        let mut network = Self::suspended();
        network.run(&[add_token("b", "cousin")]).unwrap();
        network
    }

    fn assert_cousin_is_gone(&mut self) {
        for _ in 0..2 {
            assert_eq!(self.revoked(), "other cousin");
            assert!(self.intake.by_token(b"cousin").is_none());
            assert_eq!(**self.intake.by_host("b.example").unwrap().publisher, publisher("b"));
            assert!(self.pull().is_unedited());
            self.reload();
        }
    }
}

#[test]
fn a_forced_push_takes_a_revoked_token_from_a_publisher_whose_line_is_unchanged() {
    let mut network = Network::with_moved_cousin();
    let file = revoking(&network.pull(), "other");
    assert!(network.push(&file, false).unwrap_err().contains("take that out too"));
    let change = network.intake.plan_file(1, &file, true).unwrap();
    // An intake of release 0.5.0 goes by the records alone.
    assert_eq!(change.updates(), [("b".into(), Some(publisher("b").into()))]);
    network.commit(&change);
    network.assert_cousin_is_gone();
}

#[test]
fn a_stored_change_or_snapshot_that_leaves_a_revoked_token_in_a_record_opens_without_it() {
    // Where neither token works, the change has nothing but the revocations.
    let change = Network::suspended().intake.plan(1, &[revoke("other")]).unwrap().encode();
    let [mut replayed, mut loaded] = [(); 2].map(|()| Network::with_moved_cousin());
    let (version, snapshot) = (loaded.intake.version() + 1, loaded.intake.snapshot());
    let secret = [&snapshot.secret, &change.secret[1..]].concat();
    loaded.intake = Publishers::from_snapshot(version, &snapshot.public, &secret).unwrap();
    replayed.intake.apply(version, &change.public, &change.secret).unwrap();
    assert_eq!(replayed.intake.digest(), loaded.intake.digest());
    for mut network in [replayed, loaded] {
        assert_eq!(network.intake.snapshot().public, snapshot.public);
        network.assert_cousin_is_gone();
    }
}

#[test]
fn a_revocation_that_is_added_to_a_backup_takes_a_child_that_works_for_another_publisher() {
    Network::founded_on(&revoking(&Network::with_moved_cousin().pull(), "other")).assert_cousin_is_gone();
}

/// Renames a publisher, detaches a token from its maker, and then pushes each of these lists of tokens.
fn detach_after_renaming(later: &[&[(&str, &str)]]) -> Network {
    let mut network = Network::with(&["b"]);
    let family = [("a", ""), ("child", "a")];
    network.run(&[Operation::Add(record(&family))]).unwrap();
    for tokens in [&family[..], &[("a", ""), ("child", "")]].iter().chain(later) {
        let renamed = Publisher { id: "c".into(), ..record(tokens) };
        let line = serde_json::to_string(&renamed).unwrap();
        let text = network.pull().to_text();
        let old = text.lines().find(|it| it.contains(r#""hosts":["a.example"]"#)).unwrap();
        network.push(&PublishersFile::parse(text.replace(old, &line).as_bytes()).unwrap(), false).unwrap();
    }
    network
}

#[test]
fn a_revocation_in_a_backup_takes_no_detached_token() {
    let line = |tokens| serde_json::to_string(&Publisher { id: "c".into(), ..record(tokens) }).unwrap();
    let backup = detach_after_renaming(&[]).pull();
    let text = backup.to_text().replace(&line(&[("a", ""), ("child", "")]), &line(&[("child", "")]));
    let by_hand = PublishersFile::parse(
        format!("{text}{}", serde_json::json!({"revoked_token": TokenHash::of(b"a")})).as_bytes(),
    )
    .unwrap();
    assert!(Network::default().push(&by_hand, false).unwrap_err().contains("checksum"));
    let network = Network::founded_on(&edited(&backup, revoke("a")));
    assert_eq!(network.revoked(), "a", "a detached token is revoked too");
}

#[test]
fn a_token_that_was_detached_after_a_renaming_outlives_its_maker_in_a_push_and_a_restore() {
    let network = detach_after_renaming(&[&[("child", "")]]);
    for network in [Network::founded_on(&network.pull()), network] {
        assert_eq!(network.revoked(), "a");
        assert!(network.intake.by_token(b"child").is_some());
    }
}

#[test]
fn a_list_of_release_0_5_0_takes_no_token_that_comes_back_in_the_same_change() {
    let flat = ["a", "other", "child"].map(|text| TokenHash::of(text.as_bytes()));
    let line = serde_json::json!({"removed_publisher": "a", "stopped_tokens": flat});
    let backup = with_line(&Network::with(&["b"]).pull(), line);
    let [mut pushed, mut added] = [(); 2].map(|()| Network::founded_on(&backup));
    let back = record(&[("other", "")]);
    pushed.push(&with_line(&pushed.pull(), serde_json::json!(back)), false).unwrap();
    added.run(&[Operation::Add(back)]).unwrap();
    for network in [pushed, added] {
        assert_eq!(network.revoked(), "a child");
        assert!(network.intake.by_token(b"other").is_some());
    }
}
