# A late report led a restore back into the lost network

**Found by** a model tester of the core. An edge that had been paused passed on reports of the lost intakes, just after the first emptied one had started.
The restored intakes took the old identity, and epochs that had been used. An edge that was cut off dropped an acknowledged purge as a duplicate, and the receipt said `done`.

**Cause.** A blank intake joined the network of any authentic report, however old.

**Fix.** Its word from outside carries a nonce, and it joins only on a report that echoes one of the last 3 s. The same goes for a blank intake that would leave a newborn network for another.

**What is left.** Release 0.3.0 echoes nothing, so its reports are still taken as they come. That matters only if the lost intakes ran it. A later release says in each report that it would echo, if its network has no identity.

**Cost.** A replaced intake joins a round trip later. Reports in a network that began before identities have four more bytes.

**Test.** `late_reports_of_the_lost_network_draw_no_restored_intake_into_it`.
