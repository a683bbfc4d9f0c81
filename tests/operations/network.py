"""A network of separate processes, set up as the operators' manual says. It needs namespaces of its own."""

import asyncio
import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import distance
import origin
import pages
import wire

ROOT = Path(__file__).resolve().parents[2]
INTAKE_CITIES = ["london", "chicago", "tokyo", "frankfurt", "sydney"]
CITIES = [*INTAKE_CITIES, "paris", "lima"]
CACHES = ["varnish", "nginx", "trafficserver"]
OPERATORS = {"admin": "administrator", "viewer": "read_only"}
Part = str


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def hashed(owner: str) -> str:
    return hashlib.sha256(pages.token(owner).encode()).hexdigest()


def publisher_row(name: str, tokens_owner: str) -> dict[str, Any]:
    row = {"id": name, "hosts": pages.HOSTS[name], "origin": f"http://{origin.ADDRESS}:{origin.PORT}"}
    return row | {"tokens": [hashed(tokens_owner)], "staleness_bound_s": pages.bound_s(name)}


@dataclass(eq=False)
class Node:
    """One machine. Its `kind` is `intake`, `memory` or `disk` for a built-in edge, or a cache with an agent."""

    kind: str
    city: str
    number: int
    home: Path
    logs: Path
    # The folder of its binary, its modules and `larkspur.vcl`.
    release: Path
    # The city and address of each intake that the network began with.
    founders: list[tuple[str, str]]
    observe: bool | list[str] = False
    index: int | None = None
    processes: dict[Part, asyncio.subprocess.Process] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.role = "agent" if self.kind in CACHES else "intake" if self.kind == "intake" else "edge"
        self.parts = ["node", "cache"] if self.role == "agent" else ["node"]
        self.name = self.enrolled_as = f"{self.city}-{self.kind}{self.number}"
        self.ip = f"127.9.{CITIES.index(self.city) + 1}.{self.number}"
        self.udp, port = (7400, 7402) if self.role == "intake" else (7410, 8080)
        self.http, self.admin = (self.ip, port), (self.ip, self.udp + 1)
        self.folder = self.home / self.name
        self.data, self.run = self.folder / "data", self.folder / "run"
        self.data.mkdir(parents=True)
        self.reboot()

    def reboot(self) -> None:
        """Gives a stopped machine a new boot ID, clocks that begin again, and nothing in memory."""
        shutil.rmtree(self.run, ignore_errors=True)
        (self.run / "shm").mkdir(parents=True)
        (self.run / "boot_id").write_text(f"{uuid.uuid4()}\n")
        self.clock_offset = 20 - int(min(time.monotonic(), time.clock_gettime(time.CLOCK_MONOTONIC_RAW)))

    def wipe(self) -> None:
        shutil.rmtree(self.data)
        self.data.mkdir()

    def configure(self) -> None:
        lines = [f'address = "{self.ip}:{self.udp}"', f'city = "{self.city}"', "threads = 2"]
        lines += [f'admin = "{self.ip}:{self.udp + 1}"', f'spool = "{self.run}"']
        lines += [f"index = {self.index}"] * (self.index is not None)
        for city, ip in self.founders:
            lines += ["[[intakes]]", f'city = "{city}"', f'address = "{ip}:7400"']
        lines += [f"[{self.role}]"]
        if self.role == "agent":
            lines += [f'gate = "{self.run}/gate"', f'checkpoint = "{self.data}/checkpoint"']
            lines += [f"observe = {json.dumps(self.observe)}"] * bool(self.observe)
        else:
            lines += [f'listen = "{self.ip}:{self.http[1]}"', f'data = "{self.data}"']
        lines += {"disk": ["disk_mib = 256", "memory_mib = 256"], "memory": ["memory_mib = 256"]}.get(
            self.kind, []
        )
        (self.folder / "next.toml").write_text("\n".join([*lines, ""]))
        (self.folder / "next.toml").rename(self.folder / "config.toml")

    def varnish(self) -> str:
        (self.folder / "site.vcl").write_text(f"""vcl 4.1;
            include "{self.release}/larkspur.vcl";
            backend origin {{ .host = "{origin.ADDRESS}:{origin.PORT}"; }}
            sub vcl_init {{ larkspur.use_gate("{self.run}/gate"); }}""")
        return (
            f"varnishd -F -j none -T none -a {self.ip}:8080 -n {self.run}/varnish -f {self.folder}/site.vcl "
            f"-s malloc,64m -p vmod_path={self.release} -p thread_pool_min=20 -p vsl_space=4m"
        )

    def nginx(self) -> str:
        (self.folder / "nginx.conf").write_text(f"""load_module {self.release}/ngx_http_larkspur_module.so;
            daemon off; user root; worker_processes 2; pid {self.run}/nginx.pid;
            events {{ worker_connections 4096; }}
            http {{
                larkspur_gate {self.run}/gate;
                access_log off;
                client_body_temp_path tmp; proxy_temp_path tmp;
                fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
                proxy_cache_path {self.data}/cache keys_zone=pages:16m inactive=1d use_temp_path=off;
                server {{
                    listen {self.ip}:8080;
                    proxy_set_header Host $host;
                    proxy_cache pages; proxy_cache_key $host$request_uri;
                    proxy_cache_lock on; proxy_cache_revalidate on;
                    add_header Cache-Status $larkspur_cache_status always;
                    location / {{ proxy_pass http://{origin.ADDRESS}:{origin.PORT}; }}
                }}
            }}""")
        return f"nginx -e stderr -p {self.folder} -c {self.folder}/nginx.conf"

    def trafficserver(self) -> str:
        root = self.data / "trafficserver"
        shutil.copytree(ROOT / "lab/harness/src/trafficserver", root, dirs_exist_ok=True)
        with (root / "records.config").open("a") as file:
            print(f"CONFIG proxy.config.http.server_ports STRING 8080:ip-in={self.ip}", file=file)
        (root / "remap.config").write_text(f"map / http://{origin.ADDRESS}:{origin.PORT}/\n")
        (root / "plugin.config").write_text(f"{self.release}/larkspur.so --gate {self.run}/gate\n")
        return f"env TS_RUNROOT={root} traffic_server"

    async def start(self) -> None:
        for part in self.parts:
            if part in self.processes:
                continue
            command = f"{self.release}/larkspur {self.role} --config {self.folder}/config.toml"
            if part == "cache":
                async with asyncio.timeout(60):
                    while not (self.run / "gate").exists():
                        await asyncio.sleep(0.05)
                command = getattr(self, self.kind)()
            script = f"mount --bind {self.run}/boot_id /proc/sys/kernel/random/boot_id; "
            script += f"mount --bind {self.run}/shm /dev/shm; exec {command}"
            clocks = [f"--monotonic={self.clock_offset}", f"--boottime={self.clock_offset}"]
            with (self.logs / f"{self.name}.log").open("a") as log:
                self.processes[part] = await asyncio.create_subprocess_exec(
                    *["unshare", "--mount", "--time", *clocks, "sh", "-ec", script],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def send(self, number: signal.Signals, parts: list[Part]) -> None:
        for part in parts:
            with contextlib.suppress(ProcessLookupError):
                (os.kill if number == signal.SIGTERM else os.killpg)(self.processes[part].pid, number)

    async def end(self, number: signal.Signals, parts: list[Part]) -> None:
        for part in reversed(parts):
            if (code := self.processes[part].returncode) is not None:
                raise RuntimeError(f"the {part} of {self.name} had exited by itself, with {code}")
            self.send(number, [part])
            await asyncio.wait_for(self.processes[part].wait(), 60)
            self.send(signal.SIGKILL, [part])
            del self.processes[part]

    async def is_ready(self) -> bool:
        address = self.admin if self.role == "intake" else self.http
        return (await wire.ask(address, "GET", "/readyz", {}, timeout_s=2)).status == 200

    async def api(self, owner: str, method: str, path: str, body: Any = None, **headers: str) -> wire.Reply:
        """`owner` is a token, or whose it is."""
        token = owner if owner.startswith("lk") else pages.token(owner)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        text = b"" if body is None else json.dumps(body).encode()
        return await wire.ask(self.http, method, path, {"Authorization": f"Bearer {token}", **headers}, text)


class Network:
    def __init__(self, release: Path, home: Path, logs: Path) -> None:
        self.release, self.home, self.logs, self.site = release, home, logs, home / "site"
        self.numbers: Counter[str] = Counter()
        self.founders: list[tuple[str, str]] = []
        self.intakes = [self.make("intake", city) for city in INTAKE_CITIES]
        self.founders += [(intake.city, intake.ip) for intake in self.intakes]
        self.servers: list[Node] = []
        self.rules: dict[object, str] = {}

    @property
    def nodes(self) -> list[Node]:
        return self.intakes + self.servers

    def make(self, kind: str, city: str, observe: bool = False) -> Node:
        self.numbers[city] += 1
        return Node(
            kind, city, self.numbers[city], self.home, self.logs, self.release, self.founders, observe
        )

    def install(self, node: Node) -> None:
        node.configure()
        if node.role == "intake":
            shell(f"cp {self.site}/secrets.toml {self.site}/publishers.jsonl {node.folder}")
        else:
            self.enrol(node)

    def enrol(self, server: Node) -> None:
        options = f"--secrets {self.site}/secrets.toml --out {server.folder}/new.toml"
        shell(f"{self.release}/larkspur node enrol {server.enrolled_as} {options}")
        (server.folder / "new.toml").rename(server.folder / "secrets.toml")

    def write_publishers(self) -> None:
        rows = [publisher_row(name, "former" if name == pages.REUSED else name) for name in pages.HOSTS]
        rows += [{"operator_token": hashed(owner), "role": role} for owner, role in OPERATORS.items()]
        (self.site / "publishers.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))

    async def start(self, needs_approval: bool) -> None:
        shell(distance.ROUTES)
        self.links = await asyncio.create_subprocess_exec(
            sys.executable, distance.__file__, start_new_session=True
        )
        places = " ".join(f"--intake {intake.city}={intake.ip}" for intake in self.intakes)
        shell(f"{self.release}/larkspur init --dir {self.site} {places}")
        self.write_publishers()
        for node in self.nodes:
            self.install(node)
        await asyncio.gather(*(node.start() for node in self.nodes))
        async with asyncio.timeout(120):
            while needs_approval and (await self.command("publisher approve --new", self.intakes[0]))[0]:
                await asyncio.sleep(0.5)
            while await self.unready():
                await asyncio.sleep(0.5)

    async def reuse_an_id(self) -> None:
        path = f"/v1/publishers/{pages.REUSED}"
        for method, body in ("DELETE", None), ("PUT", publisher_row(pages.REUSED, pages.REUSED)):
            if (reply := await self.intakes[0].api("admin", method, path, body)).status != 200:
                raise RuntimeError(f"{method} {path} got {reply}")

    async def unready(self) -> list[str]:
        ready = await asyncio.gather(*(node.is_ready() for node in self.nodes))
        return [node.name for node, is_ready in zip(self.nodes, ready, strict=True) if not is_ready]

    def remote(self, owner: str) -> dict[str, str]:
        intakes = ",".join(f"http://{intake.ip}:7402" for intake in self.intakes)
        return {"LARKSPUR_INTAKES": intakes, "LARKSPUR_TOKEN": pages.token(owner)}

    async def command(self, words: str, on: Node | None = None) -> tuple[int, str]:
        """Runs as root on that machine, or else in the site folder with an administrator's token."""
        process = await asyncio.create_subprocess_exec(
            self.release / "larkspur",
            *words.split(),
            cwd=on.folder if on else self.site,
            env=os.environ | ({} if on else self.remote("admin")),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        output = (await process.communicate())[0].decode()
        with (self.logs / "commands.log").open("a") as log:
            print(f"$ larkspur {words}\n{output}exit {process.returncode}", file=log)
        return await process.wait(), output

    def drop(self, key: object, pairs: list[tuple[list[Node], list[Node]]], percent: int = 100) -> None:
        """Drops that share of the datagrams from each pair's first nodes to its second, in place of `key`'s rule."""

        def addresses(nodes: list[Node]) -> str:
            return "{" + ",".join(node.ip for node in nodes) + "}"

        chance = f"numgen random mod 100 < {percent}" * (percent < 100)
        self.rules[key] = "".join(
            f"ip saddr {addresses(senders)} ip daddr {addresses(receivers)} meta l4proto udp {chance} drop\n"
            for senders, receivers in pairs
        )
        chain = "type filter hook input priority 0;\n" + "".join(self.rules.values())
        text = f"flush ruleset\ntable ip faults {{\nchain input {{\n{chain}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def confine(self, cores: set[int]) -> None:
        sessions = {process.pid for node in self.nodes for process in node.processes.values()}
        for thread in Path("/proc").glob("[0-9]*/task/*"):
            with contextlib.suppress(ProcessLookupError):
                if os.getsid(int(thread.name)) in sessions:
                    os.sched_setaffinity(int(thread.name), cores)
