"""A pilot: from a warm stock cache through observing and enforcing, back, and out again."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import sites
import traffic_server
from known_issue import known_issue
from machine import CONFIGS, HOSTS, TOKEN, Site
from rig import LARKSPUR, MODULES, PAGES, SMALL_WORLD, Cluster, Reply, eventually, is_listening, port_of, send

WORLD = SMALL_WORLD.replace("--servers 6", "--servers 8 --observe")
# The module's own, and those that differ between any two reads.
UNCOMPARED = {"cache-status", "larkspur-edge", "larkspur-tags", "age", "date", "x-varnish", "via"}


class Pilot(Site):
    def setUp(self) -> None:
        self.is_new = True
        super().setUp()
        self.config = self.folder / CONFIGS[self.cache][0]
        revalidating = "proxy_cache pages; proxy_cache_revalidate on;"
        self.with_module = self.config.read_text().replace("proxy_cache pages;", revalidating)
        self.config.write_text(self.with_module)
        self.drop_module()
        self.loads = 0
        self.start_cache()

    def boot(self) -> None:
        """The first has an agent that observes, and no cache yet."""
        if self.is_new:
            self.is_new = False
            self.write_setting("true")
            self.boot_without_cache()
        else:
            super().boot()

    def write_setting(self, value: str) -> None:
        file = self.folder / "agent.toml"
        file.write_text(re.sub(r"\nobserve = .*", "", file.read_text()) + f"\nobserve = {value}")

    def observe(self, hosts: bool | list[str]) -> None:
        self.write_setting(str(hosts).lower())
        wanted = {"hosts": hosts, "is_in_force": True}
        eventually("the agent has switched", lambda: wanted.items() <= self.details()["observing"].items())

    def reload(self) -> None:
        raise NotImplementedError

    def load_module(self, has_fault: bool = False) -> None:
        self.config.write_text(self.with_module)
        self.reload()
        eventually("the module is in use", self.passes_health_check)
        eventually("the agent has seen it", lambda: not self.details()["cache_fault"])
        # A reload's fault lasts a second, and ends the stamps made meanwhile. A pilot's health check ignores it.
        eventually(
            "its fault is as expected", lambda: bool(self.details()["observing"]["fault"]) == has_fault
        )

    def count(self, name: str) -> int:
        (line,) = (line for line in self.metrics() if line.startswith(f"larkspur_observed_{name} "))
        return int(float(line.split()[1]))

    def warm(self, name: str, host: str = HOSTS[0], **headers: str) -> list[str]:
        paths = [f"/{self.id()}/{name}/{number}" for number in range(3)]
        for path in paths:
            PAGES[path].headers |= {"Surrogate-Key": path} | {
                k.replace("_", "-"): v for k, v in headers.items()
            }
        eventually(f"the {name} pages are stored", lambda: not self.fetches(paths, host))
        return paths

    def fetches(self, paths: list[str], host: str = HOSTS[0]) -> int:
        """Of one read each. Only the origin can say that of a stock cache."""
        before = sum(len(PAGES[path].requests) for path in paths)
        self.read(paths, host)
        return sum(len(PAGES[path].requests) for path in paths) - before

    def seen(self, paths: list[str]) -> list[object]:
        def shown(reply: Reply) -> object:
            lines = [(name.lower(), value) for name, value in reply.headers.items()]
            return reply.status, reply.body, sorted(it for it in lines if it[0] not in UNCOMPARED)

        return [shown(reply) for reply in self.read(paths)]

    def change_and_wait(self, paths: list[str], **more: object) -> dict[str, int]:
        for path in paths:
            PAGES[path].version += 1
        return self.purge_and_wait(paths, **more)

    def purge_and_wait(self, paths: list[str], **more: object) -> dict[str, int]:
        receipt = self.receipt(60, {"tags": paths} | more)
        self.assertTrue(receipt["done"], receipt)
        return dict(receipt["servers"])

    def await_counts(self, **counts: int) -> None:
        wanted = {"applied": 0, "barred": 0, "pending": 0} | counts
        eventually(f"receipts count {counts}", lambda: self.purge_and_wait(["unused"]) == wanted)

    def renewed_by_the_cache(self, name: str, purge: dict[str, object] | None) -> str:
        """A page that the cache has revalidated by its own rules. Any change is one that its ETag missed."""
        path = f"/{self.id()}/{name}"
        page = PAGES[path]
        page.text, page.headers = "old", {"Surrogate-Key": path, "Cache-Control": "max-age=2"}
        self.read([path])
        if purge is not None:
            page.text = "new"
            self.purge_and_wait([path], **purge)
        page.headers = {"Surrogate-Key": f"{path} {path}/gained"}
        eventually("it is revalidated", lambda: self.read([path]) and page.requests[-1]["If-None-Match"])
        eventually("it is a hit again", lambda: not self.fetches([path]))
        self.assertEqual(self.read([path])[0].body, b"old")
        return path

    def test_a_warm_cache_observes_enforces_goes_back_and_leaves(self) -> None:
        stock, unread = self.warm("stock"), self.warm("unread")
        personal = self.warm("personal", CDN_Cache_Control="private")
        before = self.seen(stock + personal)
        self.load_module()
        self.await_counts(observing=1)

        # Observing: every hit stays one, purged or not, and the purged ones are counted.
        self.assertEqual(self.fetches(stock + personal), 0)
        self.assertEqual(self.seen(stock + personal), before)
        self.assertEqual(self.count("unstamped_hits_total"), 12)
        kept, purged, hidden = self.warm("kept"), self.warm("purged"), self.warm("hidden")
        personal += self.warm("later", CDN_Cache_Control="private")
        self.assertEqual([it.headers["Surrogate-Key"] for it in self.read(kept)], kept)
        before = self.seen(stock + purged)
        self.assertEqual(
            self.change_and_wait(stock + purged), {"applied": 0, "barred": 0, "pending": 0, "observing": 1}
        )
        self.assertEqual(self.count("stale_hits_total"), 0)
        self.assertEqual(self.seen(stock + purged), before)
        self.assertEqual((self.count("stale_hits_total"), self.count("staleness_seconds_count")), (3, 3))
        asked = f"/v1/explain?url=https://{HOSTS[0]}{purged[0]}"
        self.assertIn(
            b"only observes", send(self.api, "GET", asked, {"Authorization": f"Bearer {TOKEN}"}).body
        )
        renewed = self.renewed_by_the_cache("renewed", None)
        retagged = self.renewed_by_the_cache("retagged", None)
        missed = self.renewed_by_the_cache("missed", {})

        self.stop("agent", signal.SIGTERM)
        self.await_counts(observing=1)
        self.assertEqual(self.fetches(stock + purged + kept), 0)
        self.assertTrue(self.passes_health_check())
        kept += self.warm("with-no-agent")
        self.start_agent()
        self.await_agent()

        # Enforcing: stamped copies stay, and no old page is served.
        self.observe(False)
        self.assertEqual(self.fetches([*kept, renewed]), 0)
        self.assertEqual(self.stale(stock + purged), [])
        self.assertEqual(self.read([missed])[0].body, b"new")
        self.assertEqual(self.fetches(personal), len(personal))
        self.assertEqual({it.headers["Surrogate-Key"] for it in self.read(kept)}, {None})
        PAGES[retagged].text = "new"
        self.purge_and_wait([f"{retagged}/gained"])
        self.assertEqual(self.read([retagged])[0].body, b"new")
        self.await_counts(applied=1)
        self.change_and_wait(hidden + unread)

        # Going back: what was hidden stays so, and newer copies are the cache's own again.
        self.observe(True)
        self.assertEqual(self.purge_and_wait(["unused"]).get("observing"), 1)
        self.assertEqual(self.stale(hidden + unread), [])
        self.assertEqual(self.fetches(kept), 0)
        newer = self.warm("newer")
        self.change_and_wait(newer)
        self.assertEqual(self.stale(newer), newer)

        # Leaving, as the manual says. A server counts as an observer until the intake has heard it enforce.
        self.observe(False)
        self.await_counts(applied=1)
        self.change_and_wait(kept)
        self.stop("cache", signal.SIGTERM)
        eventually("the agent finds the cache down", lambda: "down" in (self.details()["cache_fault"] or ""))
        self.stop("agent", signal.SIGTERM)
        self.empty_cache()
        self.drop_module()
        self.start_cache()
        self.await_counts()
        self.assertEqual(self.stale(kept + newer), [])

    def empty_cache(self) -> None:
        """It is stopped."""

    def test_a_pilot_that_never_enforced_ends_warm_and_holds_no_receipt(self) -> None:
        stock = self.warm("stock")
        self.load_module()
        stamped = self.warm("stamped")
        self.drop_module()
        self.reload()
        eventually("the agent knows", lambda: "no cache" in (self.details()["cache_fault"] or ""))
        self.await_counts(observing=1)
        self.stop("agent", signal.SIGTERM)
        self.await_counts(observing=1)
        retire = [str(LARKSPUR), "node", "retire", "agent"]
        subprocess.run(retire, cwd=self.folder, check=True, capture_output=True)
        self.await_counts()
        self.assertEqual(self.fetches(stock + stamped), 0)

    def tagged_without_the_module(self) -> str:
        """A stamped page, to which a 304 has brought a tag after the module was removed."""
        self.load_module()
        page = PAGES[path := f"/{self.id()}"]
        page.text, page.headers = "old", {"Cache-Control": "max-age=5"}
        self.read([path])
        self.stop("agent", signal.SIGTERM)
        self.drop_module()
        self.reload()
        page.headers = {"Surrogate-Key": path}
        eventually("it is revalidated", lambda: self.read([path]) and page.requests[-1]["If-None-Match"])
        eventually("it is a hit again", lambda: not self.fetches([path]))
        page.text, page.version = "new", 2
        return path

    def test_a_pilot_that_left_warm_and_returns_misses_no_tag_that_a_304_brought_meanwhile(self) -> None:
        path = self.tagged_without_the_module()
        self.config.write_text(self.with_module)
        self.reload()
        eventually("the module is in use", self.passes_health_check)
        self.start_agent()
        self.await_agent()
        self.assertEqual(self.read([path])[0].body, b"old")
        self.observe(False)
        self.purge_and_wait([path])
        self.assertEqual(self.read([path])[0].body, b"new")

    def test_conditions_and_ranges_get_the_stock_answers_from_purged_copies(self) -> None:
        asks = [
            {"If-None-Match": '"1"'},
            {"If-Modified-Since": "Sat, 02 Jan 2021 00:00:00 GMT"},
            {"Range": "bytes=0-0"},
            {"Surrogate-Capability": "front=ESI/1.0"},
        ]

        def answers(path: str) -> list[object]:
            replies = [send(self.port, "GET", path, {"Host": HOSTS[0]} | ask) for ask in asks]
            return [(reply.status, reply.body) for reply in replies]

        date = "Fri, 01 Jan 2021 00:00:00 GMT"
        wanted = answers(self.warm("stock", Last_Modified=date)[0])
        self.load_module()
        path = self.warm("stamped", Last_Modified=date)[0]
        self.change_and_wait([path], soft=True)
        fetches = len(PAGES[path].requests)
        self.assertEqual((answers(path), len(PAGES[path].requests)), (wanted, fetches))

    def test_a_fetch_or_a_304_that_a_purge_and_the_switch_overtake_leaves_no_old_page(self) -> None:
        self.load_module()
        self.await_counts(observing=1)
        paths = fetched, renewed = [f"/{self.id()}/{name}" for name in ("fetched", "renewed")]
        PAGES[renewed].headers = {"Cache-Control": "max-age=2"}
        self.read([renewed])
        release = threading.Event()
        for path in paths:
            PAGES[path].headers, PAGES[path].hold = {"Surrogate-Key": path}, release

        def read_until_asked() -> None:
            eventually("it is revalidated", lambda: self.read([renewed]) and len(PAGES[renewed].requests) > 1)

        with ThreadPoolExecutor() as pool:
            first, second = pool.submit(self.read, [fetched]), pool.submit(read_until_asked)
            eventually("both are held", lambda: PAGES[fetched].requests and len(PAGES[renewed].requests) > 1)
            self.change_and_wait(paths)
            self.observe(False)
            release.set()
            first.result()
            second.result()
        self.assertEqual(self.stale(paths), [])

    def test_only_the_listed_hosts_are_observed(self) -> None:
        stock = self.warm("stock")
        self.load_module()
        watched, enforced = self.warm("watched"), self.warm("enforced", HOSTS[1])
        self.observe([HOSTS[0]])
        self.assertEqual(self.fetches(enforced, HOSTS[1]), 0)
        self.assertEqual(self.change_and_wait(watched + enforced).get("observing"), 1)
        self.assertEqual(self.fetches(stock + watched), 0)
        self.assertEqual({it.body for it in self.read(enforced, HOSTS[1])}, {b"2"})
        self.write_setting('["*.example"]')
        eventually("it is refused", lambda: "give each in full" in (self.folder / "agent.log").read_text())
        self.assertEqual(self.fetches(stock + watched), 0)

    def test_a_listed_host_is_observed_behind_a_proxy_that_sends_its_own(self) -> None:
        self.load_module()
        self.observe([HOSTS[0]])
        page = PAGES[path := f"/{self.id()}"]
        page.headers["Surrogate-Key"] = path

        def read() -> Reply:
            return send(self.port, "GET", path, {"Host": "inner", "X-Forwarded-Host": HOSTS[0]})

        eventually("it is stored", lambda: read().is_hit)
        self.change_and_wait([path])
        self.assertEqual((read().body, read().headers["Surrogate-Key"]), (b"1", path))


class Varnish(Pilot):
    cache = "varnish"

    def start_cache(self) -> None:
        options = (
            f"-F -j none -T 127.0.0.1:0 -s malloc,64m -a 127.0.0.1:{self.port} -p default_keep=60".split()
        )
        paths = ["-p", f"vmod_path={LARKSPUR.parent}", "-p", f"vcl_path={MODULES / 'varnish'}"]
        self.start_on_machine(
            "cache", "varnishd", *options, *paths, "-n", self.folder / "run/varnish", "-f", self.config
        )
        eventually("the cache listens", lambda: is_listening(self.port))

    def load(self, then: str) -> None:
        self.loads += 1
        for command in f"vcl.load v{self.loads} {self.config}", f"{then} v{self.loads}":
            subprocess.check_output(["varnishadm", "-t", "60", "-n", self.folder / "run/varnish", command])

    def reload(self) -> None:
        self.load("vcl.use")

    def test_a_labelled_vcl_without_the_include_holds_receipts_until_it_has_it(self) -> None:
        stock, guarded = self.warm("stock"), self.with_module
        self.load("vcl.label News")
        self.with_module += 'sub vcl_recv { if (req.url ~ "stock") { return (vcl(News)); } }'
        self.load_module(has_fault=True)
        self.assertTrue(self.passes_health_check())
        self.assertEqual(self.fetches(stock), 0)
        self.observe(False)
        eventually("a receipt waits", lambda: self.receipt(1)["servers"].get("unguarded"))
        self.reload()
        self.assertFalse(self.receipt(3)["done"])
        self.config.write_text(guarded)
        self.load("vcl.label News")
        self.change_and_wait(stock)
        self.assertEqual(self.stale(stock), [])

    @known_issue("observing has changed the answer")
    def test_a_page_with_many_header_lines_is_served_as_before(self) -> None:
        PAGES["/stock"].headers = PAGES["/observed"].headers = {f"X-Line-{it}": "1" for it in range(48)}
        self.assertEqual(self.read(["/stock"])[0].status, 200)
        self.load_module()
        self.assertEqual(self.read(["/observed"])[0].status, 200, "observing has changed the answer")

    @known_issue("the head has outgrown a proxy's buffer")
    def test_leaving_a_pilot_adds_little_to_the_head_of_a_page_with_many_tags(self) -> None:
        self.with_module += "\nsub vcl_deliver { unset resp.http.Surrogate-Key; }"
        self.load_module()
        path = self.warm("listing", Surrogate_Key=" ".join(f"node:{it}" for it in range(300)))[0]
        self.drop_module()
        steps = (MODULES.parent / "docs/operators/pilot.md").read_text().split("## Leave")[1]
        with self.config.open("a") as config:
            config.writelines(re.findall(r"```vcl(.*?)```", steps, re.DOTALL))
        self.reload()
        self.assertLess(
            len(str(self.read([path])[0].headers)), 4096, "the head has outgrown a proxy's buffer"
        )

    def test_an_observed_hosts_304_gives_an_enforced_hosts_reader_no_purged_page(self) -> None:
        self.with_module += """
            sub vcl_recv { set req.http.Host = "a.example"; }
            sub vcl_backend_response { set beresp.ttl = 1ms; set beresp.grace = 60s; }"""
        self.load_module()
        self.observe([HOSTS[0]])
        page, ended = PAGES[path := f"/{self.id()}"], threading.Event()
        page.headers = {"Surrogate-Key": path, "ETag": '"misses changes"'}

        def read_on() -> None:
            while not ended.is_set():
                send(self.port, "GET", path, {"Host": HOSTS[0]})

        with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
            stack.callback(ended.set)
            for _ in range(3):
                pool.submit(read_on)
            for _ in range(100):
                self.change_and_wait([path])
                self.assertEqual(int(self.read([path], HOSTS[1])[0].body), page.version)


class Nginx(Pilot):
    cache = "nginx"

    def reload(self) -> None:
        def workers() -> set[int]:
            titles = {pid: Path(f"/proc/{pid}/cmdline") for pid in self.processes_of_cache()}
            return {
                pid for pid, title in titles.items() if title.exists() and b"worker" in title.read_bytes()
            }

        old = workers()
        os.kill(self.processes_of_cache()[0], signal.SIGHUP)
        eventually("new workers take over", lambda: not old & set(self.processes_of_cache()))

    def empty_cache(self) -> None:
        shutil.rmtree(self.folder / "cache")

    def test_a_reboot_keeps_a_pilot_warm_and_revives_nothing_that_was_hidden(self) -> None:
        stock, hidden = self.warm("stock"), self.warm("hidden")
        self.load_module()
        self.shut_down(signal.SIGKILL)
        self.boot()
        self.assertEqual(self.fetches(stock), 0)
        self.observe(False)
        self.change_and_wait(hidden)
        self.shut_down(signal.SIGKILL)
        self.checkpoint.unlink(missing_ok=True)
        self.write_setting("true")
        self.boot()
        self.observe(True)
        self.assertEqual(self.stale(hidden), [])

    def test_a_pilot_that_left_warm_misses_no_tag_if_it_returns_by_a_reboot_and_enforces_at_once(
        self,
    ) -> None:
        path = self.tagged_without_the_module()
        self.stop("cache", signal.SIGTERM)
        self.config.write_text(self.with_module)
        self.write_setting("false")
        self.boot()
        self.purge_and_wait([path])
        self.assertEqual(self.read([path])[0].body, b"new")

    def lose_the_agents_files(self, hidden: list[str]) -> None:
        """The cache has enforced a purge of those pages, and gone back to observing."""
        self.change_and_wait(hidden)
        self.observe(True)
        self.shut_down()
        for file in self.folder.glob("checkpoint*"):
            file.unlink()
        self.boot()

    def test_an_agent_that_has_lost_its_files_uncovers_no_copy_that_was_stamped_while_enforcing(self) -> None:
        self.load_module()
        self.observe(False)
        self.lose_the_agents_files(hidden := self.warm("hidden"))
        self.assertEqual(self.stale(hidden), [])

    @known_issue("it is served again")
    def test_an_agent_that_has_lost_its_files_uncovers_no_copy_from_before_enforcing(self) -> None:
        hidden = self.warm("hidden")
        self.load_module()
        self.observe(False)
        self.lose_the_agents_files(hidden)
        self.assertEqual(self.stale(hidden), [], "it is served again")

    def test_a_slow_304_erases_no_tag_that_a_faster_one_has_brought(self) -> None:
        self.load_module()
        self.await_counts(observing=1)
        page, release = PAGES[path := f"/{self.id()}"], threading.Event()
        page.text, page.headers = "old", {"Cache-Control": "max-age=1"}
        self.read([path])
        page.headers, page.hold = {}, release
        with ThreadPoolExecutor() as pool:
            slow = pool.submit(
                eventually, "it is revalidated", lambda: self.read([path]) and page.requests[1:]
            )
            eventually("it is held", lambda: page.requests[1:])
            page.headers, page.hold = {"Surrogate-Key": path}, None
            self.read([path])
            release.set()
            slow.result()
        self.observe(False)
        self.assertEqual(self.fetches([path]), 0)
        page.text = "new"
        self.change_and_wait([path])
        self.assertEqual(self.read([path])[0].body, b"new")

    def test_a_config_that_a_start_would_refuse_leaves_the_mode_as_it_is(self) -> None:
        file, log = self.folder / "agent.toml", self.folder / "agent.log"
        bare = file.read_text().removesuffix("\nobserve = true")
        for text, complaint in [
            (f"observe = true\n{bare}", "unknown field `observe`"),
            (f'{bare}\nobserve = ["a.example,b.example"]', "a string of its own"),
            (f'{bare}\nobserve = [".a.example"]', '\\".a.example'),
        ]:
            file.with_suffix(".new").write_text(text)
            file.with_suffix(".new").rename(file)
            eventually("it is refused", lambda words: words in log.read_text(), complaint)
            self.assertIs(self.details()["observing"]["never_enforced"], True)

    def test_a_list_that_has_grown_to_all_hosts_outlasts_a_reboot(self) -> None:
        self.observe([HOSTS[0]])
        self.observe(True)
        self.shut_down()
        self.boot()
        self.assertEqual(self.details()["observing"]["never_enforced"], [HOSTS[0]])

    def test_a_304_that_brings_a_vary_keeps_other_readers_from_the_copy(self) -> None:
        self.load_module()
        page = PAGES[path := f"/{self.id()}"]
        page.headers = {"Cache-Control": "max-age=1"}
        self.read([path])
        page.headers = {"Vary": "Accept-Language"}
        eventually("it is revalidated", lambda: self.read([path]) and page.requests[-1]["If-None-Match"])
        page.version = 2
        self.assertEqual(send(self.port, "GET", path, {"Host": HOSTS[0], "Accept-Language": "fr"}).body, b"2")

    def test_a_cache_that_is_cut_off_goes_on_enforcing(self) -> None:
        self.load_module()
        self.observe(False)
        pages = self.warm("pages")
        self.stop("intake", signal.SIGKILL)
        self.write_setting("true")
        eventually("it is to observe", lambda: self.details()["observing"]["hosts"])
        eventually("its lease has ended", lambda: not self.details()["gate_serving"])
        self.assertFalse(self.details()["observing"]["is_in_force"])
        self.assertEqual(self.fetches(pages), len(pages))


class TrafficServer(Pilot):
    cache = "trafficserver"

    def reload(self) -> None:
        self.await_disk()
        self.stop("cache", signal.SIGTERM)
        self.start_cache()

    def empty_cache(self) -> None:
        subprocess.run(
            [*traffic_server.command(self.folder / "cache"), "-Cclear"], capture_output=True, check=True
        )


def is_fronts_hit(site: sites.Site, path: str) -> bool:
    return site.get(path).headers.get_all("Cache-Status", [""])[-1].endswith("; hit")


class Observers(unittest.TestCase):
    """A cluster in which every agent begins by observing."""

    def setUp(self) -> None:
        self.cluster = Cluster(self.enterContext(contextlib.ExitStack()), "mixed", WORLD)

    def caches(self) -> list[dict[str, Any]]:
        return [edge for edge in self.cluster.edges if edge.get("cache")]

    def enforce(self, edge: dict[str, Any]) -> None:
        file = self.cluster.gate_of(edge).with_name("config.toml")
        file.write_text(file.read_text().replace("observe = true", ""))

        def hosts() -> object:
            status = send(urlsplit(edge["admin"]).port or 0, "GET", "/status", {})
            return json.loads(status.body)["details"]["observing"]["hosts"]

        eventually("it enforces", lambda: not hosts())

    def fronts(self, front: dict[str, Any], behind: int) -> list[sites.Site]:
        place = sites.Place(self.cluster.folder, self.cluster.gate_of(front), behind)
        server = "location / { proxy_pass http://origin; proxy_set_header Host $host; }"
        return [self.enterContext(it) for it in (sites.nginx(place, server), sites.varnish(place, ""))]


class Tiers(Observers):
    def test_an_observing_cache_keeps_no_page_whose_tags_a_cache_behind_has_removed(self) -> None:
        front, *backs = self.caches()
        for back in backs:
            self.enforce(back)
            for site in self.fronts(front, port_of(back)):
                PAGES[tagged := f"/{self.id()}/{site.port}"].headers["Surrogate-Key"] = "stacked"
                eventually("the front has one with no tags", is_fronts_hit, site, f"{tagged}/plain")
                self.assertEqual([is_fronts_hit(site, tagged) for _ in range(3)], [False] * 3, back["cache"])

    def test_an_enforcing_cache_keeps_no_page_that_an_observing_one_has_passed_without_its_tags(self) -> None:
        front, back, *_ = self.caches()
        self.enforce(front)
        vcl = "sub vcl_recv { return (pass); } sub vcl_deliver { unset resp.http.Surrogate-Key; }"
        place = sites.Place(self.cluster.folder, self.cluster.gate_of(back), self.cluster.origin_port)
        for site in self.fronts(front, self.enterContext(sites.varnish(place, vcl)).port):
            PAGES[path := f"/{self.id()}/{site.port}"].headers["Surrogate-Key"] = "passed"
            site.get(path)
            PAGES[path].version = 2
            self.cluster.purge(tags=["passed"])
            self.assertEqual(site.get(path).body, b"2")

    def test_a_cache_in_front_keeps_no_page_of_an_observing_one_once_it_enforces(self) -> None:
        cluster = self.cluster
        front, *backs = self.caches()
        self.assertEqual({edge["cache"] for edge in backs}, set(CONFIGS))
        pairs = []
        for back in backs:
            for site in self.fronts(front, port_of(back)):
                PAGES[path := f"/{self.id()}/{site.port}"].headers["Surrogate-Key"] = "stacked"
                eventually("the front has it", is_fronts_hit, site, path)
                PAGES[path].version = 2
                pairs.append((back, site, path))
        cluster.purge(tags=["stacked"])
        self.enforce(front)
        for _, site, path in pairs * 2:
            self.assertEqual(site.get(path).body, b"1")
            self.assertFalse(is_fronts_hit(site, path))
        for back in backs:
            self.enforce(back)
        self.assertEqual({site.get(path).body for _, site, path in pairs}, {b"2"})


class Shielded(unittest.TestCase):
    def test_an_observing_cache_asks_its_own_origin_and_obeys_its_own_purges(self) -> None:
        stack = self.enterContext(contextlib.ExitStack())
        cluster = Cluster(stack, "mixed", f"{WORLD} --shield oc")
        caches = [edge for edge in cluster.edges if edge.get("cache")]
        self.assertEqual({edge["cache"] for edge in caches}, set(CONFIGS))
        page = PAGES[path := f"/{self.id()}"]
        for edge in caches:
            sites.Site(port_of(edge), cluster.folder).warm(path)
        self.assertGreaterEqual(len(page.requests), len(caches))
        self.assertEqual({request["CDN-Loop"] for request in page.requests}, {None})

        own = 'sub vcl_recv { if (req.method == "PURGE") { return (purge); } }'
        place = sites.Place(cluster.folder, cluster.gate_of(caches[0]), cluster.origin_port)
        site = self.enterContext(sites.varnish(place, own))
        site.warm(path, Surrogate_Capability="front=ESI/1.0")
        page.version = 2
        self.assertEqual(send(site.port, "PURGE", path, {"Host": "p0.example"}).status, 200)
        self.assertEqual(site.get(path, Surrogate_Capability="front=ESI/1.0").body, b"2")
