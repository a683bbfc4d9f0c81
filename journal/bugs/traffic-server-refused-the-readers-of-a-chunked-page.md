# Traffic Server refused the readers of a chunked page

**Found by** a model tester of stock configs.

**Seen.** Under `per_server.connection.max`, about 90 of 100 readers got 503 while a chunked page was arriving.

**Cause.** A trailer may yet forbid sharing such a body, so each other reader was sent to the origin at once.

**Fix.** Such a reader pauses until the body has ended, for 2 s at most. The gate then judges the copy as for a reader who has just come, since one who came before the fetch began could otherwise have a dead copy.

**Cost.** Readers of a longer stream wait 2 s before their own fetch. One who has waited gets no transform from a plugin that wants a fresh copy, such as `compress.so`. So readers of an ESI template still go to the origin at once.

**Test.** `test_a_reader_waits_for_a_body_that_ends_soon`.
