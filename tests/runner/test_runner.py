"""The queue keeps its limits, and the report hides no failure."""

import contextlib
import io
import itertools
import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import seeds
from job import Job, Kind, Outcome, step
from report import Report
from schedule import Queue
from times import Time


class Case(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_jobs(self, *jobs: Job) -> tuple[Queue, list[Outcome]]:
        queue = Queue(sorted(os.sched_getaffinity(0)), {}, self.folder)
        queue.add(list(jobs))
        return queue, list(queue.run(lambda: None))


class Limits(Case):
    def rounds(self, cores: int, jobs: dict[Job, Time]) -> list[list[str]]:
        """What starts together, if all that runs ends at once."""
        queue = Queue(list(range(cores)), {job.name: time for job, time in jobs.items()}, self.folder)
        queue.add(list(jobs))
        rounds = []
        with mock.patch("threading.Thread"):
            while queue.waiting:
                queue.start_what_fits()
                self.assertTrue(queue.running, "the queue is stuck")
                rounds.append([job.name for job in queue.running])
                queue.passed.update(queue.running)
                queue.running.clear()
        return rounds

    def test_the_longest_start_first_and_leave_half_of_their_cores_free(self) -> None:
        jobs = {Job(f"a/{wall_s}", ""): Time(wall_s, 2 * wall_s) for wall_s in (10, 30, 20)}
        self.assertEqual(self.rounds(9, jobs), [["a/30", "a/20"], ["a/10"]])

    def test_a_job_that_is_heavier_than_the_machine_runs_alone(self) -> None:
        jobs = {Job("a/heavy", ""): Time(20, 200), Job("a/light", ""): Time(10, 0)}
        self.assertEqual(self.rounds(2, jobs), [["a/heavy"], ["a/light"]])

    def test_a_newly_pinned_job_weighs_as_much_as_its_original(self) -> None:
        queue = Queue([0], {"a/b": Time(10, 70)}, self.folder)
        self.assertEqual(queue.weight(seeds.pinned(Job("a/b", ""), 7)), 7)

    def test_a_timed_job_shares_its_cores_with_no_other(self) -> None:
        kinds = Kind.TIMED, Kind.TIMED, Kind.LIVE, Kind.BATCH
        jobs = {Job(f"a/{number}", "", kind): Time(10, 0) for number, kind in enumerate(kinds)}
        self.assertEqual(self.rounds(2, jobs), [["a/0"], ["a/1"], ["a/2", "a/3"]])
        self.assertEqual(self.rounds(8, jobs), [["a/0", "a/2", "a/3"], ["a/1"]])
        queue = Queue(list(range(8)), {}, self.folder)
        queue.add(list(jobs))
        shared = [0, 1, 2, 3]
        self.assertEqual(
            queue.share_out_cores(), {Kind.BATCH: shared, Kind.LIVE: shared, Kind.TIMED: [4, 5, 6, 7]}
        )


class Failures(Case):
    def report(self, *jobs: Job) -> list[str]:
        queue, outcomes = self.run_jobs(*jobs)
        with contextlib.redirect_stdout(io.StringIO()) as output:
            report = Report(self.folder)
            for outcome in outcomes:
                report.add(outcome)
            report.finish(1, [job.name for job in queue.waiting])
        return output.getvalue().splitlines()

    def test_a_command_that_fails_or_is_killed_is_explained_after_the_table(self) -> None:
        lines = self.report(
            Job("a/b", "echo why; false | true; true"), Job("a/c", "kill -9 $$"), Job("a/d", ":")
        )
        self.assertIn("why", itertools.dropwhile(lambda line: not line.startswith("Check"), lines))
        self.assertEqual(lines[-1], "1 passed, 2 failed")

    def test_a_failed_step_counts_and_what_needs_it_does_not_run(self) -> None:
        lines = self.report(Job("a/test", ":", needs=(step("a/step", "false"),)))
        self.assertIn("Not run, since a step that they need failed: a/test", lines)
        self.assertEqual(lines[-1], "0 passed, 1 failed")

    def test_a_class_counts_the_tests_that_failed_or_else_all(self) -> None:
        tests = "a/m.C.test_x", "a/m.C.test_y"
        one = Job("a/m.C", "echo 'FAIL: test_y (m.C.test_y) [case]'; false", tests=tests)
        self.assertEqual(self.report(one)[-1], "1 passed, 1 failed")
        both = Job("a/m.C", "echo 'ERROR: setUpClass (m.C)'; false", tests=tests)
        self.assertEqual(self.report(both)[-1], "0 passed, 2 failed")

    def test_a_seed_that_has_failed_runs_besides_the_trees(self) -> None:
        with mock.patch.dict(seeds.FAILED, {"a/b": [7]}), mock.patch.dict(os.environ, seeds.variables(8)):
            lines = self.report(*seeds.with_failed_seeds(Job("a/b", "((TEST_SEED != 7))")))
        self.assertIn("FAILED a/b@7", lines)
        self.assertEqual(lines[-1], "1 passed, 1 failed")
