"""Started by `run`, inside its namespaces, which end every process begun here."""

import argparse
import itertools
import json
import multiprocessing
import os
import selectors
import socket
import statistics
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HERE = Path(__file__).parent
PURGES_PER_S = 40_000
TICKS_PER_S = 100
# One Python process cannot send 40,000 requests a second.
PURGERS = 4
# A server gets the whole network's purges, and holds few of the pages that they name.
PURGES_PER_CACHED_PAGE = 1_000
FORK = multiprocessing.get_context("fork")
FETCHES = FORK.Value("q", 0)
ACKNOWLEDGED = FORK.Value("q", 0)


@dataclass
class Cache:
    name: str
    port: int
    purge_port: int
    purge_request: Callable[[list[str]], str]
    pids: list[int]


def cpu_seconds(pids: list[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def serve_origin(body: bytes) -> None:
    class Origin(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            page = int(self.path.rsplit("/", 1)[1])
            with FETCHES.get_lock():
                FETCHES.value += 1
            self.send_response_only(200)
            self.send_header("Cache-Control", "max-age=3600")
            self.send_header("Content-Type", "text/html")
            self.send_header("Content-Length", str(len(body)))
            self.send_header("ETag", f'"{page}"')
            self.send_header("Surrogate-Key", f"page-{page} section-{page % 100} site")
            self.end_headers()
            self.wfile.write(body)

    ThreadingHTTPServer.request_queue_size = 1024
    ThreadingHTTPServer(("127.0.0.1", 8000), Origin).serve_forever()


def start(cores: list[int], *command: str | Path) -> int:
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
    return subprocess.Popen(pinned, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).pid


def wait_for(port: int, path: str) -> None:
    subprocess.run(
        ["bash", "-c", f"source tests/http-cache/one-edge.sh; wait_for 127.0.0.1:{port}{path}"], check=True
    )


def start_larkspur(binary: Path, work: Path, cores: list[int], other_cores: list[int]) -> Cache:
    # The intake would be another machine. The edge's protocol thread shares the measured cores.
    start(other_cores, binary, "intake", "--config", work / "intake.toml")
    pid = start(cores, binary, "edge", "--config", work / "edge.toml")
    wait_for(7401, "/readyz")
    head = f"POST /v1/purges HTTP/1.1\r\nHost: intake\r\nAuthorization: Bearer {(work / 'token').read_text()}\r\n"

    def request(tags: list[str]) -> str:
        body = json.dumps({"tags": tags})
        return f"{head}Content-Length: {len(body)}\r\n\r\n{body}"

    return Cache("larkspur", 8080, 7402, request, [pid])


def start_varnish(work: Path, cores: list[int]) -> Cache:
    options = ["-F", "-j", "none", "-a", "127.0.0.1:8081", "-s", "malloc,1g", "-p", "thread_pool_min=500"]
    pid = start(cores, "varnishd", *options, "-n", work / "varnish", "-f", HERE.resolve() / "xkey.vcl")
    wait_for(8081, "/pages/0")
    worker = int(Path(f"/proc/{pid}/task/{pid}/children").read_text())

    def request(tags: list[str]) -> str:
        return f"PURGE / HTTP/1.1\r\nHost: cache\r\nxkey: {' '.join(tags)}\r\n\r\n"

    return Cache("varnish", 8081, 8081, request, [pid, worker])


def warm(cache: Cache, pages: int, body: bytes) -> None:
    connection = HTTPConnection("127.0.0.1", cache.port)
    for page in range(pages):
        connection.request("GET", f"/pages/{page}")
        if connection.getresponse().read() != body:
            raise SystemExit(f"{cache.name} returned a wrong body for page {page}")


def purge(cache: Cache, batch: int, pages: int, seconds: int, share: int) -> None:
    """Sends one share of the purges on a fixed schedule, and counts those acknowledged in that time."""
    tags = (
        f"other-{number}"
        if number % PURGES_PER_CACHED_PAGE
        else f"page-{number // PURGES_PER_CACHED_PAGE % pages}"
        for number in itertools.count(share, PURGERS)
    )
    per_tick = PURGES_PER_S // TICKS_PER_S // PURGERS // batch
    selector = selectors.DefaultSelector()
    connections = [socket.create_connection(("127.0.0.1", cache.purge_port)) for _ in range(per_tick)]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        selector.register(connection, selectors.EVENT_READ, connection)
    acknowledged, began = 0, time.monotonic()
    for tick in range(1, seconds * TICKS_PER_S + 1):
        for connection in connections:
            connection.sendall(cache.purge_request(list(itertools.islice(tags, batch))).encode())
        time.sleep(max(0, began + tick / TICKS_PER_S - time.monotonic()))
        acknowledged += batch * sum(
            key.data.recv(1 << 20).count(b"HTTP/1.1 200") for key, _ in selector.select(0)
        )
        if time.monotonic() > began + seconds:
            break
    for connection in connections:
        connection.close()
    with ACKNOWLEDGED.get_lock():
        ACKNOWLEDGED.value += acknowledged


def measure(cache: Cache, batch: int, args: argparse.Namespace, reader_cores: list[int]) -> float:
    ACKNOWLEDGED.value = 0
    shares = range(PURGERS if batch else 0)
    purgers = [FORK.Process(target=purge, args=[cache, batch, args.pages, args.seconds, n]) for n in shares]
    cpu, fetches = cpu_seconds(cache.pids), FETCHES.value
    for purger in purgers:
        purger.start()
    wrk = f"taskset --cpu-list {','.join(map(str, reader_cores))} wrk -t{len(reader_cores)} -c256 -d{args.seconds}"
    target = ["-s", str(HERE / "pages.lua"), f"http://127.0.0.1:{cache.port}", "--", str(args.pages)]
    output = subprocess.run(wrk.split() + target, check=True, capture_output=True, text=True).stdout
    for purger in purgers:
        purger.join()
    cpu, fetches = cpu_seconds(cache.pids) - cpu, FETCHES.value - fetches
    reads, micros, p99_micros, failed = map(int, output.splitlines()[-1].split())
    purges_per_s = ACKNOWLEDGED.value // args.seconds
    hits_per_s = (reads - fetches - failed) / micros * 1e6
    print(
        f"  {cache.name:8} {hits_per_s:8,.0f} hits/s, p99 {p99_micros / 1000:5.1f} ms, {cpu / reads * 1e6:4.1f} µs of CPU"
        f" each, {cpu / micros * 1e6:.1f} cores busy; {purges_per_s:,} purges/s, {fetches} misses,"
        f" {failed} failed; load {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    return hits_per_s


def main() -> None:
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--cores", type=int, default=4, help="for the cache; readers get twice as many")
    parser.add_argument("--seconds", type=int, default=5, help="for each run")
    parser.add_argument("--runs", type=int, default=3, help="for each cache and load")
    parser.add_argument("--pages", type=int, default=10_000, help="all cached, and read at random")
    parser.add_argument("--bytes", type=int, default=1024, help="in each page")
    parser.add_argument(
        "--batches",
        type=int,
        choices=[0, 1, 10, 100],
        nargs="+",
        default=[0, 100, 1],
        help="tags in a request; 0 is no purges",
    )
    args = parser.parse_args()

    available = sorted(os.sched_getaffinity(0), reverse=True)
    if len(available) < 3 * args.cores + 2 * PURGERS:
        parser.error(f"--cores {args.cores} needs a machine with {3 * args.cores + 2 * PURGERS} cores")
    cores, readers, others = (
        available[: args.cores],
        available[args.cores : 3 * args.cores],
        available[3 * args.cores :],
    )
    os.sched_setaffinity(0, others)
    body = b"x" * args.bytes
    FORK.Process(target=serve_origin, args=[body], daemon=True).start()
    caches = [start_larkspur(args.larkspur, args.work, cores, others), start_varnish(args.work, cores)]
    for cache in caches:
        warm(cache, args.pages, body)
    for batch in args.batches:
        print(f"{PURGES_PER_S:,} tag purges/s, {batch} in each request" if batch else "No purges")
        runs = [[measure(cache, batch, args, readers) for cache in caches] for _ in range(args.runs)]
        ours, theirs = map(statistics.median, zip(*runs, strict=True))
        print(f"  medians: {ours:,.0f} against {theirs:,.0f}, {ours / theirs:.2f} times")


if __name__ == "__main__":
    main()
