"""Each cache alone, with the agent, and with purges forwarded to xkey. Started by `run`."""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple

from compare import ACKNOWLEDGED, FORK, HERE, PURGERS, Cache, cpu_seconds, purge, start, wait_for

SHIPPED_VCL = (HERE / "../../modules/varnish/larkspur.vcl").read_text()
BACKEND = 'backend origin { .host = "127.0.0.1"; .port = "8000"; }\n'
# As xkey.vcl does, so that all send the same headers.
HIDE_TAGS = "sub vcl_deliver { unset resp.http.Surrogate-Key; }\n"
ORIGIN = """
    server {
        listen 127.0.0.1:8000;
        location /fetches { stub_status; }
        location /race { proxy_pass http://127.0.0.1:8001; }
        location ~ "^/pages/(?<page>.*?(?<section>..?))$" {
            add_header Cache-Control max-age=36000;
            add_header Surrogate-Key "page-$page section-$section site";
            return 200 BODY;
        }
    }"""
PROXY = """
    proxy_cache_path cache levels=2 keys_zone=pages:256m inactive=1d use_temp_path=off;
    upstream origin { server 127.0.0.1:8000; keepalive 256; keepalive_requests 1000000000; }
    proxy_http_version 1.1;
    proxy_hide_header Surrogate-Key;
    server {
        listen 127.0.0.1:PORT reuseport;
        location / {
            proxy_pass http://origin;
            proxy_set_header Connection "";
            proxy_set_header Host $host;
            proxy_cache pages;
        }
    }"""


def family(pid: int) -> list[int]:
    """Without nginx's cache loader, which exits after a minute."""
    children = map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
    return [pid, *(child for child in children if "loader" not in Path(f"/proc/{child}/cmdline").read_text())]


def get(port: int, path: str) -> str:
    connection = HTTPConnection("127.0.0.1", port)
    connection.request("GET", path, headers={"Host": "127.0.0.1"})
    return connection.getresponse().read().decode()


