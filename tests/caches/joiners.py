"""Readers who come while a body is arriving, and must tell whether theirs has ended as if whole."""

import contextlib
import http.client
import socket
import threading
import unittest
from collections.abc import Iterator
from unittest import mock

from rig import PAGES, PATIENCE_S, Cluster, Origin
from sites import Site

# The end of the request line, and any further header.
WAYS_TO_ASK = {
    "plain": "HTTP/1.1",
    "old-http": "HTTP/1.0",
    "conditional": 'HTTP/1.1\r\nIf-None-Match: "old"',
    "range": "HTTP/1.1\r\nRange: bytes=0-8",
}
PLAIN_ANSWER = Origin.do_GET


@contextlib.contextmanager
def holding_trailers() -> Iterator[threading.Event]:
    """The origin sends each body at once, and a tag after it when the event is set or the block ends."""
    may_end = threading.Event()

    def answer(origin: Origin) -> None:
        head = b'Cache-Control: max-age=3600\r\nETag: "old"\r\nConnection: close\r\n'
        origin.close_connection = True
        if origin.headers["If-None-Match"]:
            origin.wfile.write(b"HTTP/1.1 304 Not Modified\r\n%s\r\n" % head)
            return
        origin.wfile.write(b"HTTP/1.1 200 OK\r\n%sTransfer-Encoding: chunked\r\n\r\n" % head)
        origin.wfile.write(b"%x\r\n%s\r\n" % (60_000, b"old" * 20_000))
        may_end.wait(PATIENCE_S)
        origin.wfile.write(b"0\r\nSurrogate-Key: late\r\n\r\n")

    with mock.patch.object(Origin, "do_GET", answer):
        try:
            yield may_end
        finally:
            may_end.set()


def ask(test: unittest.TestCase, site: Site, path: str, way: str = "plain") -> http.client.HTTPResponse:
    """Returns once the reply's head has come."""
    method, rest = ("HEAD", "HTTP/1.1") if way == "head" else ("GET", WAYS_TO_ASK[way])
    reader = test.enterContext(socket.create_connection(("127.0.0.1", site.port), PATIENCE_S))
    reader.sendall(f"{method} {path} {rest}\r\nHost: p0.example\r\n\r\n".encode())
    reply = test.enterContext(http.client.HTTPResponse(reader, method=method))
    reply.begin()
    return reply


def is_old_and_whole(reply: http.client.HTTPResponse) -> bool:
    try:
        return b"old" in reply.read() or reply.headers["ETag"] == '"old"'
    except (http.client.IncompleteRead, ConnectionError):
        return False


def joiner_gets_old_page(
    test: unittest.TestCase, cluster: Cluster, first: Site, second: Site, way: str
) -> bool:
    """Whether a reader of `second` does who comes after a purge, while a fetch of `first` awaits the purged tag."""
    # A reader who comes in a moment of doubt has a fetch of its own.
    for attempt in range(20):
        path = f"/{test.id()}/{attempt}"
        PAGES[path].text, PAGES[path].headers["ETag"] = "new", '"new"'
        for child in first, second:
            child.warm(f"{path}-probe")
        with holding_trailers():
            ask(test, first, path)
            with mock.patch.object(Origin, "do_GET", PLAIN_ANSWER):
                cluster.purge(tags=["late"])
                joiner = ask(test, second, path, way)
        if is_old_and_whole(joiner):
            return True
    return False
