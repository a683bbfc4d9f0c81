"""What any cache with an agent must do, under a config such as an operator would have.

That config drops `?utm=...`, rewrites /old/ to /new/, keys on the cookie `lang`, compresses, speaks HTTP/2,
assembles fragments under /assembled/, and serves stale copies whenever it can.
"""

import contextlib
import gzip
import json
import os
import signal
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, ClassVar
from urllib.parse import urlsplit

from rig import LARKSPUR, PAGES, Cluster, Page, Reply, eventually, free_port, is_listening, running, send
from sites import Site

# VCL that looks a page up without its query, and then puts that back for the origin.
RESTORES_QUERY = {
    name: r"""sub vcl_recv { set req.http.Sent = req.url; set req.url = regsub(req.url, "\?.*", ""); }"""
    + f"sub vcl_miss {{ {line} }}"
    for name, line in {"set": "set req.url = req.http.Sent;", "rollback": "std.rollback(req);"}.items()
}
LONG_AGO = "Mon, 01 Jan 2024 00:00:00 GMT"


def read_after_uncovering(site: Site, cluster: Cluster, query: str = "") -> list[bytes]:
    """What a variant's reader gets while version 2 hides it, and once that is purged. It was fetched with `query`."""
    translated = {"Vary": "Accept-Language"}
    page = PAGES["/translated"] = Page(headers=translated)
    site.warm("/translated", Accept_Language="fr")
    site.warm(f"/translated{query}", Accept_Language="de")
    page.version, page.headers = 2, {"Cache-Tag": "untranslated"}
    site.warm("/translated")
    while_hidden = site.get("/translated", Accept_Language="de").body
    page.version, page.headers = 3, translated
    cluster.purge(tags=["untranslated"])
    site.warm("/translated", Accept_Language="fr")
    return [while_hidden, site.get("/translated", Accept_Language="de").body]


