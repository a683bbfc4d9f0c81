"""What must outlive a stop or a long absence: service, receipts, copies and the history."""

import asyncio
import json
import signal

from phases import PAST_THE_WAIT_S, Phases
from processes import is_process_of
from reach import BARE_MAJORITY_S, RESTART_S
from record import Fault, Search
from workload import BULK, MAIN

# Twice the time between an agent's checkpoints.
CHECKPOINTED_S = 10


class RestartPhases(Phases):
    async def bare_majority(self) -> None:
        """Every intake stops, and only four return. The other three come back once those have been judged."""
        intakes = self.some_intakes(len(self.clients.intakes))
        four, away = intakes[:4], intakes[4:]
        await self.purge_before_a_death()
        async with self.faults.signalled(signal.SIGKILL, away):
            earliest = self.workload.now()
            await self.faults.on_intakes("kill", four, 0.5)
            back = self.workload.now()
            while set(await self.clients.unready()) - set(away) and self.workload.now() < back + 61:
                await asyncio.sleep(0.2)
            latest = min(self.workload.now(), back + BARE_MAJORITY_S)
            self.clients.recorder.add(
                Fault("power_cut", earliest, back, back, latest, four + self.clients.edges)
            )
            await self.purge_at_every_intake(after_s=0)
            await asyncio.sleep(RESTART_S + 2)
            await self.workload.sweep()
        end = self.workload.now()
        await self.faults.on_intakes("kill", away, 0.1)
        latest = self.workload.now() + RESTART_S
        self.clients.recorder.add(Fault("unverified", back, back, end, latest, four))
        await self.clients.settle()
        await self.purge_at_every_intake(after_s=0)

    async def bare_majority_on_bad_disks(self) -> None:
        """One of the four is empty, so they must wait for the other three. No copy is lost then."""
        intakes = self.some_intakes(len(self.clients.intakes))
        four, away = intakes[:4], intakes[4:]
        kinds = ["wipe", *self.random.choices(["wipe", "rollback", "corrupt"], k=2), "kill"]
        async with self.faults.signalled(signal.SIGKILL, away):
            await asyncio.gather(
                *(self.faults.on_intakes(kind, [name], 0.5) for kind, name in zip(kinds, four, strict=True))
            )
            start = self.workload.now()
            await asyncio.sleep(PAST_THE_WAIT_S)
        end = self.workload.now()
        await self.faults.on_intakes("kill", away, 0.1)
        latest = self.workload.now() + RESTART_S
        self.clients.recorder.add(Fault("empty_disk", start, start, end, latest, four[:1]))

    async def heads_leave(self) -> None:
        """Receipts are asked for while heads stop gracefully. First the leases of earlier faults run out."""
        await asyncio.sleep(10)

        async def wait_for_a_receipt() -> None:
            await self.clients.attempt(self.clients.any_intake(), MAIN, {"tags": ["none"]}, wait=True)

        with self.workload.also(wait_for_a_receipt, 10):
            await asyncio.gather(*(self.faults.apply("leave", 6, where=head) for head in self.some_heads(4)))

    async def edge_starts_in_split(self) -> None:
        """It refuses until the heal. Its neighbours ask the origin, and keep what they fetch."""
        edges = [name for name in self.faults.nodes_in(["eu"]) if name in self.clients.edges]
        edge = self.random.choice(edges)
        others = [name for name in edges if name != edge]
        split = self.clients.spawn(self.split(["eu"], ["rest"], seconds=16, kept=others))
        await asyncio.sleep(2)
        await self.faults.apply("kill", 0.5, where=edge, strike="both")
        await asyncio.sleep(RESTART_S + 2)
        await self.workload.read_everywhere(self.workload.sleepers, "sleeper")
        await split

    async def filling_catch_up(self) -> None:
        """Around the heal of a large gap, readers fill the caches with pages whose purges are in that gap."""
        intake = next(name for name in self.clients.intakes if name in self.faults.nodes_in(["na"]))
        flood = self.clients.spawn(self.workload.flood(intake, BULK, 40_000, 22))
        split = self.clients.spawn(self.split(["eu"], ["rest"], seconds=18))
        await asyncio.gather(asyncio.sleep(15), self.purge_at_every_intake(after_s=8))
        workload = self.workload
        with workload.also(workload.overtake_a_fetch, 6), workload.also(workload.leave_unread, 6):
            await asyncio.gather(split, flood)
        await asyncio.sleep(10)

    @property
    def agents(self) -> list[str]:
        return [node["name"] for node in self.clients.nodes if node.get("cache")]

    async def agents_restart(self) -> None:
        """Every agent is killed, and then stopped gracefully, while its cache runs on."""
        for kind, seconds in [("kill", 11), ("leave", 2)]:
            await asyncio.gather(
                *(
                    self.faults.apply(kind, seconds, where=name, strike="agent", kept=[name])
                    for name in self.agents
                )
            )
            await self.clients.settle()
            await self.workload.sweep()

    async def gates_lost(self) -> None:
        """As in a reboot, but for the clock: nginx and its agent die, and the gate's file is gone when they start."""
        await asyncio.sleep(CHECKPOINTED_S)
        names = [node["name"] for node in self.clients.nodes if node.get("cache") == "nginx"]
        agents = {node["name"]: node["pid"] for node in self.faults.nodes() if node["name"] in names}
        stops = [
            self.clients.spawn(self.faults.apply("kill", 4, where=name, strike="both", kept=[name]))
            for name in names
        ]
        for name, pid in agents.items():
            async with asyncio.timeout(60):
                while is_process_of(name, pid, self.faults.folder):
                    await asyncio.sleep(0.05)
            (self.faults.folder / "nodes" / name / "gate").unlink()
        await asyncio.gather(*stops)

    async def history_after_wipe(self) -> None:
        since = self.workload.now()
        await self.purge_at_every_intake(after_s=0)
        await self.purge_before_a_death()
        await asyncio.sleep(5)
        wiped = self.clients.any_intake()
        await self.faults.on_intakes("wipe", [wiped], 0.5)
        await self.clients.settle()
        await asyncio.sleep(2)
        await asyncio.gather(*(self.search(intake, since) for intake in self.clients.intakes))

    async def search(self, intake: str, since: float) -> None:
        """Pages through one publisher's history, in pages small enough to need the cursor."""
        numbers = {id: purge.number for purge, id in self.clients.purge_ids}
        search = Search(intake, MAIN, since, self.workload.now(), [], complete=True)
        query, cursor = f"?since={int(self.clients.recorder.unix_time_at_zero + since)}&limit=40", ""
        while True:
            reply = await self.clients.ask_intake(intake, MAIN, query + cursor)
            if reply.status == 429:
                await asyncio.sleep(1)
                continue
            if reply.status != 200:
                return
            page = json.loads(reply.body)
            search.listed += [numbers[each["id"]] for each in page["purges"] if each["id"] in numbers]
            search.complete &= page["complete"]
            if not page["next"]:
                return self.clients.recorder.add(search)
            cursor = f"&cursor={page['next']}"
