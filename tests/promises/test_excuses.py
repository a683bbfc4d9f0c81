"""Shows that each excuse of the checker covers its own case and no more."""

import itertools
import unittest
from collections import Counter
from dataclasses import replace

import liveness
import restart_checks
import safety
import table_checks
import trust_checks
from record import (
    NO_REPLY,
    Change,
    Command,
    Event,
    Fault,
    Fetch,
    Phase,
    Purge,
    Run,
    Stall,
    Status,
)
from story import HOME, LOGO, NODES, ONE, ONE_WAY_S, TWO, Story


def without_wipe(story: Story) -> Story:
    """The first purge's intake then does not restart, which would excuse more."""
    story.events = [each for each in story.events if not isinstance(each, Fault) or each.kind != "wipe"]
    return story


class ExcuseTest(unittest.TestCase):
    def test_each_sweep_excuses_one_fetch_of_a_page_that_was_fetched_before_it_surely_came(self) -> None:
        dropped = "fwd=miss; detail=purged; stored"
        for fetched, outcomes, violations in [
            (208, [dropped] * 2, 0),
            (208, [dropped] * 3, 1),
            (216, [dropped], 1),
        ]:
            story = Story()
            story.read("on the old lease", "far", LOGO, 207.5, "hit")
            story.read("fetched", "far", HOME, fetched, "fwd=uri-miss; stored")
            for step, outcome in enumerate(outcomes, 1):
                story.read(f"again {step}", "far", HOME, fetched + step / 10, outcome)
            self.assertEqual(len(safety.no_over_purge(story.history()).violations), violations)

    def test_a_sweep_excuses_a_check_only_in_an_upgrade_and_is_used_up_by_it(self) -> None:
        for topics, checks, violations in [(["upgrade"], 2, 0), (["upgrade"], 3, 1), ([], 1, 1)]:
            story = Story()
            story.events[0] = replace(story.history().run, topics=topics)
            story.read("on the old lease", "far", LOGO, 207.5, "hit")
            story.read("fetched", "far", HOME, 208, "fwd=uri-miss; stored")
            for step in range(1, checks + 1):
                story.read(
                    f"again {step}", "far", HOME, 208 + step / 10, "fwd=stale; detail=soft-purged; stored"
                )
            self.assertEqual(len(safety.no_over_purge(story.history()).violations), violations)

    def test_a_power_cuts_sweeps_are_repeated_only_if_frames_were_lost_before_it(self) -> None:
        for lost, repeats in [([], 0), ([150], 2), ([205], 0)]:
            story = Story()
            story.events += [Fault("lost_frames", at, at, at, at, ["near"]) for at in lost]
            issues = [issued for issued, _ in safety.possible_sweeps(story.history())]
            # Two intakes come back from the story's power cut at 200 s.
            self.assertEqual((issues.count(200), issues.count(260)), (2, repeats))

    def test_lost_frames_excuse_a_few_later_fetches_of_a_page(self) -> None:
        dropped = "fwd=miss; detail=purged; stored"
        most = len(Story().history().reach.intakes)
        for lost, outcomes, violations in [
            (215, [dropped] * most, 0),
            (215, [dropped] * (most + 1), 1),
            (230, [dropped], 1),
        ]:
            story = Story()
            story.events.append(Fault("lost_frames", lost, lost, lost, lost, ["near"]))
            story.read("fetched", "far", HOME, 216, "fwd=uri-miss; stored")
            for step, outcome in enumerate(outcomes, 1):
                story.read(f"again {step}", "far", HOME, 216 + step / 10, outcome)
            self.assertEqual(len(safety.no_over_purge(story.history()).violations), violations)

    def test_a_fallback_is_no_over_purge_only_if_its_read_may_have_begun_unconfirmed(self) -> None:
        cases: list[tuple[str, Event, int]] = [
            ("stale-if-error", Stall(28, 2), 0),
            ("stale-if-error", Fault("pause", 20, 20, 30, 30, ["near"]), 0),
            ("stale-if-error", Fault("pause", 20, 20, 30, 30, ["far"]), 1),
            ("stale-if-error", Fault("origin_down", 29, 29, 31, 31), 1),
            ("stale-if-error", Stall(15, 2), 1),
            ("stale-if-error", Stall(31, 2), 1),
            ("soft-purged-stale-if-error", Stall(28, 2), 1),
        ]
        for detail, event, violations in cases:
            with self.subTest(detail=detail, event=event):
                story = Story().doctor("bystander", cache_status=f"x; fwd=stale; detail={detail}")
                story.events.append(event)
                self.assertEqual(len(safety.no_over_purge(story.history()).violations), violations)

    def test_a_cut_off_edge_may_fall_back_only_after_the_heal_and_on_its_own_copy(self) -> None:
        for end, holder, violations in [(60.5, "far", 0), (59.5, "far", 1), (60.5, "near", 1)]:
            with self.subTest(end=end, holder=holder):
                story = Story()
                fetch = story.named[f"warm {holder} {LOGO}"].fetch
                story.doctor(
                    "cut off", end=end, fetch=fetch, cache_status="x; fwd=stale; detail=stale-if-error"
                )
                self.assertEqual(len(safety.unsure_never_serves(story.history()).violations), violations)

    def test_a_revocation_may_outwait_serve_stale_only_soon_after_a_server_was_out_of_touch(self) -> None:
        for paused, end, violations in [(290, 327.7, 0), (290, 327.8, 1), (100, 311.1, 1)]:
            with self.subTest(paused=paused, end=end):
                story = Story().doctor("bar", end=end).with_fault("pause", paused, paused + 5, nodes=["near"])
                story.events = [
                    it for it in story.events if not isinstance(it, Fault) or it.kind != "power_cut"
                ]
                story.events.append(Command(900, "a", "stale", "old", "15", 2, 3, 0, True))
                finding = trust_checks.revoking_takes_the_bound(story.history())
                self.assertEqual(len(finding.violations), violations)

    def test_a_body_that_two_edges_share_excuses_no_further_fetch(self) -> None:
        story, dropped = Story(), "fwd=miss; detail=purged; stored"
        for edge in ("far", "near"):
            story.read(f"{edge} on the old lease", edge, LOGO, 207.5, "hit")
            story.read(f"fetched {edge}", edge, HOME, 208, "fwd=uri-miss; stored")
        # The two sweeps excuse two of the far edge's three fetches.
        for step, edge in enumerate(["far", "near", "far", "far"], 1):
            story.read(f"again {step}", edge, HOME, 208 + step / 10, dropped)
            story.doctor(f"again {step}", body_fetch=story.named["fetched far"].fetch)
        self.assertEqual(len(safety.no_over_purge(story.history()).violations), 1)

    def test_mixed_faults_excuse_a_sweep_only_if_a_restarted_intake_may_have_lacked_a_majority(self) -> None:
        split = Fault("partition", 150, 150, 156, 156, sides=[["c"], ["a", "b"]])
        for phase, splits, at, violations in [
            ("mixed", [split], 155, 0),
            ("mixed", [split], 153, 1),
            ("mixed", [], 155, 1),
            ("bad_disks", [split], 155, 1),
        ]:
            story = Story()
            story.events += [Phase(phase, 149, 170, 1, []), Fault("kill", 150, 150, 151, 151, ["b"]), *splits]
            story.read("fetched", "far", HOME, 148, "fwd=uri-miss; stored")
            story.read("swept", "far", HOME, at, "fwd=miss; detail=purged; stored")
            self.assertEqual(len(safety.no_over_purge(story.history()).violations), violations)

    def test_a_frozen_table_is_excused_only_until_the_missing_intakes_are_back(self) -> None:
        for back, violations in [(80, 0), (70, 1)]:
            story = Story().doctor("added", status=421).doctor("add", output="missing intakes return")
            story.events += [Fault("power_cut", 61, 61, 61, 61), Fault("unverified", 61, 61, back, back)]
            self.assertEqual(len(table_checks.in_force(story.history()).violations), violations)

    def test_an_upgrade_may_have_a_copy_fetched_once(self) -> None:
        swept = "fwd=miss; detail=purged"
        for outcomes, violations in [
            ([swept, "hit"], 0),
            ([swept, swept], 1),
            ([swept, "fwd=stale"], 1),
            (["fwd=uri-miss", "hit"], 1),
        ]:
            story = Story()
            story.events.append(Phase("upgrade edges_first", 100, 130, 1, []))
            for name, at, outcome in zip(["kept", "kept again"], [140, 141], outcomes, strict=True):
                story.read(name, "near", LOGO, at, outcome, "sleeper")
            self.assertEqual(len(restart_checks.copies_kept(story.history()).violations), violations)

    def test_a_revoked_edges_refusal_is_evidence_and_its_silence_is_not(self) -> None:
        for status, examined in [(503, 1), (NO_REPLY, 0)]:
            story = Story().doctor("barred", status=status, fetch=0)
            finding = trust_checks.revoked_edge_has_no_hits(story.history())
            self.assertEqual((finding.examined, finding.violations), (examined, []))

    def test_a_purge_is_denied_after_the_loss_of_every_disk_at_once_and_only_then(self) -> None:
        # Intake a acknowledges at 10.1 s, and b answers at 10.5 s.
        for wiped_at, right in [
            ([10.2, 10.2, 10.2], 404),
            ([10.2, 10.2, 5.0], 200),
            ([10.2, 10.3, 10.4], 200),
            ([11.0, 11.0, 11.0], 200),
        ]:
            for status in (200, 404):
                with self.subTest(wiped_at=wiped_at, status=status):
                    story = Story().doctor("receipt", status=status)
                    for intake, at in zip("abc", wiped_at, strict=True):
                        story.with_fault("wipe", at, at, nodes=[intake])
                    violations = safety.right_reply(story.history()).violations
                    self.assertEqual(len(violations), int(status != right))

    def test_only_an_edges_own_wildly_slow_clock_excuses_it_and_only_for_the_time_lost(self) -> None:
        # The stale read comes 14.9 s after the acknowledgement.
        for node, ppm, seconds, violations in [
            ("far", -1e6, 5, 0),
            ("far", -1e6, 4.8, 1),
            ("far", -83_333, 14, 1),
            ("far", 1e6, 14, 1),
            ("near", -1e6, 14, 1),
            ("a", -1e6, 14, 1),
        ]:
            with self.subTest(node=node, ppm=ppm, seconds=seconds):
                story = (
                    Story()
                    .serve_first_copy("sweep")
                    .with_fault("clock_rate", 11, 11 + seconds, nodes=[node], ppm=ppm)
                )
                self.assertEqual(len(safety.bounded_staleness(story.history()).violations), violations)

    def test_a_brief_stop_excuses_no_more_after_a_receipt_or_in_a_split(self) -> None:
        # The reads come 0.5 s after the receipt and 1 s past the bound.
        for each, read, start, seconds, violations in [
            (safety.receipt, "after receipt", 10.2, 0.6, 0),
            (safety.receipt, "after receipt", 10.2, 0.4, 1),
            (safety.unsure_never_serves, "cut off", 45, 1.1, 0),
            (safety.unsure_never_serves, "cut off", 45, 0.9, 1),
        ]:
            with self.subTest(read=read, seconds=seconds):
                story = Story().serve_first_copy(read)
                story.with_fault("clock_rate", start, start + seconds, nodes=["far"], ppm=-1e6)
                self.assertEqual(len(each(story.history()).violations), violations)

    def test_a_step_forward_after_the_freeze_ends_its_excuse(self) -> None:
        for each, read, frozen in [
            (safety.bounded_staleness, "sweep", 11),
            (safety.unsure_never_serves, "cut off", 41),
        ]:
            for after_s, step_s, violations in [(7, 6, 1), (7, -6, 0), (7, 0.2, 0), (-1, 6, 0), (15, 6, 0)]:
                with self.subTest(read=read, after_s=after_s, step_s=step_s):
                    story, stepped = Story().serve_first_copy(read), frozen + after_s
                    story.with_fault("clock_rate", frozen, frozen + 6, nodes=["far"], ppm=-1e6)
                    story.with_fault("clock_step", stepped, stepped + 5, nodes=["far"], step_s=step_s)
                    self.assertEqual(len(each(story.history()).violations), violations)

    def test_an_error_after_the_edge_is_back_adds_no_doubt(self) -> None:
        story = without_wipe(Story()).with_fault("partition", 9, 14, sides=[["c"], ["a", "b"]])
        story.with_fault("clock_rate", 27, 29, nodes=["far"], ppm=30e6)
        story.read("again", "far", TWO, 30, "fwd=miss; detail=purged; stored")
        self.assertEqual(len(safety.no_over_purge(story.history()).violations), 1)

    def test_lost_frames_excuse_no_last_resort_once_the_edge_is_back(self) -> None:
        for later, violations in [(1, 0), (2, 1)]:
            story = Story().with_fault("lost_frames", 50, 60, nodes=["far"])
            story.events += [Status("far", 62, 1000, 200, 1), Status("far", 70, 1000, 200, later)]
            self.assertEqual(len(liveness.bounded_cost(story.history()).violations), violations)

    def test_excused_purges_do_not_raise_an_edges_allowance(self) -> None:
        counts = Counter({("far", True): 5, ("far", False): 95})
        self.assertFalse(liveness.Timings(counts, 0.05, Counter()).violations)
        self.assertTrue(liveness.Timings(counts, 0.05, Counter({("far", False): 1})).violations)

    def test_nor_do_purges_that_were_read_too_late_to_tell(self) -> None:
        for start, lenient in [(10.17, 0), (10.18, 1)]:
            history = Story().doctor("witness", start=start).history()
            self.assertEqual(liveness.applied_within(history, 0.15, 0.05).lenient.total(), lenient)

    def test_a_bad_clock_widens_the_doubt_of_a_late_purge_only(self) -> None:
        for node, split, violations in [("far", True, 0), ("far", False, 1), ("near", True, 1)]:
            with self.subTest(node=node, split=split):
                story = Story().with_fault("clock_rate", 9, 25, nodes=[node], ppm=83_333)
                if split:
                    story.with_fault("partition", 9, 14, sides=[["c"], ["a", "b"]])
                self.assertEqual(self.lost_copies(story, 13), violations)

    def test_a_shield_excuses_no_hit_and_nothing_while_it_is_cut_off_too(self) -> None:
        for outcome, shield_cut_off, violations in [
            ("fwd=miss", False, 0),
            ("fwd=miss", True, 1),
            ("hit", False, 1),
        ]:
            with self.subTest(outcome=outcome, shield_cut_off=shield_cut_off):
                story = Story().with_shield().serve_first_copy("cut off")
                story.doctor("cut off", cache_status=f"x; {outcome}")
                if shield_cut_off:
                    story.with_fault("partition", 40, 60, sides=[["a"], ["b"]])
                self.assertEqual(len(safety.unsure_never_serves(story.history()).violations), violations)

    def test_a_child_may_lose_only_a_change_that_no_purge_has_told_it_of(self) -> None:
        for is_child, version, violations in [(True, 2, 0), (True, 1, 1), (False, 2, 1)]:
            with self.subTest(is_child=is_child, version=version):
                story = Story().with_shield() if is_child else Story()
                story.events.append(Change(ONE, 3, 10.9))
                story.doctor("after receipt", body=f"{ONE} 3")
                story.read("refilled", "far", ONE, 12, "fwd=stale; detail=unconfirmed; stored")
                story.doctor("refilled", body=f"{ONE} {version}")
                self.assertEqual(len(safety.no_going_back(story.history()).violations), violations)

    def test_a_purge_that_a_child_has_shown_excuses_no_later_step_back(self) -> None:
        story = Story().with_shield()
        story.doctor("after receipt", start=10.2, end=10.3)
        story.read("spared", "far", ONE, 11.5, "hit")
        story.events += [Change(ONE, 3, 17.9), Purge(900, "b", "site", {"hosts": ["site"]}, 18, 18.1, 200)]
        story.read("second", "far", ONE, 18.2, "fwd=miss; detail=purged; stored")
        story.doctor("second", body=f"{ONE} 3")
        story.read("back", "far", ONE, 19, "fwd=stale; detail=unconfirmed; stored")
        first = story.named["after receipt"].fetch
        story.events = [
            replace(each, asked=10.2) if isinstance(each, Fetch) and each.number == first else each
            for each in story.events
        ]
        self.assertEqual(len(safety.no_going_back(story.history()).violations), 1)

    def test_behind_a_shield_only_a_purge_that_a_split_kept_away_counts_from_its_arrival(self) -> None:
        for split, violations in [((9, 14), 0), ((5, 9), 1)]:
            with self.subTest(split=split):
                story = Story().with_shield().with_fault("partition", *split, sides=[["c"], ["a", "b"]])
                story.read("back", "far", LOGO, split[1] + 0.5, "hit")
                story.read("early", "far", ONE, 13, "fwd=miss; detail=purged; stored")
                story.read("again", "far", ONE, 24, "fwd=miss; detail=purged; stored")
                self.assertEqual(len(safety.no_over_purge(story.history()).violations), violations)

    def test_behind_a_shield_so_does_one_that_a_cut_off_intake_refused(self) -> None:
        for fetched_at, violations in [(55, 0), (64, 1)]:
            with self.subTest(fetched_at=fetched_at):
                story = (
                    Story().with_shield().doctor("refused", intake="b", request={"urls": [f"https://{ONE}"]})
                )
                story.events = [
                    each for each in story.events if not isinstance(each, Fault) or not each.sides
                ]
                story.with_fault("partition", 40, 60, sides=[["b"], ["a", "c"]])
                story.read("back", "far", LOGO, 62.5, "hit")
                story.read("early", "far", ONE, fetched_at, "fwd=miss; detail=purged; stored")
                story.read("again", "far", ONE, 66, "fwd=miss; detail=purged; stored")
                found = safety.no_over_purge(story.history()).violations
                self.assertEqual(sum("start=66" in each for each in found), violations)

    def test_only_a_fetch_in_flight_at_a_long_catch_up_is_lost_and_only_by_an_agent(self) -> None:
        for cache, end, missed, violations in [
            ("nginx", 60.5, 400_000, 0),
            ("nginx", 60.5, 390_000, 1),
            ("nginx", 59, 500_000, 1),
            ("", 60.5, 500_000, 1),
        ]:
            with self.subTest(cache=cache, end=end, missed=missed):
                story = Story()
                story.events[0] = Run(0, 0, [node | {"cache": cache} for node in NODES], one_way_s=ONE_WAY_S)
                story.doctor("cut off", end=end).refetch("healed").doctor("majority", filler=missed)
                self.assertEqual(len(safety.no_over_purge(story.history()).violations), violations)

    def test_a_hit_may_have_caused_a_fetch_only_at_a_shield_that_it_gave_up_on(self) -> None:
        for child, detail, is_served, violations in [
            (True, "; detail=after-error", False, 0),
            (True, "; detail=after-error", True, 1),
            (True, "", False, 1),
            (False, "; detail=after-error", False, 1),
        ]:
            with self.subTest(child=child, detail=detail, is_served=is_served):
                story = Story().with_shield() if child else Story()
                story.doctor("newer copy", cache_status=f"x; hit{detail}")
                story.events.append(Fetch(999, TWO, 2, story.named["newer copy"].number, 26, 30))
                if is_served:
                    story.doctor("newer copy", fetch=999)
                self.assertEqual(len(safety.right_page(story.history()).violations), violations)

    def test_a_fallback_needs_no_fetch_only_just_after_the_origin_was_down(self) -> None:
        for detail, ago_s, violations in ("stale-if-error", 2, 0), ("stale-if-error", 6, 1), ("other", 2, 1):
            with self.subTest(detail=detail, ago_s=ago_s):
                story = Story().doctor("bystander", cache_status=f"x; fwd=stale; detail={detail}")
                end = story.named["bystander"].start - ago_s
                story.events.append(Fault("origin_down", end - 1, end - 1, end, end))
                self.assertEqual(len(safety.right_page(story.history()).violations), violations)

    def test_a_wait_for_a_receipt_need_not_be_refused_if_it_can_have_been_saved(self) -> None:
        for sent, waited, violations in [(39.5, True, 0), (39.5, False, 1), (45, True, 1)]:
            story = Story().doctor("refused", status=NO_REPLY, sent=sent, end=50, waited=waited)
            story.with_fault("kill", 50, 51, nodes=["c"])
            self.assertEqual(len(liveness.refuses(story.history()).violations), violations)

    def lost_copies(self, story: Story, fetched_at: float, outcome: str = "fwd=miss; detail=purged") -> int:
        """Whether the far edge was wrong to go back at 24 s for a page that was purged at 10 s."""
        without_wipe(story)
        story.read("early", "far", ONE, fetched_at, "fwd=miss; detail=purged; stored")
        story.read("again", "far", ONE, 24, f"{outcome}; stored")
        return sum("start=24," in each for each in safety.no_over_purge(story.history()).violations)

    def test_the_doubt_is_the_time_on_the_wire_and_a_second_more_in_catch_up(self) -> None:
        lost = [self.lost_copies(Story().doctor("purge", end=10.7), at) for at in (11.1, 11.3)]
        self.assertEqual(lost, [0, 1])
        for at, violations in [(11.5, 0), (11.8, 1)]:
            story = Story().with_fault("partition", 9, 11, sides=[["c"], ["a", "b"]])
            self.assertEqual(self.lost_copies(story, at), violations)
        for stalled_at, violations in [(10.2, 0), (8, 1), (11, 1)]:
            story = Story()
            story.events.append(Stall(stalled_at, 1))
            self.assertEqual(self.lost_copies(story, 11.2), violations)

    def test_only_its_own_clocks_let_a_hard_purge_end_in_a_check_and_only_by_their_error(self) -> None:
        for node, start, end, ppm, violations in [
            ("a", 1, 11, -1e6, 0),
            ("far", 1, 11, 1e6, 0),
            ("a", 10, 20, 1e6, 0),
            ("a", 1, 11, 1e6, 1),
            ("far", 1, 11, -1e6, 1),
            ("a", 3, 11, -1e6, 1),
            ("a", -20, 8, -1e6, 1),
            ("b", 1, 11, -1e6, 1),
        ]:
            story = Story().renew_first_copy("sweep")
            story.with_fault("clock_rate", start, end, nodes=[node], ppm=ppm)
            self.assertEqual(len(safety.hard_purge_drops_body(story.history()).violations), violations)

    def test_a_purge_that_got_no_reply_does_not_excuse_for_ever(self) -> None:
        lost = [self.lost_copies(Story().doctor("purge", status=NO_REPLY), at) for at in (14, 17)]
        self.assertEqual(lost, [0, 1])

    def test_a_copy_from_while_a_purge_was_kept_away_may_be_checked_but_not_dropped(self) -> None:
        for at, outcome, violations in [(13, "fwd=stale", 0), (13, "fwd=miss", 1), (22, "fwd=stale", 1)]:
            story = Story().with_fault("partition", 9, 14, sides=[["c"], ["a", "b"]])
            story.read("through", "far", LOGO, 20.2, "hit")
            self.assertEqual(self.lost_copies(story, at, outcome), violations)

    def test_it_may_be_dropped_only_if_the_purges_own_intake_restarted_meanwhile(self) -> None:
        for node, restart, at, violations in [
            ("a", 11, 13, 0),
            ("b", 11, 13, 1),
            ("a", 5, 13, 1),
            ("a", 21, 13, 1),
            ("a", 11, 22, 1),
        ]:
            story = Story().with_fault("partition", 9, 14, sides=[["c"], ["a", "b"]])
            story.with_fault("kill", restart, restart + 0.5, nodes=[node])
            story.read("through", "far", LOGO, 20.2, "hit")
            self.assertEqual(self.lost_copies(story, at, "fwd=miss"), violations, (node, restart, at))

    def test_it_may_be_dropped_only_once(self) -> None:
        story = without_wipe(Story()).with_fault("partition", 9, 14, sides=[["c"], ["a", "b"]])
        story.with_fault("kill", 11, 11.5, nodes=["a"])
        for name, at in [("fetched", 13), ("first", 15), ("second", 16)]:
            story.read(name, "far", ONE, at, "fwd=miss; detail=purged; stored")
        found = safety.no_over_purge(story.history()).violations
        self.assertEqual([sum(f"start={at}," in each for each in found) for at in (15, 16)], [0, 1])

    def test_it_may_be_checked_only_once(self) -> None:
        story = Story().with_fault("partition", 9, 14, sides=[["c"], ["a", "b"]])
        story.read("fetched", "far", ONE, 13, "fwd=miss; detail=purged; stored")
        for name, at in [("first", 15), ("second", 16)]:
            story.read(name, "far", ONE, at, "fwd=stale; stored")
            story.doctor(name, body_fetch=story.named["fetched"].fetch)
        found = safety.no_over_purge(story.history()).violations
        self.assertEqual([sum(f"start={at}," in each for each in found) for at in (15, 16)], [0, 1])

    def test_a_read_that_waits_for_the_heal_may_be_a_hit(self) -> None:
        for end, violations in [(60.5, 0), (59.9, 1)]:
            story = Story().serve_first_copy("cut off").doctor("cut off", end=end)
            self.assertEqual(len(safety.unsure_never_serves(story.history()).violations), violations)

    def test_a_thin_link_adds_to_the_doubt_only_while_it_can_hold_the_purge(self) -> None:
        for node, since, until, fetched_at, violations in [
            ("far", 10, 12, 13, 0),
            ("far", 10, 10.5, 13, 1),
            ("far", 2, 10.5, 13, 1),
            ("near", 10, 12, 13, 1),
            ("far", 10, 39, 21.7, 0),
            ("far", 10, 39, 22, 1),
        ]:
            story = Story().with_fault("thin_link", since, until, nodes=[node])
            story.read("through", "far", LOGO, 20.2, "hit")
            self.assertEqual(self.lost_copies(story, fetched_at), violations, (node, since, until))

    def test_a_purge_gets_over_150_ms_only_where_no_faster_path_is_left(self) -> None:
        for cut, stale_at, violations in [
            (False, 10.15, 1),
            (True, 10.15, 0),
            (True, 10.18, 0),
            (True, 10.2, 1),
        ]:
            with self.subTest(cut=cut, stale_at=stale_at):
                story = Story()
                story.read("timed", "far", ONE, stale_at, "hit", "after 0.15 s")
                story.serve_first_copy("timed")
                if cut:
                    story.with_fault("partition", 9, 11.5, sides=[["a"], ["c"]])
                self.assertEqual(len(liveness.fast_95_percent(story.history()).violations), violations)

    def test_a_majority_is_of_the_intakes_of_its_time(self) -> None:
        # At 45 s, c is cut off from a and b. With two more intakes beside it, its side is the larger.
        for sent, end, c_may, a_may, a_must in [
            (30, 35, True, False, False),
            (30, 50, True, True, False),
            (50, 55, False, True, True),
        ]:
            with self.subTest(sent=sent, end=end):
                story = Story().with_intake("seat", "d", sent, end).with_intake("seat", "e", sent, end)
                found = safety.cut_off_intake_refuses(
                    story.doctor("refused", status=200).history()
                ).violations
                allowed = [not any(f"intake='{name}'" in each for each in found) for name in "ca"]
                self.assertEqual(allowed, [c_may, a_may])
                late = liveness.accepts_in_split(story.doctor("majority", status=503).history())
                self.assertEqual(bool(late.violations), a_must)

    def test_a_removed_intake_acknowledges_nothing_and_a_change_excuses_nothing(self) -> None:
        for each, story in [
            (safety.cut_off_intake_refuses, Story().with_intake("unseat", "a", 91, 94)),
            (safety.no_over_purge, Story().with_intake("unseat", "b", 20, 28).refetch("bystander")),
            (liveness.accepts, Story().with_intake("seat", "d", 5, 11).doctor("purge", status=503)),
            (safety.receipt, Story().with_intake("seat", "d", 5, 11).serve_first_copy("after receipt")),
        ]:
            with self.subTest(each.__name__):
                self.assertTrue(each(story.history()).violations)

    def test_a_hit_shows_that_an_edge_has_a_move_unless_its_own_clock_stopped(self) -> None:
        for stopped, violations in [("near", 0), ("far", 1)]:
            story = (
                Story().refetch("moved, later").with_fault("clock_rate", 68, 70, nodes=[stopped], ppm=-1e6)
            )
            self.assertEqual(len(safety.no_over_purge(story.history()).violations), violations)

    def test_an_old_version_just_inside_the_bound_is_allowed(self) -> None:
        story = Story().serve_first_copy("sweep").doctor("sweep", start=20.09)
        del story.named["newer copy"]
        self.assertEqual(safety.bounded_staleness(story.history()).violations, [])

    def test_past_a_304_only_a_hard_purge_excuses_a_loss_and_only_a_full_fetch(self) -> None:
        for soft, outcome in itertools.product((False, True), ("fwd=miss", "fwd=stale")):
            with self.subTest(soft=soft, outcome=outcome):
                story = Story().renew_first_copy("sweep").refetch("newer copy")
                story.doctor("newer copy", cache_status=f"x; {outcome}; stored")
                story.doctor("purge", request={"prefixes": ["site/news"], "soft": soft})
                violations = safety.no_over_purge(story.history()).violations
                self.assertEqual(len(violations), soft or outcome == "fwd=stale")

    def test_a_pause_neither_starts_nor_stretches_the_bound_of_a_later_split(self) -> None:
        for pause_end, read_at, violations in [(45, 49, 0), (45, 50.1, 1), (36, 50.1, 1), (45, 39.9, 1)]:
            with self.subTest(pause_end=pause_end, read_at=read_at):
                story = Story().serve_first_copy("cut off").doctor("cut off", start=read_at, end=read_at + 6)
                story.events.append(Fault("pause", 29, 29, pause_end, pause_end, ["far"]))
                self.assertEqual(len(safety.unsure_never_serves(story.history()).violations), violations)
