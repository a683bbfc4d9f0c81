"""Runs a network through storms under load, and writes the record. It judges nothing. `run` gives it its namespaces."""

import argparse
import asyncio
import os
import random
import resource
from pathlib import Path

import followers
import origin
import pages
import wire
from load import Load
from network import CACHES, Network
from record import Recorder
from storms import Storms

STORMS = [
    "flood+mistake",
    "servers+intakes+links+observe+flood",
    "overload",
    "overload+servers+links",
    "retire+intakes+links",
    "rekey",
    "disks+servers+observe+flood",
    "rekey+servers+links",
    "rename+retire+links",
    "reseat+flood+links+servers",
    "reboots+intakes+links+flood",
    "servers+servers+intakes+intakes+links+links+observe",
]
# Two of these lose some of the history, so they come after the searches that must be complete.
LAST_STORMS = ["enforce+servers+links", "power_cut+flood+observe", "restore+flood"]
RECOVERY_LIMIT_S = 90


async def calm(load: Load) -> None:
    start = load.now()
    for _ in range(2):
        await load.read_everywhere(pages.SLEEPERS, after_s=2)
    await asyncio.gather(*(load.search(load.intake(), publisher) for publisher in pages.PURGED))
    # A checkpoint is written every 5 s.
    await asyncio.sleep(6)
    load.recorder.span(start, "calm")


async def note_stalls(load: Load) -> None:
    while load.is_going:
        start = load.now()
        await asyncio.sleep(0.05)
        if load.now() > start + 0.25:
            load.recorder.span(start, "stall")


async def weather(storms: Storms, name: str, seconds: float) -> bool:
    start, strands = storms.now(), name.split("+")
    print(f"{start:6.1f} s  {name}", flush=True)
    storms.until = start + seconds
    await asyncio.gather(*(getattr(storms, strand)() for strand in strands))
    storms.recorder.span(start, "storm", "", *strands)
    start = storms.now()
    while (unready := await storms.network.unready()) and storms.now() < start + RECOVERY_LIMIT_S:
        await asyncio.sleep(0.3)
    storms.recorder.span(start, "recovery", "", *unready)
    return not unready


async def drive(args: argparse.Namespace, recorder: Recorder) -> None:
    draw = random.Random(args.seed)
    network = Network(args.upgrade_from or args.release, args.home, args.dir)
    cities = ["chicago", "tokyo", "paris", "paris", "lima"]
    for kind in "memory", "disk", "disk", "disk", *CACHES:
        network.servers.append(network.make(kind, draw.choice(cities)))
    for kind in [] if args.upgrade_from else CACHES:
        network.servers.append(network.make(kind, draw.choice(cities), observe=True))
    load = Load(network, recorder, draw)
    load.is_current = not args.upgrade_from
    storms, names = Storms(load, args.release), args.storms or draw.sample(STORMS, len(STORMS)) + LAST_STORMS
    network.drop("always", [(network.nodes, network.nodes)], args.loss)
    async with await wire.serve(origin.PORT, load.origin.answer), load.tasks:
        await network.start(needs_approval=load.is_current)
        await network.reuse_an_id()
        following = followers.start_all(load) if load.is_current else []
        load.spawn(note_stalls(load))
        load.spawn(load.readers())
        load.spawn(load.publishers())
        await calm(load)
        for name in names:
            if not await weather(storms, name, args.seconds):
                break
            if "upgrade" in name:
                load.is_current, following = True, followers.start_all(load)
            await calm(load)
        load.is_going = False
        await asyncio.sleep(45 if following else 0)
        for intake in network.intakes:
            await asyncio.gather(*(load.search(intake, publisher) for publisher in pages.PURGED))
        await load.search(load.intake(), "flood")
        for task in following:
            task.cancel()
    for server in storms.pilots:
        recorder.span(0, "pilot", server.name)
        recorder.span(0, "observing", server.name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "release", type=Path, help="a folder with larkspur, the three modules and larkspur.vcl"
    )
    parser.add_argument("dir", type=Path, help="for the record and the nodes' logs")
    parser.add_argument("--home", type=Path, required=True, help="for the nodes' files")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--storms", nargs="+", metavar="STRAND+STRAND", help="from storms.py")
    parser.add_argument("--seconds", type=float, default=22, help="of each storm")
    parser.add_argument("--loss", type=int, default=5, metavar="PERCENT", help="of all datagrams, throughout")
    parser.add_argument("--upgrade-from", type=Path, help="the release to run until the strand `upgrade`")
    args = parser.parse_args()
    # The kernel shares cores by session, and each node has its own.
    os.setsid()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    print(f"seed {args.seed}, recording in {args.dir}", flush=True)
    recorder = Recorder(args.dir / "record.jsonl")
    with recorder.file:
        asyncio.run(drive(args, recorder))


if __name__ == "__main__":
    main()
