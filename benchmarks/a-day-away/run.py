"""run.py LARKSPUR LENGTHEN HOURS [--refill]: an edge catches up on so many hours of purges, on loopback.

LENGTHEN is the log crate's example. An hour takes 0.45 GB of disk, and twice that if a new intake copies it too.
"""

import contextlib
import http.server
import itertools
import json
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

LARKSPUR, LENGTHEN = (str(Path(path).resolve()) for path in sys.argv[1:3])
INTAKE, EDGE, NEWCOMER = (f"127.77.{sys.argv[3]}.{host}" for host in (1, 2, 3))
NODES: list[subprocess.Popen[bytes]] = []


class Origin(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(304 if self.headers["If-None-Match"] else 200)
        for header in [("ETag", '"1"'), ("Cache-Control", "max-age=999999"), ("Content-Length", "0")]:
            self.send_header(*header)
        self.end_headers()


def run(line: str) -> str:
    return subprocess.check_output([LARKSPUR, *line.split()], cwd=folder, text=True).strip()


def start(name: str) -> subprocess.Popen[bytes]:
    command = [LARKSPUR, name.split("-")[0], "--config", f"{name}.toml"]
    with Path(folder, "log").open("ab") as log:
        NODES.append(subprocess.Popen(command, cwd=folder, stderr=log))
    return NODES[-1]


def usage(node: subprocess.Popen[bytes]) -> str:
    peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[0]
    ticks = sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().split()[13:15]))
    name = re.findall(r"([\w-]+)\.toml", str(node.args))[0]
    return f"{name}: at most {int(peak) >> 10} MiB, {ticks / 100} s of CPU."


def await_lease(what: str, admin: str) -> None:
    began, status, reports = time.monotonic(), "", 0
    while not re.search(r'"confirmation_age_ms": ?\d{1,3}\b', status):
        time.sleep(0.1)
        status = subprocess.run(
            [LARKSPUR, "status", "--json", admin], check=False, capture_output=True, text=True
        ).stdout
        took = time.monotonic() - began
        assert took < 1800, status
        ended = [(node.args, node.returncode) for node in NODES if node.poll() is not None]
        assert not ended, f"{ended}\n{Path(folder, 'log').read_text()[-3000:]}"
        if took > 20 * (reports + 1):
            reports += 1
            print(
                f"  {took:.0f} s",
                *re.findall(r'"frames_caught_up": ?\d+', status),
                *map(usage, NODES),
                flush=True,
            )
    print(
        f"{what}: {took:.1f} s", *re.findall(r'"last_resorts": ?\d+', status), *map(usage, NODES), flush=True
    )


def read(path: str) -> str:
    request = urllib.request.Request(f"http://{EDGE}:8080{path}", headers={"Host": "news.example"})
    return f"{path}: {urllib.request.urlopen(request).headers['Cache-Status']}"


def purge(path: str, headers: dict[str, str]) -> None:
    body = json.dumps({"urls": [f"http://news.example{path}"]}).encode()
    urllib.request.urlopen(urllib.request.Request(f"http://{INTAKE}:7402/v1/purges", body, headers))


def go_on_purging(headers: dict[str, str]) -> None:
    for number in itertools.count():
        with contextlib.suppress(OSError):
            purge(f"/fresh/{number}", headers)
        time.sleep(0.01)


def measure() -> None:
    origin = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Origin)
    threading.Thread(target=origin.serve_forever, daemon=True).start()
    run(f"init --dir . --one-disk-trial --intake oslo={INTAKE} --edge lima={EDGE}")
    run(f"publisher add news --host news.example --origin http://127.0.0.1:{origin.server_port}")
    headers = {"Authorization": "Bearer " + run("token add news"), "Content-Type": "application/json"}
    intake, edge = start("intake-oslo"), start("edge-lima-1")
    time.sleep(4)
    print(read("/kept"), read("/purged"))
    edge.send_signal(signal.SIGSTOP)
    purge("/purged", headers)
    intake.kill()
    intake.wait()
    NODES.remove(intake)
    began = time.monotonic()
    subprocess.run([LENGTHEN, f"{folder}/data/intake-oslo", sys.argv[3]], check=True)
    print(f"the log is written: {time.monotonic() - began:.1f} s", flush=True)
    start("intake-oslo")
    await_lease("the intake starts", f"{INTAKE}:7401")
    threading.Thread(target=go_on_purging, args=[headers], daemon=True).start()
    edge.send_signal(signal.SIGCONT)
    time.sleep(1)
    await_lease("the edge catches up, after its first second", f"{EDGE}:7411")
    kept, purged = read("/kept"), read("/purged")
    print(kept, purged, flush=True)
    assert "; hit" in kept and "fwd-status=200" in purged
    if "--refill" in sys.argv:
        config = Path(folder, "intake-oslo.toml")
        config.write_text("index = 0\n" + config.read_text())
        Path(folder, "intake-rome.toml").write_text(
            f"{run(f'intakes add rome={NEWCOMER}:7400 --no-wait')}\naddress = '{NEWCOMER}:7400'\ncity = 'rome'\n"
            f"admin = '{NEWCOMER}:7401'\n[[intakes]]\ncity = 'oslo'\naddress = '{INTAKE}:7400'\n"
            f"[intake]\nlisten = '{NEWCOMER}:7402'\ndata = 'rome'\n"
        )
        start("intake-rome")
        await_lease("a new intake copies the log", f"{NEWCOMER}:7401")


with tempfile.TemporaryDirectory() as folder:
    try:
        measure()
    finally:
        for process in NODES:
            process.kill()
            process.wait()
