"""A cache whose backend has the module too, and is no shield. It keeps a reply unless a cache there had a part in it."""

import contextlib
import unittest
from typing import ClassVar

import sites
from rig import PAGES, Cluster, Page, eventually
from sites import Site

NO_STATUS = "add_header Other 1;"
NGINX = f"""proxy_set_header Host $host;
    location /cached {{ proxy_pass http://origin; {NO_STATUS} }}
    location /uncached {{ proxy_pass http://origin; proxy_cache off; }}
    location /assembled {{ proxy_pass http://origin; proxy_cache off; ssi on; }}"""
VCL = """sub vcl_recv { if (req.url !~ "^/cached") { return (pass); } }
    sub vcl_backend_response { set beresp.do_esi = bereq.url ~ "^/assembled"; }
    sub vcl_deliver { if (req.url ~ "^/cached") { unset resp.http.Cache-Status; } }"""
FRONT_NGINX = """rewrite ^/renamed(.*) /cached$1;
    location / { proxy_pass http://origin; proxy_set_header Host $host; }"""
FRONT_VCL = 'sub vcl_recv { set req.url = regsub(req.url, "^/renamed", "/cached"); }'
INCLUDES = {
    "nginx": '<!--# include virtual="/cached/part" -->',
    "varnish": '<esi:include src="/cached/part"/>',
}


class Stacked(unittest.TestCase):
    cluster: ClassVar[Cluster]
    pairs: ClassVar[dict[tuple[str, str], Site]]

    @classmethod
    def setUpClass(cls) -> None:
        stack = cls.enterClassContext(contextlib.ExitStack())
        cls.cluster = Cluster(stack, "nginx")
        place = sites.beside(cls.cluster)
        cls.pairs = {}
        for name, inner in ("nginx", sites.nginx(place, NGINX)), ("varnish", sites.varnish(place, VCL)):
            front = sites.Place(place.folder, place.gate, stack.enter_context(inner).port)
            cls.pairs["nginx", name] = stack.enter_context(sites.nginx(front, FRONT_NGINX))
            cls.pairs["varnish", name] = stack.enter_context(sites.varnish(front, FRONT_VCL))

    def kept(self, start: str, **headers: str) -> set[tuple[str, str]]:
        found = set()
        for (outer, inner), site in self.pairs.items():
            PAGES[path := f"{start}/{outer}/{inner}"] = Page(text=f"<p>{INCLUDES[inner]}", headers=headers)
            replies = [site.get(path) for _ in range(3)]
            self.assertEqual({reply.status for reply in replies}, {200})
            if replies[-1].headers.get_all("Cache-Status", [])[-1].endswith("; hit"):
                found.add((outer, inner))
        return found

    def test_a_reply_of_a_cache_is_not_kept_though_it_has_no_tags_or_status(self) -> None:
        self.assertEqual(self.kept("/cached"), set())

    def test_nor_is_a_page_with_a_cached_fragment(self) -> None:
        self.assertEqual(self.kept("/assembled"), set())

    def test_a_reply_that_was_only_passed_on_is_kept(self) -> None:
        self.assertEqual(self.kept("/uncached"), set(self.pairs))

    def test_unless_it_has_lost_its_tags(self) -> None:
        behind_nginx = {pair for pair in self.pairs if pair[1] == "nginx"}
        self.assertEqual(self.kept("/uncached/tagged", xkey="red"), behind_nginx)

    def test_a_page_that_is_renamed_in_front_is_purged_only_by_its_inner_url_or_its_tags(self) -> None:
        """The guarantees assume no such renaming, since the cache behind never sees the reader's URL."""
        for (outer, inner), site in self.pairs.items():
            asked, stored = (f"/{start}/{outer}/{inner}/page" for start in ("renamed", "cached"))
            page = PAGES[stored] = Page(headers={"Surrogate-Key": "page"})
            versions = [site.get(asked).body]
            for urls, tags in ([f"p0.example{stored}"], []), ([], ["page"]):
                page.version += 1
                self.cluster.purge(urls=urls, tags=tags)
                versions.append(site.get(asked).body)
            self.assertEqual(versions, [b"1", b"2", b"3"], (outer, inner))

            def is_cached(site: Site = site, asked: str = asked, page: Page = page) -> bool:
                page.requests.clear()
                return site.get(asked).status == 200 and not page.requests

            eventually("the cache behind has it", is_cached)
            page.version += 1
            self.cluster.purge(urls=[f"p0.example{asked}"])
            self.assertEqual(site.get(asked).body, b"3", (outer, inner))
