#!/usr/bin/env python3
"""Measures one intake on four cores, saving to real logs on a majority of intakes. It needs wrk.

The other intakes and the load run on the remaining cores. Links are loopback, with no added delay.
"""

import argparse
import hashlib
import json
import os
import resource
import secrets
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PUBLISHERS = 12_000
PURGE_BYTES = 8
# For each publisher: more than the history's compression looks back.
DISTINCT_BATCHES = 8
CORES = sorted(os.sched_getaffinity(0))
MEASURED_CORES, OTHER_CORES = CORES[:4], CORES[4:] or CORES
NO_RATE_LIMITS = "publisher_purges_per_s = 1_000_000_000\ntotal_purges_per_s = 1_000_000_000"


@dataclass
class Load:
    publishers: range
    urls_per_request: int
    connections: int
    pause_ms: int = 0
    # Each publisher purges once, and then asks for that receipt again and again.
    reads_receipts: bool = False
    # The intake has its default rate limits, and each URL is unlike the others, so that it compresses badly.
    is_as_deployed: bool = False


THROUGHPUT = {
    "single": Load(range(PUBLISHERS), 1, 1_000),
    # As many as 80,000 requests a second keep open, when a majority is 100 ms away.
    "crowd": Load(range(PUBLISHERS), 1, 8_000),
    "batch": Load(range(100), 1_000, 32),
    "million": Load(range(40), 250, 400, is_as_deployed=True),
    "receipts": Load(range(500), 1, 100, reads_receipts=True),
}
FLOODS = {
    "no-flood": None,
    "single-flood": Load(range(1), 1, 4_000),
    "wide-flood": Load(range(1), 1, 12_000),
    "five-floods": Load(range(5), 1, 4_000),
    "batch-flood": Load(range(1), 10_000, 200),
    "ten-batch-floods": Load(range(10), 1_000, 1_000),
}
BYSTANDERS = Load(range(10, PUBLISHERS), 1, 32, pause_ms=10)


