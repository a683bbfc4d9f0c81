"""nginx finds a page's variants through its main copy, which may be replaced without being looked at."""

import hashlib
from collections.abc import Callable

from nginx_case import PLAIN, ConfigTest, start_cluster
from rig import PAGES, Page, eventually

setUpModule = start_cluster
TRANSLATED = {"Vary": "Language"}


class Variants(ConfigTest):
    def setUp(self) -> None:
        self.site = self.nginx(f"proxy_cache_key $uri; proxy_cache_bypass $http_refresh; {PLAIN}")
        self.path = f"/{self.id()}"
        self.file = self.site.folder / "cache" / hashlib.md5(self.path.encode()).hexdigest()
        self.page = PAGES[self.path] = Page(headers=TRANSLATED)
        for language in "en", "fr":
            self.site.warm(self.path, Language=language)

    def read_in_french(self) -> bytes:
        return self.site.get(self.path, Language="fr").body

    def bypass(self) -> None:
        self.site.get(self.path, Language="en", Refresh="1")

    def delete(self) -> None:
        eventually("it is on disk", self.file.exists)
        self.file.unlink()
        self.site.get(self.path, Language="en")

    def read_as_another(self) -> None:
        self.site.get(self.path, Language="de", Country=str(self.page.version))

    def assert_no_reader_goes_back(self, refresh: Callable[[], None], hiding: dict[str, str]) -> None:
        for version, headers in (2, hiding), (3, TRANSLATED):
            self.page.version, self.page.headers = version, headers
            refresh()
            self.assertEqual(int(self.read_in_french()), version)

    def test_a_bypass_uncovers_none(self) -> None:
        self.assert_no_reader_goes_back(self.bypass, {})

    def test_a_miss_uncovers_none(self) -> None:
        self.assert_no_reader_goes_back(self.delete, {})

    def test_a_reply_with_another_vary_for_a_new_variant_uncovers_none(self) -> None:
        self.assert_no_reader_goes_back(self.read_as_another, {"Vary": "Country"})

    def test_a_bypass_that_keeps_the_vary_keeps_them(self) -> None:
        self.page.text = "new"
        self.bypass()
        self.assertEqual(self.read_in_french(), b"1")
