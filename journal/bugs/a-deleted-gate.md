# A deleted gate was not made again

**Found by** a model, by reading.

**Seen.** Running caches kept their mapping. The next one to start found no gate, cached nothing, and held every receipt until the agent was restarted.

**Cause.** The agent made the file only at its start.

**Fix.** It looks once a second. If the file is gone it stops as on SIGTERM, with a last checkpoint, and runs its own command line again. Linux cannot give a deleted file a name again, and
moving every thread to a new mapping would repeat what a start already does.

**Cost.** Caches revalidate for as long as a restart takes. An agent with no checkpoint loses their copies.

**Test.** `test_a_gate_that_is_deleted_is_made_again`.
