"""As `python3 -m unittest`, but a run fails if it skips a test or finds none."""

import os
import random
import unittest

if __name__ == "__main__":
    random.seed(os.environ.get("TEST_SEED"))
    result = unittest.main(module=None, exit=False).result
    if result.skipped:
        raise SystemExit("\n".join(f"FAILED to run {test.id()}: {reason}" for test, reason in result.skipped))
    if not result.testsRun:
        raise SystemExit("FAILED: no test ran")
    raise SystemExit(not result.wasSuccessful())
