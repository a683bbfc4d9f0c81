"""A purge that has arrived whole takes effect, although its sender does not wait for the reply."""

import contextlib
import itertools
import json
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import sites
import traffic_server
from known_issue import known_issue
from nginx_case import lines_in_manual
from rig import PATIENCE_S, eventually, free_port, is_listening, port_of, send, within
from traffic_server import PLUGIN, Config
from traffic_server_case import PLAIN, Case

DATA, HEADERS, RST_STREAM, SETTINGS = 0, 1, 3, 4
END_STREAM, ACK, END_HEADERS, CANCEL = 1, 1, 4, 8


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


def http2(method: str, path: str, token: str, scheme: str, body: bytes, stream: int = 1) -> bytes:
    lines = {":method": method, ":scheme": scheme, ":authority": "p0.example", ":path": path}
    lines["authorization"] = f"Bearer {token}"
    lines |= {"content-length": str(len(body))} if body else {}
    # HPACK's literals, each of under 127 bytes.
    head = b"".join(b"\0%c%b%c%b" % (len(a), a.encode(), len(b), b.encode()) for a, b in lines.items())
    if body:
        return frame(HEADERS, END_HEADERS, stream, head) + frame(DATA, END_STREAM, stream, body)
    return frame(HEADERS, END_HEADERS | END_STREAM, stream, head)


@dataclass
class Door:
    port: int
    protocol: str = "http/1.1"
    is_tls: bool = False
    # The purge is a POST to an intake's own API.
    is_api: bool = False
    # A cache gives up a connection whose handshake it cannot finish, before any module hears of a request.
    needs_handshake: bool = True
    body: bytes = b""
    is_chunked: bool = False
    # In 1.2 the server has the handshake's last word. In 1.3 it writes its tickets after the request may have come.
    tls_version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_2

    def send(self, path: str, token: str) -> socket.socket:
        sender = self.connect()
        sender.sendall(self.request(path, token))
        return sender

    def connect(self) -> socket.socket:
        sender = socket.create_connection(("127.0.0.1", self.port), PATIENCE_S)
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.is_tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.maximum_version = self.tls_version
            context.set_alpn_protocols([self.protocol])
            sender = context.wrap_socket(sender)
        if self.protocol == "h2":
            sender.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0))
            heard = b""
            while self.needs_handshake and frame(SETTINGS, ACK, 0) not in heard:
                heard += sender.recv(4096)
        return sender

    def request(self, path: str, token: str) -> bytes:
        method, body = "PURGE", self.body
        if self.is_api:
            method, path, body = "POST", "/v1/purges", json.dumps({"urls": [f"p0.example{path}"]}).encode()
        if self.protocol == "h2":
            return http2(method, path, token, "https" if self.is_tls else "http", body)
        lines = f"Host: p0.example\r\nAuthorization: Bearer {token}"
        if self.is_chunked:
            lines, body = (
                lines + "\r\nTransfer-Encoding: chunked",
                b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body),
            )
        elif body:
            lines += f"\r\nContent-Length: {len(body)}"
        return f"{method} {path} HTTP/1.1\r\n{lines}\r\n\r\n".encode() + body

    def endings(self) -> list[str]:
        return ["close", "reset"] + ["cancel"] * (self.protocol == "h2")


def hang_up(sender: socket.socket, ending: str) -> None:
    if ending == "reset":
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    if ending == "cancel":
        sender.sendall(frame(RST_STREAM, 0, 1, CANCEL.to_bytes(4)))
    sender.close()


class Refusal(BaseHTTPRequestHandler):
    server: "Refuser"

    def do_PURGE(self) -> None:
        self.server.asked.setdefault(urlsplit(self.path).path, threading.Event()).wait(PATIENCE_S)
        with contextlib.suppress(ConnectionError):
            self.send_error(503)

    def log_message(self, *_: object) -> None:
        pass


