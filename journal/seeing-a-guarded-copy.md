# Letting `explain` see a guarded cache's copy

**The problem.** The commonest reason for an old page is a purge of a tag that it does not have. For Varnish and nginx, `explain` could only say `unknown`: a stamp has fingerprints, and lies in the cache.

| Option | For | Against |
|---|---|---|
| The agent asks its cache for the page, with a header that stops any fetch | One question, and the true answer | It must speak whatever each listener does: TLS, the PROXY protocol, or no HTTP at all. Worse, a publisher would choose the path of a request from 127.0.0.1, which many configs trust |
| Each fetch writes its tags into a table | No cost on a hit | 256 bytes for each of 100 million copies is 26 GB. A small table forgets the old copies, and those are what people ask about. Nor does a fetch know whether its reply was stored |
| **The agent watches for the page, and the next hit writes the copy down** | It sends no request and runs no config. It shows the variant that a real reader got. A module needs one call | A page that nobody reads within 200 ms needs a second question |

Only the last was built. It takes 2 MiB of the gate, from the first question on. Until then a hit pays about 25 instructions, and afterwards one more hash of its path. A watched page is written down ten times a second at most.

The agent judges the stamp when it answers, so the verdict is current even if the sighting is not. A fetch of the page clears the sighting, since that copy is about to go.

**Tests.** `test_a_reply_names_its_edge_and_explain_sees_its_copy` for every cache, and `the_agent_is_shown_only_the_page_that_it_watches_for_and_no_cookie`.
