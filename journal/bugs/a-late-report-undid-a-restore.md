# A late report led a restore back into the lost network

**Found by** a model tester of the core. An edge that had been paused passed on reports of the lost intakes, just after the first emptied one had started.
The restored intakes took the old identity, and epochs that had been used. An edge that was cut off dropped an acknowledged purge as a duplicate, and the receipt said `done`.

**Cause.** A blank intake joined the network of any authentic report, however old.

**Fix.** Its word from outside carries a nonce, and it joins only on a report that echoes one of the last 3 s. The same goes for a blank intake that would leave a newborn network for another.

**Second fix.** Release 0.3.0 echoes nothing, so its reports were still taken as they came. A later release says in each report that it would echo, if its network has no identity.
A blank intake now sends an ask to whoever says no such thing, and joins only once that address has answered one of the last 3 s, in the network with no identity. An intake that is outside answers none.
With lost intakes of 0.3.0, both of the tester's ways led a restore into the lost network before, and neither did after, in one run each.

A report of its own would not do as the question, since 0.3.0 echoes only a process that has claimed an epoch.
An answer takes no detour, so joining after 9 s of unbroken reports was tried as well. It never helped: 0.3.0 stops sending them round within 2 s.

**Cost.** A replaced intake joins a round trip later. Reports in a network that began before identities have four more bytes.
An empty intake whose peers all run 0.3.0 needs a direct link to one of them. It did before, unless it started within 2 s of its predecessor's end.

**Tests.** `late_reports_of_the_lost_network_draw_no_restored_intake_into_it`, `late_reports_from_release_0_3_0_draw_no_restored_intake_into_the_lost_network` and `an_emptied_intake_joins_peers_of_release_0_3_0`.
Beside real intakes of 0.3.0, one that was emptied, moved or added was ready within 1.1 s, also under 20% loss, in a later era and after a revocation.
