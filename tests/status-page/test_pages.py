"""Checks that the live page follows a real cluster through faults."""

import os
import re
import shutil
import tempfile
import unittest
from pathlib import Path
from typing import Any

from cluster import ALL_SERVERS, FOR_GOOD, Cluster, in_cities, running
from known_issue import known_issue
from locators import finding, row, total
from monitoring import check_monitoring
from pictures import DESKTOP, PHONE, picture
from playwright.sync_api import Locator, Page, ViewportSize, expect, sync_playwright
from reads import check_observers, check_reads, check_waits
from report import check_report
from troubles import check_troubles, holds_for, purge

MARKUP = "<img src=x onerror=alert(1)>"
QUIET_BROWSER = ["--disable-background-networking", "--disable-component-update", "--disable-sync"]


def box(locator: Locator) -> Any:
    return locator.bounding_box()


def check_healthy(page: Page) -> None:
    expect(total(page, "Serving from cache")).to_have_text(f"{ALL_SERVERS} / {ALL_SERVERS}")
    expect(total(page, "Intakes accepting")).to_have_text("7 / 7")
    expect(page.locator("#map circle")).to_have_count(90)
    expect(finding(page, "good", "Every server is serving from cache")).to_be_visible()
    expect(finding(page, "good", "Purges are accepted")).to_be_visible()


def check_table(page: Page) -> None:
    page.get_by_role("button", name="City").click()
    names = page.locator("tbody th").all_text_contents()
    assert len(names) == 90 and names[0] < names[1] < names[-1], names
    cell = row(page, "sydney").locator("th").element_handle()
    with page.expect_response("**/status"):
        pass
    page.get_by_role("searchbox").fill("SYD")
    expect(page.locator("tbody th")).to_have_text(["sydney"])
    assert cell.evaluate("cell => cell.isConnected"), "a refresh rebuilt the table"
    page.get_by_role("searchbox").fill("São Paulo")
    expect(page.locator("tbody th")).to_have_text(["sao-paulo"])
    page.get_by_role("searchbox").fill("tokyo-3")
    expect(page.locator("tbody th")).to_have_text(["tokyo"])
    page.get_by_role("searchbox").fill("tokyo-9")
    expect(page.locator("#no-match")).to_be_visible()
    picture(page, "no-match")
    page.get_by_role("searchbox").fill("")
    page.get_by_role("button", name="State").click()


def check_servers(page: Page, cluster: Cluster) -> None:
    page.locator("#servers summary").click()
    expect(page.locator("#servers li.good")).to_have_count(ALL_SERVERS)
    cluster.run("node", "drain", "--city", "tokyo")
    page.get_by_label("Part of a name").fill("Tokyo-3")
    expect(page.locator("#servers li")).to_have_text(
        [re.compile(r"tokyo-3serving, draining.*version \d.*lag")]
    )
    expect(finding(page, "note", "Draining: 5 servers in tokyo")).to_be_visible()
    expect(page.locator("#findings li.bad")).to_have_count(0)
    picture(page, "servers")
    cluster.run("node", "undrain", "--city", "tokyo")
    page.locator("#servers summary").click()


def check_layout(page: Page) -> None:
    marker = {
        city: box(page.locator("#map circle", has_text=city)) for city in ("chicago", "tokyo", "sydney")
    }
    assert marker["chicago"]["x"] < marker["tokyo"]["x"] and marker["tokyo"]["y"] < marker["sydney"]["y"]
    for size in (PHONE, DESKTOP):
        page.set_viewport_size(size)
        page.wait_for_function("""() => {
            const heights = [...document.querySelectorAll("#map text")].map((it) => it.getBoundingClientRect().height);
            return heights.length > 2 && heights.every((height) => 11 < height && height < 20);
        }""")
        assert page.evaluate("document.documentElement.scrollWidth") <= size["width"], "it scrolls sideways"
        picture(page, f"width-{size['width']}")
        page.locator("#cities div").evaluate("box => box.scrollTo(9999, 9999)")
        frame, name = box(page.locator("#cities div")), box(page.locator("tbody th").last)
        assert name["x"] >= frame["x"] - 1, "the names scroll away"
        assert box(page.locator("thead th").last)["y"] >= frame["y"] - 1, "the headings scroll away"


