//! Requests that share a version, their authors' rights, and the record of them.

use std::sync::Arc;

use larkspur_publishers::{
    Author, AuthorKind, ChangeRequest, Credential, MAX_AUDIT_BYTES, Operation, OperatorRole, OperatorToken,
    Publishers, PublishersFile, Token, TokenHash, TokenTerms,
};
use proptest::prelude::*;
use serde_json::json;

use crate::changes::operation;
use crate::{Network, add_token, edited, publisher, revoke, set_bound, set_hosts};

fn by(token: &str, operations: Vec<Operation>) -> (Credential, Vec<Operation>) {
    (Credential::Token(TokenHash::of(token.as_bytes())), operations)
}

fn labelled(token: &str) -> Token {
    Token::new(
        TokenHash::of(token.as_bytes()),
        TokenTerms { label: Some("x".repeat(200)), ..TokenTerms::default() },
    )
}

fn add_manager(token: &str) -> Operation {
    Operation::AddOperator(OperatorToken { token: labelled(token), role: OperatorRole::Manager })
}

impl Network {
    /// Makes one version, and tells which of the requests it has.
    fn run_together(&mut self, requests: Vec<(Credential, Vec<Operation>)>) -> Vec<bool> {
        let requests = Vec::from_iter((self.request() << 16..).zip(requests).map(
            |(number, (credential, operations))| {
                Arc::new(ChangeRequest {
                    number,
                    author: Some(Author { credential, from: None, at_ms: 1 }),
                    operations,
                    is_remembered: false,
                })
            },
        ));
        if let (Some(change), _) = self.intake.plan_all(&requests) {
            self.intake.apply(self.intake.version() + 1, &change.public, &change.secret).unwrap();
        }
        requests.iter().map(|request| self.intake.version_made_by(request.number).is_some()).collect()
    }
}

proptest! {
    #[test]
    fn requests_that_share_a_version_do_what_they_would_in_turn(
        versions in prop::collection::vec(prop::collection::vec(prop::collection::vec(operation(), 1..3), 1..30), 1..6),
    ) {
        let (mut together, mut in_turn) = (Network::with(&["a", "b"]), Network::with(&["a", "b"]));
        for requests in versions {
            let local = requests.iter().map(|operations| (Credential::Local("oslo".into()), operations.clone()));
            for (operations, _) in requests.iter().zip(together.run_together(local.collect())).filter(|it| it.1) {
                in_turn.run(operations).unwrap();
            }
            together.reload();
            prop_assert_eq!(together.intake.digest(), in_turn.intake.digest());
            prop_assert_eq!(together.intake.revoked_tokens(), in_turn.intake.revoked_tokens());
        }
    }
}

#[test]
fn nothing_is_done_in_a_tokens_name_after_its_revocation_even_in_the_same_version() {
    let mut network = Network::with(&["a"]);
    network.run(&[add_manager("portal")]).unwrap();
    let dismissal = Operation::RevokeOperator { token_id: TokenHash::of(b"portal").id() };
    let made = network.run_together(vec![
        by("a", vec![add_token("a", "early")]),
        by("portal", vec![revoke("a")]),
        by("a", vec![add_token("a", "late")]),
        (Credential::Local("oslo".into()), vec![dismissal]),
        by("portal", vec![add_token("a", "later")]),
    ]);
    assert_eq!(made, [true, true, false, true, false]);
    assert_eq!(network.intake.by_id("a").unwrap().tokens, []);
}

#[test]
fn a_request_whose_body_comes_after_its_token_has_expired_does_nothing() {
    for (expires_at_ms, works) in [(Some(1), false), (Some(2), true)] {
        let token =
            |text| Token::new(TokenHash::of(text), TokenTerms { expires_at_ms, ..TokenTerms::default() });
        let mut network = Network::with(&["a"]);
        let operator =
            Operation::AddOperator(OperatorToken { token: token(b"portal"), role: OperatorRole::Manager });
        network.run(&[operator, Operation::AddToken { id: "a".into(), token: token(b"own") }]).unwrap();
        let requests =
            vec![by("portal", vec![add_token("a", "one")]), by("own", vec![add_token("a", "two")])];
        assert_eq!(network.run_together(requests), [works; 2]);
    }
}

