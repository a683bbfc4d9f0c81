"""Each kind of cache as the child of a shield, on real processes.

A partition cuts only the protocol's links, so a child can still fetch from a shield that hears of no purge.
"""

import contextlib
import itertools
import json
import subprocess
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import ClassVar

from rig import LARKSPUR, PAGES, Cluster, Page, Reply, eventually, port_of, read_together, running, send

WORLD = """city,name,continent,lat,lon,servers,intake
paris,Paris,eu,48.9,2.4,4,0
rouen,Rouen,eu,49.4,1.1,4,0
london,London,eu,51.5,-0.1,1,0
amsterdam,Amsterdam,eu,52.4,4.9,1,1
brussels,Brussels,eu,50.8,4.4,0,1
frankfurt,Frankfurt,eu,50.1,8.7,0,1
"""
# The siblings are further children, which fill the shield.
SHIELDS, CHILDREN, SIBLINGS = "london", "paris", "rouen"


def read(port: int, path: str, host: str = "p0.example", **headers: str) -> Reply:
    named = {name.replace("_", "-"): value for name, value in headers.items()}
    return send(port, "GET", path, {"Host": host} | named)


@dataclass
class Route:
    """A page that this child fetches through the shield, as does a sibling of its kind."""

    name: str
    child: int
    sibling: int
    path: str

    @property
    def page(self) -> Page:
        return PAGES[self.path]


class TierTest(unittest.TestCase):
    cluster: ClassVar[Cluster]

    @classmethod
    def setUpClass(cls) -> None:
        stack = cls.enterClassContext(contextlib.ExitStack())
        world = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (world / "cities.csv").write_text(WORLD)
        cls.cluster = Cluster(stack, "mixed", f"--world {world} --shield {SHIELDS}")

    def ports(self, city: str) -> dict[str, int]:
        edges = (edge for edge in self.cluster.edges if edge["city"] == city)
        return {edge.get("cache", "built-in"): port_of(edge) for edge in edges}

    def routes(self, name: str, host: str = "p0.example", **headers: str) -> list[Route]:
        """One for each kind of child. Only the shield and the sibling hold the page, which is at version 1."""
        siblings, found = self.ports(SIBLINGS), list[Route]()
        for kind, port in self.ports(CHILDREN).items():
            for number in itertools.count():
                self.assertLess(number, 200, f"{kind} does not use its shield")
                probe = f"/{name}-probe/{kind}/{number}"
                read(siblings[kind], probe, host)
                read(port, probe, host)
                if len(PAGES[probe].requests) == 1:
                    break
                time.sleep(0.1)
            found.append(route := Route(kind, port, siblings[kind], f"/{name}/{kind}"))
            route.page.headers = {key.replace("_", "-"): value for key, value in headers.items()}
            self.assertEqual(read(route.sibling, route.path, host).body, b"1")
            route.page.requests.clear()
        self.assertEqual(len(found), 4)
        return found

    def assert_served(self, routes: list[Route], body: bytes, fetches: int, host: str = "p0.example") -> None:
        got = {it.name: (read(it.child, it.path, host).body, len(it.page.requests)) for it in routes}
        self.assertEqual(got, dict.fromkeys(got, (body, fetches)))

    def bodies(self, routes: list[Route], host: str = "p0.example") -> dict[str, bytes]:
        return {route.name: read(route.child, route.path, host).body for route in routes}

    def change(self, routes: list[Route]) -> None:
        for route in routes:
            route.page.version += 1

    def cut_off(self, *cities: str, seconds: float) -> None:
        self.cluster.apply({"fault": "partition", "sides": [cities, ["rest"]], "for_ms": seconds * 1000})


