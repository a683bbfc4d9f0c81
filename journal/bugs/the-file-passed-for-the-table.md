# Beside a stopped intake, the file passed for the table

**Found by** a model tester of the operator's tools. A field had been set at another intake, so this machine's file still had the former value.
`publisher set` back to that value exited 0 and promised an effect, which never came. `token list` left out a working token, with no warning.

**Cause.** With no intake at hand a command works on the file, and the network takes only what differs in that.

**Fix.** Beside an intake that has a data folder, a `publisher set` that changes nothing in the file is refused, unless it has `--file-only`. A list says that it is the file's.

**What is left.** If one field of several changes, the command succeeds, and says only that what differs takes effect.

**Cost.** A script that repeats `publisher set` beside a stopped intake needs `--file-only`.

**Test.** `beside_a_stopped_intake_no_command_passes_the_file_off_as_the_table`.
