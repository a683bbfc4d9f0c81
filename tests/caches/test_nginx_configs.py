"""nginx under configs that keep a copy, or a part of one, where a purge might not look. Each test has its own."""

import contextlib
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate
from typing import ClassVar
from urllib.parse import urlsplit

import sites
from gateways import GATEWAYS, gateway
from rig import PAGES, PATIENCE_S, WITHHELD, Cluster, Page, eventually, free_port, send
from sites import Site

PLAIN = "location / { proxy_pass http://origin; }"
LONG_AGO = "Mon, 01 Jan 2024 00:00:00 GMT"
SLICED = """location / {
    proxy_pass http://origin;
    slice 4;
    proxy_cache_key $host$uri$slice_range;
    proxy_set_header Range $slice_range;
}"""
needs_slice = unittest.skipUnless(sites.nginx_has("http_slice_module"), "this nginx has no slice module")
cluster: Cluster


def setUpModule() -> None:
    global cluster
    cluster = Cluster(unittest.enterModuleContext(contextlib.ExitStack()), "nginx")
    cluster.publisher("set", "p2", "--staleness-bound-s", "2")


def etag_of_a_new_file() -> dict[str, str]:
    """As nginx makes it of a file's time and length, while the file may yet change within that second."""
    soon = int(time.time()) + PATIENCE_S
    return {"ETag": f'"{soon:x}-1"', "Last-Modified": formatdate(soon, usegmt=True)}


def without_module(config: str) -> str:
    return "\n".join(line for line in config.splitlines() if "larkspur" not in line)


class ConfigTest(unittest.TestCase):
    def nginx(self, server: str = PLAIN, http: str = "") -> Site:
        return self.enterContext(sites.nginx(sites.beside(cluster), server, http))

    def change(self, path: str, **purge: object) -> None:
        """Purges the page's own URL, unless it is told what."""
        PAGES[path].version += 1
        named = purge.keys() - {"soft"}
        cluster.purge("p0", True, **(purge if named else {"urls": [f"p0.example{path}"], **purge}))


