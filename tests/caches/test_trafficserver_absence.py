"""Traffic Server leaves errands for its agent, and has room for only so many while that is away."""

import contextlib
import http.client
import re
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from rig import PATIENCE_S, Origin, eventually
from sites import Site
from traffic_server import Config
from traffic_server_case import PLAIN, Case

READERS = 8


def send_page(origin: Origin) -> None:
    tags = ",".join(f"{origin.path}-{number}" for number in range(500 * ("tagged" in origin.path)))
    head = f"HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nCache-Tag: {tags}\r\nContent-Length: 1"
    origin.wfile.write(f"{head}\r\n\r\n1".encode())
    origin.close_connection = False


def misses(site: Site, folder: str, pages: int) -> int:
    def count(first: int) -> int:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", site.port, PATIENCE_S)) as connection:
            found = 0
            for number in range(first, pages, READERS):
                connection.request("GET", f"/{folder}/{number}", headers={"Host": "p0.example"})
                (reply := connection.getresponse()).read()
                found += not re.search("; hit$|unconfirmed", reply.headers["Cache-Status"])
            return found

    with ThreadPoolExecutor(READERS) as pool:
        return sum(pool.map(count, range(READERS)))


class Absence(Case):
    def test_refetches_beyond_that_room_cost_no_other_page_its_copy(self) -> None:
        self.enterContext(mock.patch.object(Origin, "do_GET", send_page))
        storage = {"storage.config": ". 256M"}
        site = self.start(Config(PLAIN, {"cache.min_average_object_size": 1000}, files=storage))
        site.warm("/ready")
        misses(site, "news", 24_000)
        self.cluster.purge(prefixes=["p0.example/news/"])
        with self.cluster.paused():
            # Their tags take the room that is not kept for drops.
            misses(site, "tagged", 120)
            misses(site, "news", 24_000)
        site.warm("/ready")
        eventually("the other pages are hits", lambda: misses(site, "kept", 1000) == 0)
        # A drop reaches only what is older than the copy that it replaces.
        for _ in range(2):
            self.cluster.purge(prefixes=["p0.example/news/"])
            misses(site, "news", 6000)
        # The ledger mistakes about one key in a million.
        self.assertLessEqual(misses(site, "kept", 1000), 2)
