# `+` for a space, or a doubled slash, got `done` and missed

**Found by** a model tester of users' reports.

**Seen.** `/img/red+hat.png` left `/img/red%20hat.png` old, and `/img//a.png` left `/img/a.png`.

**Cause.** The code read `+` only in a query, and dropped only leading slashes. A cut of the manual had lost both limits, so it promised more.

**Fix.** The code now keeps that promise, for prefixes and wildcards too, since S3's events and scripts do send such paths. A respelling outside a token's scope is left out.

**Cost.** Such a key counts as two purges, or four if it has both slips.

**Tests.** `no_item_that_a_script_has_mangled_is_completed_and_misses` and `a_guess_at_a_paths_spelling_gets_no_purge_within_the_scope_refused`.
