"""The files that one node of a deployed fleet needs, written from the manual."""

import hashlib
import json
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any


def address(node: dict[str, Any], port: str = "http") -> str:
    return node[port].removeprefix("http://")


@dataclass
class Site:
    node: dict[str, Any]
    nodes: list[dict[str, Any]]
    origin: str
    run: Path
    data: Path
    modules: Path

    @property
    def shield(self) -> str | None:
        return next((address(each) for each in self.nodes if each["name"] in self.node["shields"]), None)

    def write(self, name: str, text: str) -> Path:
        (self.run / name).write_text(text)
        return self.run / name

    def write_publishers(self, publishers: list[dict[str, str]]) -> None:
        rows = (
            {
                "id": each["host"].partition(".")[0],
                "hosts": [each["host"]],
                "origin": f"http://{self.origin}",
                "tokens": [hashlib.sha256(each["token"].encode()).hexdigest()],
            }
            for each in publishers
        )
        if not (self.run / "publishers.jsonl").exists():
            self.write("publishers.jsonl", "".join(json.dumps(row) + "\n" for row in rows))

    def larkspur(self, role: str, secrets: Path, released: str | None) -> Path:
        node = self.node
        lines = [f'address = "{node["udp"]}"', f'city = "{node["city"]}"']
        lines += [f'admin = "{address(node, "admin")}"', f'secrets = "{secrets}"']
        lines += [f"index = {node['index']}"] if "index" in node else []
        for each in self.nodes:
            if each["role"] == "intake" and "index" not in each:
                lines += ["[[intakes]]", f'city = "{each["city"]}"', f'address = "{each["udp"]}"']
        listen = f'listen = "{address(node)}"'
        data = f'data = "{self.data}"'
        shields = f'shields = ["http://{self.shield}"]' if self.shield else ""
        sections = {
            "intake": [listen, data],
            "edge": [listen, shields, "" if released else data],
            "agent": [f'gate = "{self.run}/gate"', f'checkpoint = "{self.data}/checkpoint"'],
        }
        return self.write("config.toml", "\n".join([*lines, f"[{role}]", *sections[role], ""]))

    def await_gate(self) -> None:
        """As deploy/agent.conf orders the two: a copy that is read while there is no gate is fetched again."""
        deadline = time.monotonic() + 10
        while not (self.run / "gate").exists():
            if time.monotonic() > deadline:
                raise TimeoutError(f"the agent of {self.node['name']} made no gate")
            time.sleep(0.02)

    def varnish(self) -> list[str | Path]:
        vcl = f"""vcl 4.1;
include "{self.modules}/larkspur.vcl";
backend origin {{ .host = "{self.origin}"; }}
sub vcl_init {{ larkspur.use_gate("{self.run}/gate"); }}
"""
        if self.shield:
            vcl += f"""backend shield {{
    .host = "{self.shield}";
    .first_byte_timeout = 5s;
    .probe = {{
        .request = "GET / HTTP/1.1" "Host: shield" "Larkspur-Demand: probe" "Connection: close";
        .expected_response = 403;
    }}
}}
sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}
"""
        words: list[str | Path] = ["varnishd", "-F", "-j", "none", "-T", "none", "-a", address(self.node)]
        words += ["-n", self.data / "varnish", "-f", self.write("varnish.vcl", vcl)]
        # Varnish itself restarts if the wall clock steps back by more than `clock_step`.
        return [*words, "-p", f"vmod_path={self.modules}", "-p", "clock_step=7200"]

    def nginx(self) -> list[str | Path]:
        to_shield = f"larkspur_shield http://{self.shield};" if self.shield else ""
        config = f"""load_module {self.modules}/ngx_http_larkspur_module.so;
daemon off;
user root;
worker_processes 2;
pid nginx.pid;
events {{ worker_connections 8192; }}
http {{
    larkspur_gate {self.run}/gate;
    access_log off;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    proxy_cache_path {self.data}/cache keys_zone=pages:16m inactive=1d use_temp_path=off;
    upstream origin {{ server {self.origin}; {to_shield} }}
    server {{
        listen {address(self.node)};
        proxy_set_header Host $host;
        proxy_cache pages;
        proxy_cache_key $host$request_uri;
        proxy_cache_lock on;
        add_header Cache-Status $larkspur_cache_status always;
        location / {{ proxy_pass http://origin; }}
    }}
}}
"""
        return ["nginx", "-e", "stderr", "-p", self.run, "-c", self.write("nginx.conf", config)]
