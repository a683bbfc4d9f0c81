"""The URLs that purge a page in Traffic Server, in one tier or several."""

import gzip

import sites
from rig import PAGES, Page, eventually, port_of, send
from sites import Site
from traffic_server import FOLLOWING, Config
from traffic_server_case import (
    COMPRESSING,
    LUA_EDITING,
    LUA_MISSES,
    LUA_ORIGIN,
    PLAIN,
    RENAMING,
    Case,
    rewriting,
)

KEYED = f"{PLAIN} @plugin=cachekey.so @pparam=--exclude-params=utm"
SLICED = "@plugin=slice.so @plugin=cache_range_requests.so"


class Names(Case):
    """A reader's URL purges its page, though the cache that keeps it was asked for another."""

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.cluster.publisher("set", "p6", "--host", "www.shop.test,app.shop.test")
        port, headers = port_of(cls.cluster.edge), {"Host": "www.shop.test"}
        eventually(
            "the hosts are known", lambda: send(port, "GET", "/", headers).cache_status == "larkspur; hit"
        )

    def child(self, rule: str, parent: Config, is_proxy: bool = True) -> Site:
        records = {"http.no_dns_just_forward_to_parent": 1, "http.parent_proxy.self_detect": 0}
        line = f'dest_domain=. parent="127.0.0.1:{self.start(parent).port}" go_direct=false'
        files = {"parent.config": f"{line} parent_is_proxy={str(is_proxy).lower()}"}
        return self.start(Config(rule, RENAMING | records, files=files))

    def assert_purged(
        self, site: Site, read: str, page: Page, purged: str = "", host: str = "www.shop.test", **headers: str
    ) -> None:
        # A cache that is unconfirmed for a moment revalidates, and so could pass one round by chance.
        for _ in range(3):
            eventually("it is stored", lambda: "hit" in site.get(read, host, **headers).cache_status)
            page.version += 1
            self.cluster.purge("p6", urls=[f"www.shop.test{purged or read}"])
            self.assertEqual(int(site.get(read, host, **headers).body), page.version, "the page is old")
        self.assertEqual([name for asked in page.requests for name in asked if "Reader" in name], [])

    def test_a_parent_is_purged_by_the_path_before_and_after_remapping(self) -> None:
        rule = "map http://www.shop.test/old/ http://app.internal/"
        for is_proxy in True, False:
            site, (path, page) = self.child(rule, Config(PLAIN), is_proxy), self.page(is_proxy)
            for purged in f"/old{path}", path:
                with self.subTest(purged, is_proxy=is_proxy):
                    self.assert_purged(site, f"/old{path}", page, purged)

    def test_a_parent_is_purged_though_the_origins_host_is_the_publishers_too(self) -> None:
        site, (path, page) = self.child("map / http://app.shop.test/", Config(PLAIN)), self.page()
        self.assert_purged(site, path, page)

    def test_a_parents_slices_are_purged(self) -> None:
        parent = Config(f"map http://app.internal/ ORIGIN/ {SLICED}")
        site = self.child("map http://www.shop.test/old/ http://app.internal/", parent)
        path, page = self.page()
        self.assert_purged(site, f"/old{path}", page)

    def test_a_tier_that_only_a_remap_rule_names_is_purged(self) -> None:
        rule, (path, page) = f"map / http://127.0.0.1:{self.start(Config(PLAIN)).port}/", self.page()
        self.assert_purged(self.start(Config(rule, RENAMING)), path, page)

    def test_a_parent_that_is_asked_for_another_publishers_host_is_purged(self) -> None:
        site, (path, page) = self.child("map / http://p0.example/", Config(PLAIN)), self.page()
        self.assert_purged(site, path, page)

    def test_only_the_first_of_three_tiers_keeps_a_page_and_it_has_the_tags(self) -> None:
        port = self.cluster.origin_port
        for _ in range(3):
            site = self.start(
                Config(
                    f"map / http://127.0.0.1:{port}/", RENAMING, "compress.so compress.config", COMPRESSING
                )
            )
            port = site.port
        path, page = self.page(Cache_Tag="tiers")
        for page.version in 1, 2:
            site.warm(path, Accept_Encoding="gzip")
            reply = site.get(path, Accept_Encoding="gzip")
            self.assertEqual(int(gzip.decompress(reply.body)), page.version)
            self.assertEqual((reply.cache_status.count("fwd=bypass"), reply.headers["Cache-Tag"]), (2, None))
            self.cluster.purge(tags=["tiers"])

    def test_a_child_that_keeps_nothing_leaves_that_to_its_parent_unless_it_renames(self) -> None:
        rule = f"map / http://127.0.0.1:{self.start(Config(PLAIN)).port}/"
        self.assert_purged(self.start(Config(rule, {"http.cache.http": 0})), *self.page("pristine"))
        site, (path, page) = self.start(Config(rule, RENAMING | {"http.cache.http": 0})), self.page()
        for page.version in 1, 2, 3:
            self.assertEqual(int(site.get(path).body), page.version)

    def test_a_child_keeps_nothing_that_its_parent_has_made_of_other_pages(self) -> None:
        rules = f"map http://p0.example/made ORIGIN/made @plugin=tslua.so @pparam=made.lua\n{PLAIN}"
        parent = self.start(Config(rules, FOLLOWING, "esi.so", {"made.lua": LUA_ORIGIN}))
        site = self.start(Config(f"map / http://127.0.0.1:{parent.port}/"))
        (template, page), (moved, redirect) = self.page(X_Esi="1"), self.page("from", Location="/part")
        page.text, redirect.status = '<esi:include src="http://p0.example/part"/>', 301
        self.addCleanup(self.cluster.purge, urls=["p0.example/part"])
        self.addCleanup(PAGES.pop, "/part")
        for _ in range(3):
            for path in ["/made", template, moved] * 2:
                self.assertEqual(int(site.get(path).body.strip(b"<>")), PAGES["/part"].version, path)
            self.change("/part")

    def test_another_kind_of_cache_behind_must_get_the_readers_url(self) -> None:
        server = "location / { proxy_pass http://origin; }"
        rule = f"map / http://127.0.0.1:{self.enterContext(sites.nginx(sites.beside(self.cluster), server)).port}/"
        path, page = self.page()
        self.assert_purged(self.start(Config(rule)), path, page)
        reply = self.start(Config(rule, RENAMING)).get(path)
        self.assertEqual(reply.status, 502)
        self.assertIn(b"must get the reader's URL", reply.body)

    def test_a_reader_cannot_pass_for_a_cache_in_front(self) -> None:
        site, (path, _), (other, page) = self.start(Config(PLAIN)), self.page(Cache_Tag="a"), self.page("b")
        site.warm(other)
        for mark in "", "p0.example", "p0.example 0000000000000000", page.requests[-1]["Larkspur-Relay"]:
            site.warm(path, Larkspur_Relay=mark)
            self.assertNotIn("Cache-Tag", site.get(path, Larkspur_Relay=mark).headers)

    def test_a_reader_cannot_give_a_copy_to_another_publisher(self) -> None:
        site, (path, page) = self.start(Config(PLAIN)), self.page()
        site.warm(path, Larkspur_Reader=f"1\tp1.example{path}\tp1.example")
        asked = len(page.requests)
        self.cluster.purge("p1", urls=[f"p1.example{path}"])
        site.warm(path)
        self.assertNotIn(None, [it["If-None-Match"] for it in page.requests[asked:]])

    def test_the_cache_keys_query_and_a_redirect_count_under_a_forwarded_host(self) -> None:
        site, (path, page) = self.start(Config(KEYED, FOLLOWING)), self.page()
        moved, redirect = self.page("from", Location=path)
        redirect.status = 301
        for read, purged in (f"{path}?id=7&utm=mail", f"{path}?id=7"), (moved, path):
            with self.subTest(read):
                self.assert_purged(site, read, page, purged, "app.internal", X_Forwarded_Host="www.shop.test")

    def test_the_cache_keys_query_counts_under_each_host_that_shares_the_key(self) -> None:
        site, (path, page) = self.start(Config(KEYED, RENAMING)), self.page()
        site.warm(f"{path}?id=7", "app.shop.test")
        self.assert_purged(site, f"{path}?id=7&utm=mail", page, f"{path}?id=7")

    def test_a_redirect_counts_under_each_host_that_shares_the_key(self) -> None:
        site, (path, page) = self.start(Config(PLAIN, RENAMING | FOLLOWING)), self.page()
        moved, redirect = self.page("from", Location=path)
        redirect.status = 301
        site.warm(moved, "app.shop.test")
        self.assert_purged(site, moved, page, path)

    def test_a_path_that_is_rewritten_after_the_lookup_counts(self) -> None:
        path, page = self.page()
        script = f"""function do_remap()
            ts.hook(TS_LUA_HOOK_CACHE_LOOKUP_COMPLETE, function() ts.client_request.set_uri("{path}") end)
        end"""
        site = self.start(Config(f"{PLAIN} @plugin=tslua.so @pparam=late.lua", files={"late.lua": script}))
        self.assert_purged(site, "/short", page, path)
        site = self.start(
            Config(f"{KEYED} @plugin=tslua.so @pparam=late.lua", RENAMING, files={"late.lua": script})
        )
        site.warm("/short", "app.shop.test")
        self.assert_purged(site, "/short", page, path)

    def test_a_relative_fragment_is_purged_by_the_readers_host(self) -> None:
        records = {"http.no_dns_just_forward_to_parent": 1, "http.parent_proxy.self_detect": 0}
        line = f'dest_domain=. parent="127.0.0.1:{self.cluster.origin_port}" parent_is_proxy=false'
        files = {"parent.config": f"{line} go_direct=false"}
        for origin, headers in (
            ("app.shop.test", {}),
            ("app.internal", {"Larkspur_Reader": "1\tp1.example/\tp1.example"}),
        ):
            site = self.start(Config(f"map / http://{origin}/", RENAMING | records, "esi.so", files))
            (fragment, part), (path, page) = self.page(f"{origin}/part"), self.page(origin, X_Esi="1")
            page.text = f'<esi:include src="{fragment}"/>'
            with self.subTest(origin):
                for part.version in 1, 2, 3:
                    bodies = {int(site.get(path, "www.shop.test", **headers).body) for _ in range(2)}
                    self.assertEqual(bodies, {part.version})
                    self.cluster.purge("p6", urls=[f"www.shop.test{fragment}"])

    def test_a_purge_uncovers_no_copy_that_a_miss_by_another_url_has_passed(self) -> None:
        rule = f"{KEYED} @plugin=tslua.so @pparam=miss.lua"
        site = self.start(Config(rule, files={"miss.lua": LUA_MISSES}))
        for tag, headers in ("varied", {"Vary": "Accept-Encoding"}), ("plain", {}):
            with self.subTest(tag):
                path, page = self.page(tag, Age="9", **headers)
                site.warm(path)
                page.version = 2
                page.headers |= {"Cache-Tag": tag, "Age": "0"}
                site.get(f"{path}?utm=mail", Refresh="yes")
                eventually("the new copy is in front", lambda it: site.get(it).body == b"2", path)
                site.warm(path)
                page.status, page.headers["Cache-Control"] = 404, "no-store"
                self.cluster.purge(tags=[tag])
                self.assertEqual([site.get(path).status for _ in range(3)], [404] * 3)

    def test_a_miss_hides_no_copy_that_its_own_urls_do_not_reach(self) -> None:
        rule = f"{PLAIN} @plugin=tslua.so @pparam=miss.lua"
        site, (path, page) = (
            self.start(Config(rule, RENAMING, files={"miss.lua": LUA_MISSES})),
            self.page(Age="9"),
        )
        site.warm(path, "app.shop.test")
        page.version, page.headers = 2, {"Cache-Tag": "second"}
        site.get(path, "www.shop.test", Refresh="yes")
        eventually("the copy is replaced", lambda: site.get(path, "www.shop.test").body == b"2")
        site.warm(path, "www.shop.test")
        page.status, page.headers["Cache-Control"] = 404, "no-store"
        self.cluster.purge("p6", tags=["second"])
        self.assertEqual([site.get(path, "app.shop.test").status for _ in range(3)], [404] * 3)

    def test_a_path_that_the_parser_shortens_is_purged_as_it_was_sent(self) -> None:
        site = self.start(Config(PLAIN))
        for number, spelling in enumerate(["{}", "/{}", "//{}?id=1", "{};", "{};?id=1"]):
            path, page = self.page(number)
            with self.subTest(sent := spelling.format(path)):
                self.assert_purge_reaches(site, sent, page, "urls", f"http://p0.example{sent}")


