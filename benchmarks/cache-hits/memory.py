"""An edge's resident memory under hard loads, and what it evicts. Started by `run`, inside its namespaces."""

import argparse
import asyncio
import contextlib
import itertools
import os
import random
import resource
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from compare import cpu_seconds
from rig import connect, get, get_all, running, start_origin

NUMBERS = itertools.count()


def mebibytes(pid: int, field: str) -> int:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status[field].split()[0]) >> 10


def new_pages(size: int, total_bytes: float) -> Iterator[str]:
    return (f"/{size}/0/{next(NUMBERS)}" for _ in range(int(total_bytes / size)))


def share_of_hits(hits: list[bool]) -> str:
    return f"{sum(hits) / len(hits):.3f} hit"


async def misses(memory: int) -> str:
    """Bodies of 20 kB, 1 MB and a twentieth of the memory in turn, each read once."""
    for size in [20_000, 1_000_000, memory // 20]:
        await get_all(new_pages(size, 1.5 * memory))
    return ""


async def shift(memory: int) -> str:
    """Small pages fill the cache. One in ten stays hot, while files of ever other sizes pass through."""
    pages = list(new_pages(2_000, memory / 2.5))
    hot, hits = pages[::10], []
    await get_all(iter(pages + hot))
    for size in [100_000, 30_000, 300_000, 10_000]:
        for _ in range(4):
            hits += [got.is_hit for got in await get_all(iter(hot))]
            await get_all((path for path in new_pages(size, memory / 4) for _ in range(2)), at_once=1)
    return f"the hot pages {share_of_hits(hits)}"


async def slow_origin(memory: int) -> str:
    """With a full cache, 4,000 misses of 500 kB for each GiB wait 3 s for their origin."""
    await get_all(new_pages(100_000, memory))
    got = await asyncio.gather(*(get(f"/500000/3000/{page}") for page in range(4_000 * memory >> 30)))
    return f"statuses {dict(Counter(each.status for each in got))}"


async def heads(memory: int) -> str:
    """With a full cache, 8,000 readers never finish a head of 120 kB."""

    async def hold() -> None:
        with contextlib.suppress(OSError):
            async with connect() as reader:
                reader.writer.write(b"GET / HTTP/1.1\r\nX-Padding: " + b"x" * 120_000)
                await reader.stream.read()

    await get_all(new_pages(100_000, memory))
    held = [asyncio.create_task(hold()) for _ in range(8_000)]
    await asyncio.wait(held, timeout=6)
    began = time.monotonic()
    status = (await get("/1000/0/page")).status
    return f"another reader got {status} in {time.monotonic() - began:.2f} s"


async def stalled(memory: int) -> str:
    """With a full cache, 400 readers stall, each on its own body of a twentieth of the memory."""
    await get_all(new_pages(100_000, memory))
    async with contextlib.AsyncExitStack() as readers:
        for path in new_pages(memory // 20, 20 * memory):
            await (await readers.enter_async_context(connect())).ask(path)
            await asyncio.sleep(0.02)
    return ""


async def streams(memory: int) -> str:
    """With a full cache, 200 HTTP/2 connections open 100 streams each on new 1 MB bodies, and take none of them."""

    def headers(stream: int, path: str) -> bytes:
        block = b"\x82\x86\x01\x09127.0.0.1\x04" + bytes([len(path)]) + path.encode()
        return len(block).to_bytes(3) + b"\x01\x05" + stream.to_bytes(4) + block

    await get_all(new_pages(100_000, memory))
    async with contextlib.AsyncExitStack() as readers:
        for _ in range(200):
            writer = (await readers.enter_async_context(connect())).writer
            writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0")
            writer.writelines(map(headers, range(1, 200, 2), new_pages(1_000_000, 1e8)))
            await asyncio.sleep(0.02)
        await asyncio.sleep(3)
    return ""


async def scans(memory: int) -> str:
    """Zipf reads of pages that would fill the cache ten times, with a scan of three times the cache between."""
    draw = random.Random(1)
    pages = [f"/{draw.choice([2, 8, 20, 50]) * 1000}/0/zipf{page}" for page in range(10 * memory // 20_000)]
    weights = [rank**-0.9 for rank in range(1, len(pages) + 1)]
    hits = []
    for scanned_size in [20_000, memory // 20, 200_000, memory // 20, 20_000]:
        reads = draw.choices(pages, weights, k=len(pages) // 2)
        hits += [got.is_hit for got in await get_all(iter(reads), at_once=8)]
        await get_all(new_pages(scanned_size, 3 * memory), at_once=1)
    return f"the Zipf reads {share_of_hits(hits)}"


LOADS = {load.__name__: load for load in [misses, shift, slow_origin, heads, stalled, streams, scans]}


def main() -> None:
    parser = argparse.ArgumentParser(
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="\n".join(f"{name}: {load.__doc__}" for name, load in LOADS.items()),
    )
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--memory-mib", type=int, default=128, help="the edge's setting; 128 by default")
    parser.add_argument("--threads", type=int, default=4, help="for the edge; 4 by default")
    parser.add_argument("--loads", choices=LOADS, nargs="+", default=LOADS)
    args = parser.parse_args()

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    config = args.work / "edge.toml"
    config.write_text(f"threads = {args.threads}\n{config.read_text()}memory_mib = {args.memory_mib}\n")
    start_origin()
    with running(args.larkspur, "intake", args.work / "intake.toml"):
        for name in args.loads:
            with running(args.larkspur, "edge", config) as edge:
                note = asyncio.run(LOADS[name](args.memory_mib << 20))
                peak = mebibytes(edge, "VmHWM")
                print(
                    f"{name:12} {peak:5} MiB at the peak, {peak / args.memory_mib:.2f} times the setting;"
                    f" {cpu_seconds([edge]):.1f} s of CPU; load {os.getloadavg()[0]:.0f}; {note}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
