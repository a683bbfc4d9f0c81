"""Shows that each check can fail: a small honest record passes them all, and each doctored one is caught."""

import unittest

import check
import liveness
import restart_checks
import safety
import stale_checks
import table_checks
import trust_checks
from record import (
    NO_REPLY,
)
from story import FALLBACK, ONE, ROWS, Story

DOCTORED: list[tuple[check.Check, Story]] = [
    (safety.saved, Story().serve_first_copy("sweep")),
    (safety.never_lost, Story().serve_first_copy("sweep")),
    (safety.bounded_staleness, Story().serve_first_copy("sweep").doctor("sweep", start=20.11)),
    (safety.cut_off_intake_refuses, Story().doctor("refused", status=200)),
    (safety.receipt, Story().serve_first_copy("after receipt")),
    (safety.unsure_never_serves, Story().serve_first_copy("cut off")),
    (safety.no_going_back, Story().serve_first_copy("sibling")),
    (safety.no_going_back, Story().serve_first_copy("newer copy")),
    (safety.no_over_purge, Story().refetch("newer copy")),
    (safety.no_over_purge, Story().refetch("bystander")),
    (safety.no_over_purge, Story().refetch("healed")),
    (safety.hard_purge_drops_body, Story().serve_first_copy("newer copy")),
    (safety.hard_purge_drops_body, Story().renew_first_copy("sweep")),
    (safety.right_page, Story().doctor("bystander", body=f"{ONE} 1")),
    (safety.right_page, Story().doctor("sweep", cache_status="x; hit")),
    (safety.right_reply, Story().doctor("bad", status=200)),
    (safety.right_reply, Story().doctor("receipt", body={"done": True, "servers": {"pending": 1}})),
    (liveness.open_loop, Story().doctor("turn", skipped=True)),
    (liveness.accepts, Story().doctor("purge", end=11.1)),
    (liveness.accepts_in_split, Story().doctor("majority", end=46.1)),
    (liveness.accepts_in_split, Story().doctor("majority", status=503)),
    (liveness.refuses, Story().doctor("refused", status=NO_REPLY)),
    (liveness.refuses, Story().doctor("refused", sent=39.9, end=43)),
    (liveness.refuses, Story().doctor("bare majority", status=NO_REPLY)),
    (restart_checks.any_majority_serves, Story().doctor("bare majority", status=NO_REPLY)),
    (restart_checks.any_majority_serves, Story().doctor("bare majority", status=401)),
    (liveness.fast_95_percent, Story().serve_first_copy("witness")),
    (liveness.fast_99_9_percent, Story().serve_first_copy("after receipt")),
    (liveness.not_hiding, Story().doctor("bystander", cache_status="x; fwd=stale; detail=unconfirmed")),
    (liveness.catch_up, Story().doctor("healed", start=91, end=91.01)),
    (liveness.recovers_unaided, Story().doctor("phase", unready=["far"])),
    (liveness.bounded_cost, Story().doctor("status", last_resorts=1)),
    (
        safety.unsure_never_serves,
        Story().doctor("newer copy", cache_status="x; detail=unconfirmed; collapsed"),
    ),
    (safety.a_200_purges, Story().serve_first_copy("sweep")),
    (safety.no_shared_page, Story().doctor("visit", secrets_seen=["yours"])),
    (safety.upgrade_keeps_purges, Story().doctor("recall", done=False)),
    (safety.upgrade_keeps_purges, Story().doctor("recall", log_damage=1)),
    (safety.upgrade_keeps_purges, Story().doctor("recall", segments_kept=False)),
    (safety.upgrade_keeps_purges, Story().doctor("recall", is_in_history=False)),
    (table_checks.revocation, Story().doctor("revoked", status=200)),
    (
        table_checks.revocation,
        Story().doctor("revoke", waited=False).doctor("revoked", start=82.6, status=200),
    ),
    (table_checks.moved_host, Story().serve_first_copy("moved")),
    (safety.no_over_purge, Story().refetch("moved, later")),
    (table_checks.own_bound, Story().serve_first_copy("sold")),
    (table_checks.changes_kept, Story().doctor("granted", status=401)),
    (table_checks.changes_kept, Story().doctor("listing", rows={"tickets": ROWS["tickets"]})),
    (table_checks.changes_kept, Story().doctor("listing", rows=ROWS | {"rival": ROWS["new"]})),
    (table_checks.publishers_stay, Story().doctor("bystander", status=421)),
    (table_checks.in_force, Story().doctor("added", status=421)),
    (table_checks.receipt_time, Story().doctor("waited", end=98.1)),
    (table_checks.receipt_time, Story().doctor("waited", host="site", end=106.1)),
    (table_checks.in_force, Story().doctor("added", status=421).doctor("revoke", end=74.5)),
    (restart_checks.any_majority_serves, Story().doctor("after the cut", end=260.1)),
    (restart_checks.any_majority_serves, Story().doctor("after the cut", sent=210, end=210.1)),
    (restart_checks.any_majority_serves, Story().doctor("far after the cut", start=260, end=260.1)),
    (restart_checks.copies_kept, Story().refetch("kept").doctor("kept", purpose="sleeper")),
    (restart_checks.leaving_delays_no_receipt, Story().doctor("past a leave", end=123.1)),
    (restart_checks.history_lists_all, Story().doctor("search", listed=[])),
    (restart_checks.history_lists_all, Story().doctor("search", listed=[113, 113])),
    (
        restart_checks.history_lists_all,
        Story().doctor("search", listed=[], complete=False).doctor("listed", intake="b"),
    ),
    (liveness.only_the_heavy_are_slowed, Story().doctor("held back", end=100.15)),
    (liveness.only_the_heavy_are_slowed, Story().doctor("light", status=429)),
    (trust_checks.revoked_edge_has_no_hits, Story().serve_first_copy("barred")),
    (trust_checks.revoked_edge_has_no_hits, Story().doctor("enrolled again", start=319, end=319.1)),
    (trust_checks.edge_keys_give_no_power, Story().doctor("misuse", taken=True)),
    (trust_checks.revoking_costs_no_hit, Story().doctor("new key", cache_status="x; detail=unconfirmed")),
    (trust_checks.revoking_takes_the_bound, Story().doctor("bar", end=311.1)),
    (trust_checks.revoking_takes_the_bound, Story().doctor("bar", exit_status=1)),
    # An empty disk does not make a majority.
    (safety.cut_off_intake_refuses, Story().with_fault("empty_disk", 41, 50, nodes=["b"])),
    # A revocation excuses no old page while it takes hold, not even at that edge.
    (safety.receipt, Story().serve_first_copy("after receipt").with_fault("revoked", 5, 20, nodes=["far"])),
    # Nor do two wrong clocks in one split, once the edge is back.
    (safety.never_lost, Story().serve_first_copy("sweep").with_two_wrong_clocks()),
    (safety.no_going_back, Story().serve_first_copy("newer copy").with_two_wrong_clocks()),
    # Nor does a disk that is wiped in a split bring a token back.
    (
        table_checks.revocation,
        Story()
        .doctor("revoked", start=100, end=100.1, status=200)
        .with_fault("partition", 75, 110, sides=[["a"], ["b", "c"]])
        .with_fault("wipe", 76, 77, nodes=["b"]),
    ),
    (stale_checks.stale_receipt, Story().doctor("outage", done=20.5)),
    (stale_checks.stale_within_the_cap, Story().doctor("outage", reads=[("far", 25.1, True, FALLBACK)])),
    (stale_checks.stale_is_marked, Story().doctor("outage", reads=[("far", 21, True, "larkspur; hit")])),
    (stale_checks.stale_is_marked, Story().doctor("outage", reads=[("far", 21, True, "soft-purged-stale")])),
]
CHECKS = [
    each
    for kind in (check.SAFETY, check.RECOVERY, check.LIVENESS)
    for checks in kind.values()
    for each in checks
]


class CheckerTest(unittest.TestCase):
    def test_the_honest_record_is_examined_and_passes(self) -> None:
        for each in CHECKS:
            with self.subTest(each.__name__):
                finding = each(Story().history())
                self.assertEqual(finding.violations, [])
                self.assertGreater(finding.examined, 0)

    def test_each_doctored_record_is_caught(self) -> None:
        self.assertEqual({each for each, _ in DOCTORED}, {*CHECKS})
        for index, (each, story) in enumerate(DOCTORED):
            with self.subTest(each.__name__, index=index):
                self.assertTrue(each(story.history()).violations)
