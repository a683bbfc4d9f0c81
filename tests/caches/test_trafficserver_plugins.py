"""Traffic Server's other plugins, and the redirects that it follows."""

import gzip
import http.client
import threading
from concurrent.futures import ThreadPoolExecutor

from rig import WITHHELD, eventually
from traffic_server import FOLLOWING, Config
from traffic_server_case import COMPRESSING, LUA_MISSES, LUA_ORIGIN, PLAIN, RENAMING, Case, rewriting


class OtherPlugins(Case):
    def test_tags_count_whether_a_rule_removes_or_adds_them(self) -> None:
        site = self.start(rewriting(PLAIN, "rm-header Cache-Tag", "set-header Surrogate-Key added"))
        path, page = self.page(Cache_Tag="removed")
        for tag in "removed", "added":
            site.warm(path)
            page.version += 1
            self.cluster.purge(tags=[tag])
            self.assertEqual(int(site.get(path).body), page.version)

    def test_hosts_that_share_an_origins_key_are_each_purged(self) -> None:
        site, (path, page) = self.start(Config(PLAIN, {"url_remap.pristine_host_hdr": 0})), self.page()
        for publisher in "p0", "p1":
            site.warm(path, "p0.example")
            site.warm(path, "p1.example")
            page.version += 1
            self.cluster.purge(publisher, urls=[f"{publisher}.example{path}"])
            self.assertEqual(int(site.get(path, f"{publisher}.example").body), page.version)

    def test_a_parent_that_is_asked_for_the_origins_host_is_purged_by_the_readers(self) -> None:
        parent = self.start(Config("map http://app.internal/ ORIGIN/"))
        records = {"http.no_dns_just_forward_to_parent": 1, "http.parent_proxy.self_detect": 0}
        files = {"parent.config": f'dest_domain=. parent="127.0.0.1:{parent.port}" go_direct=false'}
        site = self.start(Config("map http://p0.example/ http://app.internal/", records, files=files))
        path, page = self.page()
        eventually("it is stored", lambda: "hit" in site.get(path).cache_status)
        self.change(path)
        self.assertEqual(site.get(path).body, b"2")
        self.assertEqual({asked["Larkspur-Reader"] for asked in page.requests}, {None})

    def test_a_redirect_that_is_followed_is_purged_by_either_end(self) -> None:
        for keeps_key in 0, 1:
            records: dict[str, int | str] = {
                "http.number_of_redirections": 2,
                "http.redirect.actions": "default:follow,self:follow,loopback:follow",
                "http.redirect_use_orig_cache_key": keeps_key,
                # With the first key, a reader waits for its own write lock.
                "cache.read_while_writer.max_retries": 1,
            }
            site, (target, page) = self.start(Config(PLAIN, records)), self.page(keeps_key, Cache_Tag="there")
            location = f"http://127.0.0.1:{self.cluster.origin_port}{target}"
            path, redirect = self.page(f"from{keeps_key}", Location=location, Cache_Tag="here")
            redirect.status = 302
            for purge in {"urls": [f"p0.example{path}"]}, {"tags": ["here"]}, {"tags": ["there"]}:
                with self.subTest(keeps_key, **purge):
                    for _ in range(3):
                        self.assertEqual(int(site.get(path).body), page.version)
                    page.version += 1
                    self.cluster.purge("p0", True, **purge)
                    self.assertEqual(int(site.get(path).body), page.version)

    def test_a_redirect_within_the_origin_is_purged_by_its_target_under_the_readers_host(self) -> None:
        records: dict[str, int | str] = {
            "url_remap.pristine_host_hdr": 0,
            "http.number_of_redirections": 2,
            "http.redirect.actions": "default:follow,self:follow,loopback:follow",
        }
        site, (target, _) = self.start(Config(PLAIN, records)), self.page()
        path, redirect = self.page("from", Location=target)
        redirect.status = 301
        site.warm(path)
        self.change(target)
        self.assertEqual(site.get(path).body, b"2")

    def test_a_redirect_that_is_followed_again_after_a_soft_purge_leaves_its_page_unlocked(self) -> None:
        site, (target, page) = self.start(Config(PLAIN, FOLLOWING)), self.page()
        path, redirect = self.page("from", Location=target)
        redirect.status = 302
        for page.version in 1, 2, 3:
            site.warm(path)
            self.assertEqual(int(site.get(path).body), page.version)
            self.cluster.purge(urls=[f"p0.example{path}"], soft=True)

    def test_a_purge_uncovers_no_copy_that_a_miss_has_passed(self) -> None:
        rule = f"{PLAIN} @plugin=tslua.so @pparam=miss.lua"
        site = self.start(Config(rule, files={"miss.lua": LUA_MISSES}))
        for name in "Authorization", "Refresh":
            with self.subTest(name):
                path, page = self.page(name, Vary="Accept-Encoding", Age="9")
                site.warm(path)
                page.version = 2
                page.headers |= {"Cache-Control": "public, max-age=3600", "Cache-Tag": name, "Age": "0"}
                site.get(path, "p0.example", **{name: "yes"})
                eventually("the new copy is in front", lambda it: site.get(it).body == b"2", path)
                site.warm(path)
                page.status, page.headers["Cache-Control"] = 404, "no-store"
                self.cluster.purge(tags=[name])
                self.assertEqual([site.get(path).status for _ in range(3)], [404] * 3)

    def test_a_compressed_copy_is_checked_and_purged_like_its_original(self) -> None:
        site, (path, page) = (
            self.start(Config(PLAIN, {}, "compress.so compress.config", COMPRESSING)),
            self.page(),
        )
        for soft, step in (True, 0), (True, 1), (False, 1):
            site.warm(path)
            site.warm(path, Accept_Encoding="gzip")
            page.version += step
            self.cluster.purge(urls=[f"p0.example{path}"], soft=soft)
            for coding in "gzip", "identity", "gzip":
                reply = site.get(path, Accept_Encoding=coding)
                body = gzip.decompress(reply.body) if reply.headers["Content-Encoding"] else reply.body
                self.assertEqual(int(body), page.version)

    def test_an_assembled_page_is_never_answered_with_304(self) -> None:
        site, (fragment, _) = self.start(Config(f"{PLAIN} @plugin=esi.so")), self.page("fragment")
        path, page = self.page(X_Esi="1")
        page.text = f'<esi:include src="http://p0.example{fragment}"/>'
        site.warm(path)
        self.change(fragment)
        self.assertEqual(site.get(path, If_None_Match='"1"').body, b"2")
        self.change(fragment)
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        self.assertEqual(site.get(path, If_None_Match='"1"').body, b"3")

    def test_an_assembled_page_that_is_compressed_shows_its_fragments_purges(self) -> None:
        plugins = "esi.so --disable-gzip-output\ncompress.so compress.config"
        site, (fragment, part) = self.start(Config(PLAIN, {}, plugins, COMPRESSING)), self.page("fragment")
        path, page = self.page(X_Esi="1")
        page.text = f'<esi:include src="http://p0.example{fragment}"/>'
        for step in "miss", "hit", "hit", "renewal", "hit":
            if step == "renewal":
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
            body = site.get(path, Accept_Encoding="gzip").body
            self.assertEqual(int(gzip.decompress(body)), part.version, step)
            self.change(fragment)
        self.assertEqual([asked["If-None-Match"] for asked in page.requests].count(None), 1)

    def test_a_fragment_under_the_origins_host_is_purged_by_the_readers(self) -> None:
        site = self.start(
            Config(f"map ORIGIN/ ORIGIN/\n{PLAIN}", {"url_remap.pristine_host_hdr": 0}, "esi.so")
        )
        for lifetime in "max-age=3600", "no-store":
            fragment, part = self.page(f"{lifetime}/fragment")
            path, page = self.page(lifetime, X_Esi="1", Cache_Control=lifetime)
            page.text = f'<esi:include src="{fragment}"/>'
            for _ in range(3):
                self.assertEqual({int(site.get(path).body) for _ in range(2)}, {part.version}, lifetime)
                self.change(fragment)
            self.assertEqual([asked["Larkspur-Reader"] for asked in part.requests], [None] * 3)

    def test_a_page_that_a_plugin_makes_of_another_shows_its_purges(self) -> None:
        rules = f"map http://p0.example/made ORIGIN/made @plugin=tslua.so @pparam=made.lua\n{PLAIN}"
        site = self.start(Config(rules, files={"made.lua": LUA_ORIGIN}))
        for expected in b"<1>", b"<2>":
            self.assertEqual({site.get("/made").body for _ in range(3)}, {expected})
            self.change("/part")

    def test_every_slice_of_a_file_is_purged(self) -> None:
        rule = f"{PLAIN} @plugin=slice.so @pparam=--blockbytes-test=4 @plugin=cache_range_requests.so"
        site, (path, page) = self.start(Config(rule)), self.page()
        for page.text, soft in ("0123456789", False), ("abcdefghij", True), ("klmnopqrst", False):
            self.change(path, soft)
            self.assertEqual(site.get(path, Range="bytes=5-6").body.decode(), page.text[5:7])
            self.assertEqual(site.get(path).body.decode(), page.text)
            site.warm(path)

    def test_a_download_with_no_validators_is_cut_off_by_a_purge(self) -> None:
        rule = f"{PLAIN} @plugin=slice.so @pparam=--blockbytes-test=4 @plugin=cache_range_requests.so"
        site, (path, page) = self.start(Config(rule)), self.page(ETag=WITHHELD)
        page.text = "a" * 12
        site.warm(path, Range="bytes=0-3")
        page.hold, asked = (release := threading.Event()), len(page.requests)
        with ThreadPoolExecutor() as pool:
            download = pool.submit(site.get, path)
            eventually("a later slice is fetched", lambda: page.requests[asked:])
            page.text = "b" * 12
            self.change(path)
            release.set()
            with self.assertRaises((http.client.IncompleteRead, ConnectionError)):
                download.result()
        site.warm(path)
        self.assertEqual(site.get(path).body.decode(), page.text)

    def test_slices_under_another_host_are_purged_by_the_readers(self) -> None:
        rules = """map http://p0.example/files/ ORIGIN/ @plugin=slice.so @pparam=--remap-host=slices
            map http://slices/ ORIGIN/ @plugin=cache_range_requests.so"""
        site, (path, page) = self.start(Config(rules)), self.page(Cache_Tag="sliced")
        for purge in {"urls": [f"p0.example/files{path}"]}, {"tags": ["sliced"]}:
            site.warm(f"/files{path}")
            page.version += 1
            self.cluster.purge("p0", True, **purge)
            self.assertEqual(int(site.get(f"/files{path}").body), page.version)
        self.assertEqual({asked["Larkspur-Reader"] for asked in page.requests}, {None})

    def test_a_redirects_tag_purges_a_target_that_was_read_by_its_own_url(self) -> None:
        site = self.start(Config(PLAIN, FOLLOWING | RENAMING))
        for soft in False, True:
            with self.subTest(soft=soft):
                target, page = self.page(soft)
                path, redirect = self.page(f"from/{soft}", Location=target, Cache_Tag=f"latest-{soft}")
                redirect.status = 302
                site.warm(target)
                site.warm(path)
                page.version = 2
                self.cluster.purge(tags=[f"latest-{soft}"], soft=soft)
                self.assertEqual({site.get(path).body for _ in range(3)}, {b"2"})
