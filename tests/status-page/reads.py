"""Compares what the live page says that readers and publishers get with real reads and purges."""

import json
import re
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from urllib.request import Request

from cluster import FOR_GOOD, Cluster, in_cities
from locators import finding, row, total
from origin import Origin
from pictures import DESKTOP, picture
from playwright.sync_api import Page, ViewportSize, expect
from troubles import ALL_WELL, fetch, holds_for, purge

SERVERS = {"london": 1, "chicago": 1, "tokyo": 4, "sydney": 1, "paris": 1}
INTAKES = ("london-intake", "chicago-intake", "tokyo-intake")
LONDON = INTAKES[0]


def until(what: str, is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not is_so():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.2)


def read(cluster: Cluster, server: str) -> tuple[int, str]:
    return fetch(Request(f"{cluster.node(server)['http']}/news", headers={"Host": "p1.example"}))


def await_hit(cluster: Cluster, origin: Origin, server: str) -> None:
    until("the page is cached", lambda: origin.requests == (read(cluster, server), origin.requests)[1])


def await_all_well(page: Page, cluster: Cluster) -> None:
    page.goto(cluster.admin(LONDON))
    expect(finding(page, "good", ALL_WELL)).to_be_visible()


def check_late_purges(page: Page, cluster: Cluster) -> None:
    def timed(bound: str) -> int:
        metrics = fetch(f"{cluster.admin('paris-0')}/metrics")[1]
        return int(re.findall(rf'purge_applied_seconds_bucket{{le="{bound}"}} (\d+)', metrics)[0])

    cluster.fault("delay", FOR_GOOD, where="paris", ms=500, jitter_ms=0)
    until("a purge is late", lambda: purge(cluster, LONDON) and timed("30.0") > timed("0.3"))
    expect(finding(page, "warn", "Purges arrive late in .*paris")).to_be_visible()
    page.goto(cluster.admin("paris-0"))
    expect(finding(page, "warn", "Purges arrive late")).to_be_visible()


def check_a_dead_server(page: Page, cluster: Cluster) -> None:
    page.goto(cluster.admin(LONDON))
    cluster.fault("kill", FOR_GOOD, where="tokyo-3")
    expect(row(page, "tokyo")).to_contain_text("3 / 4")
    for width in (320, 390):
        page.set_viewport_size(ViewportSize(width=width, height=740))
        edge = page.locator("#cities div").evaluate("it => it.getBoundingClientRect().right")
        cells = row(page, "tokyo").locator("td")
        boxes = cells.evaluate_all("all => all.map((it) => it.getBoundingClientRect().toJSON())")
        assert boxes[2]["right"] <= edge + 2, "the counts are off the screen"
        assert not any(box["left"] + 2 < edge < box["right"] - 2 for box in boxes), "a figure is cut short"
    page.set_viewport_size(DESKTOP)
    cluster.fault("loss", 20, where="tokyo", percent=45)
    expect(row(page, "tokyo")).to_contain_text("heavy loss, servers down")
    expect(page.locator("#findings li", has_text="Down or out of touch")).to_contain_text("tokyo-3")
    picture(page, "dead-under-loss")


def check_stale_pages(page: Page, cluster: Cluster, origin: Origin) -> None:
    old = read(cluster, "sydney-0")
    cluster.fault("partition", FOR_GOOD, sides=[["sydney"], ["rest"]])
    origin.text = "new"
    assert purge(cluster, LONDON)[0] == 202
    origin.status = 503
    page.goto(cluster.admin("sydney-0"))
    expect(finding(page, "bad", "Every read goes to the origin.*serve-stale may get old")).to_be_visible()
    assert read(cluster, "sydney-0") == old == (200, "old")
    page.goto(cluster.admin(LONDON))
    expect(finding(page, "bad", "Cut off or down: sydney.*serve-stale may get old")).to_be_visible()
    assert "nothing stale" not in page.locator("#findings").inner_text().lower()
    origin.status = 200
    until("reads go to the origin", lambda: read(cluster, "sydney-0") == (200, "new"))


def check_refused_reads(page: Page, cluster: Cluster) -> None:
    """An edge that has lost its origin lease in a split, or is revoked, may not ask any origin."""
    cluster.run("node", "revoke", "paris-0", "--no-wait")
    cluster.fault("wipe", 0.2, where="sydney-0")
    cluster.await_port("sydney-0")
    for edge in ("sydney-0", "paris-0"):
        page.goto(cluster.admin(edge))
        expect(finding(page, "bad", "Every read gets 503")).to_be_visible()
        assert read(cluster, edge)[0] == 503
        assert not re.search("goes to the origin|revalidates", page.locator("#findings").inner_text())
    picture(page, "refused")


