# A gateway's headers got purges refused

**Found by** a model tester of fixes.

**How it showed.** A plain `PURGE` got 400 for thirteen headers that 0.5.0 took.

**Cause.** The list of whole names lacked them, an echo had to be the bare target, and `X-Host` was read as a loose pattern even for one page.

**Fix.** The names are listed, an echo may be the request's whole URL, and only a request with a path pattern is checked for further hosts.

**Cost.** A header that is not listed still gets 400.

**Test.** `a_gateway_may_describe_the_caller_and_repeat_the_url`.
