"""An nginx shield lets a child keep only what it would send to every reader of that copy."""

import os
import unittest
from collections.abc import Iterator, Sequence
from pathlib import Path

import sites
from known_issue import known_issue
from nginx_case import PLAIN, needs_slice, start_cluster
from rig import PAGES, WITHHELD, Page, free_port
from sites import Site
from test_nginx_child import HOST, RANGE, SLICES, ChildTest

setUpModule = start_cluster

READERS = "alice", "bob", "alice", "bob"
TWO_LINES = {"Vary": "X-Reader", "vary": "Accept-Encoding"}
needs_sub = unittest.skipUnless(sites.nginx_has("http_sub_module"), "this nginx has no sub_filter")


class ShieldTest(ChildTest):
    def children(self, shield: Site) -> Iterator[tuple[str, Site]]:
        vcl = f"""backend shield {{ .host = "127.0.0.1:{shield.port}"; }}
            sub vcl_backend_fetch {{ larkspur.try_shield(shield); }}"""
        yield "nginx", self.child(shield.port)
        with sites.varnish(self.place, vcl) as child:
            yield "varnish", child

    def assert_tokens_are_own(self, name: str, shield: Site, readers: Sequence[str | None]) -> None:
        """The shield sends each reader's name as `Token`. A guest has none."""
        for cache, child in self.children(shield):
            with self.subTest(path := f"/{name}/{cache}"):
                replies = [child.get(path, Reader=it) if it else child.get(path) for it in readers]
                self.assertEqual([reply.headers["Token"] for reply in replies], list(readers))
                self.assertEqual(({it.body for it in replies}, len(PAGES[path].requests)), ({b"1"}, 1))

    def assert_is_kept(self, name: str, shield: Site) -> None:
        for cache, child in self.children(shield):
            with self.subTest(path := f"/{name}/{cache}"):
                self.assertEqual([child.get(path).is_hit for _ in range(2)], [False, True])