class Purges(TierTest):
    def test_a_child_fills_from_its_shield_and_a_tag_purges_both(self) -> None:
        routes = self.routes("tags", Surrogate_Key="red")
        self.assert_served(routes, b"1", fetches=0)
        self.assertEqual([route.name for route in routes if not read(route.child, route.path).is_hit], [])
        self.change(routes)
        self.cluster.purge(tags=["red"])
        self.assert_served(routes, b"2", fetches=1)

    def test_a_child_never_refills_from_a_shield_that_lacks_the_purge(self) -> None:
        routes = self.routes("lagging")
        self.bodies(routes)
        self.cut_off(SHIELDS, SIBLINGS, seconds=4)
        self.change(routes)
        purge = self.cluster.purge(wait=False, prefixes=["p0.example/lagging"])
        for route in routes:
            eventually("the child has the purge", is_refilled, route)
        self.assertEqual({read(route.sibling, route.path).body for route in routes}, {b"1"}, "they lag")
        self.cluster.await_receipt(purge)
        self.assertEqual(self.bodies(routes), {route.name: b"2" for route in routes})

    def test_a_child_that_restarts_does_not_go_back_to_a_shield_that_lacks_its_purge(self) -> None:
        routes = self.routes("restarted")
        self.bodies(routes)
        self.cut_off(SHIELDS, seconds=3)
        self.change(routes)
        purge = self.cluster.purge(wait=False, prefixes=["p0.example/restarted"])
        for route in routes:
            eventually("the child has the purge", is_refilled, route)
        # The new processes hear only the shields, which are still confirmed.
        self.cut_off(SHIELDS, CHILDREN, seconds=7)
        self.cluster.apply({"fault": "kill", "where": CHILDREN, "role": "edge", "count": 4, "for_ms": 300})
        ends, old = time.monotonic() + 6, set()
        while time.monotonic() < ends:
            for route in routes:
                with contextlib.suppress(ConnectionError):
                    if read(route.child, route.path).body == b"1":
                        old.add(route.name)
        self.cluster.await_receipt(purge)
        for port in self.ports(CHILDREN).values():
            eventually("the child is back", is_hit, port)
        self.assertEqual(old, set())

    def test_a_purge_that_comes_late_removes_what_the_child_took_from_its_shield_meanwhile(self) -> None:
        routes = self.routes("late")
        self.cut_off(SHIELDS, CHILDREN, seconds=5)
        self.change(routes)
        purge = self.cluster.purge(wait=False, prefixes=["p0.example/late"])
        # By its clock, the child will date the purge well before these fetches.
        time.sleep(1.5)
        self.assert_served(routes, b"1", fetches=0)
        self.cluster.await_receipt(purge)
        self.assertEqual(self.bodies(routes), {route.name: b"2" for route in routes})

    def test_a_child_does_not_get_a_fetch_that_a_purge_has_overtaken_at_the_shield(self) -> None:
        routes, hold = self.routes("flight", Surrogate_Key="learnt-late"), threading.Event()
        self.cluster.purge(tags=["learnt-late"])
        with ThreadPoolExecutor(2 * len(routes)) as pool:
            for route in routes:
                route.page.hold = hold
                pool.submit(read, route.sibling, route.path)
                eventually("the origin is asked", route.page.requests.__len__)
                route.page.version, route.page.hold = 2, None
            self.cluster.purge(tags=["learnt-late"])
            replies = {route.name: pool.submit(read, route.child, route.path) for route in routes}
            time.sleep(0.3)
            hold.set()
            self.assertEqual({name: it.result().body for name, it in replies.items()}, self.bodies(routes))
        self.assertEqual(set(self.bodies(routes).values()), {b"2"})

    def test_a_soft_purge_reaches_the_origin_once_and_a_hard_one_trusts_no_validator(self) -> None:
        routes = self.routes("soft", Surrogate_Key="soft", ETag='"stuck"')
        self.bodies(routes)
        self.cluster.purge(tags=["soft"], soft=True)
        self.assert_served(routes, b"1", fetches=1)
        self.assert_served(routes, b"1", fetches=1)
        self.change(routes)
        self.cluster.purge(tags=["soft"])
        self.assert_served(routes, b"2", fetches=2)

    def test_a_shield_with_an_older_table_is_passed_over(self) -> None:
        routes = self.routes("table", "p4.example")
        self.bodies(routes, "p4.example")
        self.cut_off(SHIELDS, seconds=4)
        self.change(routes)
        origin = f"http://localhost:{self.cluster.origin_port}"
        self.cluster.publisher("set", "p4", "--origin", origin, "--no-wait")
        for route in routes:
            eventually("the child has the change", is_refilled, route, "p4.example")
        self.cluster.purge(tags=["a receipt covers the table"])
        self.assertEqual(self.bodies(routes, "p4.example"), {route.name: b"2" for route in routes})


