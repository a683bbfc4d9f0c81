"""Replies that nginx makes itself: errors, internal redirects and pages from sub-requests."""

import subprocess
import threading

import sites
from gateways import GATEWAYS
from nginx_case import LONG_AGO, PLAIN, ConfigTest, start_cluster, without_module
from rig import PAGES, Page, eventually, free_port

setUpModule = start_cluster


class Errors(ConfigTest):
    def test_nginxs_own_error_does_not_outlive_a_purge(self) -> None:
        site = self.nginx(
            "location / { proxy_pass http://origin; proxy_cache_valid any 10m; proxy_read_timeout 1s; }"
        )
        page = PAGES["/slow"] = Page(hold=(hold := threading.Event()))
        self.assertEqual(site.get("/slow").status, 504)
        hold.set()
        page.hold = None
        self.change("/slow")
        self.assertEqual(site.get("/slow").body, b"2")

    def test_the_error_of_a_failed_upstream_hides_no_copy_of_its_fallbacks(self) -> None:
        site = self.nginx(
            f"""proxy_cache_valid any 10m;
            proxy_cache_key $host$uri;
            location / {{
                proxy_pass http://127.0.0.1:{free_port()};
                error_page 502 504 = @origin;
            }}
            location @origin {{ proxy_pass http://origin; }}"""
        )
        self.assertEqual(site.get("/failover").body, b"1")
        self.assertEqual(site.get("/failover").cache_status, "larkspur; hit")
        self.change("/failover")
        self.assertEqual(site.get("/failover").body, b"2")

    def test_a_renewed_copy_may_lead_to_an_error_page(self) -> None:
        ways = {"made": "return 200 sorry;", "fetched": "proxy_pass http://origin;"}
        ways["uncached"] = f"proxy_cache off; {ways['fetched']}"
        PAGES["/sorry"].text = "sorry"
        for name, way in ways.items():
            with self.subTest(name):
                site = self.nginx(f"error_page 412 /sorry; location = /sorry {{ {way} }} {PLAIN}")
                site.warm(path := f"/resumed/{name}")
                self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
                reply = site.get(path, If_Match='"an earlier version"')
                self.assertEqual((reply.status, reply.body), (412, b"sorry"))
                self.assertEqual((site.get(path).is_hit, len(PAGES[path].requests)), (True, 2))

    def test_a_reload_that_brings_the_module_in_distrusts_all_that_nginx_has(self) -> None:
        site = sites.write_nginx(
            sites.beside(self.cluster), f"proxy_cache_valid any 10m; proxy_read_timeout 1s; {PLAIN}"
        )
        config = site.folder / "nginx.conf"
        guarded = config.read_text()
        config.write_text(without_module(guarded))
        self.enterContext(site.running(*sites.nginx_command(site)))
        page = PAGES["/before/error"] = Page(hold=(hold := threading.Event()))
        self.assertEqual((site.get("/before/error").status, site.get("/before/page").body), (504, b"1"))
        hold.set()
        page.hold, PAGES["/before/page"].version = None, 2
        self.assertEqual(site.get("/before/error").status, 504)
        sites.reload_nginx(site, guarded)
        self.assertEqual([site.get(f"/before/{name}").body for name in ("error", "page")], [b"1", b"2"])
        # Until then the agent sweeps, and other tests share it.
        eventually("the fault has ended", lambda: site.get("/readyz", "balancer").status == 200)

    def test_a_store_that_no_purge_can_reach_is_refused(self) -> None:
        for protocol in "proxy", *GATEWAYS:
            site = sites.write_nginx(sites.beside(self.cluster), f"location / {{ {protocol}_store on; }}")
            test = subprocess.run(
                [*sites.nginx_command(site), "-t"], capture_output=True, text=True, check=False
            )
            self.assertNotEqual(test.returncode, 0)
            self.assertIn(f"no purge can reach what {protocol}_store keeps", test.stderr)


