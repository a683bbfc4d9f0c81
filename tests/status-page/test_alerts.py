"""Known issues in the example alerts, on series that Prometheus's own tool makes up."""

import json
import subprocess
import tempfile
import unittest

from known_issue import known_issue
from monitoring import DEPLOY


def fires(alert: str, series: dict[str, str], at_minute: int) -> bool:
    """Each series has a sample a minute, in promtool's notation."""
    count = f'count(ALERTS{{alertname="{alert}", alertstate="firing"}}) > bool 0 or vector(0)'
    question = {"expr": count, "eval_time": f"{at_minute}m", "exp_samples": [{"labels": "{}", "value": 0}]}
    inputs = [{"series": name, "values": values} for name, values in series.items()]
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [question]}
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"rule_files": [str(DEPLOY / "alerts.yml")], "tests": [test]}, file)
        file.flush()
        command = ["promtool", "test", "rules", file.name]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0 or "got: {} 1" in result.stdout + result.stderr, result
    return result.returncode != 0


class KnownIssues(unittest.TestCase):
    @known_issue("it goes unnoticed")
    def test_a_server_that_empties_its_cache_as_it_starts_raises_an_alert(self) -> None:
        count, uptime = 'larkspur_last_resorts_total{instance="a"}', 'larkspur_uptime_seconds{instance="a"}'
        self.assertTrue(fires("LarkspurCacheInvalidated", {count: "0x20 1x20", uptime: "0+60x40"}, 25))
        returns = {count: "_x20 1x20", uptime: "_x20 0+60x20"}
        self.assertTrue(fires("LarkspurCacheInvalidated", returns, 25), "it goes unnoticed")

    @known_issue("it is not spared")
    def test_a_drained_server_that_misses_a_change_raises_no_alert(self) -> None:
        versions = {
            'larkspur_publishers_version{instance="a"}': "1x20",
            'larkspur_publishers_version{instance="b"}': "2x20",
        }
        draining = 'larkspur_draining{instance="a"}'
        self.assertTrue(fires("LarkspurPublishersBehind", versions | {draining: "0x20"}, 10))
        self.assertFalse(
            fires("LarkspurPublishersBehind", versions | {draining: "1x20"}, 10), "it is not spared"
        )
