"""A cache that checks its copies with the origin keeps their bodies."""

import contextlib
import signal
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from machine import Site
from rig import PAGES, Cluster, Reply, eventually, port_of, send


class Unconfirmed(Site):
    """Its agent has stopped, so every read is checked with the origin."""

    def setUp(self) -> None:
        super().setUp()
        self.paths, probe = self.pages("kept", 5), self.pages("probe", 1)
        self.await_checkpoint()
        self.stop("agent", signal.SIGTERM)
        eventually("the cache is unconfirmed", lambda: not self.hits(probe))

    def assert_kept(self) -> None:
        """The origin changes each page under its ETag, so a body that is fetched again shows."""
        for path in self.paths:
            PAGES[path].version, PAGES[path].status, PAGES[path].headers["ETag"] = 2, 200, '"1"'
        eventually("it recovers", lambda: {reply.status for reply in self.read(self.paths)} == {200})
        bodies = [reply.body for reply in self.read(self.paths)]
        self.assertEqual(bodies, [b"1"] * len(self.paths), "a body was fetched again")


class OriginErrors(Unconfirmed):
    def await_turn(self, path: str, reader: int) -> None:
        """All readers of a page come at once."""

    def ride_out_errors(self, readers: int) -> None:
        def read(place: int) -> Reply:
            reader, page = divmod(place, len(self.paths))
            self.await_turn(self.paths[page], reader)
            return self.read([self.paths[page]])[0]

        release = threading.Event()
        for path in self.paths:
            PAGES[path].status, PAGES[path].hold = 503, release
        with ThreadPoolExecutor(readers * len(self.paths)) as pool:
            replies = pool.map(read, range(readers * len(self.paths)))
            eventually("the origin is asked", lambda: all(PAGES[path].requests[1:] for path in self.paths))
            # Nothing shows when a second reader has joined the waiting list.
            time.sleep(1)
            release.set()
            self.assertEqual({reply.status for reply in replies}, {503})
        self.start_agent()
        self.await_agent()

    def test_an_origin_that_fails_one_reader_costs_no_body(self) -> None:
        self.ride_out_errors(readers=1)
        self.assert_kept()

    def test_an_origin_that_fails_two_readers_at_once_costs_no_body(self) -> None:
        self.ride_out_errors(readers=2)
        self.assert_kept()


class Swept(unittest.TestCase):
    """A sweep may stand in for a hard purge that the intakes have lost."""

    def assert_no_etag_saves_a_copy(self, cache: str) -> None:
        cluster = Cluster(self.enterContext(contextlib.ExitStack()), cache)
        probe, *paths = (f"/{self.id()}/{number}" for number in range(20))

        def read(path: str) -> Reply:
            return send(port_of(cluster.edge), "GET", path, {"Host": "p0.example"})

        def warm(path: str) -> None:
            eventually(f"{path} is a hit", lambda: read(path).is_hit)

        for path in probe, *paths:
            warm(path)
            PAGES[path].version, PAGES[path].headers["ETag"] = 2, '"1"'
        # An intake sweeps if it goes on with a bare majority after a reboot.
        cluster.apply({"fault": "kill", "where": "frankfurt", "role": "intake", "for_ms": 600_000})
        cluster.apply({"fault": "kill", "where": "paris", "role": "intake", "for_ms": 100})
        eventually("a sweep comes", lambda: "purged" in read(probe).cache_status)
        bodies = set()
        for path in paths:
            warm(probe)
            # An unconfirmed cache fetches a page whole anyway. A frozen agent renews no lease, so a hit just afterwards
            # shows that the cache was confirmed throughout.
            with cluster.paused():
                body = read(path).body
                if read(probe).is_hit:
                    bodies.add(body)
        self.assertEqual(bodies, {b"2"})

    def test_no_etag_saves_a_swept_copy_in_varnish(self) -> None:
        self.assert_no_etag_saves_a_copy("varnish")

    def test_no_etag_saves_a_swept_copy_in_nginx(self) -> None:
        self.assert_no_etag_saves_a_copy("nginx")

    def test_no_etag_saves_a_swept_copy_in_traffic_server(self) -> None:
        self.assert_no_etag_saves_a_copy("trafficserver")


class UnconfirmedReboots(Unconfirmed):
    def reboot(self) -> None:
        self.await_disk()
        self.stop("cache", signal.SIGTERM)
        self.boot()

    def test_a_reboot_keeps_a_body_that_was_not_read_since_the_checkpoint(self) -> None:
        self.reboot()
        self.assert_kept()

    def test_a_reboot_keeps_a_body_that_was_checked_since_the_checkpoint(self) -> None:
        self.assertEqual(self.stale(self.paths), [])
        self.reboot()
        self.assert_kept()

    def test_a_reboot_keeps_a_body_that_was_fetched_since_the_checkpoint(self) -> None:
        self.paths = self.pages("new", 5)
        self.reboot()
        self.assert_kept()

    def test_boots_that_can_save_no_checkpoint_keep_each_others_bodies_and_none_that_is_purged(self) -> None:
        self.checkpoint.with_suffix(".larkspur-draft").mkdir()
        self.reboot()
        eventually("no checkpoint can be saved", lambda: self.details()["checkpoint_error"])
        self.paths += self.pages("new", 5)
        [purged] = self.pages("purged", 1)
        # Its ETag stays, so a 304 would keep the old body.
        PAGES[purged].headers["ETag"] = '"1"'
        self.change([purged])
        self.stop("agent", signal.SIGKILL)
        self.reboot()
        self.assert_kept()
        self.assertEqual(self.stale([purged]), [])


class Varnish(OriginErrors):
    cache = "varnish"


class Nginx(UnconfirmedReboots):
    cache = "nginx"


class TrafficServer(OriginErrors, UnconfirmedReboots):
    cache = "trafficserver"

    def await_turn(self, path: str, reader: int) -> None:
        """One that finds the copy just before another takes its lock soon gives up, and asks with no validator."""
        eventually("the first has the lock", lambda: len(PAGES[path].requests) > reader)
