"""A real cluster in all 90 cities of the built-in world."""

import csv
import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

BUILT_IN_WORLD = Path(__file__).parents[2] / "crates/cities/src/cities.csv"
SERVERS = {"tokyo": 5, "sao-paulo": 2}
ALL_SERVERS = 90 + sum(SERVERS.values()) - len(SERVERS)


@dataclass
class Cluster:
    larkspur: str
    folder: Path

    def admin(self, name: str) -> str:
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        return next(str(node["admin"]) for node in nodes if node["name"] == name)

    def fault(self, kind: str, seconds: float, **fields: object) -> None:
        fault = {"fault": kind, "for_ms": seconds * 1000, **fields}
        subprocess.run([self.larkspur, "fault", "--dir", self.folder, json.dumps(fault)], check=True)

    @property
    def publishers(self) -> Path:
        return self.folder / "nodes/publishers.jsonl"

    def forget(self, city: str) -> subprocess.CompletedProcess[str]:
        command = [self.larkspur, "forget", city, "--file", str(self.publishers)]
        return subprocess.run(command, capture_output=True, text=True, check=False)


@contextmanager
def running(larkspur: str, folder: Path) -> Iterator[Cluster]:
    cities = list(csv.DictReader(BUILT_IN_WORLD.read_text().splitlines()))
    with (folder / "cities.csv").open("w") as file:
        writer = csv.DictWriter(file, cities[0])
        writer.writeheader()
        writer.writerows({**city, "servers": SERVERS.get(city["city"], 1)} for city in cities)
    cluster = Cluster(larkspur, folder / "cluster")
    command = [
        larkspur,
        "up",
        "--dir",
        str(cluster.folder),
        "--world",
        str(folder),
        f"--servers={ALL_SERVERS}",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout and up.stdout.readline().startswith("ready")
            yield cluster
        finally:
            up.terminate()
