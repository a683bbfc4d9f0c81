"""A Varnish whose shield stands in for a director."""

import contextlib
import socket
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import ClassVar

import sites
from rig import PAGES, PATIENCE_S, OriginServer, eventually
from shielded import OtherSite, Shielded, serving
from sites import Site


def admin(site: Site, *words: str) -> str:
    command = ["varnishadm", "-t", str(PATIENCE_S), "-n", str(site.folder / "state")]
    return subprocess.check_output([*command, *words], text=True)


class Directors(unittest.TestCase):
    cluster: ClassVar[Shielded]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Shielded(cls.enterClassContext(contextlib.ExitStack()))

    def child(self, shield: int, director: str, lines: str = "") -> Site:
        other = self.enterContext(serving(OriginServer(("127.0.0.1", 0), OtherSite))).server_port
        vcl = f"""import directors; import std;
            backend shield {{ .host = "127.0.0.1:{shield}"; }}
            backend other {{ .host = "127.0.0.1:{other}"; }}
            sub vcl_init {{
                new origins = directors.{director}();
                origins.add_backend(origin); origins.add_backend(other);
            }}
            sub vcl_recv {{ set req.backend_hint = origins.backend(); }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield, origins.backend()); }}
            {lines}"""
        # Otherwise an idle thread keeps its VCL for a minute.
        options = ["-T", "127.0.0.1:0", "-p", "debug=+vclrel"]
        return self.enterContext(sites.varnish(sites.beside(self.cluster), vcl, *options))

    def test_a_backend_that_falls_sick_while_the_shield_is_silent_is_passed_over(self) -> None:
        shield = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        shield.settimeout(PATIENCE_S)
        child = self.child(shield.getsockname()[1], "fallback")
        with ThreadPoolExecutor() as pool:
            read = pool.submit(child.get, f"/{self.id()}")
            with shield.accept()[0]:
                admin(child, "backend.set_health", "origin", "sick")
            self.assertEqual(read.result().body, b"another site")

    def test_a_retry_by_vcl_asks_the_director_again_after_a_reply_through_the_shield(self) -> None:
        retry = (
            "sub vcl_backend_response { if (beresp.status == 404 && bereq.retries < 1) { return (retry); } }"
        )
        child, path = self.child(self.cluster.shield, "round_robin", retry), f"/{self.id()}"
        PAGES[path].status = 404
        self.assertEqual((child.get(path).body, len(PAGES[path].requests)), (b"another site", 1))

    def test_a_fetch_that_ended_with_a_rollback_keeps_nothing_of_a_vcl_that_is_discarded(self) -> None:
        rollback = "if (beresp.status == 404) { std.rollback(bereq); return (abandon); }"
        early = 'if (bereq.url ~ "early") { std.rollback(bereq); return (abandon); }'
        lines = f"sub vcl_backend_fetch {{ {early} }} sub vcl_backend_response {{ {rollback} }}"
        for name in "early", "late":
            child, path = self.child(self.cluster.shield, "fallback", lines), f"/{self.id()}"
            with self.subTest(name), ThreadPoolExecutor(3) as pool:
                child.warm(path)
                PAGES[f"{path}/{name}"].status = 404
                replies = pool.map(child.get, [f"{path}/{name}?{number}" for number in range(30)])
                self.assertEqual({reply.status for reply in replies}, {503})
                admin(child, "vcl.load", "next", str(child.folder / "site.vcl"))
                admin(child, "vcl.use", "next")
                admin(child, "vcl.discard", "boot")
                eventually("it has gone", lambda site: "boot" not in admin(site, "vcl.list"), child)
                replies = pool.map(child.get, [f"{path}?{number}" for number in range(30)])
                self.assertEqual({reply.status for reply in replies}, {200})
