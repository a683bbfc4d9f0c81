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
FRONT_NGINX = """rewrite ^/renamed(.*) /cached$1; rewrite ^/moved(.*) /uncached/moved$1;
    proxy_cache_key $host$uri;
    location / { proxy_pass http://origin; proxy_set_header Host $host; }
    location /uncached/whole { proxy_pass http://origin; proxy_set_header Host $host; ssi on; }
    location /passed { proxy_pass http://origin/cached; proxy_set_header Host $host; proxy_cache off; }
    location /cached/hostless { proxy_pass http://origin; proxy_cache off; }
    location /cached/forwarded { proxy_pass http://origin; proxy_set_header X-Forwarded-Host $host; }"""
DETOURS = """location /cached/detour/ {
        proxy_set_header Host $host; proxy_intercept_errors on; error_page 404 = /file; proxy_pass http://origin;
        location /cached/detour/off/ { proxy_pass http://origin; proxy_cache off; }
        location /cached/detour/renamed/ { proxy_pass http://origin/cached/detour/; }
        location /cached/detour/renamed/off/ { proxy_pass http://origin/cached/detour/off/; proxy_cache off; }
        location /cached/detour/members/ { proxy_pass http://origin; auth_request /passed/auth; }
        location /cached/detour/mirrored/ { proxy_pass http://origin; mirror /cached/hostless; }
        location /cached/detour/bare/ { proxy_pass http://origin; larkspur_url p0.example$uri; }
        location /cached/detour/alias/ { proxy_pass http://origin; larkspur_url p0.example/en$uri; }
        location /cached/detour/alias/off/ { proxy_pass http://origin; larkspur_url p0.example/en$uri; proxy_cache off; }
    }
    location = /file { internal; return 200 file; }"""
FRONT_VCL = """sub vcl_recv {
        if (req.url ~ "^/passed") { set req.url = regsub(req.url, "^/passed", "/cached"); return (pass); }
        set req.url = regsub(regsub(req.url, "^/renamed", "/cached"), "^/moved", "/uncached/moved");
    }
    sub vcl_backend_fetch {
        if (bereq.url ~ "/forwarded") { set bereq.http.X-Forwarded-Host = bereq.http.Host; }
        if (bereq.url ~ "/forwarded|/hostless") { set bereq.http.Host = "origin"; }
    }
    sub vcl_backend_response { set beresp.do_esi = bereq.url ~ "/whole"; }"""
CAUSE = "must get the reader's URL unchanged"
INCLUDES = {
    "nginx": '<!--# include virtual="/cached/part" -->',
    "varnish": '<esi:include src="/cached/part"/>',
}


