"""A paused cache is not down, since it keeps its copies and its readers."""

import os
import signal

from machine import Site
from rig import eventually


class Nginx(Site):
    cache = "nginx"

    def test_one_that_loses_the_module_and_is_paused_between_two_looks_is_waited_for(self) -> None:
        self.await_caches(1)
        os.killpg(self.processes["agent"].pid, signal.SIGSTOP)
        self.stop("cache", signal.SIGKILL)
        self.drop_module()
        self.start_cache()
        self.pages("unguarded", 1)
        os.killpg(self.processes["cache"].pid, signal.SIGSTOP)
        os.killpg(self.processes["agent"].pid, signal.SIGCONT)
        eventually("the agent has noticed", lambda: self.details()["cache_fault"])
        eventually("a receipt waits", lambda: self.receipt(1)["servers"].get("unguarded"))
        receipt = self.receipt(4)
        self.assertEqual((receipt["done"], receipt["servers"].get("unguarded")), (False, 1))
