"""The plugin's line in plugin.config, and the configs that it refuses."""

import subprocess

import traffic_server
from rig import PATIENCE_S, free_port, send
from traffic_server import PLUGIN, Config
from traffic_server_case import PLAIN, SHIELDED, Case


class Purges(Case):
    def test_a_purge_goes_on_until_an_intake_saves_it(self) -> None:
        token = {"Host": "p0.example", "Authorization": f"Bearer {self.cluster.tokens['p0']}"}
        # The first is dead, and the second is no intake.
        ports = [free_port(), self.cluster.origin_port, self.cluster.intake_port]
        for count, status in (1, 503), (2, 503), (3, 200):
            options = "".join(f" --intake http://127.0.0.1:{port}" for port in ports[:count])
            line = f"{PLUGIN} --gate {self.cluster.gate}{options}"
            reply = send(self.start(Config(PLAIN, files={"plugin.config": line})).port, "PURGE", "/a", token)
            self.assertEqual((reply.status, "Larkspur-Purge-Id" in reply.headers), (status, status == 200))


class Refusals(Case):
    def test_what_cannot_be_guarded_is_named(self) -> None:
        action = "http.cache.open_write_fail_action"
        for words, config in {
            "proxy.config.http.push_method_enabled": Config(PLAIN, {"http.push_method_enabled": 1}),
            "open_write_fail_action to 0": Config(PLAIN, {action: 2}, "compress.so"),
            "open_write_fail_action to 0: with compress.so": Config(
                f"{PLAIN} @plugin=compress.so", {action: 5}
            ),
            "must come before xdebug.so": Config(PLAIN, files={"plugin.config": f"xdebug.so\n{PLUGIN}"}),
            "remove inliner.so": Config(PLAIN, plugins="inliner.so"),
            "cannot use `--gait`": Config(PLAIN, files={"plugin.config": f"# Ours\n {PLUGIN} --gait /run"}),
            "add larkspur.so to plugin.config": Config(SHIELDED, files={"plugin.config": ""}),
            "`shield:80` is not like": Config(SHIELDED.replace("SHIELD", "shield:80")),
        }.items():
            with self.subTest(words):
                command = traffic_server.command(self.write(config).folder)
                ended = subprocess.run(
                    command, capture_output=True, text=True, timeout=PATIENCE_S, check=False
                )
                self.assertIn(words, ended.stderr)
                self.assertNotEqual(ended.returncode, 0)

    def test_debians_esi_is_refused_unless_memory_is_zeroed(self) -> None:
        for config in Config(PLAIN, plugins="esi.so"), Config(f"{PLAIN} @plugin=esi.so"):
            command = traffic_server.command(self.write(config).folder)
            command.remove(traffic_server.ZEROED_MEMORY)
            ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
            self.assertIn(traffic_server.ZEROED_MEMORY, ended.stderr)
            self.assertNotEqual(ended.returncode, 0)
