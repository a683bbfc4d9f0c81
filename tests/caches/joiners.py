"""Readers who come while a body is arriving, and must tell whether theirs has ended as if whole."""

import http.client
import socket
import unittest

from rig import PATIENCE_S
from sites import Site

# The end of the request line, and any further header.
WAYS_TO_ASK = {
    "plain": "HTTP/1.1",
    "old-http": "HTTP/1.0",
    "conditional": 'HTTP/1.1\r\nIf-None-Match: "old"',
    "range": "HTTP/1.1\r\nRange: bytes=0-8",
}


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
