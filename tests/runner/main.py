"""Runs every check, or only what is named, in one queue."""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

import checks
import seeds
import times
from job import ROOT, TARGET, Job
from report import Report
from schedule import Queue

QUICK_CHECKS = ["lint", "runner", "rust", "structure"]
# `quick` leaves out the Rust tests that are known to take longer.
QUICK_S = 5


def parse_arguments() -> list[str]:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument(
        "names",
        nargs="*",
        metavar="CHECK[/TEXT]",
        default=checks.USUAL,
        help=f"a check, or its tests whose names contain TEXT in any case. The usual checks are {', '.join(checks.USUAL)}. "
        f"{' and '.join(checks.FURTHER)} run only when named. quick runs lint and the short Rust tests.",
    )
    names: list[str] = parser.parse_args().names
    for name in names:
        if name != "quick" and name.partition("/")[0] not in checks.USUAL + checks.FURTHER:
            parser.error(f"there is no check '{name.partition('/')[0]}'. --help lists them")
    return names


def selects(name: str, test: str, known: dict[str, times.Time]) -> bool:
    check, _, rest = test.partition("/")
    if name == "quick":
        return check in QUICK_CHECKS and (check != "rust" or known.get(test, times.DEFAULT).wall_s <= QUICK_S)
    wanted, _, text = name.partition("/")
    return check == wanted and text.lower() in rest.lower()


def main() -> int:
    names, known = parse_arguments(), times.load()
    seed = int(os.environ.get("TEST_SEED") or seeds.of_tree())
    os.environ |= seeds.variables(seed) | {
        "LARKSPUR": str(TARGET / "debug/larkspur"),
        "TARGET": str(TARGET),
        "PATH": f"{os.environ['PATH']}:/usr/sbin",
        "PYTHONPATH": str(ROOT / "tests"),
        "NODE_PATH": str(ROOT / "target/clients/node_modules"),
    }
    if names == checks.USUAL:
        # Most whole runs begin from nothing, where incremental compilation only costs time and disk.
        os.environ.setdefault("CARGO_INCREMENTAL", "0")
    (TARGET / "tests").mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix=time.strftime("%Y%m%d-%H%M%S-"), dir=TARGET / "tests"))
    cores = sorted(os.sched_getaffinity(0))
    queue, report = Queue(cores, known, folder), Report(folder)
    print(f"The seed is {seed}. Running on {len(cores)} cores, with logs in {folder}")

    def wants(test: str) -> bool:
        return any(selects(name, test, known) for name in names)

    def add(jobs: list[Job]) -> None:
        jobs = [each for job in jobs for each in seeds.with_failed_seeds(job)]
        queue.add([job for job in jobs if job.then or any(map(wants, job.test_names))])

    def show_progress() -> None:
        oldest = ", ".join(job.name for job in queue.running[:2])
        counts = (
            f"{len(report.passed)} tests passed, {len(queue.waiting)} jobs wait, {len(queue.running)} run"
        )
        print(f"{queue.now():5.0f} s  {counts}. Longest: {oldest}")

    named = {name.partition("/")[0] for name in names}
    named = named - {"quick"} | set(QUICK_CHECKS if "quick" in named else [])
    add(checks.jobs_of(sorted(named), folder, wants))
    for outcome in queue.run(show_progress):
        report.add(outcome)
        if outcome.status == 0 and outcome.job.then:
            add(outcome.job.then())
    if not report.failed:
        unmatched = [name for name in names if not any(selects(name, test, known) for test in report.passed)]
        report.failed += [f"{name}, which matches no test" for name in unmatched]
    report.finish(seed, [job.name for job in queue.waiting])
    return int(bool(report.failed))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