class Tailoring(ShieldTest):
    @needs_sub
    def test_what_sub_filter_fills_in_for_one_reader_reaches_no_other(self) -> None:
        for name, (lines, http) in {
            "variable": ("sub_filter TOKEN $http_reader;", ""),
            "map": ("sub_filter TOKEN $token;", "map $status $token { 200 $http_reader; }"),
            "set": ("set $upstream_token $http_reader; sub_filter TOKEN $upstream_token;", ""),
            "capture": ("if ($http_reader ~ (.+)) {} sub_filter TOKEN $1;", ""),
            "match": ("sub_filter $http_alice alice; sub_filter $http_bob bob;", ""),
        }.items():
            for cache, child in self.children(self.shield(lines, http)):
                with self.subTest(path := f"/filled/{name}/{cache}"):
                    page = PAGES[path] = Page(text="TOKEN")
                    got = [child.get(path, Reader=it, **{it: "TOKEN"}).body.decode() for it in READERS]
                    self.assertEqual((*got, len(page.requests)), (*READERS, 1))

    def test_a_header_that_is_added_for_one_reader_reaches_no_other(self) -> None:
        shield = self.shield("add_header Access-Control-Allow-Origin $http_origin;")
        for cache, child in self.children(shield):
            with self.subTest(path := f"/added/{cache}"):
                replies = [child.get(path), *(child.get(path, Origin=it) for it in READERS)]
                got = [reply.headers["Access-Control-Allow-Origin"] for reply in replies]
                self.assertEqual((*got, len(PAGES[path].requests)), (None, *READERS, 1))

    def test_a_header_from_a_map_that_is_overridden_reaches_no_other_reader(self) -> None:
        declared = 'map "" $token { default ""; }'
        lines = "set $token $http_reader; add_header Token $token;"
        self.assert_tokens_are_own("overridden", self.shield(lines, declared), [None, *READERS])
        lines = "if ($http_reader ~ (?<token>.+)) {} add_header Token $token;"
        # The last to declare a variable makes its value.
        port = free_port()
        shield = self.shield(http=f"server {{ listen 127.0.0.1:{port}; {HOST} {lines} {PLAIN} }} {declared}")
        self.assert_tokens_are_own("captured", Site(port, shield.folder), READERS)

    def test_a_header_that_an_if_adds_or_displaces_goes_to_just_its_readers(self) -> None:
        branches = "if ($http_reader = alice) { add_header Token alice; } if ($http_reader = bob) { add_header Token bob; }"
        for name, lines in {"two": branches, "idle": f"if ($http_host) {{}} {branches}"}.items():
            shield = self.shield(f"location /{name}/ {{ proxy_pass http://origin; {lines} }}")
            self.assert_tokens_are_own(name, shield, [None, *READERS, None])
        lines = "add_header Token alice; if ($http_reader != alice) { add_header Cache-Control public; }"
        shield = self.shield(f"location /displaced/ {{ proxy_pass http://origin; {lines} }}")
        self.assert_tokens_are_own("displaced", shield, ["alice", None, "alice"])

    def test_a_child_keeps_a_page_though_an_if_adds_a_header_to_other_pages_or_methods(self) -> None:
        lines = r"""location /if/ { proxy_pass http://origin;
            if ($request_method = OPTIONS) { add_header Allow GET; return 204; }
            if ($uri ~ \.woff$) { add_header Font yes; } }
            location /staff/ { proxy_pass http://origin; if ($http_staff) { add_header Key secret; }
            location /staff/kept/ { proxy_pass http://origin; } }"""
        shield = self.shield(lines)
        for path in "if", "staff/kept":
            self.assert_is_kept(path, shield)

    def test_a_redirect_that_is_rewritten_for_one_reader_leads_no_other_there(self) -> None:
        for cache, child in self.children(self.shield("proxy_redirect /home /$http_reader;")):
            with self.subTest(path := f"/moved/{cache}"):
                PAGES[path] = Page(status=301, headers={"Location": "/home"})
                got = [child.get(path, Reader=it).headers["Location"].rpartition("/")[2] for it in READERS]
                self.assertEqual(tuple(got), READERS)

    def test_a_cookie_that_the_shield_makes_reaches_no_other_reader_of_a_lax_child(self) -> None:
        child = self.child(self.shield("userid on;").port, "proxy_ignore_headers Set-Cookie;")
        self.assertEqual(len({child.get("/tracked").headers["Set-Cookie"] for _ in range(3)}), 3)

    @needs_sub
    def test_a_child_keeps_what_is_the_same_for_all_readers_or_named_in_vary(self) -> None:
        lines = """sub_filter TOKEN fixed; add_header Served "$hostname $upstream_cache_status $kind";
            add_header Cache-Control $arg_lifetime; add_header Greeting $http_x_reader; add_header Vary X-Reader;"""
        shield = self.shield(lines, "map $sent_http_content_type $kind { text/html page; }")
        for cache, child in self.children(shield):
            with self.subTest(path := f"/alike/{cache}"):
                PAGES[path].text = "TOKEN"
                replies = [child.get(path, X_Reader=it) for it in READERS]
                self.assertEqual(tuple(reply.headers["Greeting"] for reply in replies), READERS)
                self.assertEqual([(it.body, it.is_hit) for it in replies[2:]], [(b"fixed", True)] * 2)

    @needs_slice
    def test_a_download_is_whole_though_the_child_may_keep_no_slice(self) -> None:
        shield = self.shield(f"{SLICES} {RANGE} add_header Access-Control-Allow-Origin $http_origin;")
        child = self.child(shield.port, SLICES, (HOST, HOST + RANGE))
        for name, headers in {"etag": {}, "none": {"ETag": WITHHELD}}.items():
            with self.subTest(path := f"/film/{name}"):
                page = PAGES[path] = Page(text="aaaabbbbcccc", headers=headers)
                for reader in READERS:
                    reply = child.get(path, Origin=reader)
                    got = reply.body.decode(), reply.headers["Access-Control-Allow-Origin"]
                    self.assertEqual(got, (page.text, reader))


