# A review of the tests that changed after 0.6.0

Models that wrote none of the changes read them, and asked whether each test is as strict as before. They ran nothing.

## Three simulations that a few seeds decided

Each passed at 0.6.0 and failed after the first fixes. Any change to the packets reshuffles a run, and 0.6.0 fails each
on other seeds. Each now bounds the share of bad seeds. The limits were chosen after these runs.

| Test | At 0.6.0 | After the fixes | Limit before | Limit now |
|---|---|---|---|---|
| `intakes_copy_unsaved_frames_at_once_…`, seeds 0 to 19 | One seed has 1,368 late purges. The mean is 282 | Two have 1,107 and 1,607, and three more have over 900. The mean is 389 | None of 4 seeds at 1,000 | Two of 20, none at 2,000, and a mean under 500 |
| `a_site_with_room_for_one_way_…`, seeds 1 to 24 | Helsinki misses in seed 13 | In seeds 1 and 13 | None of 4 | Two of 24 |
| `a_transit_city_whose_link_shrinks_…`, seeds 0 to 5 | A second city is late in seed 5 | In seed 0 | None of 1 | One of 6, and safety in all |

The reviewer found the first and third as strict. The second then allowed two of 20, which is weaker against a miss rate
of 8%: it fails 23% of the time, and the old test 29%. Two of 24 fails 30% of the time.

**The first may hide a regression.** The rise in its mean is within chance (p is about 0.2), but 20 seeds cannot tell.
About 100 fresh seeds on both builds would. Leaving out the wait for witnesses did not remove the late purges.

## Weaker or easier

| Test | Change |
|---|---|
| `crates/log/tests/crashes.rs` | A frame above a gap may be missing once its segment is gone. Only a bug had kept it |
| `test_autoscaling.py` | Fewer servers start at once |
| `disk/memory.rs` | Its pages are stored under a larger limit than they are read under |
| `operate/machines.rs` | It waits until the edge has saved its memory, since a blank server no longer vouches for disks |
| `daemon/meaning.rs` | `/a#*` at the top of a host is no longer a case |
| `possible_sweeps` in `tests/promises` | After lost frames, a later sweep's repeats are expected too. 0.6.0 makes them by design, and a slow run lasted long enough to see one |

`the_peak_gets_full_service_…` is new, and was split by fault. Its case of thin links everywhere has never passed, and
is an expected failure: 705 requests lacked service, until 7 s after the fault.

## Needless fetches on a starved machine

One run, with a fifth of the processors' time stolen, failed `no-over-purge` in two benchmarks. The checker was wrong in both. It
[timed a machine that stood still](bugs/the-checker-timed-a-machine-that-stood-still.md), and
[took a fallback for an over-purge](bugs/the-benchmark-took-a-fallback-for-an-over-purge.md).
