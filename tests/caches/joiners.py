"""Readers who come while a chunked body is arriving for another."""

import contextlib
import http.client
import itertools
import socket
import threading
import time
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from rig import PAGES, PATIENCE_S, Cluster, Origin, Reply, eventually
from sites import Site

# The request line's method and version, and any further header.
WAYS_TO_ASK = {
    "plain": ("GET", "HTTP/1.1"),
    "old-http": ("GET", "HTTP/1.0"),
    "conditional": ("GET", 'HTTP/1.1\r\nIf-None-Match: "old"'),
    "range": ("GET", "HTTP/1.1\r\nRange: bytes=0-8"),
    "head": ("HEAD", "HTTP/1.1"),
}
PLAIN_ANSWER = Origin.do_GET
TAG, PRIVATE = b"Surrogate-Key: late\r\n", b"Cache-Control: private\r\n"
# Traffic Server lets readers join once it has stored 1 MB.
OLD_BODY = b"old" * 700_000


def ask(test: unittest.TestCase, site: Site, path: str, way: str = "plain") -> http.client.HTTPResponse:
    """Returns once the reply's head has come."""
    method, rest = WAYS_TO_ASK[way]
    reader = test.enterContext(socket.create_connection(("127.0.0.1", site.port), PATIENCE_S))
    reader.sendall(f"{method} {path} {rest}\r\nHost: p0.example\r\n\r\n".encode())
    reply = test.enterContext(http.client.HTTPResponse(reader, method=method))
    reply.begin()
    return reply


def read(test: unittest.TestCase, site: Site, path: str, way: str = "plain") -> Reply:
    reply = ask(test, site, path, way)
    return Reply(reply.status, reply.headers, reply.read())


@contextlib.contextmanager
def arriving(
    test: unittest.TestCase, site: Site, path: str, trailers: bytes, body: bytes = OLD_BODY
) -> Iterator[threading.Event]:
    """A reader has had most of the old page, which ends when the event is set or the block ends. Others get the new."""
    may_end, page, requests = threading.Event(), PAGES[path], itertools.count()
    page.text, page.headers["ETag"] = "new", '"new"'
    PAGES[f"{path}-whole"].text = f'<p><esi:include src="http://p0.example{path}"/>'
    PAGES[f"{path}-whole"].headers["X-Esi"] = "1"

    def answer(origin: Origin) -> None:
        if origin.path != path or next(requests):
            return PLAIN_ANSWER(origin)
        head = b'Cache-Control: max-age=3600\r\nETag: "old"\r\nConnection: close\r\n'
        origin.wfile.write(b"HTTP/1.1 200 OK\r\n%sTransfer-Encoding: chunked\r\n\r\n" % head)
        origin.wfile.write(b"%x\r\n%s\r\n" % (len(body), body))
        may_end.wait(PATIENCE_S)
        origin.wfile.write(b"0\r\n%s\r\n" % trailers)

    site.warm(f"{path}-probe")
    with mock.patch.multiple(Origin, do_GET=answer, do_HEAD=PLAIN_ANSWER, create=True):
        try:
            # nginx holds back the end of a buffer.
            (first := ask(test, site, path)).read(max(0, len(body) - 100_000))
            yield may_end
        finally:
            may_end.set()
        # A Varnish with no shield fails a body at any trailer.
        with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
            first.read()


def assert_joiners_get_their_own_page(
    test: unittest.TestCase, cluster: Cluster, first: Site, second: Site, has_esi: bool = False
) -> None:
    """Readers of `second` come while a fetch of `first` awaits a trailer that forbids sharing. Each gets a whole reply."""
    ways = [*WAYS_TO_ASK] + ["fragment"] * has_esi
    # At Traffic Server, readers of a short body wait for it to be stored.
    courses = (OLD_BODY, False), (OLD_BODY, True), (OLD_BODY[:60_000], True)
    for number, (trailers, (body, ends_soon)) in enumerate(itertools.product([TAG, PRIVATE], courses)):
        path = f"/{test.id()}/{first.port}/{second.port}/{number}"
        second.warm(f"{path}-probe")
        with ThreadPoolExecutor(len(ways)) as pool, arriving(test, first, path, trailers, body) as may_end:
            cluster.purge(tags=["late"])
            asked = [(f"{path}-whole", "plain") if way == "fragment" else (path, way) for way in ways]
            readers = [pool.submit(read, test, second, *request) for request in asked]
            if ends_soon:
                # Nothing shows when a reader has begun to wait. If that is later, this only shows less.
                time.sleep(0.5)
                may_end.set()
            got = {way: reader.result() for way, reader in zip(ways, readers, strict=True)}
        expected = dict.fromkeys(WAYS_TO_ASK, ('"new"', b"new")) | {"head": ('"new"', b"")}
        if has_esi:
            test.assertEqual(got.pop("fragment").body[:9], b"<p>new", trailers)
        test.assertEqual(
            {way: (it.headers["ETag"], it.body[:9]) for way, it in got.items()}, expected, trailers
        )


def assert_slow_page_is_stored(test: unittest.TestCase, site: Site) -> None:
    """Its other readers have fetched for themselves, and have not displaced the first body."""

    def is_stored(attempts: Iterator[int]) -> bool:
        with arriving(test, site, path := f"/{test.id()}/{site.port}/{next(attempts)}", b""):
            test.assertEqual([site.get(path).body[:9] for _ in range(2)], [b"new"] * 2)
        site.warm(path)
        # A reader who comes in a moment of doubt replaces the copy.
        return site.get(path).body == OLD_BODY

    eventually("the first body is stored", is_stored, itertools.count())
