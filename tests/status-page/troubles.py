"""Checks that each named trouble shows steadily on the pages, in /readyz and in the metrics, with real caches."""

import json
import re
import resource
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from cluster import FOR_GOOD, Cluster, started
from locators import finding, row
from playwright.sync_api import Page, expect

ALL_WELL = "Every server is serving from cache"
WATCHER = "washington-intake"
# A frozen cache counts as down after 3 s.
CACHE_DOWN_WITHIN_S = 12


def fetch(request: str | Request) -> tuple[int, str]:
    try:
        with urlopen(request) as reply:
            return reply.status, reply.read().decode()
    except HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def purge(cluster: Cluster, intake: str) -> tuple[int, str]:
    url = f"{cluster.node(intake)['http']}/v1/purges?wait=applied&timeout_s=3"
    token = cluster.manifest["publishers"][1]["token"]
    return fetch(Request(url, b'{"tags": ["a"]}', {"Authorization": f"Bearer {token}"}))


def holds_for(page: Page, seconds: float, check: Callable[[], None]) -> None:
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        check()
        page.wait_for_timeout(300)


def check_shown(page: Page, cluster: Cluster, city: str, name: str, state: str, seconds: float) -> None:
    """On an intake, at every look for so many seconds."""
    admin = cluster.admin(WATCHER)
    page.goto(admin)
    expect(row(page, city)).to_contain_text(state)

    def check() -> None:
        cells, findings = row(page, city).inner_text(), page.locator("#findings").inner_text()
        assert state in cells and ALL_WELL not in findings and "Down or out" not in findings, (
            cells,
            findings,
        )
        assert re.search(f"^{name}: in .*{city}", fetch(f"{admin}/readyz")[1], re.MULTILINE)
        metric = f'^larkspur_city_{name}(_servers)?{{city="{city}"}} [1-9]'
        assert re.search(metric, fetch(f"{admin}/metrics")[1], re.MULTILINE)

    holds_for(page, seconds, check)


def check_shown_on_edge(page: Page, admin: str, name: str, words: str, status: int) -> None:
    page.goto(admin)
    expect(page.locator("#findings")).to_contain_text(words)
    expect(page.locator("#findings li.good")).to_have_count(0)
    code, text = fetch(f"{admin}/readyz")
    assert code == status and f"\n{name}: " in text, (code, text)
    assert f"\nlarkspur_{name} 1" in fetch(f"{admin}/metrics")[1]


def check_all_well(page: Page, cluster: Cluster) -> None:
    page.goto(cluster.admin(WATCHER))
    expect(finding(page, "good", ALL_WELL)).to_be_visible()
    assert fetch(f"{cluster.admin(WATCHER)}/readyz") == (200, "ready\n")


def await_cache_down(cluster: Cluster, city: str) -> None:
    """A slow browser could hide how late it shows."""
    deadline = time.monotonic() + CACHE_DOWN_WITHIN_S
    while True:
        is_overdue = time.monotonic() > deadline
        cities = json.loads(fetch(f"{cluster.admin(WATCHER)}/status")[1])["intake"]["cities"]
        shown = next(it for it in cities if it["name"] == city)
        if "cache_down" in shown["symptoms"]:
            return
        assert not is_overdue, shown
        time.sleep(0.1)


def check_dead_cache(page: Page, cluster: Cluster, kind: str, fault: str) -> None:
    edge = cluster.edge_with(kind)
    cluster.fault(fault, FOR_GOOD, strike="cache", where=edge["name"])
    await_cache_down(cluster, edge["city"])
    check_shown(page, cluster, edge["city"], "cache_down", "cache down", 2)
    check_shown_on_edge(page, edge["admin"], "cache_down", "Cache down", 503)
    receipt = json.loads(purge(cluster, WATCHER)[1])
    assert receipt["done"] and receipt["servers"]["barred"] == 1, receipt
    cluster.run("heal")
    check_all_well(page, cluster)


def check_unguarded_cache(page: Page, cluster: Cluster) -> None:
    edge = cluster.edge_with("varnish")
    folder = cluster.folder / "nodes" / edge["name"]
    origin = cluster.manifest["origin"].removeprefix("http://").rstrip("/")
    (folder / "bare.vcl").write_text(f'vcl 4.1; backend origin {{ .host = "{origin}"; }}')
    varnishadm = ["varnishadm", "-t", "60", "-n", str(folder / "varnish")]
    subprocess.check_output([*varnishadm, "vcl.load", "bare", folder / "bare.vcl"])
    subprocess.check_output([*varnishadm, "vcl.use", "bare"])
    fetch(Request(f"{edge['http']}/news", headers={"Host": "p0.example"}))
    check_shown(page, cluster, edge["city"], "cache_unguarded", "cache unguarded", 4)
    check_shown_on_edge(page, edge["admin"], "cache_unguarded", "include larkspur.vcl", 503)
    page.goto(cluster.admin(WATCHER))
    expect(finding(page, "bad", f"No receipt is done because of {edge['name']}")).to_be_visible()
    status, text = purge(cluster, WATCHER)
    receipt = json.loads(text)
    assert (status, receipt["done"], receipt["servers"]["pending"]) == (202, False, 1), receipt
    retire = [cluster.larkspur, "node", "retire", edge["name"], "--dir", str(cluster.folder)]
    said = subprocess.run(retire, capture_output=True, text=True, check=False)
    assert said.returncode != 0 and "have been heard" in said.stderr, said
    cluster.fault("pause", FOR_GOOD, where=edge["name"])
    expect(row(page, edge["city"]).locator("td").last).to_have_text(edge["name"])
    subprocess.check_output([*varnishadm, "vcl.use", "boot"])
    cluster.run("heal")
    check_all_well(page, cluster)
    assert purge(cluster, WATCHER)[0] == 200


