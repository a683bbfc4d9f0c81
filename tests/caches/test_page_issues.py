"""Known issues in what the caches give their readers.

A cache that is unconfirmed for a moment revalidates, and could so hide an issue. Those tests have several rounds.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import sites
from known_issue import known_issue
from rig import PAGES, eventually, port_of, within
from sites import Site
from traffic_server import Config
from traffic_server_case import PLAIN, Case

ROUNDS = range(5)
MOVES_A_HEADER = """sub vcl_backend_response {
    set beresp.http.Content-Security-Policy = beresp.http.X-Policy;
    unset beresp.http.X-Policy;
}"""


class KnownIssues(Case):
    @known_issue("it has the old headers")
    def test_traffic_server_takes_the_headers_of_a_304_that_sets_a_cookie(self) -> None:
        site = self.start(Config(PLAIN))
        for number in ROUNDS:
            path, page = self.page(number, X_Robots_Tag="all")
            site.warm(path)
            page.headers = {"X-Robots-Tag": "noindex", "Set-Cookie": "session=1"}
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            self.assertEqual(site.get(path).headers["X-Robots-Tag"], "noindex", "it has the old headers")

    @known_issue("the header is lost")
    def test_a_soft_purge_keeps_a_header_that_vcl_has_moved(self) -> None:
        site = self.enterContext(sites.varnish(sites.beside(self.cluster), MOVES_A_HEADER))
        for number in ROUNDS:
            path, page = self.page(number, X_Policy="strict")
            site.warm(path)
            page.headers = {}
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            policy = site.get(path).headers["Content-Security-Policy"]
            # Only a 304 may leave the header out.
            if page.requests[-1]["If-None-Match"]:
                self.assertEqual(policy, "strict", "the header is lost")

    @known_issue("the old copy has stayed")
    def test_an_nginx_bypass_ends_the_copy_whose_successor_is_kept_out(self) -> None:
        server = "proxy_cache_bypass $http_refresh; location / { proxy_pass http://origin; }"
        site = self.enterContext(sites.nginx(sites.beside(self.cluster), server))
        for number in ROUNDS:
            path, page = self.page(number)
            site.warm(path)
            page.version, page.headers = 2, {"CDN-Cache-Control": "no-store"}
            self.assertEqual(site.get(path, Refresh="1").body, b"2")
            self.assertEqual(site.get(path).body, b"2", "the old copy has stayed")

    @known_issue("it is emptied")
    def test_a_wildcard_after_a_name_spares_the_rest_of_its_folder(self) -> None:
        site = Site(port_of(self.cluster.edge), self.cluster.folder)
        site.warm("/bystander", "p1.example")
        PAGES["/bystander"].text = "fetched again"
        self.cluster.purge("p1", urls=["p1.example/index.html*"])
        self.assertEqual(site.get("/bystander", "p1.example").body, b"1", "it is emptied")

    @known_issue("the reader does not get the stale copy")
    def test_varnish_serves_the_stale_copy_while_a_chunked_successor_arrives(self) -> None:
        self.cluster.publisher("set", "p2", "--serve-stale-s", "600")
        site = self.enterContext(sites.varnish(sites.beside(self.cluster), ""))
        path, page = self.page(Cache_Control="max-age=3600, stale-while-revalidate=3600")
        site.warm(path, "p2.example")
        page.version, page.text, page.unfinished_until = 2, "1\r\n2\r\n", threading.Event()
        page.headers["Transfer-Encoding"], asked = "chunked", len(page.requests)
        self.cluster.purge("p2", False, urls=[f"p2.example{path}"], soft=True)

        with ThreadPoolExecutor() as pool:

            def read_is_stale() -> bool:
                reply = pool.submit(site.get, path, "p2.example")
                return within(5, reply.done) and not reply.exception() and reply.result().body == b"1"

            try:
                eventually("it is fetched", lambda: not read_is_stale() or len(page.requests) > asked)
                is_held = within(5, lambda: not read_is_stale())
                self.assertFalse(is_held, "the reader does not get the stale copy")
            finally:
                page.unfinished_until.set()
