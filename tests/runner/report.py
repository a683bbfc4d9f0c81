"""What a run prints, and the files that it leaves: each job's times, and each test's verdict."""

import re
from pathlib import Path

from job import Outcome

EXCERPT_LINES = 40


def failed_tests(outcome: Outcome) -> list[str]:
    """If unittest names none of a failed job's tests, they all count, and a step counts as one."""
    if outcome.status == 0:
        return []
    named = re.findall(r"^(?:FAIL|ERROR): \w+ \(([\w.]+)\)", text_of(outcome), re.MULTILINE)
    tests = outcome.job.test_names or [outcome.job.name]
    return [test for test in tests if test.partition("/")[2] in named] or list(tests)


def text_of(outcome: Outcome) -> str:
    return outcome.log.read_text(errors="replace")


def excerpt(text: str) -> str:
    """A panic's message comes before its backtrace, while a script's comes last."""
    lines = [line[:400] for line in text.splitlines()]
    if len(lines) > 2 * EXCERPT_LINES:
        lines[EXCERPT_LINES:-EXCERPT_LINES] = ["[...]"]
    return "\n".join(lines)


class Report:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.outcomes: list[Outcome] = []
        self.failed: list[str] = []
        self.passed: list[str] = []
        self.append("jobs.tsv", "job", "kind", "status", "start_s", "end_s", "cpu_s", "log")

    def append(self, name: str, *fields: object) -> None:
        with (self.folder / name).open("a") as file:
            print(*fields, sep="\t", file=file)

    def add(self, outcome: Outcome) -> None:
        job, failed = outcome.job, failed_tests(outcome)
        self.outcomes.append(outcome)
        self.failed += failed
        self.passed += [test for test in job.test_names if test not in failed]
        seconds = (f"{value:.2f}" for value in (outcome.start, outcome.end, outcome.cpu_s))
        self.append("jobs.tsv", job.name, job.kind.name.lower(), outcome.status, *seconds, outcome.log.name)
        for test in job.test_names:
            self.append("tests.tsv", test, "failed" if test in failed else "passed")
        for test in failed:
            print(f"{outcome.end:5.0f} s  FAILED {test}")

    def finish(self, seed: int, not_run: list[str]) -> None:
        """Failures come last, since often only the end of a long log is kept."""
        print(f"\n{'Check':12} {'Passed':>7} {'Failed':>7} {'From':>7} {'To':>7} {'CPU':>8}")
        for check in sorted({outcome.job.check for outcome in self.outcomes}):
            own = [outcome for outcome in self.outcomes if outcome.job.check == check]
            passed, failed = (
                sum(test.startswith(f"{check}/") for test in tests) for tests in (self.passed, self.failed)
            )
            start, end = min(it.start for it in own), max(it.end for it in own)
            cpu_s = sum(it.cpu_s for it in own)
            print(f"{check:12} {passed:7} {failed:7} {start:5.0f} s {end:5.0f} s {cpu_s:6.0f} s")
        for outcome in self.outcomes:
            if outcome.status != 0:
                print(f"\n==== {outcome.job.name} ended with status {outcome.status}. See {outcome.log}")
                print(excerpt(text_of(outcome)))
        print()
        if not_run:
            print("Not run, since a step that they need failed:", ", ".join(not_run))
        for test in self.failed:
            print(f"FAILED {test}")
        if self.failed:
            print(f"To repeat a test: TEST_SEED={seed} scripts/test NAME")
            print("If it fails only with that seed, add both to tests/runner/failed_seeds.toml.")
        took_s = max((outcome.end for outcome in self.outcomes), default=0)
        print(f"It took {took_s:.0f} s. The logs and times are in {self.folder}")
        print(f"{len(self.passed)} passed, {len(self.failed)} failed")
