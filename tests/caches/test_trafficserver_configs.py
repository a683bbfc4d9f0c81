"""Each way in which Traffic Server can serve a copy by itself, its other plugins, and its shields."""

import contextlib
import gzip
import http.client
import socket
import ssl
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import ClassVar

import sites
import traffic_server
from contract import LONG_AGO
from known_issue import known_issue
from rig import (
    PAGES,
    PATIENCE_S,
    WITHHELD,
    Cluster,
    Origin,
    OriginServer,
    Page,
    eventually,
    free_port,
    port_of,
    send,
)
from shielded import serving
from sites import Site
from traffic_server import FOLLOWING, PLUGIN, Config

PLAIN = "map / ORIGIN/"
SHIELDED = f"{PLAIN} @plugin={PLUGIN} @pparam=SHIELD"
COMPRESSING = {"compress.config": "cache true\ncompressible-content-type text/*\nminimum-content-length 0"}
LUA_HITS = """function do_remap()
    ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function()
        ts.http.config_int_set(TS_LUA_CONFIG_HTTP_CACHE_MAX_STALE_AGE, 9999)
        if ts.http.get_cache_lookup_status() == TS_LUA_CACHE_LOOKUP_HIT_STALE then
            ts.http.set_cache_lookup_status(TS_LUA_CACHE_LOOKUP_HIT_FRESH)
        end
    end)
end"""
LUA_MISSES = """function do_remap()
    ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function()
        if ts.client_request.header.Refresh then
            ts.http.set_cache_lookup_status(TS_LUA_CACHE_LOOKUP_MISS)
        end
    end)
end"""
LUA_ORIGIN = r"""function do_remap()
    ts.http.server_intercept(function()
        local part = ts.fetch("http://p0.example/part").body
        ts.say("HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nContent-Length: 3\r\n\r\n<" .. part .. ">")
    end)
end"""
LUA_JOINING = """function do_remap()
    ts.hook(TS_LUA_HOOK_POST_REMAP, function() ts.ctx.part = ts.fetch("http://p0.example/joined").body end)
    ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data:gsub("@", ts.ctx.part), is_last end)
end"""
LUA_EDITING = """function do_remap()
    ts.hook(TS_LUA_HOOK_SEND_REQUEST_HDR, function() ts.server_request.header["Accept-Encoding"] = nil end)
    ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data:gsub("@", "edited"), is_last end)
end"""
JOINED = f"map http://p0.example/whole ORIGIN/whole @plugin=tslua.so @pparam=join.lua\n{PLAIN}"
KEYED = f"{PLAIN} @plugin=cachekey.so @pparam=--exclude-params=utm"
SLICED = "@plugin=slice.so @plugin=cache_range_requests.so"
RENAMING: dict[str, int | str] = {"url_remap.pristine_host_hdr": 0}


def rewriting(rule: str, *lines: str) -> Config:
    """The lines are header_rewrite's, for the origin's reply."""
    rules = "\n".join(["cond %{READ_RESPONSE_HDR_HOOK}", *lines])
    return Config(f"{rule} @plugin=header_rewrite.so @pparam=rules", files={"rules": rules})


def setUpModule() -> None:
    stack = unittest.enterModuleContext(contextlib.ExitStack())
    Case.cluster = Cluster(stack, "trafficserver", "--servers 6 --intakes london,frankfurt,paris --shield oc")


class Case(unittest.TestCase):
    cluster: ClassVar[Cluster]

    def write(self, config: Config) -> Site:
        site = sites.beside(self.cluster).new_site()
        shield = next(edge["http"] for edge in self.cluster.edges if not edge.get("cache"))
        remap = config.remap.replace("ORIGIN", f"http://127.0.0.1:{self.cluster.origin_port}")
        replace(config, remap=remap.replace("SHIELD", shield)).write(
            site.folder, self.cluster.gate, site.port
        )
        return site

    def start(self, config: Config, program: str = "traffic_server") -> Site:
        site = self.write(config)
        return self.enterContext(site.running(*traffic_server.command(site.folder, program)))

    def page(self, name: object = "", **headers: str) -> tuple[str, Page]:
        path = f"/{self.id()}/{name}".replace(" ", "-")
        PAGES[path].headers = {name.replace("_", "-"): value for name, value in headers.items()}
        return path, PAGES[path]

    def change(self, path: str, soft: bool = False) -> None:
        PAGES[path].version += 1
        self.cluster.purge(urls=[f"p0.example{path}"], soft=soft)


