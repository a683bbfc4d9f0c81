# Ranges fetched a large file from its start again and again

**Found by** a model tester of the built-in edge.

**How it showed.** Two files of 50 MiB that were read in ranges cost the origin 1,300 MiB. Each range of a chunked file of 70 MiB got all of it.

**Cause.** A body that gave way to another, or outgrew the cache, left no trace. So the next range began the same fetch.

**Fix.** If a range began such a fetch, the URL is marked as unshared, and further ranges go to the origin as they are.

**Cost.** Ranges do not store that file for 30 s. The range that begins a fetch with no length still gets the whole page, which is a known issue.

**Test.** The two tests `further_ranges_go_to_the_origin_…` in `crates/proxy/tests/proxy/ranges.rs`.
