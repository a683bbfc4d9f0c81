# Servers that trade late miss the packet key

**Found by** `tests/status-page/test_autoscaling.py` on a starved machine. It is **open**, and costs hits but no right answer.

**Seen.** In two runs most of a city was barred from about 2.5 s after the `node revoke` that follows step 2 of `rekey --rolling`. The second had the nodes' logs, at a load average of about 680.
Of the ten servers that stay, six fetched the new packet key within its notice, and four did not. Three of those four had taken step 2's keys only as the revocation came, or after it.
They got the packet key 25, 42 and 53 s after the first intake. Heads changed meanwhile in both cities, and most of the servers that had the key lost their leases too.

**Cause.** Not shown. Two leads come from reading `crates/service/src/rekeying`.

- A server hears of step 2 only at its routine ask, every 10 s, and nothing makes `node revoke` wait for that. It asks under each of its keys, but `handle_grant` opens a grant only under the one in use.
  So a late one must take an offer, save it and reload before any grant counts, while the notice lasts 3 s.
- That does not explain the delay after the reload. An intake answers asks one at a time, each with a call to its protocol thread, and an ask is repeated every 150 ms and then through go-betweens too. A starved intake may drop most of them.

**Fix.** None has been tried.

**Test.** None but that one, by chance. Lighter runs often had `LarkspurEdgeUnconfirmed` pending for a few looks, and it was not checked whether that was the same moment.