class Redirects(ConfigTest):
    def test_a_tag_on_the_reply_that_redirects_purges_what_it_leads_to(self) -> None:
        site = self.nginx(
            """proxy_cache_key $uri;
            location /app/cached { proxy_pass http://origin; }
            location /app/uncached { proxy_pass http://origin; proxy_cache off; }
            location /app/intercepted {
                proxy_pass http://origin; proxy_intercept_errors on; error_page 404 = /files/intercepted;
            }
            location /files/ { internal; proxy_pass http://origin; }"""
        )
        for name in "cached", "uncached", "intercepted":
            with self.subTest(name):
                for app in "filler", "reader":
                    headers = {"X-Accel-Redirect": f"/files/{name}", "Cache-Tag": f"{name}-{app}"}
                    status = 404 if name == "intercepted" else 200
                    PAGES[f"/app/{name}/{app}"] = Page(status=status, headers=headers)
                site.get(f"/app/{name}/filler")
                for version, app in enumerate(["reader", "filler"], 2):
                    site.get(f"/app/{name}/{app}")
                    self.assertEqual(len(PAGES[f"/files/{name}"].requests), version - 1)
                    self.change(f"/files/{name}", tags=[f"{name}-{app}"])
                    self.assertEqual(int(site.get(f"/app/{name}/{app}").body), version)

    def test_each_url_on_a_requests_way_purges_it(self) -> None:
        site = self.nginx(
            """proxy_cache_key $uri;
            location /first/ { rewrite ^/first/(.*) /second/$1 last; }
            location /second/ { try_files /none /third/page; }
            location /third/ { error_page 404 = /last; return 404; }
            location /last { proxy_pass http://origin; }"""
        )
        for purged in "/first/b", "/second/b", "/third/page", "/last":
            with self.subTest(purged):
                self.change("/last")
                site.get("/first/a")
                self.change("/last", urls=[f"p0.example{purged}"])
                self.assertEqual(int(site.get("/first/b").body), PAGES["/last"].version)

    def test_a_url_that_lasts_only_until_the_next_rewrite_purges_the_request(self) -> None:
        site = self.nginx(
            r"""rewrite ^/blog/(.*)/$ /blog/$1;
            rewrite ^/blog/ /index last;
            location /shop/ { rewrite ^(.*)\.html$ $1 break; try_files /none /index; }
            location /index { proxy_pass http://origin; }"""
        )
        for sent, between in ("/blog/a/", "/blog/a"), ("/shop/b.html", "/shop/b"):
            with self.subTest(sent):
                site.warm(sent)
                self.change("/index", urls=[f"p0.example{between}"])
                self.assertEqual(int(site.get(sent).body), PAGES["/index"].version)


class Subrequests(ConfigTest):
    def test_a_page_that_is_made_by_a_subrequest_is_purged_by_its_own_url(self) -> None:
        site = self.nginx(
            """location / { ssi on; default_type text/html; return 200 '<!--# include virtual="/render" -->'; }
            location /render { proxy_pass http://origin$request_uri; }"""
        )
        self.assertEqual([site.get("/rendered").body for _ in range(2)], [b"1", b"1"])
        self.assertEqual(len(PAGES["/rendered"].requests), 1)
        self.change("/rendered")
        self.assertEqual(site.get("/rendered").body, b"2")

    def test_a_pages_validators_do_not_hide_a_purged_fragment(self) -> None:
        ways = {"ssi": "ssi on;", "dated": "ssi on; ssi_last_modified on;", "added": "add_after_body /part;"}
        locations = [
            f"location /whole/{name} {{ proxy_pass http://origin; {way} }}" for name, way in ways.items()
        ]
        site = self.nginx("".join(locations) + PLAIN)
        for name in ways:
            text = "<p>" if name == "added" else '<p><!--# include virtual="/part" -->'
            PAGES[f"/whole/{name}"] = Page(text=text, headers={"Last-Modified": LONG_AGO})
            for condition in {"If_None_Match": '"1"'}, {"If_Modified_Since": LONG_AGO}:
                with self.subTest(name, condition=condition):
                    site.warm(f"/whole/{name}")
                    self.change("/part")
                    reply = site.get(f"/whole/{name}", **condition)
                    self.assertEqual((reply.status, reply.body), (200, b"<p>%d" % PAGES["/part"].version))
                    self.assertEqual((reply.headers["ETag"], reply.headers["Last-Modified"]), (None, None))

    def test_a_file_that_is_not_assembled_keeps_its_validators(self) -> None:
        site = self.nginx(f"ssi on; {PLAIN}")
        PAGES["/image"].headers = {"Content-Type": "image/png"}
        site.warm("/image")
        self.assertEqual(site.get("/image", If_None_Match='"1"').status, 304)

    def test_a_cached_permission_is_purged(self) -> None:
        site = self.nginx(
            """location / { auth_request /permission; proxy_pass http://origin; }
            location /permission { proxy_pass http://origin; }"""
        )
        PAGES["/permission"].headers["Cache-Tag"] = "permissions"
        site.warm("/private")
        PAGES["/permission"].status = 403
        self.assertEqual(site.get("/private").status, 200)
        self.cluster.purge(tags=["permissions"])
        self.assertEqual(site.get("/private").status, 403)

    def test_a_date_from_before_a_rollback_gets_the_page(self) -> None:
        site = self.nginx(f"if_modified_since before; {PLAIN}")
        later = "Tue, 02 Jan 2024 00:00:00 GMT"
        PAGES["/rolled"].headers["Last-Modified"] = later
        site.warm("/rolled")
        PAGES["/rolled"].headers["Last-Modified"] = LONG_AGO
        self.change("/rolled")
        self.assertEqual(site.get("/rolled", If_Modified_Since=later).body, b"2")
        self.assertEqual(site.get("/rolled", If_Modified_Since=LONG_AGO).status, 304)
