# A review of changed tests, and of the link layer

A model that had written none of them read the tests, runners and lab code that changed from 52ce1356 to dadc6d81, and then the link layer. It ran nothing.
The rule is that a failing fault test is met by fixing the system, and a wrong one is replaced by one as strict.

## Tests and the lab

| Test | Verdict | Why |
|---|---|---|
| `the_farthest_city_is_on_time_under_loss_…` (888dfa8b) | **Weaker**: seed 8 is now an expected failure | It passed at 149.9 ms and takes 150.2. That is an untraced regression at the usual load, so it breaks the rule. It is listed, a ceiling of 151 ms holds, and eleven seeds stay as they were |
| Clusters' files in memory (e8cef07a) | **Weaker** in timing | No limit changed, but a sync now costs nothing. That covers the intake's tests, the Python suites, and all of the program's tests but `disk`. Among them are the kills, wipes and rollbacks of `bench.rs`, which no longer meet a slow write. A killed process never lost unsynced data, so nothing is lost on durability. The log's tests and the promises' lanes stay on the disk |
| The simulator's charges | As strict, with **one gap** | No price and no line of the simulator changed. BLAKE3 is counted at SHA-256's price, and the whole chunk's signature is charged. But a real server now spaces its turns 10 ms apart while its download waits for cores, and a simulated one does not. So simulated crowded machines lack about 30 ms at p95, as [admitted](a-crowded-catch-up.md#who-yields-and-how) |
| A late sender's datagrams (231bde46) | As strict, and truer | Loss, queues and delay are drawn as before, and a test shows that the whole delay is kept. Only a second wait for a core is gone, which no deployed node has. The `sending` lag now leaves those datagrams out, and excuses nothing. Crowded runs from before and after differ in the lab as well as the product |
| A test ends its faults (ff744163) | As strict, but for one implied limit | Every assertion stays, and each fault lasts until it has been seen. Its end after 12 to 20 s used to bound how late a trouble could show. Now only the browser's timeout does |
| `no_role_moves_while_every_machine_is_behind_…` (6762f031) | As strict | It counts from up to 1 s later, once a hand-over from the ramp has ended. It now asserts where that ends, and the 10 s of loss are the same |
| The patterns' property (7ef8337c) | As strict | It skips `a?.*`, which it could not make before, and has two more endings. That pattern purges less than a regular expression matches, by design |
| Refused patterns in `meaning.rs` and `varnish.rs` | Rightly changed | A wildcard at the end is now taken. `wildcards.rs` asserts what such patterns purge, and the scopes have new cases |
| Frames kept for repair | Rightly changed | The four old cases stay, for chunks. Two new ones keep a pushed or pulled backlog |
| `test_shared_errors.py` | Rightly deleted | Its seed is now among the failed seeds, which must pass, and the bug has a direct test |
| The size of scripted messages | Rightly changed | A chunk's last piece may carry one more signature |
| `test_serve_stale.py`, the operators' TLS, own lag | Stricter | More assertions |
| The harness's new barrier, and the rest | As strict | New fields and arguments, and the golden bytes of wire 5 |

No checker, excuse or scenario file changed. None of the changed tests is left without an assertion.

| Expected failure | Change |
|---|---|
| `a_detour_can_make_the_farthest_servers_just_late` | **New**, as above |
| `a_city_that_has_room_only_for_the_purges_…` | An ordinary test, with the same body |
| `a_far_server_can_be_just_late_when_purges_are_few_…` | An ordinary test, with the same forty seeds |
| `paths_that_shrink_under_load_…` | An ordinary test, at its first limit of 500 ms |
| `test_a_shared_error_page_…` | Mended, as above |

## The link layer

It found no panic, overflow or unbounded memory that a peer can cause. Rates from peers are clamped before they divide, times saturate, and the history keeps its cap.

It found no harm to safety. The cursor only sends pulls, and their answers are checked and dated like any repair. A backlog that is pushed on may be seconds old, but each receiver dates it by its own readings, and `heard_by` needs no clock. The link layer reads whether there is a lease, and has no part in granting one.

These cost time. None was reproduced.

| Find | State at dadc6d81 |
|---|---|
| Each feeder decides from its own measure whether the site is a stub. If only the second thinks so, neither leads the odd streams: both take them as second ways, and neither reads their backlog. That can last on a link near 120 Mbit/s | **Open** |
| A liar could name about 200 far positions in a datagram. Their pulls rank as the most urgent, and push out the true ones | Mended for announcements (b745aee0). **Open** for named runs: after one false whole frame they reach the same `miss`, which has no such bound |
| One false offer a second moved a thin site's cursor past its backlog | Mended (e9cd5dbe). **Such an offer still** stops probes, keeps the stream from counting as dry, and takes room from second ways |
| Nobody read the backlog while the leading feeder had no route | Mended (e9cd5dbe), with no test |
| A pull of many small holes could outgrow a datagram | Mended (e9cd5dbe) |

The simulator's liar makes no announcements or named runs, and the hostile messages' network has no thin link. So only the three tests that came with those two commits try lies on this code.

## After the review

Two more tests changed, and nobody else has read them.

- `fresh_purges_are_on_time_while_a_backlog_fills_their_link` has a p95 of 207 ms since the pacers, and is now an expected failure. That breaks the rule too. Giving repairs their whole share during a catch-up brought it to 158.
- `a_site_with_room_for_one_way_…` searched seeds for 21 minutes of CPU and found no miss. It is now an ordinary test of four seeds.
