"""nginx beside modules that run scripts of their own."""

import unittest
from dataclasses import replace
from pathlib import Path

import sites
from nginx_case import PLAIN, ConfigTest, start_cluster
from rig import PAGES, eventually
from sites import Site

setUpModule = start_cluster
PERL = sites.DEBIANS_MODULES / "ngx_http_perl_module.so"
FORWARDING = "proxy_pass http://origin; proxy_set_header Host $host;"


@unittest.skipUnless(sites.nginx_has(str(sites.DEBIANS_MODULES)), "this nginx cannot load Debian's modules")
class Scripted(ConfigTest):
    modules: tuple[Path, ...] = sites.LUA

    def nginx(self, server: str = PLAIN, http: str = "") -> Site:
        place = replace(sites.beside(self.cluster), modules=self.modules)
        return self.enterContext(sites.nginx(place, server, http))


class Lua(Scripted):
    def test_a_script_runs_once_and_sees_only_the_real_query(self) -> None:
        site = self.nginx("""location / {
            set_by_lua_block $runs {
                ngx.ctx.runs = (ngx.ctx.runs or 0) + 1
                ngx.req.set_header("Seen", ngx.ctx.runs .. " " .. (ngx.var.arg_section or "none"))
                return ""
            }
            proxy_pass http://origin;
        }""")
        site.get("/news?section=sport")
        self.assertEqual(PAGES["/news"].requests[-1]["Seen"], "1 sport")

    def test_a_purge_of_a_path_reaches_the_queries_that_a_script_may_have_dropped(self) -> None:
        site = self.nginx("""location / {
            set_by_lua_block $key { return ngx.var.uri }
            proxy_cache_key $key;
            proxy_pass http://origin;
        }""")
        site.warm("/keyed?utm=mail")
        self.change("/keyed")
        self.assertEqual(site.get("/keyed?utm=mail").body, b"2")

    def test_a_purge_reaches_the_host_that_was_sent_and_the_one_that_a_script_has_set(self) -> None:
        for name, header, sent, value in [
            ("hidden", "Host", {"host": "p0.example"}, '"app.internal"'),
            ("supplied", "Host", {"host": "alias.internal"}, '"p0.example"'),
            ("cleared", "X-Forwarded-Host", {"host": "lb.internal", "X_Forwarded_Host": "p0.example"}, "nil"),
        ]:
            script = f'rewrite_by_lua_block {{ ngx.req.set_header("{header}", {value}) }}'
            site = self.nginx(f"rewrite ^/old(.*) $1; location / {{ {script} {FORWARDING} }}")
            PAGES[path := f"/{name}"].headers["Cache-Tag"] = name
            for purge in {"urls": [f"p0.example/old{path}"]}, {}, {"tags": [name]}:
                with self.subTest(name, **purge):
                    site.warm(f"/old{path}", **sent)
                    self.change(path, **purge)
                    self.assertEqual(int(site.get(f"/old{path}", **sent).body), PAGES[path].version)

    def test_no_cache_behind_is_asked_under_a_host_that_a_script_has_set(self) -> None:
        site = self.nginx(f"""location / {{
            rewrite_by_lua_block {{ ngx.req.set_header("Host", "app.internal") }}
            proxy_set_header Host $host;
            proxy_pass http://127.0.0.1:{self.nginx().port};
        }}""")
        self.assertEqual(site.get("/renamed").status, 502)

    def test_a_cache_in_front_stores_no_page_that_a_script_assembles(self) -> None:
        part = 'ngx.location.capture("/part").body'
        scripts = {
            "whole": f"local body = {part}; ngx.header.Content_Length = #body; ngx.print(body)",
            "streamed": f"ngx.send_headers(); ngx.flush(true); ngx.print({part})",
        }
        pages = (f"location /{name} {{ content_by_lua_block {{ {it} }} }}" for name, it in scripts.items())
        behind = self.nginx(f"expires 1h; {' '.join(pages)} {PLAIN}")
        front = self.nginx(f"""location / {{
            proxy_pass http://127.0.0.1:{behind.port}; proxy_set_header Host $host; proxy_http_version 1.1;
        }}""")
        for name in scripts:
            with self.subTest(name):
                behind.warm("/part")
                front.get(f"/{name}")
                self.change("/part")
                self.assertEqual(int(front.get(f"/{name}").body), PAGES["/part"].version)

    def test_a_balancer_may_have_the_request_made_again(self) -> None:
        site = self.nginx(
            "location / { set $name none; proxy_pass http://chosen; proxy_set_header Backend $name; }",
            f"""upstream chosen {{ server 0.0.0.1; balancer_by_lua_block {{
                local balancer = require "ngx.balancer"
                assert(balancer.set_current_peer("127.0.0.1", {self.cluster.origin_port}))
                ngx.var.name = "first"
                assert(balancer.recreate_request())
            }} }}""",
        )
        for soft, validator in (True, '"1"'), (False, None):
            site.warm("/balanced")
            self.change("/balanced", soft=soft)
            self.assertEqual(int(site.get("/balanced").body), PAGES["/balanced"].version)
            asked = PAGES["/balanced"].requests[-1]
            self.assertEqual((asked["Backend"], asked["If-None-Match"]), ("first", validator))


class Perl(Scripted):
    modules = (PERL,)

    def test_a_variable_is_worked_out_only_when_nginx_asks_for_it(self) -> None:
        uses = {"key": "proxy_cache_key $uri$mapped;", "rule": "proxy_no_cache $counted;"}
        http = """perl_set $counted 'sub { $::runs++; "" }'; perl_set $runs 'sub { $::runs }';
            map $host $mapped { default $counted; }"""
        for name, use in uses.items():
            with self.subTest(name):
                site = self.nginx(f"{use} location = /runs {{ return 200 $runs; }} {PLAIN}", http)
                site.get(path := f"/counted/{name}?utm=mail")
                self.assertEqual(site.get("/runs").body, b"1")
                eventually("it is stored", lambda *it: Site.get(*it).is_hit, site, path)
                self.change(f"/counted/{name}")
                self.assertEqual(site.get(path).body, b"2" if name == "key" else b"1")
