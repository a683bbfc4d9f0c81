"""What every cache does for a publisher that has chosen an old page over an error, and what its receipts say."""

import contextlib
import json
import subprocess
import threading
import time
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import ClassVar
from unittest import mock

import resolver
import sites
import traffic_server
from rig import HANGS_UP, LARKSPUR, PAGES, SMALL_WORLD, Cluster, Page, Reply, eventually, port_of, send

ON_ERROR = "max-age=3600, stale-if-error=3600"
# Every read of a test comes within the first. The second is waited out.
LONG_S, SHORT_S = 3600, 12


def first_miss(site: sites.Site, path: str, host: str, **headers: str) -> Reply:
    """A receipt for the connected servers passes over an agent that is slow."""
    replies = []

    def misses() -> bool:
        replies.append(site.get(path, host, **headers))
        return not replies[-1].is_hit

    eventually("the cache has the purge", misses)
    return replies[-1]


class Choice(unittest.TestCase):
    cache: ClassVar[str | None] = ""
    world = SMALL_WORLD
    cluster: ClassVar[Cluster]
    unused: ClassVar[Iterator[str]]

    @classmethod
    def setUpClass(cls) -> None:
        if cls is Choice:
            raise unittest.SkipTest("it names no cache")
        cls.cluster = cls.start_cluster(cls.enterClassContext(contextlib.ExitStack()))
        cls.unused = iter(cls.cluster.tokens)

    @classmethod
    def start_cluster(cls, stack: contextlib.ExitStack) -> Cluster:
        cluster = Cluster(stack, cls.cache or "mixed", cls.world, publishers=20)
        edges = (edge for edge in cluster.edges if edge.get("cache") == cls.cache)
        cluster.edge = next(edge for edge in edges if edge["city"] not in SMALL_WORLD)
        cluster.gate = cluster.gate_of(cluster.edge)
        return cluster

    def setUp(self) -> None:
        self.publisher = next(self.unused)
        self.host, self.path = f"{self.publisher}.example", f"/{self.id()}"

    def choose(self, seconds: int, *more: str) -> None:
        self.cluster.publisher("set", self.publisher, "--serve-stale-s", str(seconds), *more)

    def get(self, suffix: str = "") -> Reply:
        return send(port_of(self.cluster.edge), "GET", self.path + suffix, {"Host": self.host})

    def warm(self, cache_control: str, suffix: str = "") -> Page:
        """Returns the page at its next version."""
        page = PAGES[self.path + suffix] = Page(headers={"Cache-Control": cache_control})
        eventually("it is a hit", lambda: self.get(suffix).is_hit)
        page.version += 1
        return page

    def begin(self, seconds: int) -> None:
        """A higher setting needs the edge's next lease."""
        self.choose(seconds)

        def is_in_force() -> bool:
            probe = f"/probe/{time.monotonic_ns()}"
            self.warm(ON_ERROR, probe).status = 500
            self.purge(True, probe)
            return self.get(probe).status == 200

        eventually("the setting is in force", is_in_force)

    def send_to_intake(self, path: str, request: object = None) -> Reply:
        headers = {"Authorization": f"Bearer {self.cluster.tokens[self.publisher]}"}
        method, body = ("POST", json.dumps(request)) if request else ("GET", None)
        return send(self.cluster.intake_port, method, f"/v1/purges{path}", headers, body)

    def ask_intake(self, path: str, request: object = None) -> dict[str, object]:
        reply = self.send_to_intake(path, request)
        self.assertLess(reply.status, 300, reply)
        return dict(json.loads(reply.body))

    def purge(self, soft: bool, suffix: str = "") -> str:
        purge = self.ask_intake("", {"urls": [self.host + self.path + suffix], "soft": soft})["id"]
        eventually("the edge has it, or no lease", lambda: not self.get(suffix).is_hit)
        return str(purge)

    def assert_stale(self, detail: str, reply: Reply) -> None:
        self.assertEqual((reply.status, reply.body), (200, b"1"), reply.cache_status)
        self.assertIn(f"detail={detail}", reply.cache_status)

    def assert_stale_until_done(self, purge: str, detail: str) -> None:
        self.assert_stale(detail, self.get())
        eventually("it is done", lambda: self.get() and self.ask_intake(f"/{purge}")["done"])
        self.assertGreaterEqual(self.get().status, 500)

    def cut_off(self) -> None:
        self.cluster.fault("partition", 35)
        self.addCleanup(self.warm, ON_ERROR, "/healed")

    def test_by_default_nothing_is_served_stale_and_turning_it_on_brings_no_copy_back(self) -> None:
        self.warm(f"{ON_ERROR}, stale-while-revalidate=3600").status = 500
        self.assertTrue(self.ask_intake(f"/{self.purge(soft=True)}?wait=applied")["done"])
        self.assertGreaterEqual(self.get().status, 500)
        self.begin(LONG_S)
        self.assertGreaterEqual(self.get().status, 500)

    def test_a_soft_purged_copy_is_served_while_one_fetch_replaces_it(self) -> None:
        self.begin(LONG_S)
        page = self.warm("max-age=3600, stale-while-revalidate=3600")
        page.hold = threading.Event()
        page.requests.clear()
        self.purge(soft=True)
        eventually("the origin is asked", lambda: page.requests)
        for _ in range(3):
            self.assert_stale("soft-purged-stale-while-revalidate", self.get())
        page.hold.set()
        eventually("the new page is served", lambda: self.get().body == b"2")
        self.assertEqual(len(page.requests), 1)

    def test_a_soft_purged_copy_stands_in_for_errors_if_the_page_allows_until_a_hard_purge(self) -> None:
        self.begin(LONG_S)
        for number, strict in enumerate(["max-age=3600", f"{ON_ERROR}, must-revalidate"]):
            self.warm(strict, f"/{number}").status = 500
            self.purge(True, f"/{number}")
            self.assertGreaterEqual(self.get(f"/{number}").status, 500)
        self.warm(ON_ERROR, "/well")
        self.purge(True, "/well")
        self.assertEqual(self.get("/well").body, b"2")

        page = self.warm(ON_ERROR)
        page.status = 500
        receipt = self.ask_intake(f"/{self.purge(soft=True)}?wait=connected")
        self.assertEqual((receipt["connected"], receipt["done"]), (True, False))
        for page.status in 500, 503, 429:
            with ThreadPoolExecutor(4) as pool:
                for reply in pool.map(self.get, [""] * 4):
                    self.assert_stale("soft-purged-stale-if-error", reply)
        self.assertTrue(self.ask_intake(f"/{self.purge(soft=False)}?wait=applied")["done"])
        self.assertGreaterEqual(self.get().status, 429)

    def test_it_stands_in_for_no_reply_too_and_for_readers_who_waited_for_that(self) -> None:
        self.begin(LONG_S)
        page = self.warm(ON_ERROR)
        page.status = HANGS_UP
        self.purge(soft=True)
        page.hold = threading.Event()
        threading.Timer(0.3, page.hold.set).start()
        with ThreadPoolExecutor(4) as pool:
            for reply in pool.map(self.get, [""] * 8):
                self.assert_stale("soft-purged-stale-if-error", reply)
        page.status = 200
        eventually("the new page is served", lambda: self.get().body == b"2")

    def test_a_hard_purge_holds_for_a_reader_who_is_already_waiting_for_the_origin(self) -> None:
        self.begin(LONG_S)
        for status in 500, HANGS_UP:
            with self.subTest(status), ThreadPoolExecutor() as pool:
                page, urls = self.warm(ON_ERROR, f"/{status}"), [f"{self.host}{self.path}/{status}"]
                page.status, page.hold = status, threading.Event()
                page.requests.clear()
                self.ask_intake("?wait=connected", {"urls": urls, "soft": True})
                reply = pool.submit(self.get, f"/{status}")
                eventually("the origin is asked", len, page.requests)
                self.assertTrue(self.ask_intake("?wait=applied", {"urls": urls})["done"])
                page.hold.set()
                self.assertGreaterEqual(reply.result().status, 500)

    def test_a_soft_purge_is_done_once_the_cap_has_run_out_even_if_that_is_raised(self) -> None:
        self.begin(SHORT_S)
        self.warm(ON_ERROR).status = 500
        self.assert_stale_until_done(self.purge(soft=True), "soft-purged-stale-if-error")
        self.begin(LONG_S)
        self.assertGreaterEqual(self.get().status, 500)

    def test_a_silent_server_falls_back_and_is_waited_for_although_the_setting_is_lowered(self) -> None:
        self.begin(SHORT_S)
        self.warm("max-age=3600").status = 500
        self.warm("max-age=3600, stale-while-revalidate=3600", "/well")
        self.cut_off()
        self.choose(0, "--no-wait")
        # Otherwise a confirmed shield would rightly give its own copy.
        self.ask_intake("", {"urls": [f"{self.host}{self.path}/well"]})
        purge = self.purge(soft=False)
        self.assertEqual(self.get("/well").body, b"2")
        self.assert_stale_until_done(purge, "unconfirmed-stale-if-error")

    def test_the_next_owner_of_a_host_waits_for_a_silent_server_too(self) -> None:
        self.begin(SHORT_S)
        self.warm("max-age=3600").status = 500
        self.cut_off()
        self.cluster.publisher("remove", self.publisher, "--no-wait")
        self.publisher = next(self.unused)
        self.cluster.publisher("set", self.publisher, "--host", self.host, "--no-wait")
        # The change is saved, but this intake may not have it in force yet.
        probe = {"urls": [f"{self.host}/probe"]}
        eventually("the intake knows the new owner", lambda: self.send_to_intake("", probe).status != 403)
        self.assert_stale_until_done(self.purge(soft=False), "unconfirmed-stale-if-error")

    def assert_refusals_leave_the_copy(self) -> None:
        self.begin(LONG_S)
        page = self.warm(ON_ERROR)
        self.addCleanup(self.warm, ON_ERROR, "/healed")
        page.version = 1
        with self.cluster.paused():
            eventually("it is unconfirmed", lambda: "unconfirmed" in self.get().cache_status)
            for page.status in 401, 403, 412:
                self.assertEqual(self.get().status, page.status)
            page.status = 503
            self.assert_stale("unconfirmed-stale-if-error", self.get())

    def test_a_page_that_is_soft_purged_and_then_denied_does_not_come_back(self) -> None:
        self.begin(LONG_S)
        page = self.warm(ON_ERROR)
        page.status, page.headers = 403, {"Cache-Control": "no-store"}
        self.purge(soft=True)
        page.status = 503
        self.assertGreaterEqual(self.get().status, 500)

    def test_a_revoked_server_serves_nothing_stale(self) -> None:
        # A revocation is for good, so it takes a cluster of its own.
        cluster = self.start_cluster(self.enterContext(contextlib.ExitStack()))
        self.enterContext(mock.patch.object(type(self), "cluster", cluster))
        self.begin(LONG_S)
        self.warm(ON_ERROR).status = 500
        subprocess.check_output(
            [LARKSPUR, "node", "revoke", "--dir", self.cluster.folder, self.cluster.edge["name"]]
        )
        self.assertGreaterEqual(self.get().status, 500)


