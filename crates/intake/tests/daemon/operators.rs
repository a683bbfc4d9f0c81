//! The operators' API. Every reply is also held to the OpenAPI document.

use std::collections::BTreeSet;

use larkspur_publishers::{Operation, TokenHash};
use serde_json::{Value, json};

use crate::fixture::{Fixture, eventually};
use crate::openapi::validate;
use crate::wire::Reply;

struct Api {
    intake: Fixture,
    document: Value,
    admin: String,
}

impl Api {
    fn start() -> Self {
        let intake = Fixture::start();
        let (document, admin) = (intake.call("GET /v1/openapi.json", &[], "").json(), intake.local_token());
        let api = Self { intake, document, admin };
        Self { admin: api.operator("administrator"), ..api }
    }

    fn send(&self, token: &str, line: &str, header: &str, body: Value) -> Reply {
        let (method, target) = line.split_once(' ').unwrap();
        let headers = [&*format!("Authorization: Bearer {token}"), header];
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let reply = self.intake.call(format!("{method} /v1/{target}"), &headers, body);
        let path = Vec::from_iter(target.split('?').next().unwrap().split('/'));
        let fits = |pattern: &str| {
            let parts = Vec::from_iter(pattern.split('/').skip(2));
            parts.len() == path.len()
                && parts.iter().zip(&path).all(|(part, own)| part == own || part.starts_with('{'))
        };
        let described = self.document["paths"].as_object().unwrap().iter().find(|it| fits(it.0)).unwrap().1;
        match reply.status {
            200 => validate(&self.document, &described[method.to_lowercase()]["responses"]["200"], &reply),
            _ => validate(&self.document, &self.document["components"]["responses"]["Refused"], &reply),
        }
        reply
    }

    #[track_caller]
    fn expect(&self, status: u16, token: &str, line: &str, body: Value) -> Value {
        self.send(token, line, "Accept: */*", body).expect(status, "").json()
    }

    fn operator(&self, role: &str) -> String {
        text(&self.expect(200, &self.admin, "POST operators", json!({"role": role, "label": role}))["token"])
    }

    #[track_caller]
    fn token(&self, maker: &str, terms: Value) -> String {
        text(&self.expect(200, maker, "POST publishers/p0/tokens", terms)["token"])
    }

    #[track_caller]
    fn revoke(&self, status: u16, with: &str, token: &str) {
        self.expect(status, with, &format!("DELETE publishers/p0/tokens/{}", id(token)), NONE);
    }

    fn works<const N: usize>(&self, tokens: [&String; N]) -> [bool; N] {
        tokens.map(|token| self.send(token, "GET publishers/p0/tokens", "Accept: */*", NONE).status != 401)
    }
}

const NONE: Value = Value::Null;

fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

fn id(token: &str) -> String {
    TokenHash::of(token.as_bytes()).id()
}

fn site(name: &str) -> Value {
    json!({"id": name, "hosts": [format!("{name}.example")], "origin": "http://127.0.0.1:9"})
}

fn with(mut object: Value, field: &str, value: Value) -> Value {
    object[field] = value;
    object
}

fn column(list: &Value, field: &str) -> Vec<String> {
    list.as_array().unwrap().iter().map(|item| text(&item[field])).collect()
}