class Fallbacks(Case):
    def test_no_setting_makes_a_purged_copy_fresh(self) -> None:
        never = "@plugin=conf_remap.so @pparam=proxy.config.http.cache.when_to_revalidate=3"
        for name, config in {
            "never revalidate": Config(f"{PLAIN} {never}"),
            "no validators of its own": Config(PLAIN, {"http.cache.when_to_revalidate": 4}),
            "cache.config": Config(PLAIN, files={"cache.config": "dest_domain=. ttl-in-cache=1d"}),
            "Lua": Config(f"{PLAIN} @plugin=tslua.so @pparam=hits.lua", files={"hits.lua": LUA_HITS}),
        }.items():
            site, (path, page) = self.start(config), self.page(name)
            for soft in False, True:
                for headers in (
                    {},
                    {"Cache_Control": "max-stale"},
                    {"Range": "bytes=0-9"},
                    {"Authorization": "a"},
                ):
                    with self.subTest(name, soft=soft, **headers):
                        site.warm(path)
                        self.change(path, soft)
                        self.assertEqual(int(site.get(path, "p0.example", **headers).body), page.version)

    def test_an_origin_that_is_gone_brings_back_an_expired_copy_but_no_purged_one(self) -> None:
        with serving(OriginServer(("127.0.0.1", free_port()), Origin)) as origin:
            site = self.start(Config(f"map / http://127.0.0.1:{origin.server_port}/"))
            expired, hard, soft = (self.page(number, Cache_Control="max-age=2")[0] for number in range(3))
            for path in hard, soft, expired:
                site.warm(path)
        self.change(hard)
        self.change(soft, soft=True)
        eventually("it has expired", lambda: site.get(expired).headers["Warning"])
        # After a failure it marks the origin as down, and falls back without asking.
        for _ in range(3):
            self.assertEqual([site.get(path).status for path in (expired, hard, soft)], [200, 502, 502])

    def await_fallback(self, site: Site, publisher: str) -> tuple[str, Page]:
        host = f"{publisher}.example"
        path, page = self.page(Cache_Control="max-age=3600, stale-if-error=3600")

        def falls_back() -> bool:
            page.status = 200
            site.warm(path, host)
            page.status = 429
            self.cluster.purge(publisher, False, urls=[host + path], soft=True)
            eventually("the purge applies", lambda: not site.get(path, host).is_hit)
            return site.get(path, host).status == 200

        eventually("the setting is in force", falls_back)
        return path, page

    def test_a_publishers_choice_of_an_old_page_holds_for_a_crowd_while_the_origin_is_gone(self) -> None:
        self.cluster.publisher("set", "p3", "--serve-stale-s", "3600")
        self.addCleanup(self.cluster.publisher, "set", "p3", "--serve-stale-s", "0")
        with serving(OriginServer(("127.0.0.1", free_port()), Origin)) as origin:
            site = self.start(
                Config(f"map / http://127.0.0.1:{origin.server_port}/", {"exec_thread.limit": 4})
            )
            path, _ = self.await_fallback(site, "p3")
        # Readers share a failure for a second.
        ends = time.monotonic() + 3
        with ThreadPoolExecutor(16) as pool:
            while time.monotonic() < ends:
                for reply in pool.map(site.get, [path] * 16, ["p3.example"] * 16):
                    self.assertEqual((reply.body, reply.cache_status[-14:]), (b"1", "stale-if-error"))

    @known_issue("had no copy to fall back on")
    def test_a_publishers_choice_holds_for_a_reader_who_gives_up_waiting_for_another(self) -> None:
        self.cluster.publisher("set", "p4", "--serve-stale-s", "3600")
        self.addCleanup(self.cluster.publisher, "set", "p4", "--serve-stale-s", "0")
        site = self.start(Config(PLAIN, {"cache.read_while_writer.max_retries": 1}))
        # The first reader may itself give up on an earlier one, and so hide no copy from the second.
        for _ in range(20):
            path, page = self.await_fallback(site, "p4")
            status = self.read_behind_another(site, path, page)
            self.assertEqual(status, 200, "the second reader had no copy to fall back on")

    def read_behind_another(self, site: Site, path: str, page: Page) -> int:
        page.hold, asked = (release := threading.Event()), len(page.requests)
        with ThreadPoolExecutor() as pool:
            pool.submit(
                eventually, "one is held", lambda: site.get(path, "p4.example") and page.requests[asked:]
            )
            eventually("the origin is asked", lambda: page.requests[asked:])
            page.hold = None
            status = site.get(path, "p4.example").status
            release.set()
        return status

    def test_a_reader_who_finds_another_revalidating_gets_no_purged_copy(self) -> None:
        for action in range(6):
            # With no waiting, a reader cannot join the first, and both want the write lock.
            records = {"http.cache.open_write_fail_action": action, "exec_thread.limit": 4}
            site, (path, page) = self.start(Config(PLAIN, records)), self.page(action)
            with self.subTest(action), ThreadPoolExecutor(16) as pool:
                for soft in False, True:
                    site.warm(path)
                    self.change(path, soft)
                    replies = pool.map(site.get, [path] * 16)
                    self.assertEqual({(it.status, it.body) for it in replies}, {(200, b"%d" % page.version)})

    def test_a_setting_that_is_reloaded_later_is_overridden_too(self) -> None:
        name = "proxy.config.http.negative_revalidating_enabled"
        site = self.start(Config(PLAIN, {name.removeprefix("proxy.config."): 0}), "traffic_manager")
        control = [*traffic_server.command(site.folder, "traffic_ctl"), "config", "set", name, "1"]
        site.warm(self.page("ready")[0])
        subprocess.check_output(control)

        def falls_back() -> bool:
            page.status = 200
            site.warm(path)
            page.status = 503
            asked = len(page.requests)
            eventually("it has expired", lambda: site.get(path) and len(page.requests) > asked)
            return site.get(path).status == 200

        path, page = self.page(Cache_Control="max-age=1")
        eventually("the setting is in force", falls_back)
        self.change(path, soft=True)
        self.assertEqual(site.get(path).status, 503)

    def test_a_reader_who_would_join_a_body_that_is_still_coming_obeys_a_purge(self) -> None:
        site, (path, page), end = self.start(Config(PLAIN)), self.page(), threading.Event()
        self.addCleanup(end.set)

        def begin() -> tuple[str, bytes]:
            connection = http.client.HTTPConnection("127.0.0.1", site.port, PATIENCE_S)
            self.addCleanup(connection.close)
            connection.request("GET", path, headers={"Host": "p0.example"})
            reply = self.enterContext(connection.getresponse())
            return reply.headers["Cache-Status"], reply.read(1_000_000)[-1:]

        page.text, page.unfinished_until = "a" * 3_000_000, end
        begin()
        self.assertEqual(begin(), ("larkspur; hit", b"a"))
        page.text, page.unfinished_until = "b", None
        self.change(path)
        self.assertEqual(begin()[1], b"b")


