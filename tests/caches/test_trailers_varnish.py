"""A Varnish child whose shield has found tags in a trailer."""

import contextlib
import http.client
import threading
import unittest
from unittest import mock

import sites
import test_children
from rig import PAGES, SMALL_WORLD, Cluster, Origin, port_of


class Trailers(unittest.TestCase):
    def setUp(self) -> None:
        cluster = Cluster(self.enterContext(contextlib.ExitStack()), "varnish", f"{SMALL_WORLD} --shield oc")
        cluster.gate = cluster.gate_of(next(edge for edge in cluster.edges if edge.get("cache")))
        shield = next(port_of(edge) for edge in cluster.edges if not edge.get("cache"))
        vcl = f"""backend shield {{ .host = "127.0.0.1:{shield}"; }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}"""
        child = self.enterContext(sites.varnish(sites.beside(cluster), vcl))
        for server in sites.Site(shield, cluster.folder), child:
            server.warm("/ready")
        self.cluster, self.child = cluster, child

    def test_the_page_is_whole_and_a_purge_of_its_tag_reaches_it(self) -> None:
        cluster, child = self.cluster, self.child
        paths = ["/trailed/once", "/trailed/twice", "/trailed/twice"]
        with mock.patch.object(Origin, "do_GET", test_children.send_late_tags):
            for path in paths:
                reply, PAGES[path].text = child.get(path), "new"
                self.assertEqual((reply.body, reply.headers["Trailer"]), (b"old", None))
        cluster.purge(tags=["late"])
        self.assertEqual({child.get(path).body for path in paths}, {b"new"})

    def test_no_304_renews_a_copy_whose_trailer_is_yet_to_come(self) -> None:
        path, may_end = "/trailed/renewed", threading.Event()

        def answer(origin: Origin) -> None:
            head = b'Cache-Control: max-age=3600\r\nETag: "old"\r\nConnection: close\r\n'
            origin.close_connection = True
            if origin.headers["If-None-Match"]:
                origin.wfile.write(b"HTTP/1.1 304 Not Modified\r\n%s\r\n" % head)
                return
            origin.wfile.write(b"HTTP/1.1 200 OK\r\n%sTransfer-Encoding: chunked\r\n\r\n" % head)
            origin.wfile.write(b"%x\r\n%s\r\n" % (60_000, b"old" * 20_000))
            may_end.wait(30)
            origin.wfile.write(b"0\r\nSurrogate-Key: late\r\n\r\n")

        def ask() -> http.client.HTTPResponse:
            reader = http.client.HTTPConnection("127.0.0.1", self.child.port, timeout=30)
            self.addCleanup(reader.close)
            reader.request("GET", path, headers={"Host": "p0.example"})
            return reader.getresponse()

        with mock.patch.object(Origin, "do_GET", answer):
            first = ask()
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            # After a 304, Varnish would send no head until the first body had ended.
            threading.Timer(1, may_end.set).start()
            for reply in first, ask():
                self.assertEqual(len(reply.read()), 60_000)
        PAGES[path].text = "new"
        self.cluster.purge(tags=["late"])
        self.assertEqual(self.child.get(path).body[:3], b"new")
