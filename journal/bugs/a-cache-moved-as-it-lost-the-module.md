# `done` was false beside a cache that moved as it lost the module

**Found by** a model tester of Varnish and nginx.

**Seen.** A cache came back without the module, on another port, and was taken for dead. So was one on its old port, if it shared its agent with another and either of those had restarted.

**Cause.** The agent knew a cache only by its ports, and replaced that list with the ports of whoever attended.

**Fix.** It also records each instance that attends. The kernel names the processes that hold the gate's lock, and their command lines name the instance: `-n` for Varnish, `-p` and `-c` for nginx.
An instance on that roll whose workers run, and hold no lock, is unguarded. No module changes for it.

| Way | Why not |
|---|---|
| Suspect every listener that appears while the cache is down | Any daemon that starts then, as all do after a reboot, would hold every receipt in the network |
| Never forget a port | A port that is given to another program would do the same, and it finds no cache that has moved |
| Go by the program's name | nginx often ends TLS in front of the cache |

**What is left.** Another instance or program, on other ports, that has never had the module. Nothing tells it from a server that is not Larkspur's, so no agent can wait for it.
The same goes for a cache whose processes the agent cannot see. `test_another_program_that_takes_over_on_another_port_is_waited_for` shows it, and is expected to fail.

No default is safe against it. Let the cache die, and let any program then listen on a new port. Whether readers are sent there is decided in a load balancer or in DNS, which the agent cannot see, so it sees the same in both cases.
To be right in one it must hold receipts in both, and then a dead cache holds every receipt in the network, which `receipt-time` forbids. Even that would miss a program that listened all along, or on another machine.

**Cost.** One more file. While a cache is absent, the agent reads `/proc` once a second. An nginx that is kept on as something other than a cache holds receipts until that file is deleted, as the agent's message says.

**Test.** `test_a_cache_that_loses_the_module_and_moves_to_another_port_is_waited_for` and `test_a_cache_that_loses_the_module_is_waited_for_after_all_on_its_agent_restart` in `tests/caches/test_unguarded.py`.
