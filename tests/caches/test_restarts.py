"""Copies outlive the agent, and on a disk the machine. With state that is old, torn or missing, none is stale.

A boot is a time namespace and a boot id of its own, with the gate's folder emptied.
A stopped process must get its ports back, so `run` gives these tests a network namespace.
"""

import contextlib
import hashlib
import json
import os
import re
import shutil
import signal
import socket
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
        self.uptime_s = 1_000_000
        self.boot()
        eventually("the hosts are known", lambda: "larkspur_publishers_version 1.0" in self.metrics())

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

    def receipt(self, timeout_s: int = 2) -> dict[str, Any]:
        path, headers = f"/v1/purges?wait=applied&timeout_s={timeout_s}", {"Authorization": f"Bearer {TOKEN}"}
        return dict(json.loads(send(self.api, "POST", path, headers, '{"all": true}').body))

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


class AgentRestarts(Site):
    def test_an_agent_that_stops_or_is_killed_keeps_every_unpurged_copy(self) -> None:
        kept = self.pages("kept", 1000)
        for how in signal.SIGTERM, signal.SIGKILL:
            before, during, after = (self.pages(f"{how}-{when}") for when in ("before", "during", "after"))
            self.change(before)
            self.await_new(before)
            self.stop("agent", how)
            self.change(during)
            self.start_agent()
            self.await_agent()
            self.assertEqual(self.stale(during), [])
            self.assertEqual(self.hits(kept + before + after), len(kept + before + after))
            self.change(after)
            self.await_new(after)

    def test_an_agent_that_is_killed_amid_a_flood_of_purges_misses_none(self) -> None:
        kept, changed = self.pages("kept"), self.pages("changed", 300)
        with ThreadPoolExecutor() as pool:

            def flood() -> None:
                for path in changed:
                    PAGES[path].version += 1
                    self.purge([*(f"{path}-{number}" for number in range(400)), path])

            flooding = pool.submit(flood)
            while not flooding.done():
                self.stop("agent", signal.SIGKILL)
                self.start_agent()
                self.await_agent()
            flooding.result()
        self.stop("agent", signal.SIGKILL)
        self.start_agent()
        self.await_agent()
        self.assertEqual((self.stale(changed), self.hits(kept)), ([], len(kept)))

    def test_a_publisher_that_came_and_went_while_the_agent_was_away_leaves_no_copy(self) -> None:
        hosts = ["brief.example", "x.wild.example", "nobody.example", HOSTS[0]]
        before, during = self.pages("before", 3), self.pages("during", 3)
        for host in hosts:
            self.read(before, host)
        self.stop("agent", signal.SIGTERM)
        self.add_publisher("brief", hosts[0], "*.wild.example")
        for host in hosts:
            self.read(during, host)
        self.publisher("remove", "brief")
        self.start_agent()
        self.await_agent()
        self.assertEqual([self.hits(before + during, host) for host in hosts], [0, 0, 6, 6])
        self.stop("agent", signal.SIGTERM)
        self.start_agent()
        self.await_agent()
        self.assertEqual([self.hits(before + during, host) for host in hosts], [6] * 4)

    def test_a_dead_cache_holds_up_no_receipt_and_one_without_the_module_every_one(self) -> None:
        def await_servers(**wanted: int) -> None:
            counts = {"applied": 0, "barred": 0, "pending": 0} | wanted
            eventually(f"a receipt counts {wanted}", lambda: self.receipt()["servers"] == counts)
            is_done = "pending" not in wanted
            self.assertEqual(self.receipt(20 if is_done else 2)["done"], is_done)

        config = self.folder / CONFIGS[self.cache][0]
        guarded = config.read_text()
        await_servers(applied=1)
        eventually("the agent has seen where", (self.folder / "checkpoint.listeners").exists)
        self.stop("cache", signal.SIGKILL)
        await_servers(barred=1)
        self.stop("agent", signal.SIGKILL)
        self.boot_without_cache()
        await_servers(barred=1)

        config.write_text("\n".join(line for line in guarded.splitlines() if "larkspur" not in line))
        self.start_cache()
        await_servers(pending=1, unguarded=1)
        listing = send(self.api, "GET", "/v1/purges?since=1h&limit=1", {"Authorization": f"Bearer {TOKEN}"})
        self.assertEqual(
            [(it["done"], it["done_at"]) for it in json.loads(listing.body)["purges"]], [(False, None)]
        )
        self.assertIn(f"port {self.port}", self.details()["cache_fault"])
        self.assertIn(b"receipts_held: in agent,", send(7401, "GET", "/readyz", {}).body)
        self.assertFalse(self.passes_health_check())
        # The wait lasts through a restart of the intake or the agent.
        self.stop("intake", signal.SIGKILL)
        self.start_intake()
        self.purge(["any"])
        self.assertFalse(self.receipt(12)["done"])
        with ThreadPoolExecutor() as pool:
            receipt = pool.submit(self.receipt, 14)
            self.stop("agent", signal.SIGKILL)
            self.start_agent()
            self.assertFalse(receipt.result()["done"], "a new agent ended the wait")
        await_servers(pending=1, unguarded=1)

        self.stop("cache", signal.SIGKILL)
        config.write_text(guarded)
        self.start_cache()
        await_servers(applied=1)

    def test_a_cache_that_loses_the_module_is_waited_for_beside_one_with_many_sockets(self) -> None:
        self.await_caches(1)
        self.start_other_cache(sockets=40)
        self.stop("cache", signal.SIGKILL)
        eventually("a receipt is done while it is down", lambda: self.receipt()["done"])
        self.drop_module()
        self.start_cache()
        self.assert_is_waited_for()
        self.assertFalse(self.receipt(10)["done"])

    def test_an_agent_that_starts_before_its_first_cache_holds_up_no_receipt(self) -> None:
        self.shut_down()
        (self.folder / "checkpoint.listeners").unlink(missing_ok=True)
        self.boot_without_cache()
        eventually("it counts as barred", lambda: self.receipt()["servers"]["barred"])
        self.assertTrue(self.receipt(20)["done"])
        self.assertIn(b"cache_down", send(self.admin, "GET", "/readyz", {}).body)
        self.start_cache()
        eventually("it passes the health check", self.passes_health_check)

    def test_only_the_health_check_stops_a_program_that_takes_the_readers_on_another_port(self) -> None:
        """The guarantees assume such a check, since the agent cannot tell this from a dead cache."""
        self.await_caches(1)
        eventually("it passes the health check", self.passes_health_check)
        self.stop("cache", signal.SIGKILL)
        self.drop_module_and_move()
        self.start_cache()
        eventually("it counts as barred", lambda: self.receipt()["servers"]["barred"])
        self.assertTrue(self.receipt(20)["done"])
        self.assertFalse(self.passes_health_check())
        self.assertEqual(send(self.admin, "GET", "/readyz", {}).status, 503)

    def test_a_gate_that_is_deleted_is_made_again(self) -> None:
        kept, changed = self.pages("kept"), self.pages("changed")
        (self.folder / "run" / "gate").unlink()
        self.change(changed)
        eventually("the gate is back", (self.folder / "run" / "gate").exists)
        self.await_agent()
        eventually("the cache attends", lambda: self.details()["cache_fault"] is None)
        self.assertEqual((self.stale(changed), self.hits(kept)), ([], len(kept)))
        eventually("a receipt counts it as applied", lambda: self.receipt()["servers"]["applied"])
        self.assertTrue(self.receipt(20)["done"])

    def test_a_dead_cache_is_not_taken_for_a_neighbour_with_its_port(self) -> None:
        eventually("the agent has seen where", (self.folder / "checkpoint.listeners").exists)
        with socket.create_server(("127.0.0.2", self.port)):
            self.stop("cache", signal.SIGKILL)
            eventually("it counts as barred", lambda: self.receipt()["servers"]["barred"])

    def test_an_agent_whose_disk_hangs_goes_on_watching_its_cache(self) -> None:
        library, hung = self.folder / "hung_disk.so", self.folder / "hung"
        subprocess.check_call(
            ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hung_disk.c")]
        )
        self.shut_down()
        (self.folder / "checkpoint.listeners").unlink(missing_ok=True)
        self.start_agent(f"LD_PRELOAD={library}", f"HUNG_WHILE={hung}")
        self.await_agent()
        hung.touch()
        self.start_cache()
        eventually("it sees the cache come", lambda: self.details()["cache_fault"] is None)
        self.stop("cache", signal.SIGKILL)
        eventually("it sees the cache go", lambda: self.details()["cache_fault"])
        hung.unlink()
        eventually("its file catches up", (self.folder / "checkpoint.listeners").exists)

    def test_the_metrics_count_the_keys(self) -> None:
        self.pages("counted", 50)
        lines = self.metrics()
        self.assertIn(f"larkspur_gate_keys {self.details()['gate_keys']}", lines)
        self.assertIn("larkspur_gate_shortfalls_total 0", lines)
        self.assertGreater(self.details()["gate_keys"], 100)


