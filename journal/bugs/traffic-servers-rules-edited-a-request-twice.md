# Traffic Server's rules edited a request twice after its shield failed

**Found by** a model tester of Traffic Server.

**Seen.** The origin was asked for `/site/site/article`, and its 404 was stored.

**Cause.** For each attempt, Traffic Server runs every `SEND_REQUEST_HDR` hook on the same request.

**Fix.** The plugin comes first there. It saves the request at the shield, and puts it back for each later attempt.

**Cost.** A copy of the head for each fetch through a shield.

**Test.** `test_rules_edit_a_request_once_though_the_shield_refuses_it`.
