"""Tags that follow a body."""

import contextlib
import http.client
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from unittest import mock

from rig import PATIENCE_S, Origin
from sites import Site
from traffic_server import Config
from traffic_server_case import PLAIN, SHIELDED, Case, scripted

LUA_COPYING = "function do_remap() ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(...) return ... end) end"
LUA_DAWDLING = """function do_remap()
    ts.hook(TS_LUA_HOOK_READ_RESPONSE_HDR, function() ts.sleep(0) end)
    ts.hook(TS_LUA_HOOK_SEND_RESPONSE_HDR, function() ts.sleep(0) end)
end"""
TAG = b"Surrogate-Key: late\r\n"


@dataclass
class Chunked:
    body: bytes = b"old"
    head: bytes = b""
    trailers: bytes = b""
    # The origin pauses this many bytes before the end, and for as long as `hold` lasts.
    pause_before: int = 0
    hold: threading.Event | None = None


CHUNKED: dict[str, Chunked] = defaultdict(Chunked)


def send_chunked(origin: Origin) -> None:
    page = CHUNKED[origin.path]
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
