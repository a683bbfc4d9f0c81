"""Puts a cluster under load and writes the record. It judges nothing."""

import argparse
import asyncio
import contextlib
import json
import os
import random
import resource
from collections.abc import AsyncIterator
from pathlib import Path

import phases
from clients import Clients
from faults import Faults
from origin import Origin
from record import Phase, Recorder
from workload import PUBLISHERS, Workload


@contextlib.asynccontextmanager
async def local_cluster(args: argparse.Namespace, origin_port: int) -> AsyncIterator[Path]:
    folder = args.dir / "cluster"
    options = ["--servers", str(args.servers), "--publishers", str(PUBLISHERS)]
    options += ["--dir", str(folder), "--origin", f"http://127.0.0.1:{origin_port}"]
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


@contextlib.asynccontextmanager
async def under_load(cluster_file: Path, origin: Origin, args: argparse.Namespace) -> AsyncIterator[Workload]:
    clients = Clients(json.loads(cluster_file.read_text()), origin.recorder, args.seed)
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
    names = args.phases or phases.QUICK
    if args.full:
        names = [*random.Random(args.seed).sample(phases.SHUFFLED, len(phases.SHUFFLED)), phases.LAST]
    async with (
        local_cluster(args, await origin.listen("127.0.0.1", 0)) as folder,
        under_load(folder / "cluster.json", origin, args) as workload,
    ):
        script = phases.Phases(Faults(args.binary, folder, workload.clients), workload)
        for name in names:
            start = workload.now()
            await getattr(script, name)()
            if not await end_phase(name, start, workload):
                break


async def drive_deployed(args: argparse.Namespace, origin: Origin) -> None:
    host, _, port = args.origin.rpartition(":")
    await origin.listen(host, int(port))
    async with under_load(args.cluster, origin, args) as workload:
        while (start := workload.now()) < args.seconds:
            await asyncio.sleep(2)
            # Only when all are ready, so that no unconfirmed edge replaces the evidence.
            if not await workload.clients.unready():
                await workload.sweep()
        await end_phase("faults from outside", start, workload)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="for the record and the nodes' logs")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--pace", type=float, default=1, help="scales the rate of reads and purges")
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("--binary", type=Path, help="start a cluster on this machine, and break it")
    target.add_argument("--cluster", type=Path, help="only load a running one, listed as in cluster.json")
    local = parser.add_argument_group("with --binary")
    local.add_argument("--servers", type=int, default=18)
    local.add_argument("--full", action="store_true", help="every phase, in an order drawn from the seed")
    local.add_argument("--phases", nargs="+", choices=phases.ALL)
    deployed = parser.add_argument_group("with --cluster")
    deployed.add_argument("--origin", default="127.0.0.1:8000", help="where the origin listens")
    deployed.add_argument("--seconds", type=float, default=300)
    args = parser.parse_args()

    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    args.dir.mkdir(parents=True, exist_ok=True)
    print(f"seed {args.seed}, recording in {args.dir}", flush=True)
    recorder = Recorder(args.dir / "record.jsonl")
    with recorder.file:
        asyncio.run((drive_local if args.binary else drive_deployed)(args, Origin(recorder)))


if __name__ == "__main__":
    main()
