from pathlib import Path

import contract
import traffic_server
from traffic_server import Config

REMAP = """
map http://p0.example/old/ ORIGIN/new/
map http://p0.example/assembled/ ORIGIN/assembled/ @plugin=esi.so
map http://p0.example/translated ORIGIN/translated @plugin=conf_remap.so @pparam=newest.config
map / ORIGIN/
"""
RECORDS: dict[str, int | str] = {
    "exec_thread.limit": 2,
    "http.negative_caching_enabled": 1,
    "http.negative_caching_list": "404",
}
PLUGINS = """
header_rewrite.so assembled.config
cachekey.so --exclude-params=utm --include-cookies=lang --include-headers=Host
compress.so compress.config
"""
FILES = {
    # Otherwise a variant always wins over a copy with no Vary, and so is never hidden.
    "newest.config": "\n".join(
        f"CONFIG proxy.config.http.cache.ignore_accept{part}_mismatch INT 1"
        for part in ("", "_charset", "_encoding", "_language")
    ),
    "assembled.config": "cond %{READ_RESPONSE_HDR_HOOK}\ncond %{CLIENT-URL:PATH} /^assembled/\nset-header X-Esi 1",
    "compress.config": "cache true\ncompressible-content-type text/*",
}


class TrafficServer(contract.Contract):
    name = "trafficserver"
    http2_scheme = "https"
    include = '<esi:include src="http://p0.example{}"/>'

    @classmethod
    def command(cls, folder: Path, gate: Path, port: int, http2_port: int) -> list[str | Path]:
        remap = REMAP.replace("ORIGIN", f"http://127.0.0.1:{cls.cluster.origin_port}")
        Config(remap, RECORDS, PLUGINS, FILES).write(folder, gate, port, http2_port)
        return traffic_server.command(folder, "traffic_manager")

    def tearDown(self) -> None:
        self.assertNotRegex((self.folder / "log").read_text(), r"panicked|Fatal|signal (11|6)")
