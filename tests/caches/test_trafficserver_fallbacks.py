"""Each way in which Traffic Server can serve a stale copy by itself."""

import gzip
import http.client
import subprocess
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import replace

import traffic_server
from rig import HANGS_UP, PAGES, PATIENCE_S, Origin, OriginServer, Page, Reply, eventually, free_port
from shielded import serving
from sites import Site
from traffic_server import Config
from traffic_server_case import COMPRESSING, PLAIN, Case, await_fallback, scripted

LUA_HITS = """function do_remap()
    ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function()
        ts.http.config_int_set(TS_LUA_CONFIG_HTTP_CACHE_MAX_STALE_AGE, 9999)
        if ts.http.get_cache_lookup_status() == TS_LUA_CACHE_LOOKUP_HIT_STALE then
            ts.http.set_cache_lookup_status(TS_LUA_CACHE_LOOKUP_HIT_FRESH)
        end
    end)
end"""
LUA_EXPIRING = """ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function()
    if ts.client_request.header.Expired then ts.http.set_cache_lookup_status(TS_LUA_CACHE_LOOKUP_HIT_STALE) end
end)"""
# A reader with this header pauses after its first lookup, for as long as the origin holds that URL.
LUA_LINGERING = """function do_remap() ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function()
    local url = ts.client_request.header.Linger
    ts.client_request.header.Linger = nil
    if url then ts.fetch(url) end
end) end"""
LUA_PASSING = """ts.http.resp_cache_transformed(0) ts.http.resp_cache_untransformed(1)
ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data, is_last end)"""


def no_names() -> dict[str, int | str]:
    """Records with which no name resolves."""
    return {
        "dns.nameservers": f"127.0.0.1:{free_port()}",
        "dns.resolv_conf": "NULL",
        "dns.lookup_timeout": 1,
        "dns.retries": 0,
        "hostdb.lookup_timeout": 1,
    }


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

    def test_a_publishers_choice_of_an_old_page_holds_for_a_crowd_while_the_origin_is_gone(self) -> None:
        self.cluster.publisher("set", "p3", "--serve-stale-s", "3600")
        self.addCleanup(self.cluster.publisher, "set", "p3", "--serve-stale-s", "0")
        with serving(OriginServer(("127.0.0.1", free_port()), Origin)) as origin:
            site = self.start(
                Config(f"map / http://127.0.0.1:{origin.server_port}/", {"exec_thread.limit": 4})
            )
            path, _ = await_fallback(self, site, "p3")
        # Readers share a failure for a second.
        ends = time.monotonic() + 3
        with ThreadPoolExecutor(16) as pool:
            while time.monotonic() < ends:
                for reply in pool.map(site.get, [path] * 16, ["p3.example"] * 16):
                    self.assertEqual((reply.body, reply.cache_status[-14:]), (b"1", "stale-if-error"))

    def test_a_publishers_choice_holds_for_a_reader_who_gives_up_waiting_for_another(self) -> None:
        self.cluster.publisher("set", "p4", "--serve-stale-s", "3600")
        self.addCleanup(self.cluster.publisher, "set", "p4", "--serve-stale-s", "0")
        site = self.start(Config(PLAIN, {"cache.read_while_writer.max_retries": 1}))
        # The first reader may itself give up on an earlier one, and so hide no copy from the second.
        for _ in range(20):
            path, page = await_fallback(self, site, "p4")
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
            second = pool.submit(site.get, path, "p4.example")
            # Traffic Server gives up waiting after 50 ms. On a slower machine, this round only shows less.
            wait([second], 0.4)
            release.set()
        return second.result().status

    def test_a_reader_who_loses_the_write_lock_falls_back_unless_a_hard_purge_has_come(self) -> None:
        self.cluster.publisher("set", "p6", "--serve-stale-s", "3600")
        self.addCleanup(self.cluster.publisher, "set", "p6", "--serve-stale-s", "0")
        for is_purged in False, True:
            site = self.start(scripted(PLAIN, LUA_LINGERING))
            self.assertEqual(self.lose_write_lock(site, is_purged) == 200, not is_purged)

    def lose_write_lock(self, site: Site, is_purged: bool) -> int:
        (path, page), (pause_path, pause) = await_fallback(self, site, "p6"), self.page(is_purged)
        pause.hold, page.hold, asked = threading.Event(), threading.Event(), len(page.requests)
        # Readers share a failure for a second.
        time.sleep(1.1)
        with ThreadPoolExecutor() as pool:
            loser = pool.submit(site.get, path, "p6.example", Linger=f"http://unlisted.test{pause_path}")
            eventually("it has found the copy", lambda: pause.requests)
            pool.submit(site.get, path, "p6.example")
            eventually("another has the lock", lambda: page.requests[asked:])
            pause.hold.set()
            # It gives up on the lock after a second. On a slower machine, this only shows less.
            wait([loser], 3)
            if is_purged:
                self.cluster.purge("p6", urls=[f"p6.example{path}"])
            page.hold.set()
        return loser.result().status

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

    def test_a_stored_range_stands_in_as_a_range(self) -> None:
        self.cluster.publisher("set", "p5", "--serve-stale-s", "3600")
        self.addCleanup(self.cluster.publisher, "set", "p5", "--serve-stale-s", "0")
        site = self.start(Config(f"{PLAIN} @plugin=cache_range_requests.so"))
        await_fallback(self, site, "p5")
        path, page = self.page("file", Cache_Control="max-age=3600, stale-if-error=3600")
        page.text = "0123456789"
        site.warm(path, "p5.example", Range="bytes=2-3")
        page.status = 503
        self.cluster.purge("p5", False, urls=[f"p5.example{path}"], soft=True)

        def stands_in() -> bool:
            reply = site.get(path, "p5.example", Range="bytes=2-3")
            self.assertEqual((reply.status, reply.body), (206, b"23"))
            return reply.cache_status.endswith("stale-if-error")

        eventually("the range stands in", stands_in)


