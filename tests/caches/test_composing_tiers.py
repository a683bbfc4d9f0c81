"""Shields that compose a page, so that the origin has nothing to give a child in its place."""

import contextlib
import itertools
import re
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from unittest import mock

import sites
from known_issue import known_issue
from nginx_case import KEY_WITH_HOST, PLAIN, ConfigTest, lines_in_manual, start_cluster
from rig import PAGES, PATIENCE_S, WITHHELD, Page, eventually, free_port
from sites import Site

setUpModule = start_cluster

ESI = "sub vcl_backend_response { set beresp.do_esi = true; }"
RESTART = """sub vcl_deliver {
    if (resp.http.X-Accel-Redirect) { set req.url = resp.http.X-Accel-Redirect; return (restart); }
}"""


@dataclass
class Way:
    """One with no markup leads the request to another URL."""

    cache: str
    config: str
    markup: str = ""


WAYS = {
    "ssi": Way("nginx", "ssi on;", '<!--# include virtual="/end" -->'),
    "redirect": Way("nginx", ""),
    "esi": Way("varnish", ESI, '<esi:include src="/end"/>'),
    "restart": Way("varnish", RESTART),
}
STOCK = {"nginx": "", "varnish": ""}
STORES_ALL = {
    "nginx": "proxy_ignore_headers Cache-Control; proxy_cache_valid 1h; proxy_cache_lock on;",
    "varnish": "sub vcl_backend_response { set beresp.ttl = 1h; return (deliver); }",
}
WITHHOLDS_SECRETS = {
    "nginx": "proxy_no_cache $upstream_http_secret;",
    "varnish": "sub vcl_backend_response { if (beresp.http.Secret) { set beresp.uncacheable = true; } }",
}
HANGS_UP = "if ($http_hang_up) { return 444; }"
FORBIDS_BROWSERS = {
    "nginx": "expires -1;",
    "varnish": 'sub vcl_deliver { set resp.http.Cache-Control = "no-store"; }',
}


@dataclass
class Route:
    name: str
    child: Site
    shield: Site
    way: Way
    page: Page

    def write(self, text: str) -> None:
        # Varnish looks for ESI only in a body that begins with a tag.
        self.page.text = f"<p>{text}{self.way.markup or '.'}"

    def read(self) -> str:
        return self.child.get(f"/{self.name}").body.decode().removeprefix("<p>")


