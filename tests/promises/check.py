"""Judges records. Exits 1 for a wrong answer or a safety check that examined nothing in any, and 3 for lateness."""

import argparse
import itertools
import sys
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import liveness
import record
import restart_checks
import safety
import stale_checks
import table_checks
import trust_checks
from history import Finding, History

Check = Callable[[History], Finding]
# By the topic, phase or kind of fault that a run must have had.
SAFETY: dict[str, list[Check]] = {
    "": [*safety.CHECKS],
    "dialects": [safety.a_200_purges],
    "privacy": [safety.no_shared_page],
    "table": [*table_checks.SAFETY, *stale_checks.SAFETY],
    "upgrade": [safety.upgrade_keeps_purges],
    "kept": [restart_checks.copies_kept],
    "history_after_wipe": [restart_checks.history_lists_all],
    "revoked": [trust_checks.revoked_edge_has_no_hits],
    "misused_edge_keys": [trust_checks.edge_keys_give_no_power],
}
# Their limits are long enough for a busy machine.
RECOVERY: dict[str, list[Check]] = {
    "": [liveness.recovers_unaided],
    "power_cut": [restart_checks.any_majority_serves],
}
LIVENESS: dict[str, list[Check]] = {
    "": [*liveness.CHECKS],
    "partition": [liveness.accepts_in_split, liveness.refuses],
    "lossy": [liveness.only_the_heavy_are_slowed],
    "heads_leave": [restart_checks.leaving_delays_no_receipt],
    "table": [*table_checks.LIVENESS],
    "revoked": [trust_checks.revoking_costs_no_hit, trust_checks.revoking_takes_the_bound],
}


def for_topics(checks: dict[str, list[Check]], history: History) -> list[Check]:
    had = {"", *history.run.topics, *(phase.name for phase in history.all(record.Phase))}
    had |= {"kept" if fault.kept else fault.kind for fault in history.faults}
    return [check for topic in checks if topic in had for check in checks[topic]]


class Row(NamedTuple):
    name: str
    verdict: str
    text: str


def row(check: Check, by_lane: dict[str, Finding], failure: str, shown: int) -> Row:
    if timings := [finding for finding in by_lane.values() if isinstance(finding, liveness.Timings)]:
        by_lane = {"all lanes": sum(timings[1:], timings[0])}
    examined = sum(finding.examined for finding in by_lane.values())
    violations = sum(len(finding.violations) for finding in by_lane.values())
    excused = sum(finding.excused for finding in by_lane.values())
    verdict = failure if violations else "ok" if examined else "UNTESTED"
    name, excuses = check.__name__.replace("_", "-"), f"{excused} excused by an erring clock" * bool(excused)
    lines = [f"{name:25} {verdict:8} {violations:5} of {examined:<7} {excuses}"]
    for lane, finding in by_lane.items():
        if finding.violations or (finding.note and finding.examined):
            lines.append(f"    {lane}: {len(finding.violations)} of {finding.examined}. {finding.note}")
        lines += [f"      - {violation}" for violation in finding.violations[:shown]]
    return Row(name, verdict, "\n".join(lines))


def report(rows: list[Row]) -> None:
    """Failures come last, since often only the end of a long log is kept."""
    for each in sorted(rows, key=lambda each: each.verdict != "ok"):
        print(each.text)
    if failed := [f"{each.name} is {each.verdict}" for each in rows if each.verdict != "ok"]:
        print("Failed:", ", ".join(failed))


def describe(lane: str, history: History) -> None:
    keys = sum(1 + purge.filler for purge in history.acknowledged)
    stalls_s = [stall.late_s for stall in history.all(record.Stall)]
    skipped = [turn.skipped for turn in history.all(record.Turn)]
    print(
        f"{lane}: {len(history.reads)} reads, {len(history.purges)} purge requests, {keys} keys acknowledged, "
        f"{len(history.done_receipts())} receipts done, {len(history.all(record.Command))} commands, "
        f"{len(history.faults)} faults. The harness stalled {len(stalls_s)} times for over 50 ms, "
        f"and {max(stalls_s, default=0):.2f} s at most. It skipped {sum(skipped)} of {len(skipped)} stories"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="one for each lane")
    parser.add_argument(
        "--faults", type=Path, nargs="*", default=[], help="any that were applied from outside"
    )
    parser.add_argument("--safety-only", action="store_true")
    parser.add_argument("--show", type=int, default=3, help="violations to print for each check")
    args = parser.parse_args()
    wrong: dict[Check, dict[str, Finding]] = defaultdict(dict)
    late: dict[Check, dict[str, Finding]] = defaultdict(dict)
    for path in args.records:
        lane = path.resolve().parent.name
        history = History(itertools.chain.from_iterable(map(record.load, [path, *args.faults])))
        describe(lane, history)
        for check in for_topics(SAFETY, history):
            wrong[check][lane] = check(history)
        # Two releases cannot hear each other, which the faults do not tell.
        timed = not args.safety_only and "upgrade" not in history.run.topics
        for check in for_topics(RECOVERY, history) + for_topics(LIVENESS, history) * timed:
            late[check][lane] = check(history)
    safety_rows = [row(check, by_lane, "WRONG", args.show) for check, by_lane in wrong.items()]
    liveness_rows = [row(check, by_lane, "LATE", args.show) for check, by_lane in late.items()]
    report(safety_rows + liveness_rows)
    safe, timely = (all(each.verdict == "ok" for each in rows) for rows in (safety_rows, liveness_rows))
    return 1 if not safe else 0 if timely else 3


if __name__ == "__main__":
    sys.exit(main())
