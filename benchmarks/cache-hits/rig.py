"""An origin, readers and an edge to start, for `memory.py`, `origins.py` and `shields.py`."""

import asyncio
import contextlib
import os
import signal
import socket
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from pathlib import Path

from compare import FORK, start, wait_for

ORIGIN_PROCESSES = 3
REQUESTS = FORK.Value("q", 0)
CONNECTIONS = FORK.Value("q", 0)
# While this is not zero, it is the status of every reply.
FAILURE = FORK.Value("q", 0)
BLOCK = b"x" * 250_000


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Serves /BYTES/DELAY_MS/NAME. A name that starts with `slow` trickles out."""
    with CONNECTIONS.get_lock():
        CONNECTIONS.value += 1
    with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.closing(writer):
        while head := await reader.readuntil(b"\r\n\r\n"):
            with REQUESTS.get_lock():
                REQUESTS.value += 1
            _, size, delay_ms, name = head.split(b" ", 2)[1].split(b"/", 3)
            await asyncio.sleep(int(delay_ms) / 1000)
            if FAILURE.value:
                writer.write(b"HTTP/1.1 %d No\r\nContent-Length: 3\r\n\r\nno\n" % FAILURE.value)
            elif b"if-none-match" in head.lower():
                writer.write(b"HTTP/1.1 304 Same\r\n\r\n")
            else:
                address = writer.get_extra_info("sockname")[0].encode()
                writer.write(
                    b'HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nETag: "1"\r\nX-Origin: %b\r\n'
                    b"Content-Length: %b\r\n\r\n" % (address, size)
                )
                for left in range(int(size), 0, -len(BLOCK)):
                    writer.write(BLOCK[:left])
                    await writer.drain()
                    await asyncio.sleep(0.3 if name.startswith(b"slow") else 0)


def start_origin() -> None:
    async def serve() -> None:
        addresses = ["127.0.0.1", "127.0.0.2"]
        server = await asyncio.start_server(answer, addresses, 8000, backlog=4096, reuse_port=True)
        await server.serve_forever()

    for _ in range(ORIGIN_PROCESSES):
        FORK.Process(target=lambda: asyncio.run(serve()), daemon=True).start()


@dataclass
class Got:
    status: int
    head: str

    @property
    def is_hit(self) -> bool:
        return "larkspur; hit" in self.head


@dataclass
class Reader:
    stream: asyncio.StreamReader
    writer: asyncio.StreamWriter

    async def ask(self, path: str, host: str = "127.0.0.1", headers: str = "") -> Got:
        """Leaves the body unread."""
        self.writer.write(f"GET {path} HTTP/1.1\r\nHost: {host}\r\n{headers}\r\n".encode())
        return await self.read_head()

    async def read_head(self) -> Got:
        head = (await self.stream.readuntil(b"\r\n\r\n")).decode()
        return Got(int(head[9:12]), head)

    async def get(self, path: str, host: str = "127.0.0.1", headers: str = "") -> Got:
        return await self.skip_body(await self.ask(path, host, headers))

    async def skip_body(self, got: Got) -> Got:
        left = int(got.head.lower().split("content-length: ")[1].split()[0])
        while left:
            left -= len(await self.stream.readexactly(min(left, len(BLOCK))))
        return got


@contextlib.asynccontextmanager
async def connect(port: int = 8080) -> AsyncIterator[Reader]:
    stream, writer = await asyncio.open_connection("127.0.0.1", port, family=socket.AF_INET)
    try:
        yield Reader(stream, writer)
    finally:
        writer.transport.abort()


async def get(path: str, host: str = "127.0.0.1") -> Got:
    """The status is 0 if the edge hung up."""
    try:
        async with connect() as reader:
            return await reader.get(path, host)
    except (OSError, asyncio.IncompleteReadError):
        return Got(0, "")


async def get_all(paths: Iterator[str], at_once: int = 32, headers: str = "") -> list[Got]:
    async def read() -> list[Got]:
        async with connect() as reader:
            return [await reader.get(path, headers=headers) for path in paths]

    return [got for share in await asyncio.gather(*(read() for _ in range(at_once))) for got in share]


@contextlib.contextmanager
def running(larkspur: Path, role: str, config: Path) -> Iterator[int]:
    pid = start(sorted(os.sched_getaffinity(0)), larkspur, role, "--config", config)
    try:
        if role == "edge":
            wait_for(7401, "/readyz")
        yield pid
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
