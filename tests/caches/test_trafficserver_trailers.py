"""Tags that follow a body."""

import threading

from known_issue import known_issue
from traffic_server import Config
from traffic_server_case import PLAIN, Case


class Trailers(Case):
    def assert_tag_is_purged(self, **headers: str) -> None:
        site, (path, page) = self.start(Config(PLAIN)), self.page("", Transfer_Encoding="chunked", **headers)
        site.warm(self.page("ready")[0])
        page.text, page.unfinished_until = "3\r\nold\r\n0\r\nSurrogate-Key: late\r\n\r\n", threading.Event()
        page.unfinished_until.set()
        self.assertEqual([site.get(path).body for _ in range(3)], [b"old"] * 3)
        page.text = page.text.replace("old", "new")
        self.cluster.purge(tags=["late"])
        self.assertEqual(site.get(path).body, b"new", "the old page stays")

    def test_a_purge_reaches_a_tag_in_an_announced_trailer(self) -> None:
        self.assert_tag_is_purged(Trailer="Surrogate-Key")

    @known_issue("the old page stays")
    def test_a_purge_reaches_a_tag_in_a_trailer_that_was_not_announced(self) -> None:
        self.assert_tag_is_purged()
