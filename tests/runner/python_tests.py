"""The tests of a folder of unittest files. A job has one test, or one class whose tests share a cluster."""

import json
import shlex
from collections.abc import Callable
from pathlib import Path

from job import OWN_NETWORK_AND_FOLDERS, Job, Kind, sources

TIMED = {"caches/test_tiers.Outages"}


def modules_in(suite: str) -> list[str]:
    return [Path(name).stem for name in sources(f"tests/{suite}/test_*.py")]


def listing(
    check: str,
    folder: Path,
    wants: Callable[[str], bool],
    needs: tuple[Job, ...] = (),
    python: str = "python3",
    suite: str = "",
    modules: list[str] | None = None,
) -> Job:
    """The step that lists them. By default they are all those in the folder that has the check's name."""
    suite, file = suite or check, folder / f"{check}.json"

    def jobs() -> list[Job]:
        found = []
        for group, tests in json.loads(file.read_text()).items():
            name = f"{check}/{group}"
            if chosen := [test for test in tests if wants(f"{check}/{test}")]:
                command = (
                    f"cd tests/{suite}; {OWN_NETWORK_AND_FOLDERS} {python} -m strict {shlex.join(chosen)}"
                )
                names = tuple(f"{check}/{test}" for test in chosen)
                found.append(Job(name, command, Kind.TIMED if name in TIMED else Kind.LIVE, tests=names))
        return found

    arguments = shlex.join(modules or modules_in(suite))
    command = f"cd tests/{suite}; {python} ../runner/list_unittests.py {arguments} >{shlex.quote(str(file))}"
    return Job(f"{check}/list", command, Kind.LIVE, needs, tests=(), then=jobs)