class Validators(Case):
    def test_a_readers_validator_renews_no_copy(self) -> None:
        site = self.start(Config(PLAIN))
        for name, value in ("Authorization", "any"), ("Range", "bytes=0-0"):
            with self.subTest(name):
                path, page = self.page(name, ETag=WITHHELD, Cache_Control="public, max-age=3600")
                site.warm(path)
                del page.headers["ETag"]
                self.change(path, soft=True)
                send(site.port, "GET", path, {"Host": "p0.example", "If-None-Match": '"2"', name: value})
                self.assertEqual(site.get(path).body, b"2")

    def test_a_304_that_nobody_asked_for_brings_back_no_copy(self) -> None:
        site, (path, page) = self.start(Config(PLAIN)), self.page()
        site.warm(path)
        self.change(path)
        page.status, page.headers = 304, {"Cache-Control": "no-store"}
        self.assertEqual(site.get(path).status, 502)

    def test_a_reader_with_a_later_date_gets_a_page_that_was_rolled_back(self) -> None:
        site, (path, _) = self.start(Config(PLAIN)), self.page(Last_Modified=LONG_AGO)
        later = LONG_AGO.replace("Mon, 01", "Tue, 02")
        self.assertEqual(
            [site.get(path, If_Modified_Since=it).status for it in (later, later, LONG_AGO)], [200, 200, 304]
        )

    def test_a_304_keeps_the_copys_vary(self) -> None:
        site, (path, page) = self.start(Config(PLAIN)), self.page(Vary="X-Team")
        site.warm(path, X_Team="red")
        page.headers["Vary"] = "X-Other"
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        site.warm(path, X_Team="red")
        self.assertFalse(site.get(path, X_Team="blue").is_hit)


