# Traffic Server joined slices of two versions

**Found by** the manual of release 0.5.0, which named it as a limit.

**Seen.** Under `slice`, a download that was under way at a purge had both versions, if the file had no validator.

**Cause.** That plugin compares only validators.

**Fix.** Before each such slice leaves, the first one's stamp is judged again. If it has lost its standing, the slice is an error, and the download is cut off.

**Cost.** Those downloads also end when the server becomes unconfirmed.

**Test.** `test_a_download_with_no_validators_is_cut_off_by_a_purge`.
