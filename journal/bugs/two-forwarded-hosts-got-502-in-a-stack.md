# One cache before another gave 502 if the publisher's host was not the first forwarded one

**Found by** a model tester of the fix for later forwarded hosts. With Varnish in front, no release had it.

**Seen.** Every read with an internal `Host` and `X-Forwarded-Host: balancer, publisher` got 502.

**Cause.** The cache in front counted the whole list for the reader, but only its first host for the cache behind.

**Fix.** The whole list counts for both, as every module now reads it.

**Cost.** Varnish's module of 0.5.0 reads only the first host, and its reply does not show that. Until it is upgraded, it misses purges of such reads behind another cache, as it does alone. An nginx in front used to refuse them.

**Test.** `test_the_publishers_host_may_come_later_among_the_forwarded_ones`.
