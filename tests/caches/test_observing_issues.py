"""The known issues of a pilot that need several servers."""

import sites
import traffic_server
from known_issue import known_issue
from rig import PAGES, eventually, port_of, send, within
from test_observing import Observers, is_fronts_hit
from traffic_server_case import LUA_MISSES, scripted

OFFERS_ESI = {"Surrogate_Capability": "front=ESI/1.0"}


class KnownIssues(Observers):
    """Pages change their text and not their ETag, so that only a whole fetch shows, and no revalidation."""

    def bodies_after_the_switch(self, **reader: str) -> set[bytes]:
        """Each cache stores the old page for a front that offers ESI."""
        self.cluster.purge(tags=["unused"])
        page = PAGES[path := f"/{self.id()}"]
        caches = [sites.Site(port_of(edge), self.cluster.folder) for edge in self.caches()]
        page.text = "old"
        for cache in caches:
            cache.warm(path, **OFFERS_ESI)
        page.text = "new"
        for edge in self.caches():
            self.enforce(edge)
        self.cluster.purge(tags=["unused"])
        return {cache.get(path, **reader).body for cache in caches}

    @known_issue("the copies are gone")
    def test_the_switch_keeps_the_copies_of_a_front_that_offers_esi(self) -> None:
        self.assertEqual(self.bodies_after_the_switch(**OFFERS_ESI), {b"old"}, "the copies are gone")

    @known_issue("they get its template")
    def test_the_switch_keeps_such_a_fronts_copies_from_plain_readers(self) -> None:
        self.assertEqual(self.bodies_after_the_switch(), {b"new"}, "they get its template")

    def test_an_observing_cache_keeps_no_page_whose_tags_a_built_in_edge_has_removed(self) -> None:
        behind = next(edge for edge in self.cluster.edges if not edge.get("cache"))
        site = self.fronts(self.caches()[0], port_of(behind))[0]
        PAGES[path := f"/{self.id()}"].headers["Surrogate-Key"] = "stacked"
        eventually("the front has one with no tags", is_fronts_hit, site, f"{path}/plain")
        is_lost = within(
            10, lambda: is_fronts_hit(site, path) and not site.get(path).headers["Surrogate-Key"]
        )
        self.assertFalse(is_lost, "it is stored with no tags")

    def traffic_server(self, edge: dict[str, object], config: traffic_server.Config) -> sites.Site:
        site = sites.beside(self.cluster).new_site()
        config.write(site.folder, self.cluster.gate_of(edge), site.port)
        return self.enterContext(site.running(*traffic_server.command(site.folder)))

    @known_issue("it has skipped its cache")
    def test_an_observing_traffic_server_stays_warm_behind_an_enforcing_one(self) -> None:
        behind = next(edge for edge in self.caches() if edge["cache"] == "trafficserver")
        self.enforce(edge := next(edge for edge in self.caches() if edge != behind))
        front = self.traffic_server(edge, traffic_server.Config(f"map / http://127.0.0.1:{port_of(behind)}/"))
        for path in (f"/{self.id()}/{number}" for number in range(5)):
            self.cluster.purge(tags=["unused"])
            sites.Site(port_of(behind), self.cluster.folder).warm(path)
            PAGES[path].text = "new"
            self.assertEqual(front.get(path).body, b"1", "it has skipped its cache")

    @known_issue("a fetch counts as a stale hit")
    def test_traffic_server_counts_no_stale_hit_that_another_plugin_has_stopped(self) -> None:
        edge, rule = self.caches()[0], f"map / http://127.0.0.1:{self.cluster.origin_port}/"
        site = self.traffic_server(edge, scripted(rule, LUA_MISSES))
        # The first stamps can be lost to the sweep that a cache's start brings.
        for path in (f"/{self.id()}/{number}" for number in range(10)):
            site.warm(path)
            PAGES[path].version = 2
            self.cluster.purge(urls=[f"p0.example{path}"])
            self.assertEqual(site.get(path, Refresh="1").body, b"2")
            metrics = send(int(edge["admin"].rpartition(":")[2]), "GET", "/metrics", {}).body.decode()
            [count] = (
                it for it in metrics.splitlines() if it.startswith("larkspur_observed_stale_hits_total")
            )
            self.assertEqual(float(count.split()[1]), 0, "a fetch counts as a stale hit")