class Varnish(AgentRestarts):
    cache = "varnish"

    def test_with_no_checkpoint_it_is_waited_for_after_a_reboot_in_which_another_came_first(self) -> None:
        self.shut_down()
        config = self.folder / "agent.toml"
        config.write_text(config.read_text().replace('"checkpoint"', '""'))
        self.listeners = self.folder / "run%2Fgate.listeners"
        self.boot()
        self.start_other_cache()
        self.stop("other", signal.SIGKILL)
        self.shut_down()
        self.boot_without_cache()
        self.start_on_machine("other", *sites.nginx_command(self.other))
        eventually("the other attends", lambda: self.details()["cache_fault"] is None)
        self.drop_module()
        self.start_cache()
        self.assert_is_waited_for()

    def test_with_no_checkpoint_it_is_waited_for_by_a_record_that_0_5_0_left_beside_the_gate(self) -> None:
        self.start_other_cache()
        self.stop("cache", signal.SIGKILL)
        self.drop_module()
        self.start_cache()
        self.assert_is_waited_for()
        self.stop("agent", signal.SIGTERM)
        config = self.folder / "agent.toml"
        config.write_text(config.read_text().replace('"checkpoint"', '""'))
        self.listeners.rename(self.folder / "run" / "gate.listeners")
        self.start_agent()
        eventually("the agent answers", self.details)
        self.assert_is_waited_for()

    def test_it_is_waited_for_while_its_agent_is_stopped_even_by_an_intake_that_restarts(self) -> None:
        self.start_other_cache()
        self.stop("cache", signal.SIGKILL)
        self.drop_module()
        self.start_cache()
        self.assert_is_waited_for()
        self.stop("agent", signal.SIGTERM)
        eventually("the hold is saved", lambda: any(self.folder.rglob("holds.json")))
        self.stop("intake", signal.SIGKILL)
        self.start_intake()
        self.purge(["any"])
        eventually("it is named", lambda: b"held: in agent," in send(7401, "GET", "/readyz", {}).body)
        receipt = self.receipt()
        self.assertEqual((receipt["done"], receipt["servers"].get("unguarded")), (False, 1))
        self.assertIn("`larkspur node revoke agent`", receipt["message"])
        self.stop("cache", signal.SIGKILL)
        self.start_agent()
        eventually("a receipt is done", lambda: self.receipt()["done"])


