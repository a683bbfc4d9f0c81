#!/usr/bin/env python3
"""Measures the feed on a cluster from `larkspur up`, and checks it against what clients saw acknowledged.

The first follower is checked and timed. Probes with `wait=connected` time the main job. It exits 1 if a purge is missed.
"""

import argparse
import asyncio
import json
import os
import random
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

PUBLISHERS = 200
# Of the load, by the intake's continent.
SHARES = {"na": 44, "eu": 33, "as": 16, "sa": 4, "oc": 3}
PROBES_PER_S = 5
WARM_UP_S = 4
FAULT_GAP_S = 12
CATCH_UP_LIMIT_S = 120
# Its ID, a checksum of its URLs, their count, when it was sent and answered, and whether it is a probe.
Acknowledged = tuple[str, int, int, float, float, bool]


def checksum(urls: list[str]) -> int:
    return zlib.crc32(" ".join(urls).encode())


async def publish(
    url: str, tokens: list[str], rate: float, options: argparse.Namespace
) -> list[Acknowledged]:
    """Open-loop. Publishers are Zipf-distributed, and sizes exponential."""
    address, began = urlsplit(url), time.monotonic()
    idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
    acknowledged: list[Acknowledged] = []

    async def send(publisher: int, count: int, is_probe: bool) -> None:
        urls = [f"https://p{publisher}.example/news/story-{random.getrandbits(48):x}" for _ in range(count)]
        body, sent = json.dumps({"urls": urls}), time.monotonic()
        head = f"POST /v1/purges{'?wait=connected' * is_probe} HTTP/1.1\r\nHost: intake\r\n"
        head += f"Authorization: Bearer {tokens[publisher]}\r\nContent-Length: {len(body)}\r\n\r\n"
        try:
            reader, writer = (
                idle.pop() if idle else await asyncio.open_connection(address.hostname, address.port)
            )
            writer.write((head + body).encode())
            reply = await reader.readuntil(b"\r\n\r\n")
            answered = time.monotonic()
            text = await reader.readexactly(int(reply.partition(b"content-length: ")[2].split()[0]))
        except (OSError, asyncio.IncompleteReadError):
            return
        idle.append((reader, writer))
        if reply.startswith(b"HTTP/1.1 200"):
            acknowledged.append((json.loads(text)["id"], checksum(urls), count, sent, answered, is_probe))

    requests_per_s, due = rate / options.urls + PROBES_PER_S, began
    async with asyncio.TaskGroup() as requests:
        while (due := due + random.expovariate(requests_per_s)) < began + options.seconds:
            await asyncio.sleep(due - time.monotonic())
            is_probe = random.random() < PROBES_PER_S / requests_per_s
            count = (
                1 if is_probe or options.urls == 1 else 1 + round(random.expovariate(1 / (options.urls - 1)))
            )
            requests.create_task(send(int(PUBLISHERS ** random.random()), count, is_probe))
    return acknowledged


def publisher_process(*arguments: Any) -> list[Acknowledged]:
    random.seed()
    return asyncio.run(publish(*arguments))


class Follower:
    def __init__(self, larkspur: str, intakes: list[str], token: str, cursor: Path, is_checked: bool) -> None:
        self.command = [larkspur, "follow", "--intake", ",".join(intakes), "--cursor-file", str(cursor)]
        self.environment = os.environ | {"LARKSPUR_TOKEN": token, "LARKSPUR_LOG": "error"}
        self.is_checked = is_checked
        # When each purge first came, by its ID and the checksum of its URLs.
        self.arrivals: dict[tuple[str, int], float] = {}
        self.unparsed: deque[tuple[float, bytes]] = deque()
        self.counts: Counter[str] = Counter()
        self.start()
        while not cursor.exists():
            time.sleep(0.05)

    def start(self) -> None:
        output = subprocess.PIPE if self.is_checked else subprocess.DEVNULL
        self.process = subprocess.Popen(self.command, env=self.environment, stdout=output)
        threading.Thread(target=self.read, daemon=True).start()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def read(self) -> None:
        """Parsing waits until the load is over, since it would delay the follower."""
        output, rest = self.process.stdout, b""
        while output and (more := os.read(output.fileno(), 1 << 20)):
            lines, _, rest = (rest + more).rpartition(b"\n")
            self.unparsed.append((time.monotonic(), lines))

    def parse(self) -> dict[tuple[str, int], float]:
        for _ in range(len(self.unparsed)):
            came, lines = self.unparsed.popleft()
            for line in map(json.loads, lines.splitlines()):
                if "id" in line:
                    name = line["id"], checksum(line["urls"])
                    self.counts["duplicates"] += name in self.arrivals
                    self.arrivals.setdefault(name, came)
                elif "flush" in line:
                    self.counts[f"flush: {line['cause']}"] += 1
        return self.arrivals


def apply(options: argparse.Namespace, folder: str, fault: dict[str, Any]) -> None:
    command = [options.larkspur, "fault", "--dir", folder, json.dumps(fault)]
    subprocess.run(command, check=True, capture_output=True)


