#!/usr/bin/env python3
"""Runs `larkspur bench lossy`, and prints what each thread of an intake and of an edge takes under its load.

A thread has its CPU in percent of a core, and after a slash how often it gets a core in a second.
"""

import argparse
import json
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

THREADS = ["protocol", "log-writer", "http", "bulk"]


def sample(bench: int) -> dict[tuple[int, int], tuple[str, int, int]]:
    """For each thread of each child: its name, its nanoseconds on a core, and its turns there."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if int((process / "stat").read_text().rsplit(")", 1)[1].split()[1]) != bench:
                continue
            for thread in (process / "task").iterdir():
                nanos, _, turns = map(int, (thread / "schedstat").read_text().split())
                name = (thread / "comm").read_text().strip()
                found[int(process.name), int(thread.name)] = (name, nanos, turns)
    return found


def main() -> None:
    epilog = "Other options, such as --servers=N, go to the bench."
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, allow_abbrev=False)
    parser.add_argument("--binary", default="target/release/larkspur")
    parser.add_argument("--seconds", type=float, default=10)
    args, more = parser.parse_known_args()
    command = [args.binary, "bench", "lossy", "--json", f"--seconds={args.seconds}", "--settle=1", *more]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        if not any("under load" in line for line in bench.stderr or []):
            raise SystemExit(f"no load began in: {' '.join(command)}")
        time.sleep(1)
        began, before = time.monotonic(), sample(bench.pid)
        time.sleep(args.seconds - 2)
        elapsed, after = time.monotonic() - began, sample(bench.pid)
        report = json.loads(bench.communicate()[0])

    def having(thread: str) -> set[int]:
        return {process for (process, _), (name, _, _) in after.items() if name == thread}

    for role, nodes in ("intake", having("log-writer")), ("edge", having("protocol") - having("log-writer")):
        cpu: dict[str, float] = defaultdict(float)
        turns: dict[str, float] = defaultdict(float)
        for key, (name, nanos, count) in after.items():
            if key[0] in nodes and key in before:
                kind = name if name in THREADS else "other"
                cpu[kind] += (nanos - before[key][1]) / 1e7 / elapsed / len(nodes)
                turns[kind] += (count - before[key][2]) / elapsed / len(nodes)
        print(f"{role}:", ", ".join(f"{kind} {cpu[kind]:.2f}/{turns[kind]:.0f}" for kind in sorted(cpu)))
    roles = [f"{role} {figures['process_cpu_percent']:.2f}" for role, figures in report["roles"].items()]
    acknowledgement, last = report["acknowledgement_ms"], report["to_last_server_ms"]
    print(*roles, f"ack50 {acknowledgement['p50']}", f"ack95 {acknowledgement['p95']}", sep=", ", end=", ")
    print(f"last95 {last['p95']}, failed checks {report['checks_failed']}")


if __name__ == "__main__":
    main()
