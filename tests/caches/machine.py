"""A machine with an agent and a cache, which a test can stop, start and reboot.

A boot is a time namespace and a boot id of its own, with the gate's folder emptied.
A stopped process must get its ports back, so `scripts/test` gives each test a network namespace.
"""

import contextlib
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import unittest
import uuid
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import sites
import traffic_server
from rig import (
    LARKSPUR,
    MODULES,
    PAGES,
    Origin,
    OriginServer,
    Reply,
    eventually,
    free_port,
    is_listening,
    send,
)

TOKEN = "a" * 64
HOSTS = ["a.example", "b.example", "c.example"]
# The first loads the module.
CONFIGS = {
    "nginx": ["nginx.conf"],
    "varnish": ["site.vcl"],
    "trafficserver": ["cache/plugin.config", "cache/records.config"],
}
NGINX = """
load_module {modules}/ngx_http_larkspur_module.so;
daemon off; user root; pid nginx.pid;
events {{}}
http {{
    larkspur_gate run/gate;
    access_log off;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    proxy_cache_path cache keys_zone=pages:8m;
    server {{
        listen 127.0.0.1:{port};
        location / {{
            proxy_pass http://127.0.0.1:{origin};
            proxy_cache pages;
            proxy_cache_key $host$request_uri;
            add_header Cache-Status $larkspur_cache_status always;
        }}
    }}
}}
"""
VCL = """vcl 4.1;
include "larkspur.vcl";
backend origin {{ .host = "127.0.0.1"; .port = "{origin}"; }}
sub vcl_init {{ larkspur.use_gate("{folder}/run/gate"); }}
"""