def strike(options: argparse.Namespace, folder: str, cities: list[str], follower: Follower) -> None:
    """Each fault is at the intake that the follower tries first or next."""
    for turn in range(int(options.seconds // FAULT_GAP_S) - 1):
        time.sleep(FAULT_GAP_S if turn else FAULT_GAP_S / 2)
        kind, city = options.faults[turn % len(options.faults)], cities[turn % len(cities)]
        if kind == "follower":
            follower.kill()
            threading.Timer(5, follower.start).start()
            continue
        place = {"sides": [[city], ["rest"]]} if kind == "partition" else {"where": city, "role": "intake"}
        apply(options, folder, {"fault": kind, "for_ms": 5000} | place)


def await_copies(folder: str) -> float:
    """How long it takes from now until two intakes' histories have every row that any has now."""

    def cursors(path: Path) -> dict[int, int]:
        with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as history:
            return dict(history.execute("SELECT source, number FROM cursors"))

    files, began = list(Path(folder).glob("nodes/*/data/history/history.sqlite")), time.monotonic()
    rows = [row for file in files for row in cursors(file).items()]
    while time.monotonic() < began + CATCH_UP_LIMIT_S:
        held = [cursors(file) for file in files]
        if all(sum(it.get(source, 0) >= number for it in held) >= 2 for source, number in rows):
            break
        time.sleep(0.1)
    return round(time.monotonic() - began, 1)


def percentiles(seconds: list[float]) -> list[int]:
    seconds = sorted(seconds)
    return [round(1000 * seconds[int(share * len(seconds))]) for share in (0.5, 0.95, 0.999) if seconds]


def measure(options: argparse.Namespace, folder: str, followers: list[Follower]) -> dict[str, Any]:
    cluster = json.loads(Path(folder, "cluster.json").read_text())
    intakes = [node for node in cluster["nodes"] if node["role"] == "intake"]
    continents = Counter(node["continent"] for node in intakes)
    shares = [SHARES.get(node["continent"], 1) / continents[node["continent"]] for node in intakes]
    if options.through is not None:
        shares = [index == options.through for index in range(len(intakes))]
    urls, tokens = [node["http"] for node in intakes], [it["token"] for it in cluster["publishers"]]
    if options.loss:
        apply(
            options, folder, {"fault": "loss", "where": "all", "percent": options.loss, "for_ms": 3_600_000}
        )
    with ProcessPoolExecutor(len(intakes)) as pool:
        # The workers are forked now, before there are threads.
        pool.submit(int).result()
        for number in range(options.followers):
            first = (options.at + number * options.spread) % len(urls)
            order, cursor = urls[first:] + urls[:first], Path(folder, f"cursor-{number}")
            followers.append(
                Follower(options.larkspur, order, cluster["operator_token"], cursor, number == 0)
            )
        warm = time.monotonic() + WARM_UP_S
        rates = [options.rate * share / sum(shares) for share in shares]
        loads = [
            pool.submit(publisher_process, *it, options)
            for it in zip(urls, [tokens] * len(urls), rates, strict=True)
        ]
        if options.faults:
            strike(options, folder, [node["city"] for node in intakes], followers[0])
        purges = [purge for load in loads for purge in load.result()]
    copied_after_s = await_copies(folder)
    timed = [purge for purge in purges if purge[3] > warm]
    report: dict[str, Any] = {
        "purges_per_s": round(sum(purge[2] for purge in purges) / options.seconds),
        "through": None if options.through is None else intakes[options.through]["city"],
        "requests": len(purges),
        "history_copied_after_s": copied_after_s,
        "acknowledged_ms": percentiles([end - sent for *_, sent, end, is_probe in timed if not is_probe]),
        "connected_ms": percentiles([end - sent for *_, sent, end, is_probe in timed if is_probe]),
    }
    if followers:
        arrivals, deadline, missed = followers[0].parse(), time.monotonic() + CATCH_UP_LIMIT_S, purges
        while (missed := [it for it in missed if it[:2] not in arrivals]) and time.monotonic() < deadline:
            time.sleep(0.5)
            followers[0].parse()
        lags = [arrivals.get(it[:2], deadline) - it[4] for it in timed if not it[5]]
        report |= {"at": intakes[options.at]["city"], "feed_ms": percentiles(lags), "missed": len(missed)}
        report |= followers[0].counts
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", help="a release build")
    parser.add_argument("--rate", type=int, default=100_000, help="purges a second")
    parser.add_argument("--urls", type=int, default=50, help="in the mean request")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--followers", type=int, default=1)
    parser.add_argument("--at", type=int, default=0, help="the index of the first follower's intake")
    parser.add_argument("--spread", action="store_true", help="each follower begins at the next intake")
    parser.add_argument("--through", type=int, help="the index of an intake that takes the whole load")
    parser.add_argument("--loss", type=int, default=0, help="percent, on every link")
    parser.add_argument("--faults", nargs="+", choices=["kill", "wipe", "partition", "follower"])
    parser.add_argument("--up", default="--servers 8", help="further options of `larkspur up`")
    options = parser.parse_args()
    followers: list[Follower] = []
    with tempfile.TemporaryDirectory() as folder:
        command = [options.larkspur, "up", "--dir", folder, f"--publishers={PUBLISHERS}", *options.up.split()]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as up:
            try:
                assert up.stdout and up.stdout.readline().startswith("ready"), "the cluster did not start"
                report = measure(options, folder, followers)
            finally:
                for follower in followers:
                    follower.kill()
                up.terminate()
    print(json.dumps(report))
    sys.exit(report.get("missed", 0) > 0)


if __name__ == "__main__":
    main()
