"""The seed from which tests draw, and the seeds that have failed before."""

import dataclasses
import hashlib
import tomllib
from pathlib import Path

from job import ROOT, Job, sources

FAILED: dict[str, list[int]] = tomllib.loads(Path(__file__).with_name("failed_seeds.toml").read_text())


def of_tree() -> int:
    """It is the same before and after a commit. Prose is left out, so that a last note draws nothing new."""
    digest = hashlib.sha256()
    for name in sources(":!*.md"):
        digest.update(name.encode() + hashlib.sha256((ROOT / name).read_bytes()).digest())
    return int.from_bytes(digest.digest()[:4])


def variables(seed: int) -> dict[str, str]:
    return dict.fromkeys(["TEST_SEED", "PROPTEST_RNG_SEED", "PYTHONHASHSEED"], str(seed))


def pinned(job: Job, seed: int) -> Job:
    exports = " ".join(f"{name}={value}" for name, value in variables(seed).items())
    tests = job.tests and tuple(f"{test}@{seed}" for test in job.tests)
    command = f"export IS_PINNED=1 {exports}\n{job.command}"
    return dataclasses.replace(job, name=f"{job.name}@{seed}", command=command, tests=tests)


def with_failed_seeds(job: Job) -> list[Job]:
    failed = {seed for test in job.test_names for seed in FAILED.get(test, [])}
    return [job, *(pinned(job, seed) for seed in sorted(failed))]
