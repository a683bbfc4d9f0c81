# A cache that lost its module and was frozen by its cgroup passed for down

**Found by** the model that fixed the same for signals, by reading.

**Seen.** Receipts did not count the frozen cache as unguarded.

**Cause.** The agent knew a paused process by its state, and a frozen one looks asleep.

**Fix.** It also reads the freezer of each process's cgroup and of those above it, in both versions of cgroups.

**Cost.** As for signals: another user's frozen daemon beside a dead cache's open socket holds receipts.

**Test.** `a_process_is_frozen_with_any_group_above_it_…` uses files of its own, since a test may not be allowed to make cgroups. A real nginx was frozen by hand under each version: it passed for down before the fix, and held the receipt after it.
