"""nginx under cache keys that give one copy to many URLs."""

import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

import sites
from contract import read_after_uncovering
from nginx_case import PLAIN, SLICED, ConfigTest, etag_of_a_new_file, needs_slice, start_cluster
from rig import PAGES, WITHHELD, Page, eventually
from sites import Site

setUpModule = start_cluster


class Keys(ConfigTest):
    def test_a_purge_of_the_path_reaches_every_query_that_the_key_ignores(self) -> None:
        keys = {
            "plain": "proxy_cache_key $host$uri;",
            "map": "proxy_cache_key $host$path_alone;",
            "set": "set $language en; proxy_cache_key $host$uri$language;",
            "argument": "proxy_cache_key $host$uri$arg_size;",
            "mark": "proxy_cache_key $host$uri?size=$arg_size;",
            "assigned": "set $key $uri?size=$arg_size; proxy_cache_key $host$key;",
        }
        locations = [
            f"location /v2/{name} {{ proxy_pass http://origin; {key} }}" for name, key in keys.items()
        ]
        site = self.nginx("".join(locations), r'map $request_uri $path_alone { "~^([^?]*)" $1; }')
        for name in keys:
            for reader in "", "?v2", "?v3":
                with self.subTest(name, reader=reader):
                    path = f"/v2/{name}{len(reader)}{reader[-1:]}.css"
                    site.warm(f"{path}?v2")
                    self.change(path)
                    self.assertEqual(site.get(path + reader).body, b"2")

    def test_a_purge_uncovers_no_variant_that_was_fetched_under_another_spelling(self) -> None:
        site = self.nginx(f"proxy_cache_key $host$uri; {PLAIN}")
        self.assertEqual(read_after_uncovering(site, self.cluster, "?utm=mail"), [b"2", b"3"])

    def test_a_purge_of_the_path_spares_queries_that_the_key_keeps(self) -> None:
        settings = {
            "default": "proxy_pass http://origin;",
            "argument": "proxy_pass http://origin; proxy_cache_key $uri$arg_q;",
            "map": "proxy_pass http://origin; proxy_cache_key $uri$query;",
            "set": "proxy_pass http://origin; set $key $request_uri; proxy_cache_key $key;",
            "pass": "proxy_pass http://origin$request_uri;",
        }
        locations = [f"location /kept/{name} {{ {lines} }}" for name, lines in settings.items()]
        site = self.nginx("".join(locations), "map $arg_q $query { default other; '' none; }")
        for name in settings:
            with self.subTest(name):
                site.warm(f"/kept/{name}?q=1")
                self.change(f"/kept/{name}")
                self.assertTrue(site.get(f"/kept/{name}?q=1").is_hit)

    def assert_default_query_is_purged(self, *locations: str) -> None:
        maps = """map $arg_page $page { '' 1; default $arg_page; } map $args $query { '' page=1; default $args; }
            map $request_uri $whole { ~[?] $request_uri; default $uri?page=1; }"""
        for number, lines in enumerate(locations):
            site, path = self.nginx(f"location / {{ {lines} }}", maps), f"/{self.id()}/{number}"
            site.warm(f"{path}?page=1")
            self.change(path)
            self.assertEqual(site.get(f"{path}?page=1").body, b"2", f"the old page stays under {lines}")

    def test_a_purge_of_the_path_reaches_the_query_that_is_its_default(self) -> None:
        keys = ["$uri?page=$page", "$uri?$query", "$uri?page=1", "$whole"]
        self.assert_default_query_is_purged(
            *(f"proxy_pass http://origin; set $key {key}; proxy_cache_key $key;" for key in keys),
            *(f"proxy_pass http://origin{key};" for key in keys),
        )

    def test_a_purge_of_the_path_reaches_a_default_query_that_an_if_supplies(self) -> None:
        self.assert_default_query_is_purged('if ($args = "") { set $args page=1; } proxy_pass http://origin;')

    def test_a_purge_of_the_path_reaches_the_default_that_a_script_makes_and_no_other_query(self) -> None:
        inside = "location / {{ {} proxy_pass http://origin; }}".format
        servers = [
            f'if ($args = "") {{ set $args page=1; }} {PLAIN}',
            inside('if ($args = "") { rewrite ^ $uri?page=1 last; }'),
            inside("if ($arg_page !~ .) { rewrite ^(.*)$ $1?page=1 break; }"),
            inside('set $p $arg_page; if ($p = "") { set $p 1; } proxy_cache_key $uri:$p;'),
            inside('set $k $request_uri; if ($args = "") { set $k $uri?page=1; } proxy_cache_key $k;'),
            'location ~ (.+) { if ($args = "") { set $args page=1; } proxy_pass http://origin$1?$args; }',
            """location / { try_files /none /app$uri?$args; }
            location /app/ { if ($args = "") { set $args page=1; } proxy_pass http://origin/; }""",
        ]
        for number, server in enumerate(servers):
            with self.subTest(server):
                site, path = self.nginx(server), f"/scripted/{number}"
                for page in 1, 2:
                    site.warm(f"{path}?page={page}")
                self.change(path)
                self.assertEqual([site.get(f"{path}?page={page}").body for page in (1, 2)], [b"2", b"1"])

    def test_a_purge_of_the_path_reaches_the_default_that_a_fallback_makes_and_no_other_query(self) -> None:
        steps = [
            "try_files /none /app$uri?page=$page;",
            "try_files /none /app$whole?page=$page&from=$whole;",
            "error_page 404 /missing; error_page 418 = /app$uri?page=$page; return 418;",
        ]
        for number, step in enumerate(steps):
            with self.subTest(step):
                server = f"""if ($request_uri ~ ^/admin) {{ return 403; }}
                    location ~ (?<whole>.+) {{ {step} }} location ^~ /app/ {{ proxy_pass http://origin/; }}"""
                site = self.nginx(server, "map $arg_page $page { '' 1; default $arg_page; }")
                path = f"/fallen/{number}"
                for page in 1, 2:
                    site.warm(f"{path}?page={page}")
                self.change(path)
                self.assertEqual([site.get(f"{path}?page={page}").body for page in (1, 2)], [b"2", b"1"])

    def test_a_purge_of_a_path_that_needs_a_token_reaches_the_queries_that_share_its_key(self) -> None:
        steps = ["return 403", "return 302 /login", "rewrite ^ /login redirect", "rewrite ^ /denied break"]
        for number, step in enumerate(steps):
            with self.subTest(step):
                site = self.nginx(f"""location / {{ set $size $arg_size; if ($arg_token = "") {{ {step}; }}
                    proxy_cache_key $uri:$size; proxy_pass http://origin; }}""")
                path = f"/signed/{number}"
                urls = [f"{path}?token=a", f"{path}?token=a&size=m"]
                for url in urls:
                    site.warm(url)
                self.change(path)
                self.assertEqual([site.get(url).body for url in urls], [b"2", b"1"])

    def test_a_redirect_for_the_path_alone_is_not_sent_to_the_reader_of_a_query(self) -> None:
        for number, step in enumerate(["return 302 /elsewhere", "rewrite ^ /elsewhere redirect"]):
            site, path = self.nginx(f'if ($args = "") {{ {step}; }} {PLAIN}'), f"/redirecting/{number}"
            site.warm(f"{path}?a")
            self.change(path)
            reply = site.get(f"{path}?a")
            self.assertEqual((reply.status, reply.headers["Location"], reply.body), (200, None, b"1"))

    @unittest.skipUnless(sites.nginx_has("http_auth_request_module"), "this nginx has no auth_request")
    def test_a_subrequest_that_sets_the_key_again_does_not_widen_a_purge(self) -> None:
        site = self.nginx("""set $key $request_uri; location = /check { return 204; }
            location / { auth_request /check; proxy_cache_key $key; proxy_pass http://origin; }""")
        site.warm("/checked?a")
        self.change("/checked")
        self.assertTrue(site.get("/checked?a").is_hit)

    def test_a_purge_of_a_front_controller_spares_the_pages_that_are_rewritten_to_it(self) -> None:
        site = self.nginx(f"rewrite ^/pretty/(.*) /controller?page=$1; {PLAIN}")
        for url in "/pretty/a", "/pretty/b?c":
            site.warm(url)
            self.change("/controller")
            self.assertTrue(site.get(url).is_hit, url)

    def test_a_purge_reaches_the_target_of_a_redirect_as_the_origin_wrote_it(self) -> None:
        site, PAGES["/accel"].headers = self.nginx(), {"X-Accel-Redirect": "/escaped%2Fslash"}
        site.warm("/accel")
        self.change("/escaped/slash", urls=["p0.example/escaped%2Fslash"])
        self.assertEqual(site.get("/accel").body, b"2")

    def assert_unrelated_variable_spares_queries(self, path: str, lines: str) -> None:
        site = self.nginx(f"location / {{ set $skip 0; proxy_cache_bypass $skip; {lines} }}")
        for url in f"{path}?page=0", f"{path}?page=10":
            site.warm(url)
            self.change(path)
            self.assertTrue(site.get(url).is_hit, "the query is purged")

    def test_an_unrelated_variable_has_no_part_in_a_key_from_a_set(self) -> None:
        lines = "set $key $host$request_uri; proxy_cache_key $key; proxy_pass http://origin;"
        self.assert_unrelated_variable_spares_queries("/unrelated/set", lines)

    def test_an_unrelated_variable_has_no_part_in_a_proxy_pass(self) -> None:
        lines = "proxy_pass http://origin$request_uri;"
        self.assert_unrelated_variable_spares_queries("/unrelated/pass", lines)

    def test_a_purge_of_the_path_spares_a_query_that_a_set_copies_alone(self) -> None:
        site = self.nginx("location / { set $q $args; proxy_cache_key $uri?$q; proxy_pass http://origin; }")
        site.warm("/copied?size=m")
        self.change("/copied")
        self.assertTrue(site.get("/copied?size=m").is_hit, "the query is purged")

    def test_a_default_from_a_variable_is_purged_though_the_config_reads_the_whole_url(self) -> None:
        start = "proxy_pass http://origin; proxy_cache_key $key; set $seen $request_uri; set $first 1;"
        self.assert_default_query_is_purged(
            f"{start} set $key $uri?page=$page;",
            f"{start} set $key $uri?page=$first;",
            f"{start} if ($first ~ (.+)) {{ set $key $uri?page=$1; }}",
        )

    def test_a_page_whose_tags_are_to_come_in_a_trailer_is_not_stored(self) -> None:
        site = self.nginx()
        for trailer, fetches in ("X-Sum, Surrogate-Key", 3), ("Cache-Control", 3), ("X-Sum", 1):
            page = PAGES[path := f"/trailed/{len(trailer)}"] = Page(headers={"Trailer": trailer})
            self.assertEqual([site.get(path).body for _ in range(3)], [b"1"] * 3)
            self.assertEqual(len(page.requests), fetches, trailer)

    def test_a_purge_reaches_a_tag_in_a_trailer_that_was_not_announced(self) -> None:
        site, ended = self.nginx(f"proxy_http_version 1.1; {PLAIN}"), threading.Event()
        ended.set()
        page = PAGES["/unannounced"] = Page(headers={"Transfer-Encoding": "chunked"}, unfinished_until=ended)
        page.text = "3\r\nold\r\n0\r\nSurrogate-Key: late\r\n\r\n"
        self.assertEqual([site.get("/unannounced").body for _ in range(2)], [b"old"] * 2)
        page.text = page.text.replace("old", "new")
        self.change("/unannounced", tags=["late"])
        self.assertEqual(site.get("/unannounced").body, b"new", "the old page stays")
        page.text = page.text.replace("Surrogate-Key", "Checksum")
        site.warm("/unannounced")

    def test_a_purge_of_a_rewritten_page_reaches_its_fragments(self) -> None:
        site = self.nginx(f"rewrite ^/front$ /home; ssi on; {PLAIN}")
        PAGES["/home"].text = '<!--# include virtual="/home-price" -->'
        site.warm("/front")
        PAGES["/home-price"].version = 2
        self.assertEqual(site.get("/front").body, b"1")
        self.change("/home")
        self.assertEqual(site.get("/front").body, b"2")

    def test_working_out_the_key_again_leaves_the_request_as_it_was(self) -> None:
        site = self.nginx(
            r"""location ~ ^/captured/(\w+) {
                proxy_pass http://origin;
                proxy_cache_key $uri$is_bare;
                proxy_set_header Seen "$1 $args $request_uri $is_bare";
            }""",
            r'map $args $is_bare { "~^(x?)$" yes; default no; }',
        )
        site.get("/captured/a?b=c")
        self.assertEqual(PAGES["/captured/a"].requests[0]["Seen"], "a b=c /captured/a?b=c no")

    def test_a_reader_of_a_purged_spelling_gets_the_new_page_whoever_filled_the_copy(self) -> None:
        site = self.nginx("location / { proxy_pass http://origin; proxy_cache_key $uri; }")
        self.cluster.publisher("set", "p6", "--host", "shop.test,www.shop.test")
        purges: list[dict[str, object]] = [
            {"urls": ["www.shop.test/folded?b"]},
            {"prefixes": ["www.shop.test/folded"]},
            {"hosts": ["www.shop.test"]},
            {"all": True},
        ]
        for filler in "www.shop.test", "shop.test", "127.0.0.1", "p0.example":
            for purge in purges:
                with self.subTest(filler=filler, purge=purge):
                    self.cluster.purge("p6", all=True)
                    site.get("/folded?a", filler)
                    PAGES["/folded"].version += 1
                    self.cluster.purge("p6", True, **purge)
                    self.assertEqual(
                        int(site.get("/folded?b", "www.shop.test").body), PAGES["/folded"].version
                    )

    def test_publishers_that_share_a_key_fetch_once_each_and_purge_by_their_own_tags(self) -> None:
        site = self.nginx("location / { proxy_pass http://origin; proxy_cache_key $uri; }")
        page = PAGES["/shared"] = Page(headers={"Cache-Tag": "shared"})
        for host in ["p0.example", "p1.example"] * 3:
            site.get("/shared", host)
        self.assertEqual(len(page.requests), 2)
        self.change("/shared", tags=["shared"])
        self.assertEqual(site.get("/shared").body, b"2")

    def test_random_queries_do_not_defeat_a_key_that_ignores_them(self) -> None:
        site = self.nginx("location / { proxy_pass http://origin; proxy_cache_key $host$uri; }")
        site.warm("/random")
        self.cluster.purge(urls=[f"p0.example/random?other={number}" for number in range(200)])
        for number in range(200):
            site.get(f"/random?mine={number}")
        self.assertEqual(len(PAGES["/random"].requests), 1)

    def test_a_purge_of_the_path_reaches_its_hosts_readers_whoever_filled_the_copy(self) -> None:
        site = self.nginx(
            "proxy_cache_key $uri; location / { proxy_pass http://origin; larkspur_url p0.example; }"
        )
        site.warm("/shared.css")
        self.assertTrue(site.get("/shared.css?v=2", "p1.example").is_hit)
        PAGES["/shared.css"].version = 2
        self.cluster.purge("p1", urls=["p1.example/shared.css"])
        self.assertEqual(site.get("/shared.css?v=2", "p1.example").body, b"2")

    def test_the_operators_url_may_have_a_scheme(self) -> None:
        for number, url in enumerate(["https://p0.example$uri", "http://p0.example", "//p0.example$uri"]):
            site = self.nginx(f"location / {{ proxy_pass http://origin; larkspur_url {url}; }}")
            site.warm(path := f"/with-scheme/{number}", "p1.example")
            PAGES[path].version = 2
            self.cluster.purge(urls=[f"https://p0.example{path}"])
            self.assertEqual(site.get(path, "p1.example").body, b"2", url)

    def test_a_purge_reaches_readers_of_a_list_of_forwarded_hosts(self) -> None:
        site, forwarded = self.nginx(), "p0.example, balancer.internal"
        site.warm("/listed", "cache.internal", X_Forwarded_Host=forwarded)
        self.change("/listed")
        self.assertEqual(site.get("/listed", "cache.internal", X_Forwarded_Host=forwarded).body, b"2")

    @needs_slice
    def test_every_slice_is_purged(self) -> None:
        site = self.nginx(SLICED)
        for text in "0123456789", "abcdefghij":
            PAGES["/sliced"].text = text
            self.change("/sliced")
            site.warm("/sliced")
            self.assertEqual(site.get("/sliced").body.decode(), text)

    @needs_slice
    def test_a_download_is_of_one_version(self) -> None:
        site = self.nginx(SLICED)
        for name, purged, reader in ("bare", "", ""), ("query", "?v3", "?v3"), ("filler", "?v2", "?v3"):
            with self.subTest(name):
                path = f"/v2/{name}.bin"
                PAGES[path].text = "0123456789"
                site.get(f"{path}?v2", Range="bytes=0-3")
                site.get(f"{path}?v4")
                PAGES[path].text = "abcdefghij"
                self.change(path, urls=[f"p0.example{path}{purged}"])
                self.assertEqual(site.get(path + reader).body, b"abcdefghij")

    @needs_slice
    def test_a_download_that_began_with_an_old_slice_fails_once(self) -> None:
        site = self.nginx(SLICED)
        PAGES["/late.bin"].text = "0123456789"
        site.get("/late.bin?a", Range="bytes=0-3")
        site.get("/late.bin?b")
        PAGES["/late.bin"].text = "abcdefghij"
        self.change("/late.bin", urls=["p0.example/late.bin?b"])
        self.download_fails(site, "/late.bin?c")
        self.assertEqual(site.get("/late.bin?c").body, b"abcdefghij")

    def download_fails(self, site: Site, path: str) -> None:
        with self.assertRaisesRegex(Exception, "IncompleteRead|closed connection"):
            site.get(path)

    @needs_slice
    def test_slices_with_no_sure_validator_are_not_joined_across_a_purge(self) -> None:
        site = self.nginx(SLICED)
        for kind, headers in ("none", {"ETag": WITHHELD}), ("coarse", etag_of_a_new_file()):
            with self.subTest(kind, old="the first slice"):
                page = PAGES[path := f"/{kind}/first"] = Page(text="0123456789", headers=headers)
                site.get(f"{path}?a", Range="bytes=0-3")
                site.get(f"{path}?b")
                page.text = "abcdefghij"
                self.change(path, urls=[f"p0.example{path}?b"])
                self.download_fails(site, f"{path}?c")
                self.assertEqual(site.get(f"{path}?c").body, b"abcdefghij")

            with self.subTest(kind, old="the later slices"):
                page = PAGES[path := f"/{kind}/later"] = Page(text="0123456789", headers=headers)
                site.get(f"{path}?a")
                page.text = "abcdefghij"
                self.change(path, urls=[f"p0.example{path}?b"])
                site.get(f"{path}?b", Range="bytes=0-3")
                self.assertEqual([site.get(f"{path}?c").body for _ in range(2)], [b"abcdefghij"] * 2)
                self.assertEqual(len(page.requests), 6)

    @needs_slice
    def test_a_purge_ends_a_download_unless_a_validator_shows_that_the_file_is_the_same(self) -> None:
        cases = {
            "no-validator": ("", {"ETag": WITHHELD}),
            "fixed-date": ("", {"ETag": '"1-a"', "Last-Modified": "Thu, 01 Jan 1970 00:00:01 GMT"}),
            "first-not-stored": ("proxy_cache_min_uses 3;", {"ETag": WITHHELD}),
            "first-cached": ("", {"ETag": WITHHELD}),
            "same": ("", {"ETag": '"same"'}),
            "same-first-cached": ("", {"ETag": '"same"'}),
        }
        for name, (setting, headers) in cases.items():
            site, first, second = self.nginx(setting + SLICED), threading.Event(), threading.Event()
            page = PAGES[path := f"/midway/{name}"] = Page(text="0123456789", headers=headers, hold=first)
            with self.subTest(name), ThreadPoolExecutor() as pool:
                if name.endswith("first-cached"):
                    first.set()
                    site.get(path, Range="bytes=0-3")
                    page.hold = second
                download = pool.submit(site.get, path)
                eventually("the first slice is asked for", page.requests.__len__)
                page.hold = second
                first.set()
                eventually("the second slice is asked for", lambda it: len(it.requests) == 2, page)
                page.text = page.text if name.startswith("same") else "abcdefghij"
                self.change(path)
                second.set()
                if name.startswith("same"):
                    self.assertEqual(download.result().body.decode(), page.text)
                else:
                    self.assertRaisesRegex(Exception, "IncompleteRead|closed connection", download.result)
                self.assertEqual(site.get(path).body.decode(), page.text)

    @needs_slice
    def test_an_unconfirmed_nginx_joins_only_slices_that_a_validator_shows_to_be_of_one_version(self) -> None:
        place = sites.beside(self.cluster)
        place.gate = place.folder / "no-agent"
        site = self.enterContext(sites.nginx(place, SLICED))
        PAGES["/doubted/none"] = Page(text="0123456789", headers={"ETag": WITHHELD})
        PAGES["/doubted/etag"] = Page(text="0123456789")
        self.download_fails(site, "/doubted/none")
        self.assertEqual(site.get("/doubted/etag").body, b"0123456789")

    @needs_slice
    def test_slices_may_differ_in_an_etag_that_the_operator_hides(self) -> None:
        site = self.nginx(f"proxy_hide_header ETag; {SLICED}")
        page = PAGES["/mirrored.bin"] = Page(text="0123456789")
        site.get("/mirrored.bin", Range="bytes=0-3")
        page.headers["ETag"] = '"another mirror"'
        self.assertEqual([site.get("/mirrored.bin").body for _ in range(2)], [b"0123456789"] * 2)
        self.assertEqual(len(page.requests), 3)