#[test]
fn a_join_token_gives_new_servers_their_keys_and_nothing_else() {
    let api = Api::start();
    let (join, oslo) = (api.operator("join"), json!({"prefix": "oslo"}));
    let name = |prefix: &str| {
        text(&api.expect(200, &join, "POST servers", json!({"prefix": prefix}))["secrets"]["name"])
    };
    let first = name("oslo");
    assert!(first.starts_with("oslo-") && first != name("oslo") && first != name(&first));
    let entry = &api.expect(200, &api.admin, "GET audit", NONE)["entries"][2];
    assert_eq!(
        json!([entry["action"], entry["detail"], entry["token_id"]]),
        json!(["join_edge", first, id(&join)])
    );

    let bearer = format!("Authorization: Bearer {join}");
    for (path, methods) in api.document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            if operation["operationId"] != "join_server" && operation["security"] != json!([]) {
                let line = format!("{} {}?publisher=p0", method.to_uppercase(), path.replace(['{', '}'], ""));
                assert_eq!(api.intake.call(&line, &[&bearer], "").status, 403, "{line}");
            }
        }
    }
    for other in [api.operator("read_only"), api.operator("manager"), api.intake.tokens[0].clone()] {
        api.expect(403, &other, "POST servers", oslo.clone());
    }
    for prefix in ["", "a/b", &"a".repeat(65)] {
        api.expect(400, &join, "POST servers", json!({"prefix": prefix}));
    }
    (3..300).for_each(|_| _ = name("oslo"));
    api.expect(429, &join, "POST servers", oslo.clone());
    api.expect(200, &api.admin, &format!("DELETE operators/{}", id(&join)), NONE);
    api.expect(401, &join, "POST servers", oslo.clone());

    api.expect(400, &api.admin, "POST operators", json!({"role": "join", "expires_in_s": 86_401}));
    let brief = text(
        &api.expect(200, &api.admin, "POST operators", json!({"role": "join", "expires_in_s": 1}))["token"],
    );
    std::thread::sleep(std::time::Duration::from_millis(1100));
    api.expect(401, &brief, "POST servers", oslo);
}

#[test]
fn expired_join_tokens_make_room_for_new_ones() {
    let api = Api::start();
    let add = |number: u32| {
        let token = json!({"hash": TokenHash::of(&number.to_le_bytes()), "expires_at_ms": 1});
        json!({"add_operator": {"operator_token": token, "role": "join"}})
    };
    api.expect(200, &api.admin, "POST changes", json!({"operations": Value::from_iter((0..999).map(add))}));
    api.operator("join");
    assert_eq!(api.expect(200, &api.admin, "GET operators", NONE)["tokens"].as_array().unwrap().len(), 2);
}

#[test]
fn servers_and_drains_need_their_roles_and_have_limits() {
    let api = Api::start();
    let (reader, manager) = (api.operator("read_only"), api.operator("manager"));
    assert_eq!(api.expect(200, &reader, "GET servers?state=down&draining=false", NONE)["total"], 0);
    for query in ["limit=0", "limit=10001", "state=asleep", "town=oslo"] {
        api.expect(400, &reader, &format!("GET servers?{query}"), NONE);
    }
    api.expect(403, &api.intake.tokens[0], "GET servers", NONE);
    api.expect(403, &api.intake.tokens[0], "GET drains", NONE);
    api.expect(403, &manager, "PUT drains/cities/oslo", NONE);
    api.expect(404, &api.admin, "PUT drains/cities/oslo", NONE);
    let batch = |batch: u32| {
        let drain = |number| json!({"drain": {"kind": "server", "name": format!("s{batch}-{number}"), "draining": true}});
        json!({"operations": Value::from_iter((0..2000).map(drain))})
    };
    api.expect(403, &manager, "POST changes", batch(0));
    (0..10).for_each(|number| _ = api.expect(200, &api.admin, "POST changes", batch(number)));
    assert_eq!(api.expect(409, &api.admin, "POST changes", batch(10))["code"], "over_limit");
    api.expect(200, &api.admin, "DELETE drains/servers/S3-7", NONE);
    assert_eq!(api.expect(200, &reader, "GET drains", NONE)["servers"].as_array().unwrap().len(), 19_999);
}

#[test]
fn an_undrain_can_be_repeated_though_its_server_or_city_is_no_longer_known() {
    let api = Api::start();
    for (kind, path) in [("server", "servers"), ("city", "cities")] {
        let drain = json!({"drain": {"kind": kind, "name": "Gone", "draining": true}});
        api.expect(200, &api.admin, "POST changes", json!({"operations": [drain]}));
        let undrain = |key| api.send(&api.admin, &format!("DELETE drains/{path}/gone"), key, NONE).status;
        let keys = ["Idempotency-Key: a", "Idempotency-Key: a", "Idempotency-Key: b"];
        assert_eq!(keys.map(undrain), [200, 200, 404]);
    }
}

