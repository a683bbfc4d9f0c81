"""What each job took in an earlier run, from which the queue takes its weight and its place.

To learn from a run on a quiet machine: python3 tests/runner/times.py target/tests/RUN/jobs.tsv
"""

import csv
import sys
from pathlib import Path
from typing import NamedTuple

FILE = Path(__file__).with_name("times.tsv")


class Time(NamedTuple):
    wall_s: float
    cpu_s: float


# For a job that is new, or too short to be worth a line.
DEFAULT = Time(wall_s=2, cpu_s=2)


def rows(file: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(file.read_text().splitlines(), delimiter="\t"))


def load() -> dict[str, Time]:
    return {row["job"]: Time(float(row["wall_s"]), float(row["cpu_s"])) for row in rows(FILE)}


def learn(run: Path) -> None:
    times = load()
    for row in rows(run):
        if row["status"] == "0":
            times[row["job"]] = Time(float(row["end_s"]) - float(row["start_s"]), float(row["cpu_s"]))
    lines = [
        f"{name}\t{time.wall_s:.0f}\t{time.cpu_s:.0f}\n"
        for name, time in sorted(times.items())
        if max(time) > DEFAULT.wall_s
    ]
    FILE.write_text("".join(["job\twall_s\tcpu_s\n", *lines]))


if __name__ == "__main__":
    learn(Path(sys.argv[1]))