class Reboots(AgentRestarts):
    def test_a_cache_that_freezes_beside_another_makes_the_server_unready(self) -> None:
        def readiness() -> Reply:
            return send(self.admin, "GET", "/readyz", {})

        self.start_other_cache()
        eventually("the server is ready", lambda: readiness().status == 200)
        os.killpg(self.processes["cache"].pid, signal.SIGSTOP)
        eventually("the freeze is seen", lambda: b"cache_down" in readiness().body)
        os.killpg(self.processes["cache"].pid, signal.SIGCONT)
        eventually("the server is ready again", lambda: readiness().status == 200)

    def test_a_gate_that_runs_short_says_so_and_stays_in_service(self) -> None:
        def readiness() -> Reply:
            return send(self.admin, "GET", "/readyz", {})

        crowd = [f"/{self.id()}/crowd/{number}" for number in range(400)]
        for page, path in enumerate(crowd):
            PAGES[path].headers["Surrogate-Key"] = " ".join(f"{page}.{number}" for number in range(100))
        self.read(crowd)
        self.assertEqual(self.hits(crowd), len(crowd))
        self.assertNotIn(b"gate_short", readiness().body)
        for batch in range(1000):
            self.purge(f"{batch}-{number}" for number in range(1000))
        self.assertLess(self.hits(crowd), len(crowd))
        eventually("the agent says so", lambda: b"gate_short" in readiness().body)
        self.assertEqual(readiness().status, 200)
        eventually("so does the intake", lambda: b"gate_short" in send(7401, "GET", "/readyz", {}).body)

    def test_a_reboot_or_a_power_cut_keeps_every_unpurged_copy(self) -> None:
        kept = self.pages("kept", 1000)
        for how in signal.SIGTERM, signal.SIGKILL:
            before, unsaved, during, after = (self.pages(f"{how}-{number}") for number in range(4))
            self.change(before)
            self.await_new(before)
            if how == signal.SIGKILL:
                self.await_disk()
                self.await_checkpoint()
            self.change(unsaved)
            self.shut_down(how)
            self.change(during)
            self.boot()
            self.assertEqual(self.stale(unsaved + during), [])
            kept += before + unsaved + during
            self.assertEqual(self.hits(kept + after), len(kept + after))
            self.change(after)
            self.await_new(after)

    def test_a_checkpoint_that_is_older_than_the_files_torn_or_missing_leaves_nothing_stale(self) -> None:
        kept, old = self.pages("kept"), self.pages("old")
        self.shut_down()
        backup = self.checkpoint.read_bytes()
        # A file that is torn at its end may still hold an earlier save.
        cases = [(backup, [len(kept)]), (backup[:-9], [0, len(kept)]), (backup[:24], [0]), (b"", [0])]
        for number, (checkpoint, hits) in enumerate(cases):
            self.boot()
            new = self.pages(f"new-{number}")
            self.read(old)
            self.change(old + new)
            self.shut_down()
            self.checkpoint.write_bytes(checkpoint)
            if not checkpoint:
                self.checkpoint.unlink()
            self.boot()
            # These bring the keys of the purged copies back into the index.
            for path in new:
                PAGES[f"{path}/twin"].headers["Surrogate-Key"] = path
            self.read([f"{path}/twin" for path in new])
            self.assertEqual(self.stale(old + new), [])
            self.assertIn(self.hits(kept), hits)
            self.shut_down()

    def test_files_that_are_older_than_the_checkpoint_are_not_stale(self) -> None:
        kept, changed = self.pages("kept"), self.pages("changed")
        self.shut_down()
        shutil.copytree(self.folder / "cache", self.folder / "backup")
        self.boot()
        self.change(changed)
        self.await_new(changed)
        self.shut_down()
        shutil.copytree(self.folder / "backup", self.folder / "cache", dirs_exist_ok=True)
        self.boot()
        self.assertEqual((self.stale(changed), self.hits(kept)), ([], len(kept)))

    def test_a_host_that_got_another_owner_or_origin_meanwhile_loses_its_copies(self) -> None:
        paths = self.pages("moved")
        for host in HOSTS:
            self.read(paths, host)
        self.shut_down()
        self.publisher("set", "p1", "--origin", "http://127.0.0.1:2")
        self.publisher("set", "p0", "--host", HOSTS[0])
        self.add_publisher("p2", HOSTS[1])
        self.boot()
        self.assertEqual([self.hits(paths, host) for host in HOSTS], [len(paths), 0, 0])

    def test_a_publisher_that_came_and_went_since_the_checkpoint_leaves_no_copy(self) -> None:
        paths = self.pages("brief")
        self.await_checkpoint()
        saved = self.checkpoint.read_bytes()
        self.add_publisher("brief", "brief.example")
        eventually("the agent has it", lambda: "larkspur_publishers_version 2.0" in self.metrics())
        self.read(paths, "brief.example")
        self.publisher("remove", "brief")
        self.shut_down()
        self.checkpoint.write_bytes(saved)
        self.boot()
        self.assertEqual([self.hits(paths, "brief.example"), self.hits(paths)], [0, len(paths)])

    def test_a_network_that_has_begun_again_is_not_taken_for_the_old_one(self) -> None:
        # Each purge takes a position. The bookmark's witness is the first frame of all, or one that the new network
        # falls short of, or one that it passes.
        for earlier_purges, later_purges in (0, 0), (20, 0), (20, 40):
            changed = self.pages(f"changed-{earlier_purges}-{later_purges}")
            for number in range(earlier_purges):
                self.purge([str(number)])
            time.sleep(0.2)
            self.shut_down()
            self.stop("intake", signal.SIGKILL)
            shutil.rmtree(self.folder / "data")
            self.start_intake()
            # The machine ran an earlier network, so purges wait for an operator.
            eventually("the intake listens", lambda: is_listening(7401))
            eventually("it asks for approval", lambda: b"approve" in send(7401, "GET", "/readyz", {}).body)
            self.publisher("approve")
            self.change(changed)
            for number in range(later_purges):
                self.purge([str(number)])
            self.boot()
            self.assertEqual(self.stale(changed), [])