class Keys(ConfigTest):
    def test_a_purge_of_the_path_reaches_every_query_that_the_key_ignores(self) -> None:
        keys = {
            "plain": "proxy_cache_key $host$uri;",
            "map": "proxy_cache_key $host$path_alone;",
            "set": "set $language en; proxy_cache_key $host$uri$language;",
            "argument": "proxy_cache_key $host$uri$arg_size;",
        }
        locations = [
            f"location /v2/{name} {{ proxy_pass http://origin; {key} }}" for name, key in keys.items()
        ]
        site = self.nginx("".join(locations), r'map $request_uri $path_alone { "~^([^?]*)" $1; }')
        for name in keys:
            for reader in "", "?v2", "?v3":
                with self.subTest(name, reader=reader):
                    path = f"/v2/{name}{len(reader)}{reader[-1:]}.css"
                    site.warm(f"{path}?v2")
                    self.change(path)
                    self.assertEqual(site.get(path + reader).body, b"2")

    def test_a_purge_of_the_path_spares_queries_that_the_key_keeps(self) -> None:
        settings = {
            "default": "proxy_pass http://origin;",
            "argument": "proxy_pass http://origin; proxy_cache_key $uri$arg_q;",
            "map": "proxy_pass http://origin; proxy_cache_key $uri$query;",
            "set": "proxy_pass http://origin; set $key $request_uri; proxy_cache_key $key;",
            "pass": "proxy_pass http://origin$request_uri;",
        }
        locations = [f"location /kept/{name} {{ {lines} }}" for name, lines in settings.items()]
        site = self.nginx("".join(locations), "map $arg_q $query { default other; '' none; }")
        for name in settings:
            with self.subTest(name):
                site.warm(f"/kept/{name}?q=1")
                self.change(f"/kept/{name}")
                self.assertTrue(site.get(f"/kept/{name}?q=1").is_hit)

    def test_working_out_the_key_again_leaves_the_request_as_it_was(self) -> None:
        site = self.nginx(
            r"""location ~ ^/captured/(\w+) {
                proxy_pass http://origin;
                proxy_cache_key $uri$is_bare;
                proxy_set_header Seen "$1 $args $request_uri $is_bare";
            }""",
            r'map $args $is_bare { "~^(x?)$" yes; default no; }',
        )
        site.get("/captured/a?b=c")
        self.assertEqual(PAGES["/captured/a"].requests[0]["Seen"], "a b=c /captured/a?b=c no")

    def test_a_reader_of_a_purged_spelling_gets_the_new_page_whoever_filled_the_copy(self) -> None:
        site = self.nginx("location / { proxy_pass http://origin; proxy_cache_key $uri; }")
        cluster.publisher("set", "p6", "--host", "shop.test,www.shop.test")
        purges: list[dict[str, object]] = [
            {"urls": ["www.shop.test/folded?b"]},
            {"prefixes": ["www.shop.test/folded"]},
            {"hosts": ["www.shop.test"]},
            {"all": True},
        ]
        for filler in "www.shop.test", "shop.test", "127.0.0.1", "p0.example":
            for purge in purges:
                with self.subTest(filler=filler, purge=purge):
                    cluster.purge("p6", all=True)
                    site.get("/folded?a", filler)
                    PAGES["/folded"].version += 1
                    cluster.purge("p6", True, **purge)
                    self.assertEqual(
                        int(site.get("/folded?b", "www.shop.test").body), PAGES["/folded"].version
                    )

    def test_publishers_that_share_a_key_fetch_once_each_and_purge_by_their_own_tags(self) -> None:
        site = self.nginx("location / { proxy_pass http://origin; proxy_cache_key $uri; }")
        page = PAGES["/shared"] = Page(headers={"Cache-Tag": "shared"})
        for host in ["p0.example", "p1.example"] * 3:
            site.get("/shared", host)
        self.assertEqual(len(page.requests), 2)
        self.change("/shared", tags=["shared"])
        self.assertEqual(site.get("/shared").body, b"2")

    def test_random_queries_do_not_defeat_a_key_that_ignores_them(self) -> None:
        site = self.nginx("location / { proxy_pass http://origin; proxy_cache_key $host$uri; }")
        site.warm("/random")
        cluster.purge(urls=[f"p0.example/random?other={number}" for number in range(200)])
        for number in range(200):
            site.get(f"/random?mine={number}")
        self.assertEqual(len(PAGES["/random"].requests), 1)

    @needs_slice
    def test_every_slice_is_purged(self) -> None:
        site = self.nginx(SLICED)
        for text in "0123456789", "abcdefghij":
            PAGES["/sliced"].text = text
            self.change("/sliced")
            site.warm("/sliced")
            self.assertEqual(site.get("/sliced").body.decode(), text)

    @needs_slice
    def test_a_download_is_of_one_version(self) -> None:
        site = self.nginx(SLICED)
        for name, purged, reader in ("bare", "", ""), ("query", "?v3", "?v3"), ("filler", "?v2", "?v3"):
            with self.subTest(name):
                path = f"/v2/{name}.bin"
                PAGES[path].text = "0123456789"
                site.get(f"{path}?v2", Range="bytes=0-3")
                site.get(f"{path}?v4")
                PAGES[path].text = "abcdefghij"
                self.change(path, urls=[f"p0.example{path}{purged}"])
                self.assertEqual(site.get(path + reader).body, b"abcdefghij")

    @needs_slice
    def test_a_download_that_began_with_an_old_slice_fails_once(self) -> None:
        site = self.nginx(SLICED)
        PAGES["/late.bin"].text = "0123456789"
        site.get("/late.bin?a", Range="bytes=0-3")
        site.get("/late.bin?b")
        PAGES["/late.bin"].text = "abcdefghij"
        self.change("/late.bin", urls=["p0.example/late.bin?b"])
        self.download_fails(site, "/late.bin?c")
        self.assertEqual(site.get("/late.bin?c").body, b"abcdefghij")

    def download_fails(self, site: Site, path: str) -> None:
        with self.assertRaisesRegex(Exception, "IncompleteRead|closed connection"):
            site.get(path)

    @needs_slice
    def test_slices_with_no_sure_validator_are_not_joined_across_a_purge(self) -> None:
        site = self.nginx(SLICED)
        for kind, headers in ("none", {"ETag": WITHHELD}), ("coarse", etag_of_a_new_file()):
            with self.subTest(kind, old="the first slice"):
                page = PAGES[path := f"/{kind}/first"] = Page(text="0123456789", headers=headers)
                site.get(f"{path}?a", Range="bytes=0-3")
                site.get(f"{path}?b")
                page.text = "abcdefghij"
                self.change(path, urls=[f"p0.example{path}?b"])
                self.download_fails(site, f"{path}?c")
                self.assertEqual(site.get(f"{path}?c").body, b"abcdefghij")

            with self.subTest(kind, old="the later slices"):
                page = PAGES[path := f"/{kind}/later"] = Page(text="0123456789", headers=headers)
                site.get(f"{path}?a")
                page.text = "abcdefghij"
                self.change(path, urls=[f"p0.example{path}?b"])
                site.get(f"{path}?b", Range="bytes=0-3")
                self.assertEqual([site.get(f"{path}?c").body for _ in range(2)], [b"abcdefghij"] * 2)
                self.assertEqual(len(page.requests), 6)

    @needs_slice
    def test_a_purge_ends_a_download_unless_a_validator_shows_that_the_file_is_the_same(self) -> None:
        site = self.nginx(SLICED)
        for etag in WITHHELD, '"same"':
            path = f"/midway/{len(etag)}"
            page = PAGES[path] = Page(text="0123456789", headers={"ETag": etag})
            site.get(path, Range="bytes=0-3")
            page.hold = threading.Event()
            with self.subTest(etag), ThreadPoolExecutor() as pool:
                download = pool.submit(site.get, path)
                eventually("the second slice is asked for", lambda it: len(it.requests) == 2, page)
                page.text = "abcdefghij" if etag == WITHHELD else page.text
                self.change(path)
                page.hold.set()
                if etag == WITHHELD:
                    self.assertRaisesRegex(Exception, "IncompleteRead|closed connection", download.result)
                else:
                    self.assertEqual(download.result().body.decode(), page.text)
                self.assertEqual(site.get(path).body.decode(), page.text)

    @needs_slice
    def test_slices_may_differ_in_an_etag_that_the_operator_hides(self) -> None:
        site = self.nginx(f"proxy_hide_header ETag; {SLICED}")
        page = PAGES["/mirrored.bin"] = Page(text="0123456789")
        site.get("/mirrored.bin", Range="bytes=0-3")
        page.headers["ETag"] = '"another mirror"'
        self.assertEqual([site.get("/mirrored.bin").body for _ in range(2)], [b"0123456789"] * 2)
        self.assertEqual(len(page.requests), 3)