class Headers(TierTest):
    def test_a_page_lives_only_once_over_both_tiers(self) -> None:
        routes = self.routes("age", Cache_Control="max-age=6, must-revalidate")
        fetched = time.monotonic()
        time.sleep(3)
        ages = {route.name: int(read(route.child, route.path).headers["Age"] or 0) for route in routes}
        # nginx states no age, with a shield or without.
        self.assertEqual([name for name, age in ages.items() if age < 2], ["nginx"], ages)
        self.change(routes)
        time.sleep(fetched + 7.5 - time.monotonic())
        # Varnish gives an expired page once more, while it revalidates.
        for _ in range(3):
            self.bodies(routes)
            time.sleep(0.1)
        self.assertEqual(self.bodies(routes), {route.name: b"2" for route in routes})

    def test_the_tiers_headers_reach_neither_readers_nor_origins(self) -> None:
        routes = self.routes("private", Larkspur_Label="from the origin")
        self.cluster.purge(prefixes=["p0.example/private"])
        for route in routes:
            for reply in (read(port, route.path) for port in (route.child, route.child, route.sibling)):
                self.assertIsNone(reply.headers["Larkspur-Label"], route.name)
                self.assertEqual(len(reply.headers.get_all("Cache-Status", [])), 1, route.name)
            [asked] = route.page.requests
            self.assertEqual([name for name in asked if "larkspur" in name.lower()], [], route.name)

    def test_a_reader_who_sends_a_demand_is_refused_and_changes_nothing(self) -> None:
        [shield] = self.ports(SHIELDS).values()
        for route, demand in itertools.product(self.routes("forged"), ["probe", "A" * 32, "A" * 128]):
            for port, status in (route.child, 403 if route.name == "built-in" else 501), (shield, 403):
                reply = read(port, route.path, Larkspur_Demand=demand)
                self.assertEqual((reply.status, reply.headers["Larkspur-Label"]), (status, None), route.name)
            self.assertEqual(route.page.requests, [])

    def test_a_page_for_one_reader_passes_through_once_and_is_kept_nowhere(self) -> None:
        routes = self.routes("personal")
        for route in routes:
            route.page.headers["Cache-Control"] = "private"
        self.cluster.purge(prefixes=["p0.example/personal"])
        for fetches in 1, 2, 3:
            self.assert_served(routes, b"1", fetches)

    def test_a_purge_sent_to_the_site_goes_to_an_intake_in_its_senders_name(self) -> None:
        self.cluster.publisher("set", "p5", "--purge-from", "127.0.0.1", "--purge-at-edges")
        self.cluster.publisher("set", "p6", "--purge-from", "127.0.0.2", "--purge-at-edges")
        for cache, port in self.ports(CHILDREN).items():
            with self.subTest(cache):
                path = f"/relayed/{cache}"

                def purge(host: str, port: int = port, path: str = path, **headers: str) -> int:
                    return send(port, "PURGE", path, {"Host": host} | headers, source="127.0.0.2").status

                read(port, path, "p6.example")
                PAGES[path].version = 2
                self.assertEqual(purge("p5.example"), 403, "the cache's own address must not count")
                self.assertEqual(purge("p6.example"), 200)
                self.assertEqual(
                    purge("p5.example", Authorization=f"Bearer {self.cluster.tokens['p5']}"), 200
                )
                eventually("it is purged", lambda *place: read(*place).body == b"2", port, path, "p6.example")

    def test_a_purge_sent_to_the_site_loses_no_header_or_query_on_its_way(self) -> None:
        headers = {"Host": "p0.example", "Authorization": f"Bearer {self.cluster.tokens['p0']}"}
        for cache, port in self.ports(CHILDREN).items():
            with self.subTest(cache, lost="header"):
                reply = send(port, "BAN", "/", headers | {"xkey": "hop", "Connection": "xkey"})
                self.assertIn('"hop"', reply.headers["Larkspur-Understood"])
            with self.subTest(cache, lost="query"):
                path = f"/escaped/{cache}?x=1&y=2"
                read(port, path)
                PAGES[f"/escaped/{cache}"].version = 2
                self.assertEqual(send(port, "PURGE", path.replace("&", "&#038;"), headers).status, 200)
                eventually("it is purged", lambda *place: read(*place).body == b"2", port, path)

    def test_a_purge_reaches_a_www_twin_that_no_publisher_lists(self) -> None:
        for cache, port in self.ports(CHILDREN).items():
            # The built-in edge serves only listed hosts.
            if cache != "built-in":
                with self.subTest(cache):
                    self.assertEqual(read(port, path := f"/twin/{cache}", "www.p0.example").body, b"1")
                    PAGES[path].version = 2
                    self.cluster.purge(urls=[f"p0.example{path}"])
                    self.assertEqual(read(port, path, "www.p0.example").body, b"2")
                    self.assertEqual(read(port, "/readyz", "www.p0.example").body, b"larkspur ready\n")


class PersonalPages(TierTest):
    def test_every_reader_gets_their_own_page_if_their_edge_would_not_share_it(self) -> None:
        everyone, readers = (
            ["built-in", "varnish", "nginx", "trafficserver"],
            [f"reader-{number}" for number in range(5)],
        )
        routes = self.routes("own")

        def pages(route: Route) -> list[list[str]]:
            return [read_together(route.child, route.path, readers) for _ in range(2)]

        for name, value, obeyed_by in (
            ("Cache-Control", "private", everyone),
            ("Set-Cookie", "session=1", everyone),
            ("Vary", "X-Reader", everyone),
            ("Surrogate-Control", "no-store", everyone),
            ("CDN-Cache-Control", "no-store", everyone),
            ("Edge-Control", "no-store", everyone),
            ("X-Accel-Expires", "0", ["nginx"]),
        ):
            with self.subTest(name), ThreadPoolExecutor(len(routes)) as pool:
                chosen = [route for route in routes if route.name in obeyed_by]
                for route in chosen:
                    PAGES[route.path] = Page(is_personal=True, headers={name: value})
                self.cluster.purge(prefixes=["p0.example/own"])
                got = zip(chosen, pool.map(pages, chosen), strict=True)
                self.assertEqual({route.name: it for route, it in got if it != [readers] * 2}, {})


