"""A site's own purges still work while its caches observe, and Larkspur gets them too."""

import contextlib
import json
import re
import unittest
from collections.abc import Callable
from typing import ClassVar

import sites
import traffic_server
from rig import PAGES, SMALL_WORLD, Cluster, Reply, eventually, free_port, send

OWN_PURGE = """sub vcl_recv {
    if (req.method == "PURGE" && req.restarts == 0 && client.ip == "127.0.0.1") { return (purge); }
}"""
STRANGER = "127.0.0.2"


class OwnPurges(unittest.TestCase):
    cluster: ClassVar[Cluster]

    @classmethod
    def setUpClass(cls) -> None:
        stack = cls.enterClassContext(contextlib.ExitStack())
        cls.cluster = Cluster(stack, "varnish", f"{SMALL_WORLD} --observe")

    def setUp(self) -> None:
        self.place, self.path = sites.beside(self.cluster), f"/{self.id()}"

    def intakes(self) -> list[tuple[int, bool]]:
        """Each port, and whether it takes purges."""
        return [(self.cluster.intake_port, True), (free_port(), False)]

    def purge(self, site: sites.Site, path: str, is_taken: bool, source: str = "127.0.0.1") -> Reply:
        headers = {"Host": "p0.example", "Authorization": f"Bearer {self.cluster.tokens['p0']}"}
        reply = send(site.port, "PURGE", path, headers, source=source)
        if is_taken:
            self.assertEqual((reply.status, reply.headers["Content-Type"]), (200, "application/json"))
            self.assertEqual(json.loads(reply.body)["id"], reply.headers["Larkspur-Purge-Id"])
        else:
            self.assertIn(reply.status, (502, 503))
        return reply

    def assert_purges(self, site: sites.Site, is_taken: bool) -> None:
        """The cache's own rules refuse a stranger."""
        site.warm(path := f"{self.path}/{site.port}")
        PAGES[path].version = 2
        self.purge(site, path, is_taken, STRANGER)
        self.assertEqual(site.get(path).body, b"1")
        self.purge(site, path, is_taken)
        self.assertEqual(site.get(path).body, b"2")

    def varnish(self, intake: int, vcl: str, *more: str) -> sites.Site:
        relay = (
            f'backend near {{ .host = "127.0.0.1:{intake}"; }} sub vcl_init {{ larkspur.add_intake(near); }}'
        )
        return self.enterContext(sites.varnish(self.place, f"{relay}\n{vcl}", *more))

    def traffic_server(self, intake: int, rule: str, denial: str = "") -> sites.Site:
        allowed = f"ip_allow:\n{denial}\n- {{apply: in, ip_addrs: 0/0, action: allow, methods: ALL}}"
        site = self.place.new_site()
        traffic_server.Config(rule, files={"ip_allow.yaml": allowed}).write(
            site.folder, self.place.gate, site.port
        )
        plugins = site.folder / "plugin.config"
        plugins.write_text(f"{plugins.read_text().strip()} --intake http://127.0.0.1:{intake}\n")
        self.enterContext(site.running(*traffic_server.command(site.folder)))
        eventually("it has started", lambda: site.get("/").status in (200, 204))
        return site

    def test_varnish_runs_its_own_rules_whatever_the_intake_says(self) -> None:
        for intake, is_taken in self.intakes():
            self.assert_purges(self.varnish(intake, OWN_PURGE), is_taken)

    def test_varnish_runs_those_of_a_labelled_vcl(self) -> None:
        for intake, is_taken in self.intakes():
            folder, words = (
                self.place.new_site().folder,
                {"origin": self.place.origin_port, "gate": self.place.gate},
            )
            router = f"""backend near {{ .host = "127.0.0.1:{intake}"; }}
                sub vcl_init {{ larkspur.add_intake(near); }} sub vcl_recv {{ return (vcl(news)); }}"""
            for name, vcl in ("site", OWN_PURGE), ("router", router):
                (folder / name).write_text(sites.VARNISH_FRAME.format(**words, vcl=vcl))
            commands = f"vcl.load site {folder}/site\nvcl.label news site\nvcl.load router {folder}/router\n"
            (folder / "commands").write_text(f"{commands}vcl.use router\n")
            self.assert_purges(self.varnish(intake, "", "-I", f"{folder}/commands"), is_taken)

    def test_varnish_passes_it_on_without_its_token(self) -> None:
        passes = """sub vcl_recv { if (req.method == "PURGE") { return (pass); } }
            sub vcl_backend_fetch { set bereq.method = "GET"; }"""
        self.purge(self.varnish(self.cluster.intake_port, passes), self.path, True)
        self.assertEqual([it["Authorization"] for it in PAGES[self.path].requests], [None])

    def test_nginx_runs_its_own_rules_without_the_token_whatever_the_intake_says(self) -> None:
        for intake, is_taken in self.intakes():
            server = f"""larkspur_purge_location @intakes;
                location @intakes {{
                    proxy_pass http://127.0.0.1:{intake};
                    proxy_set_header Host $host; proxy_set_header Larkspur-Sender $larkspur_sender;
                }}
                location / {{ deny {STRANGER}; proxy_pass http://origin; proxy_method GET; }}
                location /closed {{ internal; proxy_pass http://origin; proxy_method GET; }}"""
            site, path = self.enterContext(sites.nginx(self.place, server)), f"{self.path}/{is_taken}"
            self.purge(site, path, is_taken, STRANGER)
            self.purge(site, f"/closed{path}", is_taken)
            self.assertEqual(PAGES[path].requests + PAGES[f"/closed{path}"].requests, [])
            self.purge(site, path, is_taken)
            self.assertEqual([it["Authorization"] for it in PAGES[path].requests], [None])

    def relaying_nginx(self, rules: str, more: str = "") -> sites.Site:
        """`more` is for the intakes' location."""
        server = f"""larkspur_purge_location @intakes;
            location @intakes {{
                proxy_pass http://127.0.0.1:{self.cluster.intake_port};
                proxy_set_header Host $host; proxy_set_header Larkspur-Sender $larkspur_sender; {more}
            }}
            {rules}"""
        return self.enterContext(sites.nginx(self.place, server))

    def test_nginx_keeps_no_variable_with_the_token_but_those_of_its_server_name(self) -> None:
        passing = "proxy_set_header Authorization $http_authorization;"
        rules = f"""server_name ~^(?<name>.+)[.]example$;
            location / {{ proxy_pass http://origin; proxy_method GET; proxy_set_header Name $name; {passing} }}"""
        self.purge(self.relaying_nginx(rules, passing), self.path, True)
        seen = [(it["Authorization"], it["Name"]) for it in PAGES[self.path].requests]
        self.assertEqual(seen, [(None, "p0")])

    def assert_lends_no_address(self, start_front: Callable[[int], sites.Site]) -> None:
        """The publisher trusts the address of the front, which passes a stranger's purge to another tier."""
        self.cluster.publisher("set", "p1", "--purge-from", "127.0.0.1", "--purge-at-edges")
        back = self.relaying_nginx("access_log statuses; location / { return 204; }")
        front, host = start_front(back.port), {"Host": "p1.example"}
        eventually("it is trusted", lambda: send(back.port, "PURGE", "/trusted", host).status == 200)
        for number, more in enumerate([{}, {"Connection": "Fastly-Key"}]):
            path = f"{self.path}/{number}"
            self.assertEqual(send(front.port, "PURGE", path, host | more, source=STRANGER).status, 403)

            def statuses(path: str = path) -> list[str]:
                return re.findall(rf'{path} \S+" (\d+)', (back.folder / "statuses").read_text())

            eventually("the tier behind has answered", statuses)
            self.assertEqual(statuses(), ["401"])

    def test_nginx_lends_a_stranger_no_address(self) -> None:
        rules = "location / {{ proxy_pass http://127.0.0.1:{}; proxy_set_header Host $host; }}"
        self.assert_lends_no_address(lambda back: self.relaying_nginx(rules.format(back)))

    def test_varnish_lends_a_stranger_no_address(self) -> None:
        rules = """backend back {{ .host = "127.0.0.1:{}"; }}
            sub vcl_recv {{ set req.backend_hint = back; return (pass); }}"""
        self.assert_lends_no_address(lambda back: self.varnish(self.cluster.intake_port, rules.format(back)))

    def test_traffic_server_lends_a_stranger_no_address(self) -> None:
        def start(back: int) -> sites.Site:
            settings = "@plugin=conf_remap.so @pparam=proxy.config.http.cache.http=0"
            settings += " @pparam=proxy.config.url_remap.pristine_host_hdr=1"
            return self.traffic_server(self.cluster.intake_port, f"map / http://127.0.0.1:{back}/ {settings}")

        self.assert_lends_no_address(start)

    def test_traffic_server_removes_its_own_copy_whatever_the_intake_says(self) -> None:
        denial = f"- {{apply: in, ip_addrs: {STRANGER}, action: deny, methods: [PURGE]}}"
        for intake, is_taken in self.intakes():
            rule = f"map / http://127.0.0.1:{self.place.origin_port}/"
            self.assert_purges(self.traffic_server(intake, rule, denial), is_taken)