class Scripts(ShieldTest):
    def load(self, *names: str) -> None:
        self.place.modules = tuple(Path(f"/usr/lib/nginx/modules/{name}_module.so") for name in names)
        if "NGINX_SOURCE" in os.environ or not all(module.exists() for module in self.place.modules):
            self.skipTest(f"this nginx has no {names[-1]}")

    def assert_bodies_are_own(self, name: str, shield: Site) -> None:
        for cache, child in self.children(shield):
            with self.subTest(path := f"/{name}/{cache}"):
                PAGES[path].text = "TOKEN"
                got = [child.get(path, Reader=it).body for it in ("alice", "carol")]
                self.assertEqual(got, [b"alice", b"carol"])

    def test_what_lua_makes_for_one_reader_reaches_no_other(self) -> None:
        self.load("ndk_http", "ngx_http_lua")
        script = "{ ngx.header.Token = ngx.var.http_reader }"
        self.assert_tokens_are_own(
            "lua/filter", self.shield(f"header_filter_by_lua_block {script}"), [None, *READERS]
        )
        self.assert_tokens_are_own("lua/access", self.shield(f"access_by_lua_block {script}"), READERS)
        script = '{ ngx.arg[1] = ngx.arg[1]:gsub("TOKEN", ngx.var.http_reader) }'
        self.assert_bodies_are_own("lua/body", self.shield(f"body_filter_by_lua_block {script}"))
        self.assert_is_kept("lua/idle", self.shield("access_by_lua_block { return }"))

    @known_issue("the header is missing")
    def test_a_header_that_an_early_script_sets_reaches_its_reader_after_a_guest_has_read(self) -> None:
        self.load("ndk_http", "ngx_http_lua")
        child = self.child(self.shield("access_by_lua_block { ngx.header.Token = ngx.var.http_reader }").port)
        self.assertEqual(child.get("/lua/later").body, b"1")
        token = child.get("/lua/later", Reader="alice").headers["Token"]
        self.assertEqual(token, "alice", "the header is missing")

    def test_what_njs_makes_for_one_reader_reaches_no_other(self) -> None:
        self.load("ngx_http_js")
        (file := self.place.folder / "filters.js").write_text("""
            function head(r) { if (r.headersIn.Reader) r.headersOut.Token = r.headersIn.Reader; }
            function body(r, data, flags) { r.sendBuffer(data.replace("TOKEN", r.headersIn.Reader), flags); }
            export default {head, body};""")
        lines = """location /head/ { proxy_pass http://origin; js_header_filter filters.head; }
            location /body/ { proxy_pass http://origin; js_body_filter filters.body; }"""
        shield = self.shield(lines, f"js_import {file};")
        self.assert_tokens_are_own("head", shield, [None, *READERS])
        self.assert_bodies_are_own("body", shield)
        self.assert_is_kept("njs", shield)

    def test_more_set_headers_counts_as_add_header_does(self) -> None:
        self.load("ngx_http_headers_more_filter")
        alike = (
            'more_set_headers -s 200 "Server: site" "Found: $upstream_cache_status"; more_clear_headers X-*;'
        )
        self.assert_is_kept("more/alike", self.shield(alike))
        shield = self.shield(alike, 'more_set_headers "Token: $http_reader";')
        self.assert_tokens_are_own("more/variable", shield, [None, *READERS])
        lines = 'if ($http_reader) { more_set_headers "Token: alice"; }'
        shield = self.shield(f"location /more/ {{ proxy_pass http://origin; {lines} }}")
        self.assert_tokens_are_own("more/if", shield, [None, "alice", None])


class Fragments(ShieldTest):
    """Each tier takes the reader's header off a page, and leaves it on the fragment."""

    GUEST = f'{HOST} proxy_set_header Cookie "";'

    def cookies_of_fragments(self, name: str, fragment_lines: str) -> list[str]:
        PAGES[f"/{name}"].text = f'<!--# include virtual="/fragment/{name}" -->'
        both = f"ssi on; location /fragment/ {{ {fragment_lines} proxy_cache off; proxy_pass http://origin; {HOST} }}"
        shield = self.shield(f'{both} proxy_set_header Cookie "";')
        child = self.child(shield.port, both, (HOST, self.GUEST))
        self.assertEqual([child.get(f"/{name}", Cookie=it).body for it in READERS], [b"1"] * len(READERS))
        cookies = [request["Cookie"] for request in PAGES[f"/fragment/{name}"].requests]
        for site in shield, self.child(shield.port, edit=(HOST, self.GUEST)):
            self.assertEqual(site.get(f"/{name}").body, b"1", "others get the page assembled")
        self.assertEqual(len(PAGES[f"/{name}"].requests), 1)
        return cookies

    def test_a_fragment_gets_the_cookie_that_the_child_takes_off_its_page(self) -> None:
        self.assertEqual(self.cookies_of_fragments("open", ""), list(READERS))

    @known_issue("the cookie is lost")
    def test_an_internal_fragment_gets_the_cookie_that_the_child_takes_off_its_page(self) -> None:
        self.assertEqual(
            self.cookies_of_fragments("internal", "internal;"), list(READERS), "the cookie is lost"
        )


