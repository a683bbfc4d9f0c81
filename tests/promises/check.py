"""Judges a record. Exits 1 for a wrong answer or a safety check that examined nothing, and 3 for lateness."""

import argparse
import itertools
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

import liveness
import record
import safety
from history import Finding, History


def report(
    history: History, checks: Sequence[Callable[[History], Finding]], failure: str, shown: int
) -> bool:
    passed = True
    for check in checks:
        finding = check(history)
        verdict = failure if finding.violations else "ok" if finding.examined else "UNTESTED"
        passed &= verdict == "ok"
        name = check.__name__.replace("_", "-")
        print(f"{name:23} {verdict:8} {len(finding.violations):5} of {finding.examined:<7} {finding.note}")
        for violation in finding.violations[:shown]:
            print(f"      - {violation}")
    return passed


def describe(history: History) -> None:
    keys = sum(1 + purge.filler for purge in history.acknowledged)
    print(
        f"{len(history.reads)} reads, {len(history.purges)} purge requests, {keys} keys acknowledged, "
        f"{len(history.done_receipts())} receipts done, {len(history.faults)} faults"
    )
    stalls_s = [stall.late_s for stall in history.all(record.Stall)]
    print(
        f"The harness stalled {len(stalls_s)} times for over 50 ms, and {max(stalls_s, default=0):.2f} s at most"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "records", type=Path, nargs="+", help="the record, and any faults applied from outside"
    )
    parser.add_argument("--safety-only", action="store_true")
    parser.add_argument("--show", type=int, default=3, help="violations to print for each check")
    args = parser.parse_args()
    history = History(itertools.chain.from_iterable(map(record.load, args.records)))
    describe(history)
    safe = report(history, safety.CHECKS, "WRONG", args.show)
    timely = report(
        history, [liveness.recovers_unaided] if args.safety_only else liveness.CHECKS, "LATE", args.show
    )
    return 1 if not safe else 0 if timely else 3


if __name__ == "__main__":
    sys.exit(main())
