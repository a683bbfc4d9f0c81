# A drain is in force before `/readyz` fails

**Open.** Found by a model tester of the operator's procedures, in 14 of 60 drains over two runs.

**Steps.** Start a network with a built-in edge and an nginx. Do this 15 times for each:

1. Wait for 200 from its `/readyz`, and then for a random time of up to 200 ms.
2. Run `larkspur node drain NAME`. As soon as it says "in force everywhere", ask `/readyz` again.
3. Run `larkspur node undrain NAME`.

Some answers in step 2 are still 200. That lasts about 100 ms at most, and `undrain` lags in the same way.

**Control.** With a pause of 0.5 s before asking, none of 30 was 200.

**Likely cause.** `check` in `crates/agent/src/vitals.rs` looks at the drains every 100 ms, and the table counts as in force before that look.
