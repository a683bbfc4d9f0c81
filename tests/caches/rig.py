"""A small cluster, an origin whose pages a test controls, and a reader."""

import contextlib
import gzip
import http.client
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from promises.processes import is_process_of

PATIENCE_S = 60
LARKSPUR = Path(os.environ["LARKSPUR"])
SMALL_WORLD = "--servers 6 --intakes london,frankfurt,paris"
# As the value of a header that the origin would otherwise send.
WITHHELD = "withheld"
# As a status.
HANGS_UP = 0
MODULES = Path(__file__).resolve().parents[2] / "modules"


@dataclass
class Page:
    """Its body is its version, unless it has a text."""

    version: int = 1
    text: str = ""
    status: int = 200
    error_has_headers: bool = False
    headers: dict[str, str] = field(default_factory=dict)
    requests: list[Message] = field(default_factory=list)
    protocols: list[str] = field(default_factory=list)
    # A request that finds this waits for it, once its reply has been chosen.
    hold: threading.Event | None = None
    # Its body is the request's X-Reader, whatever its date, and it is slow enough for readers to overlap.
    is_personal: bool = False
    # Its body has no stated length, and ends only then.
    unfinished_until: threading.Event | None = None


PAGES: dict[str, Page] = defaultdict(Page)


class Origin(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        page = PAGES[self.path.partition("?")[0]]
        status, hold, version = page.status, page.hold, page.version
        body = (page.text or str(version)).encode()
        headers = {"Cache-Control": "max-age=3600", "ETag": f'"{version}"'} | page.headers
        page.requests.append(self.headers)
        page.protocols.append(self.request_version)
        if page.is_personal:
            body, headers["ETag"] = self.headers.get("X-Reader", "").encode(), WITHHELD
            time.sleep(0.1)
            if self.headers["If-Modified-Since"]:
                status, body = 304, b""
        if headers.get("Content-Encoding") == "gzip":
            body = gzip.compress(body)
        if hold:
            hold.wait(PATIENCE_S)
        if status == HANGS_UP:
            return
        if status == 200 and self.headers["If-None-Match"] == headers["ETag"]:
            status, body = 304, b""
        elif status == 200 and (wanted := self.headers["Range"]):
            first, last = map(int, wanted.removeprefix("bytes=").split("-"))
            headers["Content-Range"] = f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"
            status, body = 206, body[first : last + 1]
        self.send_response(status)
        for name, value in headers.items():
            if (status < 500 or page.error_has_headers or name == "Retry-After") and value != WITHHELD:
                self.send_header(name, value)
        if "Content-Type" not in headers:
            self.send_header("Content-Type", "text/html")
        if not page.unfinished_until:
            self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(body)
        if page.unfinished_until:
            page.unfinished_until.wait(PATIENCE_S)

    def log_message(self, *_: object) -> None:
        pass


class OriginServer(ThreadingHTTPServer):
    request_queue_size = 128


@dataclass
class Reply:
    status: int
    headers: Message
    body: bytes

    @property
    def cache_status(self) -> str:
        return self.headers["Cache-Status"] or ""

    @property
    def is_hit(self) -> bool:
        return self.cache_status.endswith("; hit")


def send(
    port: int,
    method: str,
    path: str,
    headers: dict[str, str],
    body: str | None = None,
    source: str = "127.0.0.1",
    to: str = "127.0.0.1",
) -> Reply:
    connection = http.client.HTTPConnection(to, port, PATIENCE_S, (source, 0))
    with contextlib.closing(connection):
        connection.request(method, path, body, headers)
        reply = connection.getresponse()
        return Reply(reply.status, reply.headers, reply.read())


def read_together(port: int, path: str, readers: list[str]) -> list[str]:
    def read(reader: str) -> str:
        return send(port, "GET", path, {"Host": "p0.example", "X-Reader": reader}).body.decode()

    with ThreadPoolExecutor(len(readers)) as pool:
        return list(pool.map(read, readers))


def eventually(what: str, holds: Callable[..., object], *arguments: object) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds(*arguments):
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.02)


def within(seconds: float, holds: Callable[[], object]) -> bool:
    """For a known issue, whose test would otherwise always spend its whole patience."""
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


