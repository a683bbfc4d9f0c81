"""`larkspur follow` purges caches that know nothing of Larkspur, and readers then get real pages from them."""

import http.client
import itertools
import json
import os
import re
import shlex
import signal
import subprocess
import tempfile
import threading
import unittest
from collections.abc import Callable
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import Request, urlopen

from cluster import PATIENCE_S, Cluster, Origin, eventually, request

HOST = "p0.example"
MANUAL = (Path(__file__).parents[2] / "docs/publishers/feed.md").read_text()
SQUID = """
http_port {address} accel
cache_peer 127.0.0.1 parent {origin} 0 no-query no-digest no-netdb-exchange originserver
never_direct allow all
acl purge method PURGE
http_access allow purge localhost
http_access allow localhost
dns_nameservers 127.0.0.1
visible_hostname squid.example
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
"""
READERS = [
    {},
    {"Accept-Language": "de"},
    {"X-Forwarded-Proto": "https"},
    {"X-Forwarded-Proto": "https", "Accept-Language": "fr", "Host": "P0.example:443"},
]
Answer = tuple[int, dict[str, str]]
# Below the kernel's choice and `larkspur up`'s, so that nothing in the test's network takes one before its owner listens.
PORTS = itertools.count(2000)


def free_address() -> str:
    return f"127.0.0.1:{next(PORTS)}"


def status(address: str, path: str) -> int | None:
    with suppress(OSError):
        return request(address, "GET", HOST, path)[0]
    return None


def versions(cache: str, *paths: str) -> set[int]:
    """Reads each page as each kind of reader."""
    found = set()
    for path in paths:
        for headers in READERS:
            with closing(http.client.HTTPConnection(cache, timeout=PATIENCE_S)) as connection:
                connection.request("GET", path, headers={"Host": HOST} | headers)
                found.add(int(connection.getresponse().read()))
    return found


class VaryingOrigin(Origin):
    def end_headers(self) -> None:
        self.send_header("Vary", "Accept-Language")
        super().end_headers()


class RoomyServer(ThreadingHTTPServer):
    request_queue_size = 128


