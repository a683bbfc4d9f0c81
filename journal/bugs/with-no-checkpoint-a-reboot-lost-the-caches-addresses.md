# With no checkpoint, a reboot lost the caches' addresses

**Found by** a model tester of caches. A Varnish that came back without its module held up no receipt.

**Cause.** With `checkpoint = ""` the record lay beside the gate, on tmpfs.

**Fix.** It has a setting, `listeners`, whose default is then in the service's state folder, or else beside the config.

**Cost.** Such an agent does not start if it cannot write that file.

**Test.** `test_with_no_checkpoint_it_is_waited_for_after_a_reboot_in_which_another_came_first`.