class Composing(ConfigTest):
    def shield(
        self, cache: str, config: str, place: sites.Place | None = None
    ) -> contextlib.AbstractContextManager[Site]:
        place = place or sites.beside(self.cluster)
        if cache == "varnish":
            return sites.varnish(place, config)
        return sites.nginx(place, f"proxy_set_header Host $host; {config} {PLAIN}", KEY_WITH_HOST)

    def child(
        self, cache: str, shield: Site, config: str = "", max_fails: int = 1
    ) -> contextlib.AbstractContextManager[Site]:
        place = sites.beside(self.cluster)
        if cache == "varnish":
            vcl = f"""backend shield {{ .host = "127.0.0.1:{shield.port}"; }}
                sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}"""
            return sites.varnish(place, vcl + config)
        # Asking again must not mean asking the next server.
        servers = f"server 127.0.0.1:{shield.port} max_fails={max_fails};"
        servers += f"server 127.0.0.1:{free_port()} backup; keepalive 2;"
        lines = lines_in_manual("shields.md", "Larkspur-Demand")
        lines = re.sub(r"_timeout \d+s", f"_timeout {PATIENCE_S}s", lines)
        return sites.nginx(place, config + lines, f"upstream shields {{ {servers} }}")

    def routes(
        self, test: str, settings: dict[str, str], headers: dict[str, str], rules: dict[str, str] = STOCK
    ) -> Iterator[Route]:
        """Each page reads as its text and a full stop. `settings` are the shields', and `rules` the children's."""
        PAGES["/end"].text = "."
        for name, way in WAYS.items():
            if way.cache not in settings:
                continue
            with self.shield(way.cache, way.config + settings[way.cache]) as shield:
                for cache, rule in rules.items():
                    path = f"{test}/{name}/{cache}"
                    if not way.markup:
                        PAGES[f"/{path}"].headers["X-Accel-Redirect"] = f"/{path}/file"
                    page = PAGES[f"/{path}" if way.markup else f"/{path}/file"] = Page(headers=headers)
                    with self.child(cache, shield, rule) as child:
                        yield Route(path, child, shield, way, page)

    def test_a_template_that_only_its_shield_would_store_reaches_no_other_reader(self) -> None:
        got = {}
        for route in self.routes("personal", STORES_ALL, {"Cache-Control": "private"}):
            for reader in "alice", "bob", "carol":
                route.write(reader)
                got[route.name, reader] = route.read()
        self.assertEqual(got, {(name, reader): f"{reader}." for name, reader in got})

    def greetings(
        self, test: str, headers: dict[str, str], settings: dict[str, str], rules: dict[str, str] = STOCK
    ) -> Iterator[Route]:
        """The page of each route is the fragment of a public template."""
        for route in self.routes(test, settings, {}, rules):
            if route.way.markup:
                route.page.text = "<p>" + route.way.markup.replace("/end", f"/{route.name}/name")
                route.page = PAGES[f"/{route.name}/name"] = Page(headers=headers)
                yield route

    def test_a_fragment_that_only_its_shield_would_store_reaches_no_other_reader(self) -> None:
        for route in self.greetings("greeting", {"Cache-Control": "private"}, STORES_ALL):
            with self.subTest(route.name), ThreadPoolExecutor() as pool:
                for reader in "alice", "bob":
                    route.page.text = reader
                    self.assertEqual(route.read(), reader, "a reader got another's fragment")
                route.page.hold, replies = threading.Event(), []
                for fetches, reader in enumerate(["carol", "dave"], 3):
                    route.page.text = reader
                    replies.append(pool.submit(route.read))
                    eventually(
                        "it is fetched", lambda page, due: len(page.requests) == due, route.page, fetches
                    )
                route.page.hold.set()
                self.assertEqual([reply.result() for reply in replies], ["carol", "dave"])

    def test_tiers_that_both_ignore_the_origins_marks_share_fragments(self) -> None:
        marks = {"Cache-Control": "no-store"}
        for way in WAYS["ssi"], WAYS["esi"]:
            PAGES[path := f"/lax/{way.cache}"] = Page(text=f"<p>{way.markup}", headers=marks)
            end = PAGES["/end"] = Page(headers=marks)
            shield = self.enterContext(self.shield(way.cache, way.config + STORES_ALL[way.cache]))
            child = self.enterContext(self.child(way.cache, shield, STORES_ALL[way.cache]))
            self.assertEqual([child.get(path).body for _ in range(3)], [b"<p>1"] * 3)
            self.assertEqual(len(end.requests), 1, way.cache)
        del PAGES["/end"]

    def test_a_fragment_that_only_a_childs_own_rule_withholds_reaches_no_other_reader(self) -> None:
        for route in self.greetings("welcome", {"Secret": "1"}, STOCK, WITHHOLDS_SECRETS):
            with self.subTest(route.name):
                for reader in "alice", "bob":
                    route.page.text = reader
                    self.assertEqual(route.read(), reader, "a reader got another's fragment")

    def test_a_mark_that_a_shield_hides_on_a_template_shares_no_personal_fragment(self) -> None:
        hides = {
            "nginx": "proxy_hide_header Set-Cookie; proxy_ignore_headers Set-Cookie;",
            "varnish": "sub vcl_backend_response { unset beresp.http.Set-Cookie; }",
        }
        settings = {cache: hides[cache] + STORES_ALL[cache] for cache in hides}
        for route in self.greetings("hidden-mark", {"Cache-Control": "private"}, settings):
            PAGES[f"/{route.name}"].headers = {"Set-Cookie": "visit=1"}
            with self.subTest(route.name):
                for reader in "alice", "bob":
                    route.page.text = reader
                    self.assertEqual(route.read(), reader)

    def test_a_fragment_with_no_lifetime_reaches_no_other_reader_of_an_nginx_child(self) -> None:
        for route in self.greetings("unmarked", {"Cache-Control": WITHHELD}, STORES_ALL, {"nginx": ""}):
            with self.subTest(route.name):
                for reader in "alice", "bob":
                    route.page.text = reader
                    self.assertEqual(route.read(), reader)

    def test_a_composed_page_that_only_a_childs_own_rule_withholds_reaches_no_other_reader(self) -> None:
        for route in self.routes("secret", STOCK, {"Secret": "1"}, WITHHOLDS_SECRETS):
            with self.subTest(route.name):
                for reader in "alice", "bob":
                    route.write(reader)
                    self.assertEqual(route.read(), f"{reader}.")

    def test_a_personal_reply_that_leads_to_a_public_file_leads_no_other_reader_there(self) -> None:
        for route in itertools.chain(
            self.routes("private-lead", STORES_ALL, {}),
            self.routes("secret-lead", STOCK, {}, WITHHOLDS_SECRETS),
        ):
            if route.way.markup:
                continue
            mark = {"Secret": "1"} if "secret" in route.name else {"Cache-Control": "private"}
            with self.subTest(route.name):
                for reader in "alice", "bob":
                    PAGES[file := f"/{route.name}/{reader}"].text = reader
                    PAGES[f"/{route.name}"].headers = mark | {"X-Accel-Redirect": file}
                    self.assertEqual(route.read(), reader)

    def test_a_childs_own_rule_has_no_private_redirect_fetched_twice(self) -> None:
        for route in self.routes("once", STOCK, {"Secret": "1"}, WITHHOLDS_SECRETS):
            if not route.way.markup:
                permit = PAGES[f"/{route.name}"]
                permit.headers["Cache-Control"] = "private"
                for _ in range(3):
                    route.read()
                self.assertEqual(len(permit.requests), 3, route.name)

    def test_tiers_with_the_same_rules_share_the_fragments_that_those_allow(self) -> None:
        for way in WAYS["ssi"], WAYS["esi"]:
            config = way.config + WITHHOLDS_SECRETS[way.cache]
            markup = way.markup.replace("/end", path := f"/alike/{way.cache}/end")
            page = PAGES[f"/alike/{way.cache}"] = Page(text=f"<p>{markup}")
            child = self.enterContext(
                self.child(way.cache, self.enterContext(self.shield(way.cache, config)), config)
            )
            self.assertEqual([child.get(f"/alike/{way.cache}").body for _ in range(3)], [b"<p>1"] * 3)
            self.assertEqual((len(page.requests), len(PAGES[path].requests)), (1, 1), way.cache)

    @known_issue("the shield's copy is not served")
    def test_a_template_with_no_lifetime_outlasts_its_origin_at_a_child_as_at_its_shield(self) -> None:
        page = PAGES["/lasting"] = Page(text=WAYS["ssi"].markup, headers={"Cache-Control": WITHHELD})
        shield = self.enterContext(self.shield("nginx", "ssi on; proxy_cache_valid 1h;"))
        child = self.enterContext(self.child("nginx", shield))
        child.get("/lasting")
        page.status = 503
        self.assertEqual(shield.get("/lasting").status, 200)
        self.assertEqual(child.get("/lasting").status, 200, "the shield's copy is not served")

    def test_a_shield_leaves_esi_only_to_a_child_that_assembles_it(self) -> None:
        usual = """sub vcl_backend_response { if (beresp.http.Surrogate-Control ~ "ESI/1.0") {
            unset beresp.http.Surrogate-Control; set beresp.do_esi = true; } }"""
        shield = self.enterContext(
            self.shield("varnish", usual + "sub vcl_recv { larkspur.leave_esi_to_child(); }")
        )
        PAGES["/end"].text = "."
        PAGES["/left"] = Page(
            text=f"<p>{WAYS['esi'].markup}", headers={"Surrogate-Control": 'content="ESI/1.0"'}
        )
        for cache, config in ("varnish", usual), ("nginx", ""):
            child = self.enterContext(self.child(cache, shield, config))
            replies = [child.get("/left") for _ in range(2)]
            self.assertEqual([reply.body for reply in replies], [b"<p>."] * 2, cache)
            self.assertEqual(replies[1].is_hit, cache == "varnish")
        self.assertEqual(shield.get("/left").body, b"<p>.")

    def test_a_child_whose_vcl_switches_esi_off_for_other_pages_assembles_a_template(self) -> None:
        vcl = """sub vcl_backend_response { if (beresp.http.Surrogate-Control ~ "ESI/1.0") {
            unset beresp.http.Surrogate-Control; set beresp.do_esi = true;
        } else { set beresp.do_esi = false; } }"""
        leaves = "sub vcl_recv { larkspur.leave_esi_to_child(); }"
        shield = self.enterContext(self.shield("varnish", vcl + leaves))
        child = self.enterContext(self.child("varnish", shield, vcl))
        PAGES["/end"].text = "."
        for encoding in WITHHELD, "gzip":
            headers = {"Surrogate-Control": 'content="ESI/1.0"', "Content-Encoding": encoding}
            PAGES[path := f"/else/{encoding}"] = Page(text=f"<p>{WAYS['esi'].markup}", headers=headers)
            self.assertEqual(child.get(path).body, b"<p>.", "the template is raw")
            child.warm(path)
            self.assertEqual([site.get(path).body for site in (child, shield)], [b"<p>."] * 2)

    def test_a_template_for_a_child_that_assembles_it_reaches_no_other_reader(self) -> None:
        capable = 'sub vcl_recv { set req.http.Surrogate-Capability = "abc=ESI/1.0"; }'
        for cache in "nginx", "varnish":
            page, shield = PAGES[f"/capable/{cache}"], self.enterContext(self.shield(cache, ""))
            page.text = "template"
            self.enterContext(self.child("varnish", shield, capable)).get(f"/capable/{cache}")
            page.text = "page"
            self.assertEqual(shield.get(f"/capable/{cache}").body, b"page", cache)

    def test_a_child_keeps_no_template_from_a_moment_without_its_shield(self) -> None:
        PAGES["/end"].text = "."
        shield = self.enterContext(self.shield("nginx", "ssi on;" + HANGS_UP))
        for cache in "nginx", "varnish":
            child = self.enterContext(self.child(cache, shield, max_fails=0))
            for name, page in {
                "plain": Page(text=WAYS["ssi"].markup),
                "zipped": Page(text=WAYS["ssi"].markup * 9, headers={"Content-Encoding": "gzip"}),
                "redirect": Page(headers={"X-Accel-Redirect": "/end"}),
            }.items():
                with self.subTest(cache=cache, page=name):
                    PAGES[path := f"/gap/{cache}/{name}"] = page
                    child.get(path, Hang_Up="yes")
                    page.text, page.headers = WAYS["ssi"].markup, {}
                    self.assertEqual(child.get(path).body, b".", "the child has kept the template")

    def test_a_page_expires_at_a_child_as_at_its_shield_whatever_browsers_are_told(self) -> None:
        vcl = """sub vcl_backend_response {
                if (beresp.http.Ttl) { set beresp.ttl = 2s; unset beresp.http.Ttl; }
                if (bereq.url ~ "stored") { set beresp.http.Cache-Control = "max-age=86400"; }
                set beresp.grace = 0s; set beresp.keep = 1h; }
            sub vcl_deliver { unset resp.http.Age; set resp.http.Cache-Control = "max-age=86400"; }"""
        shield, brief = self.enterContext(self.shield("varnish", vcl)), {"Cache-Control": "max-age=2"}
        configs = {"nginx": "proxy_cache_revalidate on;", "varnish": vcl}
        children = {it: self.enterContext(self.child(it, shield, configs[it])) for it in configs}
        routes = {}
        for (cache, child), name in itertools.product(children.items(), ["delivered", "stored", "ttl"]):
            routes[path := f"/browsers/{cache}/{name}"] = child
            PAGES[path].headers = {"Ttl": "2"} if name == "ttl" else brief
            child.warm(path)
            self.assertEqual(child.get(path).headers["Cache-Control"], "max-age=86400")
        for path, child in routes.items():
            eventually(f"{path} is renewed", lambda it, path: not it.get(path).is_hit, child, path)
            PAGES[path].version = 2
        for path, child in routes.items():
            eventually(f"{path} expires again", lambda it, path: it.get(path).body == b"2", child, path)

    def test_a_child_keeps_a_shields_copy_that_is_older_than_browsers_may_keep_it(self) -> None:
        vcl = """sub vcl_backend_response { set beresp.ttl = 1w; }
            sub vcl_deliver { set resp.http.Age = "0"; }"""
        shield = self.enterContext(self.shield("varnish", vcl))
        for cache in "nginx", "varnish":
            PAGES[path := f"/week/{cache}"].headers = {"Age": "9000"}
            child = self.enterContext(self.child(cache, shield))
            child.warm(f"{path}/first")
            shield.warm(path)
            child.get(path)
            self.assertTrue(child.get(path).is_hit, cache)

    def test_a_zipped_body_that_a_shield_has_renewed_reaches_no_reader_who_cannot_unzip_it(self) -> None:
        vcl = 'sub vcl_backend_response { if (bereq.url ~ "unset") { unset beresp.http.Vary; } }'
        shield = self.enterContext(self.shield("varnish", vcl))
        child = self.enterContext(self.child("nginx", shield))
        child.warm("/zipped/first")
        for path in "/zipped/kept", "/zipped/unset":
            PAGES[path].headers = {"Vary": "Cookie", "Content-Encoding": "gzip"}
            shield.warm(path)
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            child.warm(path, Accept_Encoding="gzip")
            self.assertEqual(PAGES[path].requests[-1]["If-None-Match"], '"1"')
            self.assertEqual(child.get(path).body, b"1", path)

    def test_a_purge_sends_no_child_back_to_its_shields_older_copy(self) -> None:
        shield = self.enterContext(self.shield("nginx", HANGS_UP))
        for cache in "nginx", "varnish":
            child = self.enterContext(self.child(cache, shield, max_fails=0))
            child.warm(f"/back/{cache}")
            for soft in False, True:
                page = PAGES[path := f"/back/{cache}/{soft}"]
                shield.warm(path)
                page.version, page.headers = 2, {"Cache-Tag": "gained"}
                self.assertEqual(child.get(path, Hang_Up="yes").body, b"2")
                child.warm(path)
                page.version = 3
                self.cluster.purge(tags=["gained"], soft=soft)
                self.assertEqual(child.get(path).body, b"3", path)

    def read_after_a_purge_of_the_gained_tag(self, child: Site, path: str) -> bytes:
        PAGES[path].version = 3
        self.cluster.purge(tags=["gained"])
        body = child.get(path).body
        self.assertIn(body, (b"1", b"3"))
        return body

    def evict(self, cache: str, child: Site) -> None:
        if cache == "nginx":
            # As its cache manager does, which a test cannot hurry.
            for file in (child.folder / "cache").iterdir():
                file.unlink()
        else:
            # More than its storage holds.
            PAGES["/filler"].text = "x" * 2**20
            for number in range(24):
                child.get(f"/filler?{number}")

    @known_issue("the older copy is back")
    def test_a_child_that_has_evicted_its_copy_takes_no_older_one_after_a_purge(self) -> None:
        shield, got = self.enterContext(self.shield("nginx", HANGS_UP)), {}
        for cache in "nginx", "varnish":
            child = self.enterContext(self.child(cache, shield, max_fails=0))
            child.warm(f"/evicted/{cache}/first")
            page = PAGES[path := f"/evicted/{cache}"]
            shield.warm(path)
            page.version, page.headers = 2, {"Cache-Tag": "gained"}
            self.assertEqual(child.get(path, Hang_Up="yes").body, b"2")
            child.warm(path)
            self.evict(cache, child)
            got[cache] = self.read_after_a_purge_of_the_gained_tag(child, path)
        self.assertEqual(got, dict.fromkeys(got, b"3"), "the older copy is back")

    def test_a_purge_of_one_shields_copy_sends_no_child_to_anothers_older_one(self) -> None:
        usual, spare = (self.enterContext(self.shield("nginx", config)) for config in (HANGS_UP, ""))
        servers = f"server 127.0.0.1:{usual.port} max_fails=0; server 127.0.0.1:{spare.port} backup;"
        nginx = self.nginx(
            lines_in_manual("shields.md", "Larkspur-Demand"), f"upstream shields {{ {servers} }}"
        )
        falls_back = f"""backend spare {{ .host = "127.0.0.1:{spare.port}"; }}
            backend usual {{ .host = "127.0.0.1:{usual.port}"; }}
            sub vcl_backend_fetch {{
                if (bereq.http.Hang-Up) {{ larkspur.try_shield(spare); }} else {{ larkspur.try_shield(usual); }} }}"""
        varnish = self.enterContext(sites.varnish(sites.beside(self.cluster), falls_back))
        for cache, child in ("nginx", nginx), ("varnish", varnish):
            child.warm(f"/two-shields/{cache}/first")
            page = PAGES[path := f"/two-shields/{cache}"]
            usual.warm(path)
            page.version, page.headers = 2, {"Cache-Tag": "gained"}
            spare.warm(path)
            self.assertEqual((child.get(path, Hang_Up="yes").body, len(page.requests)), (b"2", 2))
            child.warm(path)
            self.assertEqual(self.read_after_a_purge_of_the_gained_tag(child, path), b"3", cache)
            child.warm(path)

    def test_a_cache_that_is_its_own_shield_keeps_a_page_with_markup(self) -> None:
        is_kept = {}
        for way in WAYS["ssi"], WAYS["esi"]:
            site = sites.beside(self.cluster).new_site()
            with mock.patch.object(sites.Place, "new_site", return_value=site):
                self.enterContext(self.child(way.cache, site, max_fails=0))
            site.warm(f"/itself/{way.cache}/plain")
            page = PAGES[path := f"/itself/{way.cache}"] = Page(text=f"<p>{way.markup}")
            replies = [site.get(path) for _ in range(3)]
            self.assertEqual([reply.body.decode() for reply in replies], [page.text] * 3)
            is_kept[way.cache] = replies[-1].is_hit
        self.assertEqual(is_kept, dict.fromkeys(is_kept, True), "the page is not kept")

    def test_without_its_shield_a_child_keeps_plain_pages_and_what_it_assembles_itself(self) -> None:
        PAGES["/end"].text = "."
        shield = self.enterContext(self.shield("nginx", HANGS_UP))
        for way in WAYS["ssi"], WAYS["esi"]:
            child = self.enterContext(self.child(way.cache, shield, way.config))
            for name, page in {
                "template": Page(text=f"<p>{way.markup}"),
                "zipped": Page(text="<p>.", headers={"Content-Encoding": "gzip"}),
            }.items():
                PAGES[path := f"/kept/{way.cache}/{name}"] = page
                for _ in range(2):
                    child.get(path, Hang_Up="yes")
                self.assertEqual(len(page.requests), 1, path)

    def test_a_child_that_is_yet_to_be_confirmed_gets_its_shields_page_and_none_of_its_copies(self) -> None:
        PAGES["/end"].text = "."
        elsewhere = sites.beside(self.cluster)
        elsewhere.gate = self.cluster.gate_of(
            next(it for it in self.cluster.edges if it != self.cluster.edge)
        )
        routes = []
        for way, cache in itertools.product([WAYS["ssi"], WAYS["esi"]], ["nginx", "varnish"]):
            shield = self.enterContext(self.shield(way.cache, way.config, elsewhere))
            name = f"starting/{way.cache}/{cache}"
            routes.append(
                Route(name, self.enterContext(self.child(cache, shield)), shield, way, PAGES[f"/{name}"])
            )
            routes[-1].write("old")
            self.assertEqual(routes[-1].read(), "old.")
            routes[-1].write("new")
        self.addCleanup(routes[-1].child.warm, "/confirmed-again")
        self.cluster.fault("partition", seconds=10)
        self.cluster.fault("kill", seconds=0.3)
        for route in routes:
            eventually("the new agent runs", lambda route: route.read() != "old.", route)
            self.assertEqual(route.read(), "new.", route.name)

    def test_a_template_with_no_lifetime_reaches_no_other_reader_of_an_nginx_child(self) -> None:
        for route in self.routes("unstated", STORES_ALL, {"Cache-Control": WITHHELD}):
            if route.way.markup and route.name.endswith("/nginx"):
                for reader in "alice", "bob":
                    route.write(reader)
                    self.assertEqual(route.read(), f"{reader}.", route.name)

    def test_readers_of_such_a_page_do_not_wait_for_each_other(self) -> None:
        for route in self.routes("together", STORES_ALL, {"Cache-Control": "private"}):
            route.write("first")
            route.read()
            route.page.hold = threading.Event()
            with self.subTest(route.name), ThreadPoolExecutor() as pool:
                replies = []
                for fetches, reader in enumerate(["alice", "bob"], 2):
                    route.write(reader)
                    replies.append(pool.submit(route.read))
                    eventually(
                        "it is fetched", lambda page, due: len(page.requests) == due, route.page, fetches
                    )
                route.page.hold.set()
                self.assertEqual([reply.result() for reply in replies], ["alice.", "bob."])

    def test_a_child_never_takes_a_template_for_the_page_that_its_shield_assembles(self) -> None:
        for route in self.routes("marked", FORBIDS_BROWSERS, {}):
            route.write("page")
            self.assertEqual([route.read() for _ in range(3)], ["page."] * 3, route.name)
            self.assertEqual(len(route.page.requests), 1, route.name)

    def test_a_private_reply_that_leads_to_a_stored_file_is_fetched_once_for_each_read(self) -> None:
        shield = self.enterContext(self.shield("nginx", "proxy_cache_valid 1h;"))
        child = self.enterContext(self.child("nginx", shield))
        permit = PAGES["/permit"] = Page(headers={"Cache-Control": "private", "X-Accel-Redirect": "/film"})
        film = PAGES["/film"] = Page(headers={"Cache-Control": WITHHELD})
        self.assertEqual([child.get("/permit").body for _ in range(3)], [b"1"] * 3)
        self.assertEqual((len(permit.requests), len(film.requests)), (3, 1))

    def test_a_fetch_for_one_reader_does_not_replace_the_shields_copy(self) -> None:
        for route in self.routes("spared", STORES_ALL, {"Cache-Control": "private"}):
            for reader in "alice", "bob":
                route.write(reader)
                route.read()
            self.assertEqual(route.shield.get(f"/{route.name}").body, b"<p>alice.", route.name)

    def test_a_page_that_a_child_would_store_is_composed_of_the_shields_copies(self) -> None:
        for route in itertools.chain(
            self.routes("public", STOCK, {}),
            self.routes("hidden", {"nginx": ""}, {"Cache-Control": WITHHELD, "X-Accel-Expires": "600"}),
        ):
            route.write("page")
            self.assertEqual([route.read() for _ in range(3)], ["page."] * 3, route.name)
            self.assertEqual(len(route.page.requests), 1, route.name)