class Errors(ConfigTest):
    def test_nginxs_own_error_does_not_outlive_a_purge(self) -> None:
        site = self.nginx(
            "location / { proxy_pass http://origin; proxy_cache_valid any 10m; proxy_read_timeout 1s; }"
        )
        page = PAGES["/slow"] = Page(hold=(hold := threading.Event()))
        self.assertEqual(site.get("/slow").status, 504)
        hold.set()
        page.hold = None
        self.change("/slow")
        self.assertEqual(site.get("/slow").body, b"2")

    def test_a_failed_shield_is_asked_again_and_its_error_hides_no_copy(self) -> None:
        site = self.nginx(
            f"""proxy_cache_valid any 10m;
            proxy_cache_key $host$uri;
            location / {{
                proxy_pass http://127.0.0.1:{free_port()};
                proxy_set_header Larkspur-Demand $larkspur_demand;
                error_page 502 504 = @origin;
            }}
            location @origin {{ proxy_pass http://origin; }}"""
        )
        self.assertEqual(site.get("/failover").body, b"1")
        self.assertEqual(site.get("/failover").cache_status, "larkspur; hit")
        self.change("/failover")
        self.assertEqual(site.get("/failover").body, b"2")

    def test_a_reload_that_brings_the_module_in_distrusts_all_that_nginx_has(self) -> None:
        site = sites.write_nginx(
            sites.beside(cluster), f"proxy_cache_valid any 10m; proxy_read_timeout 1s; {PLAIN}"
        )
        config = site.folder / "nginx.conf"
        guarded = config.read_text()
        config.write_text(without_module(guarded))
        self.enterContext(site.running(*sites.nginx_command(site)))
        page = PAGES["/before/error"] = Page(hold=(hold := threading.Event()))
        self.assertEqual((site.get("/before/error").status, site.get("/before/page").body), (504, b"1"))
        hold.set()
        page.hold, PAGES["/before/page"].version = None, 2
        self.assertEqual(site.get("/before/error").status, 504)
        sites.reload_nginx(site, guarded)
        self.assertEqual([site.get(f"/before/{name}").body for name in ("error", "page")], [b"1", b"2"])

    def test_a_store_that_no_purge_can_reach_is_refused(self) -> None:
        for protocol in "proxy", *GATEWAYS:
            site = sites.write_nginx(sites.beside(cluster), f"location / {{ {protocol}_store on; }}")
            test = subprocess.run(
                [*sites.nginx_command(site), "-t"], capture_output=True, text=True, check=False
            )
            self.assertNotEqual(test.returncode, 0)
            self.assertIn(f"no purge can reach what {protocol}_store keeps", test.stderr)


