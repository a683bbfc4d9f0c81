# Slips in `observe` ended a pilot

**Found by** a model tester who followed users' reports.

**Seen.** With the line above `[agent]`, or with `["shop.example,blog.example"]`, the agent enforced every host with no error, and a warm cache was fetched again.

**Cause.** A running agent parsed only its own section. And the list took any name that a reader may send.

**Fix.** The agent loads the whole file as a start does, and logs a refusal. A listed name must have whole labels, or be an address.

**Cost.** A config with such a name no longer starts. A well-formed name that no publisher owns is still taken in silence.

**Test.** `test_a_config_that_a_start_would_refuse_leaves_the_mode_as_it_is`.
