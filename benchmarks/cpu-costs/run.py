#!/usr/bin/env python3
"""Measures what each kind of work costs real processes, and writes the prices that the simulator charges.

It then compares the simulator's CPU with bench's for each role, on runs that had no part in the prices, and exits 1 if
they are over a quarter apart. Give it a release build, eight quiet cores and ten minutes. Build again afterwards.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

COSTS = Path(__file__).resolve().parents[2] / "lab/sim/costs.json"
ROLES = ["leaf", "relay", "feeder", "intake"]
TOLERANCE = 0.25

# Each operation that a thread times, with the counts that its time is shared among. A price thus comes from the time
# of the work itself, and not from whatever happens to rise with it.
TIMED = {
    "turn": ["turn"],
    "receive_call": ["receive_call", "received_datagram", "received_byte"],
    "send_call": ["send_call", "sent_train", "sent_datagram", "sent_byte"],
    "signing": ["signing"],
    "signature_check": ["signature_check"],
    "hash": ["hash", "hashed_byte"],
    "summand": ["summand", "summed_byte"],
    "applied_frame": ["applied_frame", "applied_purge"],
    "lease_ask": ["lease_ask"],
    "ask_tally": ["ask_tally", "short_lease_ask"],
}
# The counts that the rest of a thread's time is shared among.
UNTIMED = [
    *["turn", "received_datagram", "received_byte", "sealed_datagram", "sent_datagram", "sent_byte"],
    *["offered_frame", "accepted_frame", "accepted_purge", "request", "intake_message"],
    # It stands for a run of frames, which has no count of its own.
    "signature_check",
]

PLACES = {
    "washington": "na,38.9,-77.0",
    "san-jose": "na,37.3,-121.9",
    "frankfurt": "eu,50.1,8.7",
    "london": "eu,51.5,-0.1",
    "tokyo": "as,35.7,139.7",
    "madrid": "eu,40.4,-3.7",
    "seoul": "as,37.6,127.0",
    "dallas": "na,32.8,-96.8",
    "sydney": "oc,-33.9,151.2",
    "sao-paulo": "sa,-23.6,-46.6",
}
THREE = ["washington", "frankfurt", "tokyo"]
FIVE = [*THREE, "san-jose", "london"]
# At the highest rate there are no cores for servers beside the intakes.
BARE = dict.fromkeys(THREE, 0)
# With it a city of six has relays.
NARROW = "fan_out=4"


@dataclass
class Run:
    # The servers of each city. An intake's city has one unless it is listed, so that its publishers send something.
    servers: dict[str, int]
    intakes: list[str]
    # Purges a second and to a request: from everywhere, and then from Washington alone.
    spread: tuple[int, int]
    burst: tuple[int, int] | None = None
    loss_percent: int = 10
    tune: str | None = None
    # Europe is cut off, and then catches up.
    is_split: bool = False

    def rate(self) -> int:
        return self.spread[0] + (self.burst or (0, 0))[0]

    def write(self, folder: Path, seed: int) -> list[str]:
        """Returns the arguments that `bench` and `sim` share."""
        folder.mkdir(parents=True, exist_ok=True)
        cities = dict.fromkeys(self.intakes, 1) | self.servers
        rows = [
            f"{city},{PLACES[city]},{count},{int(city in self.intakes)}" for city, count in cities.items()
        ]
        (folder / "cities.csv").write_text("\n".join(["city,continent,lat,lon,servers,intake", *rows]))
        loads = [(self.spread, ""), *([(self.burst, 'from = "washington"')] if self.burst else [])]
        lines = [f"seconds = {20 if self.is_split else 8}"]
        for (rate, batch), source in loads:
            lines += ["[[load]]", f"purges_per_s = {rate}", f"batch = {batch}", source]
        lines += ["[[fault]]", 'fault = "loss"', 'where = "all"', f"percent = {self.loss_percent}"]
        if self.is_split:
            lines += ["[[fault]]", 'fault = "partition"', 'sides = [["eu"], ["rest"]]', "for_ms = 15000"]
        (folder / "scenario.toml").write_text("\n".join(lines))
        tune = ["--tune", self.tune] if self.tune else []
        return [
            f"{folder}/scenario.toml",
            f"--world={folder}",
            f"--seed={seed}",
            "--settle=0",
            "--json",
            *tune,
        ]


# They differ in as many ways as they can, so that counts which usually rise together can be told apart. They are small,
# because a thread that waits for a core does more in each turn, and so seems cheaper than it is.
FITTED = [
    Run({"seoul": 14}, THREE, (600, 1)),
    Run({"madrid": 50}, THREE, (20, 1), loss_percent=0),
    Run({"dallas": 3}, FIVE, (2_000, 1), loss_percent=15),
    Run({"sydney": 8}, THREE, (6_000, 1), loss_percent=0, tune=NARROW),
    Run({"madrid": 10}, THREE, (4_000, 2), (20_000, 10)),
    Run({"seoul": 12}, THREE, (60_000, 20), tune="frame_spacing_us=8000"),
    Run({"sydney": 6}, THREE, (120_000, 30), loss_percent=5, tune=NARROW),
    Run({"madrid": 6}, THREE, (20_000, 20), (330_000, 200), tune=NARROW),
    Run({"seoul": 4}, THREE, (600_000, 500)),
    Run({"madrid": 6}, THREE, (3_000, 3), (150_000, 100), is_split=True),
]
# The usual load and the bursts of `lossy`, `burst` and `large`, in another city.
CHECKED = [
    Run({"sao-paulo": 8}, THREE, (3_000, 1), tune=NARROW),
    Run({"sao-paulo": 8}, THREE, (3_000, 1), (37_000, 10), tune=NARROW),
    Run({"sao-paulo": 6} | BARE, THREE, (100_000, 50), (400_000, 250), tune=NARROW),
]


def report(binary: str, command: str, arguments: list[str]) -> Any:
    """A run that breaks a promise still has its costs."""
    result = subprocess.run([binary, command, *arguments], capture_output=True, text=True, check=False)
    if not result.stdout:
        sys.exit(f"{command} gave no report: {result.stderr}")
    return json.loads(result.stdout)


def bench(binary: str, run: Run, folder: Path, seed: int) -> None:
    """Does nothing if the folder has the run already."""
    if not (folder / "report.json").exists():
        outcome = report(binary, "bench", [*run.write(folder, seed), f"--dir={folder}/run"])
        (folder / "report.json").write_text(json.dumps(outcome))
        threads = [
            it["threads"]["protocol"] for it in outcome["role_seconds"] if it["second"] < outcome["seconds"]
        ]
        waiting = sum(it["waiting_percent"] for it in threads) / len(threads)
        print(
            f"{folder.name}, {run.rate():,} a second: threads waited {waiting:.0f}% of the time",
            file=sys.stderr,
        )


def samples(folder: Path) -> dict[str, list[Counter[str]]]:
    """For each kind of thread, each such thread's totals under load."""
    load_s = json.loads((folder / "report.json").read_text())["seconds"]
    totals: dict[tuple[str, str, str], Counter[str]] = defaultdict(Counter)
    for second in map(json.loads, (folder / "run/nodes/seconds.jsonl").read_text().splitlines()):
        for name, count in second["work"].items() if 1 <= second["second"] < load_s else ():
            # The node's other counters name no thread.
            if "." not in name:
                continue
            thread, work = name.split(".")
            kind = "bulk" if thread == "bulk" else "intake" if second["role"] == "intake" else "server"
            counts = totals[kind, second["node"], second["role"]]
            if name != "sender.send_call_ns":
                counts[work] += count
            # That thread only sends, so its wake-ups must not be charged to the protocol thread.
            if name == "sender.cpu_ns":
                counts["send_call_ns"] += count
    threads = defaultdict(list)
    for (kind, *_), counts in totals.items():
        threads[kind].append(counts)
    return threads