#[test]
fn a_put_can_be_repeated_and_neither_drops_tokens_nor_revives_them() {
    let api = Api::start();
    let (admin, first) = (&api.admin, &api.intake.tokens[0]);
    let record = with(site("p0"), "tokens", json!([TokenHash::of(b"own")]));
    let version = api.expect(200, admin, "PUT publishers/p0", record.clone())["version"].clone();
    let again = api.expect(200, admin, "PUT publishers/p0", record.clone());
    assert_eq!(
        (&again["version"], &again["token_count"], &again["purge_from"]),
        (&version, &json!(2), &NONE)
    );
    assert_eq!(api.expect(200, admin, "PUT publishers/p0", again)["version"], version);

    api.revoke(200, admin, "own");
    assert!(text(&api.expect(409, admin, "PUT publishers/p0", record)["error"]).contains("revoked"));
    assert_eq!(api.works([first, &"own".into()]), [true, false]);
    api.expect(200, admin, "DELETE publishers/p0", NONE);
    api.expect(404, admin, "GET publishers/p0", NONE);
    api.expect(200, admin, "PUT publishers/p0", site("p0"));
    assert_eq!(api.works([first]), [false]);
}

#[test]
fn of_conditional_changes_at_once_exactly_one_is_made() {
    let api = &Api::start();
    let winners = |line: &str, header: &str| {
        let send = |rate: u32| {
            api.send(&api.admin, line, header, with(site("new"), "purges_per_s", rate.into())).status
        };
        let mut statuses: Vec<_> = std::thread::scope(|scope| {
            let senders = Vec::from_iter((1..=8).map(|_| scope.spawn(|| send(fastrand::u32(1..)))));
            senders.into_iter().map(|sender| sender.join().unwrap()).collect()
        });
        statuses.retain(|&status| status != 412);
        statuses
    };
    assert_eq!(winners("PUT publishers/new", "If-Match: *"), [0; 0]);
    assert_eq!(winners("PUT publishers/new", "If-None-Match: *"), [200]);
    let read = api.send(&api.admin, "GET publishers/new", "Accept: */*", NONE);
    let condition = format!("If-Match: {}", read.headers["etag"]);
    api.expect(200, &api.admin, "POST publishers/new/tokens", NONE);
    assert_eq!(winners("PUT publishers/new", &condition), [200]);
    assert_eq!(api.send(&api.admin, "DELETE publishers/new", &condition, NONE).status, 412);
}

#[test]
fn a_request_with_the_same_key_is_made_once() {
    let api = Api::start();
    let set = |rate: u32, key| {
        api.send(&api.admin, "PATCH publishers/p0", key, json!({"purges_per_s": rate})).json()
    };
    let replies = [set(5, "Idempotency-Key: a"), set(6, "Idempotency-Key: b"), set(5, "Idempotency-Key: a")];
    assert_eq!(replies.map(|reply| reply["purges_per_s"].clone()), [5, 6, 6]);
}

#[test]
fn a_request_that_changed_nothing_undoes_no_later_change_when_it_is_repeated() {
    let api = Api::start();
    let set = |rate: u32, key| {
        api.send(&api.admin, "PATCH publishers/p2", key, json!({"purges_per_s": rate})).json()
    };
    let replies = [set(100, "Idempotency-Key: a"), set(6, "Accept: */*"), set(100, "Idempotency-Key: a")];
    assert_eq!(replies.map(|reply| reply["purges_per_s"].clone()), [100, 6, 6]);

    // Nor does it outdate a file.
    let (commands, removal) = (api.intake.commands(), Operation::Remove { id: "p1".into() });
    let edited = commands.read().unwrap().unwrap().1.edited(removal, 1).unwrap();
    set(6, "Idempotency-Key: b");
    commands.push(&edited, None, 0).unwrap();
}

#[test]
fn a_repeated_request_brings_back_no_intake_that_has_been_removed_since() {
    let api = Api::start();
    let address = json!({"address": format!("{}:6500", api.intake.config.address.ip())});
    let add = |key| api.send(&api.admin, "PUT intakes/oslo", key, address.clone()).status;
    let keys = ["Idempotency-Key: needed", "Idempotency-Key: needless"];
    assert_eq!(keys.map(add), [200; 2]);
    api.expect(200, &api.admin, "DELETE intakes/oslo", NONE);
    let standing = || api.expect(200, &api.admin, "GET intakes", NONE)["intakes"][1]["standing"].take();
    eventually("it has left", || standing() == "removed");
    assert_eq!((keys.map(add), standing()), ([409; 2], "removed".into()));
}