def backdate(path: Path, ms: int) -> None:
    """After its format, the file has the time of its writing, in six bytes of seven bits."""
    content = bytearray(path.read_bytes())
    written = sum((byte & 127) << 7 * place for place, byte in enumerate(content[1:7])) - ms
    content[1:7] = [written >> 7 * place & 127 | (place < 5) << 7 for place in range(6)]
    path.write_bytes(content)


def check_hours_of_silence(page: Page, cluster: Cluster) -> None:
    """A power cut takes every intake for two hours, and Tokyo's stays off."""
    for name, seconds in zip(INTAKES, (4, 4, FOR_GOOD), strict=True):
        cluster.fault("kill", seconds, where=name)
    for path in cluster.folder.glob("nodes/**/history/fleet"):
        backdate(path, 7_200_000)
    cluster.await_port(LONDON)
    page.goto(cluster.admin(LONDON))
    expect(finding(page, "bad", "Purges are refused.*tokyo.*intakes give-up")).to_be_visible()
    expect(total(page, "Intakes accepting")).to_have_text("0 / 3")
    assert purge(cluster, LONDON)[0] == 503

    def has_left_the_list() -> bool:
        status = json.loads(fetch(f"{cluster.admin(LONDON)}/status")[1])["intake"]
        return not status["may_miss_servers"] and [it["name"] for it in status["missing"]] == [
            "sydney-0",
            "tokyo-3",
        ]

    until("the silent servers have left the list", has_left_the_list)
    expect(finding(page, "bad", r"Cut off or down: sydney, with 1 server \(sydney-0\).*503")).to_be_visible()
    expect(finding(page, "warn", r"Down or out of touch: 1 server \(tokyo-3\)")).to_be_visible()
    expect(row(page, "sydney")).to_contain_text("2 h")
    expect(total(page, "Serving from cache")).to_have_text("5 / 7")
    expect(finding(page, "good", ALL_WELL)).to_have_count(0)
    assert read(cluster, "sydney-0")[0] == 503
    status, metrics = fetch(f"{cluster.admin(LONDON)}/metrics")
    missing = [line for line in metrics.splitlines() if line.startswith("larkspur_city_missing_servers")]
    assert 'larkspur_city_missing_servers{city="sydney"} 1' in metrics, (status, missing or metrics)
    picture(page, "hours-later")


def check_a_change_of_origin(page: Page, cluster: Cluster, origin: Origin) -> None:
    cluster.run(
        "publisher", "set", "p2", "--origin", origin.url.replace("127.0.0.1", "localhost"), "--no-wait"
    )
    page.goto(cluster.admin(LONDON))
    expect(finding(page, "bad", "former_origin: in .*tokyo")).to_be_visible()
    assert re.search("^former_origin: in .*tokyo", fetch(f"{cluster.admin(LONDON)}/readyz")[1], re.MULTILINE)


def check_a_stopped_agent(page: Page, cluster: Cluster, origin: Origin) -> None:
    await_hit(cluster, origin, "tokyo-0")
    cluster.fault("leave", FOR_GOOD, where="tokyo-0")
    expect(finding(page, "warn", "Agent stopped: tokyo-0.*goes to the origin")).to_be_visible()
    expect(finding(page, "good", ALL_WELL)).to_have_count(0)
    before = origin.requests
    assert [read(cluster, "tokyo-0")[0] for _ in range(3)] == [200] * 3 and origin.requests == before + 3
    picture(page, "agent-stopped")


def check_a_cut_off_intake(page: Page, cluster: Cluster) -> None:
    cluster.fault("partition", FOR_GOOD, sides=[["tokyo-intake"], ["rest"]])
    page.goto(cluster.admin("tokyo-intake"))
    page.locator("#servers summary").click()
    expect(total(page, "Intakes accepting")).to_have_text("not known")
    expect(page.locator("#servers li span")).to_have_text(["not heard here"] * 2)
    expect(page.locator("#intakes li.unknown")).to_have_count(2)
    assert purge(cluster, LONDON)[0] in (200, 202) and read(cluster, "london-0")[0] == 200
    picture(page, "lone-intake")


def check_the_loss_of_the_majority(page: Page, cluster: Cluster, origin: Origin) -> None:
    page.goto(cluster.admin(LONDON))
    cluster.fault("kill", FOR_GOOD, where="chicago-intake")
    expect(finding(page, "bad", "Purges are refused here")).to_be_visible()

    def claims_no_hits() -> None:
        assert not re.search("serve from cache|is serving", page.locator("#findings").inner_text())
        assert re.match("0 /|not known", total(page, "Serving from cache").inner_text())

    holds_for(page, 5, claims_no_hits)
    until("reads go to the origin", lambda: origin.requests < (read(cluster, "london-0"), origin.requests)[1])


