"""Every publisher's origin: versioned pages with validators and tags, some of them slow."""

import asyncio
import contextlib

from record import Change, Fetch, Page, Recorder
from wire import BROKEN, message, read_message

# The two extensions invite an edge to fall back on a copy, which it must not do when it is unsure.
CACHE_CONTROL = "max-age=86400, stale-while-revalidate=86400, stale-if-error=86400"
TAG_HEADERS = ["Surrogate-Key", "Cache-Tag", "Cache-Groups"]


class Origin:
    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder
        self.versions: dict[str, int] = {}
        self.tag_headers: dict[str, dict[str, str]] = {}
        self.delay_s: dict[str, float] = {}
        self.echoes: dict[str, dict[str, str]] = {}
        # Pages that are outside the record, and whether each fails now.
        self.failing: dict[str, bool] = {}
        self.down = False

    async def listen(self, host: str, port: int) -> int:
        self.server = await asyncio.start_server(self.serve, host, port, backlog=4096)
        return self.server.sockets[0].getsockname()[1]

    def publish(self, page: Page, delay_s: float = 0, tag_header: dict[str, str] | None = None) -> str:
        self.recorder.add(page)
        header = TAG_HEADERS[len(self.versions) % len(TAG_HEADERS)]
        tags = [f'"{tag}"' for tag in page.tags] if header == "Cache-Groups" else page.tags
        separator = " " if header == "Surrogate-Key" else ", "
        self.tag_headers[page.url] = tag_header or {header: separator.join(tags)}
        self.versions[page.url] = 1
        self.delay_s[page.url] = delay_s
        return page.url

    def change(self, url: str) -> None:
        self.versions[url] += 1
        self.recorder.add(Change(url, self.versions[url], self.recorder.now()))

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(*BROKEN, asyncio.CancelledError):
            while True:
                first_line, headers, _ = await read_message(reader)
                if self.down:
                    return
                url = headers["host"] + first_line[1]
                answer = (
                    self.echo if url in self.echoes else self.fail if url in self.failing else self.answer
                )
                writer.write(await answer(url, headers))

    async def fail(self, url: str, _: dict[str, str]) -> bytes:
        # A 503 would have edges take the origin for overloaded.
        if self.failing[url]:
            return message("HTTP/1.1 500 Internal Server Error", {"Content-Length": "0"}, b"")
        return message("HTTP/1.1 200 OK", {"Cache-Control": CACHE_CONTROL, "Content-Length": "3"}, b"old")

    async def echo(self, url: str, request: dict[str, str]) -> bytes:
        """A page made of the request's headers. It is slow, so that other readers can join the fetch."""
        await asyncio.sleep(0.1)
        headers = {"Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT", "ETag": '"same"', **self.echoes[url]}
        if request.get("if-none-match") == headers["ETag"]:
            return message("HTTP/1.1 304 Not Modified", headers, b"")
        body = " ".join(request.values()).encode()
        return message("HTTP/1.1 200 OK", headers | {"Content-Length": str(len(body))}, body)

    async def answer(self, url: str, request: dict[str, str]) -> bytes:
        # The version is taken before the delay, so a slow reply can be out of date when it is sent.
        version, number = self.versions[url], self.recorder.number()
        read, asked, validator = (
            int(request["x-read"]),
            float(request["x-asked"]),
            request.get("if-none-match"),
        )
        self.recorder.add(Fetch(number, url, version, read, asked, self.recorder.now()))
        if self.delay_s[url]:
            await asyncio.sleep(self.delay_s[url])
        headers = {"ETag": f'"{version}"', "Cache-Control": CACHE_CONTROL, "X-Fetch": str(number)}
        if validator == headers["ETag"]:
            # With no tags, which the edge must then keep from its copy.
            return message("HTTP/1.1 304 Not Modified", headers, b"")
        body = f"{url} {version}".encode()
        headers |= self.tag_headers[url] | {"X-Body-Fetch": str(number), "Content-Length": str(len(body))}
        return message("HTTP/1.1 200 OK", headers, body)
