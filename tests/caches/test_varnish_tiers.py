"""Varnish under Varnish, with VCL that operators write."""

import contextlib
import http.client
import threading
import time
import unittest
from typing import ClassVar
from unittest import mock

import sites
from contract import LONG_AGO, RESTORES_QUERY
from known_issue import known_issue
from rig import PAGES, Cluster, Page, eventually, free_port, read_together
from sites import Site

ASKS_SHIELD = """
backend shield {{ .host = "127.0.0.1:{port}"; }}
sub vcl_backend_fetch {{ {before} larkspur.try_shield(shield); {after} }}
"""
READERS = [f"reader-{number}" for number in range(6)]


class VarnishTiers(unittest.TestCase):
    cluster: ClassVar[Cluster]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Cluster(cls.enterClassContext(contextlib.ExitStack()), "varnish")

    def varnish(self, vcl: str = "") -> Site:
        return self.enterContext(sites.varnish(sites.beside(self.cluster), vcl))

    def child(self, port: int, vcl: str = "", before: str = "", after: str = "") -> Site:
        return self.varnish(ASKS_SHIELD.format(port=port, before=before, after=after) + vcl)

    def assert_own_pages(self, child: Site, path: str) -> None:
        for _ in range(2):
            self.assertEqual(read_together(child.port, path, READERS), READERS)

    def test_a_page_that_the_shield_assembles_for_one_reader_goes_to_no_other(self) -> None:
        PAGES["/template"] = Page(text='<p><esi:include src="/account"/>')
        PAGES["/account"] = Page(is_personal=True, headers={"Cache-Control": "private"})
        shield = self.varnish("sub vcl_backend_response { set beresp.do_esi = true; }")
        child = self.child(shield.port)
        pages = read_together(child.port, "/template", READERS)
        self.assertEqual(pages, [f"<p>{reader}" for reader in READERS])

    def test_a_fragment_gets_the_cookie_that_the_child_takes_off_its_page(self) -> None:
        for name, lines in {
            "url": 'if (req.url !~ "/account$") { unset req.http.Cookie; }',
            "level": """if (req.esi_level == 0) {
                unset req.http.Cookie; if (req.url ~ "/menu$") { return (synth(403)); } }""",
        }.items():
            vcl = f"""sub vcl_recv {{ {lines} }} sub vcl_backend_response {{
                if (beresp.http.Has-Esi) {{ unset beresp.http.Has-Esi; set beresp.do_esi = true; }} }}"""
            markup = f'<p><esi:include src="/{name}/menu"/><esi:include src="/{name}/account"/>'
            page = PAGES[f"/{name}/holed"] = Page(text=markup, headers={"Has-Esi": "1"})
            account = PAGES[f"/{name}/account"] = Page(headers={"Cache-Control": "private"})
            shield = self.varnish(vcl)
            for reader in READERS[:2]:
                child = self.child(shield.port, vcl)
                for cookie in reader, f"{reader}-again":
                    self.assertEqual(child.get(f"/{name}/holed", Cookie=cookie).body, b"<p>11", name)
                    self.assertEqual(account.requests[-1]["Cookie"], cookie, name)
            self.assertEqual(len(page.requests), 1, "the children share the template")
        self.assertEqual(len(PAGES["/url/menu"].requests), 1, "and a fragment that is like any page")

    def test_a_shield_that_keeps_readers_from_fragments_is_asked_for_none(self) -> None:
        vcl = """sub vcl_recv { if (req.url ~ "css$") { unset req.http.Cookie; } }
            sub vcl_backend_response { set beresp.do_esi = true; }"""
        guard = 'sub vcl_%s { if (req.esi_level == 0 && req.url == "/guarded") { return (synth(403)); } }'
        PAGES["/framed"] = Page(text='<p><esi:include src="/guarded"/>')
        for above, below in (guard % "recv", ""), (guard % "deliver", guard % "deliver"):
            child = self.child(self.varnish(vcl + above).port, vcl + below)
            self.assertEqual(child.get("/framed").body, b"<p>1", above)

    @known_issue("the fragment lacks the cookie")
    def test_a_fragment_gets_that_cookie_if_only_the_shield_tells_fragments_from_pages(self) -> None:
        vcl = """sub vcl_recv { if (req.url == "/told") { unset req.http.Cookie; } }
            sub vcl_backend_response { set beresp.do_esi = true; }"""
        guard = 'sub vcl_recv { if (req.esi_level == 0 && req.url == "/told/end") { return (synth(403)); } }'
        PAGES["/told"] = Page(text='<p><esi:include src="/told/end"/>')
        child = self.child(self.varnish(vcl + guard).port, vcl)
        self.assertEqual(child.get("/told", Cookie="alice").body, b"<p>1")
        self.assertEqual(PAGES["/told/end"].requests[-1]["Cookie"], "alice", "the fragment lacks the cookie")

    def test_a_shield_mixes_nothing_that_the_childs_vcl_keeps_apart(self) -> None:
        shield = self.varnish()
        for name, vcl in {
            "hashed": "sub vcl_hash { hash_data(req.http.X-Reader); }",
            "varied": 'sub vcl_backend_response { set beresp.http.Vary = "X-Reader"; }',
            "uncacheable": "sub vcl_backend_response { set beresp.uncacheable = true; }",
        }.items():
            with self.subTest(name):
                PAGES[f"/{name}"] = Page(is_personal=True)
                self.assert_own_pages(self.child(shield.port, vcl), f"/{name}")

    def test_children_with_one_hash_share_their_shields_copy(self) -> None:
        shield = self.varnish()
        for _ in range(2):
            self.child(shield.port, "sub vcl_hash { hash_data(req.http.X-Reader); }").warm("/common")
        self.assertEqual(len(PAGES["/common"].requests), 1)

    def test_a_child_keeps_nothing_that_its_shield_would_not(self) -> None:
        PAGES["/unstored"] = Page(is_personal=True)
        shield = self.varnish("sub vcl_backend_response { set beresp.uncacheable = true; }")
        self.assert_own_pages(self.child(shield.port), "/unstored")

    def test_a_child_keeps_no_reply_that_its_shields_vcl_deliver_fits_to_one_reader(self) -> None:
        lines = "unset resp.http.Vary; set resp.http.Token = req.http.Account;"
        child = self.child(self.varnish(f"sub vcl_deliver {{ {lines} }}").port)
        PAGES["/hidden-vary"] = Page(is_personal=True, headers={"Vary": "X-Reader"})
        self.assert_own_pages(child, "/hidden-vary")
        self.assertEqual(len(PAGES["/hidden-vary"].requests), len(READERS), "the shield keeps them")
        self.assertEqual([child.get("/token", Account=it).headers["Token"] for it in READERS], READERS)

    def test_a_child_keeps_no_header_that_its_shield_adds_by_a_note_from_vcl_recv(self) -> None:
        for number, (note, is_admin) in enumerate(
            [
                (
                    'if (req.http.User == "alice") { set req.http.Role = "admin"; }',
                    'req.http.Role == "admin"',
                ),
                (
                    'if (req.http.User == "alice") { return (hash); } set req.http.Role = "guest";',
                    "!req.http.Role",
                ),
            ]
        ):
            shield = self.varnish(f"""sub vcl_recv {{ unset req.http.Role; {note} }}
                sub vcl_deliver {{ if ({is_admin}) {{ set resp.http.Token = "alice"; }} }}""")
            child, path = self.child(shield.port), f"/role/{number}"
            tokens = [child.get(path, User=user).headers["Token"] for user in ["alice", "bob"] * 2]
            self.assertEqual(tokens, ["alice", None] * 2, note)
            self.assertEqual(len(PAGES[path].requests), 1, "the shield keeps it")

    @known_issue("the header is missing")
    def test_a_header_that_a_shield_adds_for_some_readers_reaches_them_after_another_has_read(self) -> None:
        lines = "if (req.http.Origin) { set resp.http.Allowed = req.http.Origin; }"
        child = self.child(self.varnish(f"sub vcl_deliver {{ {lines} }}").port)
        self.assertEqual(child.get("/allowed", Origin="a").headers["Allowed"], "a")
        child.get("/allowed")
        self.assertEqual(child.get("/allowed", Origin="b").headers["Allowed"], "b", "the header is missing")

    @known_issue("the template is raw")
    def test_a_request_that_a_child_passes_gets_the_page_that_only_its_shield_assembles(self) -> None:
        PAGES["/passed"] = Page(text='<p><esi:include src="/passed/end"/>')
        child = self.child(self.varnish("sub vcl_backend_response { set beresp.do_esi = true; }").port)
        self.assertEqual(child.get("/passed").body, b"<p>1")
        self.assertEqual(child.get("/passed", Cookie="a=1").body, b"<p>1", "the template is raw")

    def test_a_child_keeps_a_reply_if_those_lines_are_for_browsers_only(self) -> None:
        shield = self.varnish("""sub vcl_recv { if (!req.http.Cookie) { return (hash); } unset req.http.Note; }
            sub vcl_miss { set req.http.Note = "miss"; }
            sub vcl_deliver {
                set resp.http.Note = req.http.Note;
                if (!larkspur.is_child()) { unset resp.http.Vary; set resp.http.Token = req.http.Account; }
            }""")
        child, PAGES["/shown-vary"] = self.child(shield.port), Page(headers={"Vary": "Account"})
        self.assertEqual([child.get("/shown-vary", Account="a").is_hit for _ in range(2)], [False, True])

    def test_a_shield_with_its_childrens_vcl_keeps_markup_that_no_tier_assembles(self) -> None:
        shield = sites.beside(self.cluster).new_site()
        with mock.patch.object(sites.Place, "new_site", return_value=shield):
            self.child(shield.port)
        child = self.child(shield.port)
        child.warm("/markup/none")
        for name, first in ("reader", shield), ("child", child):
            page = PAGES[path := f"/markup/{name}"] = Page(text='<p><esi:include src="/end"/>')
            bodies = [site.get(path).body.decode() for site in (first, shield, child)]
            self.assertEqual((bodies, len(page.requests)), ([page.text] * 3, 1), name)

    def test_no_vcl_can_restart_a_refusal(self) -> None:
        shield = self.varnish("sub vcl_synth { if (req.restarts == 0) { return (restart); } }")
        self.assertEqual(shield.get("/refused", Larkspur_Demand="probe").status, 403)
        self.assertEqual(PAGES["/refused"].requests, [])

    def test_the_tags_of_a_reply_that_the_shield_follows_purge_the_child(self) -> None:
        follows = (
            "sub vcl_deliver { if (resp.http.Next) { set req.url = resp.http.Next; return (restart); } }"
        )
        child = self.child(self.varnish(follows).port)
        pointer = PAGES["/pointer"] = Page(headers={"Next": "/first", "Cache-Tag": "pointer"})
        PAGES["/second"].version = 2
        self.assertEqual(child.get("/pointer").body, b"1")
        pointer.headers["Next"] = "/second"
        self.cluster.purge(tags=["pointer"])
        self.assertEqual(child.get("/pointer").body, b"2")

    def test_a_child_keeps_the_pages_of_a_shield_that_restarts_before_any_lookup(self) -> None:
        shield = self.varnish("sub vcl_recv { if (req.restarts == 0) { return (restart); } }")
        child = self.child(shield.port)
        self.assertEqual([child.get("/restarted").is_hit for _ in range(2)], [False, True])
        self.assertEqual(
            len(PAGES["/restarted"].requests[0].get_all("X-Varnish", [])), 2, "it came through both"
        )

    def test_a_child_keeps_no_page_that_its_shield_restarts_to_after_an_abandoned_pass(self) -> None:
        shield = self.varnish("""
            sub vcl_recv { if (req.url == "/cart") { return (pass); } }
            sub vcl_backend_response { if (beresp.status >= 500) { return (abandon); } }
            sub vcl_synth { set req.url = "/sorry"; return (restart); }""")
        child, PAGES["/cart"].status, PAGES["/sorry"].text = self.child(shield.port), 503, "sorry"
        self.assertEqual(child.get("/cart").body, b"sorry")
        PAGES["/cart"].status = 200
        self.assertEqual(child.get("/cart").body, b"1")

    def test_a_child_takes_no_cookie_from_a_304_that_its_shield_has_shared(self) -> None:
        shield = self.varnish("sub vcl_backend_response { return (deliver); }")
        child, page = self.child(shield.port), PAGES["/session"]
        child.warm("/session")
        self.cluster.purge(urls=["p0.example/session"], soft=True)
        for reader, site in ("alice", shield), ("bob", child):
            page.headers["Set-Cookie"] = reader
            self.assertEqual(site.get("/session").headers["Set-Cookie"], reader)

    def test_a_page_that_a_child_withholds_for_its_readers_credentials_reaches_no_guest(self) -> None:
        caches_all = "sub vcl_recv { return (hash); }"
        shield = self.varnish(caches_all)
        for name in "Cookie", "Authorization":
            rule = (
                f"sub vcl_backend_response {{ if (bereq.http.{name}) {{ set beresp.uncacheable = true; }} }}"
            )
            child, page = self.child(shield.port, caches_all + rule), PAGES[path := f"/account/{name}"]
            page.text = "alice's"
            child.get(path, "p0.example", **{name: "alice"})
            page.text = "a guest's"
            self.assertEqual([site.get(path).body for site in (child, shield)], [b"a guest's"] * 2, name)

    def test_a_page_that_a_child_withholds_for_another_request_header_reaches_no_guest(self) -> None:
        rule = "sub vcl_backend_response { if (bereq.http.Preview) { set beresp.uncacheable = true; } }"
        child, page = self.child(self.varnish().port, rule), PAGES["/draft"]
        page.text = "the draft"
        child.get("/draft", Preview="1")
        page.text = "the page"
        self.assertEqual(child.get("/draft").body, b"the page", "a guest got the draft")

    def test_a_page_that_a_child_withholds_for_its_readers_address_reaches_no_guest(self) -> None:
        rule = """acl staff { "127.0.0.2"; }
            sub vcl_backend_response { if (client.ip ~ staff) { set beresp.uncacheable = true; } }"""
        child, page = self.child(self.varnish().port, rule), PAGES["/office"]
        page.text = "the draft"
        office = http.client.HTTPConnection("127.0.0.1", child.port, source_address=("127.0.0.2", 0))
        with contextlib.closing(office):
            office.request("GET", "/office", headers={"Host": "p0.example"})
            self.assertEqual(office.getresponse().read(), b"the draft")
        page.text = "the page"
        self.assertEqual(child.get("/office").body, b"the page")

    def test_children_share_a_copy_across_request_headers_that_their_rules_do_not_read(self) -> None:
        rule = "sub vcl_backend_response { if (bereq.http.Preview) { set beresp.uncacheable = true; } }"
        shield = self.varnish()
        for reader in READERS[:2]:
            self.child(shield.port, rule).get("/published", X_Reader=reader)
        self.assertEqual(len(PAGES["/published"].requests), 1)

    def test_a_cache_in_front_keeps_no_page_whose_tags_were_hidden(self) -> None:
        inner = self.varnish("sub vcl_deliver { unset resp.http.Cache-Status; }")
        front = self.varnish(f"""backend inner {{ .host = "127.0.0.1:{inner.port}"; }}
            sub vcl_recv {{ set req.backend_hint = inner; }}""")
        page = PAGES["/fronted"] = Page(headers={"Cache-Tag": "fronted"})
        front.get("/fronted")
        page.version = 2
        self.cluster.purge(tags=["fronted"])
        self.assertEqual(front.get("/fronted").body, b"2")

    def test_a_url_that_is_added_after_try_shield_purges_the_shield_too(self) -> None:
        child = self.child(self.varnish().port, after='larkspur.add_url(bereq.http.Host, "/canonical");')
        child.warm("/alias")
        PAGES["/alias"].version = 2
        self.cluster.purge(urls=["p0.example/canonical"])
        self.assertEqual(child.get("/alias").body, b"2")

    def test_a_purge_of_the_url_that_a_child_looked_up_reaches_its_shield(self) -> None:
        shield = self.varnish()
        for name, restore in RESTORES_QUERY.items():
            child, path = self.child(shield.port, "import std;" + restore), f"/looked-up/{name}"
            child.warm(f"{path}?utm=1")
            PAGES[path].version = 2
            self.cluster.purge(urls=[f"p0.example{path}"])
            self.assertEqual(child.get(f"{path}?utm=1").body, b"2", name)

    def test_a_purge_of_the_url_of_a_childs_forced_miss_reaches_its_shield(self) -> None:
        shield, forced = self.varnish(), "import std; sub vcl_recv { set req.hash_always_miss = true; }"
        in_hash = {"hashed": RESTORES_QUERY["set"].replace("vcl_recv", "vcl_hash")}
        for name, restore in (RESTORES_QUERY | in_hash).items():
            child, path = self.child(shield.port, forced + restore), f"/forced/{name}"
            self.assertEqual(child.get(f"{path}?utm=1").body, b"1")
            PAGES[path].version = 2
            self.assertEqual(child.get(f"{path}?utm=1").body, b"1", "the shield has a copy")
            self.cluster.purge(urls=[f"p0.example{path}"])
            self.assertEqual(child.get(f"{path}?utm=1").body, b"2", name)

    def test_a_request_is_rewritten_once_when_the_shield_fails(self) -> None:
        PAGES["/site/page"].text = "found"
        rewrite = 'set bereq.url = "/site" + bereq.url;'
        for lines in rewrite, f"if (bereq.retries == 0) {{ {rewrite} }}":
            self.assertEqual(self.child(free_port(), before=lines).get("/page").body, b"found", lines)

    def test_a_child_keeps_the_origins_page_if_its_shield_has_marked_it_for_browsers(self) -> None:
        shield = self.varnish('sub vcl_deliver { set resp.http.Cache-Control = "no-store"; }')
        shield.warm("/marked")
        child = self.child(shield.port)
        self.assertEqual([child.get("/marked").is_hit for _ in range(2)], [False, True])

    def test_a_body_that_the_shield_has_renewed_by_date_is_not_the_readers_own(self) -> None:
        PAGES["/dated"] = Page(is_personal=True, headers={"Last-Modified": LONG_AGO})
        brief = (
            "sub vcl_backend_response { set beresp.ttl = 1ms; set beresp.grace = 0s; set beresp.keep = 1h; }"
        )
        child = self.child(
            self.varnish(brief).port, "sub vcl_backend_response { set beresp.uncacheable = true; }"
        )
        for reader in READERS[:2]:
            self.assertEqual(child.get("/dated", X_Reader=reader).body.decode(), reader)

    def test_a_child_keeps_a_body_of_unstated_length_only_once_it_is_whole(self) -> None:
        child, rest = self.child(self.varnish().port), threading.Event()
        self.addCleanup(rest.set)
        PAGES["/unfinished"] = Page(unfinished_until=rest)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", child.port)) as connection:
            connection.request("GET", "/unfinished", headers={"Host": "p0.example"})
            self.assertEqual(connection.getresponse().headers["Cache-Status"], "larkspur; fwd=miss")
            rest.set()
        child.warm("/unfinished")
        self.assertEqual(len(PAGES["/unfinished"].requests), 1)

    def test_the_age_that_a_child_is_told_is_never_less_than_the_copys(self) -> None:
        shield = self.varnish()
        child = self.child(shield.port)
        shield.warm("/aged")
        self.assertGreaterEqual(int(child.get("/aged").headers["Age"]), 1)

    def test_a_child_learns_the_age_that_its_shield_hides_from_browsers(self) -> None:
        shield = self.varnish("sub vcl_deliver { unset resp.http.Age; }")
        PAGES["/ageless"].headers["Age"] = "1000"
        shield.warm("/ageless")
        age = int(self.child(shield.port).get("/ageless").headers["Age"])
        self.assertGreaterEqual(age, 1000, "the child takes the copy for new")

    def test_a_ttl_that_vcl_sets_is_not_lived_once_in_each_tier(self) -> None:
        vcl = """sub vcl_backend_response {
            set beresp.ttl = 10m; set beresp.grace = 0s; set beresp.keep = 1h;
            set beresp.http.Renewed = beresp.was_304; }"""
        shield, PAGES["/lived"] = self.varnish(vcl), Page(headers={"Age": "900"})
        child = self.child(shield.port, vcl)
        shield.warm("/lived")
        for is_renewed in "false", "true":
            reply = child.get("/lived")
            self.assertEqual((reply.is_hit, reply.headers["Renewed"]), (False, is_renewed))
            time.sleep(1)
        self.assertFalse(child.get("/lived").is_hit, "a 304 gave it a second life")
        self.assertEqual(len(PAGES["/lived"].requests), 1)
        shield.warm("/young")
        child.warm("/young")

    def test_a_grace_after_a_ttl_that_vcl_sets_is_not_lived_once_in_each_tier(self) -> None:
        vcl = "sub vcl_backend_response { set beresp.ttl = 1s; set beresp.grace = 599s; }"
        shield, page = self.varnish(vcl), PAGES["/graced"]
        tells = "sub vcl_deliver { set resp.http.Life = obj.age + obj.ttl + obj.grace; }"
        child = self.child(shield.port, vcl + tells)
        self.child(shield.port, vcl).get("/graced")
        page.version = 2
        time.sleep(3)
        reply = child.get("/graced")
        self.assertEqual(reply.body, b"1")
        self.assertGreaterEqual(int(reply.headers["Age"]), 3)

        # The age comes off when the fetch ends, which may be after its reply. A second is allowed for rounding.
        def lives_once() -> bool:
            later = child.get("/graced")
            self.assertEqual(later.body, b"1", "the child gave it a second grace until it was replaced")
            return float(later.headers["Life"]) < 601

        eventually("the copy has 600 s in all", lives_once)

    def test_a_ttl_that_vcl_makes_of_the_stated_one_loses_the_age_only_once(self) -> None:
        vcl = "sub vcl_backend_response { set beresp.ttl += 10m; set beresp.grace = 1h; }"
        tells = "sub vcl_deliver { set resp.http.Life = obj.age + obj.ttl + obj.grace; }"
        shield, PAGES["/derived"] = self.varnish(vcl), Page(headers={"Age": "3000"})
        child = self.child(shield.port, vcl + tells)
        child.warm("/derived/first")
        shield.warm("/derived")
        child.warm("/derived")
        # The age would come off when the fetch ends, which may be after its reply.
        time.sleep(0.5)
        self.assertAlmostEqual(float(child.get("/derived").headers["Life"]), 3600 + 600 + 3600, delta=2)

    def test_a_child_keeps_its_grace_when_its_shield_cannot_reach_the_origin(self) -> None:
        dead = f"""backend dead {{ .host = "127.0.0.1:{free_port()}"; }}
            sub vcl_backend_fetch {{ if (bereq.http.Outage) {{ set bereq.backend = dead; }} }}"""
        shield = self.varnish(dead + "sub vcl_recv { if (req.http.Outage) { return (pass); } }")
        graced = "sub vcl_backend_response { set beresp.ttl = 1ms; set beresp.grace = 1h; }"
        child = self.varnish(dead + ASKS_SHIELD.format(port=shield.port, before="", after="") + graced)
        child.warm("/outage")
        for _ in range(20):
            self.assertEqual(child.get("/outage", Outage="1").status, 200)
            time.sleep(0.05)

    def test_an_error_that_a_shield_keeps_to_spare_the_origin_sends_no_child_there(self) -> None:
        vcl = """sub vcl_backend_response { set beresp.ttl = 1ms; set beresp.grace = 1h;
            if (beresp.status == 503) { set beresp.ttl = 1h; } }"""
        shield, page = self.varnish(vcl), PAGES["/overloaded"]
        child = self.child(shield.port, vcl)
        child.warm("/overloaded")
        page.status = 503
        eventually("the shield keeps the error", lambda: shield.get("/overloaded").status == 503)
        fetches = len(page.requests)
        for _ in range(20):
            self.assertEqual(child.get("/overloaded").status, 200)
            time.sleep(0.05)
        self.assertEqual(len(page.requests), fetches)

    def test_a_copy_that_has_expired_at_the_shield_sends_no_child_to_the_origin(self) -> None:
        page = PAGES["/brief"] = Page(headers={"Cache-Control": "max-age=1"})
        shield = self.varnish("sub vcl_backend_response { set beresp.ttl = 1h; }")
        shield.warm("/brief")
        for grace in "0s", "1h":
            child = self.child(shield.port, f"sub vcl_backend_response {{ set beresp.grace = {grace}; }}")
            self.assertEqual([child.get("/brief").is_hit for _ in range(2)], [False, grace == "1h"])
        self.assertEqual(len(page.requests), 1)