class Revocation(TierTest):
    def test_the_rest_keep_their_hits_and_their_shields_and_revoked_caches_lose_both(self) -> None:
        self.cluster.publisher("set", "p5", "--purge-from", "127.0.0.1", "--purge-at-edges")
        routes = self.routes("revoked")
        self.bodies(routes)
        by_kind = {edge.get("cache"): edge for edge in self.cluster.edges if edge["city"] == CHILDREN}
        lost, kept = port_of(by_kind["varnish"]), port_of(by_kind["nginx"])
        ours = [route for route in routes if route.child != lost]
        with running(
            LARKSPUR, "node", "revoke", "--dir", self.cluster.folder, by_kind["varnish"]["name"]
        ) as revoke:
            while revoke.poll() is None:
                self.assertEqual([it.name for it in ours if not read(it.child, it.path).is_hit], [])
                time.sleep(0.05)
            self.assertEqual(revoke.returncode, 0)

        self.assertEqual([it.name for it in routes if it.child == lost and read(lost, it.path).is_hit], [])
        purged = {port: send(port, "PURGE", "/", {"Host": "p5.example"}).status for port in (lost, kept)}
        self.assertEqual(purged, {lost: 403, kept: 200})
        self.change(ours)
        self.cluster.purge(prefixes=["p0.example/revoked"])
        for route in ours:
            read(route.sibling, route.path)
            route.page.requests.clear()
        self.assert_served(ours, b"2", fetches=0)


class Outages(TierTest):
    def test_a_shield_that_is_dead_or_frozen_is_passed_over_and_then_used_again(self) -> None:
        for fault, seconds in ("kill", 3), ("pause", 9):
            with self.subTest(fault), ThreadPoolExecutor(9) as pool:
                routes = self.routes(fault)
                where = {"where": SHIELDS, "role": "edge", "count": 1}
                self.cluster.apply({"fault": fault, "for_ms": seconds * 1000} | where, "both")
                ends = time.monotonic() + seconds
                # Varnish learns of a frozen shield only by its probe.
                time.sleep(seconds / 3)
                self.change(routes)
                bodies = pool.map(lambda route: read(route.child, route.path).body, routes)
                self.assertEqual(set(bodies), {b"2"})
                time.sleep(max(0, ends - time.monotonic()))
                for port in self.ports(SHIELDS).values():
                    eventually("the shield is back", is_hit, port)
        self.routes("back")

    def test_with_no_majority_the_children_share_their_shields_revalidation(self) -> None:
        self.cluster.publisher("set", "p2", "--staleness-bound-s", "2")
        routes = self.routes("shared", "p2.example")
        self.bodies(routes, "p2.example")
        self.cut_off(SHIELDS, CHILDREN, seconds=8)
        time.sleep(2)
        self.change(routes)
        self.assert_served(routes, b"2", fetches=1, host="p2.example")
        # An nginx child asks its shield for nearly every read.
        for route in (it for it in routes if it.name == "nginx"):
            route.page.requests.clear()
            began = time.monotonic()
            with ThreadPoolExecutor(4) as pool:
                for _ in range(80):
                    pool.submit(read, route.child, route.path, "p2.example")
            # Twenty a second, and as many for those who just missed one.
            self.assertLess(len(route.page.requests), 2 + 40 * (time.monotonic() - began), route.name)
        self.cluster.purge(tags=["healed"])

    def test_the_benchmarks_checker_finds_no_fault(self) -> None:
        options = (
            f"bench {Path(__file__).with_name('tiers.toml')} --cache mixed --shield london --seed 1 --json"
        )
        outcome = subprocess.run([LARKSPUR, *options.split()], capture_output=True, text=True, check=False)
        self.assertTrue(outcome.stdout, outcome.stderr)
        report = json.loads(outcome.stdout)
        self.assertEqual(report["safety_violations"], 0, report)
        self.assertGreater(report["bystander_hit_ratio"], 0.5, "the cache must be in use")


def is_refilled(route: Route, host: str = "p0.example") -> bool:
    return not read(route.child, route.path, host).is_hit


def is_hit(port: int) -> bool:
    with contextlib.suppress(OSError):
        return read(port, "/alive").is_hit
    return False
