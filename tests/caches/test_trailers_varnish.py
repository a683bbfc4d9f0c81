"""Trailers at a Varnish, as a child and alone."""

import contextlib
import itertools
import threading
import time
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import sites
import test_children
from joiners import (
    OLD_BODY,
    TAG,
    arriving,
    ask,
    assert_joiners_get_their_own_page,
    assert_slow_page_is_stored,
)
from rig import PAGES, SMALL_WORLD, Cluster, Origin, eventually, port_of


class Trailers(unittest.TestCase):
    def setUp(self) -> None:
        cluster = Cluster(self.enterContext(contextlib.ExitStack()), "varnish", f"{SMALL_WORLD} --shield oc")
        cluster.edge = next(edge for edge in cluster.edges if edge.get("cache"))
        cluster.gate = cluster.gate_of(cluster.edge)
        shield = next(port_of(edge) for edge in cluster.edges if not edge.get("cache"))
        self.cluster, self.shield = cluster, shield
        sites.Site(shield, cluster.folder).warm("/ready")
        self.child = self.start_child()

    def start_alone(self, vcl: str = "") -> sites.Site:
        esi = 'sub vcl_backend_response { set beresp.do_esi = bereq.url ~ "-whole$"; }'
        return self.enterContext(sites.varnish(sites.beside(self.cluster), vcl + esi))

    def start_child(self) -> sites.Site:
        vcl = f"""backend shield {{ .host = "127.0.0.1:{self.shield}"; }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}
            sub vcl_backend_response {{
                set beresp.do_esi = bereq.url ~ "-whole$";
                if (bereq.url ~ "^/stalled/") {{ set beresp.storage = storage.Transient; }}
            }}"""
        child = self.enterContext(sites.varnish(sites.beside(self.cluster), vcl))
        child.warm("/ready")
        return child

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
        with arriving(self, self.child, path, TAG):
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            self.assertEqual(self.child.get(path).body, b"new")
        self.assertEqual([request["If-None-Match"] for request in PAGES[path].requests], [None])

    def test_no_reader_joins_a_page_that_a_trailer_calls_private_or_purged(self) -> None:
        alone = self.start_alone()
        for first, second in (self.child, self.child), (self.start_child(), self.child), (alone, alone):
            assert_joiners_get_their_own_page(self, self.cluster, first, second, has_esi=True)

    def test_a_slow_page_is_stored_though_its_other_readers_have_fetched_for_themselves(self) -> None:
        for site in self.child, self.start_alone():
            assert_slow_page_is_stored(self, site)

    def test_a_reader_whom_the_origin_refuses_goes_back_to_waiting(self) -> None:
        site = self.start_alone()

        def is_served(attempts: Iterator[int]) -> bool:
            path = f"/refused/{next(attempts)}"
            with ThreadPoolExecutor() as pool, arriving(self, site, path, b""):
                PAGES[path].status, reader = 503, pool.submit(site.get, path)
                eventually("it fetches for itself", lambda: PAGES[path].requests)
                time.sleep(0.3)
                PAGES[path].status = 200
            return reader.result().body == OLD_BODY and len(PAGES[path].requests) == 1

        eventually("it gets the first body", is_served, itertools.count())

    def test_a_whole_copy_answers_conditions_and_ranges_though_its_first_reader_stalls(self) -> None:
        def is_spared(attempts: Iterator[int]) -> bool:
            path, end = f"/stalled/{next(attempts)}", threading.Event()
            # It is too large for the sockets' buffers, and so for the rig's usual storage.
            PAGES[path].text, PAGES[path].unfinished_until = "x" * 20_000_000, end
            ask(self, self.child, path)
            end.set()
            # A second reader's body ends only once the copy is whole.
            self.child.get(path)
            replies = self.child.get(path, If_None_Match='"1"'), self.child.get(path, Range="bytes=5-9")
            if len(PAGES[path].requests) > 1:
                return False
            self.assertEqual([reply.status for reply in replies], [304, 206])
            return True

        eventually("one fetch serves all readers", is_spared, itertools.count())

    def test_esi_pages_share_the_fetch_of_a_fragment_that_is_arriving(self) -> None:
        def is_shared(attempts: Iterator[int]) -> bool:
            path = f"/untrailed/{next(attempts)}"
            PAGES[f"{path}-whole"].text = f'<p><esi:include src="{path}"/>'
            PAGES[path].text, PAGES[path].unfinished_until = "part", (end := threading.Event())
            ask(self, self.child, path)
            pages = [ask(self, self.child, f"{path}-whole") for _ in range(4)]
            end.set()
            self.assertEqual({page.read() for page in pages}, {b"<p>part"})
            return len(PAGES[path].requests) == 1

        eventually("they share it", is_shared, itertools.count())
