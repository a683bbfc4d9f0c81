"""An edge's resident memory while every read is a miss. Started by `run`, inside its namespaces."""

import argparse
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from compare import FORK, HERE, cpu_seconds, serve_origin, start, wait_for

STALLED_READERS = 200


def mebibytes(pid: int, field: str) -> int:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status[field].split()[0]) >> 10


def read_fast(edge: int, seconds: int) -> str:
    wrk = f"wrk -t2 -c32 -d{seconds} -s {HERE / 'misses.lua'} http://127.0.0.1:8080"
    output = subprocess.run(wrk.split(), check=True, capture_output=True, text=True).stdout
    misses = int(output.split(" requests in ")[0].split()[-1])
    return f"{misses // seconds:,} misses/s, {cpu_seconds([edge]) / misses * 1000:.2f} ms of CPU each"


def stall() -> str:
    readers = [socket.create_connection(("127.0.0.1", 8080)) for _ in range(STALLED_READERS)]
    for page, reader in enumerate(readers):
        reader.sendall(f"GET /pages/{page} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode())
        reader.recv(1)
        time.sleep(0.02)
    return f"{STALLED_READERS} readers who stall"


def measure(args: argparse.Namespace, body_bytes: int, stalled: bool) -> None:
    cores = sorted(os.sched_getaffinity(0))[-args.cores :]
    origin = FORK.Process(target=serve_origin, args=[b"x" * body_bytes], daemon=True)
    origin.start()
    edge = start(cores, args.larkspur, "edge", "--config", args.work / "edge.toml")
    wait_for(7401, "/readyz")
    idle = mebibytes(edge, "VmRSS")
    load = stall() if stalled else read_fast(edge, args.seconds)
    print(
        f"{body_bytes:>9,} bytes, {load}: {idle} MiB idle, {mebibytes(edge, 'VmHWM')} at the peak;"
        f" load {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    os.kill(edge, signal.SIGKILL)
    os.waitpid(edge, 0)
    origin.kill()
    origin.join()


def main() -> None:
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--memory-mib", type=int, default=128, help="the edge's setting")
    parser.add_argument("--cores", type=int, default=4, help="for the edge")
    parser.add_argument("--seconds", type=int, default=5, help="for each run")
    parser.add_argument("--bytes", type=int, nargs="+", default=[20_000, 1_000_000, 6_000_000], help="a page")
    args = parser.parse_args()

    with (args.work / "edge.toml").open("a") as config:
        config.write(f"memory_mib = {args.memory_mib}\n")
    start(sorted(os.sched_getaffinity(0)), args.larkspur, "intake", "--config", args.work / "intake.toml")
    for body_bytes in args.bytes:
        measure(args, body_bytes, stalled=False)
    measure(args, max(args.bytes), stalled=True)


if __name__ == "__main__":
    main()
