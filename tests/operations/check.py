"""Judges a record. Exits 1 for a wrong answer, and 3 for lateness, which a busy machine can cause."""

import argparse
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import feed_checks
import intake_checks
import page_checks
import record
from story import Story, Verdicts

Check = Callable[[Story], Verdicts]
SAFETY: list[Check] = [
    page_checks.right_page,
    page_checks.bounded_staleness,
    page_checks.receipt,
    page_checks.no_going_back,
    page_checks.no_over_purge,
    page_checks.kept,
    page_checks.pilot_serves_as_before,
    feed_checks.feed_misses_nothing,
    feed_checks.feed_brings_repeats,
    feed_checks.feed_names_the_pages,
    feed_checks.feed_keeps_to_its_publisher,
    feed_checks.feed_is_in_order,
    feed_checks.follower_is_ready_only_if_current,
    intake_checks.right_status,
    intake_checks.ids_are_unique,
    intake_checks.history_lists_each_purge,
    intake_checks.history_is_whole,
    intake_checks.refused_is_not_listed,
    intake_checks.revocation,
    intake_checks.running_server_is_not_retired,
]
LIVENESS: list[Check] = [
    page_checks.not_hiding,
    feed_checks.feed_goes_on,
    intake_checks.retired_server_is_not_listed,
    intake_checks.accepts,
    intake_checks.catch_up,
]


def passes(check: Check, story: Story, failure: str, shown: int) -> bool:
    verdicts = list(check(story))
    violations = [verdict for verdict in verdicts if verdict]
    word = failure if violations else "ok" if verdicts else "UNTESTED"
    print(f"{check.__name__.replace('_', '-'):35} {word:8} {len(violations):5} of {len(verdicts)}")
    for violation in violations[:shown]:
        print(f"    {violation}")
    return not violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--show", type=int, default=3, help="violations to print for each check")
    args = parser.parse_args()
    story = Story(record.load(args.record))
    flushes = Counter(
        line.flush for line in story.all(record.Line) if line.flush and line.follower == "everyone"
    )
    print(
        f"{len(story.served)} pages served, {len(story.acknowledged)} requests acknowledged, "
        f"{len(story.spans['fault'])} faults, {len(story.spans['stall'])} stalls of the driver, and in the feed these flushes: {dict(flushes)}"
    )
    safe = [passes(check, story, "WRONG", args.show) for check in SAFETY]
    timely = [passes(check, story, "LATE", args.show) for check in LIVENESS]
    return 1 if not all(safe) else 0 if all(timely) else 3


if __name__ == "__main__":
    sys.exit(main())
