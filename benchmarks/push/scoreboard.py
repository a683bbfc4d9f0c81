#!/usr/bin/env python3
"""Prints the push's tail and costs in small simulated worlds, one line for each scenario and seed.

Run it before and after a change to the push or its routes. Times are in ms, and CPU in percent of a core.
"""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

# Servers and seconds of load.
SIZES = {
    "lossy": (600, 2),
    "stalls": (600, 2),
    "sparse": (600, 12),
    "burst": (600, 2),
    "thin-cities": (250, 5),
    "cable-cut": (250, 10),
    "large": (100, 12),
}

# Each column's place in the report.
COLUMNS = {
    "miss": "servers_missing_promise",
    "p50": "latency_ms/p50",
    "p95": "latency_ms/p95",
    "p99.9": "latency_ms/p99.9",
    "last95": "to_last_server_ms/p95",
    "last999": "to_last_server_ms/p99.9",
    "worst95": "worst_server_ms/p95",
    "ack50": "acknowledgement_ms/p50",
    "ack95": "acknowledgement_ms/p95",
    "done95": "receipt_ms/p95",
    "intake": "roles/intake/protocol_cpu_percent",
    "feeder": "roles/feeder/protocol_cpu_percent",
    "relay": "roles/relay/protocol_cpu_percent",
    "leaf": "roles/leaf/protocol_cpu_percent",
    "bytes": "wide_area_bytes_per_purge_per_city",
    "Mbit/s": "busiest_sender_mbit_s",
    "moves": "counters/route_changes",
}


def figure(report: Any, place: str) -> str:
    for key in place.split("/"):
        report = report and report.get(key)
    return f"{report:.1f}" if isinstance(report, float) else "-" if report is None else str(report)


def line(name: str, cells: list[str]) -> str:
    return name.ljust(20) + "".join(cell.rjust(8) for cell in cells)


def simulate(args: argparse.Namespace, more: list[str], scenario: str, seed: int) -> str:
    servers, seconds = SIZES[scenario]
    command = [args.binary, "sim", scenario, "--json", f"--seed={seed}", f"--threads={args.threads}"]
    command += [f"--servers={args.servers or servers}", f"--seconds={args.seconds or seconds}", "--settle=0"]
    run = subprocess.run(command + more, capture_output=True, text=True, check=False)
    if not run.stdout:
        return f"{scenario} {seed} failed: {run.stderr}"
    report = json.loads(run.stdout)
    return line(f"{scenario} {seed}", [figure(report, place) for place in COLUMNS.values()])


def main() -> None:
    epilog = "Other options, such as --world=FOLDER, go to the simulator."
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, allow_abbrev=False)
    parser.add_argument("--binary", default="target/debug/larkspur")
    parser.add_argument("--scenarios", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--seeds", nargs="+", type=int, required=True)
    parser.add_argument("--servers", type=int)
    parser.add_argument("--seconds", type=float)
    parser.add_argument("--jobs", type=int, default=6, help="how many runs go at once")
    parser.add_argument("--threads", type=int, default=1, help="for each run")
    args, more = parser.parse_known_args()
    print(line("", list(COLUMNS)))
    runs = [(scenario, seed) for scenario in args.scenarios for seed in args.seeds]
    with ThreadPoolExecutor(args.jobs) as pool:
        for result in pool.map(lambda run: simulate(args, more, *run), runs):
            print(result, flush=True)


if __name__ == "__main__":
    main()
