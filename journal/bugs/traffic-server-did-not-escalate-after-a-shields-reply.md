# Traffic Server did not escalate a failure after it had dropped a shield's reply

**Found by** the model that fixed [the double transform](traffic-server-transformed-a-page-twice.md), which left it as a known issue.

**How it showed.** If a rule's first use of `escalate.so` followed a shield's refusal, that reader got 502. The new test also showed that, after a dropped copy, `compress.so` looped without end in one of the server's threads.

**Cause.** A dropped reply leaves transforms behind, and Traffic Server aborts if it follows a plugin's redirect through one. The plugin answered 502 to prevent that. It did so only for its own bypass, and not for a transform such as `compress` that a dropped copy had left.

**Fix.** In both cases the plugin ends that reply's hook with an error, and sets no status. An error passes no transform, and Traffic Server still follows the redirect after it. The target's reply is matched against the transforms that were left, as the origin's is.

**Cost.** Other plugins' hooks for the reader's reply also see that error's head, which is never sent.

**Test.** The two tests in `test_trafficserver_shields.py` whose names begin with `test_a_failure_is_escalated`.

**Still open.** One reader gets 502 if a dropped copy was of another status, type or coding than the reply that follows, and either has a transform. By the source, a body always enters the first transform that was added, and no call removes one. So does one if a script redirects twice in a rule's first fetch that has a redirect. These cures were rejected unbuilt.

| Cure | Why not |
|---|---|
| Open a bypass before every reply of a shield, in case it is dropped | Every such body would pass a transform, and a script's could no longer be told from the plugin's own |
| Redirect the reader to the same URL | A client that follows no redirect may take that for the page |
