# An added intake refuses a removed one's address

**Open.** Found by a model tester of the operator's procedures, in 3 of 3 runs.

**Steps.**

1. Start intakes in london, chicago, tokyo and oslo. Run `larkspur intakes remove chicago`, and wait for that process to end.
2. Run `larkspur intakes add denver=ADDRESS --no-wait` with chicago's address.
3. Make denver's config from another intake's, as the manual says, with the `index` that was printed. Leave chicago in `[[intakes]]`, and start it.

It exits with "[[intakes]] must list this intake", and asks for the `index` that it already has. Deleting chicago's entry mends it.

**Control.** At an unused address it starts (one run).

**Likely cause.** The check in `crates/service/src/config.rs` fails on an outdated entry that has this intake's address and another city.
