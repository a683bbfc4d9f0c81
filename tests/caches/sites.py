"""One nginx or Varnish with a config that a test has written, beside an agent of the cluster."""

import contextlib
import functools
import os
import re
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from rig import LARKSPUR, MODULES, Cluster, Reply, eventually, free_port, is_listening, running, send

NGINX_MODULE = LARKSPUR.with_name("ngx_http_larkspur_module.so")
DEBIANS_MODULES = Path("/usr/lib/nginx/modules")
LUA = DEBIANS_MODULES / "ndk_http_module.so", DEBIANS_MODULES / "ngx_http_lua_module.so"
NGINX_FRAME = """
{others}load_module {module};
daemon off;
user root;
worker_processes {workers};
pid nginx.pid;
events {{}}
http {{
    larkspur_gate {gate};
    access_log off;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
    uwsgi_temp_path tmp; scgi_temp_path tmp;
    proxy_cache_path cache keys_zone=pages:1m;
    proxy_cache pages;
    add_header Cache-Status $larkspur_cache_status always;
    upstream origin {{ server 127.0.0.1:{origin} max_fails=0; }}
    {http}
    server {{
        listen 127.0.0.1:{port};
        {server}
    }}
}}
"""
VARNISH_FRAME = """vcl 4.1;
include "larkspur.vcl";
backend origin {{ .host = "127.0.0.1:{origin}"; }}
sub vcl_init {{ larkspur.use_gate("{gate}"); }}
{vcl}
"""


@dataclass
class Site:
    port: int
    folder: Path
    pid: int = 0

    def get(self, path: str, host: str = "p0.example", **headers: str) -> Reply:
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        return send(self.port, "GET", path, {"Host": host} | named)

    def warm(self, path: str, host: str = "p0.example", **headers: str) -> None:
        eventually(f"{path} is a hit", lambda: self.get(path, host, **headers).is_hit)

    def log(self) -> str:
        return (self.folder / "log").read_text()

    @contextlib.contextmanager
    def running(self, *command: str | Path) -> Iterator["Site"]:
        with (self.folder / "log").open("a") as log, running(*command, stderr=log) as cache:
            eventually("the cache listens", lambda: is_listening(self.port) or cache.poll() is not None)
            assert cache.poll() is None, self.log()
            self.pid = cache.pid
            yield self
            served = self.log()
        # nginx kills a worker that has not ended 1.5 s after SIGTERM, which on a busy machine is no fault.
        stopping = re.sub(".*exited on signal 9", "", self.log().removeprefix(served))
        assert not re.search(r"\[(crit|alert)\]|Panic", served + stopping), self.log()


@dataclass
class Place:
    """Where a site keeps its files, and whom it asks."""

    folder: Path
    gate: Path
    origin_port: int
    # A second could look for a copy between the end of its reply and its being stored.
    workers: int = 1
    # Other modules for nginx to load.
    modules: tuple[Path, ...] = ()

    def new_site(self) -> Site:
        return Site(free_port(), Path(tempfile.mkdtemp(dir=self.folder)))


def beside(cluster: Cluster) -> Place:
    return Place(cluster.folder, cluster.gate, cluster.origin_port)


def nginx_command(site: Site) -> list[str | Path]:
    return ["nginx", "-e", "stderr", "-p", site.folder, "-c", "nginx.conf"]


def reload_nginx(site: Site, config: str) -> None:
    children = Path(f"/proc/{site.pid}/task/{site.pid}/children")
    old = set(children.read_text().split())
    (site.folder / "nginx.conf").write_text(config)
    os.kill(site.pid, signal.SIGHUP)
    # The cache's loader stays.
    eventually("new workers take over", lambda: len(old & set(children.read_text().split())) <= 1)


@functools.cache
def about_nginx() -> str:
    return subprocess.check_output(["nginx", "-V"], stderr=subprocess.STDOUT, text=True)


def nginx_has(module: str) -> bool:
    return module in about_nginx()


def nginx_version() -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", about_nginx())[:3]))


def write_nginx(place: Place, server: str, http: str = "") -> Site:
    """`proxy_cache` is on, and there is an upstream named `origin`."""
    site = place.new_site()
    words = {"module": NGINX_MODULE, "gate": place.gate, "origin": place.origin_port, "port": site.port}
    others = "".join(f"load_module {module};" for module in place.modules)
    (site.folder / "nginx.conf").write_text(
        NGINX_FRAME.format(**words, others=others, workers=place.workers, http=http, server=server)
    )
    return site


def nginx(place: Place, server: str, http: str = "") -> contextlib.AbstractContextManager[Site]:
    site = write_nginx(place, server, http)
    return site.running(*nginx_command(site))


def varnish(place: Place, vcl: str, *more: str) -> contextlib.AbstractContextManager[Site]:
    site = place.new_site()
    text = VARNISH_FRAME.format(origin=place.origin_port, gate=place.gate, vcl=vcl)
    (site.folder / "site.vcl").write_text(text)
    stock = subprocess.check_output(["pkg-config", "--variable=vmoddir", "varnishapi"], text=True).strip()
    options = f"-F -j none -T none -s malloc,16m -a 127.0.0.1:{site.port} -p vsl_space=1m"
    options += " -p thread_pools=1 -p thread_pool_min=10 -p vcc_err_unref=off"
    paths = ["-p", f"vmod_path={LARKSPUR.parent}:{stock}", "-p", f"vcl_path={MODULES / 'varnish'}"]
    files: list[str | Path] = ["-n", site.folder / "state", "-f", site.folder / "site.vcl"]
    return site.running("varnishd", *options.split(), *paths, *files, *more)
