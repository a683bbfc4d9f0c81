"""Children with operators' own configs, through a real shield. `compare.py` tries random ones."""

import contextlib
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from http.client import IncompleteRead
from typing import ClassVar

import sites
from nginx_case import needs_slice
from rig import PAGES, Page, eventually
from shielded import Shielded, nginx_upstream, varnish_lines
from sites import Site

CACHES = "varnish", "nginx"
SLICES = "slice 4; proxy_cache_key $host$uri$slice_range; proxy_set_header Range $slice_range;"
# A request with this header reaches the origin past the shield.
DETOUR = {
    "varnish": 'sub vcl_recv { set req.hash_always_miss = req.http.Detour == "yes"; }',
    "nginx": "proxy_cache_bypass $http_detour;",
}


class Operators(unittest.TestCase):
    cluster: ClassVar[Shielded]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Shielded(cls.enterClassContext(contextlib.ExitStack()))

    def start(
        self, cache: str, lines: str = "", shield: int = 0, gate: int = 0
    ) -> contextlib.AbstractContextManager[Site]:
        place, shield = (
            replace(sites.beside(self.cluster), gate=self.cluster.gates[gate]),
            shield or self.cluster.shield,
        )
        if cache == "varnish":
            return sites.varnish(place, lines if "try_shield" in lines else lines + varnish_lines(shield))
        host = "" if "proxy_set_header Host" in lines else "proxy_set_header Host $host;"
        server = f"location / {{ proxy_pass http://site; {host} {lines} }}"
        return sites.nginx(place, server, nginx_upstream(place.origin_port, shield))

    def child(self, cache: str, lines: str = "", shield: int = 0, gate: int = 0) -> Site:
        return self.enterContext(self.start(cache, lines, shield, gate))

    def page(self, name: str, **headers: str) -> tuple[str, Page]:
        path = f"/{self.id()}/{name}"
        PAGES[path] = Page(headers={name.replace("_", "-"): value for name, value in headers.items()})
        return path, PAGES[path]

    def test_twenty_children_cost_one_origin_request(self) -> None:
        for cache in CACHES:
            with self.subTest(cache), contextlib.ExitStack() as stack, ThreadPoolExecutor(20) as pool:
                starts = [self.start(cache, gate=number % len(self.cluster.gates)) for number in range(20)]
                children, (path, page) = (
                    [*pool.map(stack.enter_context, starts)],
                    self.page(cache, xkey=cache),
                )

                def read(child: Site, path: str = path) -> bytes:
                    return child.get(
                        path, User_Agent=f"browser {child.port}", Accept_Language=str(child.port)
                    ).body

                for version in 1, 2, 3:
                    self.assertEqual({int(body) for body in pool.map(read, children)}, {version})
                    self.assertEqual(len(page.requests), version)
                    page.version += 1
                    self.cluster.purge(tags=[cache], soft=version == 2)

    def test_a_page_whose_cookie_the_child_strips_costs_one_request_for_all_its_readers(self) -> None:
        for cache, lines in {
            "varnish": "sub vcl_req_cookie { return; } sub vcl_backend_response { unset beresp.http.Set-Cookie; }",
            "nginx": "proxy_ignore_headers Set-Cookie; proxy_hide_header Set-Cookie;",
        }.items():
            child, (path, page) = (
                self.child(cache, lines),
                self.page(cache, Set_Cookie="session=1", xkey="stripped"),
            )
            for version in 1, 2:
                replies = [child.get(path, Cookie=f"reader={number}") for number in range(20)]
                self.assertEqual(
                    {(int(it.body), it.headers["Set-Cookie"]) for it in replies}, {(version, None)}
                )
                self.assertEqual(len(page.requests), version, cache)
                page.version += 1
                self.cluster.purge(tags=["stripped"])

    def test_no_cache_keeps_what_another_cdn_may_not(self) -> None:
        for cache in CACHES:
            child = self.child(cache)
            for name in "Cloudflare-CDN-Cache-Control", "Edge-Control":
                path, page = self.page(f"{cache}/{name}", **{name: "no-store"})
                self.assertEqual([child.get(path).body for _ in range(3)], [b"1"] * 3)
                self.assertEqual(len(page.requests), 3, (cache, name))

    def test_a_varnish_or_nginx_that_is_still_named_as_a_shield_gives_neither_its_copy_nor_the_origin(
        self,
    ) -> None:
        for old in CACHES:
            shield = self.child(old, gate=1)
            for cache in CACHES:
                child, (path, page) = self.child(cache, shield=shield.port), self.page(f"{old}/{cache}")
                shield.warm(path)
                page.version = 2
                self.assertEqual((child.get(path).status, len(page.requests)), (501, 1))

    def test_a_child_that_sends_another_host_asks_the_origin_once(self) -> None:
        for cache, lines in {
            "varnish": 'sub vcl_backend_fetch { set bereq.http.Host = "p1.example"; }',
            "nginx": "proxy_set_header Host p1.example;",
        }.items():
            child, (path, page) = self.child(cache, lines), self.page(cache, xkey="renamed")
            child.warm(path)
            page.version = 2
            self.cluster.purge(tags=["renamed"])
            self.assertEqual((child.get(path).body, len(page.requests)), (b"2", 2), cache)

    def test_a_purge_of_a_tag_that_only_the_config_adds_leaves_no_child_with_the_old_page(self) -> None:
        lines = 'sub vcl_backend_response { set beresp.http.xkey = "added"; }'
        for is_soft in False, True:
            (warm, cold), (path, page) = (
                (self.child("varnish", lines, gate=it) for it in (0, 1)),
                self.page(str(is_soft)),
            )
            warm.warm(path)
            page.version = 2
            self.cluster.purge(tags=["added"], soft=is_soft)
            self.assertEqual([cold.get(path).body, warm.get(path).body], [b"2", b"2"])

    def test_a_url_that_is_added_after_try_shield_purges_the_shield_too(self) -> None:
        added = 'sub vcl_backend_fetch { larkspur.add_url(bereq.http.Host, "/canonical"); }'
        warm, cold = (self.child("varnish", varnish_lines(self.cluster.shield) + added) for _ in range(2))
        path, page = self.page("alias")
        warm.warm(path)
        page.version = 2
        self.cluster.purge(urls=["p0.example/canonical"])
        self.assertEqual([cold.get(path).body, warm.get(path).body], [b"2", b"2"])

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

    def test_a_child_that_has_evicted_its_copy_takes_no_older_one_after_a_purge(self) -> None:
        for cache in CACHES:
            child, (path, page) = self.child(cache, DETOUR[cache]), self.page(cache)
            child.warm(path)
            page.version, page.headers = 2, {"Cache-Tag": "gained"}
            self.assertEqual(child.get(path, Detour="yes").body, b"2")
            child.warm(path)
            self.evict(cache, child)
            page.version = 3
            self.cluster.purge(tags=["gained"])
            self.assertEqual(child.get(path).body, b"3", cache)

    def test_a_version_that_lacks_a_tag_outlives_its_purge_until_its_url_is_purged(self) -> None:
        """An assumption of the guarantees. A server that has never had the page gets the shield's copy."""
        (first, new), (path, page) = (self.child("nginx", gate=it) for it in (0, 1)), self.page("untagged")
        first.warm(path)
        page.version, page.headers = 2, {"Cache-Tag": "later"}
        self.cluster.purge(tags=["later"])
        self.assertEqual([first.get(path).body, new.get(path).body], [b"1", b"1"])
        self.cluster.purge(urls=[f"p0.example{path}"])
        self.assertEqual([first.get(path).body, new.get(path).body], [b"2", b"2"])

    def test_a_stale_copy_covers_a_failure_of_the_origin_as_with_no_shield(self) -> None:
        for cache, lines in {
            "varnish": "sub vcl_backend_response { if (beresp.status >= 500) { return (abandon); } set beresp.grace = 1h; }",
            "nginx": "proxy_cache_use_stale http_503;",
        }.items():
            child, (path, page) = self.child(cache, lines), self.page(cache, Cache_Control="max-age=1")
            child.get(path)
            page.status = 503
            time.sleep(2.1)
            for fetches in 2, 3:
                self.assertEqual(child.get(path).status, 200, cache)
                eventually(
                    "the origin is asked", lambda page, least: len(page.requests) >= least, page, fetches
                )
                time.sleep(0.2)
                self.assertEqual(len(page.requests), fetches, cache)

    def test_a_body_that_breaks_off_is_kept_by_no_tier(self) -> None:
        for cache in CACHES:
            child, (path, page) = self.child(cache), self.page(cache, Transfer_Encoding="chunked")
            page.text, page.unfinished_until = "4\r\nhalf\r\n", threading.Event()
            threading.Timer(0.3, page.unfinished_until.set).start()
            with contextlib.suppress(IncompleteRead, ConnectionError):
                self.assertNotEqual(child.get(path).status, 200, cache)
            PAGES[path] = Page(text="whole")
            self.assertEqual(child.get(path).body, b"whole", cache)

    @needs_slice
    def test_children_share_each_slice(self) -> None:
        path, page = self.page("film")
        page.text = "aaaabbbbcccc"
        for _ in range(2):
            self.assertEqual(self.child("nginx", SLICES).get(path).body.decode(), page.text)
        self.assertEqual([it["Range"] for it in page.requests], ["bytes=0-3", "bytes=4-7", "bytes=8-11"])

    @needs_slice
    def test_after_a_download_of_two_versions_the_next_is_whole(self) -> None:
        child = self.child("nginx", SLICES)
        for name, old in ("first", "bytes=0-3"), ("later", "bytes=8-11"):
            with self.subTest(name):
                path, page = self.page(name)
                page.text = "aaaabbbbcccc"
                child.get(path, Range=old)
                page.text, page.version = "AAAABBBBCCCC", 2
                if name == "first":
                    # Its old slice has been sent by the time that the change shows. A later one is fetched again.
                    self.assertRaises((IncompleteRead, ConnectionError), child.get, path)
                self.assertEqual(child.get(path).body.decode(), page.text)
