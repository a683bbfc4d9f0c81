"""Every publisher's origin. It answers on each loopback address, and a former one keeps its old pages."""

import asyncio
from collections import Counter

import pages
from record import Fetch, Recorder
from wire import Reply, Request

PORT = 8000
ADDRESS = "127.0.200.1"
# A purge can overtake the fetches of these pages.
SLOW_FOLDER, SLOW_S = "/d4/", 0.4


class Origin:
    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder
        self.versions: Counter[str] = Counter()
        self.former: dict[str, Counter[str]] = {}

    def change(self, urls: list[str]) -> dict[str, int]:
        self.versions.update(urls)
        return {url: self.versions[url] for url in urls}

    async def answer(self, request: Request) -> Reply:
        url, number, now = request.headers["host"] + request.path, self.recorder.number(), self.recorder.now()
        version = self.former.get(request.to, self.versions)[url]
        self.recorder.add(Fetch(now, now, number, int(request.headers.get("x-read", 0))))
        if SLOW_FOLDER in url:
            await asyncio.sleep(SLOW_S)
        headers = {"ETag": f'"{version}"', "Cache-Control": "max-age=86400"}
        if request.headers.get("if-none-match") == headers["ETag"]:
            return Reply(304, headers)
        headers["Surrogate-Key"] = " ".join(pages.tags_of(url))
        return Reply(200, headers, f"{url} {version} {number}".encode())
