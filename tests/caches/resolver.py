"""A name server on loopback. Names with `gone` do not exist, `silent` get no answer, and others are ours."""

import contextlib
import socketserver
import threading
from collections.abc import Iterator


class Resolver(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        query, server = self.request
        if b"silent" in query:
            return
        head, answer = "8180 0001 0001 0000 0000", "c00c 0001 0001 00000000 0004 7f000001"
        if b"gone" in query:
            head, answer = "8183 0001 0000 0000 0000", ""
        reply = query[:2] + bytes.fromhex(head) + query[12:] + bytes.fromhex(answer)
        server.sendto(reply, self.client_address)


@contextlib.contextmanager
def serving() -> Iterator[int]:
    with socketserver.UDPServer(("127.0.0.1", 0), Resolver) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_address[1]
        server.shutdown()
