"""Varnish and nginx with hosts, methods and bodies that are seldom seen."""

import contextlib
import gzip
import os
import threading
import time
import unittest
from http.client import IncompleteRead
from unittest import mock

import sites
from nginx_case import ConfigTest, start_cluster
from rig import PAGES, Origin, Page, eventually, send
from sites import Site

setUpModule = start_cluster


def answer_post(origin: Origin) -> None:
    origin.rfile.read(int(origin.headers["Content-Length"]))
    PAGES[origin.path].status = 412 if origin.headers["If-None-Match"] else 200
    origin.do_GET()


class OddRequests(ConfigTest):
    def varnish(self, vcl: str = "") -> Site:
        return self.enterContext(sites.varnish(sites.beside(self.cluster), vcl))

    def assert_purge_reaches(self, publisher: str, host: str, **headers: str) -> None:
        for name, site in ("varnish", self.varnish()), ("nginx", self.nginx()):
            with self.subTest(name):
                site.warm(path := f"/{self.id()}/{name}", host, **headers)
                PAGES[path].version = 2
                self.cluster.purge(publisher, urls=[f"{publisher}.example{path}"])
                self.assertEqual(site.get(path, host, **headers).body, b"2")

    def test_a_purge_reaches_a_host_whose_port_has_leading_zeros(self) -> None:
        self.assert_purge_reaches("p0", "p0.example:000080")

    def test_a_purge_reaches_a_later_forwarded_host(self) -> None:
        self.assert_purge_reaches("p0", "cache.internal", X_Forwarded_Host="proxy.internal, p0.example")

    def test_no_redirect_is_made_of_an_error_that_a_cache_behind_keeps_under_another_url(self) -> None:
        behind = f"""proxy_pass http://127.0.0.1:{self.varnish().port}/kept/; proxy_set_header Host $host;
            proxy_intercept_errors on; error_page 404 https://p0.example/;"""
        places = {"kept": "", "renamed": "", "uncached": "proxy_cache off;"}
        site = self.nginx(
            "".join(f"location /{name}/ {{ {behind} {more} }}" for name, more in places.items())
        )
        PAGES["/kept/missing"].status = 404
        self.assertEqual([site.get(f"/{name}/missing").status for name in places], [302, 502, 502])

    def test_a_cached_post_is_fetched_whole_after_a_soft_purge(self) -> None:
        self.enterContext(mock.patch.object(Origin, "do_POST", answer_post, create=True))
        vcl = """import std; sub vcl_recv { std.cache_req_body(1KB); return (hash); }
            sub vcl_backend_fetch { set bereq.method = "POST"; }"""
        server = "location / { proxy_cache_methods POST; proxy_pass http://origin; }"
        for path, site in ("/post/varnish", self.varnish(vcl)), ("/post/nginx", self.nginx(server)):
            with self.subTest(path):
                request = site.port, "POST", path, {"Host": "p0.example"}, "query"
                eventually("it is a hit", lambda *it: send(*it).is_hit, *request)
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                self.assertEqual(send(*request).status, 200)

    def test_a_purge_of_a_renewed_variant_spares_the_others_however_vary_is_spelled(self) -> None:
        site, page = self.varnish(), PAGES["/variants"]
        for language in "de", "en":
            page.headers = {"Vary": "Accept-Language,Theme", "Cache-Tag": language}
            site.warm("/variants", Accept_Language=language)
        for soft in True, False:
            self.cluster.purge(tags=["en"], soft=soft)
            site.warm("/variants", Accept_Language="en")
        self.assertTrue(site.get("/variants", Accept_Language="de").is_hit)

    def test_a_body_that_breaks_off_during_vcl_deliver_does_not_end_as_if_whole(self) -> None:
        site = self.varnish("import vtc; sub vcl_deliver { vtc.sleep(1s); }")
        end = threading.Event()
        PAGES["/broken"] = Page(
            text="4\r\nhalf\r\n", headers={"Transfer-Encoding": "chunked"}, unfinished_until=end
        )
        threading.Timer(0.3, end.set).start()
        with contextlib.suppress(IncompleteRead, ConnectionError):
            self.assertNotEqual(site.get("/broken").status, 200)

    def test_nor_does_one_that_is_unzipped_for_its_reader_or_whose_range_is_ignored(self) -> None:
        site = self.varnish("import vtc; sub vcl_deliver { vtc.sleep(1s); }")
        zipped = gzip.compress(os.urandom(50_000))
        replies = {
            "/cut/zipped": b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s"
            % (len(zipped), zipped[:-9]),
            "/cut/ranged": b"Transfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n",
        }

        def break_off(origin: Origin) -> None:
            origin.wfile.write(b"HTTP/1.1 200 OK\r\nCache-Control: max-age=60\r\n" + replies[origin.path])
            time.sleep(0.3)

        with mock.patch.object(Origin, "do_GET", break_off):
            for path, headers in ("/cut/zipped", {}), ("/cut/ranged", {"Range": "bytes=0-"}):
                with self.subTest(path), contextlib.suppress(IncompleteRead, ConnectionError):
                    self.assertEqual(site.get(path, **headers).status, 503)

    def test_a_reply_that_replaces_an_arriving_one_gets_its_own_filters(self) -> None:
        site = self.varnish("""sub vcl_deliver {
            if (req.url ~ "synth") { return (synth(404)); }
            if (req.url ~ "restart") { set req.url = "/zipped"; return (restart); }
        }""")
        self.addCleanup((end := threading.Event()).set)
        PAGES["/zipped"].headers = {"Content-Encoding": "gzip"}
        for path in "/synth", "/restart":
            PAGES[path] = Page(
                text="4\r\nhalf\r\n", headers={"Transfer-Encoding": "chunked"}, unfinished_until=end
            )
        self.assertEqual((site.get("/synth").status, site.get("/restart").body), (404, b"1"))


def load_tests(loader: unittest.TestLoader, *_: object) -> unittest.TestSuite:
    return loader.loadTestsFromTestCase(OddRequests)