class BuiltIn(Choice):
    cache = None


class Varnish(Choice):
    cache = "varnish"

    def test_one_readers_refusal_costs_no_other_the_copy(self) -> None:
        self.assert_refusals_leave_the_copy()

    def test_it_stands_in_for_an_abandoned_fetch_and_vcl_recv_runs_once(self) -> None:
        self.begin(LONG_S)
        vcl = """sub vcl_recv { set req.url = "/app" + req.url; }
            sub vcl_miss { set req.url += "?missed"; }
            sub vcl_backend_response { if (beresp.status >= 500) { return (abandon); } }"""
        site = self.enterContext(sites.varnish(sites.beside(self.cluster), vcl))
        page = PAGES[f"/app{self.path}"] = Page(headers={"Cache-Control": ON_ERROR})
        site.warm(self.path, self.host)
        page.status = 500
        self.ask_intake("?wait=connected", {"urls": [self.host + self.path], "soft": True})
        self.assert_stale("soft-purged-stale-if-error", site.get(self.path, self.host))

    def test_an_error_page_with_a_ttl_leaves_the_copy(self) -> None:
        self.begin(LONG_S)
        vcl = """sub vcl_backend_response { if (beresp.status == 500) { return (error(504)); } }
            sub vcl_backend_error { set beresp.ttl = 1s; set beresp.http.Tries = bereq.retries; }"""
        site = self.enterContext(sites.varnish(sites.beside(self.cluster), vcl))
        for status in HANGS_UP, 500:
            page = PAGES[path := f"{self.path}/{status}"] = Page(headers={"Cache-Control": ON_ERROR})
            site.warm(path, self.host)
            page.status, asked = status, len(page.requests)
            self.ask_intake("?wait=connected", {"urls": [self.host + path], "soft": True})
            self.assert_stale("soft-purged-stale-if-error", first_miss(site, path, self.host))
            self.assertEqual(len(page.requests), asked + 1)

    def test_it_stands_in_although_errors_become_a_hit_for_pass(self) -> None:
        self.begin(LONG_S)
        vcl = "sub vcl_backend_response { if (beresp.status >= 500) { return (pass(30s)); } }"
        site = self.enterContext(sites.varnish(sites.beside(self.cluster), vcl))
        site.warm(self.path, self.host)
        PAGES[self.path].status = 503
        self.addCleanup(self.warm, ON_ERROR, "/healed")
        with self.cluster.paused():
            eventually("it is unconfirmed", lambda: not site.get(self.path, self.host).is_hit)
            for _ in range(3):
                self.assert_stale("unconfirmed-stale-if-error", site.get(self.path, self.host))