def check_a_starting_edge(page: Page, cluster: Cluster) -> None:
    """With no intake in reach, it holds reads for as long as it ever does."""
    cluster.fault("partition", 8, sides=[["sydney"], ["rest"]])
    cluster.fault("wipe", 0.2, where="sydney-0")
    statuses = []

    def is_starting() -> bool:
        with suppress(OSError, ValueError):
            statuses.append(json.loads(fetch(f"{cluster.admin('sydney-0')}/status")[1]))
        return bool(statuses) and statuses[-1]["edge"]["confirmation_age_ms"] is None

    until("the edge has started again", is_starting)
    cluster.await_port("sydney-0")
    page.route("**/status", lambda route: route.fulfill(json=statuses[-1]))
    page.goto(cluster.admin("sydney-0"))
    expect(page.locator("#findings li")).to_have_text([re.compile("This edge is starting. Reads wait")])
    picture(page, "starting")
    page.unroute_all(behavior="wait")


def check_slow_links(page: Page, cluster: Cluster) -> None:
    cluster.fault("delay", FOR_GOOD, where="all", ms=1200, jitter_ms=0)
    expect(
        finding(page, "bad", "Purges are refused here, since a round trip.*may refuse them too")
    ).to_be_visible()
    assert [purge(cluster, intake)[0] for intake in reversed(INTAKES)] == [503] * 3
    expect(total(page, "Intakes accepting")).to_have_text(re.compile("not known|^0 /"))
    assert not re.search("disk|another intake|are accepted", page.locator("#findings").inner_text())
    picture(page, "slow-links")


def check_observers(page: Page, larkspur: str, folder: Path) -> None:
    """Each fault leaves an observing cache serving a purged page, and the page must say no less."""
    cities = ("sydney", "paris", "lima", "cairo")
    servers = dict.fromkeys(("london", "chicago", "tokyo", *cities), 1)
    options = ("--intakes=london,chicago,tokyo", "--cache=nginx", "--observe")

    def check(node: str, tone: str, start: str, server: str) -> None:
        page.goto(cluster.admin(node))
        expect(finding(page, tone, f"{start}.*purged pages too")).to_be_visible()
        findings = page.locator("#findings").inner_text()
        assert not re.search(
            "Nothing stale|to the origin|asks the origin|gives hits|revalidates", findings
        ), findings
        before = origin.requests
        assert read(cluster, server) == (200, "old") and origin.requests == before

    with (
        Origin() as origin,
        in_cities(larkspur, folder, servers, f"--origin={origin.url}", *options) as cluster,
    ):
        for city in cities:
            await_hit(cluster, origin, f"{city}-0")
        origin.text = "new"
        assert purge(cluster, LONDON)[0] in (200, 202)
        cluster.fault("partition", FOR_GOOD, sides=[["sydney"], ["rest"]])
        cluster.fault("kill", FOR_GOOD, where="paris-0")
        cluster.fault("leave", FOR_GOOD, where="lima-0")
        check("sydney-0", "bad", "This edge is not ready", "sydney-0")
        check(LONDON, "bad", "Cut off or down: .*sydney", "sydney-0")
        check(LONDON, "bad", "Cut off or down: .*paris", "paris-0")
        check(LONDON, "warn", "Agent stopped: lima-0", "lima-0")
        expect(finding(page, "warn", "Observing when last heard: 3 servers")).to_be_visible()
        assert "revalidates" not in cluster.status("sydney-0")
        assert re.search(", 0 barred.*observing: 7,", cluster.status(LONDON), re.DOTALL)
        for intake in INTAKES[1:]:
            cluster.fault("kill", FOR_GOOD, where=intake)
        check(LONDON, "unknown", "cannot tell what readers get", "cairo-0")


def check_waits(page: Page, larkspur: str, folder: Path) -> None:
    with in_cities(larkspur, folder, SERVERS, "--intakes=london,chicago,tokyo") as cluster:
        check_a_starting_edge(page, cluster)
        await_all_well(page, cluster)
        check_slow_links(page, cluster)


def check_reads(page: Page, larkspur: str, folder: Path) -> None:
    with Origin() as origin:
        options = ("--intakes=london,chicago,tokyo", f"--origin={origin.url}")
        with in_cities(larkspur, folder / "edges", SERVERS, *options) as cluster:
            cluster.run("publisher", "set", "p1", "--serve-stale-s", "300")
            await_all_well(page, cluster)
            check_late_purges(page, cluster)
            check_stale_pages(page, cluster, origin)
            check_refused_reads(page, cluster)
            check_a_dead_server(page, cluster)
            check_a_change_of_origin(page, cluster, origin)
            check_hours_of_silence(page, cluster)
        servers = {"london": 1, "chicago": 1, "tokyo": 1}
        with in_cities(larkspur, folder / "agents", servers, "--cache=varnish", *options) as cluster:
            await_all_well(page, cluster)
            check_a_stopped_agent(page, cluster, origin)
            check_a_cut_off_intake(page, cluster)
            check_the_loss_of_the_majority(page, cluster, origin)