def check_loss_is_no_outage(page: Page, cluster: Cluster) -> None:
    cluster.fault("loss", 20, where="as", percent=10)
    expect(finding(page, "note", "Packet loss in")).to_be_visible()
    expect(page.locator("#findings li.bad")).to_have_count(0)


def check_losses_shown(page: Page) -> None:
    expect(page.locator("#findings li").first).to_contain_text(
        re.compile("sao-paulo-0 and sao-paulo-1.*If cut off.*caches are down")
    )
    expect(
        finding(page, "warn", r"Down or out of touch: 1 server \(tokyo-4\) in tokyo.*only an agent")
    ).to_be_visible()
    expect(page.locator("tbody th").nth(0)).to_have_text("sao-paulo")
    expect(page.locator("tbody th").nth(1)).to_have_text("tokyo")
    expect(row(page, "tokyo")).to_contain_text("4 / 5")
    expect(total(page, "Serving from cache")).to_have_text(f"{ALL_SERVERS - 3} / {ALL_SERVERS}")


def check_nothing_is_forgotten(page: Page, cluster: Cluster) -> None:
    cluster.fault("kill", FOR_GOOD, where="tokyo-4")
    cluster.fault("partition", FOR_GOOD, sides=[["sao-paulo"], ["rest"]])
    check_losses_shown(page)
    picture(page, "outage")
    check_layout(page)
    check_a_new_intakes_doubt(page)
    # The head and the intake each lose all that they knew.
    cluster.fault("kill", 1, where="tokyo-0")
    cluster.fault("wipe", 8, where="london-intake")
    check_silence_is_in_sight(page)
    expect(page.get_by_role("alert")).to_be_hidden()
    check_losses_shown(page)

    page.goto(cluster.admin("sao-paulo-1"))
    expect(finding(page, "bad", "not serving from cache.*goes to the origin")).to_be_visible()
    page.goto(cluster.admin("osaka-intake"))
    check_losses_shown(page)


def check_silence_is_in_sight(page: Page) -> None:
    page.set_viewport_size(PHONE)
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    assert page.evaluate("scrollY") > PHONE["height"] / 2
    expect(page.get_by_role("alert")).to_be_in_viewport(ratio=1)
    page.set_viewport_size(DESKTOP)
    picture(page, "silent")


def check_a_one_way_cut(page: Page, cluster: Cluster) -> None:
    """Europe's two intakes hear nobody else, but everybody hears them."""
    cluster.fault("partition", 20, sides=[["rest"], ["eu"]], one_way=True)
    for city in ("london", "frankfurt"):
        expect(page.locator("#intakes li.bad", has_text=city)).to_contain_text("refusing purges")
        assert purge(cluster, f"{city}-intake")[0] == 503
    expect(finding(page, "warn", "Purges are accepted without 2 of 7")).to_be_visible()
    expect(total(page, "Intakes accepting")).to_have_text("5 / 7")
    text = cluster.status("osaka-intake")
    assert re.search("^london .* REFUSING ", text, re.MULTILINE), text
    assert re.search(r"^sao-paulo +0/2 +2 +- +- +- +- +\d+ (s|min) ago$", text, re.MULTILINE), text
    assert re.search(r"^last heard in tokyo: tokyo-4 \(\d+ (s|min) ago\)$", text, re.MULTILINE), text
    picture(page, "one-way")
    expect(total(page, "Intakes accepting")).to_have_text("7 / 7")


def check_a_new_intakes_doubt(page: Page) -> None:
    """Tokyo has a dead server and São Paulo is cut off, but an intake that has just begun to listen cannot know."""

    def doubt(route: Any) -> None:
        status = route.fetch().json()
        status["intake"]["may_miss_servers"] = True
        route.fulfill(json=status)

    page.route("**/status", doubt)
    for city in ("tokyo", "sao-paulo"):
        expect(row(page, city)).to_contain_text("not heard here")
    check_nobody_is_called_down(page)
    page.unroute_all(behavior="wait")


