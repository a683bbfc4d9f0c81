# Two Traffic Servers refused an nginx behind them

**Found by** a model tester of release 0.5.0, and listed then as a known issue.

**Seen.** Readers got 502, though no tier changed the URL.

**Cause.** A relay cannot know the reader's URL, so it refused every reply that a guarded cache had a part in.

**Fix.** It checks only its own step, and sees to it that the reply still shows that cache. The tier in front then checks its step.

**Cost.** None.

**Test.** `test_two_tiers_that_rename_nothing_can_have_nginx_behind_them` and `test_a_relay_hides_no_nginx_from_a_tier_that_renames`.
