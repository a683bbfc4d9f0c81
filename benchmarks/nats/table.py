#!/usr/bin/env python3
"""Print a Markdown row for each report that is named: table.py FOLDER/*.json."""

import json
import sys
from pathlib import Path

HEADINGS = ["Run", "System", "p50", "p95", "p99.9", "Worst server's p95", "Delivered", "Clock error, ms"]


def row(path: Path) -> list[str]:
    report = json.loads(path.read_text())
    arrived = report["pairs_measured"] - report["pairs_never_arrived"]
    # A purge that Larkspur refused counts as not delivered.
    delivered = arrived / (report["purges_offered"] * report["servers"])
    return [
        f"{path.parent.name}, seed {report['seed']}",
        report.get("system", "Larkspur"),
        *(str(report["latency_ms"][quantile]) for quantile in ("p50", "p95", "p99.9")),
        str(report["worst_server_ms"]["p95"]),
        f"{delivered:.4%}",
        f"{report['clock_error_ms']:.1f}",
    ]


if __name__ == "__main__":
    for cells in [HEADINGS, ["---"] * len(HEADINGS), *(row(Path(name)) for name in sys.argv[1:])]:
        print(f"| {' | '.join(cells)} |")
