use larkspur_publishers::ScopeKind::{self, All, Hosts, Prefixes, Tags, Urls};
use larkspur_publishers::{Fields, Operation, Scope, Token, TokenHash, TokenTerms};
use serde_json::{Value, json};

use crate::{Network, set};

fn scope(value: Value) -> Scope {
    serde_json::from_value(value).unwrap()
}

fn add(token: &str, terms: TokenTerms) -> Operation {
    Operation::AddToken { id: "a".into(), token: Token::new(TokenHash::of(token.as_bytes()), terms) }
}

const KEYS: [(ScopeKind, &str); 12] = [
    (Urls, "a.example/blog"),
    (Urls, "a.example/blog/x?y"),
    (Urls, "a.example/blogs"),
    (Urls, "a.example/?/blog"),
    (Urls, "b.example/blog"),
    (Prefixes, "a.example/blog/2027"),
    (Prefixes, "a.example/shop"),
    (Prefixes, "a.example"),
    (Hosts, "a.example"),
    (Tags, "a.example/blog"),
    (All, ""),
    (Prefixes, "b.example/blog"),
];

#[test]
fn a_scope_allows_its_kinds_under_whole_segments_and_is_within_those_that_allow_more() {
    let cases = [
        (json!({}), "111111111111"),
        (json!({"kinds": ["urls"]}), "111110000000"),
        (json!({"kinds": ["prefixes"]}), "000001100001"),
        (json!({"kinds": ["tags"]}), "000000000100"),
        (json!({"kinds": ["hosts", "all"]}), "000000011010"),
        (json!({"prefixes": ["https://A.example/%62log/"]}), "110001000000"),
        (json!({"prefixes": ["a.example"]}), "111101111000"),
        (json!({"prefixes": ["a.example/blog"], "kinds": ["urls", "tags"]}), "110000000100"),
    ]
    .map(|(value, allowed)| (scope(value), allowed));
    for (one, allowed) in &cases {
        let found = KEYS.map(|(kind, key)| if one.allows(kind, key.as_bytes()) { "1" } else { "0" });
        assert_eq!(found.concat(), *allowed, "{one:?}");
        for (other, more) in &cases {
            let is_subset = allowed.bytes().zip(more.bytes()).all(|(one, other)| one <= other);
            assert_eq!(one.is_within(other), is_subset, "{one:?} in {other:?}");
        }
    }
}

#[test]
fn terms_survive_snapshots_and_files_and_edges_learn_of_serve_stale() {
    let terms = TokenTerms {
        label: Some("the \"revision\" of März".into()),
        expires_at_ms: Some(7),
        scope: scope(json!({"kinds": ["urls"], "prefixes": ["a.example/c%23/%2A"]})),
        parent: Some(TokenHash::of(b"a").id()),
    };
    let mut network = Network::with(&["a"]);
    let stale = Fields { serve_stale_s: Some(60), ..Fields::default() };
    network.run(&[add("narrow", terms.clone()), set("a", stale)]).unwrap();
    network.reload();
    for table in [&network.intake, &network.pull().publishers] {
        assert_eq!(**table.token(&TokenHash::of(b"narrow")).unwrap().1, terms);
        assert_eq!(table.digest(), network.intake.digest());
    }
    assert_eq!(network.edge.by_id("a").unwrap().serve_stale_s, Some(60));
}

#[test]
fn a_scope_that_is_empty_or_contradicts_itself_is_refused() {
    for value in
        [json!({"kinds": []}), json!({"prefixes": []}), json!({"kinds": ["all"], "prefixes": ["a.example"]})]
    {
        let terms = TokenTerms { scope: scope(value), ..TokenTerms::default() };
        assert!(Network::with(&["a"]).run(&[add("narrow", terms)]).is_err());
    }
}
