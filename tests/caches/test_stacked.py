"""A cache whose backend has the module too, and is no shield. It keeps a reply unless a cache there had a part in it."""

import contextlib
import unittest
from typing import ClassVar

import sites
from rig import PAGES, Cluster, Page
from sites import Site

NO_STATUS = "add_header Other 1;"
NGINX = f"""proxy_set_header Host $host;
    location /cached {{ proxy_pass http://origin; {NO_STATUS} }}
    location /uncached {{ proxy_pass http://origin; proxy_cache off; }}
    location /assembled {{ proxy_pass http://origin; proxy_cache off; ssi on; }}"""
VCL = """sub vcl_recv { if (req.url !~ "^/cached") { return (pass); } }
    sub vcl_backend_response { set beresp.do_esi = bereq.url ~ "^/assembled"; }
    sub vcl_deliver { if (req.url ~ "^/cached") { unset resp.http.Cache-Status; } }"""
INCLUDES = {
    "nginx": '<!--# include virtual="/cached/part" -->',
    "varnish": '<esi:include src="/cached/part"/>',
}


class Stacked(unittest.TestCase):
    pairs: ClassVar[dict[tuple[str, str], Site]]

    @classmethod
    def setUpClass(cls) -> None:
        stack = cls.enterClassContext(contextlib.ExitStack())
        place = sites.beside(Cluster(stack, "nginx"))
        cls.pairs = {}
        for name, inner in ("nginx", sites.nginx(place, NGINX)), ("varnish", sites.varnish(place, VCL)):
            front = sites.Place(place.folder, place.gate, stack.enter_context(inner).port)
            plain = "location / { proxy_pass http://origin; proxy_set_header Host $host; }"
            cls.pairs["nginx", name] = stack.enter_context(sites.nginx(front, plain))
            cls.pairs["varnish", name] = stack.enter_context(sites.varnish(front, ""))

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
