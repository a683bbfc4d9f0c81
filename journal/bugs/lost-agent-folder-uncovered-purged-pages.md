# An observing agent that lost its folder uncovered purged pages

**Found by** a model tester of stock configs.

**Seen.** nginx had enforced a purge and gone back to observing. Its agent then started with empty folders, and the purged page was a hit again.

**Cause.** An agent with no files takes itself for the first, and then leaves every copy to the cache.

**Fix.** A stamp has a bit for a host that has never been enforced. A first agent's cache refuses any copy that another gate stamped without that bit.

**Left.** A copy from before enforcing, with no stamp or with that bit, still comes back if it was purged and never read since. To the module it is just what a true first start finds. Only the intakes could remember more, and a first start must observe before it has heard them. Taking one refused copy as proof of earlier enforcing would empty any pilot whose cache once started before its agent.

**Cost.** The stamps of 0.6.0 lack the bit. So a pilot that is upgraded fetches each copy once more that was stamped before its last reboot, or that enforcing would not store.

**Tests.** Two that begin `test_an_agent_that_has_lost_its_files_`, of which one is a known issue, and the rule `StampsShowEnforcing` in the model.
