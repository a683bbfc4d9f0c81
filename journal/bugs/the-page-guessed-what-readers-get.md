# The live page guessed what readers get

**Found by** a model tester of the live page, who compared its words with real reads.

| Seen | Cause | Fix | Test in `tests/status-page/reads.py` |
|---|---|---|---|
| "Every read goes to the origin", where each got 503 | The words were fixed | An edge reports whether it may ask origins. An intake cannot know, so its page names both cases | `check_refused_reads` |
| "Nothing stale is served" under serve-stale | The same | The status says whether any publisher has chosen it | `check_stale_pages` |
| A cut-off intake called every server and intake down | Its doubt covered only the cities' rows | The list of servers, the intakes and their total say "not heard here" or "not known" | `check_a_cut_off_intake` |
| "Some edges still serve from cache", with no majority | A server's last word outlived its lease | An intake that takes no purges claims no hits | `check_the_loss_of_the_majority` |
| Heavy loss hid a dead server | Loss was judged first | A server is down once it has been silent for 10 s longer than its city | `check_a_dead_server` |
| On a phone, "3 / 4" was cut to "3" | The screen's edge fell inside a column | Four columns fill the width exactly | `check_a_dead_server` |
| Green, or "in time", behind 500 ms of delay | Lag counted only from 1.5 s, since it includes the way back | Each server times purges already. It now tells the intakes when over one in twenty of the last 15 s took over 300 ms | `check_late_purges` |
| No word of a change of origin that waits | The page had its own list of troubles | It shows each line of `/readyz` for which it has no words of its own | `check_a_change_of_origin`, `check_hours_of_silence` |

**Cost.** One more bit in a server's report, which 0.5.0 ignores. A slow link shows only while purges cross it.