class PastRetention(Site):
    retention_s = 1

    def test_an_absence_that_the_logs_no_longer_cover_costs_the_cache(self) -> None:
        kept, changed = self.pages("kept"), self.pages("changed")
        self.shut_down()
        self.change(changed)
        last = max((self.folder / "data").glob("*.segment"))

        def is_dropped() -> bool:
            self.purge(["other"])
            return not last.exists()

        eventually("the log drops it", is_dropped)
        # Its history in memory would still reach back.
        self.stop("intake", signal.SIGTERM)
        self.start_intake()
        self.boot()
        self.assertEqual((self.stale(changed), self.hits(kept)), ([], 0))


class Nginx(Reboots):
    cache = "nginx"

    def test_a_reload_that_drops_the_module_is_waited_for_beside_another_cache(self) -> None:
        self.start_other_cache()
        self.drop_module()
        os.kill(self.processes_of_cache()[0], signal.SIGHUP)
        self.assert_is_waited_for()

    def test_a_new_agent_waits_for_a_paused_cache_that_has_served_without_the_module(self) -> None:
        self.await_caches(1)
        self.stop("agent", signal.SIGTERM)
        self.stop("cache", signal.SIGKILL)
        self.drop_module()
        self.start_cache()
        self.pages("unguarded", 1)
        os.killpg(self.processes["cache"].pid, signal.SIGSTOP)
        # The second must not take anything that the first has left for proof that the cache is down.
        for _ in range(2):
            self.start_agent()
            eventually("a receipt waits", lambda: self.receipt(1)["servers"].get("unguarded"))
            receipt = self.receipt(3)
            self.assertEqual((receipt["done"], receipt["servers"].get("unguarded")), (False, 1))
            self.stop("agent", signal.SIGTERM)

    def test_with_no_checkpoint_the_agent_of_another_gate_does_not_adopt_this_cache(self) -> None:
        self.shut_down()
        config = self.folder / "agent.toml"
        config.write_text(config.read_text().replace('"checkpoint"', '""'))
        self.listeners.unlink(missing_ok=True)
        self.boot()
        eventually("it is recorded", lambda: any(it.read_text() for it in self.folder.glob("*.listeners")))
        self.stop("agent", signal.SIGTERM)
        (self.folder / "second").mkdir()
        config.write_text(config.read_text().replace("run/gate", "second/gate"))
        self.start_agent()
        self.await_agent()
        self.assertNotIn(f"port {self.port}", self.details()["cache_fault"] or "")
        eventually("a receipt is done", lambda: self.receipt()["done"])