class OtherPlugins(Case):
    def test_tags_count_whether_a_rule_removes_or_adds_them(self) -> None:
        site = self.start(rewriting(PLAIN, "rm-header Cache-Tag", "set-header Surrogate-Key added"))
        path, page = self.page(Cache_Tag="removed")
        for tag in "removed", "added":
            site.warm(path)
            page.version += 1
            self.cluster.purge(tags=[tag])
            self.assertEqual(int(site.get(path).body), page.version)

    def test_hosts_that_share_an_origins_key_are_each_purged(self) -> None:
        site, (path, page) = self.start(Config(PLAIN, {"url_remap.pristine_host_hdr": 0})), self.page()
        for publisher in "p0", "p1":
            site.warm(path, "p0.example")
            site.warm(path, "p1.example")
            page.version += 1
            self.cluster.purge(publisher, urls=[f"{publisher}.example{path}"])
            self.assertEqual(int(site.get(path, f"{publisher}.example").body), page.version)

    def test_a_parent_that_is_asked_for_the_origins_host_is_purged_by_the_readers(self) -> None:
        parent = self.start(Config("map http://app.internal/ ORIGIN/"))
        records = {"http.no_dns_just_forward_to_parent": 1, "http.parent_proxy.self_detect": 0}
        files = {"parent.config": f'dest_domain=. parent="127.0.0.1:{parent.port}" go_direct=false'}
        site = self.start(Config("map http://p0.example/ http://app.internal/", records, files=files))
        path, page = self.page()
        eventually("it is stored", lambda: "hit" in site.get(path).cache_status)
        self.change(path)
        self.assertEqual(site.get(path).body, b"2")
        self.assertEqual({asked["Larkspur-Reader"] for asked in page.requests}, {None})

    def test_a_redirect_that_is_followed_is_purged_by_either_end(self) -> None:
        for keeps_key in 0, 1:
            records: dict[str, int | str] = {
                "http.number_of_redirections": 2,
                "http.redirect.actions": "default:follow,self:follow,loopback:follow",
                "http.redirect_use_orig_cache_key": keeps_key,
                # With the first key, a reader waits for its own write lock.
                "cache.read_while_writer.max_retries": 1,
            }
            site, (target, page) = self.start(Config(PLAIN, records)), self.page(keeps_key, Cache_Tag="there")
            location = f"http://127.0.0.1:{self.cluster.origin_port}{target}"
            path, redirect = self.page(f"from{keeps_key}", Location=location, Cache_Tag="here")
            redirect.status = 302
            for purge in {"urls": [f"p0.example{path}"]}, {"tags": ["here"]}, {"tags": ["there"]}:
                with self.subTest(keeps_key, **purge):
                    for _ in range(3):
                        self.assertEqual(int(site.get(path).body), page.version)
                    page.version += 1
                    self.cluster.purge("p0", True, **purge)
                    self.assertEqual(int(site.get(path).body), page.version)

    def test_a_redirect_within_the_origin_is_purged_by_its_target_under_the_readers_host(self) -> None:
        records: dict[str, int | str] = {
            "url_remap.pristine_host_hdr": 0,
            "http.number_of_redirections": 2,
            "http.redirect.actions": "default:follow,self:follow,loopback:follow",
        }
        site, (target, _) = self.start(Config(PLAIN, records)), self.page()
        path, redirect = self.page("from", Location=target)
        redirect.status = 301
        site.warm(path)
        self.change(target)
        self.assertEqual(site.get(path).body, b"2")

    def test_a_redirect_that_is_followed_again_after_a_soft_purge_leaves_its_page_unlocked(self) -> None:
        site, (target, page) = self.start(Config(PLAIN, FOLLOWING)), self.page()
        path, redirect = self.page("from", Location=target)
        redirect.status = 302
        for page.version in 1, 2, 3:
            site.warm(path)
            self.assertEqual(int(site.get(path).body), page.version)
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)

    def test_a_purge_uncovers_no_copy_that_a_miss_has_passed(self) -> None:
        rule = f"{PLAIN} @plugin=tslua.so @pparam=miss.lua"
        site = self.start(Config(rule, files={"miss.lua": LUA_MISSES}))
        for name in "Authorization", "Refresh":
            with self.subTest(name):
                path, page = self.page(name, Vary="Accept-Encoding", Age="9")
                site.warm(path)
                page.version = 2
                page.headers |= {"Cache-Control": "public, max-age=3600", "Cache-Tag": name, "Age": "0"}
                site.get(path, "p0.example", **{name: "yes"})
                eventually("the new copy is in front", lambda it: site.get(it).body == b"2", path)
                site.warm(path)
                page.status, page.headers["Cache-Control"] = 404, "no-store"
                self.cluster.purge(tags=[name])
                self.assertEqual([site.get(path).status for _ in range(3)], [404] * 3)

    def test_a_compressed_copy_is_checked_and_purged_like_its_original(self) -> None:
        site, (path, page) = (
            self.start(Config(PLAIN, {}, "compress.so compress.config", COMPRESSING)),
            self.page(),
        )
        for soft, step in (True, 0), (True, 1), (False, 1):
            site.warm(path)
            site.warm(path, Accept_Encoding="gzip")
            page.version += step
            self.cluster.purge(urls=[f"p0.example{path}"], soft=soft)
            for coding in "gzip", "identity", "gzip":
                reply = site.get(path, Accept_Encoding=coding)
                body = gzip.decompress(reply.body) if reply.headers["Content-Encoding"] else reply.body
                self.assertEqual(int(body), page.version)

    def test_an_assembled_page_is_never_answered_with_304(self) -> None:
        site, (fragment, _) = self.start(Config(f"{PLAIN} @plugin=esi.so")), self.page("fragment")
        path, page = self.page(X_Esi="1")
        page.text = f'<esi:include src="http://p0.example{fragment}"/>'
        site.warm(path)
        self.change(fragment)
        self.assertEqual(site.get(path, If_None_Match='"1"').body, b"2")
        self.change(fragment)
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        self.assertEqual(site.get(path, If_None_Match='"1"').body, b"3")

    def test_an_assembled_page_that_is_compressed_shows_its_fragments_purges(self) -> None:
        plugins = "esi.so --disable-gzip-output\ncompress.so compress.config"
        site, (fragment, part) = self.start(Config(PLAIN, {}, plugins, COMPRESSING)), self.page("fragment")
        path, page = self.page(X_Esi="1")
        page.text = f'<esi:include src="http://p0.example{fragment}"/>'
        for step in "miss", "hit", "hit", "renewal", "hit":
            if step == "renewal":
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            body = site.get(path, Accept_Encoding="gzip").body
            self.assertEqual(int(gzip.decompress(body)), part.version, step)
            self.change(fragment)
        self.assertEqual([asked["If-None-Match"] for asked in page.requests].count(None), 1)

    def test_a_fragment_under_the_origins_host_is_purged_by_the_readers(self) -> None:
        site = self.start(
            Config(f"map ORIGIN/ ORIGIN/\n{PLAIN}", {"url_remap.pristine_host_hdr": 0}, "esi.so")
        )
        for lifetime in "max-age=3600", "no-store":
            fragment, part = self.page(f"{lifetime}/fragment")
            path, page = self.page(lifetime, X_Esi="1", Cache_Control=lifetime)
            page.text = f'<esi:include src="{fragment}"/>'
            for _ in range(3):
                self.assertEqual({int(site.get(path).body) for _ in range(2)}, {part.version}, lifetime)
                self.change(fragment)
            self.assertEqual([asked["Larkspur-Reader"] for asked in part.requests], [None] * 3)

    def test_a_page_that_a_plugin_makes_of_another_shows_its_purges(self) -> None:
        rules = f"map http://p0.example/made ORIGIN/made @plugin=tslua.so @pparam=made.lua\n{PLAIN}"
        site = self.start(Config(rules, files={"made.lua": LUA_ORIGIN}))
        for expected in b"<1>", b"<2>":
            self.assertEqual({site.get("/made").body for _ in range(3)}, {expected})
            self.change("/part")

    def test_every_slice_of_a_file_is_purged(self) -> None:
        rule = f"{PLAIN} @plugin=slice.so @pparam=--blockbytes-test=4 @plugin=cache_range_requests.so"
        site, (path, page) = self.start(Config(rule)), self.page()
        for page.text, soft in ("0123456789", False), ("abcdefghij", True), ("klmnopqrst", False):
            self.change(path, soft)
            self.assertEqual(site.get(path, Range="bytes=5-6").body.decode(), page.text[5:7])
            self.assertEqual(site.get(path).body.decode(), page.text)
            site.warm(path)

    def test_slices_under_another_host_are_purged_by_the_readers(self) -> None:
        rules = """map http://p0.example/files/ ORIGIN/ @plugin=slice.so @pparam=--remap-host=slices
            map http://slices/ ORIGIN/ @plugin=cache_range_requests.so"""
        site, (path, page) = self.start(Config(rules)), self.page(Cache_Tag="sliced")
        for purge in {"urls": [f"p0.example/files{path}"]}, {"tags": ["sliced"]}:
            site.warm(f"/files{path}")
            page.version += 1
            self.cluster.purge("p0", True, **purge)
            self.assertEqual(int(site.get(f"/files{path}").body), page.version)
        self.assertEqual({asked["Larkspur-Reader"] for asked in page.requests}, {None})


