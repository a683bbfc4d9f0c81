# An added intake refuses a removed one's address

**Found by** a model tester of the operator's procedures, in 3 of 3 runs.

**Steps.**

1. Start intakes in london, chicago, tokyo and oslo. Run `larkspur intakes remove chicago`, and wait for that process to end.
2. Run `larkspur intakes add denver=ADDRESS --no-wait` with chicago's address.
3. Make denver's config from another intake's, as the manual says, with the `index` that was printed. Leave chicago in `[[intakes]]`, and start it.

It exits with "[[intakes]] must list this intake", and asks for the `index` that it already has. Deleting chicago's entry mends it.

**Control.** At an unused address it starts (one run).

**Cause.** The check in `crates/service/src/config.rs` fails on an outdated entry that has this intake's address and another city.

**Fix.** With an `index`, the list only leads into the network, so it is no longer compared with the intake's own city.

**Test.** `an_added_intake_may_have_a_removed_ones_address`, which was an expected failure.
