"""Puts a cluster under load and writes the record. It judges nothing."""

import argparse
import asyncio
import contextlib
import json
import os
import random
import resource
import signal
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import lanes
import upgrade
from clients import Clients
from dialects import Dialects
from faults import Faults, world_of
from host_load import HostLoad
from origin import Origin
from privacy import Privacy
from record import Phase, Recorder, Run
from stale_load import StaleLoad
from table_load import TABLE_SIZE, TableLoad
from workload import BULK, Workload

TOPICS = ["dialects", "privacy", "table"]


@contextlib.asynccontextmanager
async def local_cluster(args: argparse.Namespace, origin_url: str) -> AsyncIterator[Path]:
    folder = args.dir / "cluster"
    options = ["--servers", str(args.servers), "--publishers", str(TABLE_SIZE)]
    options += ["--dir", str(folder), "--origin", origin_url]
    options += ["--cache", args.cache] if args.cache else []
    options += ["--shield", args.shield] if args.shield else []
    # With so little memory, many reads come from the disk.
    options += ["--disk-mib", "256", "--memory-mib", "4"] if args.disk else []
    with (args.dir / "up.log").open("w") as log:
        up = await asyncio.create_subprocess_exec(
            args.binary, "up", *options, stdout=asyncio.subprocess.PIPE, stderr=log
        )
    try:
        assert up.stdout
        while not (line := await up.stdout.readline()).startswith(b"ready"):
            if not line:
                raise RuntimeError(f"larkspur up failed: {(args.dir / 'up.log').read_text()}")
        yield folder
    finally:
        if up.returncode is None:
            up.terminate()
        await up.wait()


def emulated_delays(folder: Path) -> dict[str, dict[str, float]]:
    world = world_of(folder)
    cities = {index: city["id"] for index, city in enumerate(world["cities"])}
    return {
        source: {target: world["round_trips_ms"][row][column] / 2000 for column, target in cities.items()}
        for row, source in cities.items()
    }


@contextlib.asynccontextmanager
async def under_load(
    cluster: dict[str, Any], origin: Origin, args: argparse.Namespace, **run: Any
) -> AsyncIterator[Workload]:
    origin.recorder.add(Run(args.seed, origin.recorder.unix_time_at_zero, cluster["nodes"], **run))
    clients = Clients(cluster, origin.recorder, args.seed)
    if unready := await clients.settle():
        raise RuntimeError(f"not ready before any fault: {unready}")
    workload = Workload(clients, origin, args.pace)
    workload.start()
    try:
        await asyncio.sleep(3)
        yield workload
        await workload.finish()
    finally:
        await clients.stop()


async def start_topics(topics: list[str], workload: Workload, table: TableLoad) -> None:
    if "dialects" in topics:
        Dialects(workload, table.binary).start()
    if "privacy" in topics:
        Privacy(workload).start()
    if "table" in topics:
        await asyncio.gather(table.start(), HostLoad(table).start(), StaleLoad(table).start())


async def end_phase(name: str, start: float, workload: Workload) -> bool:
    unready = await workload.clients.settle()
    await workload.sweep()
    phase = Phase(name, start, workload.now(), os.getloadavg()[0], unready)
    workload.clients.recorder.add(phase)
    print(
        f"{start:6.1f} s to {phase.end:5.1f} s  {name}  (load average {phase.load_average:.0f})", flush=True
    )
    return not unready


async def drive_local(args: argparse.Namespace, origin: Origin) -> None:
    names = args.phases
    if not names:
        names = random.Random(args.seed).sample(lanes.LANES[args.lane], len(lanes.LANES[args.lane]))
        names.sort(key=lambda name: name == lanes.LAST)
    topics = [topic for topic in args.topics if topic != "table" or lanes.LAST not in names]
    origin_url = f"http://127.0.0.1:{await origin.listen('127.0.0.1', 0)}"
    async with local_cluster(args, origin_url) as folder:
        cluster = json.loads((folder / "cluster.json").read_text())
        async with under_load(
            cluster, origin, args, topics=topics, one_way_s=emulated_delays(folder)
        ) as workload:
            table = TableLoad(workload, args.binary, folder / "nodes", origin_url)
            await start_topics(topics, workload, table)
            script = lanes.Script(Faults(args.binary, folder, workload.clients), workload, table)
            for name in names:
                start = workload.now()
                workload.tell_each_once()
                await getattr(script, name)()
                if not await end_phase(name, start, workload):
                    break
                if "table" in topics:
                    await table.audit()


