"""Publishers that have chosen an old page over an error. Each has one page, which changes and then fails."""

import asyncio
import json
import math

from record import Outage
from table_load import TableLoad

STALENESS_BOUND_S, LONGEST_S = 10, 30


class StaleLoad:
    def __init__(self, table: TableLoad) -> None:
        self.table, self.clients, self.random, self.now = table, table.clients, table.random, table.now

    async def start(self) -> None:
        """The first two are cached before any fault, and wait for their receipts however long those take."""
        # The second is served stale past everyone's bound, where it must be marked.
        for seconds in (4, 15):
            publisher = next(self.table.untouched)
            if not await self.choose(publisher, seconds):
                raise RuntimeError("no publisher serves stale, so its checks would test nothing")
            await self.warm(publisher, timeout_s=None)
            self.clients.spawn(self.fail(publisher, seconds, soft=True, then_s=seconds, longest_s=math.inf))
        self.table.workload.tell([(self.choose_and_fail, 0.2)])

    async def choose(self, publisher: str, seconds: int, wait: bool = True) -> bool:
        words = f"publisher set {publisher} --serve-stale-s {seconds}"
        return (await self.table.change("stale", publisher, str(seconds), words, wait)).saved

    async def choose_and_fail(self) -> None:
        publisher, seconds = next(self.table.untouched), self.random.randint(3, 8)
        if await self.choose(publisher, seconds):
            await self.warm(publisher, timeout_s=1)
            await self.fail(
                publisher, seconds, self.random.random() < 0.5, self.random.choice([seconds, 0, 10])
            )

    async def warm(self, publisher: str, timeout_s: float | None) -> None:
        host = f"{publisher}.example"
        self.table.origin.failing[f"{host}/failing"] = False
        reads = [self.clients.http[edge].ask("/failing", {"Host": host}) for edge in self.clients.edges]
        await asyncio.wait([self.clients.spawn(read) for read in reads], timeout=timeout_s)

    async def fail(
        self, publisher: str, seconds: int, soft: bool, then_s: int, longest_s: float = LONGEST_S
    ) -> None:
        host, failing = f"{publisher}.example", self.table.origin.failing
        outage, ask_intake = Outage(publisher, soft, max(seconds, then_s)), self.clients.ask_intake

        async def read(edge: str) -> None:
            reply = await self.clients.http[edge].ask("/failing", {"Host": host})
            is_old, cache_status = reply.status == 200, reply.headers.get("cache-status", "")
            outage.reads.append((edge, reply.start, is_old, cache_status))

        failing[f"{host}/failing"] = True
        if then_s != seconds:
            self.clients.spawn(self.choose(publisher, then_s, wait=False))
        request = json.dumps({"all": True, "soft": soft}).encode()
        while (reply := await ask_intake(self.clients.any_intake(), host, "", request)).status != 200:
            await asyncio.sleep(0.5)
        outage.acknowledged, purge = reply.end, json.loads(reply.body)["id"]

        async def poll() -> None:
            receipt = await ask_intake(self.random.choice(self.clients.intakes), host, f"/{purge}")
            if receipt.status == 200 and json.loads(receipt.body)["done"]:
                outage.done = outage.done or receipt.end

        try:
            past_the_cap = outage.acknowledged + STALENESS_BOUND_S + outage.cap_s
            reads, last_read = list[asyncio.Task[None]](), 0.0
            # A stall of the harness cannot skip the last reads, and those that wait at a paused edge count too.
            while last_read < max(past_the_cap, outage.done or outage.acknowledged + longest_s) + 2:
                self.clients.spawn(poll())
                await asyncio.sleep(0.3)
                last_read = self.now()
                reads += [self.clients.spawn(read(edge)) for edge in self.clients.edges]
                await asyncio.sleep(0.7)
            await asyncio.gather(*reads)
        finally:
            self.clients.recorder.add(outage)
