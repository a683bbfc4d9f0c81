# A very long backlog could never be proven

Found by reading, when the logs' retention grew from an hour to a day. I did not run the old order on such a backlog.

An edge proves a frame by the link in the next one, so proof runs from the newest frame back. Until it arrives, each chunk is one entry among the frames in doubt. Past 32,768 entries the edge forgets them all and fetches them again.
A reader wanted its *oldest* 2,048 missing chunks. A day of the usual load has several hundred thousand, so it would have begun again for ever.

Edges now want the newest 2,048, and take the newer of equally rare ones first. Intakes keep the old order, since a log counts only up to its first gap.
An edge would then have learnt only at the end that the logs do not reach back far enough. So every offer from an intake says where they begin.

The spool had a like limit: once it held 1 GiB it took no more. It now wraps round, and keeps the latest.
