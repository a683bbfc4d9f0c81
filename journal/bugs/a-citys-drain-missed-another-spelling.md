# A city's drain missed the servers that spelled it otherwise

**Found by** a model tester of the operator's tools.

**Seen.** Servers gave their city as `paris` and `Paris`. `node drain --city` said "in force everywhere", and one of them stayed ready.

**Cause.** The intake took the first spelling that matched in any case, and servers compare exactly.

**Fix.** A drain or its end names every spelling that is listed or drained, in one change. That works for servers of any release.

**Cost.** None. A server that starts later with a further spelling is covered only once the command is repeated.

**Test.** `a_citys_drain_covers_every_spelling_of_it`.
