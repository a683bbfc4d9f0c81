#!/usr/bin/env python3
"""Reads a JSON report, and prints when each site that misses `fast` was late.

    larkspur sim large --servers 1400 --cities 330 --settle 0 --json | benchmarks/large/misses.py

`s0@11:64k,77-345` means that 64,000 of intake 0's purges of second 11 were late, on a floor of 77 ms, by up to 345.
"""

import json
import sys
from collections import defaultdict
from typing import Any

MOST_SITES = 11


def worst_seconds(late: list[Any]) -> list[str]:
    seconds: dict[tuple[int, int], list[Any]] = defaultdict(list)
    for tenth in late:
        seconds[tenth["intake"], tenth["at_ms"] // 1000].append(tenth)
    rows = []
    for (intake, second), tenths in seconds.items():
        purges = sum(it["purges"] for it in tenths)
        floor, slowest = (max(it[key] for it in tenths) for key in ("floor_ms", "slowest_ms"))
        # The promise allows fifty times fewer purges to take over a second.
        rows.append(
            (
                purges * (50 if slowest > 1000 else 1),
                f"s{intake}@{second}:{purges // 1000}k,{floor}-{slowest}",
            )
        )
    return [text for _, text in sorted(rows, reverse=True)[:3]]


def main() -> None:
    report = json.load(sys.stdin)
    missing = report["missing_by_city"]
    print([fault for fault in report["faults"] if fault["fault"] == "partition"])
    sites = [site for site in report["cities"] if site["city"] in missing]
    for site in sorted(sites, key=lambda site: -missing[site["city"]])[:MOST_SITES]:
        line = "{city} {continent} {0}/{servers} {mbit_s:.0f}M spells={burst_ms} p95={judged_p95_ms}"
        print(line.format(missing[site["city"]], **site), *worst_seconds(site["late"]))
    thin = sum(site["mbit_s"] < 1000 for site in sites)
    print(f"{report['servers_missing_promise']} miss at {len(sites)} sites, of which {thin} are thin")
    print(
        {key: report[key] for key in ("servers_unconfirmed", "queue_drops", "busiest_intake_thread_percent")}
    )
    print(
        {
            name: (it["violations"], it["examined"])
            for name, it in report["checks"].items()
            if it["violations"]
        }
    )


if __name__ == "__main__":
    main()
