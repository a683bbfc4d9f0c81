"""An autoscaler joins, kills and retires 500 servers under load, while the keys and an origin change.

A real Prometheus has the alert rules.
"""

import itertools
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
import unittest
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from monitoring import DEPLOY, query

SERVERS = 500
STAYING = 10
LIVE_AT_ONCE = 40
STARTING_AT_ONCE = 5
# In a city. It is under a quarter of those that the kills leave there.
MOST_UNCONFIRMED = 4
CITIES = ["paris", "lima"]
INTAKES = {"london": "127.70.0.1", "tokyo": "127.70.0.2", "chicago": "127.70.0.3"}
AT_ANY_INTAKE = [f"--intake=http://{ip}:7402" for ip in INTAKES.values()]
PROMETHEUS = "127.70.0.4:9090"
PAGES = 40
PATIENCE_S = 90


def send(
    address: str, method: str, path: str, headers: dict[str, str], body: Any = None
) -> tuple[int, str, str]:
    """The status, which is 0 if nothing answers, the body and any `Cache-Status`."""
    connection = HTTPConnection(address, timeout=PATIENCE_S)
    try:
        connection.request(method, path, body and json.dumps(body), headers)
        reply = connection.getresponse()
        return reply.status, reply.read().decode(), reply.getheader("cache-status", "")
    except (OSError, HTTPException):
        return 0, "", ""
    finally:
        connection.close()


def call(ip: str, token: str, method: str, path: str, body: Any = None) -> tuple[int, Any]:
    status, text, _ = send(f"{ip}:7402", method, f"/v1/{path}", {"Authorization": f"Bearer {token}"}, body)
    return status, json.loads(text or "null")


def eventually(what: str, holds: Callable[..., object], *arguments: object) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds(*arguments):
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.1)


class Origin(ThreadingHTTPServer):
    """Each page's text is its version."""

    request_queue_size = 1000

    def __init__(self, versions: Counter[str]) -> None:
        self.versions, origin = versions, self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = str(origin.versions[self.path]).encode()
                head = (
                    f"HTTP/1.0 200 OK\r\nCache-Control: max-age=3600\r\nContent-Length: {len(body)}\r\n\r\n"
                )
                with suppress(ConnectionError):
                    self.wfile.write(head.encode() + body)

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """Servers die in the middle of their requests."""


@dataclass
class Server:
    name: str
    ip: str
    folder: Path
    process: subprocess.Popen[bytes]


