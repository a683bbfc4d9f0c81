# Faults that short asks showed

[Short asks](../short-asks.md) moved the start of every scripted network by a few milliseconds, and changed which grants arrive. Several tests had passed only by their phase.
Running each at 6 to 24 phases, on the old code too where in doubt, told those from my own mistakes.

| What happened | Cause | Fix |
|---|---|---|
| A slow head handed over to an equally slow feeder, which stayed for a minute. 4 of 12 phases | The feeder's average lag had yet to show its queue | Members also report their present queue |
| A returning intake swept needlessly. 8 of 24 phases | The first answers after its wait make only a bare majority | It goes by all who are in touch |
| The shortest lease lapsed at a change of intake | An intake that only hears of an edge kept its 31 oldest asks and the newest, and so dated its first grant seconds back | A full list drops every other entry |
| Edges gave up their leases when a frozen intake woke | It answered queued asks with its stopped clock, beside which the next grant seemed to leap | An answer to an older ask than the last is dropped whole |
| Repeats resumed on a full link | The round trip without a queue was measured anew at each change of intake, with the queue in it | Each way keeps its own |

Two tests of catch-up on thin links failed in 4 of 6 and 4 of 8 phases on the old code too. In the second, repair offered up to three times what the link carries.
