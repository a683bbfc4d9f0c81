"""A cache whose user may not open the gate."""

from pathlib import Path

from machine import Site
from rig import PAGES, eventually, send

UNUSED: dict[str, object] = {"tags": ["unused"]}


class ShutOut(Site):
    def start_on_machine(self, name: str, *command: str | Path) -> None:
        """The cache is root in its namespace, but must go by the modes of files."""
        humble = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if name == "cache" else []
        super().start_on_machine(name, *humble, *command)

    def start_cache(self) -> None:
        (self.folder / "run" / "gate").chmod(0)
        super().start_cache()

    def let_in(self) -> None:
        (self.folder / "run" / "gate").chmod(0o660)
        eventually("it passes the health check", self.passes_health_check)

    def test_its_health_check_gives_the_cause_until_that_is_mended(self) -> None:
        reply = send(self.port, "GET", "/readyz", {"Host": "balancer"})
        self.assertEqual((reply.status, reply.body.strip()), (503, b"no permission to open the gate"))
        self.assertEqual(self.hits(self.pages("unkept", 3)), 0)
        self.assertIn("permission", self.details()["cache_fault"])
        readiness = send(self.admin, "GET", "/readyz", {}).body
        self.assertIn(b"cache_unseen", readiness)
        self.assertNotIn(b"cache_down", readiness)
        self.let_in()


class CopiesOnDisk(ShutOut):
    def test_a_permission_that_comes_late_at_a_boot_costs_no_copy(self) -> None:
        self.let_in()
        self.await_caches(1)
        paths = self.pages("kept")
        self.await_checkpoint()
        self.shut_down()
        self.boot()
        eventually("a receipt waits", lambda: self.receipt(1, UNUSED)["servers"].get("unguarded"))
        # A cache without its module would be emptied meanwhile.
        self.assertFalse(self.receipt(6, UNUSED)["done"])
        self.let_in()
        eventually("a receipt counts it", lambda: self.receipt(1, UNUSED)["servers"]["applied"])
        for path in paths:
            PAGES[path].text = "new"
        self.assertEqual({reply.body for reply in self.read(paths)}, {b"1"})


class Varnish(ShutOut):
    cache = "varnish"


class Nginx(CopiesOnDisk):
    cache = "nginx"


class TrafficServer(CopiesOnDisk):
    cache = "trafficserver"
