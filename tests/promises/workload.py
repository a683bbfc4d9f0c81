"""The load. Most pages are purged only once, because a second purge would hide the loss of the first."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from clients import Clients
from origin import Origin
from record import Page, Purge, Turn

MAIN, NEIGHBOUR, BULK, GREEDY = (f"p{index}.example" for index in range(4))
# The rest take turns at being purged whole.
PUBLISHERS = 200
FLOOD_REQUESTS_PER_S = 40
SLEEPERS = 20
Story = Callable[[], Coroutine[Any, Any, None]]


class Workload:
    def __init__(self, clients: Clients, origin: Origin, pace: float) -> None:
        self.clients, self.origin, self.pace = clients, origin, pace
        self.random, self.now = clients.random, clients.recorder.now
        self.whole_hosts = itertools.cycle(f"p{index}.example" for index in range(4, PUBLISHERS))
        self.unswept: list[tuple[float, str]] = []
        self.stories: list[Story] = []
        self.storytellers: list[asyncio.Task[None]] = []
        self.hot = [
            origin.publish(Page(f"{MAIN}/hot/{index}/page", ["hot", f"hot-{index}"]), delay_s)
            for index, delay_s in enumerate([0, 0, 0, 0.05, 0.3])
        ]
        # Each is a near miss for a hot purge: by its path, its tag or its publisher.
        self.bystanders = [
            origin.publish(Page(url, tags, bystander=True))
            for url, tags in [
                (f"{MAIN}/hotel/0/page", ["hotel"]),
                (f"{MAIN}/HOT/0/page", ["hot-"]),
                (f"{NEIGHBOUR}/hot/0/page", ["hot", "hot-0"]),
                (f"{BULK}/logo", ["filler"]),
                (f"{GREEDY}/logo", ["filler"]),
            ]
        ]
        # Only sweeps read them, so no read in a fault can replace a copy that should have outlived it.
        self.sleepers = [
            origin.publish(Page(f"{MAIN}/asleep/{index}", [f"asleep-{index}"], bystander=True))
            for index in range(SLEEPERS)
        ]

    def start(self) -> None:
        spawn = self.clients.spawn
        spawn(self.clients.watch_machine())
        spawn(self.read_everywhere(self.sleepers, "sleeper"))
        for edge in self.clients.edges:
            spawn(self.clients.watch_edge(edge))
            spawn(self.keep_reading(edge, self.bystanders, "bystander"))
            spawn(self.keep_reading(edge, self.hot, "hot"))
            spawn(self.keep_reading(edge, self.hot, "hot"))
        stories: list[tuple[Story, float]] = [
            (self.purge_hot_page, 6),
            (self.read_after_receipt, 2),
            (self.read_at_the_bound, 2),
            (self.purge_unchanged_page, 1),
            (self.leave_unread, 2),
            (self.overtake_a_fetch, 0.7),
            (self.read_a_pair, 1),
            (self.time_a_purge, 2),
            (self.send_a_bad_request, 0.5),
        ]
        self.tell(stories)

    def tell(self, stories: list[tuple[Story, float]]) -> None:
        """Starts each story at its rate a second, until the run finishes."""
        self.stories += [story for story, _ in stories]
        self.storytellers += [
            self.clients.spawn(self.repeat(story, per_s * self.pace)) for story, per_s in stories
        ]

    def tell_each_once(self) -> None:
        """Neither the seed nor a busy machine can skip these."""
        for story in self.stories:
            self.clients.spawn(story())

    @contextlib.contextmanager
    def also(self, story: Story, per_s: float) -> Iterator[None]:
        """Adds a story for a while."""
        teller = self.clients.spawn(self.repeat(story, per_s))
        yield
        teller.cancel()

    async def finish(self) -> None:
        for task in self.storytellers:
            task.cancel()
        await asyncio.sleep(11)
        await self.sweep()

    async def repeat(self, story: Story, per_s: float) -> None:
        while True:
            await asyncio.sleep(self.random.expovariate(per_s))
            # A harness that is short of processor time would pile up stories faster than it ends them.
            self.clients.recorder.add(Turn(self.now(), self.clients.starved))
            if not self.clients.starved:
                self.clients.spawn(story())

    async def keep_reading(self, edge: str, urls: list[str], purpose: str) -> None:
        while True:
            await self.clients.read(edge, self.random.choice(urls), purpose)
            await asyncio.sleep(self.random.uniform(0, 0.25 / self.pace))

    async def read_everywhere(self, urls: list[str], purpose: str, most_in_flight: int = 400) -> None:
        """Reads the pages in order at each edge. Reads pile up on a paused edge, to the given depth."""

        async def read_at(edge: str) -> None:
            for url in urls:
                if self.clients.http[edge].in_flight < most_in_flight:
                    await self.clients.read(edge, url, purpose)

        await asyncio.gather(*map(read_at, self.clients.edges))

    def new_pages(self, count: int, kinds: list[str], delay_s: float = 0) -> tuple[list[str], dict[str, Any]]:
        """Publishes pages, and gives a request that purges them."""
        kind, name = self.random.choice(kinds), f"story-{self.clients.recorder.number()}"
        host = next(self.whole_hosts) if kind in ("hosts", "all") else MAIN
        pages = [Page(f"{host}/{name}/{index}", ["story", name]) for index in range(count)]
        urls = [self.origin.publish(page, delay_s) for page in pages]
        keys = {
            "urls": [f"https://{url}" for url in urls],
            "tags": [name],
            "prefixes": [f"{host}/{name}"],
            "hosts": [host],
            "all": True,
        }
        return urls, {kind: keys[kind], "soft": self.random.random() < 0.3}

    async def warm_pages(self, count: int = 1, by_url: bool = True) -> tuple[list[str], dict[str, Any]]:
        kinds = ["tags", "tags", "prefixes", "hosts", "all"] + ["urls"] * 3 * by_url
        urls, request = self.new_pages(count, kinds)
        await self.warm(urls)
        return urls, request

    async def warm(self, urls: list[str]) -> None:
        await asyncio.wait([self.clients.spawn(self.read_everywhere(urls, "warm", 40))], timeout=1)

    async def change_and_purge(
        self, urls: list[str], request: dict[str, Any], wait: bool = False, filler: int = 0
    ) -> tuple[Purge, dict[str, Any]]:
        for url in urls:
            self.origin.change(url)
        purge, answer = await self.clients.purge(urls[0].partition("/")[0], request, wait=wait, filler=filler)
        self.unswept += [(purge.end, url) for url in urls]
        return purge, answer

    async def purge_until_done(self, urls: list[str], request: dict[str, Any]) -> None:
        purge, answer = await self.change_and_purge(urls, request, wait=self.random.random() < 0.4)
        if not answer.get("done"):
            await self.clients.await_done(purge, answer["id"])

    async def purge_hot_page(self) -> None:
        index = self.random.randrange(len(self.hot))
        requests: list[dict[str, Any]] = [
            {"urls": [f"http://{MAIN.upper()}:80/hot/{index}/page#top"]},
            {"tags": [f"HOT-{index}"]},
            {"prefixes": [f"{MAIN}/hot/{index}"]},
            {"prefixes": [f"{MAIN}/hot"]} if index == 0 else {"tags": [f"hot-{index}"]},
        ]
        request = self.random.choice(requests) | {"soft": self.random.random() < 0.4}
        self.origin.change(self.hot[index])
        await self.clients.attempt(self.clients.any_intake(), MAIN, request, wait=self.random.random() < 0.3)

    async def read_after_receipt(self) -> None:
        urls, request = await self.warm_pages()
        await self.purge_until_done(urls, request)
        await self.read_everywhere(urls, "receipt")

    async def read_at_the_bound(self) -> None:
        urls, request = await self.warm_pages()
        purge, _ = await self.change_and_purge(urls, request)
        await self.clients.sleep_until(purge.end + 10)
        await self.read_everywhere(urls, "bound")

    async def purge_unchanged_page(self) -> None:
        """A cut-off edge gets a 304 for it before the purge arrives."""
        urls, request = await self.warm_pages()
        purge, _ = await self.clients.purge(urls[0].partition("/")[0], request)
        self.unswept.append((purge.end, urls[0]))
        await self.clients.sleep_until(purge.end + 8)
        await self.read_everywhere(urls, "unchanged")

    async def read_again_and_again(self) -> None:
        """A cut-off edge fetches the new version before the purge arrives, and may then check it only once."""
        urls, request = await self.warm_pages()
        purge, _ = await self.change_and_purge(urls, request)
        for after_s in range(8, 22, 2):
            await self.clients.sleep_until(purge.end + after_s)
            await self.read_everywhere(urls, "again", 40)

    async def leave_unread(self) -> None:
        """Only the sweep reads it: a read on an unconfirmed edge would replace the old copy, and hide a loss."""
        urls, request = await self.warm_pages()
        await self.change_and_purge(urls, request, filler=self.random.choice([0, 0, 30, 500]))

    async def overtake_a_fetch(self) -> None:
        urls, request = self.new_pages(1, ["tags", "tags", "urls"], delay_s=self.random.uniform(1, 3))
        self.clients.spawn(self.read_everywhere(urls, "warm", 40))
        await asyncio.sleep(0.2)
        self.origin.delay_s[urls[0]] = 0
        await self.purge_until_done(urls, request)
        await self.read_everywhere(urls * 2, "overtaken")

    async def read_a_pair(self) -> None:
        """One key covers two pages. Once an edge shows the first as purged, the second must be new too."""
        urls, request = await self.warm_pages(2, by_url=False)
        self.clients.spawn(self.change_and_purge(urls, request))
        await asyncio.sleep(self.random.uniform(0.02, 0.2))
        await self.read_everywhere(urls, "pair", 40)

    async def time_a_purge(self) -> None:
        urls, request = await self.warm_pages()
        self.origin.change(urls[0])
        host = urls[0].partition("/")[0]
        self.clients.spawn(self.clients.attempt(self.clients.any_intake(), host, request))
        await asyncio.sleep(0)
        sent, version = self.now(), self.origin.versions[urls[0]]

        async def read_until_new(edge: str) -> None:
            for step in range(12):
                await self.clients.sleep_until(sent + 0.15 + step * 0.025)
                if self.clients.http[edge].in_flight >= 40:
                    return
                read = await self.clients.read(edge, urls[0], "after 0.15 s")
                if read.status != 200 or read.version >= version:
                    return

        for edge in self.clients.edges:
            self.clients.spawn(read_until_new(edge))
        await self.clients.sleep_until(sent + 1)
        await self.read_everywhere(urls, "after 1 s", 40)

    async def send_a_bad_request(self) -> None:
        """It names a bystander too, which must stay because a request is refused whole."""
        status, bad_url = self.random.choice([(403, f"https://{self.bystanders[2]}"), (400, "/no-host")])
        request = {"urls": [f"https://{self.bystanders[0]}", bad_url]}
        await self.clients.attempt(self.clients.any_intake(), MAIN, request, expected_refusal=status)

    async def flood(self, intake: str, host: str, keys_per_s: int, seconds: float) -> None:
        """Open loop, with distinct keys. Some requests hide a real page's tag among them."""

        async def send(with_page: bool) -> None:
            urls, request = [], {}
            if with_page:
                name = f"flood-{self.clients.recorder.number()}"
                urls, request = [self.origin.publish(Page(f"{host}/{name}", [name]))], {"tags": [name]}
                await self.read_everywhere(urls, "warm", 40)
                self.origin.change(urls[0])
            filler = keys_per_s // FLOOD_REQUESTS_PER_S
            purge, _ = await self.clients.attempt(intake, host, request, filler=filler)
            self.unswept += [(purge.end, url) for url in urls]

        start = self.now()
        for index in range(int(seconds * FLOOD_REQUESTS_PER_S)):
            await self.clients.sleep_until(start + index / FLOOD_REQUESTS_PER_S)
            self.clients.spawn(send(with_page=index % 20 == 0))

    async def sweep(self, lanes: int = 3) -> None:
        """Reads each purged page on every edge, before a later fault can empty a cache."""
        due = self.now() - 10
        urls = [url for acknowledged, url in self.unswept if acknowledged < due]
        self.unswept = [(acknowledged, url) for acknowledged, url in self.unswept if acknowledged >= due]
        reads = [self.read_everywhere(urls[lane::lanes], "sweep") for lane in range(lanes)]
        await asyncio.gather(*reads, self.read_everywhere(self.sleepers, "sleeper"))