class Names(Case):
    """A reader's URL purges its page, though the cache that keeps it was asked for another."""

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster.publisher("set", "p6", "--host", "www.shop.test,app.shop.test")
        port, headers = port_of(cls.cluster.edge), {"Host": "www.shop.test"}
        eventually(
            "the hosts are known", lambda: send(port, "GET", "/", headers).cache_status == "larkspur; hit"
        )

    def child(self, rule: str, parent: Config, is_proxy: bool = True) -> Site:
        records = {"http.no_dns_just_forward_to_parent": 1, "http.parent_proxy.self_detect": 0}
        line = f'dest_domain=. parent="127.0.0.1:{self.start(parent).port}" go_direct=false'
        files = {"parent.config": f"{line} parent_is_proxy={str(is_proxy).lower()}"}
        return self.start(Config(rule, RENAMING | records, files=files))

    def assert_purged(
        self, site: Site, read: str, page: Page, purged: str = "", host: str = "www.shop.test", **headers: str
    ) -> None:
        # A cache that is unconfirmed for a moment revalidates, and so could pass one round by chance.
        for _ in range(3):
            eventually("it is stored", lambda: "hit" in site.get(read, host, **headers).cache_status)
            page.version += 1
            self.cluster.purge("p6", urls=[f"www.shop.test{purged or read}"])
            self.assertEqual(int(site.get(read, host, **headers).body), page.version, "the page is old")
        self.assertEqual([name for asked in page.requests for name in asked if "Reader" in name], [])

    def test_a_parent_is_purged_by_the_path_before_and_after_remapping(self) -> None:
        rule = "map http://www.shop.test/old/ http://app.internal/"
        for is_proxy in True, False:
            site, (path, page) = self.child(rule, Config(PLAIN), is_proxy), self.page(is_proxy)
            for purged in f"/old{path}", path:
                with self.subTest(purged, is_proxy=is_proxy):
                    self.assert_purged(site, f"/old{path}", page, purged)

    def test_a_parent_is_purged_though_the_origins_host_is_the_publishers_too(self) -> None:
        site, (path, page) = self.child("map / http://app.shop.test/", Config(PLAIN)), self.page()
        self.assert_purged(site, path, page)

    def test_a_parents_slices_are_purged(self) -> None:
        parent = Config(f"map http://app.internal/ ORIGIN/ {SLICED}")
        site = self.child("map http://www.shop.test/old/ http://app.internal/", parent)
        path, page = self.page()
        self.assert_purged(site, f"/old{path}", page)

    def test_a_tier_that_only_a_remap_rule_names_is_purged(self) -> None:
        rule, (path, page) = f"map / http://127.0.0.1:{self.start(Config(PLAIN)).port}/", self.page()
        self.assert_purged(self.start(Config(rule, RENAMING)), path, page)

    def test_a_parent_that_is_asked_for_another_publishers_host_is_purged(self) -> None:
        site, (path, page) = self.child("map / http://p0.example/", Config(PLAIN)), self.page()
        self.assert_purged(site, path, page)

    def test_only_the_first_of_three_tiers_keeps_a_page_and_it_has_the_tags(self) -> None:
        port = self.cluster.origin_port
        for _ in range(3):
            site = self.start(
                Config(
                    f"map / http://127.0.0.1:{port}/", RENAMING, "compress.so compress.config", COMPRESSING
                )
            )
            port = site.port
        path, page = self.page(Cache_Tag="tiers")
        for page.version in 1, 2:
            site.warm(path, Accept_Encoding="gzip")
            reply = site.get(path, Accept_Encoding="gzip")
            self.assertEqual(int(gzip.decompress(reply.body)), page.version)
            self.assertEqual((reply.cache_status.count("fwd=bypass"), reply.headers["Cache-Tag"]), (2, None))
            self.cluster.purge(tags=["tiers"])

    def test_a_child_that_keeps_nothing_leaves_that_to_its_parent_unless_it_renames(self) -> None:
        rule = f"map / http://127.0.0.1:{self.start(Config(PLAIN)).port}/"
        self.assert_purged(self.start(Config(rule, {"http.cache.http": 0})), *self.page("pristine"))
        site, (path, page) = self.start(Config(rule, RENAMING | {"http.cache.http": 0})), self.page()
        for page.version in 1, 2, 3:
            self.assertEqual(int(site.get(path).body), page.version)

    def test_a_child_keeps_nothing_that_its_parent_has_made_of_other_pages(self) -> None:
        rules = f"map http://p0.example/made ORIGIN/made @plugin=tslua.so @pparam=made.lua\n{PLAIN}"
        parent = self.start(Config(rules, FOLLOWING, "esi.so", {"made.lua": LUA_ORIGIN}))
        site = self.start(Config(f"map / http://127.0.0.1:{parent.port}/"))
        (template, page), (moved, redirect) = self.page(X_Esi="1"), self.page("from", Location="/part")
        page.text, redirect.status = '<esi:include src="http://p0.example/part"/>', 301
        self.addCleanup(self.cluster.purge, urls=["p0.example/part"])
        self.addCleanup(PAGES.pop, "/part")
        for _ in range(3):
            for path in ["/made", template, moved] * 2:
                self.assertEqual(int(site.get(path).body.strip(b"<>")), PAGES["/part"].version, path)
            self.change("/part")

    def test_another_kind_of_cache_behind_must_get_the_readers_url(self) -> None:
        server = "location / { proxy_pass http://origin; }"
        rule = f"map / http://127.0.0.1:{self.enterContext(sites.nginx(sites.beside(self.cluster), server)).port}/"
        path, page = self.page()
        self.assert_purged(self.start(Config(rule)), path, page)
        reply = self.start(Config(rule, RENAMING)).get(path)
        self.assertEqual(reply.status, 502)
        self.assertIn(b"must get the reader's URL", reply.body)

    def test_a_reader_cannot_pass_for_a_cache_in_front(self) -> None:
        site, (path, _), (other, page) = self.start(Config(PLAIN)), self.page(Cache_Tag="a"), self.page("b")
        site.warm(other)
        for mark in "", "p0.example", "p0.example 0000000000000000", page.requests[-1]["Larkspur-Relay"]:
            site.warm(path, Larkspur_Relay=mark)
            self.assertNotIn("Cache-Tag", site.get(path, Larkspur_Relay=mark).headers)

    def test_a_reader_cannot_give_a_copy_to_another_publisher(self) -> None:
        site, (path, page) = self.start(Config(PLAIN)), self.page()
        site.warm(path, Larkspur_Reader=f"1\tp1.example{path}\tp1.example")
        asked = len(page.requests)
        self.cluster.purge("p1", urls=[f"p1.example{path}"])
        site.warm(path)
        self.assertNotIn(None, [it["If-None-Match"] for it in page.requests[asked:]])

    def test_the_cache_keys_query_and_a_redirect_count_under_a_forwarded_host(self) -> None:
        site, (path, page) = self.start(Config(KEYED, FOLLOWING)), self.page()
        moved, redirect = self.page("from", Location=path)
        redirect.status = 301
        for read, purged in (f"{path}?id=7&utm=mail", f"{path}?id=7"), (moved, path):
            with self.subTest(read):
                self.assert_purged(site, read, page, purged, "app.internal", X_Forwarded_Host="www.shop.test")

    def test_the_cache_keys_query_counts_under_each_host_that_shares_the_key(self) -> None:
        site, (path, page) = self.start(Config(KEYED, RENAMING)), self.page()
        site.warm(f"{path}?id=7", "app.shop.test")
        self.assert_purged(site, f"{path}?id=7&utm=mail", page, f"{path}?id=7")

    def test_a_redirect_counts_under_each_host_that_shares_the_key(self) -> None:
        site, (path, page) = self.start(Config(PLAIN, RENAMING | FOLLOWING)), self.page()
        moved, redirect = self.page("from", Location=path)
        redirect.status = 301
        site.warm(moved, "app.shop.test")
        self.assert_purged(site, moved, page, path)

    def test_a_path_that_is_rewritten_after_the_lookup_counts(self) -> None:
        path, page = self.page()
        script = f"""function do_remap()
            ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function() ts.client_request.set_uri("{path}") end)
        end"""
        site = self.start(Config(f"{PLAIN} @plugin=tslua.so @pparam=late.lua", files={"late.lua": script}))
        self.assert_purged(site, "/short", page, path)
        site = self.start(
            Config(f"{KEYED} @plugin=tslua.so @pparam=late.lua", RENAMING, files={"late.lua": script})
        )
        site.warm("/short", "app.shop.test")
        self.assert_purged(site, "/short", page, path)

    def test_a_relative_fragment_is_purged_by_the_readers_host(self) -> None:
        records = {"http.no_dns_just_forward_to_parent": 1, "http.parent_proxy.self_detect": 0}
        line = f'dest_domain=. parent="127.0.0.1:{self.cluster.origin_port}" parent_is_proxy=false'
        files = {"parent.config": f"{line} go_direct=false"}
        for origin, headers in (
            ("app.shop.test", {}),
            ("app.internal", {"Larkspur_Reader": "1\tp1.example/\tp1.example"}),
        ):
            site = self.start(Config(f"map / http://{origin}/", RENAMING | records, "esi.so", files))
            (fragment, part), (path, page) = self.page(f"{origin}/part"), self.page(origin, X_Esi="1")
            page.text = f'<esi:include src="{fragment}"/>'
            with self.subTest(origin):
                for part.version in 1, 2, 3:
                    bodies = {int(site.get(path, "www.shop.test", **headers).body) for _ in range(2)}
                    self.assertEqual(bodies, {part.version})
                    self.cluster.purge("p6", urls=[f"www.shop.test{fragment}"])

    def test_a_purge_uncovers_no_copy_that_a_miss_by_another_url_has_passed(self) -> None:
        rule = f"{KEYED} @plugin=tslua.so @pparam=miss.lua"
        site = self.start(Config(rule, files={"miss.lua": LUA_MISSES}))
        for tag, headers in ("varied", {"Vary": "Accept-Encoding"}), ("plain", {}):
            with self.subTest(tag):
                path, page = self.page(tag, Age="9", **headers)
                site.warm(path)
                page.version = 2
                page.headers |= {"Cache-Tag": tag, "Age": "0"}
                site.get(f"{path}?utm=mail", Refresh="yes")
                eventually("the new copy is in front", lambda it: site.get(it).body == b"2", path)
                site.warm(path)
                page.status, page.headers["Cache-Control"] = 404, "no-store"
                self.cluster.purge(tags=[tag])
                self.assertEqual([site.get(path).status for _ in range(3)], [404] * 3)

    def test_a_miss_hides_no_copy_that_its_own_urls_do_not_reach(self) -> None:
        rule = f"{PLAIN} @plugin=tslua.so @pparam=miss.lua"
        site, (path, page) = (
            self.start(Config(rule, RENAMING, files={"miss.lua": LUA_MISSES})),
            self.page(Age="9"),
        )
        site.warm(path, "app.shop.test")
        page.version, page.headers = 2, {"Cache-Tag": "second"}
        site.get(path, "www.shop.test", Refresh="yes")
        eventually("the copy is replaced", lambda: site.get(path, "www.shop.test").body == b"2")
        site.warm(path, "www.shop.test")
        page.status, page.headers["Cache-Control"] = 404, "no-store"
        self.cluster.purge("p6", tags=["second"])
        self.assertEqual([site.get(path, "app.shop.test").status for _ in range(3)], [404] * 3)