class Contract(unittest.TestCase):
    name: ClassVar[str]
    # Markup that includes the page at {}.
    include: ClassVar[str]
    http2_scheme = "http"
    cluster: ClassVar[Cluster]
    folder: ClassVar[Path]
    pid: ClassVar[int]
    port: int
    http2_port: int

    @classmethod
    def command(cls, folder: Path, gate: Path, port: int, http2_port: int) -> list[str | Path]:
        raise NotImplementedError

    @classmethod
    def start_cache(cls, stack: contextlib.ExitStack, folder: Path, gate: Path) -> tuple[int, int, int]:
        folder.mkdir()
        port, http2_port = free_port(), free_port()
        log = stack.enter_context((folder / "log").open("w"))
        cache = stack.enter_context(running(*cls.command(folder, gate, port, http2_port), stderr=log))
        eventually("the cache listens", lambda: is_listening(port) or cache.poll() is not None)
        assert cache.poll() is None, (folder / "log").read_text()
        return cache.pid, port, http2_port

    @classmethod
    def setUpClass(cls) -> None:
        stack = cls.enterClassContext(contextlib.ExitStack())
        cls.cluster = Cluster(stack, cls.name)
        cls.cluster.publisher("set", "p2", "--staleness-bound-s", "2")
        cls.folder = cls.cluster.folder / "operator"
        cls.pid, cls.port, cls.http2_port = cls.start_cache(stack, cls.folder, cls.cluster.gate)

    def get(self, path: str, host: str = "p0.example", **headers: str) -> Reply:
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        return send(self.port, "GET", path, {"Host": host} | named)

    def warm(self, path: str, host: str = "p0.example", **headers: str) -> None:
        eventually(f"{path} is a hit", lambda: self.get(path, host, **headers).is_hit)

    def change(self, path: str, publisher: str = "p0", **options: bool) -> None:
        PAGES[path].version += 1
        self.cluster.purge(publisher, urls=[f"{publisher}.example{path}"], **options)

    def test_a_purge_uncovers_no_variant_that_its_copy_had_hidden(self) -> None:
        self.assertEqual(read_after_uncovering(Site(self.port, self.folder), self.cluster), [b"2", b"3"])

    def test_no_variant_comes_back_when_the_copy_that_hid_it_has_expired(self) -> None:
        path, translated = "/translated/briefly", {"Vary": "Accept-Language"}
        page = PAGES[path] = Page(headers=translated)
        for language in "fr", "de":
            self.warm(path, Accept_Language=language)
        page.version, page.headers = 2, {"Cache-Control": "max-age=2"}
        self.warm(path)
        page.version, page.headers = 3, translated
        eventually("it is replaced", lambda: self.get(path).body == b"3")
        self.warm(path)
        self.assertEqual(self.get(path, Accept_Language="de").body, b"3")

    def test_an_error_from_the_origin_costs_no_soft_purged_copy(self) -> None:
        page = PAGES["/soft/failing"] = Page(headers={"Retry-After": "7"})
        self.warm("/soft/failing")
        page.status, page.text = 503, "sorry"
        self.cluster.purge(urls=["p0.example/soft/failing"], soft=True)
        for _ in range(3):
            reply = self.get("/soft/failing")
            self.assertEqual((reply.status, reply.body, reply.headers["Retry-After"]), (503, b"sorry", "7"))
        page.status = 200
        self.assertEqual(self.get("/soft/failing").body, b"1", "a 304 renews it")
        self.warm("/soft/failing")

    def test_a_purge_of_one_variant_spares_the_others(self) -> None:
        page = PAGES["/variants"]
        languages = "fr", "de", "it"
        for language in languages:
            page.headers = {"Vary": "Accept-Language", "Cache-Tag": f"in-{language}"}
            self.warm("/variants", Accept_Language=language)
        for purged in "it", "fr", "fr":
            page.headers["Cache-Tag"] = f"in-{purged}"
            self.cluster.purge(tags=[f"in-{purged}"])
            self.warm("/variants", Accept_Language=purged)
            self.assertTrue(self.get("/variants", Accept_Language="de").is_hit, purged)

    def test_a_reader_gets_no_tag_header(self) -> None:
        names = ["Cache-Tag", "surrogate-key", "X-Magento-Tags", "xkey"]
        PAGES["/tagged"] = Page(headers=dict.fromkeys([*names, "Price-Tag"], "red"))
        for step in "miss", "hit", "renewal":
            if step == "renewal":
                self.cluster.purge(tags=["red"], soft=True)
            headers = self.get("/tagged").headers
            self.assertEqual([name for name in headers if headers[name] == "red"], ["Price-Tag"], step)

    def test_a_page_for_a_reader_that_assembles_it_goes_to_no_other(self) -> None:
        PAGES["/capable"].text = "template"
        self.warm("/capable", Surrogate_Capability='corp="ESI/1.0"')
        PAGES["/capable"].text = "page"
        self.assertEqual(self.get("/capable").body, b"page")

    def test_each_kind_of_purge_removes_what_it_matches_and_no_more(self) -> None:
        page = PAGES["/kinds/a/page"] = Page(headers={"Cache-Tag": "red, Green"})
        self.warm("/kinds/ab", "p0.example")
        purges: list[dict[str, object]] = [
            {"urls": ["https://p1.example/kinds/a/pag%65"]},
            {"tags": ["green"]},
            {"prefixes": ["p1.example/kinds/a"]},
            {"hosts": ["p1.example"]},
            {"all": True},
            {"tags": ["red"], "soft": True},
        ]
        for purge in purges:
            with self.subTest(purge):
                for place in ("/kinds/a/page", "p1.example"), ("/kinds/ab", "p1.example"), ("/kinds/a/page",):
                    self.warm(*place)
                page.version += 1
                self.cluster.purge("p1", True, **purge)
                self.assertEqual(int(self.get("/kinds/a/page", "p1.example").body), page.version)
                self.assertEqual(int(self.get("/kinds/a/page").body), 1)
                self.assertEqual(
                    self.get("/kinds/ab", "p1.example").is_hit, not {"hosts", "all"} & set(purge)
                )

    def test_a_receipt_is_true_of_every_cache_that_up_started(self) -> None:
        def versions() -> set[bytes]:
            ports = [urlsplit(edge["http"]).port or 0 for edge in self.cluster.edges]
            return {send(port, "GET", "/everywhere", {"Host": "p0.example"}).body for port in ports}

        self.assertEqual(versions(), {b"1"})
        self.change("/everywhere")
        self.assertEqual(versions(), {b"2"})

    def test_a_reply_names_its_edge_and_explain_sees_its_copy(self) -> None:
        def findings(page: str = "explained") -> list[dict[str, Any]]:
            path = f"/v1/explain?url=p0.example/{page}&edge={self.cluster.edge['name']}"
            headers = {"Authorization": f"Bearer {self.cluster.tokens['p0']}"}
            answer = json.loads(send(self.cluster.intake_port, "GET", path, headers).body)
            return [finding for edge in answer.get("edges", []) for finding in edge["findings"]]

        def finding() -> dict[str, Any]:
            return findings()[0]

        # An edge that has just come back can be confirmed before this intake has heard of it.
        eventually("the intake knows the edge", findings)
        self.assertIn("no copy under this spelling", finding()["reason"])
        PAGES["/explained"] = Page(headers={"Larkspur-Edge": "a-shield", "Cache-Tag": "two,one"})
        self.warm("/explained")
        self.cluster.purge(urls=["p0.example/explained?other"])
        seen = finding()
        self.assertEqual(seen["verdict"], "not_purged")
        self.assertEqual((seen["copy"]["tags"], seen["copy"]["etag"]), (["one", "two"], '"1"'))
        reply = self.get("/explained")
        self.assertTrue(reply.is_hit)
        self.assertEqual(reply.headers.get_all("Larkspur-Edge"), [self.cluster.edge["name"]])
        self.cluster.purge(urls=["p0.example/explained"])
        self.assertEqual(finding()["verdict"], "purged")
        self.get("/explained")
        self.assertIn("revalidated after", finding()["reason"], "the old copy is forgotten")

        self.warm("/unwatched")
        purge = self.cluster.purge(urls=["p0.example/unwatched?other"])
        [unseen] = findings("unwatched")
        self.assertEqual((unseen["verdict"], unseen["purge"]), ("unknown", purge))

    def test_a_health_check_is_answered_truthfully_and_reaches_no_origin(self) -> None:
        def check() -> tuple[int, bytes]:
            reply = self.get("/readyz?from=balancer", "192.0.2.1")
            return reply.status, reply.body

        PAGES["/readyz"].requests.clear()
        for fault in "partition", "kill":
            with self.subTest(fault):
                eventually("it is ready", lambda: check() == (200, b"larkspur ready\n"))
                self.cluster.fault(fault, 13)
                eventually("it is not", lambda: check() == (503, b"unconfirmed\n"))
        eventually("it is ready", lambda: send(self.port, "HEAD", "/readyz", {}).status == 200)
        self.assertEqual(PAGES["/readyz"].requests, [])
        self.assertEqual(self.get("/readyz").body, b"1", "a publisher's site keeps that path")
        self.assertEqual(self.get("/readyz", "app.internal", X_Forwarded_Host="p0.example").body, b"1")

    def test_a_demand_is_refused_and_reaches_no_origin(self) -> None:
        self.warm("/demanded")
        for path in "/demanded", "/demanded/cold":
            self.assertEqual(self.get(path, Larkspur_Demand="any").status, 501)
        self.assertEqual(PAGES["/demanded/cold"].requests, [])

    def test_a_reply_that_no_cdn_may_store_is_not_shared(self) -> None:
        for name in "Cloudflare-CDN-Cache-Control", "Edge-Control":
            with self.subTest(name):
                page = PAGES[path := f"/unshared/{name}"]
                self.warm(path)
                page.headers = {name: "no-store"}
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                self.assertEqual(self.get(path).body, b"1", "a 304 says so first")
                for page.version in 2, 3:
                    self.assertEqual(int(self.get(path).body), page.version)

    def test_a_malformed_cdn_cache_control_still_forbids(self) -> None:
        for number, value in enumerate(["no-store=?1", "max-age=600; private", "max-age=600 No-Store"]):
            with self.subTest(value):
                page = PAGES[path := f"/targeted/{number}"] = Page(headers={"CDN-Cache-Control": value})
                for page.version in 2, 3:
                    self.assertEqual(int(self.get(path).body), page.version)

    def test_a_purge_of_a_page_reaches_its_data_for_next_js(self) -> None:
        # Only under /load does the cache key of the nginx under test have the query.
        paths = ["/load-hat", "/load-hat?_rsc=1a", "/load-hat?_rsc", "/load-hat?size=m&_rsc=1a"]
        for path in paths:
            self.warm(path)
        self.cluster.purge(urls=["p0.example/load-hat"])
        self.assertEqual([self.get(path).is_hit for path in paths], [False, False, False, True])

    def test_typo3_bans_a_page_by_its_number(self) -> None:
        for number in "7", "70":
            PAGES[f"/typo3/{number}"].headers["TYPO3-Pid"] = number
            self.warm(f"/typo3/{number}")
        PAGES["/typo3/7"].version = 2
        ban = {"Varnish-Ban-TYPO3-Pid": "7", "Varnish-Ban-TYPO3-Sitename": "5d41402a"}
        headers = {"Host": "p0.example", "Authorization": f"Bearer {self.cluster.tokens['p0']}"} | ban
        reply = send(self.cluster.intake_port, "BAN", "/", headers)
        self.cluster.await_receipt(reply.headers["Larkspur-Purge-Id"])
        self.assertEqual(self.get("/typo3/7").body, b"2")
        self.assertTrue(self.get("/typo3/70").is_hit)

    def test_a_hard_purge_trusts_no_validator(self) -> None:
        page = PAGES["/hard"] = Page(headers={"ETag": '"stuck"', "Last-Modified": LONG_AGO})
        self.warm("/hard")
        self.change("/hard")
        self.assertEqual(self.get("/hard").body, b"2")
        self.assertIsNone(page.requests[-1]["If-Modified-Since"])

    def test_a_fetch_in_flight_and_the_readers_who_join_it_obey_a_purge(self) -> None:
        for name, purge in ("url", {"urls": ["p0.example/race/url"]}), ("tag", {"tags": ["learnt-late"]}):
            with self.subTest(name), ThreadPoolExecutor(9) as pool:
                path, hold = f"/race/{name}", threading.Event()
                page = PAGES[path] = Page(headers={"Surrogate-Key": "learnt-late"}, hold=hold)
                first = pool.submit(self.get, path)
                eventually("the origin is asked", page.requests.__len__)
                page.version, page.hold = 2, None
                self.cluster.purge("p0", True, **purge)
                later = [pool.submit(self.get, path) for _ in range(8)]
                time.sleep(0.3)
                self.assertEqual(len(page.requests), 1, "they wait for the first fetch")
                hold.set()
                self.assertEqual(first.result().body, b"1")
                self.assertEqual({reader.result().body for reader in later}, {b"2"})
                self.assertEqual(self.get(path).body, b"2")

    def test_readers_of_a_purged_page_share_one_fetch(self) -> None:
        page, hold = PAGES["/herd"], threading.Event()
        self.warm("/herd")
        self.change("/herd")
        page.requests.clear()
        page.hold = hold
        with ThreadPoolExecutor(9) as pool:
            readers = [pool.submit(self.get, "/herd")]
            eventually("the origin is asked", page.requests.__len__)
            readers += [pool.submit(self.get, "/herd") for _ in range(8)]
            time.sleep(0.3)
            hold.set()
            self.assertEqual({reader.result().body for reader in readers}, {b"2"})
        self.assertEqual(len(page.requests), 1)

    def test_stale_fallbacks_work_but_never_outlive_a_purge(self) -> None:
        for soft in False, True:
            with self.subTest(soft=soft):
                path = f"/stale/{soft}"
                page = PAGES[path] = Page(headers={"Cache-Control": "max-age=1, stale-if-error=600"})
                self.get(path)
                page.status = 503
                time.sleep(2.1)
                for _ in range(3):
                    reply = self.get(path)
                    self.assertEqual((reply.status, reply.body), (200, b"1"))
                self.change(path, soft=soft)
                self.assertEqual({self.get(path).status for _ in range(3)}, {503})

    def test_a_purge_finds_copies_under_the_operators_keys(self) -> None:
        for asked, purged in ("/tracked?utm=mail", "/tracked"), ("/old/a", "/old/a"), ("/old/b", "/new/b"):
            with self.subTest(asked):
                for language in "en", "fr":
                    self.warm(asked, Cookie=f"lang={language}")
                page = PAGES[asked.partition("?")[0].replace("/old/", "/new/")]
                self.assertEqual(len(page.requests), 2)
                page.version = 2
                self.cluster.purge(urls=[f"p0.example{purged}"])
                for language in "en", "fr":
                    self.assertEqual(self.get(asked, Cookie=f"lang={language}").body, b"2")

    def test_a_purge_removes_every_variant(self) -> None:
        PAGES["/varied"].headers["Vary"] = "Accept-Language"
        for language in "en", "fr", "de":
            self.warm("/varied", Accept_Language=language)
        self.change("/varied")
        for language in "fr", "en", "de":
            self.assertEqual(self.get("/varied", Accept_Language=language).body, b"2")
            self.warm("/varied", Accept_Language=language)

    def test_a_fragment_is_purged_on_its_own(self) -> None:
        page = PAGES["/assembled/page"] = Page(text=f"<p>{self.include.format('/fragment')}</p>")
        self.warm("/assembled/page")
        self.assertEqual(self.get("/assembled/page").body, b"<p>1</p>")
        self.change("/fragment")
        self.assertEqual(self.get("/assembled/page").body, b"<p>2</p>")
        self.assertEqual(len(page.requests), 1)

    def test_ranges_compression_and_http2(self) -> None:
        for text in "0123456789" * 20_000, "abcdefghij" * 20_000:
            PAGES["/large"].text = text
            self.change("/large")
            self.assertEqual(self.get("/large").body.decode(), text)
            self.warm("/large")
            part = self.get("/large", Range="bytes=3-6")
            self.assertEqual((part.status, part.body.decode()), (206, text[3:7]))
            self.assertEqual(gzip.decompress(self.get("/large", Accept_Encoding="gzip").body).decode(), text)
        curl = "curl --silent --http2-prior-knowledge --header Host:p0.example --write-out /%{http_version}"
        command = [*curl.split(), "--insecure", f"{self.http2_scheme}://127.0.0.1:{self.http2_port}/two"]
        self.warm("/two")
        self.assertEqual(subprocess.check_output(command), b"1/2")
        self.change("/two")
        self.assertEqual(subprocess.check_output(command), b"2/2")

    def test_the_last_of_many_tags_purges(self) -> None:
        page = PAGES["/tags"] = Page(headers={"Surrogate-Key": " ".join(f"t{n}" for n in range(500))})
        self.warm("/tags")
        page.version = 2
        self.cluster.purge(tags=["t499"])
        self.assertEqual(self.get("/tags").body, b"2")

    def test_a_missing_page_is_purged_like_any_other(self) -> None:
        for path in "/missing", "/intercepted/missing":
            PAGES[path].status = 404
            self.assertEqual({self.get(path).status for _ in range(2)}, {404})
            PAGES[path].status = 200
            self.change(path)
            self.assertEqual(self.get(path).body, b"2")

    def test_a_host_loses_its_copies_when_it_changes_hands(self) -> None:
        page = PAGES["/moving"]
        self.warm("/moving", "moving.example")
        self.warm("/staying", "p3.example")
        for steps in [["p3", "p3.example,moving.example"]], [["p3", "p3.example"], ["p4", "*.example"]]:
            page.version += 1
            for owner, hosts in steps:
                self.cluster.publisher("set", owner, "--host", hosts)
            self.assertEqual(int(self.get("/moving", "moving.example").body), page.version)
            self.warm("/moving", "moving.example")
            page.version += 1
            self.cluster.purge(owner, urls=["moving.example/moving"])
            self.assertEqual(int(self.get("/moving", "moving.example").body), page.version)
        self.assertTrue(self.get("/staying", "p3.example").is_hit)

    def test_a_publishers_own_bound_holds_whatever_befalls_the_agent(self) -> None:
        for fault in "kill", "pause", "partition":
            with self.subTest(fault):
                outlasted = any(self.read_past_the_bound(fault, seconds) for seconds in (5, 15, 45))
                self.assertTrue(outlasted, "each fault had ended before the reads")

    def read_past_the_bound(self, fault: str, seconds: int) -> bool:
        """Returns whether the fault outlasted the reads. Only then can all of them be judged."""
        changed, unchanged, failing = (
            f"/{fault}/{seconds}/{name}" for name in ("changed", "same", "failing")
        )
        # A 304 would keep the old body.
        PAGES[changed].headers["ETag"] = '"1"'
        for path in changed, unchanged, failing:
            self.warm(path, "p2.example")
        ends = time.monotonic() + seconds
        self.cluster.fault(fault, seconds)
        PAGES[failing].status = 503
        self.change(changed, "p2", wait=False)
        time.sleep(2)
        self.assertEqual(self.get(changed, "p2.example").body, b"2")
        replies = [self.get(path, "p2.example") for path in (unchanged, failing)]
        if is_in_time := time.monotonic() < ends:
            self.assertIn("detail=unconfirmed", replies[0].cache_status)
            self.assertIsNone(PAGES[unchanged].requests[-1]["If-None-Match"])
            self.assertEqual([reply.status for reply in replies], [200, 503])
        self.warm(unchanged, "p2.example")
        self.assertEqual(self.get(changed, "p2.example").body, b"2")
        return is_in_time

    def test_a_receipt_is_true_while_the_agent_is_dead_or_has_left(self) -> None:
        admin_port = urlsplit(self.cluster.edge["admin"]).port or 0
        for fault, seconds in ("kill", 11), ("leave", 3):
            with self.subTest(fault):
                self.warm(f"/receipt/{fault}")
                self.cluster.fault(fault, seconds)
                # An agent that is leaving goes on for a moment, to hand its duties over.
                eventually("the agent has gone", lambda: not is_listening(admin_port))
                self.change(f"/receipt/{fault}")
                self.assertEqual(self.get(f"/receipt/{fault}").body, b"2")
                self.warm(f"/receipt/{fault}")

    def test_with_no_agent_every_read_goes_to_the_origin_until_one_comes(self) -> None:
        folder = self.cluster.folder / "alone"
        stack = self.enterContext(contextlib.ExitStack())
        _, self.port, _ = self.start_cache(stack, folder, folder / "gate")
        for version in range(1, 4):
            PAGES["/alone"].version = version
            self.assertEqual(int(self.get("/alone").body), version)
        self.assertEqual(self.get("/readyz", "192.0.2.1").status, 503)
        PAGES["/alone"].version = 9
        (folder / "gate").symlink_to(self.cluster.gate)
        self.warm("/alone")
        self.assertEqual(self.get("/alone").body, b"9")

    def test_workers_killed_under_load_leave_the_gate_sound(self) -> None:
        done = threading.Event()

        def load(reader: int) -> None:
            for number in range(1_000_000):
                if done.is_set():
                    return
                with contextlib.suppress(Exception):
                    self.get(f"/load?{reader}-{number}")

        def is_hit() -> bool:
            with contextlib.suppress(Exception):
                return self.get("/survivor").is_hit
            return False

        with ThreadPoolExecutor(2) as pool:
            self.addCleanup(done.set)
            pool.map(load, range(2))
            try:
                for _ in range(3):
                    eventually("a worker serves", is_hit)
                    for child in Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split():
                        # One that the last round killed may have been listed still.
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(int(child), signal.SIGKILL)
            finally:
                done.set()
        eventually("a worker serves", is_hit)
        self.change("/survivor")
        self.assertEqual(self.get("/survivor").body, b"2")

    def test_the_benchmarks_checker_finds_no_fault(self) -> None:
        options = f"bench lossy --cache {self.name} --servers 8 --seconds 5 --seed 1 --json"
        outcome = subprocess.run([LARKSPUR, *options.split()], capture_output=True, text=True, check=False)
        self.assertIn('"safety_violations":0,', outcome.stdout, outcome.stderr)
        self.assertGreater(json.loads(outcome.stdout)["bystander_hit_ratio"], 0.5, "the cache must be in use")