def check_missed_bound(page: Page, cluster: Cluster, city: str) -> None:
    set_bound = [cluster.larkspur, "publisher", "--file", str(cluster.publishers), "set", "p0"]
    subprocess.run([*set_bound, "--staleness-bound-s", "2"], check=True)
    cluster.fault("delay", FOR_GOOD, where=city, ms=700, jitter_ms=0)
    check_shown(page, cluster, city, "bound_missed", "tight bound missed", 6)
    said = finding(page, "warn", "missed lately: .*last 15 s").inner_text()
    page.locator("#filter").fill(re.findall(r"[\d.]+:\d+", said)[0])
    expect(page.locator("tbody th")).to_have_text([city])
    check_shown_on_edge(page, cluster.admin(f"{city}-0"), "bound_missed", "Tight bound missed", 200)
    cluster.run("heal")
    subprocess.run([*set_bound, "--staleness-bound-s", "10"], check=True)
    check_all_well(page, cluster)


def check_heavy_loss(page: Page, cluster: Cluster, city: str) -> None:
    cluster.fault("loss", FOR_GOOD, where=city, percent=65)
    check_shown(page, cluster, city, "heavy_loss", "heavy loss", 35)
    expect(finding(page, "warn", f"Heavy packet loss in {city}")).to_be_visible()


def check_cut_after_heavy_loss(page: Page, cluster: Cluster, city: str) -> None:
    cluster.fault("partition", FOR_GOOD, sides=[[city], ["rest"]])
    # The loss itself is remembered for 30 s.
    expect(row(page, city)).to_contain_text("cut off after heavy loss")
    expect(finding(page, "bad", f"Cut off or down: {city}.*goes to the origin")).to_be_visible()
    assert "purges arrive late" not in page.locator("#findings").inner_text().lower()


def check_dead_cache_in_a_cut_off_city(page: Page, cluster: Cluster, city: str) -> None:
    cluster.fault("kill", FOR_GOOD, strike="cache", where=city)
    check_shown(page, cluster, city, "cache_down", "cache down", 1)
    cluster.fault("partition", FOR_GOOD, sides=[[city], ["rest"]])
    expect(row(page, city)).to_contain_text("cut off or down")
    findings = page.locator("#findings").inner_text()
    assert "Cache down when last heard" in findings and "goes to the origin" not in findings, findings
    cluster.run("heal")
    check_all_well(page, cluster)


def check_failed_disk(page: Page, cluster: Cluster) -> None:
    # Every write to a file now fails.
    resource.prlimit(cluster.node("london-intake")["pid"], resource.RLIMIT_FSIZE, (0, 0))
    purge(cluster, "london-intake")
    for name in (WATCHER, "london-intake"):
        page.goto(cluster.admin(name))
        expect(finding(page, "bad", "Disk failed or full: london")).to_be_visible()
        expect(page.locator("#intakes li", has_text="london")).to_contain_text("disk failed")
        assert "\ndisk_failed: in london" in fetch(f"{cluster.admin(name)}/readyz")[1]
        assert 'larkspur_intake_disk_failed{city="london"} 1' in fetch(f"{cluster.admin(name)}/metrics")[1]

    def check() -> None:
        status, text = purge(cluster, "london-intake")
        assert status == 503 and "disk has failed" in text, text
        findings = page.locator("#findings").inner_text()
        assert "this intake's disk has failed" in findings and "for want of" not in findings, findings

    holds_for(page, 6, check)


def check_troubles(page: Page, larkspur: str, folder: Path) -> None:
    with started(larkspur, folder / "caches", "--cache=mixed", "--servers=9") as cluster:
        check_all_well(page, cluster)
        for kind in ("varnish", "nginx", "trafficserver"):
            check_dead_cache(page, cluster, kind, "kill")
            check_dead_cache(page, cluster, kind, "pause")
        check_unguarded_cache(page, cluster)
        intake_cities = {node["city"] for node in cluster.manifest["nodes"] if node["role"] == "intake"}
        city = next(node["city"] for node in cluster.manifest["nodes"] if node["city"] not in intake_cities)
        check_missed_bound(page, cluster, city)
        with_caches = {node["city"] for node in cluster.manifest["nodes"] if node.get("cache")}
        check_dead_cache_in_a_cut_off_city(page, cluster, min(with_caches - intake_cities))
        check_heavy_loss(page, cluster, city)
        check_cut_after_heavy_loss(page, cluster, city)
        check_failed_disk(page, cluster)
