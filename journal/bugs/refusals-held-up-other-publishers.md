# A flood's refusals held up other publishers over HTTP/2

**Found by** two model testers, of the core and of clients.

**Seen.** Where a proxy carried several publishers on one connection, one that was over its rate delayed the others' uploads. And its flood of small requests got others 503, on connections of their own.

**Cause.** A refusal pauses for up to 1 s, so that its client does not spin. Meanwhile its body lay unread in the window that the whole connection shares, and its stream kept memory that no share limited.

**Fix.** The body is discarded before the pause, and there is no pause once three quarters of the connections' memory is in use.

**Cost.** Past that mark a client that ignores `Retry-After` is no longer slowed, and uses more of the intake's processor.

**Tests.** `refused_uploads_do_not_hold_up_another_publishers_on_the_same_connection` and `refusals_that_pause_leave_memory_for_another_publishers_streams`.
