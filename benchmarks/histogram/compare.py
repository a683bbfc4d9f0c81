"""Compares the edges' own histogram with the lab's measure: compare.py PATH_TO_LARKSPUR SCENARIO [OPTIONS OF BENCH]"""

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

BUCKET = re.compile(r'^larkspur_purge_applied_seconds_bucket{le="(.+)"} (\d+)', re.MULTILINE)


def scrape(folder: Path, latest: dict[str, Counter[float]]) -> None:
    for config in folder.rglob("*.toml"):
        for admin in re.findall(r'^admin = "(.+)"', config.read_text(), re.MULTILINE):
            with suppress(OSError):
                text = build_opener(ProxyHandler({})).open(f"http://{admin}/metrics", timeout=2).read()
                latest[admin] = Counter(
                    {float(le): int(count) for le, count in BUCKET.findall(text.decode())}
                )


def share_within(ms: float, points: list[dict[str, float]]) -> float:
    for low, high in pairwise(points):
        if low["latency_ms"] <= ms < high["latency_ms"]:
            return low["share"] + (high["share"] - low["share"]) * (ms - low["latency_ms"]) / (
                high["latency_ms"] - low["latency_ms"]
            )
    return float(ms > points[0]["latency_ms"])


def main() -> None:
    latest: dict[str, Counter[float]] = {}
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as output:
        command = [sys.argv[1], "bench", *sys.argv[2:], "--json", "--dir", f"{folder}/run"]
        with subprocess.Popen(command, stdout=output) as bench:
            while bench.poll() is None:
                scrape(Path(folder), latest)
                time.sleep(1)
        output.seek(0)
        report = json.load(output)
    pooled: Counter[float] = sum(latest.values(), Counter())
    total = pooled.pop(float("inf"))
    print(
        f"pairs: {total} by the edges, {report['pairs_measured']} by the lab, which has {report['latency_ms']}"
    )
    for seconds, count in sorted(pooled.items()):
        lab = share_within(seconds * 1000, report["distribution"])
        print(f"within {seconds * 1000:5.0f} ms: {count / total:7.2%} by the edges, {lab:7.2%} by the lab")


if __name__ == "__main__":
    main()
