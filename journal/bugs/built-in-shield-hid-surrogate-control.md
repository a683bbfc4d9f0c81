# A built-in shield hid `Surrogate-Control: no-store` from its child

**Found** by a model tester of shields. A Varnish child saw a cacheable reply, and gave one reader's page to those who waited.

**Cause.** Hidden headers were taken off every reply, and put back only on stored ones.

**Fix.** They are taken off only for readers. A child gets them on every reply, those that bypass the cache included.

**Cost.** None.

**Test.** In `crates/proxy`: `tiers::a_child_gets_the_rules_that_made_its_shield_refuse_a_reply`.