async def drive_upgrade(args: argparse.Namespace, origin: Origin) -> None:
    origin_url = f"http://127.0.0.1:{await origin.listen('127.0.0.1', 0)}"
    deployment = upgrade.Deployment(args.released, args.binary, args.dir / "site")
    try:
        cluster = await deployment.start(origin_url)
        async with under_load(cluster, origin, args, topics=["upgrade", *args.topics]) as workload:
            await workload.leave_unread()
            upgrades, start = upgrade.Upgrades(deployment, workload.clients), workload.now()
            await getattr(upgrades, args.upgrade)()
            if await end_phase(f"upgrade {args.upgrade}", start, workload):
                # No copy may be checked a second time.
                await workload.read_everywhere(workload.sleepers, "sleeper")
                await upgrade.recall(workload.clients, start, upgrades.segments, upgrades.had_history)
                table = TableLoad(workload, args.binary, deployment.folder, origin_url)
                await start_topics(args.topics, workload, table)
                await asyncio.sleep(10)
                await table.audit()
    finally:
        await deployment.stop()


async def drive_deployed(args: argparse.Namespace, origin: Origin) -> None:
    host, _, port = args.origin.rpartition(":")
    await origin.listen(host, int(port))
    cluster, topics = json.loads(args.cluster.read_text()), ["upgrade"] * bool(args.upgraded_after)
    async with under_load(cluster, origin, args, topics=topics) as workload:
        clients, unready = workload.clients, set[str]()

        async def burst() -> None:
            """Through the first intake that is ready, as a publisher that fails over would send it."""
            while workload.now() < args.seconds:
                intake = min(clients.intakes, key=lambda name: name in unready)
                await workload.flood(intake, BULK, args.burst, 1)

        if args.burst:
            clients.spawn(burst())
        sweep = None
        while (start := workload.now()) < args.seconds:
            await asyncio.sleep(1)
            clients.follow(json.loads(args.cluster.read_text())["nodes"])
            unready = set(await clients.unready())
            # Only when all are ready, so that no unconfirmed edge replaces the evidence.
            if not unready and (not sweep or sweep.done()):
                # Wide, since a miss may cross a lossy ocean to its shield.
                sweep = clients.spawn(workload.sweep(lanes=40))
        if await end_phase("faults from outside", start, workload) and args.upgraded_after:
            await upgrade.recall(clients, args.upgraded_after, {})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="for the record and the nodes' logs")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--pace", type=float, default=1, help="scales the rate of reads and purges")
    parser.add_argument("--binary", type=Path, help="the larkspur to check, unless --cluster is given")
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument(
        "--lane", choices=lanes.LANES, help="break a local cluster by these phases, in a drawn order"
    )
    target.add_argument("--phases", nargs="+", choices=lanes.ALL, help="or by these, in the order given")
    target.add_argument("--upgrade", choices=upgrade.ORDERS, help="upgrade a local network from --released")
    target.add_argument("--cluster", type=Path, help="only load a running one, listed as in cluster.json")
    local = parser.add_argument_group("with --binary")
    local.add_argument(
        "--cache", choices=["varnish", "nginx", "trafficserver", "mixed"], help="in place of the built-in one"
    )
    local.add_argument("--shield", metavar="CITIES", help="whose edges all others fetch through")
    local.add_argument("--disk", action="store_true", help="give the built-in edges disks")
    local.add_argument("--servers", type=int, default=18)
    local.add_argument(
        "--topics", nargs="*", choices=TOPICS, default=TOPICS, help="load besides reads and purges"
    )
    local.add_argument("--released", type=Path, help="the binary of the earlier release")
    deployed = parser.add_argument_group("with --cluster")
    deployed.add_argument("--origin", default="127.0.0.1:8000", help="where the origin listens")
    deployed.add_argument("--seconds", type=float, default=300)
    deployed.add_argument("--burst", type=int, default=0, metavar="KEYS_PER_S", help="more load, throughout")
    deployed.add_argument(
        "--upgraded-after", type=float, metavar="SECONDS", help="you will upgrade it, no sooner than this"
    )
    args = parser.parse_args()
    if not (args.cluster or args.binary) or bool(args.upgrade) != bool(args.released):
        parser.error("give --binary or --cluster, and --released together with --upgrade")

    # So that it stops its cluster first.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    args.dir.mkdir(parents=True, exist_ok=True)
    print(f"seed {args.seed}, recording in {args.dir}", flush=True)
    recorder = Recorder(args.dir / "record.jsonl")
    drive = drive_deployed if args.cluster else drive_upgrade if args.upgrade else drive_local
    with recorder.file:
        asyncio.run(drive(args, Origin(recorder)))


if __name__ == "__main__":
    main()
