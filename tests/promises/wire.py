"""Just enough HTTP/1.1. It never retries or caches, and it notes the time just before it writes."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from record import NO_REPLY

BROKEN = (OSError, EOFError, TimeoutError)
MOST_IDLE_CONNECTIONS = 48


@dataclass
class Reply:
    start: float
    end: float = 0
    status: int = NO_REPLY
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes = b""


def message(first_line: str, headers: dict[str, str], body: bytes) -> bytes:
    lines = [first_line, *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    return "\r\n".join(lines).encode() + body


async def read_message(stream: asyncio.StreamReader) -> tuple[list[str], dict[str, str], bytes]:
    first_line, *lines = (await stream.readuntil(b"\r\n\r\n")).decode("latin-1").rstrip().split("\r\n")
    headers: dict[str, str] = {}
    for line in lines:
        name, _, value = line.partition(":")
        headers[name.lower()] = ", ".join(filter(None, [headers.get(name.lower()), value.strip()]))
    if headers.get("transfer-encoding") != "chunked":
        return first_line.split(), headers, await stream.readexactly(int(headers.get("content-length", 0)))
    body = b""
    while True:
        size = int(await stream.readuntil(b"\r\n"), 16)
        body += (await stream.readexactly(size + 2))[:size]
        if size == 0:
            return first_line.split(), headers, body


class Client:
    """Connections to one server."""

    def __init__(self, url: str, now: Callable[[], float]) -> None:
        self.address = urlsplit(url)
        self.now = now
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.in_flight = 0

    async def connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while self.idle:
            reader, writer = self.idle.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        reader, writer = await asyncio.open_connection(self.address.hostname, self.address.port)
        # On loopback, a dead server's port can be drawn as the client's own.
        if writer.get_extra_info("sockname") == writer.get_extra_info("peername"):
            writer.transport.abort()
            raise ConnectionRefusedError
        return reader, writer

    async def ask(
        self,
        path: str,
        headers: dict[str, str] | None = None,
        body: bytes = b"",
        timeout_s: float = 30,
        method: str = "",
    ) -> Reply:
        """Without a method, sends a POST if there is a body, and otherwise a GET."""
        method = method or ("POST" if body else "GET")
        headers = {"Host": self.address.netloc, **(headers or {})}
        if body:
            headers["Content-Length"] = str(len(body))
        reply, writer = Reply(self.now()), None
        self.in_flight += 1
        try:
            async with asyncio.timeout(timeout_s):
                reader, writer = await self.connection()
                reply.start = self.now()
                if "X-Read" in headers:
                    headers["X-Asked"] = repr(reply.start)
                writer.write(message(f"{method} {path} HTTP/1.1", headers, body))
                first_line, reply.headers, reply.body = await read_message(reader)
            reply.status = int(first_line[1])
            if reply.headers.get("connection") != "close" and len(self.idle) < MOST_IDLE_CONNECTIONS:
                self.idle.append((reader, writer))
                writer = None
        except BROKEN:
            pass
        finally:
            self.in_flight -= 1
            if writer:
                writer.close()
        reply.end = self.now()
        return reply
