"""Downloads that Traffic Server stores range by range."""

import gzip

from rig import HANGS_UP, PAGES, Origin, OriginServer
from shielded import serving
from sites import Site
from traffic_server import Config
from traffic_server_case import COMPRESSING, PLAIN, Case

RANGES = "@plugin=cache_range_requests.so"
SLICES = f"@plugin=slice.so @pparam=--blockbytes-test=4 {RANGES}"
REST = "bytes=4-9"


class Resuming(Origin):
    def do_GET(self) -> None:
        if self.headers["If-Range"] not in (None, f'"{PAGES[self.path].version}"'):
            del self.headers["Range"]
        super().do_GET()


class Slices(Case):
    def sites(self) -> dict[str, Site]:
        port = self.enterContext(serving(OriginServer(("127.0.0.1", 0), Resuming))).server_port
        rules = {"ranges": RANGES, "slices": SLICES, "wholes": f"{SLICES} @pparam=--cache-complete-responses"}
        return {
            name: self.start(Config(f"map / http://127.0.0.1:{port}/ {it}")) for name, it in rules.items()
        }

    def test_a_download_of_a_purged_version_is_not_resumed_from_the_new_ones_ranges(self) -> None:
        for name, site in self.sites().items():
            path, page = self.page(name)
            page.text, page.version = "0123456789", 2
            for state in "fresh", "soft", "hard":
                with self.subTest(name, state=state):
                    site.warm(path, Range=REST)
                    if state != "fresh":
                        self.cluster.purge(urls=[f"p0.example{path}"], soft=state == "soft")
                    reply = site.get(path, Range=REST, If_Range='"1"')
                    self.assertEqual((reply.status, reply.body), (200, b"0123456789"))
                    site.warm(path, Range=REST, If_Range='"2"')
                    reply = site.get(path, Range=REST, If_Range='"2"')
                    self.assertEqual((reply.status, reply.body), (206, b"456789"))
            for page.status in 503, HANGS_UP:
                with self.subTest(name, status=page.status):
                    self.assertEqual(site.get(path, Range=REST, If_Range='"1"').status, page.status or 502)

    def test_no_slice_is_compressed_by_itself(self) -> None:
        rules = f"map http://p1.example/ ORIGIN/\n{PLAIN} {SLICES}"
        site, (path, page) = (
            self.start(Config(rules, {}, "compress.so compress.config", COMPRESSING)),
            self.page(),
        )
        page.text = "0123456789"
        for step in "miss", "renewal":
            self.assertEqual(site.get(path, Accept_Encoding="gzip").body, b"0123456789", step)
            site.warm(path, Accept_Encoding="gzip")
            self.assertEqual(site.get(path, Accept_Encoding="gzip", Range=REST).body, b"456789")
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        whole = site.get(path, "p1.example", Accept_Encoding="gzip")
        self.assertEqual(gzip.decompress(whole.body), b"0123456789")
