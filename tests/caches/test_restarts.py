"""Copies outlive the agent, and none is stale after its absence."""

import signal
from concurrent.futures import ThreadPoolExecutor

from machine import HOSTS, Site
from rig import PAGES, Reply, eventually, send


class AgentRestarts(Site):
    def test_an_agent_that_stops_or_is_killed_keeps_every_unpurged_copy(self) -> None:
        kept = self.pages("kept", 1000)
        for how in signal.SIGTERM, signal.SIGKILL:
            before, during, after = (self.pages(f"{how}-{when}") for when in ("before", "during", "after"))
            self.change(before)
            self.await_new(before)
            self.stop("agent", how)
            self.change(during)
            self.start_agent()
            self.await_agent()
            self.assertEqual(self.stale(during), [])
            self.assertEqual(self.hits(kept + before + after), len(kept + before + after))
            self.change(after)
            self.await_new(after)

    def test_an_agent_that_is_killed_amid_a_flood_of_purges_misses_none(self) -> None:
        kept, changed = self.pages("kept"), self.pages("changed", 300)
        with ThreadPoolExecutor() as pool:

            def flood() -> None:
                for path in changed:
                    PAGES[path].version += 1
                    self.purge([*(f"{path}-{number}" for number in range(400)), path])

            flooding = pool.submit(flood)
            while not flooding.done():
                self.stop("agent", signal.SIGKILL)
                self.start_agent()
                self.await_agent()
            flooding.result()
        self.stop("agent", signal.SIGKILL)
        self.start_agent()
        self.await_agent()
        self.assertEqual((self.stale(changed), self.hits(kept)), ([], len(kept)))

    def test_a_publisher_that_came_and_went_while_the_agent_was_away_leaves_no_copy(self) -> None:
        hosts = ["brief.example", "x.wild.example", "nobody.example", HOSTS[0]]
        before, during = self.pages("before", 3), self.pages("during", 3)
        for host in hosts:
            self.read(before, host)
        self.stop("agent", signal.SIGTERM)
        self.add_publisher("brief", hosts[0], "*.wild.example")
        for host in hosts:
            self.read(during, host)
        self.publisher("remove", "brief")
        self.start_agent()
        self.await_agent()
        self.assertEqual([self.hits(before + during, host) for host in hosts], [0, 0, 6, 6])
        self.stop("agent", signal.SIGTERM)
        self.start_agent()
        self.await_agent()
        self.assertEqual([self.hits(before + during, host) for host in hosts], [6] * 4)

    def test_a_gate_that_is_deleted_is_made_again(self) -> None:
        kept, changed = self.pages("kept"), self.pages("changed")
        (self.folder / "run" / "gate").unlink()
        self.change(changed)
        eventually("the gate is back", (self.folder / "run" / "gate").exists)
        self.await_agent()
        eventually("the cache attends", lambda: self.details()["cache_fault"] is None)
        self.assertEqual((self.stale(changed), self.hits(kept)), ([], len(kept)))
        eventually("a receipt counts it as applied", lambda: self.receipt()["servers"]["applied"])
        self.assertTrue(self.receipt(20)["done"])

    def test_the_metrics_count_the_keys(self) -> None:
        self.pages("counted", 50)
        lines = self.metrics()
        self.assertIn(f"larkspur_gate_keys {self.details()['gate_keys']}", lines)
        self.assertIn("larkspur_gate_shortfalls_total 0", lines)
        self.assertGreater(self.details()["gate_keys"], 100)


class ShortGate(Site):
    def test_a_gate_that_runs_short_says_so_and_stays_in_service(self) -> None:
        def readiness() -> Reply:
            return send(self.admin, "GET", "/readyz", {})

        crowd = [f"/{self.id()}/crowd/{number}" for number in range(400)]
        for page, path in enumerate(crowd):
            PAGES[path].headers["Surrogate-Key"] = " ".join(f"{page}.{number}" for number in range(100))
        self.read(crowd)
        self.assertEqual(self.hits(crowd), len(crowd))
        self.assertNotIn(b"gate_short", readiness().body)
        for batch in range(1000):
            self.purge(f"{batch}-{number}" for number in range(1000))
        self.assertLess(self.hits(crowd), len(crowd))
        eventually("the agent says so", lambda: b"gate_short" in readiness().body)
        self.assertEqual(readiness().status, 200)
        eventually("so does the intake", lambda: b"gate_short" in send(7401, "GET", "/readyz", {}).body)


class Varnish(AgentRestarts):
    cache = "varnish"


class Nginx(AgentRestarts, ShortGate):
    cache = "nginx"


class TrafficServer(AgentRestarts, ShortGate):
    cache = "trafficserver"
