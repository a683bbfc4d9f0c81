#!/usr/bin/env python3
"""Onboards publishers through the API of a cluster from `larkspur up`, at a steady rate and at every intake.

The load is open-loop, and times run from when each request was due. Options that it does not know go to `up`.
"""

import argparse
import asyncio
import json
import random
import resource
import subprocess
import tempfile
import time
from collections import Counter
from datetime import datetime
from functools import cache
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from run import publisher


class Intake:
    """A pool of connections. A library's client would take longer over a request than the intake does."""

    def __init__(self, url: str, token: str) -> None:
        self.address, self.token = urlsplit(url), token
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def send(self, start: str, body: object = None) -> tuple[int, Any]:
        reader, writer = (
            self.idle.pop()
            if self.idle
            else await asyncio.open_connection(self.address.hostname, self.address.port)
        )
        text = json.dumps(body) if body else ""
        headers = f"Host: intake\r\nAuthorization: Bearer {self.token}\r\nContent-Length: {len(text)}"
        writer.write(f"{start} HTTP/1.1\r\n{headers}\r\n\r\n{text}".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).lower().split()
        reply = json.loads(await reader.readexactly(int(head[head.index(b"content-length:") + 1])))
        if b"close" not in head:
            self.idle.append((reader, writer))
        return int(head[1]), reply


def installs(log: Path) -> list[tuple[int, float]]:
    """Each version that a node put in force, and when."""
    lines = (json.loads(line) for line in log.read_text().splitlines() if "publishers in force" in line)
    return [(line["version"], datetime.fromisoformat(line["timestamp"]).timestamp()) for line in lines]


def print_times(what: str, seconds: list[float]) -> None:
    ranked = sorted(seconds) or [float("nan")]
    p50, p95, p99, worst = (ranked[int(share * (len(ranked) - 1))] * 1000 for share in (0.5, 0.95, 0.99, 1))
    print(f"{what}: p50 {p50:.0f}, p95 {p95:.0f}, p99 {p99:.0f}, worst {worst:.0f} ms")


async def measure(args: argparse.Namespace, folder: Path) -> None:
    cluster, draw = json.loads((folder / "cluster.json").read_text()), random.Random(args.seed)
    urls = [node["http"] for node in cluster["nodes"] if node["role"] == "intake"]
    intakes = [Intake(url, cluster["operator_token"]) for url in urls]
    purgers = [Intake(url, cluster["publishers"][0]["token"]) for url in urls]
    del cluster["publishers"]
    made: list[tuple[float, float, int, list[dict[str, Any]]]] = []
    statuses: Counter[int] = Counter()
    saves: list[float] = []

    async def onboard(due: float, records: list[dict[str, Any]]) -> None:
        intake = draw.choices(intakes, range(len(intakes), 0, -1))[0]
        if args.batch == 1:
            status, reply = await intake.send(f"PUT /v1/publishers/{records[0]['id']}", records[0])
        else:
            status, reply = await intake.send(
                "POST /v1/changes", {"operations": [{"put": it} for it in records]}
            )
        statuses[status] += 1
        if status == 200:
            made.append((due, time.time(), reply["version"], records))

    async def purge(due: float) -> None:
        assert (await draw.choice(purgers).send("POST /v1/purges", {"tags": ["beside"]}))[0] == 200
        saves.append(time.time() - due)

    due = purged = time.time()
    async with asyncio.TaskGroup() as tasks:
        for first in range(0, args.rate * args.seconds, args.batch):
            due += draw.expovariate(args.rate / args.batch)
            records = [publisher(first + offset, draw) for offset in range(args.batch)]
            await asyncio.sleep(due - time.time())
            tasks.create_task(onboard(due, records))
            if due - purged > 0.02:
                tasks.create_task(purge(purged := due))

    logs = [installs(folder / "nodes" / node["name"] / "output.log") for node in cluster["nodes"]]

    @cache
    def everywhere(version: int) -> float:
        return max(next(at for installed, at in log if installed >= version) for log in logs)

    print(f"replies {dict(statuses)}, in {len({version for _, _, version, _ in made})} versions")
    print_times("in force on the last node", [everywhere(version) - due for due, _, version, _ in made])
    print_times("replied", [replied - due for due, replied, _, _ in made])
    print_times("purges saved meanwhile", saves)
    for *_, records in draw.sample(made, min(len(made), 1000)):
        record = draw.choice(records)
        _, found = await draw.choice(intakes).send(f"GET /v1/publishers/{record['id']}")
        assert (found["hosts"], found["token_count"]) == (record["hosts"], 1), found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--rate", type=int, default=1000, help="publishers a second")
    parser.add_argument("--batch", type=int, default=1, help="publishers a request")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--loss", type=int, default=0, help="percent")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    args, options = parser.parse_known_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder:
        up = subprocess.Popen(
            [args.binary, "up", "--dir", folder, *options], stdout=subprocess.PIPE, text=True
        )
        try:
            assert up.stdout and up.stdout.readline().startswith("ready"), "the cluster did not start"
            if args.loss:
                fault = {"fault": "loss", "where": "all", "percent": args.loss, "for_ms": 3_600_000}
                subprocess.run([args.binary, "fault", "--dir", folder, json.dumps(fault)], check=True)
            # Receipts wait out one lease after a start.
            time.sleep(10)
            asyncio.run(measure(args, Path(folder)))
        finally:
            up.terminate()
            up.communicate()


if __name__ == "__main__":
    main()
