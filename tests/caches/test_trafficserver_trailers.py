"""Tags that follow a body."""

import contextlib
import http.client
import itertools
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from unittest import mock

from joiners import WAYS_TO_ASK, ask, is_old_and_whole
from known_issue import known_issue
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
# With the line break that ends its chunk, this data looks like the end of a body.
FALSE_END = b"\n0\n"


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


class ChunkedCase(Case):
    def setUp(self) -> None:
        self.enterContext(mock.patch.object(Origin, "do_GET", send_chunked))

    def ready(self, config: Config) -> Site:
        (site := self.start(config)).warm(self.page("ready")[0])
        return site


class Trailers(ChunkedCase):
    def assert_tags_are_purged(self, config: Config, head: bytes = b"") -> None:
        site, pages = self.ready(config), {}
        for size in 1, 100_000:
            for pause in 0, 1, 15, 30:
                for name, trailers in ("plain", b""), ("sum", b"X-Sum: 1\r\n"), ("tag", TAG):
                    path = self.page(f"{size}/{pause}/{name}")[0]
                    CHUNKED[path] = Chunked(b"old" * size, head * (trailers == TAG), trailers, pause)
                    if trailers == TAG:
                        for _ in range(3):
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


class Joiners(ChunkedCase):
    """Readers who come while a body is arriving. They can join it once a fragment of 1 MB is stored."""

    @contextlib.contextmanager
    def arriving(self, site: Site, path: str, end: bytes, trailers: bytes = TAG) -> Iterator[None]:
        """The origin holds back the last chunk meanwhile, and the first reader must get the whole page."""
        body, hold = b"old" * 1_000_000 + end, threading.Event()
        self.addCleanup(hold.set)
        CHUNKED[path] = Chunked(body, b'ETag: "old"\r\n', trailers, len(trailers) + 5, hold)
        (first := ask(self, site, path)).read(len(body))
        yield
        hold.set()
        self.assertEqual(first.read(), b"")

    def test_no_reader_who_comes_after_the_purge_gets_the_old_page_whole(self) -> None:
        site = self.ready(Config(f"{PLAIN} @plugin=esi.so"))
        for way, end in itertools.product([*WAYS_TO_ASK, "head", "fragment"], [b"", FALSE_END]):
            path = self.page(f"{way}/{len(end)}")[0]
            template = f'<esi:include src="http://p0.example{path}"/>'.encode()
            CHUNKED[f"{path}-whole"] = Chunked(template, b"X-Esi: 1\r\nContent-Type: text/html\r\n")
            with self.subTest(way, end=end):
                with self.arriving(site, path, end):
                    CHUNKED[path] = Chunked(b"new")
                    self.cluster.purge(tags=["late"])
                    joiner = (
                        ask(self, site, f"{path}-whole") if way == "fragment" else ask(self, site, path, way)
                    )
                self.assertFalse(is_old_and_whole(joiner))

    def test_readers_who_can_be_cut_off_share_the_fetch(self) -> None:
        site = self.ready(Config(PLAIN))

        def is_shared(way: str, attempts: Iterator[int]) -> bool:
            with self.arriving(site, path := self.page(f"{way}/{next(attempts)}")[0], b"", b""):
                CHUNKED[path] = Chunked(b"another fetch")
                joiner = ask(self, site, path, way)
            return joiner.read() == b"old" * 1_000_000

        for way in "plain", "old-http", "conditional":
            eventually(f"a {way} reader joins", is_shared, way, itertools.count())

    def test_a_head_gets_a_hit_in_the_end_though_the_pages_first_reader_stalls(self) -> None:
        site, path = self.ready(Config(PLAIN, files={"storage.config": ". 256M"})), self.page()[0]
        CHUNKED[path] = Chunked(b"old" * 3_000_000, pause_before=5)
        ask(self, site, path)
        CHUNKED[path] = Chunked(b"another fetch", b"Cache-Control: no-store\r\n")
        eventually("it is a hit", lambda: "; hit" in ask(self, site, path, "head").headers["Cache-Status"])

    @known_issue("the joiner's reply broke off")
    def test_a_reader_who_joins_a_page_with_tags_in_its_trailer_gets_it_whole(self) -> None:
        site = self.ready(Config(PLAIN))
        # A reader goes to the origin if it comes before the first fragment is stored, or in a moment of doubt.
        for attempt in range(20):
            with self.arriving(site, path := self.page(attempt)[0], b""):
                joiner = ask(self, site, path)
            try:
                joiner.read()
            except (http.client.IncompleteRead, ConnectionError):
                self.fail("the joiner's reply broke off")
