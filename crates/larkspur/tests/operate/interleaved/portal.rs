//! A customer portal, which looks after two publishers and a host that moves between them.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::json;

use super::operator::{Operator, Reply};
use crate::machines::serve_pages;

/// No two origins ever have the same page.
pub struct Origin {
    pub url: String,
    page: Arc<AtomicU32>,
}

impl Origin {
    pub fn start() -> Self {
        let page = Arc::default();
        let origin = Self { url: serve_pages(Arc::clone(&page)), page };
        origin.change_page();
        origin
    }

    fn change_page(&self) {
        static PAGES: AtomicU32 = AtomicU32::new(0);
        self.page.store(PAGES.fetch_add(1, SeqCst), SeqCst);
    }

    #[track_caller]
    pub fn assert_serves(&self, operator: &Operator, host: &str) {
        assert_eq!(operator.read(host, "/"), (200, self.page.load(SeqCst).to_string()), "{host}");
    }
}

struct Publisher {
    id: String,
    origin: usize,
    etag: Option<String>,
    /// The replies that gave them. The first token has made the rest.
    tokens: Vec<Reply>,
}

impl Publisher {
    fn host(&self) -> String {
        format!("{}.example", self.id)
    }
}

struct Portal {
    origins: [Origin; 3],
    publishers: [Publisher; 2],
    moving_host: String,
    /// Of that host.
    owner: Option<usize>,
    dead_tokens: Vec<String>,
}

pub fn run(mut operator: Operator) {
    let name = format!("p{}", operator.random.u32(..));
    let publisher =
        |origin| Publisher { id: format!("{name}-{origin}"), origin, etag: None, tokens: Vec::new() };
    let mut portal = Portal {
        origins: [(); 3].map(|()| Origin::start()),
        publishers: [0, 1].map(publisher),
        moving_host: format!("{name}.example"),
        owner: None,
        dead_tokens: Vec::new(),
    };
    (0..2).for_each(|which| portal.add(&mut operator, which));
    let mut steps = [
        Portal::reroute,
        Portal::change_terms,
        Portal::move_host,
        Portal::add_token,
        Portal::revoke_tokens,
        Portal::replace,
        Portal::purge,
        Portal::purge,
    ];
    operator.take_rounds(|operator| {
        operator.random.shuffle(&mut steps);
        for step in steps {
            let which = operator.random.usize(..2);
            step(&mut portal, operator, which);
            portal.check(operator);
            operator.repeat_one();
            portal.check(operator);
        }
    });
}

impl Portal {
    fn check(&self, operator: &mut Operator) {
        for publisher in &self.publishers {
            self.origins[publisher.origin].assert_serves(operator, &publisher.host());
        }
        match self.owner {
            Some(owner) => {
                self.origins[self.publishers[owner].origin].assert_serves(operator, &self.moving_host)
            }
            None => assert_ne!(operator.read(&self.moving_host, "/").0, 200),
        }
        let tag = json!({"tags": ["unused"]});
        for token in self.dead_tokens.iter().rev().take(2) {
            let purge = operator.request_as(token, "POST purges", &tag);
            operator.assert_everywhere(&purge, |reply| reply.status == 401);
        }
        for Publisher { id, etag, tokens, .. } in &self.publishers {
            let purge = operator.request_as(&tokens.last().unwrap().field("token"), "POST purges", &tag);
            operator.assert_everywhere(&purge, |reply| reply.status == 200);
            let record = operator.request(&format!("GET publishers/{id}"), "");
            operator.assert_everywhere(&record, |reply| reply.etag == *etag);
        }
    }

    fn add(&mut self, operator: &mut Operator, which: usize) {
        let publisher = &mut self.publishers[which];
        let record = json!({"hosts": [publisher.host()], "origin": self.origins[publisher.origin].url});
        publisher.etag = operator.change(&format!("PUT publishers/{}", publisher.id), record).etag;
        self.add_token(operator, which);
    }

