"""Tags that follow a body."""

import contextlib
import http.client
import socket
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from unittest import mock

from rig import PATIENCE_S, Origin, eventually
from sites import Site
from traffic_server import FOLLOWING, Config
from traffic_server_case import PLAIN, SHIELDED, Case, scripted

LUA_COPYING = "function do_remap() ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(...) return ... end) end"
LUA_DAWDLING = """function do_remap()
    ts.hook(TS_LUA_HOOK_READ_RESPONSE_HDR, function() ts.sleep(0) end)
    ts.hook(TS_LUA_HOOK_SEND_RESPONSE_HDR, function() ts.sleep(0) end)
end"""
# The shield refuses it, so a child goes on to the origin.
REFUSED_HOST = "www.p0.example"
TAG = b"Surrogate-Key: late\r\n"


@dataclass
class Chunked:
    body: bytes = b"old"
    head: bytes = b""
    trailers: bytes = b""
    # The origin pauses this many bytes before the end, and for as long as `hold` lasts.
    pause_before: int = 0
    hold: threading.Event | None = None
    # It is sent once in place of the page.
    first_reply: bytes | None = None


CHUNKED: dict[str, Chunked] = defaultdict(Chunked)


def send_chunked(origin: Origin) -> None:
    page = CHUNKED[origin.path]
    if page.first_reply is not None:
        reply, page.first_reply, origin.close_connection = page.first_reply, None, True
        origin.wfile.write(reply)
        return
    hold, origin.close_connection = page.hold, False
    head = b"HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nTransfer-Encoding: chunked\r\n" + page.head
    whole = b"%s\r\n%x\r\n%s\r\n0\r\n%s\r\n" % (head, len(page.body), page.body, page.trailers)
    origin.wfile.write(whole[: len(whole) - page.pause_before])
    if page.pause_before:
        time.sleep(0.05)
        if hold:
            hold.wait(PATIENCE_S)
        origin.wfile.write(whole[-page.pause_before :])


