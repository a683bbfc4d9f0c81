"""Tags that follow a body."""

import itertools
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from unittest import mock

from joiners import (
    OLD_BODY,
    TAG,
    arriving,
    ask,
    assert_joiners_get_their_own_page,
    assert_slow_page_is_stored,
)
from rig import Origin, eventually
from sites import Site
from traffic_server import FOLLOWING, Config
from traffic_server_case import PLAIN, SHIELDED, Case, scripted

LUA_COPYING = "function do_remap() ts.hook(TS_LUA_RESPONSE_TRANSFORM, function(...) return ... end) end"
LUA_DAWDLING = """function do_remap()
    ts.hook(TS_LUA_HOOK_READ_RESPONSE_HDR, function() ts.sleep(0) end)
    ts.hook(TS_LUA_HOOK_SEND_RESPONSE_HDR, function() ts.sleep(0) end)
end"""
LUA_NOTING = """function do_remap()
    ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function()
        local file = io.open("FILE", "a"); file:write("."); file:close()
    end)
end"""
# The shield refuses it, so a child goes on to the origin.
REFUSED_HOST = "www.p0.example"
# With the line break that ends its chunk, this data looks like the end of a body.
FALSE_END = b"\n0\n"


@dataclass
class Chunked:
    body: bytes = b"old"
    head: bytes = b""
    trailers: bytes = b""
    # The origin pauses this many bytes before the end.
    pause_before: int = 0
    # It is sent once in place of the page.
    first_reply: bytes | None = None


CHUNKED: dict[str, Chunked] = defaultdict(Chunked)


def send_chunked(origin: Origin) -> None:
    page = CHUNKED[origin.path]
    if page.first_reply is not None:
        reply, page.first_reply, origin.close_connection = page.first_reply, None, True
        origin.wfile.write(reply)
        return
    origin.close_connection = False
    head = b"HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nTransfer-Encoding: chunked\r\n" + page.head
    whole = b"%s\r\n%x\r\n%s\r\n0\r\n%s\r\n" % (head, len(page.body), page.body, page.trailers)
    origin.wfile.write(whole[: len(whole) - page.pause_before])
    if page.pause_before:
        time.sleep(0.05)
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

    def test_a_head_gets_a_hit_in_the_end_though_the_pages_first_reader_stalls(self) -> None:
        site, path = self.ready(Config(PLAIN, files={"storage.config": ". 256M"})), self.page()[0]
        CHUNKED[path] = Chunked(b"old" * 3_000_000, pause_before=5)
        ask(self, site, path)
        CHUNKED[path] = Chunked(b"another fetch", b"Cache-Control: no-store\r\n")
        eventually("it is a hit", lambda: "; hit" in ask(self, site, path, "head").headers["Cache-Status"])


class Joiners(Case):
    def test_no_reader_joins_a_page_that_a_trailer_calls_private_or_purged(self) -> None:
        site = self.start(Config(f"{PLAIN} @plugin=esi.so"))
        assert_joiners_get_their_own_page(self, self.cluster, site, site, has_esi=True)

    def test_data_that_looks_like_a_last_chunk_lets_no_reader_join(self) -> None:
        site, path = self.start(Config(PLAIN)), self.page()[0]
        with arriving(self, site, path, TAG, OLD_BODY + FALSE_END):
            self.assertEqual(ask(self, site, path).headers["ETag"], '"new"')

    def test_a_reader_waits_for_a_body_that_ends_soon(self) -> None:
        lookups = self.cluster.folder / self.id()
        site, numbers = (
            self.start(scripted(PLAIN, LUA_NOTING.replace("FILE", str(lookups)))),
            itertools.count(),
        )

        def joins() -> bool:
            path = self.page(next(numbers))[0]
            with ThreadPoolExecutor() as pool, arriving(self, site, path, b"") as may_end:
                before, reply = lookups.read_text(), pool.submit(site.get, path)
                eventually("it has found the copy", lambda: lookups.read_text() != before)
                may_end.set()
            return reply.result().body == OLD_BODY

        # A reader who comes in a moment of doubt asks the origin.
        eventually("a reader gets the first body", joins)

    def test_a_slow_page_is_stored_though_its_other_readers_have_fetched_for_themselves(self) -> None:
        assert_slow_page_is_stored(self, self.start(Config(PLAIN)))
