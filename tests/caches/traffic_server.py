"""The files of a Traffic Server that a test runs."""

import subprocess
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from rig import LARKSPUR, MODULES

PLUGIN = LARKSPUR.with_name("larkspur.so")
SMALL = MODULES.parent / "lab/harness/src/trafficserver"
# Debian 12's esi.so never initialises its four options, so they are whatever malloc() returned.
ZEROED_MEMORY = "GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.malloc.perturb=255"
FOLLOWING: dict[str, int | str] = {
    "http.number_of_redirections": 2,
    "http.redirect.actions": "default:follow,self:follow,loopback:follow",
}


def write_certificate(folder: Path) -> Path:
    """The file has the key too."""
    words = "openssl req -x509 -newkey ec -pkeyopt group:P-256 -nodes -subj /CN=p0.example -keyout -"
    (folder / "site.pem").write_bytes(subprocess.check_output(words.split(), stderr=subprocess.DEVNULL))
    return folder / "site.pem"


@dataclass
class Config:
    remap: str
    # The names lack their `proxy.config.`.
    records: Mapping[str, int | str] = field(default_factory=dict)
    # The lines of plugin.config after Larkspur's.
    plugins: str = ""
    files: Mapping[str, str] = field(default_factory=dict)

    def write(self, folder: Path, gate: Path, port: int, tls_port: int = 0) -> None:
        listen = f"{port}:ip-in=127.0.0.1" + (f" {tls_port}:ip-in=127.0.0.1:ssl" if tls_port else "")
        tls = dict.fromkeys(["ssl.server.cert.path", "ssl.server.private_key.path"], str(folder))
        records = (SMALL / "records.config").read_text()
        for name, value in {"http.server_ports": listen, **tls, **self.records}.items():
            records += f"CONFIG proxy.config.{name} {'INT' if isinstance(value, int) else 'STRING'} {value}\n"
        own = {
            "records.config": records,
            "remap.config": self.remap,
            "plugin.config": f"{PLUGIN} --gate {gate}\n{self.plugins}",
        }
        folder.mkdir(exist_ok=True)
        if tls_port:
            own["ssl_multicert.config"] = f"dest_ip=* ssl_cert_name={write_certificate(folder).name}"
        for name, text in {
            **{it.name: it.read_text() for it in SMALL.iterdir()},
            **own,
            **self.files,
        }.items():
            (folder / name).write_text(text + "\n")


def command(folder: Path, program: str = "traffic_server") -> list[str | Path]:
    return ["env", ZEROED_MEMORY, f"TS_RUNROOT={folder}", program]
