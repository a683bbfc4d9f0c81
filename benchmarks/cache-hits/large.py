"""nginx with millions of objects of five tags each, through purges and the loss of its gate. Started by `run`."""

import argparse
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from http.client import HTTPConnection
from itertools import chain
from pathlib import Path
from typing import Any

from agent import PROXY, family, get, origin_requests, write_nginx
from compare import FORK, HERE, start, wait_for

PORT = 8085
ORIGIN = """
    server {
        listen 127.0.0.1:8000;
        location /fetches { stub_status; }
        location ~ "^/pages/(?<page>.*)$" {
            add_header Cache-Control max-age=36000;
            add_header Surrogate-Key "0-$page 1-$page 2-$page 3-$page 4-$page";
            return 200 $msec;
        }
    }"""
# One page in so many is purged before the crash, and as many while the server is down.
STRIDE = 100


def purge(tags: list[str]) -> None:
    headers, body = {"Authorization": f"Bearer {os.environ['TOKEN']}"}, json.dumps({"tags": tags})
    while True:
        connection = HTTPConnection("127.0.0.1", 7402)
        connection.request("POST", "/v1/purges", body, headers)
        status = connection.getresponse().status
        if status == 200:
            return
        assert status in (429, 503), status
        time.sleep(0.05)


def batches(pages: range, others: int) -> Iterator[list[str]]:
    for first in range(0, len(pages), 1000):
        yield [f"{random.randrange(5)}-{page}" for page in pages[first : first + 1000]]
    for first in range(0, others, 1000):
        yield [f"other-{pages.start}-{number}" for number in range(first, first + 1000)]


def read(pages: list[int]) -> list[float]:
    """When the origin sent each. Half are asked for with a query, which the cache ignores."""
    connection, sent = HTTPConnection("127.0.0.1", PORT), []
    for page in pages:
        query = random.choice(["", f"?utm={random.getrandbits(32)}"])
        connection.request("GET", f"/pages/{page}{query}", headers={"Host": "127.0.0.1"})
        sent.append(float(connection.getresponse().read()))
    return sent


def details() -> dict[str, Any]:
    try:
        return dict(json.loads(get(7401, "/status"))["details"])
    except OSError:
        return {}


class Server:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.cores, work = args, sorted(os.sched_getaffinity(0)), args.work
        self.purged_at: dict[int, float] = {}
        self.unread = random.sample(range(args.pages), min(args.pages, 3 * args.reads))
        os.environ["TOKEN"] = (work / "token").read_text()
        start(self.cores, *write_nginx(work / "origin", ORIGIN, None, args.workers))
        start(self.cores, args.larkspur, "intake", "--config", work / "intake.toml")
        edge = (work / "edge.toml").read_text().partition("[edge]")[0]
        (work / "agent.toml").write_text(f'{edge}[agent]\ngate = "gate"\ncheckpoint = "checkpoint"\n')
        proxy = PROXY.replace("PORT", str(PORT)).replace("256m", f"{args.pages // 7000 + 1}m")
        proxy = proxy.replace("levels=2", "levels=2:1")
        http = f"larkspur_gate {work / 'gate'}; proxy_cache_key $host$uri; {proxy}"
        module = args.larkspur.with_name("ngx_http_larkspur_module.so")
        self.nginx = write_nginx(work / "nginx", http, module, args.workers)
        self.boot()

    def boot(self) -> None:
        self.agent = start(self.cores, self.args.larkspur, "agent", "--config", self.args.work / "agent.toml")
        while not details().get("gate_serving"):
            time.sleep(0.05)
        self.cache = start(self.cores, *self.nginx)
        wait_for(7401, "/readyz")

    def crash(self) -> None:
        for pid in [self.agent, *family(self.cache)]:
            os.kill(pid, signal.SIGKILL)
        os.waitpid(self.agent, 0)
        (self.args.work / "gate").unlink()

    def fill(self) -> None:
        share = self.args.pages // self.args.workers
        wrk = f"wrk -t1 -c32 -d1h --timeout 30 -s {HERE / 'many.lua'} http://127.0.0.1:{PORT} -- {share} once"
        for loader in [
            subprocess.Popen([*wrk.split(), str(n * share)], stdout=subprocess.DEVNULL)
            for n in range(self.args.workers)
        ]:
            loader.wait()
        self.filled_at = time.time()

    def purge(self, remainder: int, others: int) -> None:
        self.purged_at[remainder] = time.time()
        with FORK.Pool(4) as pool:
            for _ in pool.imap_unordered(purge, batches(range(remainder, self.args.pages, STRIDE), others)):
                pass
        print(
            f"{others + self.args.pages // STRIDE:,} purges in {time.time() - self.purged_at[remainder]:.0f} s"
        )

    def measure(self, name: str) -> None:
        """Reads pages that nobody has read since they were stored."""
        pages, self.unread = self.unread[: self.args.reads], self.unread[self.args.reads :]
        shares = [pages[first::4] for first in range(4)]
        with FORK.Pool(4) as pool:
            replies = list(zip(chain(*shares), chain(*pool.map(read, shares)), strict=True))
        purged = [
            sent < self.purged_at[page % STRIDE] for page, sent in replies if page % STRIDE in self.purged_at
        ]
        others = [sent > self.filled_at for page, sent in replies if page % STRIDE not in self.purged_at]
        print(
            f"{name}: {sum(others)} needless fetches in {len(others):,} reads; {sum(purged)} stale of {len(purged):,};"
            f" {details()['gate_bytes'] >> 20} MiB",
            flush=True,
        )
        assert not any(purged)


def main() -> None:
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--pages", type=int, default=10_000_000, help="a million take 5.3 GB of memory")
    parser.add_argument("--purges", type=int, default=10_000_000, help="of tags that no page has")
    parser.add_argument("--reads", type=int, default=100_000, help="in each measurement")
    parser.add_argument("--workers", type=int, default=4, help="of nginx; it must divide --pages")
    args = parser.parse_args()
    server, began = Server(args), time.monotonic()
    server.fill()
    print(f"{origin_requests():,} fetches in {time.monotonic() - began:.0f} s")
    server.measure("Filled")
    server.purge(0, args.purges)
    time.sleep(1)
    server.measure("Purged")
    server.crash()
    server.purge(1, args.purges // 10)
    began = time.monotonic()
    server.boot()
    print(f"Ready after {time.monotonic() - began:.1f} s")
    server.measure("Rebuilt")


if __name__ == "__main__":
    main()