class Followed(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster()
        self.addCleanup(self.cluster.stop)
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.admin, self.given = free_address(), self.folder / "given"
        self.given.touch()
        self.origin = self.serve(VaryingOrigin)

    def serve(self, handler: type[BaseHTTPRequestHandler]) -> int:
        server = RoomyServer(("127.0.0.1", 0), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server.server_port

    def start(self, *command: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, env=os.environ | {"LARKSPUR_TOKEN": self.cluster.token})
        self.addCleanup(process.wait)
        # Squid removes its shared memory only if it is asked to stop, and SIGTERM makes it wait for its readers.
        self.addCleanup(process.send_signal, signal.SIGINT if "squid" in command[0] else signal.SIGTERM)
        return process

    def follow(self, cache: str, *options: str) -> subprocess.Popen[bytes]:
        command = [os.environ["LARKSPUR"], "follow", "--intake", ",".join(self.cluster.intakes)]
        command += ["--cursor-file", str(self.folder / "cursor"), "--admin", self.admin]
        follower = self.start(*command, "--purge-to", f"http://{cache}", *options)
        eventually("it is ready", lambda: status(self.admin, "/readyz") == 200)
        return follower

    def purge(self, *paths: str, **keys: list[str]) -> None:
        bearer = {"Authorization": f"Bearer {self.cluster.token}"}
        body = json.dumps(keys | {"urls": [f"https://{HOST}{path}" for path in paths]})
        purge = Request(f"{self.cluster.intakes[-1]}/v1/purges", body.encode(), bearer)

        def is_saved() -> bool:
            with suppress(OSError), urlopen(purge):
                return True
            return False

        eventually("the purge is saved", is_saved)

    def missed(self) -> set[str]:
        """The paths that a command which writes to `given` has got, once all purges so far have been passed on."""
        tag = os.urandom(8).hex()
        self.purge(tags=[tag])
        eventually("the command gets a later tag", lambda: tag in self.given.read_text())
        lines = map(json.loads, self.given.read_text().splitlines())
        return {url.removeprefix(f"https://{HOST}") for line in lines for url in line.get("urls", [])}


class TheManualsVarnish(Followed):
    def setUp(self) -> None:
        super().setUp()
        vcl, script = re.findall(r"```vcl\n(.*?)```\s*```sh\n(.*?)```", MANUAL, re.DOTALL)[0]
        varnishd, follow = script.replace("\\\n", "").splitlines()
        self.cache, self.purges = free_address(), free_address()
        config, state = self.folder / "default.vcl", self.folder / "varnish"
        config.write_text(vcl.replace("8080", str(self.origin)))
        self.assertIn("--purge-to http://127.0.0.1:6091 ", follow)
        varnishd = varnishd.replace("127.0.0.1:6091", self.purges).replace("-a :6081", f"-a {self.cache}")
        varnishd = varnishd.replace("/etc/varnish/default.vcl", str(config))
        self.command = [*varnishd.split(), "-F", "-j", "none", "-n", str(state), "-p", "thread_pool_min=30"]
        self.flush = shlex.split(follow)[-1].replace("varnishadm", f"varnishadm -n {state}")
        self.varnish = self.start(*self.command)
        eventually("Varnish answers", lambda: status(self.cache, "/up") == 200)

    def test_urls_are_purged_for_all_readers_with_no_flush_also_while_it_was_dead(self) -> None:
        follower = self.follow(self.purges)
        as_spelt = ["/plain", "/a,b", "/caf%c3%a9", "/list?b=2&a=1", "/s?q=o%27brien", "/%22Heroes%22"]
        # What is purged, and what readers ask for.
        pages = {path: path for path in as_spelt} | {
            "/wiki/A%2A": "/wiki/A*",
            "/t?q=d'arc": "/t?q=d%27arc",
            "/u?q=%22a%22": '/u?q="a"',
            "/blog/..%5Cbystander": "/blog/..\\bystander",
        }
        versions(self.cache, *pages.values(), "/bystander", "/later")
        first = Origin.version
        for is_dead in False, True:
            Origin.version += 1
            self.assertEqual(versions(self.cache, *pages.values()), {Origin.version - 1})
            if is_dead:
                follower.kill()
                follower.wait()
            self.purge(*pages, "/never-read")
            if is_dead:
                self.follow(self.purges, "--flush-with", f"cat >>{self.given}")
            eventually("the pages are new", lambda: versions(self.cache, *pages.values()) == {Origin.version})
            # A page can be new while the follower still sends its other spellings, which drop it once more.
            self.purge("/later")
            eventually("it has gone on", lambda: versions(self.cache, "/later") == {Origin.version})
            self.assertEqual(versions(self.cache, *pages.values()), {Origin.version})
        self.assertEqual(versions(self.cache, "/bystander"), {first})
        self.assertEqual(self.missed(), set())
        self.assertNotIn("purges_missed", self.given.read_text())
        self.assertEqual(request(self.cache, "PURGE", HOST, "/plain")[0], 403)

    def test_a_tag_leaves_it_unready_until_the_manuals_command_has_flushed(self) -> None:
        follower = self.follow(self.purges)
        versions(self.cache, "/news/a")
        Origin.version += 1
        self.purge(tags=["news"])
        eventually("it says so", lambda: b"--flush-with" in request(self.admin, "GET", HOST, "/readyz")[1])
        follower.kill()
        follower.wait()

        self.follow(self.purges, "--flush-with", f"cat >>{self.given}; {self.flush}")
        self.assertTrue(json.loads(self.given.read_text().splitlines()[0])["flush"])
        self.assertEqual(versions(self.cache, "/news/a"), {Origin.version})
        self.purge(prefixes=[f"{HOST}/blog"])
        eventually("the command gets the purge", lambda: f"{HOST}/blog" in self.given.read_text())

    def test_a_url_that_it_cannot_take_goes_to_the_command_and_an_outage_only_delays_one(self) -> None:
        self.follow(self.purges, "--max-lag", "3", "--flush-with", f"cat >>{self.given}")
        too_long = "/" + "x" * 40_000
        self.purge(too_long)
        self.assertEqual(self.missed(), {too_long})

        self.varnish.terminate()
        self.varnish.wait()
        self.purge("/plain")
        eventually("it is unready", lambda: status(self.admin, "/readyz") == 503)
        self.start(*self.command)
        eventually("it is ready again", lambda: status(self.admin, "/readyz") == 200)
        self.assertEqual(self.missed(), {too_long})


class OtherCaches(Followed):
    def mock(self, answer: Callable[[str], Answer]) -> str:
        class Cache(BaseHTTPRequestHandler):
            def do_PURGE(self) -> None:
                code, headers = answer(self.path)
                self.send_response(code)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        return f"127.0.0.1:{self.serve(Cache)}"

    def test_behind_squid_a_url_needs_the_command(self) -> None:
        squid, config = free_address(), self.folder / "squid.conf"
        config.write_text(SQUID.format(address=squid, origin=self.origin))
        self.start("/usr/sbin/squid", "-N", "-n", f"test{os.getpid()}", "-f", str(config))
        eventually("Squid answers", lambda: status(squid, "/up") == 200)
        self.follow(squid)
        versions(squid, "/hat")
        self.purge("/hat")
        eventually("it says why", lambda: b"answered 404" in request(self.admin, "GET", HOST, "/readyz")[1])

    def test_only_a_plain_200_or_204_from_a_cache_that_passes_the_probe_counts(self) -> None:
        misses: dict[str, Answer] = {f"/{code}": (code, {}) for code in (202, 301, 403, 404, 412, 503)}
        misses["/page"] = (200, {"ETag": '"a"'})
        answers: dict[str, Answer] = misses | {"/204": (204, {}), "/200": (200, {})}
        flush = ("--flush-with", f"cat >>{self.given}")
        caches = [
            (self.mock(lambda path: answers.get(path, (200, {}))), set(misses)),
            (self.mock(lambda path: answers.get(path, (404, {}))), set(answers)),
            (self.mock(lambda _: (200, {})) + "/ignored", set(answers)),
            (self.mock(lambda path: (200 if path.startswith("/purge/") else 405, {})) + "/purge", set()),
        ]
        for cache, expected in caches:
            self.given.write_text("")
            (self.folder / "cursor").unlink(missing_ok=True)
            follower = self.follow(cache, *flush)
            for path in answers:
                self.purge(path)
            self.assertEqual(self.missed(), expected, cache)
            follower.kill()
            follower.wait()

    def test_a_purge_during_an_outage_reaches_the_cache_afterwards(self) -> None:
        is_down = threading.Event()
        purged: list[str] = []

        def answer(path: str) -> Answer:
            if is_down.is_set():
                raise ConnectionAbortedError("the cache hangs up")
            purged.append(path)
            return 200, {}

        self.follow(self.mock(answer), "--max-lag", "3")
        is_down.set()
        self.purge("/hat")
        eventually("it is unready", lambda: status(self.admin, "/readyz") == 503)
        self.assertNotIn("/hat", purged)
        is_down.clear()
        eventually("it is ready again", lambda: status(self.admin, "/readyz") == 200)
        self.assertIn("/hat", purged)

    def test_a_cache_gets_a_url_only_once_the_one_before_has_dropped_it(self) -> None:
        at_back: list[str] = []
        at_front: list[tuple[str, int]] = []

        def back(path: str) -> Answer:
            at_back.append(path)
            # Its first answer sends the follower round again, long after a front beside it would have been purged.
            return (503 if at_back.count(path) == 1 and path == "/hat" else 200), {}

        def front(path: str) -> Answer:
            at_front.append((path, at_back.count(path)))
            return 200, {}

        options = ("--purge-to", f"http://{self.mock(front)}", "--flush-with", f"cat >>{self.given}")
        self.follow(self.mock(back), *options)
        self.purge("/hat")
        self.assertEqual(self.missed(), set())
        self.assertGreater(next(count for path, count in at_front if path == "/hat"), 4)
