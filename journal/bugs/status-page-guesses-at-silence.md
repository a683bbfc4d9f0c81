# The status page drew wrong conclusions from silence

**Found by** a model tester of the status pages.

**Seen.** A city that was cut off after heavy loss stayed yellow for 31 s. An intake that lacked a majority, or had just started or woken, called healthy servers down and advised
`larkspur forget`. A city whose caches were down lost that warning when it was cut off, and its reads were said to go to the origin.

**Cause.** Loss was judged before silence, with no limit. Doubt about the intake's own hearing covered only whole cities, and only while it refused purges. Symptoms were shown only for cities in touch.

**Fix.** Silence after heavy loss is shown as either, and as a cut after 10 s. The status has `may_miss_servers` until the intake has run with a majority for 3 s, and the page then shows
missing servers as unknown. A silent city keeps the symptoms that it last reported.

A Varnish whose manager still holds its port while it stops can be called unguarded for that moment. That is left, since the agent cannot tell it from one that runs without the module.

**Test.** `check_cut_after_heavy_loss`, `check_nobody_is_called_down`, `check_a_new_intakes_doubt` and `check_dead_cache_in_a_cut_off_city`, in the browser suite.