#[test]
fn a_change_that_cannot_honour_a_condition_is_refused() {
    let api = Api::start();
    let token = &api.intake.tokens[0];
    for condition in ["If-Match: \"outdated\"", "If-None-Match: *"] {
        for (line, body) in [
            ("POST changes", json!({"operations": [{"remove": {"id": "p0"}}]})),
            (&format!("DELETE publishers/p0/tokens/{}", id(token)), NONE),
            ("POST publishers/p0/tokens", NONE),
            ("PUT table?force=2", site("only")),
        ] {
            api.send(&api.admin, line, condition, body).expect(400, "`expect`");
        }
    }
    assert_eq!(api.works([token]), [true]);
}

#[test]
fn a_batch_is_made_whole_or_not_at_all_and_pages_list_each_publisher_once() {
    let api = Api::start();
    let mut operations = Vec::from_iter((0..250).map(|number| json!({"put": site(&format!("c{number}"))})));
    operations.push(json!({"set": {"id": "p1", "fields": {"hosts": ["c7.example"]}}}));
    api.expect(409, &api.admin, "POST changes", json!({"operations": operations}));
    api.expect(404, &api.admin, "GET publishers/c0", NONE);
    api.expect(200, &api.admin, "POST changes", json!({"operations": operations[..250]}));

    let (mut ids, mut cursor) = (Vec::new(), json!(""));
    while let Some(after) = cursor.as_str() {
        let page = api.expect(200, &api.admin, &format!("GET publishers?limit=23&cursor={after}"), NONE);
        ids.extend(column(&page["publishers"], "id"));
        cursor = page["next"].clone();
    }
    assert!(ids.len() == 253 && ids.is_sorted_by(|one, next| one < next));
    assert_eq!(
        column(&api.expect(200, &api.admin, "GET tokens", NONE)["tokens"], "publisher"),
        ["p0", "p1", "p2"]
    );
}

#[test]
fn no_token_gets_beyond_its_role() {
    let api = Api::start();
    let tokens =
        [api.intake.tokens[1].clone(), api.operator("read_only"), api.operator("manager"), api.admin.clone()];
    let (spare, batch) = (api.operator("read_only"), |operation| json!({"operations": [operation]}));
    let operator = json!({"operator_token": TokenHash::of(b"x"), "role": "administrator"});
    for (least, line, body, status) in [
        (1, "GET publishers", NONE, 200),
        (1, "GET publishers/p1", NONE, 200),
        (1, "GET publishers/p0/tokens", NONE, 200),
        (1, "GET tokens", NONE, 200),
        (1, "GET operators", NONE, 200),
        (1, "GET audit", NONE, 200),
        (1, "GET intakes", NONE, 200),
        (2, "PUT publishers/new", site("new"), 200),
        (2, "PATCH publishers/p1", json!({"www_alias": true}), 200),
        (2, "POST publishers/p0/tokens", NONE, 200),
        (2, &format!("DELETE publishers/p0/tokens/{}", id(&api.intake.tokens[0])), NONE, 200),
        (2, "POST changes", batch(json!({"add_token": {"id": "p0", "token": TokenHash::of(b"y")}})), 200),
        (2, "POST changes", batch(json!({"expect": {"id": "p0", "etags": []}})), 412),
        (2, "DELETE publishers/new", NONE, 200),
        (3, "POST operators", json!({"role": "read_only"}), 200),
        (3, &format!("DELETE operators/{}", id(&spare)), NONE, 200),
        (3, "POST changes", batch(json!({"add_operator": operator})), 200),
        (3, "POST changes", batch(json!({"revoke_edges": {"names": ["no/name"]}})), 400),
        (3, "POST changes", batch(json!({"approve": {}})), 200),
        (3, "GET table?version=x", NONE, 400),
        (3, "PUT table", NONE, 400),
        (3, "PUT intakes/oslo", json!({"address": "0.0.0.0:1"}), 409),
        (3, "DELETE intakes/oslo", NONE, 409),
        (3, "POST intakes/give-up", NONE, 200),
    ] {
        tokens[..least].iter().for_each(|token| _ = api.expect(403, token, line, body.clone()));
        api.expect(401, "wrong", line, body.clone());
        api.expect(status, &tokens[least], line, body);
    }
    api.expect(401, &spare, "GET publishers", NONE);

    // Nor by naming another's token, or by claiming its hash and then giving that up.
    let (manager, hash) = (&tokens[2], TokenHash::of(api.admin.as_bytes()));
    api.expect(404, manager, "POST changes", batch(json!({"revoke_token": {"token_id": hash.id()}})));
    api.expect(
        404,
        &tokens[0],
        "POST changes",
        batch(json!({"revoke_token": {"token_id": id(&api.intake.tokens[2])}})),
    );
    let claim = json!({"add_token": {"id": "p2", "token": hash}});
    api.expect(409, manager, "POST changes", batch(claim.clone()));
    api.expect(200, manager, "POST changes", json!({"operations": [claim, {"remove": {"id": "p2"}}]}));
    assert_eq!(api.works([&api.admin]), [true]);
}

