# A late ask undid a goodbye

A model tester who reviewed the protocol found that one graceful stop in eight left the server in the intakes' counts. If its cache was unguarded, no receipt finished.

**Cause.** A goodbye goes straight to each intake, and overtakes the asks that couriers still carry. The list of servers kept no trace of it, so a late ask put the server back.

**Fix.** The granter already remembers a goodbye for 10 s. The intake now asks it before counting a server. It costs nothing.

**Test.** `a_late_ask_does_not_undo_a_goodbye`.