def share(threads: list[Counter[str]], times_ns: list[int], kinds: list[str]) -> dict[str, float]:
    """The prices, none negative, that best explain the times: weighted least squares by coordinate descent.

    Each error is weighed as if its variance grew with the thread's time, so idle threads count, but do not prevail.
    """
    rows = [(1 / max(1, it["cpu_ns"]), it, ns) for it, ns in zip(threads, times_ns, strict=True)]
    gram = {a: {b: sum(weight * it[a] * it[b] for weight, it, _ in rows) for b in kinds} for a in kinds}
    moments = {kind: sum(weight * it[kind] * ns for weight, it, ns in rows) for kind in kinds}
    prices = {kind: 0.0 for kind in kinds if gram[kind][kind]}
    for _ in range(20_000):
        for kind, price in prices.items():
            error = moments[kind] - sum(gram[kind][other] * prices[other] for other in prices)
            prices[kind] = max(0.0, price + error / gram[kind][kind])
    return prices


def fit(threads: list[Counter[str]]) -> dict[str, float]:
    parts = [share(threads, [it[f"{timed}_ns"] for it in threads], kinds) for timed, kinds in TIMED.items()]
    untimed_ns = [it["cpu_ns"] - sum(it[f"{timed}_ns"] for timed in TIMED) for it in threads]
    prices: dict[str, float] = defaultdict(float)
    for part in [*parts, share(threads, untimed_ns, UNTIMED)]:
        for kind, price in part.items():
            prices[kind] += price
    return dict(prices)


