# One flipped bit made the history name another URL

**Found by** a model tester of clients.

**Seen.** A purge of `/story/4711` was listed as one of `/story/5711`, though the other copy was sound.

**Cause.** Neither LZ4 blocks nor SQLite have a checksum.

**Fix.** Each row's data has one, which is checked when it is read or copied. A mismatch is damage, so the file is refilled. The checksums have a table of their own, since a new column would stop 0.3.0 from writing the file.

**Cost.** One more insertion for each row. Rows that earlier releases wrote are unchecked, and so are SQLite's indexes and a row's other columns.

**Test.** `a_flipped_bit_is_neither_listed_nor_copied_and_is_mended_from_the_copy`.