def pinned(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


class Network:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options = folder, options
        self.processes: list[subprocess.Popen[bytes]] = []
        self.hosts = [f"127.{os.getpid() % 200 + 20}.0.{index + 1}" for index in range(options.intakes)]
        self.tokens = [secrets.token_hex(32) for _ in range(PUBLISHERS)]
        # For its secrets, which differ between releases.
        places = ["--intake=oslo=127.0.0.1", "--intake=lima=127.0.0.2"]
        subprocess.check_output([options.larkspur, "init", "--dir", folder, *places])
        with open(folder / "publishers.jsonl", "w") as file:
            for number, token in enumerate(self.tokens):
                entry = {"id": f"p{number}", "hosts": [f"p{number}.example"], "origin": "http://127.0.0.1:9"}
                print(json.dumps(entry | {"tokens": [hashlib.sha256(token.encode()).hexdigest()]}), file=file)

    def start(self, index: int, limits: str) -> subprocess.Popen[bytes]:
        host, config = self.hosts[index], self.folder / f"{index}.toml"
        intakes = ", ".join(f'{{city = "{other}", address = "{other}:6400"}}' for other in self.hosts)
        trial = "one_disk_trial = true\n" if len(self.hosts) == 1 else ""
        config.write_text(
            f'address = "{host}:6400"\ncity = "{host}"\nadmin = "{host}:6401"\nintakes = [{intakes}]\n'
            f'[intake]\n{trial}listen = "{host}:6402"\ndata = "data-{index}"\n[intake.limits]\n{limits}\n'
        )
        command = pinned(
            OTHER_CORES if index else MEASURED_CORES,
            self.options.larkspur,
            "intake",
            "--config",
            config,
        )
        return subprocess.Popen(command, env={"LARKSPUR_LOG": "error", "PATH": os.environ["PATH"]})

    def statuses(self) -> list[Any]:
        return [json.load(urllib.request.urlopen(f"http://{host}:6401/status")) for host in self.hosts]

    def peak_mib(self) -> int:
        status = Path(f"/proc/{self.processes[0].pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) >> 10

    def await_ready(self) -> None:
        for _ in range(300):
            time.sleep(0.1)
            assert all(process.poll() is None for process in self.processes), "an intake has exited"
            try:
                statuses = self.statuses()
                if all(status["ready"] for status in statuses):
                    return
                if any(status["publishers_await_approval"] for status in statuses):
                    approval = ["publisher", "approve", "--new", f"--file={self.folder}/publishers.jsonl"]
                    subprocess.run([self.options.larkspur, *approval], capture_output=True, check=False)
            except OSError:
                pass
        raise TimeoutError("the intakes did not become ready")

    def request(self, publisher: int, load: Load) -> str:
        names = (secrets.token_hex(8) if load.is_as_deployed else n for n in range(load.urls_per_request))
        urls = [f"https://p{publisher}.example/news/2027/story-{name}.html" for name in names]
        body, bearer = json.dumps({"urls": urls}), {"Authorization": f"Bearer {self.tokens[publisher]}"}
        head = f"HTTP/1.1\r\nHost: intake\r\nAuthorization: {bearer['Authorization']}\r\n"
        if load.reads_receipts:
            purge = urllib.request.Request(f"http://{self.hosts[0]}:6402/v1/purges", body.encode(), bearer)
            return f"GET /v1/purges/{json.load(urllib.request.urlopen(purge))['id']} {head}\r\n"
        return f"POST /v1/purges {head}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"

    def offer(self, load: Load) -> subprocess.Popen[str]:
        with tempfile.NamedTemporaryFile("w", dir=self.folder, delete=False) as file:
            publishers = list(load.publishers) * (DISTINCT_BATCHES if load.is_as_deployed else 1)
            file.writelines(f"{self.request(publisher, load)}\0" for publisher in publishers)
        script, url = Path(__file__).with_name("load.lua"), f"http://{self.hosts[0]}:6402"
        options = f"-t4 -c{load.connections} -d{self.options.seconds} --timeout 10".split()
        command = pinned(OTHER_CORES, "wrk", *options, "-s", script, url, "--", file.name, load.pause_ms)
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


@contextmanager
def running(options: argparse.Namespace, limits: str) -> Iterator[Network]:
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        network = Network(Path(folder), options)
        network.processes = [network.start(index, limits) for index in range(options.intakes)]
        try:
            network.await_ready()
            yield network
        finally:
            for process in network.processes:
                process.kill()
                process.wait()


def result(wrk: subprocess.Popen[str]) -> Any:
    return json.loads(wrk.communicate()[0].splitlines()[-1])


def describe(totals: Any, load: Load) -> str:
    return (
        f"{totals['saved'] * load.urls_per_request / totals['seconds']:,.0f} "
        f"{'receipts' if load.reads_receipts else 'purges'}/s, "
        f"p50 {totals['p50_ms']:.1f} ms, p99 {totals['p99_ms']:.1f} ms, "
        f"{totals['refused']:,} refused, {totals['broken']} broken"
    )


def cost(before: Any, after: Any, seconds: float) -> str:
    total, protocol = (
        (after[name] - before[name]) / seconds / 1e9 for name in ["process_cpu_ns", "protocol_cpu_ns"]
    )
    return f"{total:.2f} cores ({protocol:.2f} protocol), {after['resident_bytes'] >> 20} MiB"


def throughput(options: argparse.Namespace, name: str) -> None:
    load = THROUGHPUT[name]
    with running(options, "" if load.is_as_deployed else NO_RATE_LIMITS) as network:
        offered = network.offer(load)
        before = network.statuses()
        totals = result(offered)
        after, peak_mib = network.statuses(), network.peak_mib()
    count = totals["saved"] * load.urls_per_request
    needed_bytes = (len(load.publishers) if load.reads_receipts else count) * PURGE_BYTES
    copies = sum(status["details"]["log"]["disk_bytes"] >= needed_bytes for status in after)
    assert copies > options.intakes // 2, "a majority's logs are too small to hold what was acknowledged"
    each_us = (after[0]["process_cpu_ns"] - before[0]["process_cpu_ns"]) / count / 1e3
    used = cost(before[0], after[0], totals["seconds"])
    print(
        f"{name}: {describe(totals, load)}; {each_us:.3g} µs each, {used} (peak {peak_mib}); in {copies} logs"
    )


def fairness(options: argparse.Namespace, name: str) -> None:
    flood = FLOODS[name]
    with running(options, limits="") as network:
        before = network.statuses()[0]
        flooding = network.offer(flood) if flood else None
        totals = result(network.offer(BYSTANDERS))
        print(f"{name}: {cost(before, network.statuses()[0], totals['seconds'])}")
        print(f"  others: {describe(totals, BYSTANDERS)}")
        if flood and flooding:
            print(f"  flood:  {describe(result(flooding), flood)}")


def main() -> None:
    cases = [*THROUGHPUT, *FLOODS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=os.path.realpath, help="a release build")
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--intakes", type=int, default=7)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--dir", type=Path, default="/var/tmp", help="for the logs: a real disk, not tmpfs")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    print(f"{options.intakes} intakes, {len(CORES)} cores, load average {os.getloadavg()[0]:.1f}")
    for case in options.cases:
        (fairness if case in FLOODS else throughput)(options, case)


if __name__ == "__main__":
    main()
