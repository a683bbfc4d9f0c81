"""Bad clocks. Only one clock at a time is wildly fast, as the guarantees require."""

import asyncio
from collections.abc import Awaitable

from phases import CONTINENTS_WITHOUT_INTAKES, PAST_THE_BOUND_S, Phases

# The most that chrony slews by default.
CHRONY_PPM = 83_333
STOPPED_PPM = -1_000_000
RACING_PPM = 30_000_000


class ClockPhases(Phases):
    async def bend(self, node: str, ppm: int, seconds: float, after_s: float = 0) -> None:
        await asyncio.sleep(after_s)
        await self.faults.apply("clock_rate", seconds, where=node, ppm=ppm)

    async def freeze(self, node: str, seconds: float) -> None:
        """As a virtual machine is frozen: its clock stops with it."""
        await asyncio.gather(
            self.bend(node, STOPPED_PPM, seconds), self.faults.apply("pause", seconds, where=node)
        )

    def remote_edges(self) -> list[str]:
        edges = self.faults.nodes_in(CONTINENTS_WITHOUT_INTAKES)
        return self.random.sample(edges, len(edges))

    def head_with_members(self) -> str:
        cities = [self.faults.city_of[edge] for edge in self.clients.edges]
        shared = [edge for edge in self.clients.edges if cities.count(self.faults.city_of[edge]) > 1]
        return self.random.choice([edge for edge in shared if edge in self.clients.heads] or shared)

    async def in_remote_split(self, *faults: Awaitable[None]) -> None:
        await asyncio.gather(
            self.split(CONTINENTS_WITHOUT_INTAKES, ["rest"], seconds=PAST_THE_BOUND_S + 2), *faults
        )

    async def slewed_clocks(self) -> None:
        nodes = self.random.sample(self.clients.edges, 4) + self.some_intakes(4)
        slews = (self.bend(node, CHRONY_PPM * (-1) ** index, 12) for index, node in enumerate(nodes))
        await asyncio.gather(self.lose(10, 12), *slews)

    async def frozen_machines(self) -> None:
        brief, long = self.some_intakes(2)
        await asyncio.gather(self.freeze(brief, 0.8), self.freeze(self.head_with_members(), 0.8))
        await asyncio.gather(
            self.freeze(long, PAST_THE_BOUND_S), self.freeze(self.remote_edges()[0], PAST_THE_BOUND_S)
        )

    async def frozen_and_put_right(self) -> None:
        """An edge wakes in a split with most of its lease left, until a time daemon steps its wall clock."""

        async def freeze_and_step(edge: str) -> None:
            await self.freeze(edge, 10)
            await self.faults.apply("clock_step", 4, where=edge, ms=10_000)

        await self.in_remote_split(*map(freeze_and_step, self.remote_edges()[:2]))

    async def stopped_clocks(self) -> None:
        """Unlike paused nodes, these go on answering."""
        stopped, crawling = self.some_intakes(2)
        await asyncio.gather(
            self.bend(stopped, STOPPED_PPM, PAST_THE_BOUND_S),
            self.bend(crawling, -900_000, PAST_THE_BOUND_S),
            self.bend(self.head_with_members(), STOPPED_PPM, PAST_THE_BOUND_S),
        )

    async def racing_clocks(self) -> None:
        """A racing head or intake must not give up on a paused member, or on a cut-off city, too soon."""
        head = self.head_with_members()
        members = [
            edge
            for edge in self.faults.nodes_in([self.faults.city_of[head]])
            if edge in self.clients.edges and edge != head
        ]
        await asyncio.gather(self.faults.pause(members, 5), self.bend(head, RACING_PPM, 5))
        await self.clients.settle()
        await self.in_remote_split(self.bend(self.some_intakes(1)[0], RACING_PPM, 8, after_s=0.5))

    async def bad_edge_clocks_in_split(self) -> None:
        """Each error begins or ends while the edge is cut off, so it hears nothing to measure it by."""
        first, second, third, *_ = self.remote_edges()
        await self.in_remote_split(
            self.bend(first, -CHRONY_PPM, 14),
            self.bend(second, self.random.choice([CHRONY_PPM, RACING_PPM]), 7, self.random.uniform(0, 7)),
            self.bend(third, self.random.choice([STOPPED_PPM, -500_000]), 7, self.random.uniform(0, 7)),
        )

    async def bad_intake_clocks_in_split(self) -> None:
        slow, fast, stopped, frozen = self.some_intakes(4)
        await self.in_remote_split(
            self.bend(slow, -CHRONY_PPM, 14),
            self.bend(fast, CHRONY_PPM, 14),
            self.bend(stopped, STOPPED_PPM, 4, self.random.uniform(0, 10)),
            self.freeze(frozen, 3),
        )

    async def wrong_clocks_on_both_sides(self) -> None:
        """Edges' and intakes' clocks err in one split, in both senses, so that neither can measure the other's."""
        turning, racing, frozen_edge, *_ = self.remote_edges()
        stopped, frozen, restarted, *slewed = self.some_intakes(5)
        workload, moment = self.workload, lambda: self.random.uniform(0, 10)

        async def turn(node: str, sense: int) -> None:
            await self.bend(node, sense * CHRONY_PPM, 7)
            await self.bend(node, -sense * CHRONY_PPM, 7)

        async def freeze_later(node: str) -> None:
            await asyncio.sleep(moment())
            await self.freeze(node, self.random.uniform(1, 3))

        async def restart_with_another_date() -> None:
            hour_ms = self.random.choice([-3_600_000, 3_600_000])
            step = self.clients.spawn(self.faults.apply("clock_step", 14, where=restarted, ms=hour_ms))
            await asyncio.sleep(moment())
            await asyncio.gather(self.faults.on_intakes("kill", [restarted], 1), step)

        with workload.also(workload.leave_unread, 6), workload.also(workload.read_again_and_again, 1):
            await self.in_remote_split(
                turn(turning, self.random.choice([-1, 1])),
                self.bend(racing, self.random.choice([500_000, RACING_PPM]), 3, moment()),
                freeze_later(frozen_edge),
                *map(turn, slewed, (1, -1)),
                self.bend(stopped, STOPPED_PPM, 4, moment()),
                freeze_later(frozen),
                restart_with_another_date(),
            )

    async def slew_after_outage(self) -> None:
        """Every intake restarts during a split, and chrony then slews them, as it does after a boot."""

        async def reboot_and_slew() -> None:
            await asyncio.sleep(1)
            await self.faults.on_intakes("kill", self.clients.intakes, 5)
            await asyncio.gather(*(self.bend(intake, CHRONY_PPM, 20) for intake in self.clients.intakes))

        await asyncio.gather(self.split(CONTINENTS_WITHOUT_INTAKES, ["rest"], seconds=26), reboot_and_slew())
