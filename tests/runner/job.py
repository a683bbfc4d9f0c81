"""A job is one command in the queue: a test, a class of tests, or a step that others need."""

import enum
import os
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
# Prefixes for a command, from scripts/setup.sh.
OWN_NETWORK = '"${own_network[@]}"'
OWN_NETWORK_AND_FOLDERS = f'{OWN_NETWORK} "${{own_folders[@]}}"'


def sources(*patterns: str) -> list[str]:
    """The repository's files as they are now, committed or not."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", "--", *patterns]
    names = subprocess.check_output(command, cwd=ROOT, text=True).split("\0")
    return sorted(name for name in names if (ROOT / name).is_file())


class Kind(enum.Enum):
    # Its verdict does not depend on the clock, so it fills the spare cores, at a low priority.
    BATCH = enum.auto()
    # It may have leases and deadlines, so it runs on cores that the queue never fills.
    LIVE = enum.auto()
    # It follows a schedule or judges delays, so it has cores to itself.
    TIMED = enum.auto()


@dataclass(frozen=True, eq=False)
class Job:
    # It begins with the name of its check and a slash.
    name: str
    # Bash runs it in the repository's root, with the functions of scripts/setup.sh.
    command: str
    kind: Kind = Kind.LIVE
    needs: tuple["Job", ...] = ()
    # The names of its tests, if it has several. A step has none.
    tests: tuple[str, ...] | None = None
    # A step that lists tests calls this once it has passed, for their jobs.
    then: Callable[[], list["Job"]] | None = None

    @property
    def check(self) -> str:
        return self.name.partition("/")[0]

    @property
    def test_names(self) -> tuple[str, ...]:
        return (self.name,) if self.tests is None else self.tests


@dataclass(frozen=True)
class Outcome:
    job: Job
    status: int
    # Seconds since the run began.
    start: float
    end: float
    cpu_s: float
    log: Path


def step(name: str, command: str, kind: Kind = Kind.BATCH, needs: tuple[Job, ...] = ()) -> Job:
    return Job(name, command, kind, needs, tests=())