class Trailers(Case):
    def setUp(self) -> None:
        self.enterContext(mock.patch.object(Origin, "do_GET", send_chunked))

    def ready(self, config: Config) -> Site:
        (site := self.start(config)).warm(self.page("ready")[0])
        return site

    def assert_tags_are_purged(self, config: Config, head: bytes = b"") -> None:
        site, pages = self.ready(config), {}
        for size in 1, 100_000:
            for pause in 0, 1, 15, 30:
                for name, trailers in ("plain", b""), ("sum", b"X-Sum: 1\r\n"), ("tag", TAG):
                    path = self.page(f"{size}/{pause}/{name}")[0]
                    CHUNKED[path] = Chunked(b"old" * size, head * (trailers == TAG), trailers, pause)
                    if trailers == TAG:
                        self.assertEqual(site.get(path).body, b"old" * size)
                        pages[path] = CHUNKED[path]
                    else:
                        site.warm(path)
        for page in pages.values():
            page.body = b"new"
        self.cluster.purge(tags=["late"])
        self.assertEqual([path for path in pages if site.get(path).body != b"new"], [], "old pages stay")

    def test_a_purge_reaches_a_tag_in_an_announced_trailer(self) -> None:
        self.assert_tags_are_purged(Config(PLAIN), b"Trailer: Surrogate-Key\r\n")

    def test_a_purge_reaches_a_tag_in_a_trailer_that_was_not_announced(self) -> None:
        self.assert_tags_are_purged(Config(PLAIN))

    def test_also_under_a_transform(self) -> None:
        self.assert_tags_are_purged(scripted(PLAIN, LUA_COPYING))

    def test_also_if_a_script_delays_the_reply(self) -> None:
        self.assert_tags_are_purged(scripted(PLAIN, LUA_DAWDLING))

    def test_also_through_a_shield_and_the_page_is_whole(self) -> None:
        self.assert_tags_are_purged(Config(SHIELDED))

    def test_a_page_is_kept_again_once_it_has_no_such_trailer(self) -> None:
        site, path = self.ready(Config(PLAIN)), self.page()[0]
        CHUNKED[path] = Chunked(trailers=TAG, pause_before=30)
        self.assertEqual([site.get(path).is_hit for _ in range(3)], [False] * 3)
        CHUNKED[path].trailers = b""
        site.warm(path)

    def test_a_page_is_kept_though_its_first_reader_has_it_already(self) -> None:
        site, path = self.ready(Config(PLAIN)), self.page()[0]
        CHUNKED[path] = Chunked(head=b'ETag: "1"\r\n', pause_before=5)

        def is_kept() -> bool:
            site.get(path, If_None_Match='"1"')
            time.sleep(0.2)
            return site.get(path, If_None_Match='"1"').is_hit

        eventually("the page is kept", is_kept)

    def assert_tag_is_purged(self, site: Site, path: str, host: str = "p0.example") -> None:
        self.assertEqual(site.get(path, host).body, b"old")
        CHUNKED[path].body = b"new"
        self.cluster.purge(tags=["late"])
        self.assertEqual(site.get(path, host).body, b"new")

    def test_a_purge_reaches_a_trailer_after_a_shield_has_refused(self) -> None:
        site, path = self.ready(Config(SHIELDED)), self.page()[0]
        CHUNKED[path] = Chunked(trailers=TAG)
        self.assert_tag_is_purged(site, path, REFUSED_HOST)

    def test_a_purge_reaches_a_trailer_after_a_redirect_that_forbids_storing(self) -> None:
        # The reader waits for its own write lock.
        records = FOLLOWING | {
            "http.redirect_use_orig_cache_key": 1,
            "cache.read_while_writer.max_retries": 1,
        }
        site, path = self.ready(Config(PLAIN, records)), self.page()[0]
        target = f"http://127.0.0.1:{self.cluster.origin_port}{path}"
        redirect = f"HTTP/1.1 302 Found\r\nLocation: {target}\r\nCache-Control: no-store\r\n"
        redirect += "Connection: close\r\nContent-Length: 0\r\n\r\n"
        CHUNKED[path] = Chunked(trailers=TAG, first_reply=redirect.encode())
        self.assert_tag_is_purged(site, path)

    def test_a_joiner_is_not_misled_by_old_http_or_by_data_like_a_last_chunk(self) -> None:
        site = self.ready(Config(PLAIN))
        for version, end in ("1.0", b""), ("1.1", b"\n0\n"):
            with self.subTest(version), contextlib.ExitStack() as stack:
                path, hold, replies = self.page(version)[0], threading.Event(), []
                CHUNKED[path] = Chunked(b"old" * 1_000_000 + end, b"", TAG, len(TAG) + 5, hold)
                for is_first in True, False:
                    reader = stack.enter_context(
                        socket.create_connection(("127.0.0.1", site.port), PATIENCE_S)
                    )
                    reader.sendall(f"GET {path} HTTP/{version}\r\nHost: p0.example\r\n\r\n".encode())
                    replies.append(stack.enter_context(http.client.HTTPResponse(reader)))
                    replies[-1].begin()
                    if is_first:
                        replies[0].read(3_000_000)
                        CHUNKED[path] = Chunked(b"new")
                        self.cluster.purge(tags=["late"])
                hold.set()
                with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
                    self.assertEqual(replies[1].read()[:9], b"new")

    def test_a_reader_who_joins_the_body_after_the_purge_does_not_get_it_whole(self) -> None:
        site, path = self.ready(Config(f"{PLAIN} @plugin=esi.so")), self.page()[0]
        template = f'<esi:include src="http://p0.example{path}"/>'.encode()
        CHUNKED[f"{path}whole"] = Chunked(template, b"X-Esi: 1\r\nContent-Type: text/html\r\n")

        def begin() -> http.client.HTTPResponse:
            connection = http.client.HTTPConnection("127.0.0.1", site.port, PATIENCE_S)
            self.addCleanup(connection.close)
            connection.request("GET", path, headers={"Host": "p0.example"})
            return connection.getresponse()

        # Readers can join once a fragment of 1 MB is stored.
        CHUNKED[path] = Chunked(b"old" * 1_000_000, b"", TAG, 30, hold := threading.Event())
        (first := begin()).read(2_900_000)
        CHUNKED[path] = Chunked(b"new")
        self.cluster.purge(tags=["late"])
        second = begin()
        self.assertEqual(site.get(f"{path}whole").body[:9], b"new")
        hold.set()
        self.assertEqual(len(first.read()), 100_000)
        with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
            self.assertEqual(second.read()[:9], b"new")