#[test]
fn a_token_makes_none_that_is_wider_or_lives_longer() {
    let api = Api::start();
    let terms = json!({"kinds": ["urls", "prefixes"], "prefixes": ["p0.example/blog"], "expires_in_s": 3600});
    let narrow = api.token(&api.intake.tokens[0], terms);
    for wider in [
        json!({"kinds": ["tags"]}),
        json!({"kinds": ["all"]}),
        json!({"prefixes": ["p0.example"]}),
        json!({"prefixes": ["p0.example/blog/../shop"]}),
        json!({"prefixes": ["p0.example/blogs"]}),
        json!({"expires_in_s": 3601}),
    ] {
        api.expect(403, &narrow, "POST publishers/p0/tokens", wider);
    }
    api.expect(400, &narrow, "POST publishers/p0/tokens", json!({"role": "manager"}));
    api.token(&narrow, NONE);
    let orphan = json!({"add_token": {"id": "p0", "token": {"hash": TokenHash::of(b"own"), "parent": null}}});
    api.expect(403, &narrow, "POST changes", json!({"operations": [orphan]}));
    api.expect(400, &narrow, "POST publishers/p0/tokens", json!({"parent": null}));
    api.token(&narrow, json!({"kinds": null, "prefixes": null, "expires_in_s": null}));

    let listed = &api.expect(200, &narrow, "GET publishers/p0/tokens", NONE)["tokens"];
    assert_eq!(listed.as_array().unwrap().len(), 3, "it sees itself and what it made");
    for (field, child) in
        ["kinds", "prefixes", "expires_at_ms"].iter().flat_map(|field| [(field, 1), (field, 2)])
    {
        assert_eq!((&listed[child][field], &listed[child]["parent"]), (&listed[0][field], &listed[0]["id"]));
    }
    let brief = [api.token(&narrow, json!({"expires_in_s": 1})), {
        text(
            &api.expect(200, &api.admin, "POST operators", json!({"role": "manager", "expires_in_s": 1}))["token"],
        )
    }];
    eventually("they have expired", || api.works(brief.each_ref()) == [false; 2]);
}

#[test]
fn no_publisher_gets_a_token_that_anothers_client_may_send_by_mistake() {
    let api = Api::start();
    let (own, placeholder) = (&api.intake.tokens[0], &format!("lk_{}", "0".repeat(64)));
    let claim = |word: &str| {
        let token = json!({"hash": TokenHash::of(word.as_bytes()), "parent": id(own)});
        json!({"operations": [{"add_token": {"id": "p0", "token": token}}]})
    };
    for word in ["undefined", placeholder] {
        assert_eq!(api.expect(403, own, "POST changes", claim(word))["code"], "chosen_token");
    }
    // As a publisher could have left it under release 0.5.0.
    api.expect(200, &api.admin, "POST changes", claim("undefined"));
    assert_eq!(api.works([&"undefined".into(), placeholder]), [false; 2]);
}

