"""A cluster with a built-in edge for a shield, and the lines that make a Varnish or nginx its child."""

import argparse
import contextlib
import os
import queue
import random
import select
import socket
import socketserver
import tempfile
import threading
from collections.abc import Callable, Iterator
from http.client import HTTPResponse
from http.server import BaseHTTPRequestHandler
from typing import Generic, TypeVar

from rig import Cluster, Origin, OriginServer, port_of

AnyOrigin = TypeVar("AnyOrigin", bound=OriginServer)


class Shielded(Cluster):
    def __init__(self, stack: contextlib.ExitStack) -> None:
        super().__init__(stack, "mixed")
        self.gates = [self.gate_of(edge) for edge in self.edges if edge.get("cache")]
        self.gate = self.gates[0]
        self.shield = next(port_of(edge) for edge in self.edges if not edge.get("cache"))


class OtherSite(Origin):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"another site")


def varnish_lines(shield: int | None) -> str:
    """They go below all other VCL."""
    backend = f'backend shield {{ .host = "127.0.0.1:{shield}"; }}'
    return f"{backend} sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}" if shield else ""


def nginx_upstream(origin: int, shield: int | None) -> str:
    """Its name is `site`."""
    line = f"larkspur_shield http://127.0.0.1:{shield};" if shield else ""
    return f"upstream site {{ server 127.0.0.1:{origin} max_fails=0; {line} }}"


def hosts_of(publisher: str) -> list[str]:
    return [f"{publisher}.test", f"www.{publisher}.test"]


@contextlib.contextmanager
def serving(origin: AnyOrigin) -> Iterator[AnyOrigin]:
    with origin:
        threading.Thread(target=origin.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield origin
        finally:
            origin.shutdown()


def impostor_of(shield: int) -> contextlib.AbstractContextManager[OriginServer]:
    """A server with no key. It passes each demand on to that shield, and puts the label on a page of its own."""

    class Impostor(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            lines = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
            with socket.create_connection(("127.0.0.1", shield)) as far, HTTPResponse(far) as reply:
                far.sendall(f"GET {self.path} HTTP/1.1\r\n{lines}\r\n".encode())
                reply.begin()
            self.send_response(200)
            self.send_header("Larkspur-Label", reply.headers["Larkspur-Label"])
            self.send_header("Content-Length", "5")
            self.end_headers()
            with contextlib.suppress(ConnectionError):
                self.wfile.write(b"false")

        def log_message(self, *_: object) -> None:
            pass

    return serving(OriginServer(("127.0.0.1", 0), Impostor))


@contextlib.contextmanager
def unix_tunnel_to(port: int) -> Iterator[str]:
    """Yields the path of its socket."""

    class Tunnel(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(("127.0.0.1", port)) as far, contextlib.suppress(ConnectionError):
                other_end = {self.request: far, far: self.request}
                while data := (end := select.select(list(other_end), [], [])[0][0]).recv(65536):
                    other_end[end].sendall(data)

    with (
        tempfile.TemporaryDirectory() as folder,
        socketserver.ThreadingUnixStreamServer(path := f"{folder}/socket", Tunnel) as server,
    ):
        # A cache's workers may run as another user.
        os.chmod(folder, 0o755)
        os.chmod(path, 0o666)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield path
        finally:
            server.shutdown()


class Publishers(Generic[AnyOrigin]):
    """Each has an origin of its own, so that cases which run side by side see none of each other's purges or requests."""

    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster, make: Callable[[], AnyOrigin]) -> None:
        self.cluster, self.free = cluster, queue.Queue[tuple[str, AnyOrigin]]()
        for publisher in [*cluster.tokens][1:]:
            origin = stack.enter_context(serving(make()))
            hosts, url = ",".join(hosts_of(publisher)), f"http://127.0.0.1:{origin.server_port}"
            cluster.publisher("set", publisher, "--host", hosts, "--origin", url)
            self.free.put((publisher, origin))

    @contextlib.contextmanager
    def borrow(self) -> Iterator[tuple[str, AnyOrigin]]:
        publisher, origin = self.free.get()
        try:
            # The shield has the last case's copies.
            self.cluster.purge(publisher, all=True)
            yield publisher, origin
        finally:
            self.free.put((publisher, origin))


def argument_parser(about: str, steps: int) -> argparse.ArgumentParser:
    """For a script that runs random cases."""
    parser = argparse.ArgumentParser(
        description=about, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    seed = os.environ.get("TEST_SEED", random.randrange(10**9))
    parser.add_argument("--first", type=int, default=seed, help="seed")
    parser.add_argument("--cases", type=int, default=40, help="each with the next seed")
    parser.add_argument("--steps", type=int, default=steps, help="in each case")
    return parser
