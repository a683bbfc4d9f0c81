"""A real cluster, which may be in all 90 cities of the built-in world."""

import csv
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BUILT_IN_WORLD = Path(__file__).parents[2] / "crates/cities/src/cities.csv"
SERVERS = {"tokyo": 5, "sao-paulo": 2}
ALL_SERVERS = 90 + sum(SERVERS.values()) - len(SERVERS)
FOR_GOOD = 3600


@dataclass
class Cluster:
    larkspur: str
    folder: Path

    @property
    def manifest(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())

    def node(self, name: str) -> Any:
        return next(node for node in self.manifest["nodes"] if node["name"] == name)

    def edge_with(self, cache: str) -> Any:
        return next(node for node in self.manifest["nodes"] if node.get("cache") == cache)

    def admin(self, name: str) -> str:
        return str(self.node(name)["admin"])

    def fault(self, kind: str, seconds: float, strike: str = "agent", **fields: object) -> None:
        fault = json.dumps({"fault": kind, "for_ms": seconds * 1000, **fields})
        subprocess.run([self.larkspur, "fault", "--dir", self.folder, "--strike", strike, fault], check=True)

    def await_port(self, name: str) -> None:
        deadline = time.monotonic() + 60
        while not self.status(name):
            assert time.monotonic() < deadline, f"{name} is not back"
            time.sleep(0.2)

    def run(self, *command: str) -> None:
        subprocess.run([self.larkspur, *command, "--dir", self.folder], check=True)

    @property
    def publishers(self) -> Path:
        return self.folder / "nodes/publishers.jsonl"

    def status(self, name: str) -> str:
        command = [self.larkspur, "status", self.admin(name)]
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def built_in_cities() -> list[dict[str, str]]:
    return list(csv.DictReader(BUILT_IN_WORLD.read_text().splitlines()))


def running(larkspur: str, folder: Path) -> AbstractContextManager[Cluster]:
    return in_cities(larkspur, folder, {city["city"]: 1 for city in built_in_cities()} | SERVERS)


def in_cities(
    larkspur: str, folder: Path, servers: dict[str, int], *options: str
) -> AbstractContextManager[Cluster]:
    cities = [city for city in built_in_cities() if city["city"] in servers]
    folder.mkdir(exist_ok=True)
    with (folder / "cities.csv").open("w") as file:
        writer = csv.DictWriter(file, cities[0])
        writer.writeheader()
        writer.writerows({**city, "servers": servers[city["city"]]} for city in cities)
    return started(
        larkspur, folder / "cluster", f"--world={folder}", f"--servers={sum(servers.values())}", *options
    )


@contextmanager
def started(larkspur: str, folder: Path, *options: str) -> Iterator[Cluster]:
    command = [larkspur, "up", "--dir", str(folder), *options]
    # The nodes then ignore SIGXFSZ, as Python does, so that a limit on files' size gives them errors.
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, restore_signals=False) as up:
        try:
            assert up.stdout and up.stdout.readline().startswith("ready")
            yield Cluster(larkspur, folder)
        finally:
            up.terminate()
