"""A small cluster on loopback, in front of an origin whose pages all change at once."""

import http.client
import json
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import ClassVar
from urllib.parse import unquote, urlsplit

PATIENCE_S = 60


class Origin(BaseHTTPRequestHandler):
    """A page's body is the version, and its tag is its path's first segment."""

    version = 0
    revalidated: ClassVar[set[str]] = set()

    def do_GET(self) -> None:
        if "If-None-Match" in self.headers:
            Origin.revalidated.add(self.path)
        body = str(Origin.version)
        self.send_response(200)
        self.send_header("Cache-Control", "max-age=3600")
        self.send_header("ETag", f'"{body}"')
        self.send_header("Surrogate-Key", unquote(self.path.split("/")[1]).encode().decode("latin-1"))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_: object) -> None:
        pass


class Cluster:
    def __init__(self) -> None:
        self.origin = ThreadingHTTPServer(("127.0.0.1", 0), Origin)
        threading.Thread(target=self.origin.serve_forever, daemon=True).start()
        self.folder = tempfile.TemporaryDirectory()
        options = f"--servers 6 --intakes london,frankfurt,chicago --origin http://127.0.0.1:{self.origin.server_port}"
        command = [os.environ["LARKSPUR"], "up", "--dir", self.folder.name, *options.split()]
        self.up = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert self.up.stdout and self.up.stdout.readline().startswith("ready"), "the cluster did not start"
        manifest = json.loads(Path(self.folder.name, "cluster.json").read_text())
        self.token: str = manifest["publishers"][0]["token"]
        self.operator_token: str = manifest["operator_token"]
        self.intakes: list[str] = [node["http"] for node in manifest["nodes"] if node["role"] == "intake"]
        self.intake: str = self.intakes[0]
        self.edges = [urlsplit(node["http"]).netloc for node in manifest["nodes"] if node["role"] == "edge"]
        self.edge_pids: list[int] = [node["pid"] for node in manifest["nodes"] if node["role"] == "edge"]

    def stop(self) -> None:
        self.up.terminate()
        self.up.communicate()
        self.origin.shutdown()
        self.folder.cleanup()

    def versions(self, host: str, path: str) -> set[int]:
        """Reads the page at every edge."""
        return {int(request(edge, "GET", host, path)[1]) for edge in self.edges}

    def set_publisher(self, publisher: str, *options: str) -> None:
        """Returns once the change is in force everywhere."""
        file = next(Path(self.folder.name).rglob("publishers.jsonl"))
        command = [os.environ["LARKSPUR"], "publisher", "set", publisher, "--wait", "--file", str(file)]
        subprocess.run([*command, *options], check=True)


def request(address: str, method: str, host: str, path: str) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection(address, timeout=PATIENCE_S)
    try:
        connection.request(method, path, headers={"Host": host})
        reply = connection.getresponse()
        return reply.status, reply.read()
    finally:
        connection.close()


def eventually(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"it never came true that {what}"
        time.sleep(0.02)
