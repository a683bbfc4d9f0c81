# A moved download never ended

**Found by** a model tester, in a power cut to five intakes under a flood, in which two lost their disks.

**Seen.** One of the two said `recovering` for over 180 s, while it heard every peer. It wanted one chunk, and every holder failed to supply it.

**Cause.** A download that moves to another source keeps its pieces, and asks only for the rest: here pieces 72 to 106. Sources can hold different
cuts of one chunk, and a source sends nothing for a piece beyond the end of its own. So the reader never saw that the content differed. It gave each source up as silent,
and resumed the same transfer at the next. Release 0.5.1 has the same code. Servers download in the same way, but none was seen stuck.

**Wrong guesses.** A read of the log that was never answered, an epoch that was never opened, and a last piece too long for its signatures. Printing each transfer that was given up settled it.

**Fix.** From its fifth unanswered probe on, such a transfer asks for piece 0, which every content has. A source could instead answer every request,
but readers guess too large a size all the time, and that would add traffic to sound downloads.

| Build | Power cuts | Intakes stuck on a chunk |
|---|---|---|
| 642d25a0, with printing added | 23 | 6 |
| 642d25a0 and the fix | 12 | 0, and the longest catch-up took 4.7 s |

**Test.** `a_transfer_begins_again_if_the_next_sources_content_ends_before_the_pieces_that_it_lacks`.
