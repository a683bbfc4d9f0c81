"""Prints the tests of these modules of the current folder, in JSON, by the job that runs them."""

import importlib
import json
import os
import sys
import unittest
from collections import defaultdict
from collections.abc import Iterator


def cases(suite: unittest.TestSuite) -> Iterator[unittest.TestCase]:
    for test in suite:
        yield from cases(test) if isinstance(test, unittest.TestSuite) else [test]


def main() -> None:
    sys.path[0] = os.getcwd()
    jobs = defaultdict(list)
    for module in map(importlib.import_module, sys.argv[1:]):
        for case in cases(unittest.defaultTestLoader.loadTestsFromModule(module)):
            owner = type(case)
            # A class that names no cache is only the base of those that do.
            if getattr(owner, "cache", None) == "" or owner.__module__ != module.__name__:
                continue
            # Tests that share a cluster stay together, so that it starts once.
            shares = hasattr(module, "setUpModule") or any(
                "setUpClass" in vars(base) for base in owner.__mro__ if base is not unittest.TestCase
            )
            jobs[case.id().rpartition(".")[0] if shares else case.id()].append(case.id())
    json.dump(jobs, sys.stdout)


if __name__ == "__main__":
    main()
