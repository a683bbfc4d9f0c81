# Traffic Server transformed a page twice behind a shield

**Found by** a model tester of Traffic Server.

**Seen.** Every second reader of a page that only the shield keeps got it compressed twice.

**Cause.** A shield's reply can be dropped only once the config has seen it. By then other plugins have added transforms, no call removes one, and they add more for the origin's reply.

**Fix.** The plugin puts a transform of its own on each side of one reply's, and the first writes past the second. For a refusal it passes the shield's. For a later drop it can pass only the origin's, and does so if both replies have one status, type and coding.

**Cost.** If they differ and there is a transform, that reader gets 502, and the page skips the shield for two minutes. A body that takes the bypass is held in memory for a slow reader, as under any transform.

**Test.** The tests in `test_trafficserver_shields.py` whose names have `transform` or `escalated`.

**Rejected.** The first version aborted Traffic Server under `escalate`, whose redirect cannot pass any transform. A rule that has redirected now gets no bypass. If its very first redirect follows a refusal, that reader gets 502.

**Afterwards.** A shield's copy that Traffic Server would not store as it came is now dropped before other plugins see it, unless the rule's plugins have ever made such a reply storable. That costs such a rule one request to the origin.
`test_every_reader_gets_a_transformed_page_that_has_changed_its_kind` passes. The 502 remains where a plugin itself withholds the reply, since by then the transforms are added. `test_every_reader_gets_such_a_page_…` is expected to fail.