#[test]
fn revoking_a_token_revokes_those_made_from_it_and_none_can_revoke_its_maker() {
    let api = Api::start();
    let root = &api.intake.tokens[0];
    let [narrow, sibling] = [(); 2].map(|()| api.token(root, json!({"kinds": ["urls"]})));
    let grandchild = api.token(&narrow, NONE);
    for other in [root, &sibling] {
        api.revoke(403, &narrow, other);
    }
    api.revoke(403, &grandchild, &narrow);
    api.revoke(200, &narrow, &narrow);
    assert_eq!(api.works([root, &sibling, &narrow, &grandchild]), [true, true, false, false]);

    // A thief cannot cut the line by revoking a token in between.
    let between = api.token(root, NONE);
    let hidden = api.token(&between, NONE);
    for other in [&between, root, &sibling] {
        api.revoke(403, &hidden, other);
    }
    api.revoke(200, root, &between);
    api.revoke(200, root, &between);
    assert_eq!(api.works([root, &sibling, &between, &hidden]), [true, true, false, false]);
    let successor = api.token(&api.admin, NONE);
    api.revoke(200, &successor, root);
    assert_eq!(api.works([root, &sibling, &successor]), [false, false, true]);
}

#[test]
fn a_narrow_token_cannot_use_up_what_a_main_one_needs_to_replace_it() {
    let api = Api::start();
    let main = &api.intake.tokens[0];
    let narrow = api.token(main, json!({"kinds": ["tags"]}));
    let foreign = json!({"add_token": {"id": "p1", "token": TokenHash::of(b"new")}});
    let batch = json!({"operations": vec![foreign; 99]});
    while api.send(&narrow, "POST changes", "Accept: */*", batch.clone()).status == 403 {}
    while api.send(&narrow, "POST publishers/p0/tokens", "Accept: */*", NONE).status == 200 {}
    api.send(&narrow, "POST publishers/p0/tokens", "Accept: */*", NONE).expect(429, "tokens an hour");
    api.expect(200, &api.admin, "PATCH publishers/p0", json!({"purges_per_s": 1}));
    let purge = json!({"tags": vec!["a"; 1000]}).to_string();
    let bearer = format!("Authorization: Bearer {narrow}");
    eventually("it is over the rate", || {
        api.intake.call("POST /v1/purges", &[&bearer], &purge).status == 429
    });

    api.revoke(200, main, &narrow);
    api.token(main, NONE);
}

#[test]
fn the_record_says_who_changed_what_and_outlives_a_restart() {
    let mut api = Api::start();
    let (manager, own) = (api.operator("manager"), api.intake.tokens[0].clone());
    api.expect(200, &manager, "PATCH publishers/p2", json!({"purges_per_s": 7}));
    api.expect(409, &manager, "PATCH publishers/p2", json!({"hosts": ["p0.example"]}));
    let made = api.token(&own, json!({"label": "März"}));
    api.revoke(200, &api.admin, &made);
    let former = api.intake.local_token();
    api.intake.stop();
    api.intake.start_again();
    eventually("it is back", || api.intake.admin("/readyz").status == 200);
    api.expect(401, &former, "GET audit", NONE);

    let entries = api.expect(200, &manager, "GET audit?limit=5", NONE)["entries"].take();
    assert_eq!(
        column(&entries, "action"),
        ["revoke_token", "add_token", "change_publisher", "add_operator", "add_operator"]
    );
    assert_eq!(column(&entries, "by"), ["operator", "publisher", "operator", "operator", "local"]);
    assert_eq!([&entries[1]["token_id"], &entries[2]["token_id"]], [&id(&own), &id(&manager)]);
    assert_eq!([&entries[2]["label"], &entries[2]["detail"]], ["manager", "purges_per_s=7 (was 100)"]);
    assert!(text(&entries[1]["detail"]).starts_with(&format!("{} label=\"März\"", id(&made))));
    let first = api.expect(200, &manager, "GET audit?publisher=p1", NONE);
    assert_eq!(BTreeSet::from_iter(column(&first["entries"], "by")), ["file".into()].into());
}

