# A dead cache, or one without the module

**Problem.** Neither attends the gate, so both counted as `barred`, and a receipt said `done` while the second served the old page. Holding receipts for both would
stop them whenever any of 4,000 caches was down. Only the last way was built.

| Way | Why not |
|---|---|
| Look for processes named `varnishd` or `nginx` | nginx often ends TLS in front of a Varnish, and would then stall receipts whenever that died |
| A setting that names the cache's ports | A wrong or missing value fails open, and nothing shows it |
| Connect to the cache | A dead Varnish's Unix socket refuses the agent's user just as a live one's does |
| **Learn where a guarded cache listens, and look there in `/proc/net`** | It needs no setting. The cache names its sockets by inode, so one in another network namespace teaches nothing, which is safe |

The places are kept beside the checkpoint, since after a reboot the agent starts first. An agent that has never seen a cache cannot prove it dead, and counts as unguarded.

I did not look there while another cache attends. It would catch a second cache without the module, but also any program that takes over a port which a cache has left, and that would stall every receipt.

## The stall

A cut-off unguarded server used to stop counting after 3 s, which was a false `done` too. It now counts until the intake forgets it. A thief can make the same claim, and no time limit
would be true. Its address and city are its own word, so the claim must carry the name that its ID was made from, and intakes show that. Revoking it ends the stall at once.

## A clean stop looked unguarded

A model tester retired sound Varnish servers, and 9 of 47 held every receipt for good. Varnish's manager keeps the socket for up to 0.1 s after its child has ended. The agent called
any socket with no guard unguarded until it had been idle for a second, and a machine that ended in that moment left this as its last word.

| Way | Why not |
|---|---|
| The module shuts the socket at exit | A signal to the whole group runs no exit handler, and nginx and Traffic Server have managers too |
| Call it down for the first second | A cache without the module would serve for that second while receipts said `done` |
| Let a hold expire | No time limit is true |
| **Call it suspect, and claim no purges meanwhile** | Receipts wait as for any leaseholder, so no longer than the lease if the agent dies |

It becomes unguarded at the look after something takes the agent's knock, or after a second if no knock can be made. A socket that closes resets the knock, which looks like an answer. Hence the further look.
So the report of a cache that has lost its module comes 0.2 s later than before, or 1 s on a Unix socket. An agent that dies in that time leaves no hold, like one that died just before.

## A receipt said `done` beside `pending: 1`

The count was false. A purge that was done before a hold began stays done, but the counts took every unguarded server as pending, whichever purge was asked about. A scripted test shows exactly that receipt.
The run that showed it had no cache without the module, so its hold was probably the flicker above. That run was not repeated. Now only an open receipt counts holders.

## A flaky test was a real stall

`test_a_host_loses_its_copies_when_it_changes_hands` follows a test that uses an unguarded VCL. A fetch of that VCL could store its object after the next `vcl.use`, and
the new VCL was blamed for good. A held origin reproduces the same receipt. Such an object is now known by its fetch's VCL, and banned.

The other flaky test asked `explain` about an edge that had just returned. Intakes found edges through each city's head, of which they hear later, by gossip. They now ask the edges that they have heard from.
That cause was read from the code, and not provoked.