# These lie below the ports of the kernel's choice, of `larkspur up`, and of the defaults.
PORTS = itertools.cycle(random.sample(range(1100, 7400), 6300))


def free_port() -> int:
    """Nobody else gets it later, since an agent takes whatever listens where a cache did for an unguarded cache."""
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := next(PORTS)))
            return port


def port_of(node: dict[str, Any]) -> int:
    return urlsplit(node["http"]).port or 0


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def running(*command: str | Path, **options: Any) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()
            try:
                process.wait(PATIENCE_S)
            except subprocess.TimeoutExpired:
                # traffic_manager can deadlock in its handler of the signal.
                process.kill()
                if "traffic_manager" not in command:
                    raise


class Cluster:
    """`larkspur up --cache`. Tests put caches of their own beside the agent of one edge."""

    def __init__(
        self, stack: contextlib.ExitStack, cache: str, world: str = SMALL_WORLD, publishers: int = 8
    ) -> None:
        origin = stack.enter_context(OriginServer(("127.0.0.1", 0), Origin))
        threading.Thread(target=origin.serve_forever, daemon=True).start()
        stack.callback(origin.shutdown)
        self.origin_port = origin.server_port
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        options = f"--cache {cache} --publishers {publishers} {world}"
        options += f" --origin http://127.0.0.1:{self.origin_port}"
        up = stack.enter_context(
            running(LARKSPUR, "up", "--dir", self.folder, *options.split(), stdout=subprocess.PIPE)
        )
        assert up.stdout and up.stdout.readline().startswith("ready"), "the cluster did not start"
        manifest = json.loads((self.folder / "cluster.json").read_text())
        self.tokens = {publisher["id"]: publisher["token"] for publisher in manifest["publishers"]}
        self.intake_port = port_of(manifest["nodes"][0])
        self.edges = [node for node in manifest["nodes"] if node["role"] == "edge"]
        # Alone in its city, so that a fault can be aimed at it.
        cities = [edge["city"] for edge in self.edges]
        self.edge = next(edge for edge in self.edges if cities.count(edge["city"]) == 1)
        self.gate = self.gate_of(self.edge)

    def gate_of(self, edge: dict[str, Any]) -> Path:
        return self.folder / "nodes" / str(edge["name"]) / "gate"

    def purge(self, publisher: str = "p0", wait: bool = True, **request: object) -> str:
        headers = {"Authorization": f"Bearer {self.tokens[publisher]}", "Content-Type": "application/json"}
        path = "/v1/purges?wait=applied" if wait else "/v1/purges"
        reply = send(self.intake_port, "POST", path, headers, json.dumps(request))
        assert reply.status == 200, reply
        return str(json.loads(reply.body)["id"])

    def await_receipt(self, purge: str) -> None:
        path, headers = f"/v1/purges/{purge}", {"Authorization": f"Bearer {self.tokens['p0']}"}
        eventually(
            "it is done", lambda: json.loads(send(self.intake_port, "GET", path, headers).body)["done"]
        )

    def fault(self, kind: str, seconds: float) -> None:
        fault: dict[str, object] = {"fault": kind, "for_ms": seconds * 1000}
        if kind == "partition":
            fault["sides"] = [[self.edge["city"]], ["rest"]]
        else:
            fault |= {"where": self.edge["city"], "role": "edge", "count": 1}
        self.apply(fault)

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        """Freezes the edge's agent for as long as a test needs, which on a busy machine no set time would."""

        def process() -> int:
            nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
            pid = next(node["pid"] for node in nodes if node["name"] == self.edge["name"])
            return pid if is_process_of(self.edge["name"], pid, self.folder) else 0

        eventually("the agent runs", process)
        os.kill(pid := process(), signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def apply(self, fault: dict[str, object], strike: str = "agent") -> None:
        subprocess.check_output(
            [LARKSPUR, "fault", "--dir", self.folder, "--strike", strike, json.dumps(fault)]
        )

    def publisher(self, *arguments: str) -> None:
        file = self.folder / "nodes" / "publishers.jsonl"
        subprocess.check_output([LARKSPUR, "publisher", "--file", file, *arguments], stderr=subprocess.STDOUT)