#[test]
fn every_limit_and_mistake_is_named() {
    let api = Api::start();
    let (admin, own) = (&api.admin, &api.intake.tokens[0]);
    let many =
        |count, each: &dyn Fn(usize) -> Value| json!({"operations": Vec::from_iter((0..count).map(each))});
    let add =
        |number: usize| json!({"add_token": {"id": "p0", "token": TokenHash::of(&number.to_le_bytes())}});
    let new_token = "POST publishers/p0/tokens";
    for (token, line, body, status, cause) in [
        (admin, "POST changes", many(2001, &|_| json!({"approve": {}})), 413, "limit of 2000"),
        (admin, "GET publishers?limit=10001", NONE, 400, "1 to 10000"),
        (admin, "GET publishers?page=2", NONE, 400, "unknown field `page`"),
        (admin, "GET audit?cursor=x", NONE, 400, "`next`"),
        (admin, "PUT publishers/new?timeout_s=7201", site("new"), 400, "0 to 7200"),
        (admin, "PUT publishers/other", site("new"), 400, "the path's"),
        (admin, "PUT publishers/a%20b", with(site("new"), "id", "a b".into()), 400, "1 to 64 letters"),
        (admin, "PUT publishers/new", with(site("new"), "host", NONE), 400, "unknown field `host`"),
        (admin, "PUT publishers/new", with(site("new"), "tokens", json!([own])), 400, "SHA-256"),
        (admin, "PUT publishers/new", with(site("p0"), "id", "new".into()), 409, "already belongs to p0"),
        (admin, "PATCH publishers/p0", json!({"purges_per_s": null}), 400, "`purges_per_s` cannot be null"),
        (own, new_token, json!({"prefixes": ["p1.example/blog"]}), 400, "not one of p0's"),
        (admin, "POST publishers/none/tokens", NONE, 404, "no publisher"),
        (admin, "POST operators", NONE, 400, "needs a `role`"),
        (admin, "POST operators", json!({"role": "manager", "kinds": ["urls"]}), 400, "no `kinds`"),
        (own, new_token, json!({"label": "x".repeat(201)}), 400, "200 bytes"),
        (own, new_token, json!({"expires_in_s": 0}), 400, "from 1 to"),
        (own, new_token, json!({"kinds": []}), 400, "is empty"),
        (own, new_token, json!({"prefixes": ["/blog"]}), 400, "shop.example/blog"),
        (own, new_token, json!({"prefixes": vec!["p0.example"; 33]}), 400, "1 to 32"),
        (
            own,
            "POST changes",
            many(101, &|_| json!({"revoke_token": {"token_id": "0"}})),
            413,
            "limit of 100",
        ),
        (admin, "POST changes", many(98, &add), 200, ""),
        (own, new_token, NONE, 200, ""),
        (own, new_token, NONE, 409, "until it has 100"),
    ] {
        let reply = api.send(token, line, "Accept: */*", body).expect(status, cause);
        assert!(!reply.text.contains(own));
    }
    let mut replies = (0..300).map(|_| api.send(own, new_token, "Accept: */*", NONE));
    replies.find(|reply| reply.status != 409).unwrap().expect(429, "300 tokens an hour");
    api.revoke(200, own, own);
    assert_eq!(api.expect(200, admin, "GET publishers/p0", NONE)["token_count"], 98);
}

