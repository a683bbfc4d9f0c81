# Removing an intake that was given up hung changes of origin

**Found by** a model tester of the manual's assumptions.

**Seen.** After a power cut, one intake stayed dead, and was given up and removed. A change of origin waited 75 minutes for an unknown place.

**Cause.** Files that may be old count only if every voter is read. `give-up` vouched for the disks' tables, but not for these files.

**Fix.** It now vouches for them too, at each intake that is up, once that one has read the others.

**Cost.** If one of those disks is an old copy, a lease that only it and the dead intake had noted is forgotten.

**Tests.** `giving_up_an_intake_after_a_power_cut_…`.
