"""An nginx shield lets a child keep only what it would send to every reader of that copy."""

import unittest
from collections.abc import Iterator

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

    @known_issue("bob got alice's header")
    def test_a_header_from_a_set_that_overrides_a_map_reaches_no_other_reader(self) -> None:
        lines = "set $token $http_reader; add_header Token $token;"
        shield, got = self.shield(lines, 'map "" $token { default ""; }'), {}
        for cache, child in self.children(shield):
            self.assertEqual(
                child.get(path := f"/overridden/{cache}", Reader="alice").headers["Token"], "alice"
            )
            self.assertEqual(shield.get(path, Reader="bob").headers["Token"], "bob")
            got[cache] = child.get(path, Reader="bob").headers["Token"]
        self.assertNotIn("alice", got.values(), "bob got alice's header")
        self.assertEqual(got, dict.fromkeys(got, "bob"))

    def test_a_header_that_an_if_adds_reaches_no_other_reader(self) -> None:
        lines = "location /if/ { proxy_pass http://origin; if ($http_staff) { add_header Key secret; } }"
        for cache, child in self.children(self.shield(lines)):
            with self.subTest(path := f"/if/{cache}"):
                replies = child.get(path, Staff="yes"), child.get(path), child.get(path)
                self.assertEqual([reply.headers["Key"] for reply in replies], ["secret", None, None])
                self.assertTrue(replies[-1].is_hit)

    @known_issue("the header is missing")
    def test_a_header_that_an_if_adds_reaches_its_reader_after_another_has_read(self) -> None:
        lines = "location /if/ { proxy_pass http://origin; if ($http_staff) { add_header Key secret; } }"
        shield, got = self.shield(lines), {}
        for cache, child in self.children(shield):
            self.assertEqual(child.get(path := f"/if/later/{cache}").body, b"1")
            self.assertEqual(shield.get(path, Staff="yes").headers["Key"], "secret")
            got[cache] = child.get(path, Staff="yes").headers["Key"]
        self.assertEqual(got, dict.fromkeys(got, "secret"), "the header is missing")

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