class Hosts(ShieldTest):
    def test_a_shield_whose_key_lacks_the_host_keeps_its_childrens_hosts_apart(self) -> None:
        for name, key in {"default": "", "path": "proxy_cache_key $uri$args;"}.items():
            shield = self.shield(http=key)
            for cache, child in self.children(shield):
                with self.subTest(path := f"/hosts/{name}/{cache}"):
                    page, target = PAGES[path], f"{path}?de.p0.example"
                    page.text = "french"
                    shield.get(target, "fr.p0.example")
                    for host, page.text in ("p0.example", "english"), ("de.p0.example", "german"):
                        self.assertEqual(child.get(target, host).body.decode(), page.text)
                    self.assertEqual(self.child(shield.port).get(target).body, b"english")

    def test_a_shield_whose_key_has_the_host_shares_its_own_readers_copies(self) -> None:
        shields = {it: self.shield(f"proxy_cache_key $scheme${it}$uri;") for it in ("host", "http_host")}
        for name, shield in (shields | {"shielded": self.child(free_port())}).items():
            with self.subTest(path := f"/hosts/{name}"):
                self.child(shield.port).get("/first")
                shield.get(path)
                reply = self.child(shield.port).get(path)
                self.assertEqual((reply.body, len(PAGES[path].requests)), (b"1", 1))


class Variants(ShieldTest):
    def assert_kept_apart(self, site: Site, path: str, vary: dict[str, str], fetches: int = 2) -> None:
        page = PAGES[path] = Page(is_personal=True, headers=vary)
        got = [site.get(path, X_Reader=it).body.decode() for it in READERS]
        self.assertEqual((*got, len(page.requests)), (*READERS, fetches))

    def test_every_line_of_vary_holds_at_every_tier(self) -> None:
        shield = self.shield()
        for cache, site in ("alone", shield), ("child", self.child(shield.port)):
            for name, vary, fetches in (
                ("lines", TWO_LINES, 2),
                ("tab", {"Vary": "Accept,\tX-Reader"}, 2),
                ("star", {"Vary": "Accept, *"}, 4),
            ):
                with self.subTest(path := f"/vary/{cache}/{name}"):
                    self.assert_kept_apart(site, path, vary, fetches)

    def test_a_renewed_copy_keeps_every_line_of_its_vary(self) -> None:
        site, page = self.nginx(PLAIN), PAGES["/renewed"]
        page.text, page.headers = "alice", TWO_LINES
        site.warm("/renewed", X_Reader="alice")
        self.cluster.purge(urls=["p0.example/renewed"], soft=True)
        self.assertIn("fwd-status=304; stored", site.get("/renewed", X_Reader="alice").cache_status)
        page.text = "bob"
        self.assertEqual(site.get("/renewed", X_Reader="bob").body, b"bob")

    def test_a_shield_that_ignores_vary_does_so_for_its_own_readers_only(self) -> None:
        shield = self.shield("proxy_ignore_headers Vary;")
        for cache, child in self.children(shield):
            with self.subTest(path := f"/ignored/{cache}"):
                self.assert_kept_apart(child, path, {"Vary": "X-Reader"})
                self.assertEqual(self.child(shield.port).get(path, X_Reader="bob").body, b"bob")
                own = [shield.get(path, X_Reader=it).body for it in ("carol", "dave")]
                self.assertEqual((own, len(PAGES[path].requests)), ([b"carol"] * 2, 3))

    def test_no_child_gets_a_copy_that_was_stored_without_its_vary(self) -> None:
        shield = self.shield("proxy_ignore_headers Vary;")
        child = self.child(shield.port)
        child.get("/first")
        PAGES["/older"] = Page(is_personal=True, headers={"Vary": "X-Reader"})
        shield.get("/older", X_Reader="alice")
        config = (shield.folder / "nginx.conf").read_text()
        sites.reload_nginx(shield, config.replace("proxy_ignore_headers Vary;", ""))
        self.assertEqual(child.get("/older", X_Reader="bob").body, b"bob")
