"""How nginx fills and revalidates its caches, over each protocol and among purges."""

import itertools
import os
import random
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import ClassVar

import sites
from gateways import gateway
from nginx_case import LONG_AGO, PLAIN, ConfigTest, etag_of_a_new_file, start_cluster
from rig import PAGES, WITHHELD, Page, eventually
from sites import Site

setUpModule = start_cluster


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
        port = self.enterContext(gateway(self.protocol, self.cluster.origin_port))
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
            self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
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
            self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
            for reply in site.get(self.path), site.get(self.path):
                lines = [reply.headers.get_all(name) for name in ("Banner", "Added", "Kept")]
                self.assertEqual((reply.body, lines), (b"1", [[headers["Banner"]], ["yes"], ["first"]]))
        self.assertEqual(self.conditions(), [None, '"1"', '"1"'])

    def test_a_304_with_a_new_vary_ends_the_copy(self) -> None:
        site, self.page.headers["Vary"] = self.cache(), "Accept-Encoding"
        site.warm(self.path)
        self.page.headers["Vary"] = "Accept-Encoding, Cookie"
        self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
        self.assertEqual(site.get(self.path).body, b"1")
        self.page.text = "for members"
        self.assertEqual(site.get(self.path, Cookie="member=1").body, b"for members")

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
                self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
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
        self.cluster.purge(urls=[f"p0.example{self.path}"], soft=True)
        self.page.hold = threading.Event()
        with ThreadPoolExecutor(9) as pool:
            readers = [pool.submit(site.get, self.path) for _ in range(9)]
            eventually("the origin is asked", lambda: len(self.page.requests) > 1)
            time.sleep(0.3)
            self.page.hold.set()
            self.assertEqual({reader.result().body for reader in readers}, {b"1"})
        self.assertEqual(self.conditions(), [None, '"1"'])

    def test_a_reader_who_waited_behind_a_purged_copy_stores_no_reply_for_what_was_left_of_its_life(
        self,
    ) -> None:
        site = self.cache("cache_lock on", "cache_lock_timeout 60s", "cache_lock_age 60s")
        site.warm(self.path)
        self.page.headers["Cache-Control"] = WITHHELD
        self.change(self.path)
        self.page.hold = threading.Event()
        with ThreadPoolExecutor() as pool:
            readers = [pool.submit(site.get, self.path) for _ in range(2)]
            eventually("the origin is asked", lambda: len(self.page.requests) > 1)
            time.sleep(0.3)
            self.page.hold.set()
            self.assertEqual({reader.result().body for reader in readers}, {b"2"})
        self.page.text = "the next reader's own"
        self.assertEqual(site.get(self.path).body.decode(), self.page.text)

    def test_a_304_gives_a_copy_a_new_life(self) -> None:
        site, self.page.headers = self.cache("cache_revalidate on"), {"Cache-Control": "max-age=1"}
        site.warm(self.path)
        self.page.headers = {}
        eventually("it is revalidated", lambda: site.get(self.path) and len(self.page.requests) > 1)
        time.sleep(2.1)
        self.assertEqual((site.get(self.path).is_hit, self.conditions()), (True, [None, '"1"']))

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


class Fetches(ConfigTest):
    def test_an_unconfirmed_copy_is_fetched_whole_whatever_its_etag(self) -> None:
        site, strong, weak = self.nginx(), "/unconfirmed/strong", "/unconfirmed/weak"
        PAGES[weak].headers = etag_of_a_new_file()
        for path in strong, weak:
            site.warm(path, "p2.example")
        with self.cluster.paused():
            eventually(
                "it is unconfirmed", lambda: "unconfirmed" in site.get(weak, "p2.example").cache_status
            )
            self.assertIn("unconfirmed", site.get(strong, "p2.example").cache_status)
        site.warm(strong, "p2.example")
        self.assertEqual({request["If-None-Match"] for request in PAGES[weak].requests}, {None})
        self.assertEqual({request["If-None-Match"] for request in PAGES[strong].requests}, {None})

    def test_a_request_that_the_origin_sheds_leaves_a_doubted_copy_in_place(self) -> None:
        site, page = self.nginx(), PAGES["/shed"]
        site.warm("/shed")
        self.cluster.purge(urls=["p0.example/shed"], soft=True)
        page.headers["Cache-Control"] = WITHHELD
        for status in 408, 429, 503, 200:
            page.status = status
            reply = site.get("/shed")
            self.assertEqual((reply.status, "stored" in reply.cache_status), (status, status == 200))
        self.assertEqual(page.requests[-1]["If-None-Match"], '"1"')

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

    def test_a_file_as_release_0_2_0_wrote_it_is_fetched_again_since_it_may_lack_keys(self) -> None:
        site = self.nginx()
        site.warm("/released")
        [file] = (site.folder / "cache").iterdir()
        # nginx's own header has the body's offset at byte 56. The stamp's padding is zeros.
        head, note = file.read_bytes().split(b"\r\n\r\n", 1)
        old = bytearray(head + b"\r\n\r\n" + note.partition(b"\0")[0] + b".")
        old[56:58] = len(old).to_bytes(2, sys.byteorder)
        file.write_bytes(old + b"1")
        PAGES["/released"].version = 2
        replies = [site.get("/released") for _ in range(2)]
        self.assertEqual([(reply.body, reply.is_hit) for reply in replies], [(b"2", False), (b"2", True)])


class Crowds(ConfigTest):
    def test_readers_who_wait_or_hang_up_among_purges_get_no_old_page_and_leave_nothing_behind(self) -> None:
        place = sites.beside(self.cluster)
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
                self.cluster.purge(tags=["crowded"], soft=random.random() < 0.7)
                done = page.version
            self.assertGreater(min(readers), 0)
        eventually("no file is half written", lambda: not any((site.folder / "tmp").iterdir()))


class Rules(ConfigTest):
    def test_a_rule_about_the_type_or_status_goes_by_the_page_that_a_304_renews(self) -> None:
        for variable, stored in {"upstream_http_content_type": "text/html", "upstream_status": "200"}.items():
            with self.subTest(path := f"/renewed/{variable}"):
                rule = f"map ${variable} $withheld {{ {stored} 0; default 1; }}"
                site = self.nginx(f"proxy_no_cache $withheld; {PLAIN}", rule)
                site.warm(path)
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                self.assertEqual([site.get(path).is_hit for _ in range(2)], [False, True])
                self.assertEqual(
                    [request["If-None-Match"] for request in PAGES[path].requests], [None, '"1"']
                )

    def test_readers_take_no_turns_for_a_page_that_the_module_keeps_out_of_the_cache(self) -> None:
        site = self.nginx(
            f"proxy_cache_lock on; proxy_cache_lock_timeout 1h; proxy_cache_lock_age 1h; {PLAIN}"
        )
        page = PAGES["/turns"] = Page(headers={"Edge-Control": "no-store"})
        site.get("/turns")
        page.hold = hold = threading.Event()
        with ThreadPoolExecutor(3) as pool:
            for _ in range(3):
                pool.submit(site.get, "/turns")
            try:
                eventually("all fetch at once", lambda: len(page.requests) == 4)
            finally:
                hold.set()
