# A new network in read-only folders held every receipt

**Found by** a model tester of the fixes to origin leases.

**Seen.** Its first file had a token, and so needed an approval. After that no receipt was done.

**Cause.** Where no mark can be left, the intakes presume a restore.

**Fix.** If that is an intake's only reason, and the file was never pulled and is approved unedited, it takes the network for new.

**What stays assumed.** A restore from a file that was never pulled, with no server in reach and no change repeated, gives the intakes the very same inputs. New machines with writable folders already had this limit. The harm ends with the lost network's leases.

**Tests.** `a_new_network_in_read_only_folders_…`, and `a_first_file_in_read_only_folders_…` for the limit.
