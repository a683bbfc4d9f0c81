"""Intakes are added, removed and moved. No copy may be lost to that, so nothing here excuses a refetch."""

import asyncio
import signal

from faults import world_of
from phases import CONTINENTS_WITHOUT_INTAKES, Phases
from record import Command
from workload import BULK


class IntakePhases(Phases):
    def free_city(self) -> str:
        taken = {self.faults.city_of[intake] for intake in self.clients.intakes}
        cities = world_of(self.faults.folder)["cities"]
        near = (city["id"] for city in cities if city["continent"] not in CONTINENTS_WITHOUT_INTAKES)
        return self.random.choice([city for city in near if city not in taken])

    async def change_intakes(self, verb: str, *cities: str) -> None:
        before, sent = set(self.clients.intakes), self.workload.now()
        words = ["intakes", verb, "--dir", str(self.faults.folder), *cities]
        with self.workload.also(self.workload.read_after_receipt, 4):
            status, _, errors = await self.clients.execute(self.faults.binary, *words)
        if status:
            raise RuntimeError(f"larkspur {' '.join(words)} failed: {errors}")
        self.clients.follow(self.faults.nodes())
        recorder, changed = self.clients.recorder, before ^ set(self.clients.intakes)
        if len(changed) != len(cities):
            raise RuntimeError(f"after larkspur {' '.join(words)}, cluster.json differs in {changed}")
        for name in changed:
            kind = "unseat" if name in before else "seat"
            recorder.add(Command(recorder.number(), "", kind, name, "", sent, recorder.now(), status, True))

    async def intakes_change_under_load(self) -> None:
        """Afterwards the new intakes alone may have to vouch for what three cities missed."""
        busy, old = self.some_intakes(2)
        flood = self.clients.spawn(self.workload.flood(busy, BULK, 20_000, 15))
        loss = self.clients.spawn(self.lose(10, 15))
        await self.change_intakes("add", self.free_city())
        await self.change_intakes("remove", self.faults.city_of[old])
        await asyncio.gather(flood, loss, self.clients.settle())
        await self.blackout(bad_disks=(len(self.clients.intakes) - 1) // 2)

    async def intakes_change_in_split(self) -> None:
        """A dead intake is moved, while another and four cities' edges cannot hear of it. Then all restart."""
        dead, deaf = self.some_intakes(2)
        side = [*CONTINENTS_WITHOUT_INTAKES, self.faults.city_of[deaf]]
        split = self.clients.spawn(self.split(side, ["rest"], seconds=25))
        async with self.faults.signalled(signal.SIGKILL, [dead]):
            await asyncio.sleep(1)
            await self.change_intakes("move", self.faults.city_of[dead], self.free_city())
        await split
        await self.clients.settle()
        await self.faults.on_intakes("kill", self.clients.intakes, 0.5)

    async def intakes_shrink_and_grow(self) -> None:
        """The majority is then three of five, and a former intake's city gets one again."""
        first, second = (self.faults.city_of[intake] for intake in self.some_intakes(2))
        for city in (first, second):
            await self.change_intakes("remove", city)
        cut_off = [self.faults.city_of[intake] for intake in self.some_intakes(2)]
        await self.split(cut_off, ["rest"])
        await self.clients.settle()
        victim = self.some_intakes(1)
        await asyncio.gather(self.change_intakes("add", first), self.faults.on_intakes("wipe", victim, 1))
        await self.change_intakes("add", self.free_city())