class AfterTheLookup(Case):
    """The lookup's verdict and settings do not last until the reply."""

    def read_across(self, site: Site, path: str, event: Callable[[str], None], **headers: str) -> Reply:
        page = PAGES[path]
        page.hold, asked = (release := threading.Event()), len(page.requests)
        with ThreadPoolExecutor() as pool:
            read = pool.submit(site.get, path, "p0.example", Expired="yes", **headers)
            eventually("the origin is asked", lambda: page.requests[asked:])
            event(path)
            release.set()
            return read.result()

    def test_a_copy_that_is_purged_while_its_origin_hangs_is_not_served(self) -> None:
        def falls_back(site: Site, path: str, headers: dict[str, str]) -> bool:
            return self.read_across(site, path, lambda _: None, **headers).status in (200, 304)

        for name, transform in ("plain", ""), ("transformed", LUA_PASSING):
            site = self.start(scripted(PLAIN, f"function do_remap() {LUA_EXPIRING} {transform} end"))
            for failure in 503, HANGS_UP:
                for headers in {}, {"If_None_Match": '"1"'}:
                    with self.subTest(name, failure=failure, **headers):
                        path, page = self.page(f"{name}/{failure}/{len(headers)}")
                        page.text = "old" * 100_000
                        site.warm(path)
                        page.status, page.text = failure, "sorry"
                        eventually("an unpurged copy is served", falls_back, site, path, headers)
                        reply = self.read_across(site, path, self.change, **headers)
                        self.assertEqual(reply.status, failure or 502)
                        self.assertNotIn(b"oldold", reply.body)
                        page.status = 200
                        site.warm(path)

    def test_no_late_rule_brings_back_a_purged_copy(self) -> None:
        lines = """set-config proxy.config.http.negative_revalidating_enabled 1
            set-config proxy.config.http.cache.max_stale_age 9999"""
        for hook, failure in ("READ_RESPONSE_HDR_HOOK", 503), ("SEND_REQUEST_HDR_HOOK", HANGS_UP):
            site = self.start(
                Config(PLAIN, {}, "header_rewrite.so rules", {"rules": f"cond %{{{hook}}}\n{lines}"})
            )
            for soft in False, True:
                with self.subTest(hook, soft=soft):
                    path, page = self.page(f"{hook}/{soft}")
                    site.warm(path)
                    page.status = failure
                    self.change(path, soft)
                    self.assertEqual({site.get(path).status for _ in range(2)}, {failure or 502})

    def test_a_script_that_makes_a_304_of_an_error_renews_no_purged_copy(self) -> None:
        script = """function do_remap() ts.hook(TS_LUA_HOOK_READ_RESPONSE_HDR, function()
            if ts.server_response.get_status() == 503 then ts.server_response.set_status(304) end
        end) end"""
        site, (path, page) = self.start(scripted(PLAIN, script)), self.page()
        site.warm(path)
        page.status = 503
        self.change(path, soft=True)
        self.assertEqual(site.get(path).status, 502)
        page.status = 200
        self.assertEqual(site.get(path).body, b"2")

    def test_no_purged_copy_is_served_once_the_parents_have_failed(self) -> None:
        records = {
            "http.no_dns_just_forward_to_parent": 1,
            "http.parent_proxy.self_detect": 0,
            "http.parent_proxy.fail_threshold": 2,
        }
        with serving(OriginServer(("127.0.0.1", free_port()), Origin)) as origin:
            config = scripted("map / http://app.internal/", f"function do_remap() {LUA_EXPIRING} end")
            line = (
                f'dest_domain=. parent="127.0.0.1:{origin.server_port}" parent_is_proxy=false go_direct=false'
            )
            site = self.start(replace(config, records=records, files={**config.files, "parent.config": line}))
            kept, hard, soft = (self.page(number)[0] for number in range(3))
            for path in kept, hard, soft:
                site.warm(path)
        self.change(hard)
        self.change(soft, soft=True)
        # In the later rounds, the parent is marked as down.
        for _ in range(4):
            eventually("an unpurged copy is served", lambda: site.get(kept, Expired="yes").status == 200)
            self.assertEqual([site.get(path).status for path in (hard, soft)], [502, 502])

    def test_no_purged_copy_is_served_once_the_origins_name_is_gone(self) -> None:
        script = f"""function do_remap() {LUA_EXPIRING}
            if ts.client_request.header.Lost then ts.client_request.set_url_host("lost.invalid") return 1 end
        end"""
        site, (path, _) = self.start(replace(scripted(PLAIN, script), records=no_names())), self.page()
        site.warm(path)
        eventually(
            "an unpurged copy is served", lambda: site.get(path, Lost="yes", Expired="yes").headers["Warning"]
        )
        self.change(path)
        self.assertEqual(site.get(path, Lost="yes").status, 500)