class Redirects(ConfigTest):
    def test_a_tag_on_the_reply_that_redirects_purges_what_it_leads_to(self) -> None:
        site = self.nginx(
            """proxy_cache_key $uri;
            location /app/cached { proxy_pass http://origin; }
            location /app/uncached { proxy_pass http://origin; proxy_cache off; }
            location /app/intercepted {
                proxy_pass http://origin; proxy_intercept_errors on; error_page 404 = /files/intercepted;
            }
            location /files/ { internal; proxy_pass http://origin; }"""
        )
        for name in "cached", "uncached", "intercepted":
            with self.subTest(name):
                for app in "filler", "reader":
                    headers = {"X-Accel-Redirect": f"/files/{name}", "Cache-Tag": f"{name}-{app}"}
                    status = 404 if name == "intercepted" else 200
                    PAGES[f"/app/{name}/{app}"] = Page(status=status, headers=headers)
                site.get(f"/app/{name}/filler")
                for version, app in enumerate(["reader", "filler"], 2):
                    site.get(f"/app/{name}/{app}")
                    self.assertEqual(len(PAGES[f"/files/{name}"].requests), version - 1)
                    self.change(f"/files/{name}", tags=[f"{name}-{app}"])
                    self.assertEqual(int(site.get(f"/app/{name}/{app}").body), version)

    def test_each_url_on_a_requests_way_purges_it(self) -> None:
        site = self.nginx(
            """proxy_cache_key $uri;
            location /first/ { rewrite ^/first/(.*) /second/$1 last; }
            location /second/ { try_files /none /third/page; }
            location /third/ { error_page 404 = /last; return 404; }
            location /last { proxy_pass http://origin; }"""
        )
        for purged in "/first/b", "/second/b", "/third/page", "/last":
            with self.subTest(purged):
                self.change("/last")
                site.get("/first/a")
                self.change("/last", urls=[f"p0.example{purged}"])
                self.assertEqual(int(site.get("/first/b").body), PAGES["/last"].version)


class Subrequests(ConfigTest):
    def test_a_page_that_is_made_by_a_subrequest_is_purged_by_its_own_url(self) -> None:
        site = self.nginx(
            """location / { ssi on; default_type text/html; return 200 '<!--# include virtual="/render" -->'; }
            location /render { proxy_pass http://origin$request_uri; }"""
        )
        self.assertEqual([site.get("/rendered").body for _ in range(2)], [b"1", b"1"])
        self.assertEqual(len(PAGES["/rendered"].requests), 1)
        self.change("/rendered")
        self.assertEqual(site.get("/rendered").body, b"2")

    def test_a_pages_validators_do_not_hide_a_purged_fragment(self) -> None:
        ways = {"ssi": "ssi on;", "dated": "ssi on; ssi_last_modified on;", "added": "add_after_body /part;"}
        locations = [
            f"location /whole/{name} {{ proxy_pass http://origin; {way} }}" for name, way in ways.items()
        ]
        site = self.nginx("".join(locations) + PLAIN)
        for name in ways:
            text = "<p>" if name == "added" else '<p><!--# include virtual="/part" -->'
            PAGES[f"/whole/{name}"] = Page(text=text, headers={"Last-Modified": LONG_AGO})
            for condition in {"If_None_Match": '"1"'}, {"If_Modified_Since": LONG_AGO}:
                with self.subTest(name, condition=condition):
                    site.warm(f"/whole/{name}")
                    self.change("/part")
                    reply = site.get(f"/whole/{name}", **condition)
                    self.assertEqual((reply.status, reply.body), (200, b"<p>%d" % PAGES["/part"].version))
                    self.assertEqual((reply.headers["ETag"], reply.headers["Last-Modified"]), (None, None))

    def test_a_file_that_is_not_assembled_keeps_its_validators(self) -> None:
        site = self.nginx(f"ssi on; {PLAIN}")
        PAGES["/image"].headers = {"Content-Type": "image/png"}
        site.warm("/image")
        self.assertEqual(site.get("/image", If_None_Match='"1"').status, 304)

    def test_a_cached_permission_is_purged(self) -> None:
        site = self.nginx(
            """location / { auth_request /permission; proxy_pass http://origin; }
            location /permission { proxy_pass http://origin; }"""
        )
        PAGES["/permission"].headers["Cache-Tag"] = "permissions"
        site.warm("/private")
        PAGES["/permission"].status = 403
        self.assertEqual(site.get("/private").status, 200)
        cluster.purge(tags=["permissions"])
        self.assertEqual(site.get("/private").status, 403)

    def test_a_date_from_before_a_rollback_gets_the_page(self) -> None:
        site = self.nginx(f"if_modified_since before; {PLAIN}")
        later = "Tue, 02 Jan 2024 00:00:00 GMT"
        PAGES["/rolled"].headers["Last-Modified"] = later
        site.warm("/rolled")
        PAGES["/rolled"].headers["Last-Modified"] = LONG_AGO
        self.change("/rolled")
        self.assertEqual(site.get("/rolled", If_Modified_Since=later).body, b"2")
        self.assertEqual(site.get("/rolled", If_Modified_Since=LONG_AGO).status, 304)