class NginxPastRetention(PastRetention):
    cache = "nginx"


class TrafficServer(Reboots):
    cache = "trafficserver"

    def start_under_manager(self) -> None:
        """The manager keeps one socket open for each server that it starts."""
        self.stop("cache", signal.SIGKILL)
        words = map(str, traffic_server.command(self.folder / "cache"))
        self.start_on_machine("cache", *(word.replace("traffic_server", "traffic_manager") for word in words))
        eventually("it serves", lambda: is_listening(self.port) and self.passes_health_check())
        eventually("a receipt counts it", lambda: self.receipt()["servers"]["applied"])
        self.await_caches(1)

    def test_a_manager_whose_server_cannot_start_holds_up_no_receipt(self) -> None:
        self.start_under_manager()
        (self.folder / "cache" / "remap.config").write_text("mapp / http://origin.example/\n")
        os.kill(self.processes_of_cache()[1], signal.SIGKILL)
        logs = [self.folder / "cache.log", *(self.folder / "cache").glob("*.log")]
        eventually("it gives up", lambda: any(b"remap.config failed" in log.read_bytes() for log in logs))
        eventually("the agent says so", lambda: b"cache_down" in send(self.admin, "GET", "/readyz", {}).body)
        eventually("it counts as barred", lambda: self.receipt()["servers"]["barred"])
        self.assertTrue(self.receipt(20)["done"])
        self.assertTrue(is_listening(self.port))
        # A new agent knows it too, even once readers have left it no room in the socket's queue.
        for readers in 0, 100_000:
            with contextlib.suppress(TimeoutError):
                for _ in range(readers):
                    socket.create_connection(("127.0.0.1", self.port), 0.5).close()
            self.stop("agent", signal.SIGTERM)
            self.start_agent()
            self.await_agent()
            eventually("it says so", lambda: b"cache_down" in send(self.admin, "GET", "/readyz", {}).body)
        self.assertTrue(self.receipt(20)["done"])

    def test_one_that_its_manager_starts_without_the_plugin_is_waited_for_beside_another(self) -> None:
        self.start_under_manager()
        self.start_other_cache()
        self.drop_module()
        os.kill(self.processes_of_cache()[1], signal.SIGKILL)
        eventually("it has gone", lambda: self.details()["cache_fault"])
        self.assertFalse(self.passes_health_check())
        self.assert_is_waited_for()


class TrafficServerPastRetention(PastRetention):
    cache = "trafficserver"