class Site(unittest.TestCase):
    """One intake, and one machine with an agent and a cache."""

    cache = ""
    retention_s = 3600

    def setUp(self) -> None:
        origin = self.enterContext(OriginServer(("127.0.0.1", 0), Origin))
        threading.Thread(target=origin.serve_forever, daemon=True).start()
        self.addCleanup(origin.shutdown)
        self.origin_port = origin.server_port
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.checkpoint = self.folder / "checkpoint"
        self.listeners = self.folder / "checkpoint.listeners"
        self.port, self.admin, self.api, intake = 8080, 7411, 7402, 7400
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addCleanup(self.kill_all)
        network = f'city = "here"\nintakes = [{{ city = "here", address = "127.0.0.1:{intake}" }}]\n'
        token = hashlib.sha256(TOKEN.encode()).hexdigest()
        publishers = [
            {"id": "p0", "hosts": HOSTS[:2], "origin": "http://127.0.0.1:1", "tokens": [token]},
            {"id": "p1", "hosts": HOSTS[2:], "origin": "http://127.0.0.1:1", "tokens": []},
        ]
        fields = {
            "folder": self.folder,
            "modules": LARKSPUR.parent,
            "port": self.port,
            "origin": origin.server_port,
        }
        for name, text in {
            "secrets.toml": f'fingerprint_key = "{os.urandom(32).hex()}"\nintake_key = "{os.urandom(32).hex()}"',
            "publishers.jsonl": "\n".join(map(json.dumps, publishers)),
            "intake.toml": f'{network}address = "127.0.0.1:{intake}"\nadmin = "127.0.0.1:7401"\n'
            f'[intake]\none_disk_trial = true\nlisten = "127.0.0.1:{self.api}"\nretention_s = {self.retention_s}',
            "agent.toml": f'{network}secrets = "agent.secrets.toml"\n'
            f'address = "127.0.0.1:7410"\nadmin = "127.0.0.1:{self.admin}"\n'
            '[agent]\ngate = "run/gate"\nindex_mib = 1\nledger_mib = 4\ncheckpoint = "checkpoint"',
            "nginx.conf": NGINX.format(**fields),
            "site.vcl": VCL.format(**fields),
        }.items():
            (self.folder / name).write_text(text)
        rule = f"map / http://127.0.0.1:{origin.server_port}/"
        syncs: dict[str, int | str] = {
            "cache.dir.sync_frequency": 1,
            "diags.debug.enabled": 1,
            "diags.debug.tags": "cache_dir_sync",
        }
        config = traffic_server.Config(rule, syncs)
        if self.cache == "trafficserver":
            config.write(self.folder / "cache", self.folder / "run" / "gate", self.port)
        subprocess.run([LARKSPUR, "node", "enrol", "agent"], cwd=self.folder, check=True, capture_output=True)
        self.start_intake()
        self.approve()
        self.uptime_s = 1_000_000
        self.boot()
        eventually("the hosts are known", self.knows_hosts)

    def knows_hosts(self) -> bool:
        return "larkspur_publishers_version 2.0" in self.metrics()

    def approve(self) -> None:
        approval = [str(LARKSPUR), "publisher", "approve", "--new", "--no-wait"]
        eventually(
            "the first file is approved",
            lambda: (
                subprocess.run(approval, cwd=self.folder, capture_output=True, check=False).returncode == 0
            ),
        )

    def start(self, name: str, *command: str | Path) -> None:
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(command, stderr=log, stdout=log, start_new_session=True)

    def stop(self, name: str, how: signal.Signals) -> None:
        process = self.processes.pop(name)
        os.killpg(process.pid, how)
        process.wait()
        if port := {"agent": self.admin, "cache": self.port, "intake": self.api}.get(name):
            eventually(f"the {name} has ended", lambda: not is_listening(port))

    def kill_all(self) -> None:
        for name in list(self.processes):
            self.stop(name, signal.SIGKILL)

    def start_intake(self) -> None:
        self.start("intake", LARKSPUR, "intake", "--config", self.folder / "intake.toml")

    def start_on_machine(self, name: str, *command: str | Path) -> None:
        uptime = f"--monotonic {self.uptime_s} --boottime {self.uptime_s}"
        mount = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        namespaces = f"unshare --map-root-user --mount --time {uptime} --fork sh -c".split()
        self.start(name, *namespaces, mount, self.folder / "boot_id", *command)

    def start_agent(self, *environment: str) -> None:
        self.start_on_machine(
            "agent", "env", *environment, LARKSPUR, "agent", "--config", self.folder / "agent.toml"
        )

    def await_agent(self) -> None:
        try:
            eventually("the agent is confirmed", lambda: self.details().get("gate_serving"))
        except AssertionError as error:
            error.add_note("\n".join(log.read_text() for log in self.folder.glob("*.log")))
            raise

    def boot(self) -> None:
        self.boot_without_cache()
        self.start_cache()

    def boot_without_cache(self) -> None:
        # Each boot's clock is far behind the last one's.
        self.uptime_s //= 2
        (self.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
        shutil.rmtree(self.folder / "run", ignore_errors=True)
        (self.folder / "run").mkdir()
        self.start_agent()
        self.await_agent()

    def start_cache(self) -> None:
        if self.cache == "nginx":
            self.start_on_machine("cache", "nginx", "-e", "stderr", "-p", self.folder, "-c", "nginx.conf")
        elif self.cache == "trafficserver":
            self.start_on_machine("cache", *traffic_server.command(self.folder / "cache"))
        else:
            options = f"-F -j none -T none -s malloc,64m -a 127.0.0.1:{self.port}".split()
            paths = ["-p", f"vmod_path={LARKSPUR.parent}", "-p", f"vcl_path={MODULES / 'varnish'}"]
            state = ["-n", f"{self.folder}/run/varnish", "-f", f"{self.folder}/site.vcl"]
            self.start_on_machine("cache", "varnishd", *options, *paths, *state)
        eventually("the cache listens", lambda: is_listening(self.port))

    def await_disk(self) -> None:
        """However it is stopped, Traffic Server forgets what it has stored since it last saved its directory."""

        def syncs() -> int:
            return (self.folder / "cache.log").read_bytes().count(b"sync done")

        if self.cache == "trafficserver":
            # One may have begun already.
            wanted = syncs() + 2
            eventually("the directory is saved", lambda: syncs() >= wanted)

    def shut_down(self, how: signal.Signals = signal.SIGTERM) -> None:
        if how == signal.SIGTERM:
            self.await_disk()
        self.stop("cache", how)
        self.stop("agent", how)

    def details(self) -> dict[str, Any]:
        with contextlib.suppress(OSError):
            return dict(json.loads(send(self.admin, "GET", "/status", {}).body)["details"])
        return {}

    def metrics(self) -> list[str]:
        return send(self.admin, "GET", "/metrics", {}).body.decode().splitlines()

    def await_checkpoint(self) -> None:
        since = time.monotonic() + 0.5

        def is_saved() -> bool:
            age_ms = self.details()["checkpoint_age_ms"]
            return age_ms is not None and time.monotonic() - age_ms / 1000 > since

        eventually("a checkpoint is saved", is_saved)

    def pages(self, name: str, count: int = 20) -> list[str]:
        """Each with a tag of its own, and read once."""
        paths = [f"/{self.id()}/{name}/{number}" for number in range(count)]
        for path in paths:
            PAGES[path].headers["Surrogate-Key"] = path
        self.read(paths)
        return paths

    def read(self, paths: list[str], host: str = HOSTS[0]) -> list[Reply]:
        with ThreadPoolExecutor(4) as pool:
            return list(pool.map(lambda path: send(self.port, "GET", path, {"Host": host}), paths))

    def purge(self, tags: Iterable[str]) -> None:
        headers, body = {"Authorization": f"Bearer {TOKEN}"}, json.dumps({"tags": list(tags)})
        eventually("the intake listens", lambda: is_listening(self.api))
        eventually("it is saved", lambda: send(self.api, "POST", "/v1/purges", headers, body).status == 200)

    def receipt(self, timeout_s: int = 2, purge: dict[str, object] | None = None) -> dict[str, Any]:
        path, headers = f"/v1/purges?wait=applied&timeout_s={timeout_s}", {"Authorization": f"Bearer {TOKEN}"}
        return dict(
            json.loads(send(self.api, "POST", path, headers, json.dumps(purge or {"all": True})).body)
        )

    def change(self, paths: list[str]) -> None:
        for path in paths:
            PAGES[path].version += 1
        self.purge(paths)

    def await_new(self, paths: list[str]) -> None:
        """The bookmark passes a purge only when a later confirmation has proven its frame."""
        since = time.monotonic()

        def is_proven() -> bool:
            asked = time.monotonic()
            status = json.loads(send(self.admin, "GET", "/status", {}).body)
            return bool(asked - status["edge"]["confirmation_age_ms"] / 1000 > since)

        eventually("the purges apply", lambda: not self.stale(paths))
        eventually("they are proven", is_proven)

    def stale(self, paths: list[str]) -> list[str]:
        replies = zip(paths, self.read(paths), strict=True)
        return [path for path, reply in replies if int(reply.body) != PAGES[path].version]

    def hits(self, paths: list[str], host: str = HOSTS[0]) -> int:
        return sum(reply.is_hit for reply in self.read(paths, host))

    def await_caches(self, count: int) -> None:
        file = self.listeners
        eventually(
            f"the agent has recorded {count} caches",
            lambda: file.exists() and len(file.read_text().splitlines()) == count,
        )

    def start_other_cache(self, sockets: int = 1) -> None:
        more = "".join(f"listen 127.0.0.1:{free_port()};" for _ in range(sockets - 1))
        self.other = sites.write_nginx(
            sites.Place(self.folder, self.folder / "run" / "gate", free_port()), more
        )
        self.start_on_machine("other", *sites.nginx_command(self.other))
        self.await_caches(1 + sockets)

    def drop_module(self) -> None:
        config = self.folder / CONFIGS[self.cache][0]
        config.write_text(
            "\n".join(line for line in config.read_text().splitlines() if "larkspur" not in line)
        )

    def assert_is_waited_for(self) -> None:
        eventually("the agent knows", lambda: f"port {self.port}" in (self.details()["cache_fault"] or ""))
        eventually("a receipt waits", lambda: self.receipt(1)["servers"].get("unguarded"))
        self.assertFalse(self.receipt()["done"])
        self.assertEqual(self.other.get("/readyz", "balancer").body, b"unguarded\n")

    def processes_of_cache(self) -> list[int]:
        """The first is the one that `start_on_machine` began, and the rest are its children."""

        def children(pid: int) -> list[int]:
            lists = Path(f"/proc/{pid}/task").glob("*/children")
            return [int(child) for file in lists for child in file.read_text().split()]

        (first,) = children(self.processes["cache"].pid)
        return [first, *children(first)]

    def drop_module_and_move(self) -> None:
        for config in (self.folder / name for name in CONFIGS[self.cache]):
            text = re.sub(rf"\b{self.port}\b", str(self.port + 1), config.read_text())
            config.write_text("\n".join(line for line in text.splitlines() if "larkspur" not in line))
        self.port += 1

    def passes_health_check(self) -> bool:
        return send(self.port, "GET", "/readyz", {"Host": "balancer"}).body.strip() == b"larkspur ready"

    def publisher(self, *arguments: str) -> None:
        command = [str(LARKSPUR), "publisher", "--file", f"{self.folder}/publishers.jsonl", "--no-wait"]
        subprocess.check_output([*command, *arguments], stderr=subprocess.STDOUT)

    def add_publisher(self, name: str, *hosts: str) -> None:
        self.publisher("add", name, "--origin", "http://127.0.0.1:1", *(f"--host={host}" for host in hosts))
