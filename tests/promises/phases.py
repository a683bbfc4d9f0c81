"""What goes wrong, one phase after another. Each begins with every node ready."""

import asyncio
import signal
from typing import Any

from faults import Faults
from record import Fault
from table_load import TableLoad
from workload import BULK, GREEDY, MAIN, Story, Workload

# Longer than a confirmation lasts, so that reads meet the 10 s bound while the fault is in force.
PAST_THE_BOUND_S = 13
# Longer than a majority waits for the missing intakes.
PAST_THE_WAIT_S = 30
CONTINENTS_WITHOUT_INTAKES = ["sa", "oc", "af"]


class Phases:
    def __init__(self, faults: Faults, workload: Workload, table: TableLoad) -> None:
        self.table = table
        self.faults, self.workload, self.clients = faults, workload, workload.clients
        self.random = workload.random

    def some_intakes(self, count: int) -> list[str]:
        return self.random.sample(self.clients.intakes, count)

    def some_heads(self, count: int) -> list[str]:
        heads = sorted(self.clients.heads)
        return self.random.sample(heads, min(count, len(heads)))

    async def split(self, *sides: list[str], seconds: float = PAST_THE_BOUND_S, **fields: Any) -> None:
        await self.faults.apply("partition", seconds, sides=sides, **fields)

    async def purge_at_every_intake(self, after_s: float) -> None:
        """So that those which a fault strikes are sure to be asked."""
        await asyncio.sleep(after_s)
        for intake in self.clients.intakes:
            self.clients.spawn(self.clients.attempt(intake, MAIN, {"tags": ["none"]}))

    async def lose(self, percent: int, seconds: float) -> None:
        await self.faults.apply("loss", seconds, where="all", percent=percent)

    async def purge_before_a_death(self) -> None:
        """Gives `saved` a purge to judge. A network that takes none must not hang the run."""
        await asyncio.wait([self.clients.spawn(self.workload.leave_unread())], timeout=PAST_THE_WAIT_S)

    async def lossy(self) -> None:
        greedy = self.workload.flood(self.clients.any_intake(), GREEDY, 100_000, 4)
        await asyncio.gather(self.lose(10, 12), greedy)

    async def regional_loss(self) -> None:
        """Heavy loss on one continent excuses only its own nodes."""
        for continent in self.random.sample(["na", "eu", "as"], 2):
            with self.workload.also(self.workload.time_a_purge, 4):
                await self.faults.apply("loss", 7, where=continent, percent=40)

    async def stalling_heads(self) -> None:
        """A stall may delay only the server that has it."""
        stalls = (self.faults.apply("stalls", 12, where=head, percent=30) for head in self.some_heads(4))
        with self.workload.also(self.workload.time_a_purge, 4):
            await asyncio.gather(self.lose(10, 12), *stalls)

    async def thin_links(self) -> None:
        """Europe's cities get only part of a burst. Their backlogs have holes, and they must keep their caches."""
        intake = next(name for name in self.clients.intakes if name in self.faults.nodes_in(["na"]))
        flood = self.workload.flood(intake, BULK, 40_000, 16)
        await asyncio.gather(flood, self.faults.apply("bandwidth", 14, where="eu", mbit_s=1.5))

    async def pause_heads(self) -> None:
        members = [edge for edge in self.clients.edges if edge not in self.clients.heads]
        victims = self.some_heads(3) + members[-1:] + self.some_intakes(self.random.choice([1, 3]))
        await self.faults.pause(victims, PAST_THE_BOUND_S + 1)

    async def kill_heads(self) -> None:
        heads, intakes = self.some_heads(4), self.some_intakes(3)
        async with self.faults.signalled(signal.SIGKILL, heads + intakes):
            await self.lose(10, 11)
        cities = sorted({self.faults.city_of[head] for head in heads})
        await asyncio.gather(
            self.faults.restart_edges(cities, 0.3), self.faults.on_intakes("kill", intakes, 0.3)
        )

    async def pause_all_intakes(self) -> None:
        await self.faults.pause(self.clients.intakes, PAST_THE_BOUND_S)

    async def bad_disks(self) -> None:
        steps = [("wipe", 1), ("rollback", 1), ("wipe", 3), ("rollback", 3), ("corrupt", 3), ("kill", 7)]
        for kind, count in [*steps, ("replace", 1), ("leave", 1)]:
            await self.purge_before_a_death()
            await self.faults.on_intakes(kind, self.some_intakes(count), self.random.uniform(0.2, 1))
            await self.clients.settle()

    async def blackout(self, bad_disks: int = 3) -> None:
        """Every process that heard of some purges dies. The edges that missed them must learn from disks."""
        witnesses = self.faults.nodes_in(CONTINENTS_WITHOUT_INTAKES)
        others = [name for name in self.faults.city_of if name not in witnesses]
        split = self.clients.spawn(self.split(CONTINENTS_WITHOUT_INTAKES, ["rest"], seconds=9))
        await asyncio.sleep(5)
        async with self.faults.signalled(signal.SIGKILL, others):
            await asyncio.sleep(0.5)
        intakes = self.some_intakes(len(self.clients.intakes))
        cities = sorted({self.faults.city_of[name] for name in others if name in self.clients.edges})
        await asyncio.gather(
            self.faults.on_intakes(self.random.choice(["wipe", "rollback"]), intakes[:bad_disks], 1),
            self.faults.on_intakes("kill", intakes[bad_disks:], 1),
            self.faults.restart_edges(cities, 1),
            split,
        )
        await asyncio.sleep(5)

    async def split_with_origin_down(self) -> None:
        """Two intake cities are cut off together, with slow and stepped clocks among their edges."""
        sides = [self.random.choice(["eu", "as"])]
        # A confirmed shield may answer for a cut-off child. So with shields, which may be on either side, both are tried.
        if any(node.get("shields") for node in self.clients.nodes):
            sides += {"eu", "as"} - {*sides}
        for side in sides:
            clocks: dict[str, Any] = {"where": side, "role": "edge", "count": 2}
            await asyncio.gather(
                self.split([side], ["rest"], seconds=16),
                self.faults.apply("clock_rate", 16, ppm=-500, **clocks),
                self.faults.apply("clock_step", 14, ms=-3_600_000, **clocks),
                self.take_origin_down(after_s=11, seconds=2.5),
                self.purge_at_every_intake(after_s=8),
            )
            if side != sides[-1]:
                # The next split might mend what this one has left wrong.
                if unready := await self.clients.settle():
                    raise RuntimeError(f"not ready after the split of {side}: {unready}")
                await self.workload.sweep()

    async def take_origin_down(self, after_s: float, seconds: float) -> None:
        await asyncio.sleep(after_s)
        start, self.workload.origin.down = self.workload.now(), True
        await asyncio.sleep(seconds)
        end, self.workload.origin.down = self.workload.now(), False
        self.clients.recorder.add(Fault("origin_down", start, start, end, end))

    async def one_way_splits(self) -> None:
        mute, deaf = self.random.sample(["eu", "as"], 2)
        await self.split([mute, "sa"], ["rest"], one_way=True)
        await self.clients.settle()
        await self.split(["rest"], [deaf, "oc"], one_way=True)

    async def three_way_split(self) -> None:
        await self.split(["eu"], ["as"], ["rest"])

    async def partial_split(self) -> None:
        """The third continent bridges the other two, and South America reaches no intake's city directly."""
        first, second = self.random.sample(["na", "eu", "as"], 2)
        await asyncio.gather(self.split([first], [second]), self.split(["sa"], ["na", "eu", "as"]))

    async def flapping_split(self) -> None:
        deadline = self.workload.now() + 10
        while self.workload.now() < deadline:
            side = self.random.sample(self.faults.cities(["all"]), self.random.randint(2, 5))
            await self.split(side, ["rest"], seconds=self.random.uniform(0.3, 2))

    async def late_packets(self) -> None:
        await asyncio.gather(
            self.faults.apply("delay", 9, where=self.random.choice(["eu", "as"]), ms=2000, jitter_ms=4000),
            self.faults.apply("delay", 4, where="oc", ms=11_000, jitter_ms=500),
            self.faults.apply("loss", 12, where="sa", percent=60, burst_ms=200),
            self.faults.apply("clock_step", 6, where="all", role="intake", count=3, ms=86_400_000),
            self.faults.apply("clock_rate", 12, where="all", role="intake", count=3, ppm=500),
            self.faults.on_intakes("wipe", self.some_intakes(1), 3),
        )

    async def edges_come_and_go(self) -> None:
        """A replaced edge joins at a new address, while receipts are being given."""
        loss = self.clients.spawn(self.lose(10, 10))
        while not loss.done():
            kind = self.random.choice(["kill", "leave", "replace", "wipe", "rollback"])
            await self.faults.apply(kind, self.random.uniform(0.1, 0.8), where="all", role="edge", count=1)

    async def edges_bounce(self) -> None:
        """An edge is back before its city can notice that it died. Often it was the head."""
        cities = [self.faults.city_of[edge] for edge in self.clients.edges]
        shared = sorted({city for city in cities if cities.count(city) > 1})
        for city in self.random.sample(shared, len(shared)):
            with self.workload.also(self.workload.time_a_purge, 15):
                down_s = self.random.uniform(0.01, 0.1)
                await self.faults.apply("kill", down_s, where=city, role="edge", count=1)
            await asyncio.sleep(1.5)

    async def mixed(self) -> None:
        """Faults overlap at random. Only three intakes ever lose their disks, as the guarantees require."""
        deadline, unlucky = self.workload.now() + 16, self.some_intakes(3)

        async def break_links() -> None:
            side = self.random.sample(self.faults.cities(["all"]), self.random.randint(1, 6))
            sides = self.random.sample([side, ["rest"]], 2)
            await self.split(*sides, seconds=self.random.uniform(1, 8), one_way=self.random.random() < 0.4)

        async def break_intakes() -> None:
            kind = self.random.choice(["kill", "wipe", "rollback", "corrupt", "pause"])
            victims = self.random.sample(unlucky, self.random.randint(1, 3))
            await self.faults.on_intakes(kind, victims, self.random.uniform(0.1, 2))
            await asyncio.sleep(self.random.uniform(0, 1))

        async def break_edges() -> None:
            kind = self.random.choice(["kill", "pause", "pause"])
            await self.faults.apply(kind, self.random.uniform(0.1, 3), where="all", role="edge", count=2)

        async def keep_on(breaking: Story) -> None:
            while self.workload.now() < deadline:
                await breaking()

        await asyncio.gather(self.lose(10, 16), *map(keep_on, [break_links, break_intakes, break_edges]))

    async def long_split(self) -> None:
        """It outlasts the 60 s history at 40,000 purges a second, and heals at 10% loss under that load."""
        intake = next(name for name in self.clients.intakes if name in self.faults.nodes_in(["na"]))
        flood = self.clients.spawn(self.workload.flood(intake, BULK, 40_000, 78))
        await self.split(["eu"], ["rest"], seconds=70)
        await asyncio.gather(self.lose(10, 8), flood, self.disturb_catch_up())

    async def disturb_catch_up(self) -> None:
        await asyncio.sleep(0.3)
        await self.split(["eu"], ["rest"], seconds=1)
        await self.faults.on_intakes("kill", self.some_intakes(1), 1)

    async def deep_backlog(self) -> None:
        """Europe misses 6 million purges, or 48 MB, which no history or cache holds. Its edges fail as they read."""
        first, *others = (name for name in self.clients.intakes if name in self.faults.nodes_in(["na"]))
        floods = [self.workload.flood(first, BULK, 40_000, 65)]
        floods += [self.workload.flood(intake, BULK, 40_000, 50) for intake in others]
        flooding = asyncio.gather(*map(self.clients.spawn, floods))
        await self.split(["eu"], ["rest"], seconds=51)
        await asyncio.gather(self.lose(10, 14), flooding, self.break_edges_that_catch_up())

    async def break_edges_that_catch_up(self) -> None:
        """One head dies and stays down, and the others are paused. Then edges are paused and killed at random."""
        start = self.workload.now()
        await asyncio.sleep(0.5)
        behind = await self.clients.catching_up()
        heads = [edge for edge in behind if edge in self.clients.heads]
        if not heads:
            raise RuntimeError(f"no head is catching up, so the phase would test nothing: {behind}")
        dead = self.random.choice(heads)
        cities = [city for city in self.faults.cities(["eu"]) if city != self.faults.city_of[dead]]
        async with self.faults.signalled(signal.SIGKILL, [dead]):
            await self.faults.pause([head for head in heads if head != dead], 1.5)
            for _ in range(4):
                # A kill in the dead head's city could pick it, and so restart it.
                await self.faults.apply("kill", 0.3, where=self.random.choice(cities), role="edge", count=1)
                if not (behind := await self.clients.catching_up()):
                    break
                print(f"{self.workload.now():6.1f} s  {len(behind)} edges are still catching up", flush=True)
                await self.faults.pause(self.random.sample(behind, min(2, len(behind))), 1)
            # The restart empties the whole city's caches, so it waits for the 30 s bound and for the sweep.
            await self.clients.sleep_until(start + 31)
            await self.workload.sweep()
        await self.faults.restart_edges([self.faults.city_of[dead]], 0.3)

    async def lose_every_disk(self) -> None:
        """Beyond the guarantees, with the documented remedy: restart every edge, approve, and release receipts."""
        cities = sorted({self.faults.city_of[edge] for edge in self.clients.edges})
        for kind in ("rollback", "wipe"):
            async with self.faults.signalled(signal.SIGKILL, list(self.faults.city_of)):
                await asyncio.sleep(0.5)
            await asyncio.gather(
                self.faults.on_intakes(kind, self.clients.intakes, 0.5),
                self.faults.restart_edges(cities, 0.5),
            )
            await self.table.larkspur(self.clients.intakes[0], "publisher", "approve")
            await self.table.larkspur(self.clients.intakes[0], "node", "retire", "--unlisted")
            await self.clients.settle()
            await asyncio.sleep(5)

    async def control(self) -> None:
        """Beyond the guarantees, without the remedy. Changes and copies are really lost, and the checker should say so."""
        await self.blackout(bad_disks=len(self.clients.intakes))
