"""A Varnish child whose shield has found tags in a trailer."""

import contextlib
import http.client
import itertools
import threading
import time
import unittest
from collections.abc import Iterator
from unittest import mock

import sites
import test_children
from joiners import PLAIN_ANSWER, WAYS_TO_ASK, ask, holding_trailers, is_old_and_whole, joiner_gets_old_page
from known_issue import known_issue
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

    def gets_old_page(self, way: str, first: sites.Site) -> bool:
        """Whether the child's reader does who comes after the purge of a tag that is yet to arrive for `first`."""
        path = f"/trailed/{way}/{first.port}"
        PAGES[path].text, PAGES[path].headers["ETag"] = "new", '"new"'
        PAGES[f"{path}-whole"].text = f'<p><esi:include src="{path}"/>'
        with holding_trailers() as may_end:
            ask(self, first, path)
            with mock.patch.object(Origin, "do_GET", PLAIN_ANSWER):
                self.cluster.purge(tags=["late"])
                if way != "fragment":
                    joiner = ask(self, self.child, path, way)
                else:
                    joiner = ask(self, self.child, f"{path}-whole")
                    # Nothing shows when the page has asked for its fragment. If that is later, this only shows less.
                    time.sleep(0.3)
                may_end.set()
                return is_old_and_whole(joiner)

    def test_no_reader_who_comes_after_the_purge_gets_the_old_page_whole(self) -> None:
        ways = [*WAYS_TO_ASK, "head", "fragment"]
        for place, first in ("child", self.child), ("shield", self.start_child()):
            old = [way for way in ways if self.gets_old_page(way, first)]
            self.assertEqual(old, [], f"they joined at the {place}")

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

    def test_an_esi_page_that_joins_a_fragment_with_tags_in_its_trailer_has_all_of_it(self) -> None:
        lengths: list[int] = []
        for attempt in range(60):
            if len(lengths) == 5:
                break
            path = f"/trailed/included/{attempt}"
            PAGES[path].text, PAGES[f"{path}-whole"].text = "old" * 20_000, f'<p><esi:include src="{path}"/>'
            self.child.warm("/ready")
            with self.cluster.paused():
                with holding_trailers() as may_end:
                    ask(self, self.child, path)
                    with mock.patch.object(Origin, "do_GET", PLAIN_ANSWER):
                        page = ask(self, self.child, f"{path}-whole")
                    # Nothing shows when the page has asked for its fragment. If that is later, this only shows less.
                    time.sleep(0.3)
                    may_end.set()
                    length = len(page.read())
                # An unconfirmed child would join at the shield instead. A frozen agent renews no lease.
                if self.child.get("/ready").is_hit:
                    lengths.append(length)
        self.assertEqual(set(lengths), {60_003})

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

    @known_issue("the purged page was served")
    def test_without_a_shield_a_joiner_gets_no_purged_page_by_a_304(self) -> None:
        site = self.enterContext(sites.varnish(sites.beside(self.cluster), ""))
        is_old = joiner_gets_old_page(self, self.cluster, site, site, "conditional")
        self.assertFalse(is_old, "the purged page was served")
