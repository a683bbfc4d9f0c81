"""Runs one machine's share of a fleet, configured as the manual says. Give every machine the same fleet and secrets."""

import argparse
import contextlib
import hashlib
import json
import os
import select
import signal
import socket
import subprocess
import tomllib
from pathlib import Path
from typing import Any

import configs
from workload import PUBLISHERS

CACHES = ["built-in", "varnish", "nginx"]
Node = dict[str, Any]


def describe(place: str, role: str, kind: str, udp: int, http: int) -> Node:
    city, continent, machine = place.split("=")
    ip = socket.gethostbyname(machine)
    return {
        "name": f"{city}-intake" if role == "intake" else f"{city}-{machine}-{kind}",
        "role": role,
        "city": city,
        "continent": continent,
        "machine": machine,
        "cache": kind if kind in CACHES[1:] else None,
        "shields": [],
        "udp": f"{ip}:{udp}",
        "admin": f"http://{ip}:{udp + 1}",
        "http": f"http://{ip}:{http}",
    }


def fleet(args: argparse.Namespace) -> list[Node]:
    def edges(place: str) -> list[Node]:
        return [describe(place, "edge", kind, 7410 + 10 * i, 8080 + i) for i, kind in enumerate(args.caches)]

    nodes = [describe(place, "intake", "intake", 7400, 7402) for place in args.intake + args.added]
    for index in range(len(args.intake), len(nodes)):
        nodes[index]["index"] = index
    shields = [describe(args.shield, "edge", CACHES[0], 7410, 8080)] if args.shield else []
    for place in args.children:
        nodes += [child | {"shields": [shield["name"] for shield in shields]} for child in edges(place)]
    return nodes + shields + [node for place in args.edges for node in edges(place)]


def publishers(secrets: Path) -> list[dict[str, str]]:
    """The tokens come from the secrets, so that every machine has the same ones."""
    seed = tomllib.loads(secrets.read_text())["fingerprint_key"]
    return [
        {"host": f"p{i}.example", "token": f"lk_{hashlib.sha256(f'{seed}{i}'.encode()).hexdigest()}"}
        for i in range(PUBLISHERS)
    ]


def launch(args: argparse.Namespace, name: str, *words: str | Path) -> None:
    with (args.logs / f"{name}.log").open("a") as log:
        process = subprocess.Popen(
            words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    (args.run / f"{name}.pid").write_text(str(process.pid))


def start(args: argparse.Namespace, node: Node, nodes: list[Node]) -> None:
    name = node["name"]
    site = configs.Site(node, nodes, args.origin, args.run / name, args.data / name, args.binary.parent)
    for folder in (site.run, site.data):
        folder.mkdir(parents=True, exist_ok=True)
    if node["role"] == "intake" or args.released == "0.1.0":
        site.write_publishers(publishers(args.secrets))
    role = "agent" if node["cache"] else node["role"]
    secrets = args.secrets
    if role != "intake" and not args.released:
        secrets = site.run / "secrets.toml"
        secrets.unlink(missing_ok=True)
        enrol = [
            args.binary,
            "node",
            "enrol",
            name + args.suffix,
            "--secrets",
            args.secrets,
            "--out",
            secrets,
        ]
        subprocess.run(enrol, check=True, stdout=subprocess.DEVNULL)
    launch(args, name, args.binary, role, "--config", site.larkspur(role, secrets, args.released))
    if role == "intake" and not args.released and "index" not in node:
        # It waits for the other machines' intakes, and never approves a restore.
        approval = 'for _ in $(seq 600); do "$0" publisher approve --new --file "$1" && exit; sleep 1; done'
        launch(args, f"{name}-approval", "sh", "-c", approval, args.binary, site.run / "publishers.jsonl")
    if node["cache"] and not args.agents:
        site.await_gate()
        launch(args, f"{name}-cache", *(site.varnish() if node["cache"] == "varnish" else site.nginx()))


def stop(args: argparse.Namespace, names: list[str]) -> None:
    for file in filter(Path.exists, (args.run / f"{name}.pid" for name in names)):
        with contextlib.suppress(ProcessLookupError):
            pid = int(file.read_text())
            process = os.pidfd_open(pid)
            os.killpg(pid, signal.SIGKILL if args.action == "kill" else signal.SIGTERM)
            select.select([process], [], [])
        file.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, fromfile_prefix_chars="@")
    parser.add_argument("action", choices=["list", "start", "stop", "kill"], help="list prints cluster.json")
    places = parser.add_argument_group("the fleet, as CITY=CONTINENT=HOST. Each has one edge of every kind")
    places.add_argument("--intake", action="append", required=True)
    places.add_argument("--added", action="append", default=[], help="intakes, in the order of their adding")
    places.add_argument("--edges", action="append", default=[], help="that ask the origin")
    places.add_argument("--children", action="append", default=[], help="that ask the shields")
    places.add_argument("--shield")
    places.add_argument("--caches", nargs="+", choices=CACHES, default=CACHES, help="for fewer kinds")
    parser.add_argument("--origin", required=True, metavar="HOST:PORT", help="where drive.py will listen")
    parser.add_argument("--secrets", type=Path, required=True, help="from larkspur init")
    here = parser.add_argument_group("this machine, with absolute paths")
    here.add_argument("--machine", metavar="HOST", required=True)
    here.add_argument(
        "--binary", type=Path, required=True, help="with the caches' modules and larkspur.vcl beside it"
    )
    here.add_argument("--released", choices=["0.1.0", "0.2.0"], help="if the binary is an earlier release")
    here.add_argument("--suffix", default="", help="for the names under which edges are enrolled")
    here.add_argument("--data", type=Path, required=True, help="for logs of purges, checkpoints and copies")
    here.add_argument("--run", type=Path, required=True, help="on tmpfs, for configs and gates")
    here.add_argument("--logs", type=Path, required=True)
    here.add_argument("--agents", action="store_true", help="act only on the agents")
    args = parser.parse_args()

    nodes = fleet(args)
    own = [node for node in nodes if node["machine"] == args.machine and (node["cache"] or not args.agents)]
    if args.action == "list":
        print(json.dumps({"nodes": nodes, "publishers": publishers(args.secrets)}))
    elif args.action == "start":
        for node in own:
            start(args, node, nodes)
    else:
        names = [node["name"] for node in own]
        stop(args, names if args.agents else [f"{name}-cache" for name in names] + names)


if __name__ == "__main__":
    main()
