"""What a shield spares the origin, under a burst of purges and in an outage. Started by `run`, inside its namespaces."""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from compare import FORK, PURGES_PER_S, TICKS_PER_S
from rig import REQUESTS, Reader, connect, start_origin

# The shield is in the origin's city. The burst enters in Frankfurt, where children hear of it first.
WORLD = """city,name,continent,lat,lon,servers,intake
washington,Washington,na,38.9,-77.0,1,1
frankfurt,Frankfurt,eu,50.1,8.7,4,1
london,London,eu,51.5,-0.1,4,1
chicago,Chicago,na,41.9,-87.6,4,0
"""
PAGES = [f"/2000/2/{page}" for page in range(1_000)]
HOST = "p0.example"
READS_PER_S = 2_000
SECONDS = 6
PURGERS = 20
# It has no lock, since its writer is killed.
ACKNOWLEDGED = FORK.RawValue("q", 0)


def port_of(node: dict[str, Any]) -> int:
    return urlsplit(node["http"]).port or 0


def purge(port: int, token: str) -> None:
    """Sends tags that no page has."""

    async def send(share: int) -> None:
        batch, began = PURGES_PER_S // PURGERS // 10, time.monotonic()
        async with connect(port) as intake:
            for tick in itertools.count(1):
                body = json.dumps({"tags": [f"{share}-{tick}-{tag}" for tag in range(batch)]})
                head = f"POST /v1/purges HTTP/1.1\r\nHost: intake\r\nAuthorization: Bearer {token}\r\n"
                intake.writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
                reply = await intake.skip_body(await intake.read_head())
                ACKNOWLEDGED.value += batch * (reply.status == 200)
                await asyncio.sleep(began + (tick + share / PURGERS) / 10 - time.monotonic())

    async def send_all() -> None:
        await asyncio.gather(*map(send, range(PURGERS)))

    asyncio.run(send_all())


async def read_all(name: str, reads: list[tuple[int, str]]) -> None:
    """Reads each path at its port on a fixed schedule, whatever the replies do."""
    idle: dict[int, list[Reader]] = {port: [] for port, _ in reads}
    statuses: Counter[int] = Counter()
    delays: list[float] = []
    requests, purges, per_tick = REQUESTS.value, ACKNOWLEDGED.value, READS_PER_S // TICKS_PER_S

    async def read(port: int, path: str) -> None:
        began = time.monotonic()
        # The oldest, since Varnish closes one that is idle for 5 s.
        reader = idle[port].pop(0) if idle[port] else await readers.enter_async_context(connect(port))
        statuses[(await reader.get(path, HOST)).status] += 1
        delays.append(time.monotonic() - began)
        idle[port].append(reader)

    async with contextlib.AsyncExitStack() as readers, asyncio.TaskGroup() as tasks:
        began = time.monotonic()
        for number, (port, path) in enumerate(reads):
            if number % per_tick == 0:
                await asyncio.sleep(began + number / READS_PER_S - time.monotonic())
            tasks.create_task(read(port, path))
    percentiles = statistics.quantiles(delays, n=100)
    print(
        f"  {name}: {REQUESTS.value - requests:,} origin requests for {dict(statuses)};"
        f" p50 {percentiles[49] * 1000:.0f} ms, p99 {percentiles[98] * 1000:.0f} ms;"
        f" {(ACKNOWLEDGED.value - purges) / (time.monotonic() - began):,.0f} purges/s; load {os.getloadavg()[0]:.0f}"
    )


@contextlib.contextmanager
def cluster(larkspur: Path, folder: Path, *options: str) -> Iterator[dict[str, Any]]:
    folder.mkdir()
    (folder / "cities.csv").write_text(WORLD)
    command: list[str | Path] = [
        larkspur,
        "up",
        "--dir",
        folder,
        "--world",
        folder,
        "--origin",
        "http://127.0.0.1:8000",
        *options,
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
        try:
            assert up.stdout and up.stdout.readline().startswith(b"ready"), "the cluster did not start"
            yield json.loads((folder / "cluster.json").read_text())
        finally:
            up.terminate()


def measure(larkspur: Path, folder: Path, *options: str) -> None:
    def fault(**fields: object) -> None:
        text = json.dumps({"for_ms": 600_000, **fields})
        subprocess.run([larkspur, "fault", "--dir", folder, text], check=True, stdout=subprocess.DEVNULL)

    with cluster(larkspur, folder, *options) as manifest:
        nodes, chance = manifest["nodes"], random.Random(1)
        ports = [port_of(node) for node in nodes if node["role"] == "edge" and node["city"] != "washington"]
        intake = next(node for node in nodes if node["name"] == "frankfurt-intake")
        purger = FORK.Process(
            target=purge, args=[port_of(intake), manifest["publishers"][1]["token"]], daemon=True
        )
        fault(fault="loss", where="all", percent=10)
        purger.start()
        time.sleep(3)
        everywhere = list(itertools.product(ports, PAGES))
        chance.shuffle(everywhere)
        asyncio.run(read_all("Each page once at each edge, in a burst at 10% loss", everywhere))
        purger.kill()
        fault(fault="kill", where="eu", role="intake", count=2)
        time.sleep(10)
        weights = [1 / rank for rank in range(1, len(PAGES) + 1)]
        for name, pages in ("Zipf reads", PAGES), ("Ten hot pages", PAGES[:10]):
            paths = chance.choices(pages, weights[: len(pages)], k=READS_PER_S * SECONDS)
            asyncio.run(read_all(f"{name} with no majority", [(chance.choice(ports), it) for it in paths]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--cache", choices=["varnish", "nginx"], help="in place of the built-in one")
    args = parser.parse_args()
    cache = ["--cache", args.cache] if args.cache else []
    start_origin()
    for name, shield in ("Without a shield", []), ("With one", ["--shield", "washington"]):
        print(name, flush=True)
        measure(args.larkspur, args.work / name.replace(" ", "-"), *cache, *shield)


if __name__ == "__main__":
    main()
