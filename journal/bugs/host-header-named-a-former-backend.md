# Varnish's `.host_header` kept a former backend behind the shield

**Found by** a model tester of the edge's fixes.

**How it showed.** A backend's `.host` moved, and its `.host_header` still named the table's origin. After a purge, readers got the former site.

**Cause.** Varnish keeps one name for a backend: its `.host_header`, or else its `.host`. The module took that for the server's name.

**Fix.** The name counts only if the VCL's source gives it as no `host_header`. The address always counts.

**Cost.** A backend whose `.host` is also given as a `.host_header` needs `same_as`.

**Test.** `test_a_host_header_does_not_make_another_server_the_origin` in `tests/caches/test_children.py`.
