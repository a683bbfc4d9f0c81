# New keys left the former name's origin lease

**Found by** a model tester of the operator's tools.

**Seen.** After a running edge got a new name, a change of origin waited 75 minutes.

**Cause.** Nobody said goodbye under the old name.

**Fix.** The edge does, once it has a lease under the new one. Intakes take that goodbye even from revoked keys.

**Cost.** A process that goes back to a former name gets no origin lease until it restarts, since a late copy of its goodbye would end that one too.

**Tests.** `new_keys_for_a_running_edge_…`, which was an expected failure, `a_former_names_lease_…` and `a_name_that_comes_back_…`.
