"""Small packets, lost segments, and what can happen to the table of publishers and its file."""

import asyncio
import re
import signal

from phases import CONTINENTS_WITHOUT_INTAKES, PAST_THE_BOUND_S, Phases
from reach import RESTART_S
from record import Fault
from workload import BULK

# A log begins a new segment after an eighth of this.
SHORT_RETENTION_S = 64
OLDER, NEWEST, EVERY = slice(-1), slice(-1, None), slice(None)


class DataPhases(Phases):
    async def small_mtus(self) -> None:
        """Full frames meet tunnels that drop large packets in silence, between intakes and on the way to edges."""
        sizes = self.random.sample([576, 1000, 1280, 1340], 4)
        await asyncio.gather(
            *(
                self.faults.apply("mtu", 14, where=where, bytes=size)
                for where, size in zip(["eu", "as", "sa", "oc"], sizes, strict=True)
            ),
            self.workload.flood(self.clients.any_intake(), BULK, 8000, 13),
        )

    async def lose_segments(self, losses: dict[str, slice]) -> None:
        """Only the intakes' logs know what three cities have missed, and then segments vanish from those."""
        for intake in self.clients.intakes:
            config = self.faults.folder / "nodes" / intake / "config.toml"
            config.write_text(
                re.sub(r"retention_s = \d+", f"retention_s = {SHORT_RETENTION_S}", config.read_text())
            )
        await self.faults.on_intakes("kill", self.clients.intakes, 0.1)
        await self.clients.settle()
        await asyncio.sleep(RESTART_S)
        witnesses = self.faults.nodes_in(CONTINENTS_WITHOUT_INTAKES)
        others = [name for name in self.faults.city_of if name not in witnesses]
        split = self.clients.spawn(self.split(CONTINENTS_WITHOUT_INTAKES, ["rest"], seconds=18))
        await asyncio.sleep(PAST_THE_BOUND_S)
        lost_at = self.workload.now()
        async with self.faults.signalled(signal.SIGKILL, others):
            await asyncio.sleep(0.5)
            for intake, which in losses.items():
                for segment in sorted((self.faults.folder / "nodes" / intake / "data").glob("*.segment"))[
                    which
                ]:
                    segment.unlink()
        cities = sorted({self.faults.city_of[name] for name in others if name in self.clients.edges})
        await asyncio.gather(
            self.faults.on_intakes("kill", self.clients.intakes, 0.5),
            self.faults.restart_edges(cities, 0.5),
            split,
        )
        if 2 * len(losses) > len(self.clients.intakes):
            # The edges that missed those frames can only invalidate their caches.
            self.clients.recorder.add(
                Fault("lost_frames", lost_at, lost_at, lost_at, self.workload.now(), witnesses)
            )

    async def segments_lost_on_three(self) -> None:
        await self.lose_segments(dict(zip(self.some_intakes(3), [OLDER, NEWEST, EVERY], strict=True)))

    async def segments_lost_everywhere(self) -> None:
        await self.lose_segments(
            dict.fromkeys(self.clients.intakes, self.random.choice([OLDER, OLDER, NEWEST, EVERY]))
        )

    async def lone_changes(self) -> None:
        await asyncio.gather(self.lose(10, 10), self.table.add_alone(8))

    async def old_and_short_files(self) -> None:
        """A backup from before a revocation is put back, then files cut short. Intakes restart with each in place."""
        file = self.table.folder / "publishers.jsonl"
        token = await self.table.grant(next(self.table.untouched))
        await self.table.larkspur("", "publisher", "pull")
        old = file.read_bytes()
        if token:
            await self.table.revoke(token, intake="")
        await self.table.larkspur("", "publisher", "pull")
        lines = file.read_bytes().splitlines(keepends=True)
        for content in (old, b"".join(lines[:2]), b"".join(lines[:-20]), b"".join(lines[:3])[:-9], b""):
            file.with_suffix(".new").write_bytes(content)
            file.with_suffix(".new").replace(file)
            await asyncio.sleep(1.5)
            await self.faults.on_intakes(self.random.choice(["kill", "wipe"]), self.some_intakes(1), 0.1)
            await self.clients.settle()
            if token:
                await self.table.try_token(token)
        file.write_bytes(old)
        await self.table.larkspur("", "publisher", "pull")
