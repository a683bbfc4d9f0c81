"""A cache gets its module back. What it did without that must not outlast a purge, and a sound cache must not pay."""

import http.client
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_issue import known_issue
from machine import CONFIGS, Site
from rig import PAGES, PATIENCE_S, eventually, is_listening

NGINX_RULES = """proxy_cache pages; proxy_cache_revalidate on;
    proxy_cache_valid 404 1h; proxy_intercept_errors on; error_page 404 http://elsewhere.example/;"""


class Mending(Site):
    def setUp(self) -> None:
        super().setUp()
        self.await_receipts()

    def boot(self) -> None:
        self.config = self.folder / CONFIGS[self.cache][0]
        self.guarded = self.config.read_text().replace("proxy_cache pages;", NGINX_RULES)
        self.configure(has_module=True)
        super().boot()

    def configure(self, has_module: bool) -> None:
        self.config.write_text(self.guarded)
        if not has_module:
            self.drop_module()

    def restart(self, has_module: bool) -> None:
        self.await_disk()
        self.stop("cache", signal.SIGTERM)
        self.configure(has_module)
        self.start_cache()

    def fault(self) -> str:
        return str(self.details()["cache_fault"] or "")

    def await_receipts(self) -> None:
        eventually("it passes the health check", self.passes_health_check)
        eventually("a receipt counts it", lambda: self.receipt(1, {"tags": ["unused"]})["servers"]["applied"])

    def page_that_expires(self) -> str:
        PAGES[path := f"/{self.id()}"].headers = {"Cache-Control": "max-age=3"}
        PAGES[path].text = "old"
        eventually("it is stored", self.hits, [path])
        return path

    def gain_tag(self, path: str) -> None:
        page = PAGES[path]
        page.headers, asked = {"Surrogate-Key": "gained"}, len(page.requests)
        eventually("it is revalidated", lambda: self.read([path]) and len(page.requests) > asked)
        self.assertEqual(page.requests[-1]["If-None-Match"], '"1"')

    def assert_are_kept(self, paths: list[str]) -> None:
        """A cache that is unconfirmed for a moment gets a 304, which keeps the body."""
        for path in paths:
            PAGES[path].text = "new"
        self.assertEqual({reply.body for reply in self.read(paths)}, {b"1"})

    def assert_tag_is_obeyed(self, path: str) -> None:
        self.await_receipts()
        PAGES[path].text = "new"
        self.assertTrue(self.receipt(PATIENCE_S, {"tags": ["gained"]})["done"])
        self.assertEqual(self.read([path])[0].body, b"new", "the purge has missed")


class Restarts(Mending):
    def test_a_tag_that_a_304_brought_without_the_module_is_obeyed(self) -> None:
        self.start_other_cache()
        path = self.page_that_expires()
        self.restart(has_module=False)
        self.gain_tag(path)
        eventually(
            "the agent sweeps", lambda: "runs without the gate" in (self.folder / "agent.log").read_text()
        )
        self.restart(has_module=True)
        self.assert_tag_is_obeyed(path)

    def test_a_boot_with_the_cache_first_costs_no_copy(self) -> None:
        paths = self.pages("kept")
        self.await_caches(1)
        self.shut_down()
        for file in (self.folder / "run").iterdir():
            file.unlink()
        self.start_cache()
        self.start_agent()
        self.await_receipts()
        self.assert_are_kept(paths)


class TrafficServer(Restarts):
    cache = "trafficserver"


class Nginx(Restarts):
    cache = "nginx"

    @known_issue("the purge has missed")
    def test_a_tag_is_obeyed_though_no_agent_saw_the_restarts(self) -> None:
        path = self.page_that_expires()
        self.stop("agent", signal.SIGTERM)
        self.restart(has_module=False)
        self.gain_tag(path)
        self.restart(has_module=True)
        eventually("the module runs", lambda: self.read(["/other"])[0].cache_status)
        self.start_agent()
        self.assert_tag_is_obeyed(path)


