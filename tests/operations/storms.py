"""The faults and the operators' procedures. Each public coroutine is one strand of a storm."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
from collections.abc import AsyncIterator
from pathlib import Path

import origin
import pages
import wire
from load import Load
from network import CITIES, Node
from record import Done, Purge, Retirement

# A procedure that takes longer than this is stuck, and fails the run.
PATIENCE_S = 180


class Storms:
    def __init__(self, load: Load, next_release: Path) -> None:
        self.load, self.network, self.recorder = load, load.network, load.recorder
        self.draw, self.now, self.next_release = load.draw, load.now, next_release
        self.busy: set[Node] = set()
        self.pilots = [server for server in self.network.servers if server.observe]
        self.until = 0.0
        self.origin_number = 1

    @contextlib.asynccontextmanager
    async def one_of(self, nodes: list[Node]) -> AsyncIterator[Node]:
        while not (free := [node for node in nodes if node not in self.busy]):
            await asyncio.sleep(0.1)
        self.busy.add(node := self.draw.choice(free))
        yield node
        self.busy.remove(node)

    def enforcing(self, *roles: str) -> list[Node]:
        return [
            server for server in self.network.servers if server.role in roles and server not in self.pilots
        ]

    async def strike(self, node: Node, how: str, seconds: float, parts: list[str] | None = None) -> None:
        start, parts = self.now(), parts or node.parts
        if how == "pause":
            node.send(signal.SIGSTOP, parts)
            await asyncio.sleep(seconds)
            node.send(signal.SIGCONT, parts)
        else:
            await node.end(signal.SIGTERM if how == "stop" else signal.SIGKILL, parts)
            await asyncio.sleep(seconds)
            if how in ("reboot", "wipe"):
                node.reboot()
            if how == "wipe":
                node.wipe()
                await self.replace(node)
            await self.bring_back(node, start, how == "wipe")
        self.recorder.span(start, "fault", node.name, how, *parts)

    async def replace(self, node: Node) -> None:
        """A server has lost the keys that it traded, and a built-in edge can no longer end its origin lease."""
        if node.role != "intake":
            self.network.enrol(node)
        if node.role == "edge":
            await self.insist_on_retirement(node)

    async def bring_back(self, node: Node, since: float, was_wiped: bool = False) -> None:
        # Traffic Server loses its latest copies by itself.
        is_volatile = (
            node.kind in ("memory", "varnish", "trafficserver") and node.parts[-1] not in node.processes
        )
        await node.start()
        if is_volatile or was_wiped:
            self.recorder.span(since, "emptied", node.name)
        if was_wiped:
            self.load.spawn(self.note_first_start(node))

    async def note_first_start(self, node: Node) -> None:
        """A new server keeps nothing that it fetched before it first heard from the intakes."""
        start = self.now()
        while self.load.is_going and not await node.is_ready():
            await asyncio.sleep(0.2)
        self.recorder.span(start, "emptied", node.name)

    def length(self) -> float:
        return max(0, min(self.draw.choice([0, 1, 4, 9, 13]), self.until - self.now()))

    async def rests(self) -> bool:
        await asyncio.sleep(self.draw.uniform(0, 3))
        return self.now() < self.until

    async def servers(self) -> None:
        while await self.rests():
            async with self.one_of(self.network.servers) as server:
                how = self.draw.choice(["kill", "stop", "pause", "reboot", "wipe"])
                # A pilot's cache stays up, and Varnish can panic after a pause without Larkspur.
                if server in self.pilots or (server.role == "agent" and how == "pause"):
                    await self.strike(
                        server, how if how in ("stop", "pause") else "kill", self.length(), ["node"]
                    )
                else:
                    parts = self.draw.choice([None, ["node"]]) if how in ("kill", "stop") else None
                    await self.strike(server, how, self.length(), parts)

    async def intakes(self) -> None:
        while await self.rests():
            async with self.one_of(self.network.intakes) as intake:
                await self.strike(intake, self.draw.choice(["kill", "stop", "pause"]), self.length())

    async def reboots(self) -> None:
        """Beside a cut, a majority may need the rebooted intake, and then it sweeps every copy."""
        start = self.now()
        while await self.rests():
            async with self.one_of(self.network.intakes) as intake:
                await self.strike(intake, "reboot", self.length())
        await asyncio.gather(*map(self.await_status, self.network.intakes))
        self.recorder.span(start, "emptied")

    async def insist(self, words: str, on: Node | None = None) -> str:
        async with asyncio.timeout(PATIENCE_S):
            while (result := await self.network.command(words, on))[0]:
                await asyncio.sleep(1)
        return result[1]

    async def await_status(self, intake: Node) -> None:
        await self.insist(f"status {intake.ip}:{intake.admin[1]}", intake)

    async def disks(self) -> None:
        """Replaces intakes' disks, one at a time."""
        while await self.rests():
            async with self.one_of(self.network.intakes) as intake:
                await self.strike(intake, "wipe", self.length())
                await self.await_status(intake)

    async def power_cut(self) -> None:
        """Every intake reboots, and two lose their disks."""
        await asyncio.sleep(5)
        start, wiped = self.now(), self.draw.sample(self.network.intakes, 2)
        await asyncio.gather(
            *(self.strike(node, "wipe" if node in wiped else "reboot", 3) for node in self.network.intakes)
        )
        self.recorder.span(start, "lost")
        await asyncio.gather(*map(self.await_status, self.network.intakes))

    async def restore(self) -> None:
        """Every intake is lost, with the changes since the backup. All the servers are listed or off."""
        await self.insist("publisher pull")
        await asyncio.sleep(10)
        start, intakes = self.now(), self.network.intakes
        await asyncio.gather(*(intake.end(signal.SIGKILL, intake.parts) for intake in intakes))
        self.network.founders[:] = [(intake.city, intake.ip) for intake in intakes]
        for intake in intakes:
            intake.reboot()
            intake.wipe()
            intake.index = None
            intake.configure()
            shutil.copy(self.network.site / "publishers.jsonl", intake.folder)
        await asyncio.gather(*(intake.start() for intake in intakes))
        await asyncio.sleep(10)
        await self.insist("publisher approve", intakes[0])
        await self.insist("node retire --unlisted")
        self.recorder.span(start, "lost")

    async def reseat(self) -> None:
        """Adds an intake in another city, and removes one."""
        start, intakes = self.now(), self.network.intakes
        city = next(city for city in reversed(CITIES) if all(each.city != city for each in intakes))
        added = self.network.make("intake", city)
        words = f"intakes add {city}={added.ip}:{added.udp}"
        added.index = int(re.findall(r"index = (\d+)", await self.insist(f"{words} --no-wait"))[0])
        self.network.install(added)
        await added.start()
        await self.insist(words)
        for index, intake in enumerate(intakes):
            intake.index = index if intake.index is None else intake.index
            intake.configure()
        intakes.append(added)
        async with self.one_of(intakes[:-1]) as removed:
            await self.insist(f"intakes remove {removed.city}")
            await asyncio.wait_for(removed.processes["node"].wait(), PATIENCE_S)
            intakes.remove(removed)
        self.recorder.span(start, "fault", "", "reseat", added.name, removed.name)

    async def links(self) -> None:
        while await self.rests():
            nodes = self.network.nodes
            cities = self.draw.sample(sorted({node.city for node in nodes}), self.draw.choice([1, 1, 2, 3]))
            side = [node for node in nodes if node.city in cities]
            rest = [node for node in nodes if node not in side]
            shapes = {
                "split": ([(side, rest), (rest, side)], 100),
                "deaf": ([(rest, side)], 100),
                "mute": ([(side, rest)], 100),
                "loss": ([(side, nodes), (nodes, side)], 30),
            }
            start, shape = self.now(), self.draw.choice(["split", *shapes])
            self.network.drop(start, *shapes[shape])
            await asyncio.sleep(self.length() * 1.3)
            self.network.drop(start, [])
            self.recorder.span(start, "fault", "", shape, *cities)

    async def flood(self) -> None:
        await self.load.flood(40_000, self.draw.choice([200, 1000]), self.until)

    async def overload(self) -> None:
        """Every node shares one core, and a publisher offers more than they can take."""
        cores = os.sched_getaffinity(0)
        flood = self.load.spawn(self.load.flood(200_000, self.draw.choice([1500, 5000]), self.until))
        core = self.draw.choice(sorted(cores))
        while not flood.done():
            self.network.confine({core})
            await asyncio.sleep(1)
        self.network.confine(cores)

    async def set_observe(self, server: Node, observe: bool | list[str]) -> None:
        server.observe = observe
        server.configure()
        async with asyncio.timeout(PATIENCE_S):
            while not observe:
                status = await wire.ask(server.admin, "GET", "/status", {}, timeout_s=2)
                if status.body and not json.loads(status.body)["details"]["observing"]["hosts"]:
                    return
                await asyncio.sleep(0.1)

    async def observe(self) -> None:
        """A cache goes back to observing, for all hosts or one, and enforces again."""
        while await self.rests():
            server = self.draw.choice([each for each in self.enforcing("agent") if not each.observe])
            start, hosts = self.now(), self.draw.choice([[], ["news.example"]])
            await self.set_observe(server, hosts or True)
            await asyncio.sleep(self.draw.uniform(1, 14))
            await self.set_observe(server, False)
            self.recorder.span(start, "observing", server.name, *hosts)

    async def enforce(self) -> None:
        """The pilots end."""
        for server in list(self.pilots):
            await self.rests()
            self.recorder.span(0, "pilot", server.name)
            await self.set_observe(server, False)
            self.recorder.span(0, "observing", server.name)
            self.pilots.remove(server)

    async def ask_retirement(self, server: Node) -> Retirement:
        start = self.now()
        reply = await self.load.intake().api("admin", "DELETE", f"/v1/servers/{server.enrolled_as}")
        return Retirement(start, self.now(), server.name, bool(server.processes), reply.status)

    async def insist_on_retirement(self, server: Node) -> Retirement:
        async with asyncio.timeout(PATIENCE_S):
            while (retirement := await self.ask_retirement(server)).status not in (200, 404):
                await asyncio.sleep(0.5)
        return retirement

    async def change_origin(self) -> None:
        """From now on the former address has old pages. Caches with an agent keep the first, so that stays current."""
        urls, start, reason = pages.CHANGING["mover"], self.now(), f"r{self.recorder.number()}"
        if self.origin_number > 1:
            self.load.origin.former[f"127.0.200.{self.origin_number}"] = self.load.origin.versions.copy()
        self.origin_number += 1
        versions = self.load.origin.change(urls)
        self.recorder.add(Purge(start, start, reason, start, "mover", "origin", "", 0, versions=versions))
        path, change = "/v1/publishers/mover?timeout_s=3", {}
        change["origin"] = f"http://127.0.200.{self.origin_number}:{origin.PORT}"
        async with asyncio.timeout(PATIENCE_S):
            while (
                await self.load.intake().api("admin", "PATCH", path, change, Idempotency_Key=reason)
            ).status != 200:
                await asyncio.sleep(0.3)
        self.recorder.add(Done(start, self.now(), reason))
        await self.load.read_everywhere(urls)

    async def retire(self) -> None:
        """A server dies, a change of origin waits until it is retired, and it returns with its copies."""
        await self.change_origin()
        while await self.rests():
            async with self.one_of(self.enforcing("edge", "agent")) as server:
                start = self.now()
                await server.end(signal.SIGKILL, server.parts)
                change = self.load.spawn(self.change_origin())
                retirement = await self.insist_on_retirement(server)
                await asyncio.sleep(2)
                for intake in self.network.intakes:
                    listing = await intake.api("viewer", "GET", "/v1/servers")
                    if f'"{server.enrolled_as}"'.encode() in listing.body:
                        retirement.listed_by.append(intake.name)
                self.recorder.add(retirement)
                await change
                await self.bring_back(server, start)
                self.recorder.span(start, "fault", server.name, "retire")
                for _ in range(40):
                    self.load.spawn(self.load.read(server, self.draw.choice(pages.CHANGING["mover"])))
                    await asyncio.sleep(0.03)

    async def mistake(self) -> None:
        """Tries to retire a running server. Beside a cut, that would break what the operator vouches for."""
        self.recorder.add(await self.ask_retirement(self.draw.choice(self.network.servers)))

    async def rename(self) -> None:
        """Gives a running server new keys, and revokes its former ones."""
        while await self.rests():
            async with self.one_of(self.enforcing("edge", "agent")) as server, asyncio.timeout(PATIENCE_S):
                start, former = self.now(), server.enrolled_as
                server.enrolled_as = f"{server.name}-{self.recorder.number()}"
                self.network.enrol(server)
                while (
                    server.enrolled_as.encode()
                    not in (await wire.ask(server.admin, "GET", "/status", {})).body
                ):
                    await asyncio.sleep(0.2)
                await self.insist(f"node revoke {former} --unlisted")
                self.recorder.span(start, "fault", server.name, "rename")

    async def rekey(self) -> None:
        """The three steps that replace the intake key."""
        site = self.network.site
        for step in "123":
            start, said = self.now(), await self.insist("rekey --rolling secrets.toml next.toml")
            (site / "next.toml").rename(site / "secrets.toml")
            for each in self.network.intakes:
                async with self.one_of([each]) as intake, asyncio.timeout(PATIENCE_S):
                    shutil.copy(site / "secrets.toml", intake.folder / "new.toml")
                    (intake.folder / "new.toml").rename(intake.folder / "secrets.toml")
                    await self.strike(intake, "stop", 0)
                    while not await intake.is_ready():
                        await asyncio.sleep(0.2)
            if step == "2":
                await self.insist(f"node revoke {re.findall(r'intake-key-[0-9a-z]+', said)[0]} --unlisted")
            self.recorder.span(start, "fault", "", "rekey", step)

    async def upgrade(self) -> None:
        """The manual's steps for a new wire number."""

        async def restart(nodes: list[Node]) -> None:
            start = self.now()
            await asyncio.gather(*(node.end(signal.SIGTERM, node.parts) for node in nodes))
            for node in nodes:
                node.release = self.next_release
            await asyncio.gather(*(self.bring_back(node, start) for node in nodes))
            self.recorder.span(start, "fault", "", "upgrade", nodes[0].role)

        await asyncio.sleep(5)
        self.network.release = self.next_release
        await restart(self.network.intakes)
        await asyncio.sleep(self.draw.choice([0, 3, 12]))
        await restart(self.network.servers)
        await self.insist("publisher pull")
