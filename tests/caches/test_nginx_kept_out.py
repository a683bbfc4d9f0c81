"""Replies that nginx alone would store, and the module does not."""

import threading
from concurrent.futures import ThreadPoolExecutor

from nginx_case import PLAIN, ConfigTest, start_cluster
from rig import HANGS_UP, PAGES, Page, eventually

setUpModule = start_cluster
RULES = """proxy_cache_valid any 1m; proxy_buffer_size 32k; proxy_buffers 8 32k;
    proxy_intercept_errors on; error_page 404 /missing; location = /missing { return 404 gone; }"""
UPDATING = "proxy_cache_use_stale updating; proxy_cache_background_update on;"
BRIEF = {"Cache-Control": "max-age=1"}
TAGS = {"Surrogate-Key": " ".join(f"t{number}" for number in range(3000))}


class KeptOut(ConfigTest):
    def test_the_old_copy_is_not_served_while_it_is_updated_for_ever(self) -> None:
        site = self.nginx(f"{RULES} {UPDATING} {PLAIN}")
        late = {"Transfer-Encoding": "chunked"}
        ended = threading.Event()
        ended.set()
        successors = {
            "intercepted": Page(status=404),
            "forbidden": Page(2, headers={"CDN-Cache-Control": "no-store"}),
            "tagged": Page(2, headers=TAGS),
            "trailed": Page(
                2, "1\r\n2\r\n0\r\nCache-Tag: late\r\n\r\n", headers=late, unfinished_until=ended
            ),
        }
        for name in successors:
            PAGES[f"/{name}"].headers = BRIEF
            site.warm(f"/{name}")
        for name, successor in successors.items():
            with self.subTest(name):
                PAGES[f"/{name}"] = successor
                eventually("the old page goes", lambda it: site.get(it).body in (b"2", b"gone"), f"/{name}")

    def test_a_background_update_that_fails_after_a_soft_purge_cuts_off_no_reader(self) -> None:
        site = self.nginx(f"{RULES} {UPDATING} {PLAIN}")
        page = PAGES[path := "/failing"]
        page.headers = BRIEF
        site.warm(path)
        self.cluster.purge(urls=[f"p0.example{path}"], soft=True)
        page.status = 503

        def has_update() -> bool:
            """Once the copy has expired, a read makes two requests, whose bodies end only then."""
            before, page.unfinished_until = len(page.requests), (end := threading.Event())
            threading.Timer(0.2, end.set).start()
            self.assertEqual(site.get(path).status, 503)
            return len(page.requests) > before + 1

        eventually("a read comes with an update", has_update)

    def test_readers_of_such_a_page_do_not_take_turns(self) -> None:
        lock = "proxy_cache_lock on; proxy_cache_lock_timeout 1h; proxy_cache_lock_age 1h;"
        site = self.nginx(f"{RULES} {lock} {PLAIN}")
        for name, page in {
            "gone": Page(status=404),
            "tags": Page(headers=TAGS),
            "down": Page(status=HANGS_UP),
        }.items():
            with self.subTest(name), ThreadPoolExecutor() as pool:
                PAGES[path := f"/unshared/{name}"] = page
                site.get(path)
                page.hold = threading.Event()
                self.addCleanup(page.hold.set)
                for _ in range(2):
                    pool.submit(site.get, path)
                eventually("both ask the origin", lambda it: len(it.requests) == 3, page)
                page.hold.set()
