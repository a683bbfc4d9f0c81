# A bad line got later lines refused

**Found** by a model tester of clients. After `blog/one` on standard input, every URL under `/blog/` was refused.

**Cause.** The command took `blog` for a host, cut later URLs there, and sent the parts as keys that the user had named.

**Fix.** A bare word is no host. The parts go as one key with its joints marked, so the intake takes them for guesses, and
skips any on another's host.

**Cost.** One needless key for each URL that is cut.

**Test.** `a_sheet_of_prefixes_purges_folders_and_a_bad_line_costs_no_later_one` in `crates/larkspur/tests/publishing/command.rs`.
