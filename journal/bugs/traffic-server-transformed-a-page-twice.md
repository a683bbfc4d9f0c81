# Traffic Server transformed a page twice behind a shield

**Found by** a model tester of Traffic Server.

**Seen.** Every second reader of a page that only the shield keeps got it compressed twice.

**Cause.** A shield's reply can be dropped only once the config has seen it. By then other plugins have added transforms, no call removes one, and they add more for the origin's reply.

**Fix.** The plugin puts a transform of its own on each side of one reply's, and the first writes past the second. For a refusal it passes the shield's. For a later drop it can pass only the origin's, and does so if both replies have one status, type and coding.

**Cost.** If they differ and there is a transform, that reader gets 502, and the page skips the shield for two minutes. A body that takes the bypass is held in memory for a slow reader, as under any transform.

**Test.** The tests in `test_trafficserver_shields.py` whose names have `transform` or `escalated`.

**Rejected.** The first version aborted Traffic Server under `escalate`, whose redirect cannot pass any transform. A rule that has redirected now gets no bypass. If its very first redirect follows a refusal, that reader gets 502.
