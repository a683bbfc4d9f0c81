"""HTTP/1.1 with one request to a connection, and no retries."""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

BROKEN = (OSError, EOFError, TimeoutError)
NO_REPLY = 0
Address = tuple[str, int]
Headers = dict[str, str]


@dataclass
class Reply:
    status: int = NO_REPLY
    headers: Headers = field(default_factory=dict)
    body: bytes = b""

    def json(self) -> Any:
        return json.loads(self.body) if "json" in self.headers.get("content-type", "") else {}


def message(first_line: str, headers: Headers, body: bytes) -> bytes:
    lines = [first_line, *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    return "\r\n".join(lines).encode() + body


async def read_head(stream: asyncio.StreamReader) -> tuple[list[str], Headers]:
    first_line, *lines = (await stream.readuntil(b"\r\n\r\n")).decode("latin-1").rstrip().split("\r\n")
    pairs = (line.partition(":") for line in lines)
    return first_line.split(), {name.lower(): value.strip() for name, _, value in pairs}


async def read_body(stream: asyncio.StreamReader, headers: Headers) -> AsyncIterator[bytes]:
    if headers.get("transfer-encoding") != "chunked":
        yield await stream.readexactly(int(headers.get("content-length", 0)))
        return
    while size := int(await stream.readuntil(b"\r\n"), 16):
        yield (await stream.readexactly(size + 2))[:size]


@contextlib.asynccontextmanager
async def exchange(
    address: Address, method: str, path: str, headers: Headers, body: bytes = b""
) -> AsyncIterator[asyncio.StreamReader]:
    reader, writer = await asyncio.open_connection(*address)
    try:
        headers = {"Host": address[0], **headers} | ({"Content-Length": str(len(body))} if body else {})
        writer.write(message(f"{method} {path} HTTP/1.1", headers, body))
        yield reader
    finally:
        writer.transport.abort()


async def ask(
    address: Address, method: str, path: str, headers: Headers, body: bytes = b"", timeout_s: float = 25
) -> Reply:
    with contextlib.suppress(*BROKEN):
        async with asyncio.timeout(timeout_s), exchange(address, method, path, headers, body) as reader:
            first_line, got = await read_head(reader)
            return Reply(int(first_line[1]), got, b"".join([part async for part in read_body(reader, got)]))
    return Reply()


@dataclass
class Request:
    to: str
    method: str
    path: str
    headers: Headers
    body: bytes


async def serve(port: int, answer: Callable[[Request], Awaitable[Reply]]) -> asyncio.Server:
    async def converse(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(*BROKEN, asyncio.CancelledError):
            while True:
                (method, path, _), headers = await read_head(reader)
                body = b"".join([part async for part in read_body(reader, headers)])
                reply = await answer(
                    Request(writer.get_extra_info("sockname")[0], method, path, headers, body)
                )
                length = {} if reply.status == 304 else {"Content-Length": str(len(reply.body))}
                writer.write(message(f"HTTP/1.1 {reply.status} OK", reply.headers | length, reply.body))

    return await asyncio.start_server(converse, "0.0.0.0", port, backlog=4096)
