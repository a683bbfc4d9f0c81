# The probe

A report named the servers that missed, and `--trace` printed single frames' ways. Finding why the large world missed took
a patch of the simulator, with hooks in the push, and a script over four CSV files. `--probe` replaces those.

| Question | The patch | Now |
|---|---|---|
| A datagram's time on the wire | Looked up in the schedule, with the rest called a queue | It carries its times in both sides' queues and on the wire |
| The wait at the receiver | One figure | Rest, earlier work, the wait for a core, and its own turn, since each has another remedy |
| Whose purges | Each city's frames | Each missing server's late purges, by the limits of `fast` |
| What a push holds | Thread-local notes from the sender | The simulator decodes the message, so the sender has no hook |
| Memory | A sample chosen by hand | A sample of frames that keeps about 15 million hops |

Without the hook, it cannot tell a second way from a first, or the direct push from a repair. `push_purges` counts every
copy, so its bytes over eight are the number of copies. A purge that never comes has no way, and is not shown.

My first rule called a wait `socket` up to the end of the thread's previous turn. The test with a frozen server then blamed
90 ms of 134 on the socket, because all but the first batch after a freeze follow another turn. The wait now counts as
`socket` only from when the thread began to work without a break.