class NginxWorkers(Mending):
    """Workers with and without the module run side by side."""

    cache = "nginx"

    def master(self, file: str = "nginx.pid") -> int:
        try:
            return int((self.folder / file).read_text() or 0)
        except FileNotFoundError:
            return 0

    def workers(self, master: int) -> set[int]:
        def title(child: str) -> bytes:
            try:
                return Path(f"/proc/{child}/cmdline").read_bytes().rstrip(b"\0 ")
            except OSError:
                return b""

        children = Path(f"/proc/{master}/task/{master}/children").read_text().split()
        return {int(child) for child in children if title(child) == b"nginx: worker process"}

    def reload(self, has_module: bool) -> None:
        self.configure(has_module)
        old = self.workers(self.master())
        os.kill(self.master(), signal.SIGHUP)
        eventually("new workers take over", lambda: (new := self.workers(self.master())) and not new & old)

    def upgrade_binary(self, has_module: bool) -> int:
        """Returns the old master. The new one is in its process group, and so ends with it."""
        self.configure(has_module)
        os.kill(old := self.master(), signal.SIGUSR2)
        eventually("a new master runs", lambda: self.master() not in (0, old) and self.workers(self.master()))
        return old

    def start_cache(self) -> None:
        # nginx starts its new binary by the name that it was given, and only once its own parent has gone.
        script = """cd "$0"
            ("$(command -v nginx)" -e stderr -p "$0" -c nginx.conf & until [ -s nginx.pid ]; do sleep 0.05; done)
            touch orphaned; sleep inf"""
        (self.folder / "orphaned").unlink(missing_ok=True)
        self.start_on_machine("cache", "sh", "-c", script, self.folder)
        eventually("it runs", lambda: (self.folder / "orphaned").exists() and self.workers(self.master()))

    def assert_receipts_wait(self) -> None:
        eventually("the agent knows", lambda: "lacks the module" in self.fault())
        eventually("a receipt waits", lambda: self.receipt(1)["servers"].get("unguarded"))
        self.assertFalse(self.receipt()["done"])

    def connect_reader(self) -> http.client.HTTPConnection:
        """It has yet to send its request, so its worker outlasts a graceful stop."""
        reader = http.client.HTTPConnection("127.0.0.1", self.port, PATIENCE_S)
        self.addCleanup(reader.close)
        reader.connect()
        # Connections are accepted in order.
        self.pages("later", 1)
        return reader

    def quit_and_start(self) -> None:
        os.kill(self.master(), signal.SIGQUIT)
        eventually("the port is free", lambda: not is_listening(self.port))
        self.processes["former"] = self.processes.pop("cache")
        (self.folder / "nginx.pid").unlink()
        self.configure(has_module=True)
        self.start_cache()

    def test_receipts_wait_for_a_worker_from_before_the_module_even_after_another_reload(self) -> None:
        self.reload(has_module=False)
        reader = self.connect_reader()
        for _ in range(2):
            self.reload(has_module=True)
            self.assert_receipts_wait()
        reader.close()
        self.await_receipts()

    def test_receipts_wait_for_a_worker_that_was_told_to_quit_even_at_a_new_agent(self) -> None:
        self.reload(has_module=False)
        eventually("the agent knows", lambda: "does not consult" in self.fault())
        reader = self.connect_reader()
        self.quit_and_start()
        self.assert_receipts_wait()
        self.stop("agent", signal.SIGKILL)
        self.start_agent()
        self.await_agent()
        self.assert_receipts_wait()
        reader.close()
        self.await_receipts()

    def test_a_worker_with_the_module_that_was_told_to_quit_holds_no_receipt(self) -> None:
        self.connect_reader()
        self.quit_and_start()
        self.await_receipts()

    def test_an_error_that_such_a_worker_has_stored_ends_with_it(self) -> None:
        self.reload(has_module=False)
        page = PAGES[path := f"/{self.id()}"]
        page.status, page.hold = 404, threading.Event()
        with ThreadPoolExecutor() as pool:
            reply = pool.submit(self.read, [path])
            eventually("the origin is asked", page.requests.__len__)
            self.reload(has_module=True)
            page.hold.set()
            self.assertEqual(reply.result()[0].status, 302)
        page.status = 200
        self.await_receipts()
        self.assertEqual(self.read([path])[0].body, b"1")

    def test_a_tag_is_obeyed_though_no_agent_saw_the_module_go(self) -> None:
        path = self.page_that_expires()
        self.stop("agent", signal.SIGTERM)
        self.reload(has_module=False)
        self.gain_tag(path)
        self.reload(has_module=True)
        self.start_agent()
        self.assert_tag_is_obeyed(path)

    def test_receipts_wait_while_a_new_binary_lacks_the_module(self) -> None:
        self.upgrade_binary(has_module=False)
        self.assert_receipts_wait()
        os.kill(self.master(), signal.SIGQUIT)
        self.await_receipts()

    def test_receipts_wait_while_the_old_binary_lacks_the_module(self) -> None:
        self.reload(has_module=False)
        old = self.upgrade_binary(has_module=True)
        self.assert_receipts_wait()
        os.kill(old, signal.SIGQUIT)
        self.await_receipts()

    def test_a_reload_and_a_new_binary_with_the_module_cost_no_copy(self) -> None:
        paths = self.pages("kept")
        self.reload(has_module=True)
        old = self.upgrade_binary(has_module=True)
        self.await_receipts()
        os.kill(old, signal.SIGQUIT)
        eventually("the old master has ended", lambda: not self.master("nginx.pid.oldbin"))
        self.await_receipts()
        self.assert_are_kept(paths)
