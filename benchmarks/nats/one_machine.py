#!/usr/bin/env python3
"""Runs the comparison on one machine, as root. Each city is a network namespace, with delay and loss between them."""

import argparse
import csv
import fcntl
import heapq
import multiprocessing
import os
import random
import secrets
import select
import struct
import subprocess
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
# The part says that its namespace exists, and then waits to be given its device.
PART = """echo; read -r; ip link set lo up; ip address add "192.0.2.1$2/24" dev "city$2"
ip link set "city$2" txqueuelen 8192 up; sysctl -q net.ipv4.tcp_congestion_control=bbr; exec "$0" "$@" """


def carry(source: int, devices: list[int], delays: list[float], loss: float) -> None:
    """Delivers what one part sends. Part 0 only keeps the time, so its links are perfect."""
    queue: list[tuple[float, int, bytes]] = []
    while True:
        wait = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([devices[source]], [], [], wait)[0]:
            packet = os.read(devices[source], 2048)
            target = packet[19] - 10
            if packet[0] >> 4 == 4 and (0 in (source, target) or random.random() >= loss):
                heapq.heappush(queue, (time.monotonic() + delays[target], target, packet))
        while queue and queue[0][0] <= time.monotonic():
            _, target, packet = heapq.heappop(queue)
            os.write(devices[target], packet)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss", type=float, default=10, help="percent, each way")
    parser.add_argument("folder", help="for the reports")
    parser.add_argument("seeds", nargs="+")
    args = parser.parse_args()
    rows = list(csv.reader((HERE / "world/rtt_ms.csv").read_text().splitlines()))[1:]
    delays = [[0.0] * (1 + len(rows))] + [[0.0, *(float(rtt) / 2000 for rtt in row[1:])] for row in rows]
    names = ["", *(f"{row[0]}=" for row in rows)]
    addresses = ",".join(f"{name}192.0.2.1{place}:9000" for place, name in enumerate(names))
    os.environ["LARKSPUR_BENCH_KEY"] = secrets.token_hex()
    devices, parts = [], []
    for place in range(len(names)):
        command = ["unshare", "--net", "bash", "-ec", PART, str(HERE / "run"), addresses, str(place)]
        part = subprocess.Popen(
            [*command, args.folder, *args.seeds], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert part.stdin and part.stdout
        part.stdout.readline()
        # The namespace must outlive its part, whose last packets are still on their way.
        os.open(f"/proc/{part.pid}/ns/net", os.O_RDONLY)
        devices.append(os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(devices[place], TUNSETIFF, struct.pack("16sH", f"city{place}".encode(), IFF_TUN_NO_PI))
        subprocess.run(["ip", "link", "set", f"city{place}", "netns", str(part.pid), "up"], check=True)
        os.write(part.stdin.fileno(), b"\n")
        parts.append(part)
    for place, row in enumerate(delays):
        multiprocessing.Process(
            target=carry, args=(place, devices, row, args.loss / 100), daemon=True
        ).start()
    raise SystemExit(max(part.wait() for part in parts))


if __name__ == "__main__":
    main()