def measure(folders: list[Path]) -> dict[str, dict[str, float]]:
    runs = [samples(folder) for folder in folders]
    prices = {kind: fit([it for run in runs for it in run[kind]]) for kind in ["server", "intake", "bulk"]}
    # Work that one kind of thread never did has the price that it had on another.
    known = prices["bulk"] | prices["intake"] | prices["server"]
    return {
        kind: {work: round(ns, 2) for work, ns in sorted((known | own).items())}
        for kind, own in prices.items()
    }


def compare(binary: str, costs: Path, checks: list[tuple[Run, Path, int]]) -> bool:
    print("| Purges a second | " + " | ".join(f"{role}: real, simulated" for role in ROLES) + " |")
    print("|---" * (len(ROLES) + 1) + "|")
    errors = []
    for run, folder, seed in checks:
        real = json.loads((folder / "report.json").read_text())
        # The seed draws each simulated machine's speed, and a role has too few machines to even that out.
        seeds = [[*run.write(folder, seed + n), f"--costs={costs}"] for n in range(8)]
        with ThreadPoolExecutor(len(seeds)) as pool:
            simulated = list(pool.map(lambda arguments: report(binary, "sim", arguments), seeds))
        cells = []
        for role in ROLES:
            measured, *charged = (it["roles"][role]["protocol_cpu_percent"] for it in [real, *simulated])
            mean = sum(charged) / len(charged)
            errors.append(mean / measured - 1)
            cells.append(f"{measured:.1f}, {mean:.1f} ({errors[-1]:+.0%})")
        print(f"| {run.rate():,} | " + " | ".join(cells) + " |", flush=True)
    return all(abs(error) <= TOLERANCE for error in errors)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--costs", type=Path, default=COSTS, help="the file of prices")
    parser.add_argument("--check", action="store_true", help="only compare, with the prices as they are")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", type=Path, help="keeps the runs here, and reuses those that it has")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        root = args.dir or Path(temporary)
        fitted = [
            (run, root / f"fitted-{n}", args.seed + n) for n, run in enumerate([] if args.check else FITTED)
        ]
        checks = [(run, root / f"checked-{n}", args.seed + 100 + 10 * n) for n, run in enumerate(CHECKED)]
        # In order of rate, so that a machine whose speed drifts treats both sets alike.
        for run, folder, seed in sorted(fitted + checks, key=lambda it: it[0].rate()):
            bench(args.binary, run, folder, seed)
        if fitted:
            args.costs.write_text(json.dumps(measure([folder for _, folder, _ in fitted]), indent=2) + "\n")
        sys.exit(not compare(args.binary, args.costs, checks))


if __name__ == "__main__":
    main()
