"""Readers and publishers. Each request that they make goes into the record."""

import asyncio
import json
import os
import random
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

from record import NO_REPLY, Joined, Purge, Read, Receipt, Recorder, Stall, Status
from wire import Client, Reply

PUBLISHERS_BY_CONTINENT = {"na": 44, "eu": 33, "as": 16}


class Clients:
    def __init__(self, cluster: dict[str, Any], recorder: Recorder, seed: int) -> None:
        self.recorder = recorder
        self.random = random.Random(seed)
        self.nodes: list[dict[str, Any]] = cluster["nodes"]
        self.tokens = {publisher["host"]: publisher["token"] for publisher in cluster["publishers"]}
        self.http: dict[str, Client] = {}
        self.admin: dict[str, Client] = {}
        self.edges = [node["name"] for node in self.nodes if node["role"] == "edge"]
        self.follow(self.nodes)
        self.heads: set[str] = set()
        self.excluded: set[str] = set()  # Nodes that are not expected to be ready.
        self.starved = False
        self.tasks: set[asyncio.Task[Any]] = set()
        self.crashes: list[BaseException] = []
        self.purge_ids: list[tuple[Purge, str]] = []

    def follow(self, nodes: list[dict[str, Any]]) -> None:
        """Takes up a new list of nodes, in which the intakes may differ."""
        known = {node["name"] for node in self.nodes}
        for node in nodes:
            if node["name"] not in known:
                self.recorder.add(Joined(node))
            if node["name"] not in known or node["name"] not in self.http:
                self.http[node["name"]] = Client(node["http"], self.recorder.now)
                self.admin[node["name"]] = Client(node["admin"], self.recorder.now)
        self.nodes = nodes
        self.intakes = [node["name"] for node in nodes if node["role"] == "intake"]
        continents = [node["continent"] for node in nodes if node["role"] == "intake"]
        self.weights = [PUBLISHERS_BY_CONTINENT.get(each, 4) / continents.count(each) for each in continents]

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.reap)
        return task

    def reap(self, task: asyncio.Task[Any]) -> None:
        self.tasks.remove(task)
        if not task.cancelled() and (crash := task.exception()):
            self.crashes.append(crash)

    async def stop(self) -> None:
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)
        if self.crashes:
            raise self.crashes[0]

    async def execute(self, *words: str | Path, **environment: str) -> tuple[int, str, str]:
        """Runs a program, and gives its exit status, output and errors."""
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *words, stdout=pipe, stderr=pipe, env=os.environ | environment
        )
        try:
            output, errors = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        return await process.wait(), output.decode(), errors.decode()

    async def sleep_until(self, at: float) -> None:
        await asyncio.sleep(at - self.recorder.now())

    async def read(self, edge: str, url: str, purpose: str) -> Read:
        host, _, path = url.partition("/")
        number = self.recorder.number()
        reply = await self.http[edge].ask(f"/{path}", {"Host": host, "X-Read": str(number)})
        read = Read(number, edge, url, purpose, reply.start, reply.end, reply.status)
        read.cache_status = reply.headers.get("cache-status", "")
        read.body, read.fetch = reply.body.decode("latin-1"), int(reply.headers.get("x-fetch", 0))
        read.body_fetch = int(reply.headers.get("x-body-fetch", 0))
        self.recorder.add(read)
        return read

    def any_intake(self) -> str:
        return self.random.choices(self.intakes, self.weights)[0]

    async def ask_intake(self, intake: str, host: str, path: str, body: bytes = b"") -> Reply:
        headers = {"Authorization": f"Bearer {self.tokens[host]}"}
        return await self.http[intake].ask(f"/v1/purges{path}", headers, body)

    async def attempt(
        self,
        intake: str,
        host: str,
        request: dict[str, Any],
        *,
        wait: bool = False,
        filler: int = 0,
        expected_refusal: int = 0,
        may_refuse: bool = False,
        meaning: dict[str, Any] | None = None,
    ) -> tuple[Purge, dict[str, Any]]:
        number = self.recorder.number()
        tags = [f"filler-{number}-{index}" for index in range(filler)]
        place = self.random.randint(0, filler)
        tags[place:place] = request.get("tags", [])
        body = json.dumps(request | {"tags": tags}).encode()
        now = self.recorder.now()
        purge = Purge(
            number,
            intake,
            host,
            meaning or request,
            now,
            now,
            NO_REPLY,
            filler,
            wait,
            expected_refusal,
            may_refuse=may_refuse,
        )
        try:
            reply = await self.ask_intake(intake, host, "?wait=applied" if wait else "", body)
            purge.sent, purge.end, purge.status = reply.start, reply.end, reply.status
        finally:
            # One that the end of the run cuts short may have taken effect too.
            self.recorder.add(purge)
        answer = json.loads(reply.body) if purge.acknowledged else {}
        if purge.acknowledged:
            self.purge_ids.append((purge, answer["id"]))
        if wait and purge.acknowledged:
            self.recorder.add(Receipt(number, intake, reply.end, reply.status, answer))
        return purge, answer

    async def purge(
        self, host: str, request: dict[str, Any], *, wait: bool = False, filler: int = 0
    ) -> tuple[Purge, dict[str, Any]]:
        """Tries one intake after another until one acknowledges."""
        while True:
            purge, answer = await self.attempt(self.any_intake(), host, request, wait=wait, filler=filler)
            if purge.acknowledged:
                return purge, answer
            await asyncio.sleep(self.random.uniform(0.2, 1))

    async def await_done(self, purge: Purge, purge_id: str) -> None:
        """Asks other intakes for the receipt, by waiting or by polling, for up to a minute."""
        others = [intake for intake in self.intakes if intake != purge.intake]
        query = self.random.choice(["", "?wait=applied&timeout_s=2"])
        while (age_s := self.recorder.now() - purge.end) < 60:
            intake = self.random.choice(others)
            reply = await self.ask_intake(intake, purge.host, f"/{purge_id}{query}")
            answer = json.loads(reply.body or "{}")
            self.recorder.add(Receipt(purge.number, intake, reply.end, reply.status, answer))
            if answer.get("done"):
                return
            await asyncio.sleep(0.03 if age_s < 1 else 0.3)

    async def unready(self) -> list[str]:
        names = [name for name in self.intakes + self.edges if name not in self.excluded]
        replies = await asyncio.gather(*(self.admin[name].ask("/readyz", timeout_s=5) for name in names))
        return [name for name, reply in zip(names, replies, strict=True) if reply.status != 200]

    async def catching_up(self) -> list[str]:
        """The edges that say so. It serves to aim faults, and no check uses it."""
        replies = await asyncio.gather(*(self.admin[edge].ask("/status", timeout_s=1) for edge in self.edges))
        return [
            edge
            for edge, reply in zip(self.edges, replies, strict=True)
            if reply.status == 200 and json.loads(reply.body)["edge"]["catching_up"]
        ]

    async def settle(self, timeout_s: float = 90) -> list[str]:
        """Waits for every node to be ready, and returns those that never were."""
        deadline = self.recorder.now() + timeout_s
        while (unready := await self.unready()) and self.recorder.now() < deadline:
            await asyncio.sleep(0.2)
        return unready

    async def watch_edge(self, edge: str) -> None:
        while True:
            reply = await self.admin[edge].ask("/status")
            self.heads.discard(edge)
            if reply.status == 200 and (status := json.loads(reply.body).get("edge")):
                costs = status["state_bytes"], status["largest_digest_bytes"]
                self.recorder.add(Status(edge, reply.end, *costs, status["counters"]["last_resorts"]))
                # The other feeder has the head among its parents.
                if status["role"] == "feeder" and status["head"] not in status["parents"]:
                    self.heads.add(edge)
            await asyncio.sleep(1)

    async def watch_machine(self) -> None:
        while True:
            due = self.recorder.now() + 0.02
            await self.sleep_until(due)
            late_s = self.recorder.now() - due
            self.starved = late_s > 0.05
            if self.starved:
                self.recorder.add(Stall(due, late_s))
