# A folder whose name ends in a comma emptied the host

**Found** by a model tester of clients. A purge of `/full/198,/*`, an image server's folder, dropped every page of the host.

**Cause.** `,/*` was read as a second address. A needless guess was thought to cost one fetch, but this one was a pattern.

**Fix.** A cut that real paths allow, before a bare path or an inner scheme, may add a page but no folder. If it would, the
key gets 400 with the escape to write. To drop the guess silently would leave `/b` old after `/a,/b/*`.
A cut just after a wildcard, as in `/a/*,/b/*`, or at a separator before a host, stands.

**Cost.** Such a folder must be written with `%2C`.

**Test.** `no_guess_empties_a_folder_or_a_host` in `crates/intake/tests/daemon/meaning.rs`.