def check_only_voters_count(page: Page) -> None:
    """Three of seven are dead, the successor of one has yet to start, and another is on its way out."""

    def change(route: Any) -> None:
        status = route.fetch().json()
        intakes = status["intake"]["intakes"]
        intakes.append({**intakes[0], "city": "oslo", "standing": "joining", "silent_ms": None})
        intakes.append({**intakes[0], "city": "bern", "standing": "leaving", "silent_ms": None})
        for intake in intakes[:3]:
            intake["silent_ms"] = 60_000
        route.fulfill(json=status)

    page.route("**/status", change)
    expect(finding(page, "bad", "Purges are accepted without 3 of 7")).to_be_visible()
    expect(total(page, "Intakes accepting")).to_have_text("4 / 7")
    expect(page.locator("#intakes li", has_text="oslo")).to_contain_text("joining")
    page.unroute_all(behavior="wait")


def check_an_overload(page: Page) -> None:
    """The other intakes say that they lack a majority, and Tokyo's servers fall silent one after another."""
    age_ms = 100

    def change(route: Any) -> None:
        status = route.fetch().json()
        for intake in status["intake"]["intakes"]:
            intake["lacks_majority"] = intake["address"] != status["address"]
        status["intake"]["node"]["confirmation_age_ms"] = age_ms
        tokyo = next(city for city in status["intake"]["cities"] if city["name"] == "tokyo")
        silent = {"tokyo-1": 6000, "tokyo-2": 4000, "tokyo-3": 3500}
        tokyo.update(silent_ms=2000, live=4, confirmed=2, silent=silent)
        route.fulfill(json=status)

    page.route("**/status", change)
    expect(finding(page, "bad", "Purges are accepted here, but 6 of 7 .* refuse them")).to_be_visible()
    expect(finding(page, "bad", r"Down .*: 3 servers \(tokyo-1, tokyo-2 and tokyo-3\)")).to_be_visible()
    picture(page, "overload")
    age_ms = 2400
    expect(finding(page, "bad", "Purges are refused here, since a round trip")).to_be_visible()
    expect(total(page, "Intakes accepting")).to_have_text("0 / 7")
    page.unroute_all(behavior="wait")


def check_a_cut_off_intake(page: Page, cluster: Cluster) -> None:
    page.goto(cluster.admin("frankfurt-intake"))
    cluster.fault("partition", 25, sides=[["eu"], ["rest"]])
    text = cluster.publishers.read_text()
    cluster.publishers.write_text(text + "{broken\n")
    expect(finding(page, "bad", "Purges are refused here, for want of 5 of 7")).to_be_visible()
    expect(finding(page, "unknown", "cannot tell what readers get")).to_be_visible()
    expect(finding(page, "warn", "Not reloaded")).to_be_visible()
    expect(row(page, "chicago")).to_contain_text("not heard here")
    picture(page, "cut-off")
    cluster.publishers.write_text(text)
    expect(total(page, "Intakes accepting")).to_have_text("7 / 7")


def check_nobody_is_called_down(page: Page) -> None:
    text = page.locator("#findings").inner_text() + page.locator("tbody").inner_text()
    assert not re.search("Down or out|servers down|cut off or down", text), text


def check_dead_intakes(page: Page, cluster: Cluster) -> None:
    for city, tone, words in [
        ("tokyo", "warn", r"without 1 of 7 intakes \(tokyo\). 2 more may fail"),
        ("osaka", "warn", "1 more may fail"),
        ("chicago", "bad", "If one more fails, all are refused"),
        ("london", "bad", "Purges are refused here, for want of 4 of 7"),
    ]:
        cluster.fault("kill", FOR_GOOD, where=f"{city}-intake")
        expect(finding(page, tone, words)).to_be_visible()
    holds_for(page, 8, lambda: check_nobody_is_called_down(page))
    expect(total(page, "Serving from cache")).to_have_text(re.compile("^(0 / [1-9]|not known)"))
    expect(total(page, "Worst lag")).to_have_text("not known")
    expect(page.locator("#findings li.good, #map circle.good")).to_have_count(0)
    picture(page, "no-majority")


