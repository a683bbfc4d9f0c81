"""How nginx fills its caches over HTTP/2. Debian's is too old for that, so only `scripts/test nginx-http2` runs this."""

import sites
import test_nginx_fetches
from nginx_case import start_cluster
from rig import PAGES, free_port, read_together
from sites import Site


def setUpModule() -> None:
    assert sites.nginx_version() >= (1, 29, 4), "this needs nginx 1.29.4 or later: see modules/build"
    start_cluster()


class Http2(test_nginx_fetches.Proxy):
    def cache(self, *settings: str) -> Site:
        port, lines = free_port(), "".join(f"proxy_{setting};" for setting in settings)
        origin = f"""server {{
            listen 127.0.0.1:{port}; http2 on;
            location / {{
                proxy_pass http://origin; proxy_cache off; proxy_buffering off; add_header Via h2;
                add_trailer Cache-Control $arg_rule; add_trailer Surrogate-Key $arg_tag; add_trailer Sum $arg_sum;
            }}
        }}"""
        location = f"location / {{ proxy_pass http://127.0.0.1:{port}; proxy_http_version 2; }}"
        return self.nginx(lines + location, origin)

    def test_a_trailer_after_a_body_of_stated_length_can_forbid_sharing_it(self) -> None:
        site = self.cache("cache_lock on")
        for trailer in "rule=private", "tag=late":
            path, readers = f"{self.path}/{trailer}", ["alice", "bob", "carol"] * 2
            PAGES[path].is_personal = True
            self.assertEqual(read_together(site.port, f"{path}?{trailer}", readers), readers)
            self.assertEqual(site.get(f"{path}?{trailer}", X_Reader="dave").headers["Content-Length"], "4")
        site.warm(f"{self.path}?sum=1")