    fn replace(&mut self, operator: &mut Operator, which: usize) {
        let publisher = &mut self.publishers[which];
        operator.change(&format!("DELETE publishers/{}", publisher.id), "");
        assert_ne!(operator.read(&publisher.host(), "/").0, 200);
        self.dead_tokens.extend(publisher.tokens.drain(..).map(|it| it.field("token")));
        self.owner.take_if(|owner| *owner == which);
        self.add(operator, which);
    }

    fn reroute(&mut self, operator: &mut Operator, which: usize) {
        let Publisher { id, origin, etag, .. } = &mut self.publishers[which];
        let (line, former) = (format!("PATCH publishers/{id}"), *origin);
        *origin = (former + operator.random.usize(1..3)) % 3;
        let [change, mistaken] =
            [(*origin, etag.take()), (former, Some("\"0\"".into()))].map(|(origin, etag)| {
                let mut request = operator.request(&line, json!({"origin": self.origins[origin].url}));
                request.if_match = etag;
                request
            });
        *etag = operator.make(change).etag;
        self.check(operator);
        operator.settle(&mistaken, &[412]);
    }

    /// Some of these change nothing, and their repeats must not either.
    fn change_terms(&mut self, operator: &mut Operator, which: usize) {
        let (publisher, random) = (&mut self.publishers[which], &mut operator.random);
        let terms = json!({"serve_stale_s": random.u8(..2), "staleness_bound_s": random.choice([2, 10])});
        publisher.etag = operator.change(&format!("PATCH publishers/{}", publisher.id), terms).etag;
    }

    fn move_host(&mut self, operator: &mut Operator, to: usize) {
        let [giver, taker] = [1 - to, to].map(|which| &self.publishers[which]);
        let operations = json!([
            {"set": {"id": giver.id, "fields": {"hosts": [giver.host()]}}},
            {"set": {"id": taker.id, "fields": {"hosts": [taker.host(), self.moving_host]}}},
        ]);
        operator.change("POST changes", json!({"operations": operations}));
        self.origins[taker.origin].assert_serves(operator, &self.moving_host);
        let purge = operator.purge(&giver.tokens[0].field("token"), "", &self.moving_host);
        operator.assert_everywhere(&purge, |reply| reply.status == 403);
        self.owner = Some(to);
        (0..2).for_each(|which| self.read_etag(operator, which));
    }

    fn add_token(&mut self, operator: &mut Operator, which: usize) {
        let Publisher { id, tokens, .. } = &mut self.publishers[which];
        let mut request = operator.request(&format!("POST publishers/{id}/tokens"), "{}");
        request.token = tokens.first().map_or(request.token, |maker| maker.field("token"));
        tokens.push(operator.settle(&request, &[200]));
    }

    fn revoke_tokens(&mut self, operator: &mut Operator, which: usize) {
        let Publisher { id, tokens, .. } = &mut self.publishers[which];
        operator.ask(&format!("DELETE publishers/{id}/tokens/{}", tokens[0].field("id")), "");
        for token in tokens.drain(..).map(|it| it.field("token")) {
            let purge = operator.purge(&token, "", &self.moving_host);
            operator.assert_everywhere(&purge, |reply| reply.status == 401);
            self.dead_tokens.push(token);
        }
        self.add_token(operator, which);
    }

    fn read_etag(&mut self, operator: &mut Operator, which: usize) {
        let publisher = &mut self.publishers[which];
        publisher.etag = operator.ask(&format!("GET publishers/{}", publisher.id), "").etag;
    }

    fn purge(&mut self, operator: &mut Operator, which: usize) {
        let origin = self.publishers[which].origin;
        self.origins[origin].change_page();
        for publisher in self.publishers.iter().filter(|it| it.origin == origin) {
            let token = publisher.tokens.last().unwrap().field("token");
            let purge = operator.request_as(&token, "POST purges?wait=applied", json!({"all": true}));
            assert_eq!(operator.settle(&purge, &[200]).json()["done"], true);
            self.origins[origin].assert_serves(operator, &publisher.host());
        }
    }
}
