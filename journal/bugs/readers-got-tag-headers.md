# Readers got tag headers from Varnish and nginx

**Found by** a model that compared the manual's pages. One said that readers never see tags, and another that Varnish keeps them.

**Cause.** Only the built-in edge removed them.

**Fix.** Both modules remove them for every reader but a child. nginx does so only in locations with a cache, since the same nginx is often the origin of a Varnish. It leaves lines from `add_header` alone. Both add `Larkspur-Tags: hidden`, so that a Larkspur cache in front keeps no copy that has lost its tags. At first they relied on `Cache-Status` for that, and a model tester got old pages after `done` from configs that set their own.

Keeping the tags for requests with `Via` or `CDN-Loop` would have spared operators a step, but any reader can send those.

**Cost.** Another CDN in front that purges by these tags needs a line of config to get them back. Each reply's header names are compared with the tag headers', which was not measured.

**Tests.** `test_a_reader_gets_no_tag_header`, on both caches, `test_a_cache_in_front_keeps_no_page_whose_tags_were_hidden`, and `Tags` in `tests/caches/test_nginx_setup.py`.
