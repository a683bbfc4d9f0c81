"""A receipt that waits for stale fallbacks stays true while agents, machines and intakes restart."""

import json
import signal
import subprocess
import time

from machine import TOKEN, Site
from rig import LARKSPUR, PAGES, Reply, eventually, is_listening, send

CAP_S = 12
AUTHORISED = {"Authorization": f"Bearer {TOKEN}"}


class Nginx(Site):
    """Its copies outlive a reboot."""

    cache = "nginx"

    def choose(self, *more: str, cap_s: int = CAP_S) -> None:
        words = ["publisher", "set", "p0", "--serve-stale-s", str(cap_s), *more]
        subprocess.run([LARKSPUR, *words], cwd=self.folder, check=True, capture_output=True)

        def is_in_force() -> bool:
            self.fail_a_page()
            self.purge_page(soft=True)
            eventually("the purge applies", lambda: not self.get().is_hit)
            return self.get().status == 200

        eventually("the setting is in force", is_in_force)
        self.fail_a_page()

    def fail_a_page(self) -> None:
        self.path = f"/{time.monotonic_ns()}"
        PAGES[self.path].headers["Cache-Control"] = "max-age=3600, stale-if-error=3600"
        eventually("it is a hit", lambda: self.get().is_hit)
        PAGES[self.path].status = 500

    def get(self) -> Reply:
        return self.read([self.path])[0]

    def purge_page(self, soft: bool) -> str:
        request = json.dumps({"urls": [f"a.example{self.path}"], "soft": soft})
        return str(json.loads(send(self.api, "POST", "/v1/purges", AUTHORISED, request).body)["id"])

    def assert_stale_until_done(self, purge: str, detail: str) -> None:
        def is_done() -> bool:
            return bool(json.loads(send(self.api, "GET", f"/v1/purges/{purge}", AUTHORISED).body).get("done"))

        eventually("it falls back", lambda: detail in self.get().cache_status)
        eventually("it is done", lambda: is_listening(self.api) and is_done())
        self.assertEqual(self.get().status, 500)

    def test_an_intake_that_has_crashed_still_waits_and_the_history_gives_no_early_time(self) -> None:
        self.choose()
        purge = self.purge_page(soft=True)
        listed = json.loads(send(self.api, "GET", "/v1/purges?limit=10", AUTHORISED).body)["purges"]
        self.assertEqual({(each["done"], each["done_at"]) for each in listed}, {(False, None)})
        self.stop("intake", signal.SIGKILL)
        self.start_intake()
        self.assert_stale_until_done(purge, "soft-purged-stale")

    def test_a_reboot_that_applies_the_purge_again_starts_no_second_grace(self) -> None:
        self.choose()
        self.await_disk()
        self.await_checkpoint()
        self.purge_page(soft=True)
        eventually("it falls back", lambda: "soft-purged-stale" in self.get().cache_status)
        self.shut_down(signal.SIGKILL)
        self.boot()
        self.assertEqual(self.get().status, 500)

    def test_a_cache_falls_back_without_its_agent_until_the_cap_after_its_own_bound(self) -> None:
        self.choose("--staleness-bound-s", "2")
        self.stop("agent", signal.SIGKILL)
        deadline = time.monotonic() + 2 + CAP_S
        eventually("it falls back", lambda: "unconfirmed-stale" in self.get().cache_status)
        time.sleep(max(0, deadline - time.monotonic()))
        self.assertEqual(self.get().status, 500)

    def test_a_cache_on_its_agents_former_gate_serves_nothing_stale_after_done(self) -> None:
        self.choose("--staleness-bound-s", "2")
        self.stop("agent", signal.SIGKILL)
        config = self.folder / "agent.toml"
        config.write_text(config.read_text().replace("run/gate", "run/other"))
        # With this record, the new agent would hold every receipt for an unguarded cache.
        self.listeners.unlink()
        self.start_agent()
        self.await_agent()
        self.assert_stale_until_done(self.purge_page(soft=False), "")

    def test_a_cache_that_was_given_up_serves_nothing_stale_when_it_starts_again(self) -> None:
        self.choose(cap_s=600)
        name = json.loads(send(self.admin, "GET", "/status", {}).body)["enrolled_as"]
        self.await_disk()
        self.shut_down(signal.SIGKILL)
        words = [str(LARKSPUR), "node", "retire", name]
        eventually(
            "it is given up",
            lambda: subprocess.run(words, cwd=self.folder, capture_output=True, check=False).returncode == 0,
        )
        self.start_cache()
        self.assertEqual(self.get().status, 500)


class TrafficServer(Nginx):
    cache = "trafficserver"
