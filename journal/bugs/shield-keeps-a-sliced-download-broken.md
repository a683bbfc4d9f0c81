# Through a shield, every download of a changed file ended early

**Found by** a model tester of the caches.

**Seen.** A shield had one old slice of a file that had changed with no purge. The child rightly ended the first download, and then every later one.

**Cause.** A shield sees each slice as a request of its own, and the child had no way to make it drop one.

**Fix.** A child that abandons a download blanks the note in its first slice, where it used to delete the file. The next download finds that, and its demands insist on a new fetch: they name a random key that no copy carries, and vouch for no time. Every kind of shield, and release 0.3.0, already obeys that.

Taking the odd slice from the origin was considered. It does not help when the shield's old slice is the first.

**Cost.** After an abandoned download the shield fetches that file once more. A first slice that is not stored leaves no mark, so with `proxy_no_cache` downloads fail until the shield's slice expires or is purged.

**Test.** `test_after_a_download_of_two_versions_the_next_is_whole`.
