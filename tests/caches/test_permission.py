"""A cache whose user may not open the gate."""

from pathlib import Path

from machine import Site
from rig import eventually, send


class ShutOut(Site):
    def start_on_machine(self, name: str, *command: str | Path) -> None:
        """The cache is root in its namespace, but must go by the modes of files."""
        humble = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if name == "cache" else []
        super().start_on_machine(name, *humble, *command)

    def start_cache(self) -> None:
        (self.folder / "run" / "gate").chmod(0)
        super().start_cache()

    def test_its_health_check_gives_the_cause_until_that_is_mended(self) -> None:
        reply = send(self.port, "GET", "/readyz", {"Host": "balancer"})
        self.assertEqual((reply.status, reply.body.strip()), (503, b"no permission to open the gate"))
        self.assertEqual(self.hits(self.pages("unkept", 3)), 0)
        self.assertIn("permission", self.details()["cache_fault"])
        readiness = send(self.admin, "GET", "/readyz", {}).body
        self.assertIn(b"cache_unseen", readiness)
        self.assertNotIn(b"cache_down", readiness)
        (self.folder / "run" / "gate").chmod(0o660)
        eventually("it passes the health check", self.passes_health_check)


class Varnish(ShutOut):
    cache = "varnish"


class Nginx(ShutOut):
    cache = "nginx"


class TrafficServer(ShutOut):
    cache = "trafficserver"
