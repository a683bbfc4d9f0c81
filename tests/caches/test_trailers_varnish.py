"""A Varnish child whose shield has found tags in a trailer."""

import contextlib
import http.client
import threading
import unittest
from collections.abc import Iterator
from unittest import mock

import sites
import test_children
from joiners import WAYS_TO_ASK, ask, is_old_and_whole
from known_issue import known_issue
from rig import PAGES, PATIENCE_S, SMALL_WORLD, Cluster, Origin, port_of

PLAIN_ANSWER = Origin.do_GET


@contextlib.contextmanager
def holding_trailers() -> Iterator[threading.Event]:
    """The origin sends each body at once, and a tag after it when the event is set or the block ends."""
    may_end = threading.Event()

    def answer(origin: Origin) -> None:
        head = b'Cache-Control: max-age=3600\r\nETag: "old"\r\nConnection: close\r\n'
        origin.close_connection = True
        if origin.headers["If-None-Match"]:
            origin.wfile.write(b"HTTP/1.1 304 Not Modified\r\n%s\r\n" % head)
            return
        origin.wfile.write(b"HTTP/1.1 200 OK\r\n%sTransfer-Encoding: chunked\r\n\r\n" % head)
        origin.wfile.write(b"%x\r\n%s\r\n" % (60_000, b"old" * 20_000))
        may_end.wait(PATIENCE_S)
        origin.wfile.write(b"0\r\nSurrogate-Key: late\r\n\r\n")

    with mock.patch.object(Origin, "do_GET", answer):
        try:
            yield may_end
        finally:
            may_end.set()


class Trailers(unittest.TestCase):
    def setUp(self) -> None:
        cluster = Cluster(self.enterContext(contextlib.ExitStack()), "varnish", f"{SMALL_WORLD} --shield oc")
        cluster.gate = cluster.gate_of(next(edge for edge in cluster.edges if edge.get("cache")))
        shield = next(port_of(edge) for edge in cluster.edges if not edge.get("cache"))
        vcl = f"""backend shield {{ .host = "127.0.0.1:{shield}"; }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}
            sub vcl_backend_response {{ set beresp.do_esi = bereq.url ~ "-whole$"; }}"""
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
        path = "/trailed/renewed"
        with holding_trailers() as may_end:
            first = ask(self, self.child, path)
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            # After a 304, Varnish would send no head until the first body had ended.
            threading.Timer(1, may_end.set).start()
            for reply in first, ask(self, self.child, path):
                self.assertEqual(len(reply.read()), 60_000)
        PAGES[path].text = "new"
        self.cluster.purge(tags=["late"])
        self.assertEqual(self.child.get(path).body[:3], b"new")

    def gets_old_page(self, way: str, attempt: int = 0) -> bool:
        """Whether a reader does who comes after the purge of a tag that is yet to arrive."""
        path = f"/trailed/{way}/{attempt}"
        PAGES[path].text, PAGES[path].headers["ETag"] = "new", '"new"'
        PAGES[f"{path}-whole"].text = f'<p><esi:include src="{path}"/>'
        with holding_trailers():
            ask(self, self.child, path)
            with mock.patch.object(Origin, "do_GET", PLAIN_ANSWER):
                self.cluster.purge(tags=["late"])
                joiner = (
                    ask(self, self.child, f"{path}-whole")
                    if way == "fragment"
                    else ask(self, self.child, path, way)
                )
        return is_old_and_whole(joiner)

    def test_no_reader_who_comes_after_the_purge_gets_the_old_page_whole(self) -> None:
        self.assertEqual([way for way in WAYS_TO_ASK if self.gets_old_page(way)], [])

    @known_issue("a HEAD has the old page's headers")
    def test_a_head_that_comes_after_the_purge_has_the_new_headers(self) -> None:
        is_old = any(self.gets_old_page("head", attempt) for attempt in range(20))
        self.assertFalse(is_old, "a HEAD has the old page's headers")

    @known_issue("an ESI page has the old fragment")
    def test_an_esi_page_that_comes_after_the_purge_has_the_new_fragment(self) -> None:
        is_old = any(self.gets_old_page("fragment", attempt) for attempt in range(20))
        self.assertFalse(is_old, "an ESI page has the old fragment")

    @known_issue("the joiner's reply broke off")
    def test_a_reader_who_joins_a_page_with_tags_in_its_trailer_gets_it_whole(self) -> None:
        # A reader who comes in a moment of doubt has a fetch of its own.
        for attempt in range(20):
            with holding_trailers():
                _first, joiner = (ask(self, self.child, f"/trailed/joined/{attempt}") for _ in range(2))
            try:
                joiner.read()
            except (http.client.IncompleteRead, ConnectionError):
                self.fail("the joiner's reply broke off")