class Stacked(unittest.TestCase):
    cluster: ClassVar[Cluster]
    inner_ports: ClassVar[list[int]]
    pairs: ClassVar[dict[tuple[str, str], Site]]

    @classmethod
    def setUpClass(cls) -> None:
        stack = cls.enterClassContext(contextlib.ExitStack())
        cls.cluster = Cluster(stack, "nginx")
        place = sites.beside(cls.cluster)
        cls.pairs, cls.inner_ports = {}, []
        for name, inner in ("nginx", sites.nginx(place, NGINX)), ("varnish", sites.varnish(place, VCL)):
            front = sites.Place(place.folder, place.gate, stack.enter_context(inner).port)
            cls.inner_ports.append(front.origin_port)
            cls.pairs["nginx", name] = stack.enter_context(sites.nginx(front, FRONT_NGINX + DETOURS))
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

    def test_a_cached_page_that_is_renamed_in_front_is_refused_with_the_cause(self) -> None:
        """No purge of the reader's URL would reach the cache behind."""
        for (outer, inner), site in self.pairs.items():
            for start in "renamed", "renamed", "passed":
                reply = site.get(f"/{start}/{outer}/{inner}/page")
                self.assertEqual(reply.status, 502, (outer, inner, start))
                self.assertIn(CAUSE, site.log() if outer == "nginx" else reply.body.decode())
            self.assertEqual(site.get(f"/passed/{outer}/{inner}/page", If_None_Match='"1"').status, 502)

    def test_a_read_that_varnish_renames_and_pipes_is_refused_by_a_cache_but_not_by_an_origin(self) -> None:
        renaming = 'set {0}.url = regsub({0}.url, "^/renamed", "/cached");'
        early = f"sub vcl_recv {{ {renaming.format('req')} return (pipe); }}"
        late = f"sub vcl_recv {{ return (pipe); }} sub vcl_pipe {{ {renaming.format('bereq')} }}"
        for port in self.cluster.origin_port, *self.inner_ports:
            place = sites.Place(self.cluster.folder, self.cluster.gate, port)
            with sites.varnish(place, early) as one, sites.varnish(place, late) as other:
                statuses = {site.get("/renamed/piped").status for site in (one, other)}
                self.assertEqual(statuses, {501 if port in self.inner_ports else 200})
                self.assertEqual(one.get("/cached/piped").status, 200)

    def test_a_pipe_may_set_the_forwarded_host_unless_purges_go_by_it(self) -> None:
        vcl = """sub vcl_recv { return (pipe); }
            sub vcl_pipe { set bereq.http.X-Forwarded-Host = req.http.host; }"""
        for port in self.inner_ports:
            with sites.varnish(sites.Place(self.cluster.folder, self.cluster.gate, port), vcl) as site:
                self.assertEqual(site.get("/cached/piped").status, 200)
                reply = site.get("/cached/piped", "app.internal", X_Forwarded_Host="p0.example")
                self.assertEqual(reply.status, 501)

    def test_a_purge_reaches_a_twin_whose_host_and_path_the_config_rewrites(self) -> None:
        vcl = 'sub vcl_recv { set req.http.host = "p0.example"; set req.url = "/twin/new"; }'
        with sites.varnish(sites.beside(self.cluster), vcl) as site:
            site.warm("/twin/old", "www.p0.example")
            PAGES["/twin/new"].version = 2
            self.cluster.purge(urls=["p0.example/twin/old"])
            self.assertEqual(site.get("/twin/old", "www.p0.example").body, b"2")

    def test_a_page_that_is_renamed_but_not_cached_behind_is_served(self) -> None:
        self.assertEqual(self.kept("/moved"), set(self.pairs))

    def test_the_cache_behind_must_learn_the_readers_host_and_purges_then_reach_it(self) -> None:
        for (outer, inner), site in self.pairs.items():
            self.assertEqual(site.get("/cached/hostless").status, 502, (outer, inner))
            eventually("a host with no publisher is served", self.serves_unlisted, site)
            page = PAGES[path := f"/cached/forwarded/{outer}/{inner}"] = Page(headers={"xkey": "page"})
            versions = [site.get(path).body]
            for urls, tags in ([f"p0.example{path}"], []), ([], ["page"]):
                page.version += 1
                self.cluster.purge(urls=urls, tags=tags)
                versions.append(site.get(path).body)
            self.assertEqual(versions, [b"1", b"2", b"3"], (outer, inner))
            self.assertIsNone(site.get(path).headers["Larkspur-Asked"])

    def test_the_publishers_host_may_come_later_among_the_forwarded_ones(self) -> None:
        for (outer, inner), site in self.pairs.items():
            path = f"/cached/listed/{outer}/{inner}"
            for version in b"1", b"2":
                reply = site.get(path, "cache.internal", X_Forwarded_Host="balancer.internal, p0.example")
                self.assertEqual((reply.status, reply.body), (200, version), (outer, inner))
                PAGES[path].version += 1
                self.cluster.purge(urls=[f"p0.example{path}"])

    def serves_unlisted(self, site: Site) -> bool:
        return site.get("/cached/hostless", "unlisted.test").status == 200

    def test_a_fragment_may_come_from_the_cache_behind_by_its_own_url(self) -> None:
        PAGES["/cached/part"].text = "part"
        for (outer, inner), site in self.pairs.items():
            PAGES[path := f"/uncached/whole/{outer}/{inner}"] = Page(text=f"<p>{INCLUDES[outer]}")
            self.assertEqual(site.get(path).body, b"<p>part", (outer, inner))

    def test_a_reply_that_nginx_consumes_is_refused_if_it_was_renamed(self) -> None:
        site = self.pairs["nginx", "varnish"]
        for place in "", "off/":
            PAGES[f"/cached/detour/{place}redirect"] = Page(headers={"X-Accel-Redirect": "/file"})
            PAGES[f"/cached/detour/{place}missing"] = Page(status=404)
            for end in f"{place}redirect", f"{place}missing":
                with self.subTest(end):
                    self.assertEqual(site.get(f"/cached/detour/{end}").body, b"file")
                    reply = site.get(f"/cached/detour/renamed/{end}")
                    self.assertEqual((reply.status, reply.headers["Cache-Control"]), (502, None))

    def test_so_is_one_that_nginx_passes_over_for_another_servers(self) -> None:
        backup = self.enterContext(sites.nginx(sites.beside(self.cluster), "return 200 backup;"))
        rules = """proxy_set_header Host $host; proxy_next_upstream http_404;
            location /cached/ { proxy_pass http://both; }
            location /renamed/ { proxy_pass http://both/cached/; }
            location /renamed/off/ { proxy_pass http://both/cached/; proxy_cache off; }"""
        PAGES["/cached/passed-over"].status = 404
        for port in self.inner_ports:
            both = f"upstream both {{ server 127.0.0.1:{port}; server 127.0.0.1:{backup.port} backup; }}"
            with sites.nginx(sites.beside(self.cluster), f"proxy_cache_valid 1h; {rules}", both) as site:
                starts = "cached", "renamed", "renamed", "renamed/off"
                statuses = [site.get(f"/{start}/passed-over").status for start in starts]
                self.assertEqual(statuses, [200, 502, 502, 502])

    def test_a_consumed_reply_obeys_the_larkspur_url_of_a_location_with_no_cache(self) -> None:
        PAGES["/cached/detour/alias/off/page"] = Page(status=404)
        self.assertEqual(self.pairs["nginx", "varnish"].get("/cached/detour/alias/off/page").status, 502)

    def test_an_auth_request_or_a_mirror_may_go_to_the_cache_behind(self) -> None:
        for inner in INCLUDES:
            for place in "members", "mirrored":
                reply = self.pairs["nginx", inner].get(f"/cached/detour/{place}/{inner}")
                self.assertEqual((reply.status, reply.body), (200, b"1"), (inner, place))

    def test_a_renamed_fragment_fails_without_its_page(self) -> None:
        PAGES["/cached/price"].text = "price"
        for inner in INCLUDES:
            for start in "renamed", "passed":
                path = f"/uncached/whole/{start}/{inner}"
                PAGES[path].text = f'<p><!--# include virtual="/{start}/price" -->end'
                body = self.pairs["nginx", inner].get(path).body
                self.assertRegex(body, rb"(?s)^<p>.*502 Bad Gateway.*end$")
                self.assertNotIn(b"price", body)

    def test_larkspur_url_may_drop_the_query_but_not_name_another_page(self) -> None:
        for inner in INCLUDES:
            site = self.pairs["nginx", inner]
            for end in "page", "page?id=1", "a%20b?id=1":
                self.assertEqual(site.get(f"/cached/detour/bare/{end}").status, 200, (inner, end))
            self.assertEqual(site.get("/cached/detour/alias/page").status, 502)
            self.assertIn("larkspur_url may name no other", site.log())
