"""The queue. It starts steps and then the longest jobs, as far as their weights fit on the cores."""

import itertools
import os
import queue
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import times
from job import ROOT, Job, Kind, Outcome

TIMED_CORES = 4
# A test that hangs fails after this, and ten times its usual CPU time, so that the run ends and names it.
HUNG_AFTER_S = 900
# A weight is a job's mean use of cores. The rest of the live jobs' cores is left for their bursts.
LIVE_SHARE = 1 / 2
# Even a job that mostly waits starts processes, and syncs files.
LEAST_WEIGHT = {Kind.BATCH: 1, Kind.LIVE: 0.25, Kind.TIMED: 1}
# Some batch jobs use every core that is free. To wait until that many are free would leave them idle.
MOST_BATCH_WEIGHT = 4


class Queue:
    def __init__(self, cores: list[int], known: dict[str, times.Time], logs: Path) -> None:
        self.known, self.logs, self.began = known, logs, time.monotonic()
        self.cores = cores
        # On a smaller machine a timed job runs alone.
        self.can_reserve = len(cores) >= 2 * TIMED_CORES
        self.waiting: list[Job] = []
        self.running: list[Job] = []
        self.seen: set[Job] = set()
        self.passed: set[Job] = set()
        self.ended = queue.Queue[Outcome]()
        self.numbers = itertools.count()

    def now(self) -> float:
        return time.monotonic() - self.began

    def time_of(self, job: Job) -> times.Time:
        """A job that has just been pinned to a seed weighs what it does with the tree's."""
        return self.known.get(job.name, self.known.get(job.name.partition("@")[0], times.DEFAULT))

    def weight(self, job: Job) -> float:
        wall_s, cpu_s = self.time_of(job)
        weight = max(LEAST_WEIGHT[job.kind], cpu_s / max(1, wall_s))
        return min(weight, MOST_BATCH_WEIGHT) if job.kind is Kind.BATCH else weight

    def load(self, kind: Kind) -> float:
        return sum(self.weight(job) for job in self.running if job.kind is kind)

    def add(self, jobs: list[Job]) -> None:
        """Adds what they need too."""
        while jobs := [job for job in dict.fromkeys(jobs) if job not in self.seen]:
            self.seen.update(jobs)
            self.waiting += jobs
            jobs = [need for job in jobs for need in job.needs]
        self.waiting.sort(key=lambda job: (job.tests != (), -self.time_of(job).wall_s))

    def share_out_cores(self) -> dict[Kind, list[int]]:
        """Cores are reserved until the last timed job has ended, and no list of tests can bring another."""
        if self.can_reserve and any(
            job.kind is Kind.TIMED or job.then for job in self.running + self.waiting
        ):
            return dict.fromkeys(Kind, self.cores[:-TIMED_CORES]) | {Kind.TIMED: self.cores[-TIMED_CORES:]}
        return dict.fromkeys(Kind, self.cores)

    def fits(self, job: Job, cores: int) -> bool:
        """A job that is too heavy for the machine runs when no other of its kind does."""
        batch, live, timed = map(self.load, (Kind.BATCH, Kind.LIVE, Kind.TIMED))
        if job.kind is Kind.TIMED:
            return not timed and (self.can_reserve or not self.running)
        if timed and not self.can_reserve:
            return False
        if job.kind is Kind.LIVE:
            return not live or live + self.weight(job) <= LIVE_SHARE * cores
        return not batch or batch + self.weight(job) <= cores - min(live, LIVE_SHARE * cores)

    def start_what_fits(self) -> None:
        """No job passes an earlier one of its kind, since light ones would keep a heavy one out until the end."""
        cores, full = self.share_out_cores(), set[Kind]()
        for job in [job for job in self.waiting if self.passed.issuperset(job.needs)]:
            if job.kind in full or not self.fits(job, len(cores[job.kind])):
                full.add(job.kind)
                continue
            self.waiting.remove(job)
            self.running.append(job)
            log = self.logs / f"{next(self.numbers)}.log"
            # Timed jobs wait for the build, so it may use their cores. Other steps that list tests are too light to matter.
            own = self.cores if job.then else cores[job.kind]
            threading.Thread(target=self.execute, args=[job, own, log], daemon=True).start()

    def execute(self, job: Job, cores: list[int], log: Path) -> None:
        start, status, cpu_s = self.now(), 1, 0.0
        command = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        command += ["nice", "--adjustment=19"] if job.kind is Kind.BATCH else []
        if job.tests != ():
            limit_s = HUNG_AFTER_S + 10 * self.time_of(job).cpu_s
            command += ["timeout", "--foreground", "--verbose", "--kill-after=10", f"{limit_s:.0f}"]
        command += ["bash", "-euo", "pipefail", "-c", f"source scripts/setup.sh\n{job.command}"]
        try:
            with log.open("w") as file:
                process = subprocess.Popen(
                    command, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=file, stderr=file
                )
            _, wait_status, usage = os.wait4(process.pid, 0)
            status = process.returncode = os.waitstatus_to_exitcode(wait_status)
            cpu_s = usage.ru_utime + usage.ru_stime
        finally:
            self.ended.put(Outcome(job, status, start, self.now(), cpu_s, log))

    def run(self, each_minute: Callable[[], None]) -> Iterator[Outcome]:
        """Jobs may be added meanwhile. Those that need a failed step are left in `waiting`."""
        due = self.now() + 60
        self.start_what_fits()
        while self.running:
            try:
                outcome = self.ended.get(timeout=max(0, due - self.now()))
            except queue.Empty:
                each_minute()
                due += 60
                continue
            self.running.remove(outcome.job)
            if outcome.status == 0:
                self.passed.add(outcome.job)
            yield outcome
            self.start_what_fits()
