#!/usr/bin/env python3
"""Times one build on one machine at 10% loss, and prints a line for each load. It works with every release's binary.

Give it 32 quiet cores. To compare two builds, run them in turn with the same seeds.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

SHORT_SPLIT = Path(__file__).resolve().parents[1] / "catch-up/short.toml"
# Releases differ in their built-in scenarios, so the two higher rates are written out.
USUAL = """seconds = 8
fault = [{ fault = "loss", where = "all", percent = 10 }]
[[load]]
purges_per_s = 100000
batch = 10
"""
BURST = """[[load]]
purges_per_s = 400000
from = "washington"
batch = 50
"""
LOADS = ["lossy", "burst", "100000", "500000", "large", "catch-up"]
# The first version calls a feeder a head.
ROLES = ["leaf", "relay", "feeder", "head", "intake"]


def arguments(load: str, world: Path, folder: Path) -> list[str]:
    crowded = f"--world={world / 'crowded-europe'}"
    match load:
        case "lossy" | "burst":
            return [load, crowded, "--servers=100", "--seconds=8"]
        case "100000" | "500000":
            scenario = folder / "scenario.toml"
            scenario.write_text(USUAL + (BURST if load == "500000" else ""))
            return [str(scenario), crowded, "--servers=50"]
        case "large":
            return [load, "--servers=40"]
        case _:
            return [str(SHORT_SPLIT), crowded, "--servers=142"]


def summary(report: dict[str, Any]) -> str:
    latency = " / ".join(str(report["latency_ms"][quantile]) for quantile in ("p50", "p95", "p99.9"))
    roles = [(name, report["roles"][name]) for name in ROLES if name in report["roles"]]
    cpu = ", ".join(
        f"{name} {role['protocol_cpu_percent']:.1f} ({role['process_cpu_percent']:.1f})"
        for name, role in roles
    )
    failed = [name for name, check in report["checks"].items() if check["violations"]]
    machine = report["machine_load"][0]
    fields = [
        f"{latency} ms, floor's p95 {report['floor_ms']['p95']}",
        f"{report['purges_acknowledged'] / report['purges_offered']:.1%} acknowledged",
        f"{report['servers_missing_promise']} miss, {report['servers_unconfirmed']} unconfirmed",
        f"catch-up {report['catch_up_s']} s" if report["catch_up_s"] else "",
        cpu,
        f"{machine['busy_percent']:.0f}% busy, {machine['stolen_percent']:.1f}% stolen",
        f"failed: {' '.join(failed)}" if failed else "",
    ]
    return "; ".join(filter(None, fields))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="CPU is in percent of a core: the protocol thread's, and the process's."
    )
    parser.add_argument("binary")
    parser.add_argument("world", type=Path, help="a folder that has the world crowded-europe in it")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=LOADS)
    args = parser.parse_args()
    for load in args.loads:
        with tempfile.TemporaryDirectory() as folder:
            command = [args.binary, "bench", *arguments(load, args.world, Path(folder))]
            command += [f"--seed={args.seed}", "--settle=2", "--json"]
            # A status of 1 is a missed promise, which the report shows.
            done = subprocess.run(command, capture_output=True, text=True, check=False)
        line = summary(json.loads(done.stdout)) if done.stdout else f"no report: {done.stderr[-200:]!r}"
        print(f"{load}: {line}", flush=True)


if __name__ == "__main__":
    main()
