"""A read that an nginx child does not cache stays in its location, and its shield does not cache it either."""

import dataclasses
from http.client import IncompleteRead

import sites
from nginx_case import start_cluster
from rig import PAGES, Page, free_port
from sites import Site
from test_nginx_child import HOST, ChildTest

setUpModule = start_cluster

DEMAND = f"{HOST} proxy_set_header Larkspur-Demand $larkspur_demand;"
FALLBACK = "error_page 502 504 = @origin;"
WAYS = {
    "off": "proxy_cache off;",
    "zone": "set $zone off; proxy_cache $zone;",
    "unbuffered": "proxy_cache off; proxy_buffering off;",
}


def location(path: str, way: str = "off", target: str = "", fallback: str = FALLBACK) -> str:
    return f"location {path} {{ {WAYS[way]} proxy_pass http://shields{target}; {DEMAND} {fallback} }}"


def members(way: str, fallback: str = FALLBACK) -> str:
    door = location("/members").replace("{", "{ auth_request /auth;")
    return door + location("= /auth", way, "/session", fallback)


class Uncached(ChildTest):
    def both_shields(self) -> dict[str, Site]:
        via = 'sub vcl_deliver { set resp.http.Via = "shield"; }'
        return {"nginx": self.shield(), "varnish": self.enterContext(sites.varnish(self.place, via))}

    def test_it_takes_no_copy_of_the_shields_and_leaves_none(self) -> None:
        for cache, shield in self.both_shields().items():
            child = self.child(shield.port, "".join(location(f"/{way}/", way) for way in WAYS))
            for way in WAYS:
                with self.subTest(path := f"/{way}/{cache}"):
                    PAGES[path] = Page(is_personal=True, headers={"Cache-Tag": "secret"})
                    self.assertEqual(shield.get(path, X_Reader="guest").body, b"guest")
                    for reader in "alice", "bob":
                        reply = child.get(path, X_Reader=reader)
                        self.assertEqual((reply.body.decode(), reply.headers["Via"]), (reader, "shield"))
                        self.assertEqual(
                            (reply.headers["Cache-Tag"], reply.headers["Larkspur-Label"]), (None, None)
                        )
                    self.assertEqual(shield.get(path).body, b"guest")
            if cache == "nginx":
                self.assertEqual(len(list((shield.folder / "cache").iterdir())), len(WAYS))

    def test_a_varnish_shield_passes_it_with_its_range(self) -> None:
        tells = 'sub vcl_pass { set req.http.Passed = "yes"; }'
        child = self.child(self.enterContext(sites.varnish(self.place, tells)).port, location("/film"))
        page = PAGES["/film"] = Page(text="0123456789")
        self.assertEqual(child.get("/film", Range="bytes=2-3").body, b"23")
        self.assertEqual([(it["Passed"], it["Range"]) for it in page.requests], [("yes", "bytes=2-3")])

    def test_a_members_permit_lets_no_guest_in(self) -> None:
        for cache, shield in self.both_shields().items():
            for way in WAYS:
                for fallback in FALLBACK, "":
                    with self.subTest(cache=cache, way=way, fallback=fallback):
                        child, got = self.child(shield.port, members(way, fallback)), []
                        for status in 200, 401, 403:
                            PAGES["/session"].status = status
                            got.append(child.get("/members").status)
                        self.assertEqual(got, [200, 401, 403])

    def test_the_origins_own_refusal_is_passed_on_and_not_asked_for_again(self) -> None:
        for cache, shield in self.both_shields().items():
            child = self.child(shield.port, location("/refused/"))
            for status in 403, 503:
                for is_framed in True, False:
                    with self.subTest(path := f"/refused/{cache}/{status}/{is_framed}"):
                        page = PAGES[path] = Page(
                            status=status, headers={} if is_framed else {"Chunked": "yes"}
                        )
                        reply = child.get(path)
                        self.assertEqual((reply.status, reply.body, len(page.requests)), (status, b"1", 1))

    def test_a_body_that_breaks_off_at_the_shield_is_not_sent_as_whole(self) -> None:
        child = self.child(self.shield().port, location("/broken/"))
        self.assertRaises((IncompleteRead, ConnectionError), child.get, "/broken/uncached")

    def test_a_shield_that_refuses_is_passed_over_but_lets_no_guest_in(self) -> None:
        place = self.place
        self.place = dataclasses.replace(place, gate=place.folder / "no-agent")
        shields = self.both_shields()
        self.place = place
        PAGES["/session"].status = 401
        for cache, shield in shields.items():
            with self.subTest(cache):
                child = self.child(shield.port, location("/passed") + members("off"))
                self.assertEqual(child.get("/members").status, 500)
                reply = child.get("/passed")
                self.assertEqual((reply.status, reply.headers["Via"]), (200, None))

    def test_a_child_with_no_agent_asks_the_origin(self) -> None:
        shields = self.both_shields()
        self.place.gate = self.place.folder / "no-agent"
        for cache, shield in shields.items():
            with self.subTest(cache):
                reply = self.child(shield.port, location("/alone")).get("/alone")
                self.assertEqual((reply.status, reply.headers["Via"]), (200, None))

    def test_a_cache_that_is_its_own_shield_asks_the_origin(self) -> None:
        port = free_port()
        child = self.child(port, f"listen 127.0.0.1:{port};" + location("/itself"))
        self.assertEqual((child.get("/itself").body, len(PAGES["/itself"].requests)), (b"1", 1))

    def test_an_nginx_shield_passes_on_a_range_and_compresses(self) -> None:
        child = self.child(self.shield("gzip on; gzip_min_length 1;").port, location("/file"))
        page = PAGES["/file"] = Page(text="aaaabbbb")
        self.assertEqual(child.get("/file", Range="bytes=4-7").body, b"bbbb")
        self.assertEqual(page.requests[0]["Range"], "bytes=4-7")
        self.assertEqual(child.get("/file", Accept_Encoding="gzip").headers["Content-Encoding"], "gzip")

    def test_an_inherited_demand_goes_to_a_shield_and_to_no_other_backend(self) -> None:
        locations = """location /inherited/shield { proxy_cache off; proxy_pass http://shields; }
            location /inherited/app { proxy_cache off; proxy_pass http://origin; }"""
        child = self.child(self.shield().port, DEMAND + locations)
        for path in "/inherited/shield", "/inherited/app":
            page = PAGES[path] = Page(is_personal=True)
            self.assertEqual(
                [child.get(path, X_Reader=it).body for it in ("alice", "bob")], [b"alice", b"bob"]
            )
            self.assertEqual([request["Larkspur-Demand"] for request in page.requests], [None, None])
