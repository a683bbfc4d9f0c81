"""`larkspur follow` purges a stock Squid, which knows nothing of Larkspur."""

import json
import os
import signal
import socket
import subprocess
import tempfile
import unittest
from contextlib import suppress
from pathlib import Path
from urllib.request import Request, urlopen

from cluster import Cluster, Origin, eventually, request

HOST = "p0.example"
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


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def status(address: str, path: str) -> int | None:
    with suppress(OSError):
        return request(address, "GET", HOST, path)[0]
    return None


class StockSquid(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster()
        self.addCleanup(self.cluster.stop)
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.squid, self.admin = free_address(), free_address()
        config = self.folder / "squid.conf"
        config.write_text(SQUID.format(address=self.squid, origin=self.cluster.origin.server_port))
        self.squid_process = self.start(
            "/usr/sbin/squid", "-N", "-n", f"test{os.getpid()}", "-f", str(config)
        )
        eventually("Squid answers", lambda: status(self.squid, "/up") == 200)

    def start(self, *command: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, env=os.environ | {"LARKSPUR_TOKEN": self.cluster.token})
        self.addCleanup(process.wait)
        # Squid removes its shared memory only if it is asked to stop.
        self.addCleanup(process.send_signal, signal.SIGINT)
        return process

    def follow(self, *options: str) -> subprocess.Popen[bytes]:
        command = [os.environ["LARKSPUR"], "follow", "--intake", ",".join(self.cluster.intakes)]
        command += ["--cursor-file", str(self.folder / "cursor"), "--admin", self.admin]
        follower = self.start(*command, "--purge-to", f"http://{self.squid}", *options)
        eventually("it is ready", lambda: status(self.admin, "/readyz") == 200)
        return follower

    def purge(self, **keys: list[str]) -> None:
        bearer = {"Authorization": f"Bearer {self.cluster.token}"}
        purge = Request(f"{self.cluster.intakes[-1]}/v1/purges", json.dumps(keys).encode(), bearer)

        def is_saved() -> bool:
            with suppress(OSError), urlopen(purge):
                return True
            return False

        eventually("the purge is saved", is_saved)

    def versions(self, *paths: str) -> set[int]:
        return {int(request(self.squid, "GET", HOST, path)[1]) for path in paths}

    def test_urls_are_purged_as_they_are_spelt_also_those_that_came_while_it_was_dead(self) -> None:
        follower = self.follow()
        paths = ["/plain", "/a,b", "/caf%c3%a9", "/list?b=2&a=1"]
        self.versions(*paths, "/bystander")
        first = Origin.version
        for is_dead in False, True:
            Origin.version += 1
            self.assertEqual(self.versions(*paths), {Origin.version - 1})
            if is_dead:
                follower.kill()
                follower.wait()
            self.purge(urls=[f"https://{HOST}{path}" for path in [*paths, "/never-read"]])
            if is_dead:
                self.follow()
            eventually("Squid has the new pages", lambda: self.versions(*paths) == {Origin.version})
        self.assertEqual(self.versions("/bystander"), {first})
        eventually("it is ready", lambda: status(self.admin, "/readyz") == 200)

    def test_a_tag_leaves_it_unready_until_a_command_has_flushed(self) -> None:
        follower = self.follow()
        self.purge(tags=["news"])
        eventually("it says so", lambda: b"--flush-with" in request(self.admin, "GET", HOST, "/readyz")[1])
        follower.kill()
        follower.wait()

        given = self.folder / "given"
        self.follow("--flush-with", f"cat >>{given}")
        self.assertTrue(json.loads(given.read_text().splitlines()[0])["flush"])
        self.purge(prefixes=[f"{HOST}/blog"])
        eventually("the command gets the purge", lambda: f"{HOST}/blog" in given.read_text())

    def test_a_url_that_cannot_be_sent_as_it_is_spelt_goes_to_the_command(self) -> None:
        (given := self.folder / "given").touch()
        self.follow("--flush-with", f"cat >>{given}")
        self.purge(urls=[f"https://{HOST}/s?q=o'brien"])
        eventually("the command gets the purge", lambda: "o'brien" in given.read_text())

    def test_it_is_unready_while_the_cache_does_not_answer(self) -> None:
        self.follow("--max-lag", "3")
        self.squid_process.send_signal(signal.SIGINT)
        self.squid_process.wait()
        self.purge(urls=[f"https://{HOST}/plain"])
        eventually("it is unready", lambda: status(self.admin, "/readyz") == 503)
