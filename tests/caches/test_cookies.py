"""No cookie crosses a 304, whatever rule a config has for cookies. Nor does a header that it takes off hits."""

import contextlib
import unittest
from collections.abc import Iterator
from typing import ClassVar

import sites
from rig import PAGES, Cluster, Page
from sites import Site

STORES_ALL = "sub vcl_recv { return (hash); }"
NOT_ON_HITS = "sub vcl_deliver { if (obj.hits > 0) { unset resp.http.Set-Cookie; } }"
OWN_COOKIE = 'map $upstream_cache_status $own_cookie { HIT ""; default $upstream_http_set_cookie; }'
# Each gives a cookie only to the reader who fetched it, or to nobody.
VCL = {
    "not-on-hits": f"sub vcl_backend_response {{ return (deliver); }} {NOT_ON_HITS}",
    "moved": """sub vcl_backend_response {
            if (beresp.http.Set-Cookie) { set beresp.http.Kept = beresp.http.Set-Cookie; }
            unset beresp.http.Set-Cookie;
        }
        sub vcl_deliver {
            if (obj.hits == 0 && resp.http.Kept) { set resp.http.Set-Cookie = resp.http.Kept; }
            unset resp.http.Kept;
        }""",
    "runs-once": """sub vcl_backend_response {
            if (beresp.was_304) { return (deliver); }
            unset beresp.http.Set-Cookie;
        }""",
}
NGINX = {
    "not-on-hits": """proxy_ignore_headers Set-Cookie; proxy_hide_header Set-Cookie;
        add_header Set-Cookie $own_cookie;""",
    "locked": """proxy_ignore_headers Set-Cookie; proxy_hide_header Set-Cookie;
        add_header Set-Cookie $own_cookie; proxy_cache_revalidate on; proxy_cache_lock on;""",
}


class Cookies(unittest.TestCase):
    cache: ClassVar[str]
    cluster: ClassVar[Cluster]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Cluster(cls.enterClassContext(contextlib.ExitStack()), cls.cache)

    def sites(self) -> Iterator[tuple[str, Site]]:
        raise NotImplementedError

    def cookie_of(self, site: Site, path: str, given: str | None = None) -> str | None:
        """What a reader gets after a soft purge, while the origin would set `given`."""
        PAGES[path].headers = {"Set-Cookie": given} if given else {}
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        reply = site.get(path)
        self.assertEqual(reply.body, b"1")
        return reply.headers["Set-Cookie"]

    def test_a_reader_who_revalidates_gets_no_stored_cookie(self) -> None:
        for name, site in self.sites():
            with self.subTest(name):
                self.cookie_of(site, path := f"/{self.cache}/stored/{name}", "alice")
                self.assertIsNone(self.cookie_of(site, path))
                self.assertIsNone(self.cookie_of(site, path))
                self.assertEqual(PAGES[path].requests[-1]["If-None-Match"], '"1"', "a clean copy is renewed")

    def test_the_cookie_of_a_304_goes_to_no_other_reader(self) -> None:
        for name, site in self.sites():
            with self.subTest(name):
                self.cookie_of(site, path := f"/{self.cache}/renewed/{name}")
                # The read is a hit, and the other configs take every cookie off those.
                self.assertEqual(
                    self.cookie_of(site, path, "alice"), "alice" if name == "runs-once" else None
                )
                self.assertEqual(PAGES[path].requests[-1]["If-None-Match"], '"1"')
                PAGES[path].headers = {}
                self.assertIsNone(site.get(path).headers["Set-Cookie"])
                self.assertIsNone(self.cookie_of(site, path))

    def assert_token_stays_with_its_reader(self, site: Site) -> None:
        page = PAGES[path := f"/{self.cache}/token"] = Page(headers={"Token": "alice"})
        self.assertEqual(site.get(path).headers["Token"], "alice")
        page.headers = {}
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        self.assertIsNone(site.get(path).headers["Token"])
        self.assertEqual(page.requests[-1]["If-None-Match"], '"1"')
        # Nor if the 304 is one that renews nothing.
        page.headers = {"Set-Cookie": "bob"}
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        self.assertIsNone(site.get(path).headers["Token"])
        self.assertEqual(page.requests[-1]["If-None-Match"], '"1"')
        page.version, page.headers = 2, {"Token": "carol"}
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        self.assertEqual(site.get(path).headers["Token"], "carol")


class Varnish(Cookies):
    cache = "varnish"

    def sites(self) -> Iterator[tuple[str, Site]]:
        for name, vcl in VCL.items():
            yield name, self.enterContext(sites.varnish(sites.beside(self.cluster), STORES_ALL + vcl))

    def test_a_read_that_only_the_module_revalidates_is_a_hit_to_the_config(self) -> None:
        vcl = NOT_ON_HITS.replace("Set-Cookie", "Token")
        self.assert_token_stays_with_its_reader(
            self.enterContext(sites.varnish(sites.beside(self.cluster), vcl))
        )

    def test_a_cookie_that_vcl_has_put_on_a_304_crosses_no_later_one(self) -> None:
        vcl = """sub vcl_backend_response {
            if (bereq.http.Newcomer) { set beresp.http.Set-Cookie = bereq.http.Newcomer; }
            return (deliver);
        }"""
        site = self.enterContext(sites.varnish(sites.beside(self.cluster), vcl))
        PAGES["/from-vcl"] = Page()
        site.warm("/from-vcl")
        self.cluster.purge(urls=["p0.example/from-vcl"], soft=True)
        self.assertEqual(site.get("/from-vcl", Newcomer="alice").headers["Set-Cookie"], "alice")
        self.assertIsNone(self.cookie_of(site, "/from-vcl"))


class Nginx(Cookies):
    cache = "nginx"

    def sites(self) -> Iterator[tuple[str, Site]]:
        for name, lines in NGINX.items():
            server = f"location / {{ proxy_pass http://origin; {lines} }}"
            yield name, self.enterContext(sites.nginx(sites.beside(self.cluster), server, OWN_COOKIE))

    def test_a_read_that_only_the_module_revalidates_is_a_hit_to_the_config(self) -> None:
        server = (
            "location / { proxy_pass http://origin; proxy_hide_header Token; add_header Token $own_cookie; }"
        )
        site = sites.nginx(sites.beside(self.cluster), server, OWN_COOKIE.replace("set_cookie", "token"))
        self.assert_token_stays_with_its_reader(self.enterContext(site))


del Cookies
