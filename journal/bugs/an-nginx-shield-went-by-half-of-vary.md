# Children of an nginx shield mixed what `Vary` keeps apart

**Found by** a model tester of clients and connectors.

**Seen.** An origin sent `Vary: X-Group` and `Vary: Accept-Encoding`. Through nginx 1.22, built-in and Varnish children stored Alice's page as Bob's variant. `proxy_ignore_headers Vary` on a shield did the same.

**Cause.** nginx before 1.23 goes by the last line. It also takes a tab for part of a name, and `*` for a name unless it is the whole line. The shield vouched for a copy that it had not matched in full.

**Fix.** The module gives nginx all of the lines, for every reader (`modules/nginx/vary.c`). Where the config ignores `Vary`, children have copies of their own, which go by it.
A shield labels no copy whose file has another `Vary` than its headers, such as one from an earlier release. It deletes that, and the child asks the origin.

**Cost.** A shield that ignores `Vary` fetches a page once more for its children, and once for each variant. Lines of over 128 bytes in all are not cached, as in later releases of nginx.

**Tests.** The class `Variants` in `tests/caches/test_nginx_shield.py`.
