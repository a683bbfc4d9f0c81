# A former agent's hold ended the present one

**Found by** a model tester of the operator's tools.

**How it showed.** An nginx ran without its module. While one intake was away, the agent restarted twice and then stopped. When the intake returned, receipts said `done`, and the nginx served the old page.

**Cause.** Any word of another process took over a server's hold, even the returning intake's repeat of a much older one. The present hold then ended. So did the older one, since one peer still knew of its end.

**Fix.** A report of an unguarded cache takes over only the hold of the process that it names as its predecessor. A report of a guarded cache still ends them all.

**Cost.** An unguarded server keeps one hold for each reboot, up to 32, until it is mended.

**Test.** `a_former_agents_hold_that_an_intake_brings_back_does_not_end_the_present_one`.
