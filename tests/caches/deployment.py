"""A network that `larkspur init` has laid out, on which a test acts as its operator. It needs a network namespace."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path

from rig import LARKSPUR, PATIENCE_S, Origin, OriginServer, Reply, eventually, send

HOST = "news.example"
API, READERS = 7402, 8080


class Deployment(unittest.TestCase):
    """Each node is known by its city. The first intake, London, takes the commands and the requests."""

    def lay_out(self, intakes: str = "london", edges: str = "oslo") -> None:
        origin = self.enterContext(OriginServer(("127.0.0.1", 0), Origin))
        threading.Thread(target=origin.serve_forever, daemon=True).start()
        self.addCleanup(origin.shutdown)
        self.origin = f"http://127.0.0.1:{origin.server_port}"
        self.site = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addCleanup(lambda: self.stop(*self.processes, how=signal.SIGKILL))
        self.intakes, self.edges = intakes.split(), edges.split()
        self.ips = {city: f"127.0.1.{it}" for it, city in enumerate(self.intakes + self.edges, 1)}
        places = [f"--{self.role(city)}={city}={ip}" for city, ip in self.ips.items()]
        self.must("init", "--dir", ".", *places, *["--one-disk-trial"] * (len(self.intakes) == 1))
        self.tokens = {}
        for name in "news", "shop":
            self.must(
                "publisher", "add", name, "--file-only", f"--host={name}.example", "--origin", self.origin
            )
            self.tokens[name] = self.must("token", "add", name, "--file-only")

    def launch(self) -> None:
        self.start(*self.intakes, *self.edges)
        self.insist("publisher", "approve", "--new", "--no-wait")
        self.await_ready(*self.intakes, *self.edges)

    def role(self, city: str) -> str:
        return "intake" if city in self.intakes else "edge"

    def config(self, city: str) -> Path:
        return self.site / (f"intake-{city}.toml" if city in self.intakes else f"edge-{city}-1.toml")

    def data(self, city: str) -> Path:
        return self.site / "data" / self.config(city).stem

    def configure(self, city: str, **settings: object) -> None:
        """They go into the config's last section, which is the role's."""
        text = re.sub(rf"(?m)^({'|'.join(settings)}) = .*\n", "", self.config(city).read_text())
        self.config(city).write_text(text + "".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))

    def start(self, *cities: str, **environment: str) -> None:
        for city in cities:
            command = [str(LARKSPUR), self.role(city), "--config", str(self.config(city))]
            with (self.site / f"{city}.log").open("a") as log:
                self.processes[city] = subprocess.Popen(command, stderr=log, env=os.environ | environment)

    def stop(self, *cities: str, how: signal.Signals = signal.SIGTERM) -> None:
        for process in map(self.processes.pop, cities):
            process.send_signal(how)
            process.wait(PATIENCE_S)

    def restart(self, *cities: str) -> None:
        for city in cities:
            self.stop(city)
            self.start(city)
            self.await_ready(city)

    def is_ready(self, city: str) -> bool:
        with contextlib.suppress(OSError):
            port = 7401 if city in self.intakes else 7411
            return send(port, "GET", "/readyz", {}, to=self.ips[city]).status == 200
        return False

    def await_ready(self, *cities: str) -> None:
        for city in cities:
            eventually(f"{city} is ready", self.is_ready, city)

    def command(self, *words: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([LARKSPUR, *words], cwd=self.site, capture_output=True, text=True, check=False)

    def must(self, *words: str) -> str:
        result = self.command(*words)
        self.assertEqual(result.returncode, 0, result)
        return result.stdout.strip()

    def insist(self, *words: str) -> None:
        """For a command that is refused until the intakes are ready for it."""
        eventually(f"{words} succeeds", lambda: self.command(*words).returncode == 0)

    def status(self) -> str:
        return " ".join(self.command("status", f"{self.ips['london']}:7401").stdout.split())

    def api(self, method: str, path: str, body: object = None, token: str = "") -> Reply:
        bearer = {"Authorization": f"Bearer {token or self.tokens['news']}"}
        return send(API, method, path, bearer, json.dumps(body) if body else None, to=self.ips["london"])

    def purge(self, publisher: str = "news", query: str = "?wait=applied", **keys: object) -> str:
        replies = []

        def is_saved() -> bool:
            replies.append(self.api("POST", f"/v1/purges{query}", keys, self.tokens[publisher]))
            return replies[-1].status == 200

        eventually("it is saved", is_saved)
        return str(json.loads(replies[-1].body)["id"])

    def read(self, city: str, path: str) -> Reply:
        return send(READERS, "GET", path, {"Host": HOST}, to=self.ips[city])

    def backups(self) -> dict[int, Path]:
        files = self.data("london").glob("backups/publishers.jsonl.*")
        return {int(re.findall(r"jsonl\.(\d+)", file.name)[0]): file for file in files}

    def pull(self) -> bytes:
        self.insist("publisher", "pull")
        return (self.site / "publishers.jsonl").read_bytes()

    def newest_backup(self) -> bytes:
        """London's own, once that has the table as it is now."""
        version = int(re.findall(rb'"revision": ?"(\d+)', self.pull())[0])
        # A start ends the pause after a backup, which on a busy machine can last minutes.
        self.restart("london")
        eventually("it is backed up", lambda: version in self.backups())
        return self.backups()[version].read_bytes()

    def restore(self, backup: bytes) -> None:
        """As the manual says, up to the approval."""
        self.stop(*self.intakes, how=signal.SIGKILL)
        for city in self.intakes:
            shutil.rmtree(self.data(city))
        (self.site / "publishers.jsonl").write_bytes(backup)
        self.start(*self.intakes)
        eventually("it is restored", lambda: "RESTORED" in self.status())
        count = len(self.edges)
        eventually("the servers are heard", lambda: f"{count} of {count} servers" in self.status())
        self.insist("publisher", "approve", "--no-wait")
        self.await_ready(*self.intakes)