class Relays(Case):
    """A Traffic Server behind another treats a page as it would alone."""

    def test_tags_count_though_a_parents_rule_removes_them(self) -> None:
        parent = self.start(rewriting(PLAIN, "rm-header Surrogate-Key"))
        for name, site in ("alone", parent), ("child", self.child_of(parent)):
            self.assert_purge_reaches(site, *self.page(name, Surrogate_Key="removed"), "tags", "removed")

    def test_a_parents_script_can_withhold_accept_encoding(self) -> None:
        rule = f"{PLAIN} @plugin=tslua.so @pparam=edit.lua"
        parent = self.start(Config(rule, files={"edit.lua": LUA_EDITING}))
        parent.warm(self.page()[0])
        for name, site in ("alone", parent), ("child", self.child_of(parent)):
            path, page = self.page(name)
            site.get(path, Accept_Encoding="gzip")
            self.assertIsNone(page.requests[-1]["Accept-Encoding"], f"{name}: the origin may compress")

    def test_two_tiers_that_rename_nothing_can_have_nginx_behind_them(self) -> None:
        server = "location / { proxy_pass http://origin; }"
        parent = self.child_of(self.enterContext(sites.nginx(sites.beside(self.cluster), server)))
        path, _ = self.page()
        eventually("nginx keeps it", lambda: "hit" in parent.get(path).cache_status)
        child = self.child_of(parent)
        self.assertNotEqual(child.get(path).status, 502, "two tiers are refused")
        self.change(path)
        self.assertEqual(child.get(path).body, b"2")

    def test_a_relay_hides_no_nginx_from_a_tier_that_renames(self) -> None:
        nginx = self.enterContext(
            sites.nginx(sites.beside(self.cluster), "location / { proxy_pass http://origin; }")
        )
        hiding = rewriting(
            f"map / http://127.0.0.1:{nginx.port}/", "rm-header Cache-Status", "rm-header Larkspur-Tags"
        )
        child = self.start(Config(f"map / http://127.0.0.1:{self.start(hiding).port}/", RENAMING))
        self.assertIn(b"must get the reader's URL", child.get(self.page()[0]).body)
