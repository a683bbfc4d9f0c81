# A debt outlasted a mistaken rate

**Found** by a model tester under stress, and by chaos seed 8300366. After 11 s of 95% loss, a server could stay unconfirmed for 35 s on a sound link.

**Cause.** Under such loss a feeder takes its link for one of 10 to 25 kbit/s, and gives catch-up a tenth of that. One request for four pieces then put the budget half a minute in debt.
The link was soon measured again, but a token bucket kept its debt as a time, so the new rate did not shorten it.

**Fix.** A budget that follows the link's estimate keeps its debt in bytes, and pays it at the present rate. The budgets for pulls and for their answers had the same flaw. Publishers' rates are not estimates, and are unchanged.

In eight simulated seeds the last server caught up in 2.0 to 21.0 s before, and in 1.7 to 3.5 s after.

**Cost.** When the estimate falls, a debt now takes longer to pay.

**Tests.** `a_download_goes_on_as_soon_as_a_low_limit_is_raised`, and `servers_catch_up_promptly_after_their_links_lost_nearly_everything`.