class Nginx(Choice):
    cache = "nginx"

    def test_one_readers_refusal_costs_no_other_the_copy(self) -> None:
        self.assert_refusals_leave_the_copy()

    def resolving_site(self, more: str = "") -> sites.Site:
        """The header Name chooses the origin's name. The page has a soft-purged copy."""
        self.begin(LONG_S)
        server = f"""resolver 127.0.0.1:{self.enterContext(resolver.serving())} ipv6=off; proxy_cache_key $uri;
            {more} location / {{ proxy_pass http://$http_name.test:{self.cluster.origin_port}; }}"""
        site = self.enterContext(sites.nginx(sites.beside(self.cluster), server))
        PAGES[self.path].headers = {"Cache-Control": ON_ERROR}
        site.warm(self.path, self.host, Name="known")
        self.ask_intake("?wait=connected", {"urls": [self.host + self.path], "soft": True})
        self.assertEqual(first_miss(site, self.path, self.host, Name="gone").status, 200)
        return site

    def test_it_stands_in_each_time_that_the_name_server_is_silent(self) -> None:
        site = self.resolving_site("resolver_timeout 2s;")
        for name in "silent", "silent", "silent", "gone":
            self.assert_stale("soft-purged-stale-if-error", site.get(self.path, self.host, Name=name))
        self.assertEqual(site.get(f"{self.path}/new", self.host, Name="silent").status, 502)
        site.warm(self.path, self.host, Name="known")
        self.assertNotIn("[alert]", site.log())

    def test_it_stands_in_for_a_fragment_whose_lookup_fails_at_once(self) -> None:
        PAGES[self.path].text = f'<p><!--# include virtual="{self.path}/part" -->'
        PAGES[f"{self.path}/part"].headers = {"Cache-Control": ON_ERROR}
        site = self.resolving_site("ssi on;")
        with ThreadPoolExecutor(8) as pool:
            bodies = set(pool.map(lambda _: site.get(self.path, self.host, Name="gone").body, range(400)))
        self.assertEqual(bodies, {b"<p>1"})

    def test_a_fragment_that_was_stored_alone_stands_in_for_its_page_but_is_not_renewed(self) -> None:
        self.begin(LONG_S)
        server = "ssi on; proxy_cache_key $uri; location / { proxy_pass http://origin; }"
        site = self.enterContext(sites.nginx(sites.beside(self.cluster), server))
        page, part = PAGES[self.path], PAGES[f"{self.path}/part"]
        page.text = f'<p><!--# include virtual="{self.path}/part" -->'
        page.headers = part.headers = {"Cache-Control": ON_ERROR}
        site.warm(f"{self.path}/part", self.host)
        site.warm(self.path, self.host)
        page.status, part.status, part.text = 503, 503, "error"
        self.ask_intake("?wait=connected", {"urls": [self.host + self.path], "soft": True})
        self.assertEqual(first_miss(site, self.path, self.host).body, b"<p>1")
        part.status, part.text = 200, "new"
        self.assertEqual(site.get(self.path, self.host).body, b"<p>new")

    def test_it_stands_in_when_the_origins_name_does_not_resolve(self) -> None:
        site = self.resolving_site()
        self.assert_stale("soft-purged-stale-if-error", site.get(self.path, self.host, Name="gone"))
        # The copy is no hit as it is, so only the receipt can show that the hard purge has come.
        purge = self.ask_intake("", {"urls": [self.host + self.path]})["id"]
        eventually("it is done", lambda: self.ask_intake(f"/{purge}")["done"])
        self.assertEqual(site.get(self.path, self.host, Name="gone").status, 502)


