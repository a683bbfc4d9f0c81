# A cache group reached other hosts and spellings

**Found by** a model tester of the built-in edge.

**Cause.** `Cache-Group-Invalidation` purged tags, which span a publisher's hosts, ignore case and split at spaces. Under RFC 9875 a group is one exact string on one origin.

**Fix.** A copy carries one more key for each member of `Cache-Groups`, made of its host and that string. Invalidation names only those. Purges still read the header as tags.

**Cost.** A key for each group. Tags in other headers no longer answer to an invalidation: keeping that would have doubled every copy's keys.

**Test.** `a_group_is_its_exact_string_on_one_host`.