class TransformsLock(Case):
    """A transform's output needs a write lock of its own. Traffic Server crashes if it waits for that as for the copy's."""

    # A reader with `Fails` then gets an error, and one with `Lost` has an origin whose name does not resolve.
    SCRIPT = """function do_remap()
        local asked = ts.client_request.header
        ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function()
            local url = asked.Linger
            asked.Linger = nil
            if url then ts.fetch(url) end
            return asked.Fails and -1 or 0
        end)
        ts.hook(TS_LUA_HOOK_READ_RESPONSE_HDR, function()
            ts.server_response.header.Retries = ts.http.config_int_get(TS_LUA_CONFIG_HTTP_CACHE_MAX_OPEN_WRITE_RETRIES)
        end)
        if asked.Transform then
            ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(data, is_last) return data, is_last end)
        end
        if asked.Lost then ts.client_request.set_url_host("lost.invalid") return 1 end
    end"""

    def start_with_purged_copy(self) -> tuple[Site, str, Page]:
        self.cluster.publisher("set", "p7", "--serve-stale-s", "3600")
        self.addCleanup(self.cluster.publisher, "set", "p7", "--serve-stale-s", "0")
        config = scripted(PLAIN, self.SCRIPT)
        site = self.start(
            Config(config.remap, no_names(), "compress.so compress.config", {**config.files, **COMPRESSING})
        )
        await_fallback(self, site, "p7")
        self.pool = self.enterContext(ThreadPoolExecutor(16))
        lifetime = "max-age=3600, stale-if-error=3600"
        (path, page), (witness, failing) = (self.page(name, Cache_Control=lifetime) for name in "ab")
        for it in path, witness:
            site.warm(it, "p7.example")
        failing.status = 503
        self.cluster.purge("p7", False, urls=[f"p7.example{it}" for it in (path, witness)], soft=True)
        # A read of the page itself would renew it, or leave a failure to share.
        eventually("the purge applies", lambda: "soft-purged" in site.get(witness, "p7.example").cache_status)
        return site, path, page

    def find_copy(self, site: Site, path: str, **headers: str) -> Callable[[], Future[Reply]]:
        """The reader goes on once the result is called."""
        pause_path, pause = self.page(uuid.uuid4())
        pause.hold = release = threading.Event()
        self.addCleanup(release.set)
        url = f"http://unlisted.test{pause_path}"
        read = self.pool.submit(site.get, path, "p7.example", Linger=url, **headers)
        eventually("it has found the copy", lambda: pause.requests)

        def go_on() -> Future[Reply]:
            release.set()
            return read

        return go_on

    def take_lock(self, site: Site, path: str, page: Page) -> threading.Event:
        page.status, page.hold, asked = 503, (release := threading.Event()), len(page.requests)
        self.addCleanup(release.set)
        self.pool.submit(site.get, path, "p7.example")
        eventually("another has the lock", lambda: page.requests[asked:])
        return release

    def test_a_reader_who_has_lost_the_lock_gets_the_copy_through_compress(self) -> None:
        site, path, page = self.start_with_purged_copy()
        loser = self.find_copy(site, path, Accept_Encoding="gzip")
        failing = [self.find_copy(site, path, Fails="yes") for _ in range(10)]
        release, read = self.take_lock(site, path, page), loser()
        # Readers share a failure for a second, so there is one whenever the wait for the lock ends.
        for fail in failing:
            fail().result()
            wait([read], 0.4)
        release.set()
        reply = read.result()
        body = gzip.decompress(reply.body) if reply.headers["Content-Encoding"] else reply.body
        self.assertEqual((reply.status, body), (200, b"1"))

    def test_a_fallback_that_no_hook_precedes_passes_a_transform(self) -> None:
        site, path, page = self.start_with_purged_copy()
        lost = self.find_copy(site, path, Lost="yes", Transform="yes")
        self.take_lock(site, path, page)
        reply = lost().result()
        self.assertEqual((reply.status, reply.body), (200, b"1"))

    def test_a_crowd_gets_a_copy_that_a_304_renews_through_a_transform(self) -> None:
        site = self.start(scripted(PLAIN, self.SCRIPT))
        with ThreadPoolExecutor(16) as pool:
            for number in range(10):
                site.warm(path := self.page(number)[0])
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                reads = [pool.submit(site.get, path, Transform="yes") for _ in range(16)]
                # No test can hand the lock to another between a 304 and its transform. So the setting is checked too.
                replies = {(it.result().body, it.result().headers["Retries"]) for it in reads}
                self.assertEqual(replies, {(b"1", "1")})
