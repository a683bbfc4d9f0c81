# The health check passed in front of an unguarded cache

**Found by** a model tester of caches. nginx said `larkspur ready` while its agent knew that the Varnish behind had lost its module.

**Cause.** The check read only the faults that modules report.

**Fix.** The agent writes its own finding to the gate.

**Cost.** A guarded cache is taken out of service beside an unguarded one. That includes the moment in which a starting cache listens and has yet to attend.

**Test.** `assert_is_waited_for`, in each test of `tests/caches/test_unguarded.py` that drops a module beside another cache.
