#!/usr/bin/env python3
"""Catch-up on five small, busy machines, which are network namespaces on this one. It needs root and eight cores.

Each has one core and three edges. All that it sends to another passes through a tunnel in user space, on that core.
Other work takes an uneven share of each core, in short turns, as the push of further servers would. The intakes have a
sixth machine. Further arguments go to `larkspur bench`.
"""

import argparse
import ctypes
import fcntl
import json
import multiprocessing
import os
import secrets
import select
import socket
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).resolve().parent
MACHINES = [
    ["washington", "chicago", "new-york"],
    ["frankfurt"],
    ["frankfurt"],
    ["frankfurt"],
    ["paris"],
    ["paris"],
]
CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
TUNNEL_PORT = 7000
# The split heals a few seconds later.
BUSY_AFTER_S = 28


def enter_new_network() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def other_work(share: float) -> None:
    """Takes this share of a core, in turns a millisecond apart."""
    time.sleep(BUSY_AFTER_S)
    began, used = time.monotonic(), time.process_time()
    while True:
        time.sleep(0.001)
        while time.process_time() - used < share * (time.monotonic() - began):
            pass


def pass_on(read: Callable[[], bytes], write: Callable[[bytes], object]) -> None:
    try:
        for _ in range(64):
            write(read())
    except BlockingIOError:
        pass


def run_machine(number: int, cores: list[int], load: float, commands: list[list[str]], folder: Path) -> None:
    # Linux shares a core among sessions first, so whatever else runs there disturbs the machine less.
    os.setsid()
    os.sched_setaffinity(0, cores)
    wire = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    wire.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    wire.bind(("127.0.0.1", TUNNEL_PORT + number))
    enter_new_network()
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"tunnel", IFF_TUN_NO_PI))
    subprocess.run(["ip", "address", "add", f"192.0.2.{number}/24", "dev", "tunnel"], check=True)
    subprocess.run(["ip", "link", "set", "tunnel", "txqueuelen", "4096", "up"], check=True)
    for _ in range(3 if load else 0):
        multiprocessing.Process(target=other_work, args=(load / 3,), daemon=True).start()
    with (folder / f"{number}.json").open("w") as report:
        parts = [
            subprocess.Popen(command, stdout=report, start_new_session=number == 1) for command in commands
        ]
    while any(part.poll() is None for part in parts):
        until = time.monotonic() + 0.5
        while time.monotonic() < until:
            select.select([device, wire.fileno()], [], [], 0.1)
            # The twentieth byte of an IPv4 packet ends its destination.
            pass_on(
                lambda: os.read(device, 2048), lambda it: wire.sendto(it, ("127.0.0.1", TUNNEL_PORT + it[19]))
            )
            pass_on(lambda: wire.recv(2048), lambda it: os.write(device, it))


def bulk_seconds(folder: Path) -> dict[str, float]:
    """The processor time of each running node's bulk thread."""
    seconds = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            config = Path(process.joinpath("cmdline").read_text().rstrip("\0").rpartition("\0")[2])
            if config.name == "config.toml" and config.is_relative_to(folder):
                for thread in process.glob("task/*"):
                    if thread.joinpath("comm").read_text() == "bulk\n":
                        seconds[config.parent.name] = (
                            int(thread.joinpath("schedstat").read_text().split()[0]) / 1e9
                        )
        except (OSError, UnicodeDecodeError):
            continue
    return seconds


def summarise(folder: Path, seconds: dict[str, float]) -> None:
    for log in sorted(folder.glob("part-[3-9]/nodes/*/output.log")):
        events = [json.loads(line) for line in log.read_text().splitlines() if line.startswith("{")]
        took_s = (
            max((it.get("took_ms", 0) for it in events if it.get("topic") == "catch_up"), default=0) / 1000
        )
        accounts = [it for it in events if it.get("topic") == "chunks"]
        taken = [
            {key[:-3]: it[key] // 1000 for key in it if key.endswith("_kb") and it[key]} for it in accounts
        ]
        megabytes = max(taken, key=lambda it: sum(it.values()), default={})
        print(
            f"{log.parent.name:12} {took_s:5.1f} s {seconds.get(log.parent.name, 0):5.2f} core-s, MB {megabytes}"
        )
    report = json.loads((folder / "1.json").read_text())
    print("fresh purges meanwhile, ms:", report["phases"]["catch-up"]["region"])
    print({key: report[key] for key in ["catch_up_s", "servers_missing_promise", "servers_unconfirmed"]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder, for the logs")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument(
        "--busy", type=int, nargs=5, default=[62, 45, 10, 45, 10], help="percent of each core"
    )
    args, further = parser.parse_known_args()
    folder = args.folder.resolve()
    folder.mkdir(parents=True)
    enter_new_network()
    os.environ["LARKSPUR_BENCH_KEY"] = secrets.token_hex()
    parts = [(number, city) for number, cities in enumerate(MACHINES, 1) for city in cities]
    places = ",".join(
        f"{city}=192.0.2.{number}:{9000 + 100 * part}" for part, (number, city) in enumerate(parts)
    )
    bench = [
        str(args.binary),
        "bench",
        str(HERE / "busy.toml"),
        "--world",
        str(HERE / "two-cities"),
        "--json",
    ]
    bench += ["--servers", "16", "--parts", places, *further]
    machines = []
    for number, busy in enumerate([0, *args.busy], 1):
        cores = [args.first_core + core for core in ([0, 1, 2] if number == 1 else [number + 1])]
        own = [part for part, (machine, _) in enumerate(parts) if machine == number]
        commands = [[*bench, "--part", str(part), "--dir", str(folder / f"part-{part}")] for part in own]
        machines.append(
            multiprocessing.Process(target=run_machine, args=(number, cores, busy / 100, commands, folder))
        )
        machines[-1].start()
    seconds: dict[str, float] = {}
    while any(machine.is_alive() for machine in machines):
        time.sleep(1)
        seconds |= bulk_seconds(folder)
    summarise(folder, seconds)


if __name__ == "__main__":
    main()
