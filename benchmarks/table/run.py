#!/usr/bin/env python3
"""Times a large table of publishers on real processes: three intakes, two edges and two agents, on loopback."""

import argparse
import json
import random
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

INTAKES = ["london", "paris", "oslo"]
# Nodes keep the changes that a snapshot replaces for a minute.
SETTLING_S = 65
SYLLABLES = [
    first + vowel + last for first in "bcdfghklmnprstvw" for vowel in "aeiou" for last in ["", *"lnrst"]
]


def publisher(number: int, draw: random.Random) -> dict[str, Any]:
    """Has two hosts, an origin of its own and a token. Its name is as hard to compress as a real one."""
    name = "".join(draw.choices(SYLLABLES, k=3)) + str(number)
    domain = f"{name}.{draw.choice(['example', 'test', 'invalid'])}"
    return {
        "id": name,
        "hosts": [domain, f"www.{domain}"],
        "origin": f"https://origin.{domain}",
        "tokens": [draw.randbytes(32).hex()],
    }


class Network:
    def __init__(self, binary: Path, folder: Path, gates: Path) -> None:
        self.binary, self.folder = binary, folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        nodes = [f"--intake={city}={prefix}.{index + 1}" for index, city in enumerate(INTAKES)]
        nodes += [f"--edge=london={prefix}.{11 + index}" for index in range(2)]
        nodes += [f"--agent=paris={prefix}.{21 + index}" for index in range(2)]
        self.command("init", "--dir=.", *nodes)
        for config in folder.glob("agent-*.toml"):
            text = config.read_text().replace("/run/larkspur/gate", str(gates / config.stem))
            config.write_text(text.replace("/var/lib/larkspur", f"data/{config.stem}"))
            (folder / "data" / config.stem).mkdir(parents=True)

    def command(self, *arguments: str) -> None:
        subprocess.run([self.binary, *arguments], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def admin(self, node: str) -> str:
        return str(tomllib.loads((self.folder / f"{node}.toml").read_text())["admin"])

    def start(self, *nodes: str, publishers: int = 0) -> None:
        for node in nodes:
            with (self.folder / f"{node}.log").open("a") as log:
                command = [str(self.binary), node.split("-")[0], "--config", f"{node}.toml"]
                self.processes[node] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)
        while not all(self.is_ready(node, publishers) for node in nodes):
            time.sleep(0.02)

    def is_ready(self, node: str, publishers: int) -> bool:
        """An agent with no cache is never ready, so any server counts once it is confirmed with the whole table."""
        if self.processes[node].poll() is not None:
            raise SystemExit((self.folder / f"{node}.log").read_text())
        try:
            with urllib.request.urlopen(f"http://{self.admin(node)}/status", timeout=5) as reply:
                status = json.load(reply)
            is_up = (
                status["edge"].get("confirmation_age_ms") is not None
                if node.startswith("agent")
                else status["ready"]
            )
            return bool(is_up and status["publishers"] >= publishers)
        except OSError:
            return False

    def stop(self, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].kill()
            self.processes.pop(node).wait()

    def print_costs(self, *nodes: str) -> None:
        for node in nodes:
            folder = Path(f"/proc/{self.processes[node].pid}")
            lines = map(str.split, (folder / "status").read_text().splitlines())
            mib = {line[0][:-1]: int(line[1]) >> 10 for line in lines if line[-1] == "kB"}
            ticks = sum(map(int, (folder / "stat").read_text().split()[13:15]))
            print(
                f"  {node}: {mib['VmRSS']} MiB ({mib['RssShmem']} shared with a cache, {mib['RssFile']} of files),",
                f"{mib['VmHWM']} at most, {ticks / 100:.1f} s of CPU",
                flush=True,
            )


def timed(what: str, action: Callable[..., None], *arguments: str) -> None:
    began = time.monotonic()
    action(*arguments)
    print(f"{what}: {time.monotonic() - began:.2f} s", flush=True)


def measure(network: Network, publishers: int, seed: int) -> None:
    network.start(*(f"intake-{city}" for city in INTAKES), "edge-london-1", "agent-paris-1")
    draw = random.Random(seed)
    with (network.folder / "large.jsonl").open("w") as file:
        for number in range(publishers):
            last = publisher(number, draw)
            print(json.dumps(last), file=file)
    remote = ["--admin", network.admin("intake-london"), "--timeout-s=300"]
    timed("push", network.command, "publisher", "push", "--force", "--file=large.jsonl", *remote)
    remote.append("--file=none.jsonl")
    network.command("publisher", "approve", "--new", *remote)
    for number in range(3):
        timed(
            "change", network.command, "publisher", "set", last["id"], f"--host=new{number}.example", *remote
        )
    # Only a later change brings the snapshot, which takes seconds to make.
    time.sleep(10)
    timed("revocation", network.command, "token", "revoke", last["tokens"][0][:12], *remote)
    time.sleep(3)
    for node in ["edge-london-2", "agent-paris-2"]:
        timed(f"{node} joins", lambda it: network.start(it, publishers=publishers), node)
        network.print_costs(node)
    network.stop("intake-oslo")
    timed("restarted intake", network.start, "intake-oslo")
    network.print_costs(*network.processes)
    print("at rest:")
    time.sleep(SETTLING_S)
    network.print_costs(*network.processes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--publishers", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as gates:
        network = Network(arguments.binary.resolve(), Path(folder), Path(gates))
        try:
            measure(network, arguments.publishers, arguments.seed)
        finally:
            network.stop(*network.processes)


if __name__ == "__main__":
    main()