class Transforms(Case):
    """A transform's output is stored unless a page of this cache has gone into it."""

    def assert_part_is_purged(
        self, files: dict[str, str], plugins: str = "", is_stored: bool = False
    ) -> Site:
        site = self.start(Config(JOINED, {}, plugins, files))
        PAGES["/whole"].text = "@"
        for _ in range(3):
            if is_stored:
                site.warm("/whole")
            for _ in range(3):
                reply = site.get("/whole", Accept_Encoding="gzip")
                body = gzip.decompress(reply.body) if reply.headers["Content-Encoding"] else reply.body
                self.assertEqual(int(body), PAGES["/joined"].version, "the part is old")
            self.change("/joined")
        return site

    def test_a_lua_transform_that_stores_its_input_shows_its_parts_purges(self) -> None:
        calls = "ts.http.resp_cache_transformed(0) ts.http.resp_cache_untransformed(1) ts.hook"
        self.assert_part_is_purged({"join.lua": LUA_JOINING.replace("ts.hook", calls)}, is_stored=True)

    def test_a_lua_transform_in_a_file_that_a_script_loads_shows_its_parts_purges(self) -> None:
        loader = 'dofile(ts.get_config_dir() .. "/inner.lua")'
        self.assert_part_is_purged({"join.lua": loader, "inner.lua": LUA_JOINING})

    def test_compress_stores_every_page_but_the_joined_one(self) -> None:
        site = self.assert_part_is_purged(
            {"join.lua": LUA_JOINING} | COMPRESSING, "compress.so compress.config"
        )
        site.warm(self.page()[0], Accept_Encoding="gzip")

    def test_the_output_of_a_transform_with_no_parts_is_stored(self) -> None:
        script = """function do_remap() ts.hook(TS_LUA_HOOK_READ_RESPONSE_HDR, function()
            if ts.server_response.get_status() ~= 200 then return end
            ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data:gsub("1", "one"), is_last end)
        end) end"""
        site = self.start(Config(f"{PLAIN} @plugin=tslua.so @pparam=a.lua", files={"a.lua": script}))
        site.warm(path := self.page()[0])
        self.assertEqual(site.get(path).body, b"one")

    def test_a_part_that_comes_once_the_output_is_being_stored_drops_that(self) -> None:
        rules = f"map http://p0.example/made ORIGIN/made @plugin=tslua.so @pparam=made.lua\n{PLAIN}"
        files = {"made.lua": LUA_ORIGIN, "compress.config": COMPRESSING["compress.config"] + "\nflush true"}
        site, (path, page) = self.start(Config(rules, {}, "compress.so compress.config", files)), self.page()
        page.unfinished_until = end = threading.Event()
        self.addCleanup(end.set)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", site.port, PATIENCE_S)) as reader:
            reader.request("GET", path, headers={"Host": "p0.example", "Accept-Encoding": "gzip"})
            reply = reader.getresponse()
            # A fetch in a Lua transform aborts Traffic Server. Nothing tells this one from it.
            site.get("/made")
            end.set()
            reply.read()
        page.version = 2
        for _ in range(3):
            self.assertEqual(gzip.decompress(site.get(path, Accept_Encoding="gzip").body), b"2")