def check_names_stay_text(page: Page) -> None:
    def rename(route: Any) -> None:
        route.fulfill(body=route.fetch().text().replace("london", MARKUP))

    page.route("**/status", rename)
    expect(row(page, MARKUP)).to_have_count(1)
    expect(page.locator("#intakes")).to_contain_text(MARKUP)
    expect(page.locator("#findings")).to_contain_text(MARKUP)
    expect(page.locator("#map title", has_text=MARKUP)).to_have_count(1)
    expect(page.locator("img")).to_have_count(0)
    page.unroute_all(behavior="wait")


def browse(page: Page, larkspur: str, folder: Path) -> None:
    errors: list[object] = []
    requested: list[str] = []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: requested.append(request.url))
    with running(larkspur, folder) as cluster:
        page.goto(cluster.admin("sydney-0"))
        expect(finding(page, "good", "This edge is serving from cache")).to_be_visible()
        expect(page.locator("#viewpoint")).to_contain_text("edge sydney-0")
        page.goto(cluster.admin("london-intake"))
        check_healthy(page)
        check_only_voters_count(page)
        check_an_overload(page)
        check_table(page)
        check_servers(page, cluster)
        check_loss_is_no_outage(page, cluster)
        check_nothing_is_forgotten(page, cluster)
        check_a_one_way_cut(page, cluster)
        check_a_cut_off_intake(page, cluster)
        check_dead_intakes(page, cluster)
        check_names_stay_text(page)
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    assert not errors, errors
    assert all(url.startswith("http://127.0.0.1:") for url in requested), requested


class Pages(unittest.TestCase):
    def setUp(self) -> None:
        self.larkspur = os.environ["LARKSPUR"]
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def new_page(self, viewport: ViewportSize | None = DESKTOP) -> Page:
        expect.set_options(timeout=60_000)
        chromium = self.enterContext(sync_playwright()).chromium
        browser = chromium.launch(executable_path=shutil.which("chromium"), args=QUIET_BROWSER)
        return browser.new_page(viewport=viewport)

    def test_a_runs_report(self) -> None:
        check_report(self.new_page(viewport=None), self.larkspur, self.folder)

    def test_troubles(self) -> None:
        check_troubles(self.new_page(), self.larkspur, self.folder)

    def test_reads(self) -> None:
        check_reads(self.new_page(), self.larkspur, self.folder)

    def test_observers(self) -> None:
        check_observers(self.new_page(), self.larkspur, self.folder)

    def test_waits(self) -> None:
        check_waits(self.new_page(), self.larkspur, self.folder)

    def test_the_live_page_follows_faults(self) -> None:
        browse(self.new_page(), self.larkspur, self.folder)

    def open_small_world(self) -> tuple[Page, Cluster]:
        servers, page = dict.fromkeys(("london", "chicago", "tokyo", "paris"), 1), self.new_page()
        cluster = self.enterContext(
            in_cities(self.larkspur, self.folder, servers, "--intakes=london,chicago,tokyo")
        )
        page.goto(cluster.admin("london-intake"))
        expect(row(page, "paris")).to_be_visible()
        return page, cluster

    @known_issue("it claims that none matches")
    def test_a_search_that_fails_does_not_pass_for_one_with_no_match(self) -> None:
        page, _ = self.open_small_world()
        page.route("**/servers?*", lambda route: route.abort())
        page.get_by_role("searchbox").first.fill("paris-0")
        expect(page.locator("tbody th")).to_have_count(0)
        page.wait_for_timeout(5000)
        self.assertFalse(page.get_by_text("or server matches").is_visible(), "it claims that none matches")

    @known_issue("the table lacks it")
    def test_the_table_has_a_city_that_is_drained(self) -> None:
        page, cluster = self.open_small_world()
        cluster.run("node", "drain", "--city", "paris")
        expect(finding(page, "note", "Draining: 1 server in paris")).to_be_visible()
        self.assertEqual(row(page, "paris").count(), 1, "the table lacks it")

    def test_monitoring(self) -> None:
        check_monitoring(self.larkspur, self.folder)