#[test]
fn expired_tokens_give_way_only_when_their_room_is_needed() {
    let expired = |number: u8| {
        let terms = TokenTerms { expires_at_ms: Some(1), ..TokenTerms::default() };
        Operation::AddToken { id: "a".into(), token: Token::new(TokenHash::of(&[0, number]), terms) }
    };
    let mut network = Network::with(&["a"]);
    network.run(&Vec::from_iter((0..98).map(expired))).unwrap();
    for (token, count) in [("last", 100), ("more", 3)] {
        network.run_together(vec![by("a", vec![add_token("a", token)])]);
        assert_eq!(network.intake.by_id("a").unwrap().tokens.len(), count);
    }
}

#[test]
fn the_record_keeps_to_its_size_and_no_publisher_can_push_out_what_operators_did() {
    let mut network = Network::with(&["a"]);
    network
        .run(&[add_manager("portal"), Operation::AddToken { id: "a".into(), token: labelled("own") }])
        .unwrap();
    network.run_together(vec![by("portal", vec![set_bound("a", 2)])]);
    for round in 0..150 {
        let names = Vec::from_iter((0..90).map(|number| format!("{round} {number}")));
        network.run_together(vec![by("own", names.iter().map(|name| add_token("a", name)).collect())]);
        network.run_together(vec![by("own", names.iter().map(|name| revoke(name)).collect())]);
    }
    network.reload();
    let numbers = |by| Vec::from_iter(network.intake.audit().filter(|it| it.by == by).map(|it| it.number));
    let own = numbers(AuthorKind::Publisher);
    assert_eq!(numbers(AuthorKind::Operator), [1]);
    assert!(own[0] > 2 && own.len() > 15_000 && own.iter().copied().eq(own[0]..=27_001));
    assert!(network.intake.snapshot().secret.len() < MAX_AUDIT_BYTES / 4);
}

#[test]
fn a_long_batch_hides_nothing_from_the_record() {
    let mut network = Network::with(&["a"]);
    network.run(&[add_manager("portal")]).unwrap();
    let mut padding = publisher("b");
    padding.tokens = (0..3000_u16).map(|number| Token::of(&number.to_le_bytes())).collect();
    network.run_together(vec![by(
        "portal",
        vec![Operation::Put(padding), add_token("a", "hidden"), revoke("a")],
    )]);
    let entries = network.intake.audit().filter(|it| it.publisher.as_deref() == Some("a"));
    assert_eq!(
        Vec::from_iter(entries.map(|it| it.detail)),
        [TokenHash::of(b"hidden").id(), TokenHash::of(b"a").id()]
    );
}

#[test]
fn operators_are_restored_and_revoked_by_a_pulled_file_and_left_alone_by_a_generators() {
    let (mut network, hash) = (Network::with(&["a"]), TokenHash::of(b"portal"));
    network.run(&[add_manager("portal")]).unwrap();
    let backup = network.pull();
    assert_eq!(Network::founded_on(&backup).intake.operator(&hash), network.intake.operator(&hash));
    network.push(&PublishersFile::new(Publishers::new([publisher("b")]).unwrap()), true).unwrap();
    network.reload();
    assert!(network.intake.operator(&hash).is_some());

    let text = edited(&network.pull(), set_bound("b", 3)).to_text();
    let without =
        String::from_iter(text.split_inclusive('\n').filter(|line| !line.contains("operator_token")));
    network.push(&PublishersFile::parse(without.as_bytes()).unwrap(), false).unwrap();
    network.push(&backup, true).unwrap();
    assert!(network.intake.operator(&hash).is_none() && network.intake.is_revoked(&hash));
}

fn parsed(operation: serde_json::Value) -> Operation {
    serde_json::from_value(operation).unwrap()
}