class KnownIssues(Case):
    """Each begins with a like case that is right."""

    def child_of(self, parent: Site) -> Site:
        return self.start(Config(f"map / http://127.0.0.1:{parent.port}/"))

    def assert_purge_reaches(self, site: Site, path: str, page: Page, kind: str, key: str) -> None:
        # A cache that is unconfirmed for a moment revalidates, and so could pass one round by chance.
        for _ in range(5):
            site.warm(path)
            page.version += 1
            self.cluster.purge("p0", True, **{kind: [key]})
            self.assertEqual(int(site.get(path).body), page.version, f"{path} is old")

    def assert_no_304_once_changed(self, site: Site, path: str, part: str) -> None:
        for _ in range(3):
            etag = site.get(path).headers["ETag"]
            self.change(part)
            self.assertNotEqual(site.get(path, If_None_Match=etag).status, 304, f"{path} is old")

    @known_issue("/child is old")
    def test_tags_count_though_a_parents_rule_removes_them(self) -> None:
        parent = self.start(rewriting(PLAIN, "rm-header Surrogate-Key"))
        for name, site in ("alone", parent), ("child", self.child_of(parent)):
            self.assert_purge_reaches(site, *self.page(name, Surrogate_Key="removed"), "tags", "removed")

    @known_issue("/doubled is old")
    def test_a_path_that_begins_with_two_slashes_is_purged_as_it_was_sent(self) -> None:
        site = self.start(Config(PLAIN))
        for name, slash in ("single", ""), ("doubled", "/"):
            path, page = self.page(name)
            self.assert_purge_reaches(site, slash + path, page, "urls", f"http://p0.example{slash}{path}")

    @known_issue("/child is old")
    def test_a_page_that_a_parent_assembles_is_never_answered_with_304(self) -> None:
        parent, (part, _) = self.start(Config(PLAIN, plugins="esi.so")), self.page("part")
        for name, site in ("alone", parent), ("child", self.child_of(parent)):
            path, page = self.page(name, X_Esi="1")
            page.text = f'<esi:include src="http://p0.example{part}"/>'
            site.warm(part)
            self.assert_no_304_once_changed(site, path, part)

    @known_issue("/whole/validated is old")
    def test_a_page_that_lua_joins_is_never_answered_with_304(self) -> None:
        part, _ = self.page("part")
        site = self.start(Config(JOINED, files={"join.lua": LUA_JOINING.replace("/joined", part)}))
        PAGES["/whole/validated"].text = "@"
        for path in part, "/whole/validated":
            self.assert_no_304_once_changed(site, path, part)

    @known_issue("child: the origin may compress")
    def test_a_parents_script_can_withhold_accept_encoding(self) -> None:
        rule = f"{PLAIN} @plugin=tslua.so @pparam=edit.lua"
        parent = self.start(Config(rule, files={"edit.lua": LUA_EDITING}))
        parent.warm(self.page()[0])
        for name, site in ("alone", parent), ("child", self.child_of(parent)):
            path, page = self.page(name)
            site.get(path, Accept_Encoding="gzip")
            self.assertIsNone(page.requests[-1]["Accept-Encoding"], f"{name}: the origin may compress")

    @known_issue("two tiers are refused")
    def test_two_tiers_that_rename_nothing_can_have_nginx_behind_them(self) -> None:
        server = "location / { proxy_pass http://origin; }"
        parent = self.child_of(self.enterContext(sites.nginx(sites.beside(self.cluster), server)))
        path, _ = self.page()
        eventually("nginx keeps it", lambda: "hit" in parent.get(path).cache_status)
        self.assertNotEqual(self.child_of(parent).get(path).status, 502, "two tiers are refused")


