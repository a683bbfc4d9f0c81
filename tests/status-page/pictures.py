"""Saves pictures of the page, if the command line names a folder for them."""

import sys
from pathlib import Path

from playwright.sync_api import Page, ViewportSize

DESKTOP, PHONE = ViewportSize(width=1360, height=900), ViewportSize(width=380, height=740)


def picture(page: Page, name: str) -> None:
    for folder in sys.argv[2:]:
        page.screenshot(path=Path(folder) / f"{name}.png")
        if page.viewport_size == DESKTOP:
            page.set_viewport_size(PHONE)
            page.screenshot(path=Path(folder) / f"{name}-phone.png", full_page=True)
            page.set_viewport_size(DESKTOP)
