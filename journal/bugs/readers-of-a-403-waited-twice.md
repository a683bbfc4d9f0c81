# Readers of a 403 waited for two fetches

**Found by** a model tester of the edge's fixes. No release had it.

**How it showed.** A busy URL took 1 s to answer 403, and its readers' median wait was 1.5 s.

**Cause.** A refusal no longer marked its URL as unshared, since that sent everyone's ranges to the origin. So each reader waited for another's fetch, and then made its own.

**Fix.** A refusal of a reader who has just waited in vain leaves a weaker mark. Readers fetch alone, but still ask for the whole page, and the first copy that is stored ends the mark.

**Cost.** After two such refusals, the others do not share fetches until a page has come. At first one was enough, and a tester's crawler made a slow page cost 74 requests.

**Test.** `readers_stop_waiting_for_each_others_403_…` in `crates/proxy/tests/proxy/sharing.rs`.