class Shields(Case):
    def children(self, config: Config) -> tuple[Site, Site]:
        """Both are known to use the shield."""
        first, second = self.start(config), self.start(config)

        def share_a_fetch() -> bool:
            path, page = self.page(f"probe-{time.monotonic()}")
            return first.get(path).body == second.get(path).body and len(page.requests) == 1

        eventually("they use the shield", share_a_fetch)
        return first, second

    def test_a_page_is_stored_whichever_way_the_shield_fails(self) -> None:
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        for name, port in {
            "dead": free_port(),
            "refusing": port_of(self.cluster.edge),
            "silent": silent,
        }.items():
            with self.subTest(name):
                rule = SHIELDED.replace("SHIELD", f"http://127.0.0.1:{port}")
                site, (path, page) = (
                    self.start(Config(rule, {}, "compress.so compress.config", COMPRESSING)),
                    self.page(name),
                )
                for version in b"1", b"2":
                    self.assertEqual(gzip.decompress(site.get(path, Accept_Encoding="gzip").body), version)
                    site.warm(path, Accept_Encoding="gzip")
                    self.change(path)
                self.assertEqual([asked["Larkspur-Demand"] for asked in page.requests], [None, None])

    def test_a_redirects_tag_counts_though_its_rule_has_a_shield(self) -> None:
        site, (target, page) = self.start(Config(SHIELDED, FOLLOWING)), self.page()
        path, redirect = self.page("from", Location=target, Cache_Tag="moved")
        redirect.status = 302
        site.warm(path)
        page.version = 2
        self.cluster.purge(tags=["moved"])
        self.assertEqual(site.get(path).body, b"2")

    def test_a_rule_with_a_shield_can_be_verified_and_reloaded(self) -> None:
        site, (path, _) = self.start(Config(SHIELDED), "traffic_manager"), self.page()
        site.warm(path)
        verify = [*traffic_server.command(site.folder), "-C", "verify_config"]
        told = subprocess.run(verify, capture_output=True, text=True, check=False).stderr
        self.assertIn("Successfully loaded remap.config", told)
        rules = site.folder / "remap.config"
        rules.write_text(
            f"redirect http://moved.example/ http://p0.example/\n{rules.read_text()}".replace(
                "map / ", "map http://p0.example/ "
            )
        )
        subprocess.check_output([*traffic_server.command(site.folder, "traffic_ctl"), "config", "reload"])
        eventually("the new rules hold", lambda: site.get("/", "moved.example").status == 301)
        self.change(path)
        self.assertEqual(site.get(path).body, b"2")

    def test_a_shield_may_take_as_long_as_its_origin(self) -> None:
        (site, _), (path, page) = self.children(Config(SHIELDED)), self.page()
        page.hold = threading.Event()
        threading.Timer(8, page.hold.set).start()
        self.assertEqual((site.get(path).body, len(page.requests)), (b"1", 1))

    def test_an_origin_with_tls_can_have_a_shield_without(self) -> None:
        context, origin = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), OriginServer(("127.0.0.1", 0), Origin)
        context.load_cert_chain(traffic_server.write_certificate(self.cluster.folder))
        origin.socket = context.wrap_socket(origin.socket, server_side=True)
        self.enterContext(serving(origin))
        rule = SHIELDED.replace("ORIGIN", f"https://127.0.0.1:{origin.server_port}")
        site, _ = self.children(Config(rule, {"ssl.client.verify.server.policy": "DISABLED"}))
        self.assertEqual(site.get(self.page()[0], "a-host-that-the-shield-refuses").body, b"1")

    def test_a_page_that_a_rule_withholds_goes_to_no_other_reader(self) -> None:
        site, _ = self.children(
            rewriting(SHIELDED, "cond %{HEADER:Own} =yes", "set-http-cntl SERVER_NO_STORE on")
        )
        path, page = self.page(Own="yes")
        for page.version in 1, 2, 3:
            self.assertEqual(int(site.get(path).body), page.version)


class Purges(Case):
    def test_a_purge_goes_on_until_an_intake_saves_it(self) -> None:
        token = {"Host": "p0.example", "Authorization": f"Bearer {self.cluster.tokens['p0']}"}
        # The first is dead, and the second is no intake.
        ports = [free_port(), self.cluster.origin_port, self.cluster.intake_port]
        for count, status in (1, 503), (2, 503), (3, 200):
            options = "".join(f" --intake http://127.0.0.1:{port}" for port in ports[:count])
            line = f"{PLUGIN} --gate {self.cluster.gate}{options}"
            reply = send(self.start(Config(PLAIN, files={"plugin.config": line})).port, "PURGE", "/a", token)
            self.assertEqual((reply.status, "Larkspur-Purge-Id" in reply.headers), (status, status == 200))


class Refusals(Case):
    def test_what_cannot_be_guarded_is_named(self) -> None:
        for words, config in {
            "proxy.config.http.push_method_enabled": Config(PLAIN, {"http.push_method_enabled": 1}),
            "must come before xdebug.so": Config(PLAIN, files={"plugin.config": f"xdebug.so\n{PLUGIN}"}),
            "remove inliner.so": Config(PLAIN, plugins="inliner.so"),
            "cannot use `--gait`": Config(PLAIN, files={"plugin.config": f"# Ours\n {PLUGIN} --gait /run"}),
            "add larkspur.so to plugin.config": Config(SHIELDED, files={"plugin.config": ""}),
            "`shield:80` is not like": Config(SHIELDED.replace("SHIELD", "shield:80")),
        }.items():
            with self.subTest(words):
                command = traffic_server.command(self.write(config).folder)
                ended = subprocess.run(
                    command, capture_output=True, text=True, timeout=PATIENCE_S, check=False
                )
                self.assertIn(words, ended.stderr)
                self.assertNotEqual(ended.returncode, 0)
