"""The module's own restarts leave no trace, whatever a VCL does to its requests.

One VCL has every edit, and a request's `Edits` header chooses among them. Each set is tried. A read that the module has
restarted must end as a plain hit of the same reader did.
"""

import contextlib
import itertools
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import ClassVar

import sites
from rig import PAGES, Cluster, Page, Reply, eventually

EDITS = {
    "a": ("recv", 'set req.http.Trail += " recv";'),
    "b": ("hash", "hash_data(req.http.Member); unset req.http.Member;"),
    "c": ("hash", 'set req.http.Trail += " hash"; hash_data(req.http.Trail); hash_data(req.restarts);'),
    "d": ("miss", 'set req.http.Trail += " miss"; unset req.http.Member;'),
    "e": ("hit", 'set req.http.Trail += " hit" + req.restarts;'),
    "f": ("pass", 'set req.http.Trail += " pass" + req.restarts;'),
    "g": ("recv", "if (req.restarts == 0) { return (restart); }"),
}
VCL = "import std;" + "\n".join(
    f'sub vcl_{step} {{ if (req.http.Edits ~ "{letter}") {{ {code} }} }}'
    for letter, (step, code) in EDITS.items()
)
VCL += """
sub vcl_hash { if (req.http.Unsteady) { hash_data(std.file_exists(req.http.Unsteady)); } }
sub vcl_hit { if (req.http.Passes) { return (pass); } }
sub vcl_backend_response { if (beresp.status == 502) { return (abandon); } }
sub vcl_deliver { set resp.http.Trail = req.http.Trail + " " + req.http.Member + " " + req.restarts + req.hash; }
"""
SETS = ["".join(chosen) for size in range(len(EDITS) + 1) for chosen in itertools.combinations(EDITS, size)]
ON_ERROR = {"Cache-Control": "max-age=3600, stale-if-error=3600"}


class Reruns(unittest.TestCase):
    cluster: ClassVar[Cluster]
    site: ClassVar[sites.Site]

    @classmethod
    def setUpClass(cls) -> None:
        stack = cls.enterClassContext(contextlib.ExitStack())
        cls.cluster = Cluster(stack, "varnish")
        cls.cluster.publisher("set", "p0", "--serve-stale-s", "3600")
        cls.site = stack.enter_context(sites.varnish(sites.beside(cls.cluster), VCL))
        probes = (f"/probe/{number}" for number in itertools.count())

        def is_in_force() -> bool:
            page = PAGES[path := next(probes)] = Page(headers=ON_ERROR)
            cls.site.warm(path)
            page.status = 500
            cls.purge_softly()
            return cls.site.get(path).status == 200

        eventually("the setting is in force", is_in_force)

    @classmethod
    def purge_softly(cls) -> None:
        cls.site.warm("/witness")
        cls.cluster.purge(wait=False, all=True, soft=True)
        eventually("the purge applies", lambda: "soft-purged" in cls.site.get("/witness").cache_status)

    def read(self, edits: str, **headers: str) -> Reply:
        return self.site.get(f"/{self.id()}/{edits}", Edits=edits, Member="alice", Trail="sent", **headers)

    def warm(self, edits: str) -> Page:
        page = PAGES[f"/{self.id()}/{edits}"] = Page(headers=ON_ERROR)
        eventually("it is a hit", lambda: self.read(edits).is_hit)
        return page

    def test_a_stale_copy_stands_in_as_a_hit_would_have(self) -> None:
        pages = {edits: self.warm(edits) for edits in SETS}
        hits = {edits: self.read(edits).headers["Trail"] for edits in SETS}
        self.purge_softly()
        for status, (edits, page) in itertools.product([503, 502], pages.items()):
            page.status, page.requests = status, []
            reply = self.read(edits)
            got = (reply.body, reply.headers["Trail"], len(page.requests))
            self.assertEqual(got, (b"1", hits[edits], 1), (status, edits))

    def test_a_revalidated_copy_is_passed_as_a_hit_would_have_been(self) -> None:
        def passed(edits: str) -> tuple[str, ...]:
            trail, asked = self.read(edits, Passes="1").headers["Trail"], pages[edits].requests[-1]
            return trail, asked["Trail"], asked["Member"]

        pages = {edits: self.warm(edits) for edits in SETS}
        hits = {edits: passed(edits) for edits in SETS}
        self.purge_softly()
        for edits in SETS:
            self.assertEqual(passed(edits), hits[edits], edits)

    def test_a_hash_that_has_changed_meanwhile_gives_an_error_and_stores_nothing(self) -> None:
        switch, path = self.site.folder / "switch", "/unsteady"
        page = PAGES[path] = Page(headers=ON_ERROR)
        self.site.warm(path, Unsteady=str(switch))
        self.purge_softly()
        page.status, page.requests, page.hold = 503, [], threading.Event()
        with ThreadPoolExecutor() as pool:
            reply = pool.submit(self.site.get, path, Unsteady=str(switch))
            eventually("the origin is asked", lambda: page.requests)
            switch.touch()
            page.status = 200
            page.hold.set()
            self.assertEqual((reply.result().status, len(page.requests)), (503, 1))
