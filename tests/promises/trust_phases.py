"""Revoked edges and tokens, and an edge's keys in the wrong hands."""

import asyncio
import json
import shutil
import signal
import tomllib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from clock_phases import ClockPhases
from phases import CONTINENTS_WITHOUT_INTAKES, PAST_THE_WAIT_S
from record import Fault, Misuse
from workload import BULK, MAIN

# The manual's time for a node to take up a changed file, twice over.
RELOAD_S = 2


class TrustPhases(ClockPhases):
    def keys_of(self, name: str) -> Path:
        return self.table.folder / f"{name}.secrets.toml"

    def put_in_place(self, keys: Path, edge: str) -> None:
        shutil.copy(keys, self.keys_of(edge).with_suffix(".new"))
        self.keys_of(edge).with_suffix(".new").replace(self.keys_of(edge))

    async def enrol_anew(self, edge: str) -> None:
        name, secrets = f"{edge}-{self.clients.recorder.number()}", self.table.folder / "secrets.toml"
        failed, _, errors = await self.clients.execute(
            self.table.binary, "node", "enrol", name, "--secrets", secrets
        )
        if failed:
            raise RuntimeError(f"larkspur node enrol failed: {errors}")
        self.put_in_place(self.keys_of(name), edge)

    @asynccontextmanager
    async def revoked(self, edges: list[str], intake: str = "") -> AsyncIterator[None]:
        """The edges are barred within it, and get new keys afterwards. Receipts are asked for all along."""
        names = " ".join({tomllib.loads(self.keys_of(edge).read_text())["name"] for edge in edges})
        # The usual 30 s, and 17 s in which a server that is out of touch may serve stale.
        words = f"node revoke {names} --timeout-s 47" + " --unlisted" * bool(intake)
        earliest = self.workload.now()
        with self.workload.also(self.workload.read_after_receipt, 4):
            command = await self.table.change("bar", names, "", words, intake=intake)
            if not command.confirmed:
                raise RuntimeError(f"larkspur node revoke failed: {command}")
            self.clients.excluded.update(edges)
            await self.read_bystanders(edges)
            yield
        end = self.workload.now()
        await asyncio.gather(*map(self.enrol_anew, edges))
        self.clients.excluded.difference_update(edges)
        latest = self.workload.now() + RELOAD_S
        self.clients.recorder.add(Fault("revoked", earliest, command.end, end, latest, edges))

    async def read_bystanders(self, edges: list[str]) -> None:
        urls = self.workload.bystanders
        await asyncio.gather(*(self.clients.read(edge, url, "bystander") for edge in edges for url in urls))

    async def revoked_under_load(self) -> None:
        """A city's head is revoked in a burst. A restart does not bring it back."""
        head = self.head_with_members()
        flood = self.workload.flood(self.clients.any_intake(), BULK, 20_000, 12)
        load = asyncio.gather(self.lose(10, 12), flood)
        async with self.revoked([head]):
            await load
            await self.faults.apply("kill", 0.2, where=head)
            await asyncio.sleep(3)

    async def revoked_in_split(self) -> None:
        """One of the two cannot hear of it. Others miss the new key, and intakes lose their disks as it changes."""
        asked, *victims = self.some_intakes(4)
        head = self.head_with_members()
        sleeper = self.random.choice([edge for edge in self.clients.edges if edge != head])

        async def lose_disks() -> None:
            await asyncio.sleep(self.random.uniform(2, 6))
            await self.faults.on_intakes(self.random.choice(["wipe", "rollback"]), victims, 1)

        trouble = self.clients.spawn(self.in_remote_split(lose_disks(), self.faults.pause([sleeper], 8)))
        await asyncio.sleep(0.5)
        async with self.revoked(list({head, self.remote_edges()[0]}), asked):
            await trouble
            await self.clients.settle()
            await self.faults.on_intakes("kill", self.clients.intakes, 0.2)
            await self.clients.settle()
            await asyncio.sleep(2)

    async def misused_edge_keys(self) -> None:
        """A second edge runs under a cut-off one's keys, reports its own progress and leaves. One revocation bars both."""
        robbed, thief = self.remote_edges()[0], self.head_with_members()
        await self.try_admin_commands(self.keys_of(robbed))
        self.put_in_place(self.keys_of(robbed), thief)
        await self.faults.apply("kill", 0.1, where=thief)
        await self.clients.settle()
        with self.workload.also(self.workload.read_after_receipt, 4):
            split = self.clients.spawn(self.split(CONTINENTS_WITHOUT_INTAKES, ["rest"], seconds=10))
            await asyncio.sleep(2)
            await self.faults.apply("leave", 3, where=thief)
            await split
        async with self.revoked([robbed, thief], self.clients.any_intake()):
            await asyncio.sleep(2)

    async def try_admin_commands(self, keys: Path) -> None:
        """With each of the edge's keys as a token."""
        held = tomllib.loads(keys.read_text())
        tokens = {field: f"lk_{held[field]}" for field in ("edge_key", "packet_key", "fingerprint_key")}
        operators = json.loads((self.table.folder.parent / "cluster.json").read_text())["operator_token"]
        commands = [
            "publisher list",
            "token list",
            "history --limit 1",
            f"explain https://{MAIN}/hot/0/page",
            f"publisher add thief --host thief.example --origin {self.table.origin_url} --no-wait",
            "token add thief --no-wait",
            "node revoke nobody --unlisted --no-wait",
        ]
        place = ["--intake", f"http://{self.clients.http[self.clients.any_intake()].address.netloc}"]

        async def is_taken(words: str, token: str) -> bool:
            status, output, _ = await self.clients.execute(
                self.table.binary, *words.split(), *place, LARKSPUR_TOKEN=token
            )
            return status != 2 or bool(output)

        for words in commands:
            taken = await asyncio.gather(*(is_taken(words, token) for token in tokens.values()))
            # Afterwards, so that a refusal cannot come from the command's having been carried out already.
            works = await is_taken(words, operators)
            for key, each in zip(tokens, taken, strict=True):
                self.clients.recorder.add(Misuse(words, key, each, works))

    async def wiped_in_split(self) -> None:
        """Four intakes save a revocation. Three are cut off with every edge, and the fourth loses its disk."""
        wiped, *behind = self.some_intakes(4)
        cities = sorted({self.faults.city_of[intake] for intake in [wiped, *behind]})
        edges = [name for name in self.faults.nodes_in(cities) if name in self.clients.edges]
        token = await self.table.grant(next(self.table.untouched))
        if not token:
            raise RuntimeError("no token was granted, so the phase would test nothing")
        async with self.faults.signalled(signal.SIGKILL, edges):
            async with self.faults.signalled(signal.SIGKILL, behind):
                await self.table.revoke(token, intake=wiped)
                split = self.clients.spawn(self.split(cities, ["rest"], seconds=PAST_THE_WAIT_S))
                await asyncio.sleep(1)
            await asyncio.gather(
                self.faults.on_intakes("wipe", [wiped], 0.5), self.faults.on_intakes("kill", behind, 0.5)
            )
            while not split.done():
                await asyncio.gather(self.table.try_token(token), asyncio.sleep(1))
        await self.faults.restart_edges(cities, 0.3)
        await self.clients.settle()
        await self.table.try_token(token)