class Proxy(ConfigTest):
    """What holds for each of nginx's four caches."""

    protocol: ClassVar[str] = "proxy"

    def setUp(self) -> None:
        self.path = f"/{self.id()}"
        self.page = PAGES[self.path]

    def cache(self, *settings: str) -> Site:
        """Each setting lacks the protocol's name."""
        lines = "".join(f"{self.protocol}_{setting};" for setting in settings)
        if self.protocol == "proxy":
            return self.nginx(lines + PLAIN)
        port = self.enterContext(gateway(self.protocol, cluster.origin_port))
        location = """location / {
            KIND_pass 127.0.0.1:PORT; KIND_cache own; KIND_cache_key $host$request_uri;
            KIND_param REQUEST_URI $request_uri;
        }"""
        location = location.replace("KIND", self.protocol).replace("PORT", str(port))
        return self.nginx(lines + location, f"{self.protocol}_cache_path own keys_zone=own:1m;")

    def conditions(self) -> list[str | None]:
        return [request["If-None-Match"] for request in self.page.requests]

    def test_each_kind_of_purge_holds(self) -> None:
        site, self.page.headers["Cache-Tag"] = self.cache(), "kinds"
        url = f"p0.example{self.path}"
        purges: list[dict[str, object]] = [{"urls": [url]}, {"prefixes": [url]}, {"tags": ["kinds"]}]
        purges += [{"hosts": ["p0.example"]}, {"all": True}, {"soft": True}]
        for purge in purges:
            site.warm(self.path)
            self.change(self.path, **purge)
            self.assertEqual(int(site.get(self.path).body), self.page.version, purge)

    def test_a_soft_purge_keeps_a_body_that_has_not_changed(self) -> None:
        site, self.page.headers["Last-Modified"] = self.cache(), LONG_AGO
        site.warm(self.path)
        for _ in range(3):
            cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
            replies = [site.get(self.path) for _ in range(2)]
            self.assertEqual([(reply.body, reply.is_hit) for reply in replies], [(b"1", False), (b"1", True)])
        self.assertEqual(self.conditions(), [None, '"1"', '"1"', '"1"'])
        self.assertIsNone(self.page.requests[-1]["If-Modified-Since"])

    def test_a_304_brings_the_headers_up_to_date(self) -> None:
        site = self.cache()
        self.page.headers = {"Banner": "old", "Kept": "first"}
        site.warm(self.path)
        for headers in {"Banner": "new", "Added": "yes"}, {"Banner": "old"}:
            self.page.headers = headers
            cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
            for reply in site.get(self.path), site.get(self.path):
                lines = [reply.headers.get_all(name) for name in ("Banner", "Added", "Kept")]
                self.assertEqual((reply.body, lines), (b"1", [[headers["Banner"]], ["yes"], ["first"]]))
        self.assertEqual(self.conditions(), [None, '"1"', '"1"'])

    def test_a_tag_that_a_304_adds_purges(self) -> None:
        site = self.cache("cache_revalidate on")
        for count in 1, 300:
            with self.subTest(count):
                self.page.headers = {"Cache-Control": "max-age=1", "Cache-Tag": "a"}
                self.change(self.path)
                site.warm(self.path)
                self.page.headers = {"Cache-Tag": ",".join(f"b{number}" for number in range(count))}
                eventually("it has expired", lambda: not site.get(self.path).is_hit)
                self.assertIsNotNone(self.conditions()[-1])
                self.assertEqual(site.get(self.path).is_hit, count == 1, "it stays if its new tags fit")
                self.change(self.path, tags=["b0"])
                self.assertEqual(int(site.get(self.path).body), self.page.version)

    def test_a_304_that_is_one_readers_own_is_not_stored(self) -> None:
        site = self.cache("no_cache $http_private")
        ways = [({"Set-Cookie": "own"}, {}), ({"Cache-Control": "private"}, {}), ({}, {"Private": "1"})]
        for reply_headers, request_headers in ways:
            with self.subTest(reply_headers or request_headers):
                site.warm(self.path)
                cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
                self.page.headers = {"Account": "own"} | reply_headers
                self.assertEqual(site.get(self.path, **request_headers).headers["Account"], "own")
                self.page.headers = {}
                later = site.get(self.path)
                self.assertEqual((later.headers["Account"], later.is_hit), (None, False))

    def test_an_etag_that_could_miss_a_change_is_not_trusted(self) -> None:
        site, self.page.headers = self.cache(), etag_of_a_new_file()
        site.warm(self.path)
        self.change(self.path, soft=True)
        self.assertEqual(site.get(self.path).body, b"2")

    def test_readers_share_one_revalidation(self) -> None:
        site = self.cache("cache_lock on", "cache_lock_timeout 60s", "cache_lock_age 60s")
        site.warm(self.path)
        cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
        self.page.hold = threading.Event()
        with ThreadPoolExecutor(9) as pool:
            readers = [pool.submit(site.get, self.path) for _ in range(9)]
            eventually("the origin is asked", lambda: len(self.page.requests) > 1)
            time.sleep(0.3)
            self.page.hold.set()
            self.assertEqual({reader.result().body for reader in readers}, {b"1"})
        self.assertEqual(self.conditions(), [None, '"1"'])

    def test_an_overtaken_fetch_leaves_a_newer_copy_in_place(self) -> None:
        site, hold = self.cache(), threading.Event()
        self.page.hold = hold
        with ThreadPoolExecutor() as pool:
            slow = pool.submit(site.get, self.path)
            eventually("the origin is asked", self.page.requests.__len__)
            self.page.hold = None
            self.change(self.path)
            site.warm(self.path)
            hold.set()
            self.assertEqual(slow.result().body, b"1")
        eventually("its file has gone", lambda: not any((site.folder / "tmp").iterdir()))
        reply = site.get(self.path)
        self.assertEqual((reply.body, reply.is_hit), (b"2", True))

    def test_a_copy_with_a_long_head_outlasts_a_restart(self) -> None:
        self.page.headers["Surrogate-Key"] = " ".join(f"t{number}" for number in range(500))
        site = self.cache()
        site.warm(self.path)
        os.kill(site.pid, signal.SIGTERM)
        os.waitid(os.P_PID, site.pid, os.WEXITED | os.WNOWAIT)
        with site.running(*sites.nginx_command(site)):
            self.assertEqual([site.get(self.path).is_hit for _ in range(2)], [True, True])


