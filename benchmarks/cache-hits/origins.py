"""What an edge asks of origins in an outage, and how it copes with theirs. Started by `run`, inside its namespaces."""

import argparse
import asyncio
import contextlib
import json
import os
import random
import resource
import socket
import statistics
import subprocess
import time
from collections import Counter
from pathlib import Path

from compare import FORK
from rig import CONNECTIONS, FAILURE, REQUESTS, Reader, connect, get, get_all, running, start_origin

PAGES = [f"/2000/2/{page}" for page in range(1_000)]
READS_PER_S = 4_000
SECONDS = 5
TICKS_PER_S = 200
NAMES = ["two", "moving", "dead", "live", "other"]
# The last byte of the address of `moving.test`.
MOVING = FORK.Value("q", 1)


def serve_names() -> None:
    """A name server whose records live for 1 s. It never answers for `dead.test`."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        records = {b"two": [3, 2], b"moving": [MOVING.value], b"live": [1], b"other": [1]}.get(
            question[1 : 1 + question[0]]
        )
        if records is not None:
            records = records if question.endswith(b"\0\1\0\1") else []
            answers = b"".join(b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4\x7f\0\0" + bytes([last]) for last in records)
            server.sendto(
                query[:2] + bytes([0x81, 0x80, 0, 1, 0, len(records), 0, 0, 0, 0]) + question + answers, asker
            )


async def timed(path: str, host: str) -> str:
    began = time.monotonic()
    status = (await get(path, host)).status
    return f"{status} in {time.monotonic() - began:.2f} s"


async def broken_origins() -> None:
    # With its backlog full, a listener ignores further attempts.
    with socket.create_server(("127.0.0.3", 8000), backlog=0), socket.create_connection(("127.0.0.3", 8000)):
        print(
            "Two addresses, the first silent:", [await timed(f"/1/0/{page}", "two.test") for page in range(2)]
        )

    await get("/1/0/first", "moving.test")
    MOVING.value, began = 2, time.monotonic()
    while (waited := time.monotonic() - began) < 10:
        if "127.0.0.2" in (await get(f"/1/0/{waited}", "moving.test")).head:
            break
        await asyncio.sleep(0.1)
    print(f"A changed address: the old one was used for {waited:.1f} s of 10")

    for page in range(4):
        async with connect() as reader:
            await reader.ask(f"/50000000/0/slow{page}", "moving.test")
    before = REQUESTS.value
    for _ in range(20):
        await get("/10000000/0/file", "live.test")
    print(
        f"Beside four abandoned slow downloads, 20 reads of another's file: {REQUESTS.value - before} fetches"
    )

    dead = [asyncio.create_task(get(f"/1/0/{page}", "dead.test")) for page in range(2_400)]
    await asyncio.wait(dead, timeout=2)
    print(
        f"Beside {len(dead):,} misses whose name server is dead, another's:",
        await timed("/1/0/a", "other.test"),
    )


async def read_zipf(name: str) -> None:
    """Reads on a fixed schedule, whatever the replies do."""
    weights = [1 / rank for rank in range(1, len(PAGES) + 1)]
    paths = iter(random.Random(1).choices(PAGES, weights, k=READS_PER_S * SECONDS))
    idle: list[Reader] = []
    statuses: Counter[int] = Counter()
    delays: list[float] = []
    requests, connections = REQUESTS.value, CONNECTIONS.value

    async def read(path: str) -> None:
        began = time.monotonic()
        reader = idle.pop() if idle else await readers.enter_async_context(connect())
        statuses[(await reader.get(path)).status] += 1
        delays.append(time.monotonic() - began)
        idle.append(reader)

    async with contextlib.AsyncExitStack() as readers, asyncio.TaskGroup() as reads:
        began = time.monotonic()
        for tick in range(SECONDS * TICKS_PER_S):
            await asyncio.sleep(began + tick / TICKS_PER_S - time.monotonic())
            for _ in range(READS_PER_S // TICKS_PER_S):
                reads.create_task(read(next(paths)))
    percentiles = statistics.quantiles(delays, n=100)
    print(
        f"{name}: {REQUESTS.value - requests:,} requests on {CONNECTIONS.value - connections:,} new connections"
        f" for {dict(statuses)}; p50 {percentiles[49] * 1000:.0f} ms, p99 {percentiles[98] * 1000:.0f} ms;"
        f" load {os.getloadavg()[0]:.0f}"
    )


async def outage() -> None:
    while (await get(PAGES[0])).is_hit:
        await asyncio.sleep(0.2)
    for status in [0, 503, 429]:
        FAILURE.value = status
        await read_zipf(f"The origin answers {status or 200}")
    FAILURE.value = 0
    kept = sum("fwd=stale" in got.head for got in await get_all(iter(PAGES)))
    print(f"Copies kept: {kept:,} of {len(PAGES):,}")
    connections = CONNECTIONS.value
    for _ in range(10):
        await get_all((f"/2000/300/{page}" for page in range(1_000)), at_once=1_000)
    print(f"Ten bursts of 1,000 reads: {CONNECTIONS.value - connections:,} new connections")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("work", type=Path)
    args = parser.parse_args()
    work: Path = args.work

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    (work / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", work / "resolv.conf", "/etc/resolv.conf"], check=True)
    with (work / "publishers.jsonl").open("a") as publishers:
        for name in NAMES:
            publisher = {
                "id": name,
                "hosts": [f"{name}.test"],
                "origin": f"http://{name}.test:8000",
                "tokens": [],
            }
            print(json.dumps(publisher), file=publishers)
    one = '{ city = "here", address = "127.0.0.1:7500" }'
    cities = ["here", "near", "far"]
    three = ", ".join(one.replace("7500", f"75{n}0").replace("here", city) for n, city in enumerate(cities))
    (work / "edge.toml").write_text("threads = 4\n" + (work / "edge.toml").read_text().replace(one, three))
    for number, city in enumerate(cities):
        config = (work / "intake.toml").read_text().replace(one, "ALL").replace(":750", f":75{number}")
        config = config.replace("7402", f"74{number}2").replace("here", city).replace("ALL", three)
        (work / f"intake{number}.toml").write_text(f'{config}data = "data{number}"\n')

    start_origin()
    FORK.Process(target=serve_names, daemon=True).start()
    with contextlib.ExitStack() as lasting, contextlib.ExitStack() as majority:
        for number, stack in enumerate([lasting, majority, majority]):
            stack.enter_context(running(args.larkspur, "intake", work / f"intake{number}.toml"))
        with running(args.larkspur, "edge", work / "edge.toml"):
            asyncio.run(broken_origins())
        lasting.enter_context(running(args.larkspur, "edge", work / "edge.toml"))
        asyncio.run(get_all(iter(PAGES)))
        majority.close()
        print(f"Two of three intakes lost, and {READS_PER_S:,} Zipf reads a second of {len(PAGES):,} pages")
        asyncio.run(outage())


if __name__ == "__main__":
    main()