class Refuser(ThreadingHTTPServer):
    """An intake that holds each purge until its event is set."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Refusal)
        self.asked: dict[str, threading.Event] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()


class HangUps(Case):
    numbers = itertools.count()

    def is_saved(self, path: str) -> bool:
        token = {"Authorization": f"Bearer {self.cluster.tokens['p0']}"}
        reply = send(self.cluster.intake_port, "GET", f"/v1/purges?url=p0.example{path}", token)
        return reply.status == 200 and bool(json.loads(reply.body)["purges"])

    def await_saved(self, paths: list[str]) -> None:
        for path in paths:
            eventually(f"{path} is purged", self.is_saved, path)

    def assert_none_is_lost(self, *doors: Door, first: Refuser | None = None) -> None:
        """With `first`, the sender goes once that intake has been asked, and before it refuses."""
        for door, ending in ((it, ending) for it in doors for ending in it.endings()):
            with self.subTest(door, ending=ending):
                paths = [f"/hung-up/{next(self.numbers)}" for _ in range(1 if first else 10)]
                for path in paths:
                    sender = door.send(path, self.cluster.tokens["p0"])
                    if first:
                        eventually("it is asked", first.asked.__contains__, path)
                    hang_up(sender, ending)
                    if first:
                        # The cache has had its turn to notice by the time it answers another request.
                        send(doors[0].port, "GET", "/readyz", {"Host": "balancer"})
                        first.asked[path].set()
                self.await_saved(paths)

    def assert_no_pipelined_one_is_lost(self, *doors: Door) -> None:
        for door, ending in ((it, ending) for it in doors for ending in it.endings()):
            with self.subTest(door, ending=ending):
                # More than one read's worth.
                paths = [f"/pipelined/{next(self.numbers)}" for _ in range(100)]
                sender = door.connect()
                sender.sendall(b"".join(door.request(path, self.cluster.tokens["p0"]) for path in paths))
                hang_up(sender, ending)
                self.await_saved(paths)

    def nginx(self, *intakes: int, setting: str = "", http: str = "") -> list[Door]:
        lines = lines_in_manual("nginx.md", "larkspur_purge_location").split("server {")[1].rstrip()[:-1]
        servers = " backup;".join(f"server 127.0.0.1:{port} max_fails=0" for port in reversed(intakes))
        lines += f"listen 127.0.0.1:{(port := free_port())} http2; {setting}"
        upstream = f"upstream intakes {{ {servers}; }} {http}"
        site = self.enterContext(sites.nginx(sites.beside(self.cluster), lines, upstream))
        return [Door(site.port), Door(port, "h2")]

    def varnish(self, *intakes: int) -> list[Door]:
        vcl = "".join(
            f'backend at{it} {{ .host = "127.0.0.1:{it}"; }} sub vcl_init {{ larkspur.add_intake(at{it}); }}'
            for it in intakes
        )
        site = self.enterContext(sites.varnish(sites.beside(self.cluster), vcl, "-p", "feature=+http2"))
        return [Door(site.port), Door(site.port, "h2")]

    def trafficserver(self, *intakes: int) -> list[Door]:
        site, port = sites.beside(self.cluster).new_site(), free_port()
        options = "".join(f" --intake http://127.0.0.1:{intake}" for intake in intakes)
        files = {"plugin.config": f"{PLUGIN} --gate {self.cluster.gate}{options}"}
        remap = PLAIN.replace("ORIGIN", f"http://127.0.0.1:{self.cluster.origin_port}")
        Config(remap, files=files).write(site.folder, self.cluster.gate, site.port, port)
        self.enterContext(site.running(*traffic_server.command(site.folder)))
        # Traffic Server opens its ports one after another.
        eventually("it listens for TLS", is_listening, port)
        return [Door(site.port), Door(port, is_tls=True), Door(port, "h2", is_tls=True)]

    def assert_loses_none(self, start: Callable[..., list[Door]]) -> None:
        intake = self.cluster.intake_port
        self.assert_none_is_lost(*start(intake))
        first = self.enterContext(Refuser())
        self.addCleanup(first.shutdown)
        self.assert_none_is_lost(*start(first.server_port, intake), first=first)

    def test_at_nginx(self) -> None:
        self.assert_loses_none(self.nginx)

    def test_at_an_nginx_that_delays_requests(self) -> None:
        zone = "limit_req_zone $host zone=all:1m rate=50r/s;"
        doors = self.nginx(self.cluster.intake_port, setting="limit_req zone=all burst=99;", http=zone)
        self.assert_none_is_lost(*doors)

    def test_at_nginx_with_a_body(self) -> None:
        for buffering in "on", "off":
            doors = self.nginx(self.cluster.intake_port, setting=f"proxy_request_buffering {buffering};")
            self.assert_none_is_lost(*(replace(door, body=b"{}") for door in doors))

    def test_nginx_frees_the_connection_of_a_purge_that_fails_after_its_sender_has_gone(self) -> None:
        intake = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        intake.settimeout(PATIENCE_S)
        plain, door = self.nginx(intake.getsockname()[1], setting="location = /count { stub_status; }")

        def connections() -> bytes:
            return send(plain.port, "GET", "/count", {"Host": "p0.example"}).body.split()[2]

        for ending in door.endings():
            sender = door.send("/abandoned", self.cluster.tokens["p0"])
            with intake.accept()[0]:
                hang_up(sender, ending)
                # nginx has had its turn to notice by the time it answers another request.
                connections()
        eventually("only the one that asks is open", lambda: connections() == b"1")

    def test_pipelined_at_nginx(self) -> None:
        folder, port = sites.beside(self.cluster).new_site().folder, free_port()
        folder.mkdir(exist_ok=True)
        file = traffic_server.write_certificate(folder)
        tls = f"listen 127.0.0.1:{port} ssl; ssl_protocols TLSv1.2 TLSv1.3;"
        tls += f"ssl_certificate {file}; ssl_certificate_key {file};"
        plain = self.nginx(self.cluster.intake_port, setting=tls)[0]
        doors = [plain, Door(port, is_tls=True), Door(port, is_tls=True, tls_version=ssl.TLSVersion.TLSv1_3)]
        self.assert_no_pipelined_one_is_lost(*doors, *(replace(door, body=b"{}") for door in doors))

    def assert_a_pipeline_ends_whole(self, door: Door) -> None:
        """First the sender reads the replies, and then it does not."""
        for reads_replies in True, False:
            paths = [f"/pipelined/{next(self.numbers)}" for _ in range(10)]
            with door.connect() as sender:
                sender.sendall(b"".join(door.request(path, self.cluster.tokens["p0"]) for path in paths))
                heard = b""
                while reads_replies and heard.count(b" 200 OK") < len(paths):
                    heard += sender.recv(4096) or self.fail("it hung up")
            self.await_saved(paths[:1])
            time.sleep(2)
            self.assertTrue(
                all(map(self.is_saved, paths)), "a loss" if reads_replies else "the rest were dropped"
            )

    @known_issue("the rest were dropped")
    def test_a_pipeline_outlives_its_sender_at_varnish(self) -> None:
        self.assert_a_pipeline_ends_whole(self.varnish(self.cluster.intake_port)[0])

    @known_issue("the rest were dropped")
    def test_a_pipeline_outlives_its_sender_at_traffic_server(self) -> None:
        self.assert_a_pipeline_ends_whole(self.trafficserver(self.cluster.intake_port)[0])

    @known_issue("they were dropped")
    def test_an_intake_takes_many_purges_that_are_cancelled_at_once(self) -> None:
        paths = {stream: f"/cancelled/{stream}" for stream in range(1, 100, 2)}
        frames = (
            http2("PURGE", path, self.cluster.tokens["p0"], "http", b"", stream)
            + frame(RST_STREAM, 0, stream, CANCEL.to_bytes(4))
            for stream, path in paths.items()
        )
        with Door(self.cluster.intake_port, "h2").connect() as sender:
            sender.sendall(b"".join(frames))
            self.assertTrue(within(5, lambda: all(map(self.is_saved, paths.values()))), "they were dropped")

    def test_pipelined_at_the_built_in_edge_and_an_intake(self) -> None:
        edge = next(port_of(edge) for edge in self.cluster.edges if not edge.get("cache"))
        intake = self.cluster.intake_port
        self.assert_no_pipelined_one_is_lost(Door(edge), Door(intake), Door(intake, is_api=True))

    def test_at_traffic_server_with_a_body(self) -> None:
        def with_bodies(*intakes: int) -> list[Door]:
            doors = [replace(door, body=b"{}") for door in self.trafficserver(*intakes)]
            return [*doors, replace(doors[1], is_chunked=True)]

        self.assert_loses_none(with_bodies)

    def test_traffic_server_purges_nothing_for_a_body_that_an_intake_refuses(self) -> None:
        door, token = self.trafficserver(self.cluster.intake_port)[1], self.cluster.tokens["p0"]
        for is_chunked in False, True:
            hang_up(replace(door, body=b'{"a":1}', is_chunked=is_chunked).send("/refused", token), "close")
        with replace(door, body=b"x" * 5000).send("/refused", token) as sender:
            self.assertIn(b" 400 ", sender.recv(20))
        hang_up(replace(door, body=b"x" * 5000, is_chunked=True).send("/refused", token), "close")
        self.assert_none_is_lost(door)
        self.assertFalse(self.is_saved("/refused"))

    def test_at_traffic_server_on_a_new_connection_of_tls_1_3(self) -> None:
        door = self.trafficserver(self.cluster.intake_port)[1]
        self.assert_none_is_lost(replace(door, tls_version=ssl.TLSVersion.TLSv1_3))

    def test_at_varnish(self) -> None:
        self.assert_loses_none(self.varnish)

    def test_at_traffic_server(self) -> None:
        self.assert_loses_none(self.trafficserver)

    def test_at_the_built_in_edge(self) -> None:
        port = next(port_of(edge) for edge in self.cluster.edges if not edge.get("cache"))
        self.assert_none_is_lost(Door(port), Door(port, "h2", needs_handshake=False))

    def test_at_an_intake(self) -> None:
        ways = itertools.product(["http/1.1", "h2"], [False, True])
        port = self.cluster.intake_port
        self.assert_none_is_lost(*(Door(port, it, is_api=api, needs_handshake=False) for it, api in ways))
