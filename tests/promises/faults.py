"""Breaks a cluster that `larkspur up` runs, and records when each fault was in force."""

import asyncio
import contextlib
import itertools
import json
import os
import re
import signal
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Any

from clients import Clients
from processes import is_process_of
from record import Fault

# Nodes follow a change of link or clock faults within 50 ms on an idle machine. This leaves room for a busy one.
LINK_FAULT_LAG_S = 0.5
LINK_FAULTS = ("partition", "loss", "delay", "mtu", "bandwidth")
CLOCK_FAULTS = ("clock_rate", "clock_step")
STOPS = ("kill", "leave", "pause")


def world_of(folder: Path) -> dict[str, Any]:
    return json.loads((folder / "nodes" / "map.json").read_text())["world"]


class Faults:
    def __init__(self, binary: Path, folder: Path, clients: Clients) -> None:
        self.binary, self.folder, self.clients = binary, folder, clients
        self.recorder = clients.recorder
        # Where an edge has a real cache, every other fault spares it.
        self.strikes = itertools.cycle(["both", "agent"])

    @property
    def city_of(self) -> dict[str, str]:
        return {node["name"]: node["city"] for node in self.clients.nodes}

    def nodes(self) -> list[dict[str, Any]]:
        return json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def cities(self, selectors: list[str]) -> list[str]:
        chosen = (
            node for node in self.clients.nodes if {"all", node["city"], node["continent"]} & {*selectors}
        )
        return sorted({node["city"] for node in chosen})

    def nodes_in(self, selectors: list[str]) -> list[str]:
        cities = self.cities(selectors)
        return [name for name, city in self.city_of.items() if city in cities]

    async def apply(
        self, kind: str, seconds: float, strike: str = "", kept: Sequence[str] = (), **fields: Any
    ) -> None:
        """Runs `larkspur fault`, and returns when the fault is over."""
        called = self.recorder.now()
        text = json.dumps({"fault": kind, "for_ms": int(seconds * 1000), **fields})
        strike = strike or (next(self.strikes) if kind in STOPS else "agent")
        options = ["--dir", str(self.folder), "--strike", strike]
        failed, output, errors = await self.clients.execute(self.binary, "fault", *options, text)
        if failed:
            raise RuntimeError(f"larkspur fault refused {text}: {errors}")
        returned, lag_s = self.recorder.now(), LINK_FAULT_LAG_S * (kind in LINK_FAULTS + CLOCK_FAULTS)
        fault = Fault(kind, called, returned + lag_s, called + seconds, returned + seconds + lag_s)
        if kind == "partition":
            named = self.cities([selector for side in fields["sides"] for selector in side])
            # The whole world's, since a city may get its first node during the split.
            rest = [city["id"] for city in world_of(self.folder)["cities"] if city["id"] not in named]
            fault.sides = [rest if side == ["rest"] else self.cities(side) for side in fields["sides"]]
            fault.one_way = fields.get("one_way", False)
        elif kind in LINK_FAULTS:
            fault.nodes = self.nodes_in([fields["where"]])
            fault.loss_percent = fields.get("percent", 0)
            fault.delay_s = (fields.get("ms", 0) + fields.get("jitter_ms", 0)) / 1000
            fault.latest += fault.delay_s
            fault.kind = "thin_link" if kind == "bandwidth" else kind
        else:
            fault.nodes = [word for word in re.split(r"[\s,]+", output) if word in self.city_of]
            fault.ppm, fault.step_s = fields.get("ppm", 0), fields.get("ms", 0) / 1000
        fault.kept = list(kept)
        self.recorder.add(fault)
        await self.clients.sleep_until(fault.latest)

    async def on_intakes(self, kind: str, intakes: list[str], seconds: float) -> None:
        await asyncio.gather(
            *(self.apply(kind, seconds, where=self.city_of[name], role="intake", count=1) for name in intakes)
        )

    async def restart_edges(self, cities: list[str], seconds: float) -> None:
        edge_cities = [self.city_of[edge] for edge in self.clients.edges]
        await asyncio.gather(
            *(
                self.apply("kill", seconds, where=city, role="edge", count=edge_cities.count(city))
                for city in cities
            )
        )

    def send(self, number: signal.Signals, names: list[str]) -> None:
        for node in self.nodes():
            if node["name"] in names:
                os.kill(node["pid"], number)

    @contextlib.asynccontextmanager
    async def signalled(self, number: signal.Signals, names: list[str]) -> AsyncIterator[None]:
        """Pauses or kills the nodes in the same instant. Killed ones stay down until a fault restarts them."""
        async with asyncio.timeout(60):
            while not all(
                is_process_of(it["name"], it["pid"], self.folder)
                for it in self.nodes()
                if it["name"] in names
            ):
                await asyncio.sleep(0.1)
        earliest = self.recorder.now()
        self.send(number, names)
        start = self.recorder.now() + 0.1
        yield
        end = self.recorder.now()
        if number == signal.SIGSTOP:
            self.send(signal.SIGCONT, names)
        kind = "pause" if number == signal.SIGSTOP else "kill"
        self.recorder.add(Fault(kind, earliest, start, end, self.recorder.now() + 1, names))

    async def pause(self, names: list[str], seconds: float) -> None:
        async with self.signalled(signal.SIGSTOP, names):
            await asyncio.sleep(seconds)
