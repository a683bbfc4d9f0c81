"""Traffic Server looks a write's URL up too, but the write is no fetch."""

from unittest import mock

from contract import LONG_AGO
from rig import PAGES, Origin, Reply, send
from sites import Site
from traffic_server import Config
from traffic_server_case import PLAIN, Case, await_fallback

METHODS = "PUT", "POST", "DELETE"
CONFIGS = {"stock": Config(PLAIN), "cached POST": Config(PLAIN, {"http.cache.post_method": 1})}


def answer_write(origin: Origin) -> None:
    """With the status that the request names."""
    origin.rfile.read(int(origin.headers["Content-Length"]))
    PAGES[origin.path].requests.append(origin.headers)
    origin.send_response(int(origin.headers["Status"]))
    origin.send_header("Content-Length", "0")
    origin.end_headers()


def write(site: Site, method: str, path: str, status: int, **headers: str) -> Reply:
    return send(site.port, method, path, {"Host": "p0.example", "Status": str(status)} | headers, "text")


class Writes(Case):
    def setUp(self) -> None:
        for method in METHODS:
            self.enterContext(mock.patch.object(Origin, f"do_{method}", answer_write, create=True))

    def test_a_write_keeps_its_conditions(self) -> None:
        conditions = {"If-None-Match": "*", "If-Modified-Since": LONG_AGO}
        for name, config in CONFIGS.items():
            site = self.start(config)
            for method in METHODS:
                for purge in None, "soft", "hard":
                    with self.subTest(name, method=method, purge=purge):
                        path, page = self.page(f"{name}/{method}/{purge}")
                        site.warm(path)
                        if purge:
                            self.change(path, purge == "soft")
                        self.assertEqual(write(site, method, path, 412, **conditions).status, 412)
                        self.assertEqual({it: page.requests[-1][it] for it in conditions}, conditions)

    def test_a_refused_write_drops_no_variant(self) -> None:
        for name, config in CONFIGS.items():
            site = self.start(config)
            for method in METHODS:
                with self.subTest(name, method=method):
                    path, page = self.page(f"{name}/{method}", Vary="Team")
                    for team in "red", "blue":
                        site.warm(path, Team=team)
                    self.assertEqual(write(site, method, path, 403, Team="blue").status, 403)
                    page.version = 2
                    # A cache that is unconfirmed for a moment gets a 304, which keeps the body.
                    page.headers["ETag"] = '"1"'
                    self.assertEqual([site.get(path, Team=it).body for it in ("red", "blue")], [b"1", b"1"])

    def test_a_write_gets_no_purged_copy_for_a_304(self) -> None:
        site, (path, _) = self.start(Config(PLAIN)), self.page()
        site.warm(path)
        self.change(path)
        self.assertEqual(write(site, "POST", path, 304).status, 502)

    def test_a_write_gets_the_origins_error_where_a_reader_would_get_a_stale_copy(self) -> None:
        self.cluster.publisher("set", "p3", "--serve-stale-s", "3600")
        self.addCleanup(self.cluster.publisher, "set", "p3", "--serve-stale-s", "0")
        site = self.start(Config(PLAIN))
        path, _ = await_fallback(self, site, "p3")
        self.assertEqual(write(site, "PUT", path, 429, Host="p3.example").status, 429)