def write_nginx(folder: Path, http: str, module: Path | None, workers: int) -> list[str | Path]:
    """Returns the command that runs it."""
    folder.mkdir()
    load = f"load_module {module};" if module else ""
    paths = "".join(f"{kind}_temp_path tmp;" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (folder / "nginx.conf").write_text(
        f"{load} daemon off; user root; pid nginx.pid; worker_processes {workers};"
        f"events {{ worker_connections 4096; }} http {{ access_log off; keepalive_requests 1000000000; {paths} {http} }}"
    )
    return ["nginx", "-e", "stderr", "-p", folder, "-c", "nginx.conf"]


def pin(pids: Iterable[int], cores: list[int]) -> None:
    for pid in pids:
        command = ["taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, cores)), str(pid)]
        subprocess.run(command, capture_output=True, check=False)


class Load(NamedTuple):
    cache: str
    # Tags in each request. Zero for no purges.
    batch: int
    is_agent_apart: bool = False

    def __str__(self) -> str:
        return f"{self.cache:19} batch {self.batch:3}{', agent apart' if self.is_agent_apart else ''}"


class Rig:
    def __init__(self, args: argparse.Namespace) -> None:
        available = sorted(os.sched_getaffinity(0), reverse=True)
        self.args, self.work = args, args.work
        self.cores, self.readers = available[: args.cores], available[args.cores : 2 * args.cores]
        self.others = available[2 * args.cores :]
        os.sched_setaffinity(0, self.others)
        self.nginx("origin", self.others, ORIGIN.replace("BODY", "x" * args.bytes))
        start(self.others, args.larkspur, "intake", "--config", self.work / "intake.toml")
        edge = (self.work / "edge.toml").read_text().partition("[edge]")[0]
        (self.work / "agent.toml").write_text(f'{edge}[agent]\ngate = "gate"\ncheckpoint = "checkpoint"\n')
        self.agent = start(self.cores, args.larkspur, "agent", "--config", self.work / "agent.toml")
        wait_for(7401, "/healthz")

    def nginx(self, name: str, cores: list[int], http: str, module: bool = False) -> int:
        path = self.args.larkspur.with_name("ngx_http_larkspur_module.so") if module else None
        return start(cores, *write_nginx(self.work / name, http, path, self.args.cores))

    def varnish(self, port: int, vcl: str) -> int:
        (self.work / f"{port}.vcl").write_text(vcl)
        options = f"-F -j none -a 127.0.0.1:{port} -s malloc,8g -p thread_pool_min=300"
        paths = ["-n", self.work / str(port), "-f", self.work / f"{port}.vcl"]
        modules = subprocess.check_output(
            ["pkg-config", "--variable=vmoddir", "varnishapi"], text=True
        ).strip()
        vmod_path = f"vmod_path={self.args.larkspur.parent}:{modules}"
        return start(self.cores, "varnishd", *options.split(), *paths, "-p", vmod_path)

    def traffic_server(self, port: int, plugin: str = "") -> int:
        folder = shutil.copytree(HERE / "../../lab/harness/src/trafficserver", self.work / str(port))
        size = 2**28 + self.args.pages * (self.args.bytes + 5000)
        with (folder / "records.config").open("a") as records:
            print(f"CONFIG proxy.config.http.server_ports STRING {port}:ip-in=127.0.0.1", file=records)
            for name, value in {
                "exec_thread.limit": self.args.cores,
                "cache.ram_cache.size": size,
                "cache.ram_cache.use_seen_filter": 0,
            }.items():
                print(f"CONFIG proxy.config.{name} INT {value}", file=records)
        # Each volume has one lock, and a thread that finds it taken puts its reader aside for 2 ms.
        (folder / "volume.config").write_text(
            "".join(f"volume={n} scheme=http size=12%\n" for n in range(1, 9))
        )
        (folder / "storage.config").write_text(f". {2**31 + size}\n")
        (folder / "remap.config").write_text("map / http://127.0.0.1:8000/\n")
        (folder / "plugin.config").write_text(f"{plugin}\n")
        return start(self.cores, "env", f"TS_RUNROOT={folder}", "traffic_server")

    def to_intake(self, tags: list[str]) -> str:
        body, token = json.dumps({"tags": tags}), self.token
        head = f"POST /v1/purges HTTP/1.1\r\nHost: intake\r\nAuthorization: Bearer {token}\r\n"
        return f"{head}Content-Length: {len(body)}\r\n\r\n{body}"

    def start_caches(self) -> dict[str, Cache]:
        self.token = (self.work / "token").read_text()
        gate = self.work / "gate"

        def proxy(port: int) -> str:
            return PROXY.replace("PORT", str(port))

        def to_xkey(tags: list[str]) -> str:
            return f"PURGE / HTTP/1.1\r\nHost: cache\r\nxkey: {' '.join(tags)}\r\n\r\n"

        use_gate = f'sub vcl_init {{ larkspur.use_gate("{gate}"); }}\n'
        guarded = f"larkspur_gate {gate}; {proxy(8085)}"
        plugin = f"{self.args.larkspur.with_name('larkspur.so')} --gate {gate}"
        starters = {
            "varnish": (8081, lambda: self.varnish(8081, f"vcl 4.1;\n{BACKEND}{HIDE_TAGS}")),
            "varnish+agent": (
                8082,
                lambda: self.varnish(8082, f"vcl 4.1;\n{SHIPPED_VCL}{use_gate}{BACKEND}{HIDE_TAGS}"),
            ),
            "varnish+xkey": (8083, lambda: self.varnish(8083, (HERE / "xkey.vcl").read_text())),
            # A second one with no module shows how far two like caches differ.
            "varnish+twin": (8091, lambda: self.varnish(8091, f"vcl 4.1;\n{BACKEND}{HIDE_TAGS}")),
            "nginx+twin": (8092, lambda: self.nginx("twin", self.cores, proxy(8092))),
            "nginx": (8084, lambda: self.nginx("alone", self.cores, proxy(8084))),
            "nginx+agent": (8085, lambda: self.nginx("guarded", self.cores, guarded, module=True)),
            "trafficserver": (8086, lambda: self.traffic_server(8086)),
            "trafficserver+agent": (8087, lambda: self.traffic_server(8087, plugin)),
        }
        caches = {}
        for name in self.args.caches:
            port, starter = starters[name]
            pid, agents = starter(), [self.agent] if "agent" in name else []
            wait_for(port, "/pages/0")
            if agents:
                wait_for(7401, "/readyz")
            purge_port, request = (port, to_xkey) if "xkey" in name else (7402, self.to_intake)
            caches[name] = Cache(name, port, purge_port, request, family(pid) + agents)
        return caches

    def wrk(self, cache: Cache, options: str, *script_args: str) -> list[str]:
        target = [f"http://127.0.0.1:{cache.port}", "--", str(self.args.pages), *script_args]
        return ["wrk", *options.split(), "--timeout", "30", "-s", str(HERE / "many.lua"), *target]

    def warm(self, caches: list[Cache]) -> None:
        """On every core, since only the measuring needs to be pinned."""
        pids = {pid for cache in caches for pid in cache.pids}
        pin(pids, self.cores + self.readers + self.others)
        for loader in [subprocess.Popen(self.wrk(cache, "-t1 -c64 -d1h", "once")) for cache in caches]:
            loader.wait()
        pin(pids, self.cores)

    def measure(self, cache: Cache, load: Load) -> tuple[float, float, float]:
        """Hits a second, µs of CPU for each, and the agent's percent of one core."""
        args, batch, ACKNOWLEDGED.value = self.args, load.batch, 0
        pin([self.agent], self.others if load.is_agent_apart else self.cores)
        shares = range(PURGERS if batch else 0)
        purgers = [
            FORK.Process(target=purge, args=[cache, batch, args.pages, args.seconds, n]) for n in shares
        ]
        cpu, agent, fetches = cpu_seconds(cache.pids), cpu_seconds([self.agent]), origin_requests()
        for purger in purgers:
            purger.start()
        pinned = ["taskset", "--cpu-list", ",".join(map(str, self.readers))]
        output = subprocess.check_output(
            pinned + self.wrk(cache, f"-t{args.cores} -c128 -d{args.seconds}"), text=True
        )
        for purger in purgers:
            purger.join()
        cpu, fetches = cpu_seconds(cache.pids) - cpu, origin_requests() - fetches - 1
        reads, micros, failed = map(int, output.splitlines()[-1].split())
        hits = reads - fetches - failed
        print(
            f"  {load}: {hits / micros * 1e6:7,.0f} hits/s, {cpu / hits * 1e6:5.1f} µs each;"
            f" {ACKNOWLEDGED.value // args.seconds:,} purges/s, {fetches} misses, {failed} failed;"
            f" load {os.getloadavg()[0]:.0f}",
            flush=True,
        )
        return hits / micros * 1e6, cpu / hits * 1e6, (cpu_seconds([self.agent]) - agent) / micros * 1e8


def origin_requests() -> int:
    return int(get(8000, "/fetches").splitlines()[2].split()[2])


class SlowOrigin(BaseHTTPRequestHandler):
    version, asked, released = 1, threading.Event(), threading.Event()

    def do_GET(self) -> None:
        body = str(SlowOrigin.version).encode()
        SlowOrigin.asked.set()
        SlowOrigin.released.wait()
        self.send_response_only(200)
        self.send_header("Cache-Control", "max-age=3600")
        self.send_header("Surrogate-Key", "raced")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def race(cache: Cache, rounds: int = 20) -> None:
    """Changes and purges a page while its first fetch is in flight, and reads it when that has ended."""
    stale = 0
    for number in range(rounds):
        SlowOrigin.asked.clear()
        SlowOrigin.released.clear()
        with ThreadPoolExecutor() as pool:
            pool.submit(get, cache.port, f"/race/{number}")
            SlowOrigin.asked.wait()
            SlowOrigin.version += 1
            connection = HTTPConnection("127.0.0.1", cache.purge_port)
            connection.send(cache.purge_request(["raced"]).encode())
            assert connection.sock.recv(4096).startswith(b"HTTP/1.1 200")
            time.sleep(0.1)
            SlowOrigin.released.set()
        stale += int(get(cache.port, f"/race/{number}")) < SlowOrigin.version
    print(f"  {cache.name:16} kept the old version in {stale} of {rounds} races", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument(
        "--cores", type=int, default=4, help="for the cache and its agent; readers get as many"
    )
    parser.add_argument("--seconds", type=int, default=5, help="for each run")
    parser.add_argument("--runs", type=int, default=5, help="for each cache and load")
    parser.add_argument(
        "--pages", type=int, default=1_000_000, help="in each cache; a million take 20 GB in all"
    )
    parser.add_argument("--bytes", type=int, default=1024, help="in each page")
    names = ["varnish", "varnish+agent", "varnish+xkey", "nginx", "nginx+agent"]
    names += ["trafficserver", "trafficserver+agent"]
    parser.add_argument(
        "--caches",
        nargs="+",
        choices=[*names, "varnish+twin", "nginx+twin"],
        default=names,
        help="to compare",
    )
    parser.add_argument(
        "--parts",
        action="store_true",
        help="also measures the module with no purges, and the purges with no module",
    )
    args = parser.parse_args()
    args.caches = sorted({*args.caches, *(name.partition("+")[0] for name in args.caches)})
    rig = Rig(args)
    caches = rig.start_caches()
    threading.Thread(
        target=ThreadingHTTPServer(("127.0.0.1", 8001), SlowOrigin).serve_forever, daemon=True
    ).start()
    for name, cache in caches.items():
        if "+" in name:
            race(cache)
    rig.warm(list(caches.values()))
    # It takes a copy into memory only at its first hit.
    rig.warm([cache for name, cache in caches.items() if "trafficserver" in name])
    print(f"  index: {json.loads(get(7401, '/status'))['details']}", flush=True)
    # A cache alone gets no purges. An intake makes frames of them, so their batches matter only to xkey.
    loads = [Load(name, 100 if "+" in name else 0) for name in caches]
    loads += [Load(name, 1) for name in caches if "xkey" in name]
    for name in [name.removesuffix("+agent") for name in caches if args.parts and "agent" in name]:
        loads += [Load(f"{name}+agent", 0), Load(name, 100), Load(name, 100, is_agent_apart=True)]
    results = defaultdict(list)
    for _ in range(args.runs):
        # A machine's speed drifts, so each cache's loads are close in time, and in no fixed order.
        for load in sorted(loads, key=lambda load: (load.cache.partition("+")[0], random.random())):
            results[load].append(rig.measure(caches[load.cache], load))
    print("Medians")
    for load, runs in sorted(results.items()):
        rate, cpu, agent = map(statistics.median, zip(*runs, strict=True))
        alone = results[Load(load.cache.partition("+")[0], 0)]
        shares = [100 * run[0] / base[0] for run, base in zip(runs, alone, strict=True)]
        print(
            f"  {load}: {rate:7,.0f} hits/s, {cpu:5.1f} µs each, agent {agent:.1f}% of a core,"
            f" {statistics.median(shares):5.1f}% of its own ({min(shares):.0f} to {max(shares):.0f})"
        )


if __name__ == "__main__":
    main()
