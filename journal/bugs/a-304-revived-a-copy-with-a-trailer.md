# A 304 revived a Varnish copy with a tag in its trailer, and four other faults of modules

**Found by** a model tester of modules. The first three came from earlier fixes.

| Seen | Cause | Fix |
|---|---|---|
| A copy that a 304 renewed while its body streamed outlived a purge of its trailer's tag | The trailer kills the object, but Varnish copies any that has not failed | No validator is sent for an object of unknown length that is arriving or dying |
| Setting `X-Forwarded-Host` in `vcl_pipe` got every piped read refused | That counted as renaming | The read is judged by `Host` alone |
| `/readyz` on an unlisted `www.` twin went to the origin | The twin counted as a publisher's host | Health checks ignore twins |
| A purge missed a twin if the config stripped `www.` and changed the path | Twins counted only if no spelling had an owner | An unlisted host also gets its twin's keys if another spelling names that twin |
| A `regsub` appended again after a 304 | Only `+` was looked for | The patterns `$` and `^` count too |

**Cost.** A chunked page that is still being fetched or streamed is fetched whole, where a 304 would have done.

**Left.** An append by another pattern, or through a second header, still repeats until it has added 512 bytes.

**Tests.** `test_no_304_renews_a_copy_…`, `test_a_pipe_may_set_the_forwarded_host_…`, `test_a_purge_reaches_a_www_twin_…`, `test_a_purge_reaches_a_twin_whose_…` and `a_substitution_of_a_headers_end_appends_to_it`.