class Surge:
    """Keeps the servers that await their first lease to a quarter of their city, since they rightly count as barred."""

    def __init__(self, token: str) -> None:
        self.token = token
        self.cities: dict[str, str] = {}
        self.unconfirmed: set[str] = set()
        self.lock = threading.Lock()

    def refresh(self) -> None:
        """An intake that is restarting will hear only later news."""
        replies = [call(ip, self.token, "GET", "servers?state=serving") for ip in INTAKES.values()]
        lists = [{it["name"] for it in page["servers"]} for status, page in replies if status == 200]
        if len(lists) > len(INTAKES) // 2:
            self.unconfirmed -= set.intersection(*lists)

    def has_room(self, city: str) -> bool:
        names = {name for name, home in self.cities.items() if home == city}
        waiting = len(names & self.unconfirmed)
        return waiting < min((len(names) - waiting) // 3, MOST_UNCONFIRMED) or not waiting

    def admits(self, name: str, city: str) -> bool:
        with self.lock:
            if not self.has_room(city):
                self.refresh()
            if has_room := self.has_room(city):
                self.cities[name] = city
                self.unconfirmed.add(name)
            return has_room

    def is_confirmed(self, name: str) -> bool:
        with self.lock:
            if name in self.unconfirmed:
                self.refresh()
            return name not in self.unconfirmed

    def forget(self, name: str) -> None:
        with self.lock:
            del self.cities[name]


class Load:
    """Readers at every live server, and a publisher who waits for each receipt."""

    def __init__(self, token: str, live: list[Server], versions: Counter[str]) -> None:
        self.token, self.live, self.versions = token, live, versions
        self.done: Counter[str] = Counter()
        self.counts: Counter[str] = Counter()
        self.old_copies: list[str] = []
        self.is_over = False
        self.pool = ThreadPoolExecutor(PAGES + 2)
        self.workers = [self.pool.submit(self.purge, f"/{page}") for page in range(PAGES)]
        self.workers += [self.pool.submit(self.read) for _ in range(2)]

    def purge(self, path: str) -> None:
        while not self.is_over:
            time.sleep(random.random())
            self.versions[path] += 1
            urls = {"urls": [f"http://shop.example{path}"]}
            status, receipt = call(
                random.choice([*INTAKES.values()]), self.token, "POST", "purges?wait=applied", urls
            )
            if status == 200 and receipt["done"]:
                self.done[path] = self.versions[path]
                self.counts["receipts"] += 1

    def read(self) -> None:
        while not self.is_over:
            time.sleep(0.005)
            server, path = random.choice(self.live[:]), f"/{random.randrange(PAGES)}"
            # On a busy machine nearly every copy would be purged before chance brought a reader back to it.
            for _ in range(2):
                self.check(server, path)

    def check(self, server: Server, path: str) -> None:
        least = self.done[path]
        status, text, cache = send(f"{server.ip}:8080", "GET", path, {"Host": "shop.example"})
        if status == 200:
            self.counts["hits" if "hit" in cache else "misses"] += 1
            if int(text) < least:
                self.old_copies.append(f"{server.name} gave {path} at {text} after {least} was done")

    def stop(self) -> None:
        self.is_over = True
        for worker in self.workers:
            worker.result()


class Autoscaling(unittest.TestCase):
    def setUp(self) -> None:
        self.site = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.intakes: dict[str, subprocess.Popen[bytes]] = {}
        self.live: list[Server] = []
        self.dead: list[str] = []
        self.lock = threading.Lock()
        self.numbers = itertools.count()

    def attempt(self, *words: str, token: str = "") -> subprocess.CompletedProcess[str]:
        """With no token it is the operator, beside the intakes."""
        command = [os.environ["LARKSPUR"], *words, *(AT_ANY_INTAKE if token else [])]
        environment = os.environ | ({"LARKSPUR_TOKEN": token} if token else {})
        return subprocess.run(
            command, cwd=self.site, env=environment, capture_output=True, text=True, check=False
        )

    def larkspur(self, *words: str, token: str = "") -> str:
        said = self.attempt(*words, token=token)
        self.assertEqual(said.returncode, 0, said)
        return said.stdout.strip()

    def spawn(self, *command: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, cwd=self.site, env=os.environ | {"LARKSPUR_LOG": "error"})
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def start_intake(self, city: str) -> None:
        shutil.copy(self.site / "secrets.toml", self.site / f"{city}.secrets")
        self.intakes[city] = self.spawn(os.environ["LARKSPUR"], "intake", f"--config=intake-{city}.toml")

    def start_network(self, origin: Origin) -> str:
        """Returns the publisher's token."""
        self.larkspur("init", "--dir=.", *(f"--intake={city}={ip}" for city, ip in INTAKES.items()))
        self.larkspur("publisher", "add", "shop", "--host=shop.example", f"--origin={origin.url}")
        token = self.larkspur("token", "add", "shop")
        for city in INTAKES:
            config = self.site / f"intake-{city}.toml"
            config.write_text(config.read_text().replace("secrets.toml", f"{city}.secrets"))
            self.start_intake(city)
        eventually("it is approved", lambda: self.attempt("publisher", "approve", "--new").returncode == 0)
        return token

    def start_prometheus(self) -> None:
        """It finds servers as it would in a cloud, and here only those that stay."""
        targets = [f"{ip}:7401" for ip in INTAKES.values()] + [f"{it.ip}:7411" for it in self.live]
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(DEPLOY.resolve() / "alerts.yml")],
            "scrape_configs": [{"job_name": "larkspur", "static_configs": [{"targets": targets}]}],
        }
        (self.site / "prometheus.yml").write_text(json.dumps(config))
        options = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", "--log.level=error"]
        self.spawn("prometheus", f"--web.listen-address={PROMETHEUS}", *options)

    def join(self, join_tokens: list[str]) -> None:
        number = next(self.numbers)
        city, ip = CITIES[number % len(CITIES)], f"127.71.{number // 250}.{number % 250 + 1}"
        folder = self.site / "servers" / str(number)
        folder.mkdir(parents=True)
        intakes = ", ".join(f"{{city = '{name}', address = '{at}:7400'}}" for name, at in INTAKES.items())
        (folder / "edge.toml").write_text(
            f"address = '{ip}:7410'\ncity = '{city}'\nadmin = '{ip}:7411'\nsecrets = 'edge.secrets.toml'\n"
            f"threads = 1\nintakes = [{intakes}]\n[edge]\nlisten = '{ip}:8080'\ndata = 'data'\n"
        )
        said = self.larkspur(
            "node", "join", f"--city={city}", f"--dir={folder}", token=join_tokens[number % len(join_tokens)]
        )
        name = said.split()[2].removesuffix(".")
        eventually(f"{city} has room for {name}", self.surge.admits, name, city)
        process = self.spawn(os.environ["LARKSPUR"], "edge", f"--config={folder}/edge.toml")
        eventually(
            f"{ip} serves", lambda: send(f"{ip}:8080", "GET", "/0", {"Host": "shop.example"})[0] == 200
        )
        self.live.append(Server(name, ip, folder, process))

    def kill_until(self, left: int) -> None:
        """The oldest lose their power, but for those that stay."""
        with self.lock:
            while len(self.live) > left:
                eventually("the next to die is confirmed", self.surge.is_confirmed, self.live[STAYING].name)
                server = self.live.pop(STAYING)
                self.surge.forget(server.name)
                server.process.kill()
                server.process.wait()
                shutil.rmtree(server.folder)
                self.dead.append(server.name)

    def await_confirmations(self) -> None:
        for server in self.live:
            eventually(f"{server.name} is confirmed", self.surge.is_confirmed, server.name)

    def churn(self, count: int, join_tokens: list[str], meanwhile: Callable[[], None]) -> None:
        def replace(_: int) -> None:
            self.join(join_tokens)
            self.kill_until(LIVE_AT_ONCE)

        with ThreadPoolExecutor(STARTING_AT_ONCE) as pool:
            replacements = pool.map(replace, range(count))
            meanwhile()
            list(replacements)
        self.await_confirmations()
        self.kill_until(STAYING)

    def take_step_of_keys(self) -> None:
        advice = self.larkspur("rekey", "--rolling", "secrets.toml", "next.toml")
        (self.site / "next.toml").replace(self.site / "secrets.toml")
        for city, ip in INTAKES.items():
            self.intakes[city].terminate()
            self.intakes[city].wait()
            self.start_intake(city)
            eventually(f"{city} is back", lambda ip: self.attempt("status", f"{ip}:7401").returncode == 0, ip)
        for revocation in re.findall("`larkspur (node revoke [^`]*)`", advice):
            self.larkspur(*revocation.split())

    def listed(self, ip: str, token: str, state: str = "") -> set[str]:
        servers = call(ip, token, "GET", "servers")[1].get("servers", [])
        return {it["name"] for it in servers if state in ("", it["state"])}

    def test_500_servers_come_and_go_with_no_administrator_and_no_page(self) -> None:
        versions: Counter[str] = Counter()
        former_origin, origin = (self.enterContext(Origin(versions)) for _ in range(2))
        publisher = self.start_network(former_origin)
        autoscaler, manager = (
            self.larkspur("operator", "add", f"--role={it}") for it in ("autoscaler", "manager")
        )
        add_join_token = ("operator", "add", "--role=join", "--file=none")
        join_tokens = [self.larkspur(*add_join_token, token=autoscaler) for _ in range(2)]
        self.surge = Surge(autoscaler)
        for _ in range(STAYING):
            self.join(join_tokens)
        self.await_confirmations()
        self.start_prometheus()
        load = Load(publisher, self.live, versions)
        self.addCleanup(load.stop)

        # Some of these die before they have the next key, which holds up the second step until they are retired.
        self.churn(LIVE_AT_ONCE, join_tokens, self.take_step_of_keys)
        self.larkspur("node", "retire", *self.dead, token=autoscaler)
        self.dead.clear()
        for ip in INTAKES.values():
            eventually(
                "all have the next key",
                lambda ip: call(ip, manager, "GET", "servers?key_behind=true")[1]["total"] == 0,
                ip,
            )
        for _ in range(2):
            self.churn(SERVERS // 2, join_tokens, self.take_step_of_keys)
        summary = f"autoscaled and down: {SERVERS} more"
        for ip in INTAKES.values():
            eventually("all are down", lambda ip: summary in self.larkspur("status", f"{ip}:7401"), ip)
            self.assertEqual(self.listed(ip, autoscaler, "down"), set(self.dead))
            self.assertLess(len(self.larkspur("status", f"{ip}:7401")), 1500)
            self.assertLess(len(self.larkspur("status", "--json", f"{ip}:7401")), 15_000)

        reroute = ("publisher", "set", "shop", f"--origin={origin.url}", "--file=none", "--timeout-s=12")
        self.assertIn("may go on asking the old origin", self.attempt(*reroute, token=manager).stderr)
        former_origin.versions = versions.copy()
        with ThreadPoolExecutor() as pool:
            by_command = pool.submit(self.larkspur, "node", "retire", *self.dead[::2], token=autoscaler)
            status, reply = call(
                INTAKES["tokyo"], autoscaler, "DELETE", f"servers/{','.join(self.dead[1::2])}"
            )
            self.assertEqual((status, reply), (200, {"retired": sorted(self.dead[1::2]), "already_gone": []}))
            by_command.result()
        self.larkspur(*reroute, token=manager)
        for ip in INTAKES.values():
            eventually(
                "they have left", lambda ip: self.listed(ip, autoscaler) == {it.name for it in self.live}, ip
            )

        before = load.counts.copy()
        eventually(
            "the load goes on", lambda: all(load.counts[it] > before[it] + 100 for it in ("receipts", "hits"))
        )
        load.stop()
        self.assertEqual(load.old_copies, [])
        self.assertGreater(min(before["receipts"], before["hits"]), 50, before)
        self.assertTrue(
            query(PROMETHEUS, f"max_over_time(larkspur_city_autoscaled_down_servers[1h]) >= {SERVERS // 2}")
        )
        self.assertEqual(
            query(PROMETHEUS, 'max_over_time(ALERTS{severity="page", alertstate="firing"}[1h])'), []
        )
        self.assertEqual(query(PROMETHEUS, 'max_over_time(ALERTS{alertname="LarkspurCityBarred"}[1h])'), [])
