# Some spellings of a host or a redirect escaped purges

**Found by** a model tester, as a lead that a new test then showed.

**Seen.** No purge reached `Host: NAME:000080`, or the second host of `X-Forwarded-Host`, in Varnish. After `X-Accel-Redirect: /a%2Fb` in nginx, a purge of that URL missed.

**Cause.** A port could have only five digits, Varnish's module passed on only the first host, and nginx decodes the target before the module sees it.

**Fix.** Leading zeros do not count, every module passes on the whole list, and the target also counts as it was written.

**Cost.** Five forwarded hosts count, and not three.

**Test.** `test_a_purge_reaches_a_host_whose_port_has_leading_zeros`, `test_a_purge_reaches_a_later_forwarded_host` and `test_a_purge_reaches_the_target_of_a_redirect_as_the_origin_wrote_it`.

**A failed attempt.** With `www_alias`, a twin that the publisher does not list stays old in both caches. Giving its copies to the publisher in the gate did not help, since an intake purges only hosts that the publisher owns. That was undone. The manual now says that both must be listed.
