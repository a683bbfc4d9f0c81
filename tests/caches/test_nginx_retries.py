"""An nginx child whose config tries a second server after the error that its shield has passed on."""

import contextlib
import unittest

import sites
from known_issue import known_issue
from rig import PAGES, SMALL_WORLD, Cluster, Origin, OriginServer, port_of
from shielded import OtherSite, serving
from sites import Site


class Retries(unittest.TestCase):
    def child_with(self, second: OriginServer) -> Site:
        cluster = Cluster(self.enterContext(contextlib.ExitStack()), "nginx", f"{SMALL_WORLD} --shield oc")
        cluster.gate = cluster.gate_of(next(edge for edge in cluster.edges if edge.get("cache")))
        shield = next(port_of(edge) for edge in cluster.edges if not edge.get("cache"))
        ports = cluster.origin_port, self.enterContext(serving(second)).server_port
        servers = "".join(f"server 127.0.0.1:{port} max_fails=0;" for port in ports)
        upstream = f"upstream pair {{ {servers} larkspur_shield http://127.0.0.1:{shield}; }}"
        server = "proxy_set_header Host $host; proxy_next_upstream http_404; location / { proxy_pass http://pair; }"
        (child := self.enterContext(sites.nginx(sites.beside(cluster), server, upstream))).warm("/ready")
        return child

    def test_the_second_server_is_always_asked(self) -> None:
        child = self.child_with(OriginServer(("127.0.0.1", 0), OtherSite))
        for number in range(6):
            PAGES[path := f"/elsewhere/{number}"].status = 404
            self.assertEqual(child.get(path).status, 200)

    @known_issue("a server was asked twice")
    def test_each_server_is_asked_once(self) -> None:
        child = self.child_with(OriginServer(("127.0.0.1", 0), Origin))
        # A shield that is unconfirmed for a moment may refuse a read.
        for number in range(20):
            (page := PAGES[path := f"/nowhere/{number}"]).status = 404
            child.get(path)
            self.assertEqual(len(page.requests), 2, "a server was asked twice")