class Child(Choice):
    cache = "nginx"
    world = f"{SMALL_WORLD} --shield eu"


class TrafficServer(Choice):
    cache = "trafficserver"

    def test_one_readers_refusal_costs_no_other_the_copy(self) -> None:
        self.assert_refusals_leave_the_copy()

    def test_a_soft_purged_copy_is_served_while_one_fetch_replaces_it(self) -> None:
        """It hides a copy during its revalidation, so readers after the first wait for the new page."""
        self.begin(LONG_S)
        page = self.warm("max-age=3600, stale-while-revalidate=3600")
        page.hold = threading.Event()
        page.requests.clear()
        self.ask_intake("?wait=connected", {"urls": [self.host + self.path], "soft": True})
        self.assert_stale("soft-purged-stale-while-revalidate", self.get())
        eventually("the origin is asked", lambda: page.requests)
        threading.Timer(0.3, page.hold.set).start()
        self.assertEqual((self.get().body, len(page.requests)), (b"2", 1))

    def test_a_copy_that_the_refresh_cannot_find_is_replaced_by_the_next_reader(self) -> None:
        self.begin(LONG_S)
        site = sites.beside(self.cluster).new_site()
        rule = f"map / http://127.0.0.1:{self.cluster.origin_port}/ @plugin=cache_range_requests.so"
        traffic_server.Config(rule).write(site.folder, self.cluster.gate, site.port)
        self.enterContext(site.running(*traffic_server.command(site.folder)))
        page = PAGES[self.path] = Page(headers={"Cache-Control": "max-age=3600, stale-while-revalidate=3600"})
        site.warm(self.path, self.host, Range="bytes=0-0")
        page.version += 1
        self.ask_intake("?wait=connected", {"urls": [self.host + self.path], "soft": True})
        self.assertEqual(
            [site.get(self.path, self.host, Range="bytes=0-0").body for _ in range(2)], [b"1", b"2"]
        )