#[test]
fn a_new_tokens_prefix_must_be_on_a_host_of_its_publisher() {
    let mut network = Network::with(&["a", "b"]);
    network
        .run(&[set_hosts("a", &["a.example", "*.shop.example"]), set_hosts("b", &["b.shop.example"])])
        .unwrap();
    let add = |prefix: &str| {
        let token = json!({"hash": TokenHash::of(prefix.as_bytes()), "prefixes": [prefix]});
        parsed(json!({"add_token": {"id": "a", "token": token}}))
    };
    for prefix in ["c.example/blog", "b.shop.example", "shop.example", "www.a.example"] {
        assert!(network.run(&[add(prefix)]).unwrap_err().contains("not one of a's"));
    }
    let alias = parsed(json!({"set": {"id": "a", "fields": {"www_alias": true}}}));
    network
        .run(&[add("https://A.example/blog"), add("c.shop.example"), add("www.a.example"), alias])
        .unwrap();
    // Its tokens do not keep it from giving up a host.
    network.run(&[set_hosts("a", &["New.example"]), add("new.example")]).unwrap();
}

#[test]
fn an_id_that_a_url_cannot_hold_is_refused_unless_it_is_stored_already() {
    for id in [".", ".."] {
        let put =
            [parsed(json!({"put": {"id": id, "hosts": ["new.example"], "origin": "http://o.example"}}))];
        assert!(Network::default().run(&put).unwrap_err().contains("URL"));
        let line = json!({"id": id, "hosts": ["old.example"], "origin": "http://o.example"}).to_string();
        let mut network = Network::founded_on(&PublishersFile::parse(line.as_bytes()).unwrap());
        network.reload();
        network.run(&put).unwrap();
    }
}

#[test]
fn a_null_field_is_refused_and_none_is_sent() {
    let null = json!({"set": {"id": "a", "fields": {"purge_from": null}}});
    assert!(serde_json::from_value::<Operation>(null).unwrap_err().to_string().contains("`purge_from`"));
    assert_eq!(json!(set_bound("a", 5))["set"]["fields"], json!({"staleness_bound_s": 5}));
}

#[test]
fn a_join_token_lasts_a_day_at_most() {
    let requests = [86_401_000_u64, 86_461_000].map(|at_ms| {
        let token = json!({"hash": TokenHash::of(&at_ms.to_le_bytes()), "expires_at_ms": at_ms});
        let add = parsed(json!({"add_operator": {"operator_token": token, "role": "join"}}));
        (Credential::Local("oslo".into()), vec![add])
    });
    assert_eq!(Network::with(&["a"]).run_together(requests.into()), [true, false]);
}

#[test]
fn a_file_that_was_never_pulled_is_not_taken_with_a_missing_operator_left_in_place() {
    let start = PublishersFile::new(Publishers::new([publisher("a")]).unwrap());
    let with_another = edited(&start, add_manager("stays"));
    let generated = PublishersFile::new(with_another.publishers.clone());
    for without in [edited(&start, set_bound("a", 5)), with_another, generated] {
        let mut network = Network::founded_on(&edited(&without, add_manager("leaves")));
        assert!(network.push(&without, false).unwrap_err().contains("`larkspur operator revoke`"));
        network.push(&without, true).unwrap();
        assert_eq!(network.intake.revoked_tokens(), [TokenHash::of(b"leaves")]);
    }
}

#[test]
fn a_table_says_when_it_may_have_forgotten_a_request() {
    let mut network = Network::with(&["a"]);
    let (came_at, request) = (network.intake.version(), network.request());
    network.run(&[crate::set_bound("a", 3)]).unwrap();
    for later in 1..=70u64 {
        let other =
            |it| ChangeRequest { number: later << 32 | it, is_remembered: true, ..Default::default() }.into();
        let change = network.intake.plan_all(&Vec::from_iter((0..1000).map(other))).0.unwrap();
        network.intake.apply(network.intake.version() + 1, &change.public, &change.secret).unwrap();
        network.reload();
        let table = &network.intake;
        assert!(table.version_made_by(request).is_some() || !table.has_requests_after(came_at));
        assert!(table.has_requests_after(table.version().saturating_sub(60)));
    }
    assert_eq!(network.intake.version_made_by(request), None);
}

#[test]
fn a_backup_has_the_keys_of_requests() {
    let mut network = Network::with(&["a"]);
    let request = network.request();
    [3, 4].into_iter().for_each(|seconds| network.run(&[crate::set_bound("a", seconds)]).unwrap());
    let restored = Network::founded_on(&network.pull()).intake;
    assert!(restored.version_made_by(request).is_some(), "a repeat would be made again");
}
