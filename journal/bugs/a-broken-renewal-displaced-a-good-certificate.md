# A broken renewal displaced a good certificate

**Found by** a model tester of the operator's tools.

**How it showed.** After a host's file was replaced by one that was cut short, its readers got the default certificate on servers that had not yet used the good one.

**Cause.** A host's file was loaded at its first use.

**Fix.** Every file is loaded at the start, and the folder is looked at again every 10 s.

**Cost.** A server holds every host's certificate in memory, and reads them all before it starts. That was not measured. A server that restarts while the file is broken still has no good one.

**Test.** `a_broken_renewal_leaves_the_good_certificate_of_a_host_that_nobody_had_asked_for` in `crates/service/tests/node/serving.rs`.