class Fastcgi(Proxy):
    protocol = "fastcgi"


class Uwsgi(Proxy):
    protocol = "uwsgi"


class Scgi(Proxy):
    protocol = "scgi"


@unittest.skipUnless(sites.nginx_version() >= (1, 29, 4), "this nginx speaks no HTTP/2 to an origin")
class Http2(Proxy):
    def cache(self, *settings: str) -> Site:
        port, lines = free_port(), "".join(f"proxy_{setting};" for setting in settings)
        origin = f"""server {{
            listen 127.0.0.1:{port}; http2 on;
            location / {{ proxy_pass http://origin; proxy_cache off; proxy_buffering off; add_header Via h2; }}
        }}"""
        location = f"location / {{ proxy_pass http://127.0.0.1:{port}; proxy_http_version 2; }}"
        return self.nginx(lines + location, origin)


class Fetches(ConfigTest):
    def test_an_unconfirmed_copy_is_revalidated_unless_its_etag_could_miss_a_change(self) -> None:
        site, strong, weak = self.nginx(), "/unconfirmed/strong", "/unconfirmed/weak"
        PAGES[weak].headers = etag_of_a_new_file()
        for path in strong, weak:
            site.warm(path, "p2.example")
        cluster.fault("pause", 3)
        eventually("it is unconfirmed", lambda: "unconfirmed" in site.get(weak, "p2.example").cache_status)
        site.get(strong, "p2.example")
        site.warm(strong, "p2.example")
        self.assertEqual({request["If-None-Match"] for request in PAGES[weak].requests}, {None})
        self.assertEqual([request["If-None-Match"] for request in PAGES[strong].requests].count(None), 1)

    def test_a_304_to_the_readers_own_etag_renews_nothing(self) -> None:
        site = self.nginx(f"proxy_set_header If-None-Match $http_if_none_match; {PLAIN}")
        site.warm("/own-etag")
        self.change("/own-etag", soft=True)
        self.assertEqual(site.get("/own-etag", If_None_Match='"2"').status, 304)
        self.assertEqual(site.get("/own-etag").body, b"2")

    def test_a_fetch_that_is_overtaken_in_its_body_leaves_a_newer_copy_in_place(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as slow_origin, ThreadPoolExecutor() as pool:
            site = self.nginx(
                f"""proxy_cache_key $uri;
                location / {{
                    proxy_pass http://origin;
                    if ($http_slow) {{ proxy_pass http://127.0.0.1:{slow_origin.getsockname()[1]}; }}
                }}"""
            )
            slow = pool.submit(site.get, "/slow-body", Slow="1")
            with slow_origin.accept()[0] as connection:
                connection.recv(4096)
                connection.sendall(
                    b"HTTP/1.1 200 OK\r\nCache-Control: max-age=99\r\nContent-Length: 1\r\n\r\n"
                )
                self.change("/slow-body")
                site.warm("/slow-body")
                connection.sendall(b"1")
                self.assertEqual(slow.result().body, b"1")
                self.assertEqual(connection.recv(1), b"", "nginx has ended the fetch")
        reply = site.get("/slow-body")
        self.assertEqual((reply.body, reply.is_hit), (b"2", True))

    def test_readers_do_not_queue_for_a_purged_page_that_is_no_longer_stored(self) -> None:
        site = self.nginx(f"proxy_cache_lock on; {PLAIN}")
        site.warm("/now-private")
        PAGES["/now-private"].headers["Cache-Control"] = "private"
        self.change("/now-private")
        self.assertEqual(site.get("/now-private").body, b"2")
        eventually("the old file has gone", lambda: not any((site.folder / "cache").iterdir()))

    def test_a_note_that_is_torn_reads_as_purged(self) -> None:
        site = self.nginx()
        site.warm("/torn")
        [file] = (site.folder / "cache").iterdir()
        whole = file.read_bytes()
        # Into the stamp's times, which no other check covers.
        place = whole.index(b"\r\n\r\n") + 4 + 3 * 16 + 15
        file.write_bytes(whole[:place] + (b"1" if whole[place] == ord("0") else b"0") + whole[place + 1 :])
        self.assertFalse(site.get("/torn").is_hit)
        self.assertTrue(site.get("/torn").is_hit)

    def test_a_file_as_release_0_2_0_wrote_it_is_a_hit_until_it_is_purged(self) -> None:
        site = self.nginx()
        site.warm("/released")
        [file] = (site.folder / "cache").iterdir()
        # nginx's own header has the body's offset at byte 56. The stamp's padding is zeros.
        head, note = file.read_bytes().split(b"\r\n\r\n", 1)
        old = bytearray(head + b"\r\n\r\n" + note.partition(b"\0")[0] + b".")
        old[56:58] = len(old).to_bytes(2, sys.byteorder)
        file.write_bytes(old + b"1")
        reply = site.get("/released")
        self.assertEqual((reply.body, reply.is_hit), (b"1", True))
        self.change("/released", soft=True)
        self.assertEqual(site.get("/released").body, b"2")


class Crowds(ConfigTest):
    def test_readers_who_wait_or_hang_up_among_purges_get_no_old_page_and_leave_nothing_behind(self) -> None:
        place = sites.beside(cluster)
        place.workers = 3
        settings = """proxy_cache_key $uri; proxy_cache_lock on; proxy_cache_revalidate on; ssi on;
            proxy_cache_use_stale updating; proxy_cache_background_update on; open_file_cache max=9; aio threads;"""
        site = self.enterContext(sites.nginx(place, settings + PLAIN))
        page = PAGES["/crowded"] = Page(headers={"Cache-Control": "max-age=1", "Cache-Tag": "crowded"})
        PAGES["/crowded/whole"].text = '<!--# include virtual="/crowded" -->'
        done, ends = 1, time.monotonic() + 5

        def read(_: int) -> int:
            for count in itertools.count():
                path, least = random.choice(["/crowded", "/crowded/whole"]) + f"?{count}", done
                with socket.create_connection(("127.0.0.1", site.port)) as impatient:
                    impatient.sendall(f"GET {path} HTTP/1.1\r\nHost: p0.example\r\n\r\n".encode())
                self.assertGreaterEqual(int(site.get(path).body), least)
                if time.monotonic() > ends:
                    break
            return count

        with ThreadPoolExecutor(8) as pool:
            readers = pool.map(read, range(8))
            while time.monotonic() < ends:
                page.version += random.randrange(2)
                cluster.purge(tags=["crowded"], soft=random.random() < 0.7)
                done = page.version
            self.assertGreater(min(readers), 0)
        eventually("no file is half written", lambda: not any((site.folder / "tmp").iterdir()))


class Presence(unittest.TestCase):
    def test_a_server_is_guarded_only_while_its_nginx_has_the_module(self) -> None:
        own = Cluster(self.enterContext(contextlib.ExitStack()), "nginx")
        admin_port = urlsplit(own.edge["admin"]).port or 0

        def is_guarded() -> bool:
            return not json.loads(send(admin_port, "GET", "/status", {}).body)["details"]["cache_fault"]

        eventually("the cluster's own nginx is seen", is_guarded)
        where = {"where": own.edge["city"], "role": "edge", "count": 1}
        own.apply({"fault": "kill", "for_ms": 600_000, **where}, strike="cache")
        site = sites.write_nginx(sites.beside(own), PLAIN)
        guarded = (site.folder / "nginx.conf").read_text()
        self.enterContext(site.running(*sites.nginx_command(site)))
        for config in without_module(guarded), guarded, without_module(guarded):
            sites.reload_nginx(site, config)
            self.assertEqual(site.get("/presence").status, 200)
            eventually("the agent knows", lambda wanted: is_guarded() == wanted, config == guarded)


class Purges(ConfigTest):
    """The lines from docs/nginx.md, among others that would lead a PURGE to the origin."""

    def passing(self, *ports: int) -> Site:
        servers = "".join(f"server 127.0.0.1:{port};" for port in ports)
        return self.nginx(
            """rewrite ^/old/(.*) /new/$1 last;
            recursive_error_pages on;
            proxy_intercept_errors on;
            error_page 401 403 502 503 504 = @origin;
            location / { proxy_pass http://origin; }
            location @origin { proxy_pass http://origin; }
            larkspur_purge_location @intakes;
            location @intakes {
                proxy_pass http://intakes;
                proxy_next_upstream error timeout http_503;
                proxy_connect_timeout 1s;
                proxy_intercept_errors off;
                proxy_set_header Host $host;
                proxy_set_header Larkspur-Sender $larkspur_sender;
            }""",
            f"upstream intakes {{ {servers} }}",
        )

    def purge(self, site: Site, method: str, path: str, token: str) -> int:
        return send(site.port, method, path, {"Host": "p0.example", "Fastly-Key": token}).status

    def test_a_purge_goes_on_to_the_next_intake(self) -> None:
        refusing = self.nginx("return 503;")
        site = self.passing(free_port(), refusing.port, cluster.intake_port)
        site.warm("/old/page")
        PAGES["/new/page"].version = 2
        self.assertEqual(self.purge(site, "PURGE", "/old/page", cluster.tokens["p0"]), 200)
        eventually("it has landed", lambda: site.get("/old/page").body == b"2")

    def test_no_purge_reaches_the_origin(self) -> None:
        # The origin would answer 501.
        for port, status in (cluster.intake_port, 401), (free_port(), 502):
            site = self.passing(port)
            for method in "PURGE", "BAN", "URIBAN", "PURGEKEYS", "PURGETAGS":
                with self.subTest(method, status=status):
                    self.assertEqual(self.purge(site, method, "/old/page", "wrong"), status)
