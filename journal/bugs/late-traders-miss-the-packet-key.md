# Servers that trade late miss the packet key

**Found by** `tests/status-page/test_autoscaling.py` on a starved machine. It cost hits, but no right answer.

**Seen.** In two runs most of a city was barred from about 2.5 s after the `node revoke` that follows step 2 of `rekey --rolling`. The second had the nodes' logs, at a load average of about 680.
Of the ten servers that stay, six fetched the new packet key within its notice, and four did not. They got it 25 to 53 s after the first intake.
Heads changed meanwhile in both cities, and most of the servers that had the key lost their leases too.

**Cause.** The first guess was the trade, since three of those four had taken step 2's keys only as the revocation came. But the fourth had had them for 20 s, and waited as long.
An intake waited for its protocol thread to send each reply, and so answered one ask in each turn of that thread. Servers repeat an ask every 150 ms, under each key and through go-betweens.
Once turns were slow, up to 4,096 asks queued. A server that was a moment late stood behind them all.

With turns of 0.5 s, 24 edges needed 25 s to get the key. That the starved runs had such a queue is inferred, since their logs do not show it.

**Fix.** Replies, asks and relays are queued for the thread, and nothing waits for them. Those edges now need 3.6 s. No message has changed.

**Cost.** None. The thread itself feeds the asks in, so a stalled one gathers no more replies than it has taken asks.

**What remains.** A late server must still take its offer and reload before a grant counts, which uses a round trip or two of the 3 s of notice.

**Test.** `a_starved_intake_gives_many_edges_the_key_in_a_few_turns`.
