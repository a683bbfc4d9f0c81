# The agent forgot a cache that was down when another started

**Found by** a model tester of caches. After a reboot nginx came first, and Varnish came back without its module. All looked well.

**Cause.** The agent replaced its record with the addresses that were guarded at that moment.

**Fix.** It only adds to the record. A cache that has moved leaves the same trace as one that is down beside a new one, so only an operator removes an address.

**Cost.** If a cache's former port goes to another program, receipts wait until its line is deleted. The status names the file.

**Test.** `test_with_no_checkpoint_it_is_waited_for_after_a_reboot_in_which_another_came_first`. The tests' rig now gives no port out twice, since many caches share one agent there.
