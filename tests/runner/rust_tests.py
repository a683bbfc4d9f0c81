"""The workspace's tests. nextest builds and lists them once, and then runs each as a job of its own."""

import json
import re
import shlex
from pathlib import Path

from job import OWN_NETWORK, OWN_NETWORK_AND_FOLDERS, Job, Kind, step

# These run on a simulated clock. Any other test may have a deadline.
BATCH = re.compile(r"larkspur-(catch-up|model|protocol|sim|throttle)\b|larkspur::simulate:")
TIMED = re.compile(r"larkspur::bench:|larkspur::disk:memory::")
# These start intakes, and do not test a file system.
IN_MEMORY = re.compile(r"larkspur-intake::|larkspur::(?!disk:)")


def reuse(folder: Path) -> str:
    """With these options nextest calls no Cargo, whose lock would put the jobs in a line."""
    return shlex.join(
        [f"--binaries-metadata={folder}/binaries.json", f"--cargo-metadata={folder}/cargo.json"]
    )


def build(folder: Path) -> Job:
    place = shlex.quote(str(folder))
    command = f"""
        cargo test --workspace --locked --no-run --quiet
        need_nextest
        cargo metadata --format-version 1 --no-deps >{place}/cargo.json
        cargo nextest list --workspace --locked --list-type binaries-only -T json >{place}/binaries.json
        cargo nextest list {reuse(folder)} -T json >{place}/rust.json"""
    return step("build/tests", command, Kind.LIVE)


def listed(folder: Path, check: str) -> list[Job]:
    """The check `ignored` has the tests that are marked so, and `rust` has the rest."""
    jobs = []
    for binary, suite in json.loads((folder / "rust.json").read_text())["rust-suites"].items():
        for test, about in suite["testcases"].items():
            if about["ignored"] == (check == "ignored"):
                name = f"{binary}:{test}"
                kind = Kind.BATCH if BATCH.match(name) else Kind.TIMED if TIMED.match(name) else Kind.LIVE
                only = shlex.quote(f"binary_id(={binary}) & test(={test})")
                options = f"{reuse(folder)} --run-ignored all --status-level fail --no-tests fail -E {only}"
                prefix = OWN_NETWORK_AND_FOLDERS if IN_MEMORY.match(name) else OWN_NETWORK
                jobs.append(Job(f"{check}/{name}", f"{prefix} cargo-nextest nextest run {options}", kind))
    return jobs
