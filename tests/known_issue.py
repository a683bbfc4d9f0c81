"""Marks a test that shows one of the issues in docs/known-issues.md."""

import functools
from collections.abc import Callable
from typing import Any

Test = Callable[..., None]


def known_issue(reason: str) -> Callable[[Test], Test]:
    """The test must fail an assertion whose message has `reason`. Any other end is a failure, a pass too."""

    def mark(test: Test) -> Test:
        @functools.wraps(test)
        def expect_failure(*arguments: Any) -> None:
            try:
                test(*arguments)
            except AssertionError as failure:
                if reason not in str(failure):
                    raise
            else:
                raise AssertionError(f"This known issue is gone, so unmark it and tell the README: {reason}")

        return expect_failure

    return mark