#[test]
fn an_autoscaler_reaches_only_its_own_join_tokens_and_servers() {
    let api = Api::start();
    let (own, other) = (api.operator("autoscaler"), api.operator("autoscaler"));
    let join_token =
        |maker: &str| text(&api.expect(200, maker, "POST operators", json!({"role": "join"}))["token"]);
    let join = |token: &str, prefix: &str| {
        text(&api.expect(200, token, "POST servers", json!({"prefix": prefix}))["secrets"]["name"])
    };
    let (mine, theirs, plain) = (join_token(&own), join_token(&other), join_token(&api.admin));
    let name = join(&mine, "paris");
    let batch = |operation| json!({"operations": [operation]});
    let drain = |name: &str| batch(json!({"drain": {"kind": "server", "name": name, "draining": true}}));
    for foreign in [join(&theirs, &name), join(&plain, &name), "192.0.2.1:7410".into()] {
        api.expect(200, &api.admin, "POST changes", drain(&foreign));
        let refusal = api.expect(403, &own, &format!("DELETE servers/{name},{foreign}"), NONE);
        assert_eq!(refusal["servers"], json!([foreign]));
        api.expect(403, &own, &format!("DELETE drains/servers/{foreign}"), NONE);
    }
    let twin = TokenHash::of(api.admin.as_bytes()).id() + &"0".repeat(52);
    let twin = json!({"operator_token": {"hash": twin, "expires_at_ms": 1}, "role": "join"});
    for (status, line, body) in [
        (403, "GET publishers", NONE),
        (403, "GET audit", NONE),
        (403, "GET drains", NONE),
        (403, "PUT publishers/new", site("new")),
        (403, &format!("PUT drains/cities/{name}"), NONE),
        (403, "POST servers/retire", json!({"unlisted": true})),
        (403, "POST operators", json!({"role": "autoscaler"})),
        (403, "POST operators", json!({"role": "read_only"})),
        (403, &format!("DELETE operators/{}", id(&theirs)), NONE),
        (403, &format!("DELETE operators/{}", id(&api.admin)), NONE),
        (403, "POST changes", drain(&name)),
        (403, "POST changes", batch(json!({"revoke_edges": {"names": [name]}}))),
        (403, "POST changes", json!({"operations": []})),
        (409, "POST changes", batch(json!({"add_operator": twin}))),
        (404, &format!("DELETE servers/{name}"), NONE),
    ] {
        api.expect(status, &own, line, body);
    }
    for lesser in [&mine, &api.operator("manager"), &api.intake.tokens[0]] {
        api.expect(403, lesser, &format!("DELETE servers/{name}"), NONE);
    }
    api.expect(403, &mine, "POST operators", json!({"role": "join"}));
    let listed = |token: &str| {
        BTreeSet::from_iter(column(&api.expect(200, token, "GET operators", NONE)["tokens"], "id"))
    };
    assert_eq!(listed(&own), BTreeSet::from([id(&own), id(&mine)]));

    api.expect(200, &other, &format!("DELETE operators/{}", id(&theirs)), NONE);
    api.expect(200, &api.admin, &format!("DELETE operators/{}", id(&own)), NONE);
    for revoked in [&own, &mine, &theirs] {
        api.expect(401, revoked, "POST servers", json!({"prefix": "paris"}));
    }
    assert!(!listed(&api.admin).contains(&id(&mine)));
}

#[test]
fn an_autoscalers_join_tokens_are_few_and_do_not_outlive_it() {
    let api = Api::start();
    let own =
        api.expect(200, &api.admin, "POST operators", json!({"role": "autoscaler", "expires_in_s": 600}));
    let token = text(&own["token"]);
    let first = api.expect(200, &token, "POST operators", json!({"role": "join"}));
    assert_eq!((&first["expires_at_ms"], &first["parent"]), (&own["expires_at_ms"], &own["id"]));
    let add = |number: u8| {
        let token = json!({"hash": TokenHash::of(&[number]), "expires_at_ms": own["expires_at_ms"]});
        json!({"add_operator": {"operator_token": token, "role": "join"}})
    };
    api.expect(200, &token, "POST changes", json!({"operations": Vec::from_iter((1..100).map(add))}));
    assert_eq!(api.expect(409, &token, "POST operators", json!({"role": "join"}))["code"], "over_limit");
}

#[test]
fn a_retirement_with_a_bad_name_changes_nothing_and_nor_does_a_repeat() {
    let api = Api::start();
    let operations = json!([{"drain": {"kind": "server", "name": "Paris-1", "draining": true}}]);
    api.expect(200, &api.admin, "POST changes", json!({"operations": operations}));
    let record = || api.expect(200, &api.admin, "GET audit", NONE)["entries"].take();
    let before = record();
    for (status, line, body) in [
        (400, "DELETE servers/paris-1,", NONE),
        (400, "DELETE servers/paris-1,a%20b", NONE),
        (400, "DELETE servers/paris-1?timeout_s=5", NONE),
        (400, "POST servers/retire", json!({})),
        (400, "POST servers/retire", json!({"servers": ["paris-1"], "unlisted": true})),
        (400, "POST servers/retire", json!({"servers": vec!["paris-1"; 1001]})),
        (404, "DELETE servers/paris-1,paris-2", NONE),
    ] {
        api.expect(status, &api.admin, line, body);
    }
    assert_eq!(record(), before);
    let reply = api.expect(200, &api.admin, "DELETE servers/paris-1", NONE);
    assert_eq!(reply, json!({"retired": ["paris-1"], "already_gone": []}));
    assert_eq!(api.expect(200, &api.admin, "GET drains", NONE)["servers"], json!([]));
    let after = record();
    assert_eq!(column(&after, "action")[..2], ["undrain", "retire_edges"]);
    api.expect(404, &api.admin, "DELETE servers/paris-1", NONE);
    assert_eq!(record(), after);
}
