"""Varnish's and nginx's instructions for a hit, alone and with the module, as callgrind counts them. Started by `run`.

A busy machine does not change the count. It leaves out the kernel, and misses of the processor's caches.
"""

import argparse
import contextlib
import json
import re
import shutil
import subprocess
from collections.abc import Iterator
from http.client import HTTPConnection
from pathlib import Path

from agent import BACKEND, ORIGIN, PROXY, SHIPPED_VCL, write_nginx
from compare import wait_for

PAGES, HITS, PORT = 100, 5000, 8084
# The query of each load's readers. The copies are filled with none, and the caches ignore it.
LOADS = {"the filler's URL": "", "an ignored query": "?random={}"}
REFUSALS = ["ngx_http_special_response_handler", "VRT_synth"]
DROPS_QUERY = 'sub vcl_recv { set req.url = regsub(req.url, "\\?.*", ""); }\n'


@contextlib.contextmanager
def running(*command: str | Path) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def count_misses(paths: list[str]) -> int:
    misses = 0
    with contextlib.closing(HTTPConnection("127.0.0.1", PORT)) as connection:
        for path in paths:
            connection.request(
                "GET", path, headers={"Host": "p0.example", "Accept": "*/*", "User-Agent": "x"}
            )
            reply = connection.getresponse()
            reply.read()
            misses += reply.headers["Outcome"] != "HIT" and " " not in reply.headers.get("X-Varnish", "")
    return misses


def nginx(folder: Path, modules: Path, gate: Path | None) -> list[str | Path]:
    http = "add_header Outcome $upstream_cache_status; proxy_cache_key $host$uri;"
    http += PROXY.replace("PORT", str(PORT)) + (f"larkspur_gate {gate};" if gate else "")
    module = modules / "ngx_http_larkspur_module.so" if gate else None
    return [*write_nginx(folder, http, module, workers=1), "-g", "master_process off;"]


def varnish(folder: Path, modules: Path, gate: Path | None) -> list[str | Path]:
    folder.mkdir()
    guard = f'{SHIPPED_VCL}sub vcl_init {{ larkspur.use_gate("{gate}"); }}\n' if gate else ""
    (folder / "site.vcl").write_text(f"vcl 4.1;\n{guard}{BACKEND}{DROPS_QUERY}")
    options = f"-F -j none -T none -a 127.0.0.1:{PORT} -p thread_pools=1 -p thread_pool_min=10"
    options += f" -p cli_timeout=120 -p vmod_path={modules}"
    return ["varnishd", *options.split(), "-n", folder / "state", "-f", folder / "site.vcl"]


def end_profile() -> None:
    """A request with no host makes the cache call one of `REFUSALS`. Varnish's child is deaf to callgrind_control."""
    with contextlib.closing(HTTPConnection("127.0.0.1", PORT)) as connection:
        connection.putrequest("GET", "/", skip_host=True)
        connection.endheaders()
        assert connection.getresponse().status == 400


def count(folder: Path, command: list[str | Path]) -> list[float]:
    """For each load. The profiles stay in the folder."""
    options = [f"--callgrind-out-file={folder}/profile.%p", *(f"--dump-before={name}" for name in REFUSALS)]
    with running("valgrind", "--tool=callgrind", *options, *command):
        wait_for(PORT, "/pages/0")
        count_misses([f"/pages/{page}" for page in range(PAGES)] * 2)
        end_profile()
        counts = []
        for number, query in enumerate(LOADS.values(), 1):
            assert count_misses([f"/pages/{hit % PAGES}{query.format(hit)}" for hit in range(HITS)]) == 0
            end_profile()
            [profile] = folder.glob(f"profile.*.{number + 1}")
            text = profile.rename(folder / f"load-{number}").read_text()
            counts.append(int(re.findall(r"^summary: (\d+)", text, re.MULTILINE)[0]) / HITS)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument(
        "--profiles", type=Path, help="a folder in which to keep them, for callgrind_annotate"
    )
    args = parser.parse_args()
    origin = write_nginx(args.work / "origin", ORIGIN.replace("BODY", "x" * 1024), None, workers=1)
    options = "--cache nginx --servers 1 --publishers 1 --origin http://127.0.0.1:8000"
    with running(*origin), running(args.larkspur, "up", "--dir", args.work / "up", *options.split()) as up:
        assert up.stdout and up.stdout.readline().startswith(b"ready"), "the cluster did not start"
        edge = json.loads((args.work / "up/cluster.json").read_text())["nodes"][-1]
        for cache in nginx, varnish:
            for kind, gate in ("alone", None), ("guarded", args.work / "up/nodes" / edge["name"] / "gate"):
                folder = args.work / f"{cache.__name__}-{kind}"
                counts = count(folder, cache(folder, args.larkspur.parent, gate))
                figures = (f"{figure:7,.0f} for {load}" for load, figure in zip(LOADS, counts, strict=True))
                print(f"{folder.name:16}", ", ".join(figures), flush=True)
                for profile in folder.glob("load-*") if args.profiles else []:
                    shutil.copy(profile, args.profiles / f"{folder.name}-{profile.name}")


if __name__ == "__main__":
    main()
