# A shield sent a director's load to one backend

**Found by** a model tester of the edge's fixes. No release had it.

**How it showed.** With a dead shield, a round robin of two backends gave one of them 40 of 40 fetches.

**Cause.** The module resolved the director to name its backend in the demand, which took a turn. The retry took the next.

**Fix.** The retry goes to the backend that the demand named. A retry by the operator's VCL asks the director again.

**Cost.** Without `same_as`, only the turns of the table's origin use the shield, since nothing says that the other backends have the same site.

**Test.** `test_a_director_keeps_its_turns_whether_the_shield_answers_refuses_or_is_dead` in `tests/caches/test_children.py`.
