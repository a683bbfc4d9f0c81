"""A Varnish child whose shield has found tags in a trailer."""

import contextlib
import unittest
from unittest import mock

import sites
import test_children
from rig import PAGES, SMALL_WORLD, Cluster, Origin, port_of


class Trailers(unittest.TestCase):
    def test_the_page_is_whole_and_a_purge_of_its_tag_reaches_it(self) -> None:
        cluster = Cluster(self.enterContext(contextlib.ExitStack()), "varnish", f"{SMALL_WORLD} --shield oc")
        cluster.gate = cluster.gate_of(next(edge for edge in cluster.edges if edge.get("cache")))
        shield = next(port_of(edge) for edge in cluster.edges if not edge.get("cache"))
        vcl = f"""backend shield {{ .host = "127.0.0.1:{shield}"; }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}"""
        child = self.enterContext(sites.varnish(sites.beside(cluster), vcl))
        for server in sites.Site(shield, cluster.folder), child:
            server.warm("/ready")
        paths = ["/trailed/once", "/trailed/twice", "/trailed/twice"]
        with mock.patch.object(Origin, "do_GET", test_children.send_late_tags):
            for path in paths:
                reply, PAGES[path].text = child.get(path), "new"
                self.assertEqual((reply.body, reply.headers["Trailer"]), (b"old", None))
        cluster.purge(tags=["late"])
        self.assertEqual({child.get(path).body for path in paths}, {b"new"})
