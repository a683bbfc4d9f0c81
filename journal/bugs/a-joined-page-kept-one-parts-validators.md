# A page that Traffic Server had joined kept one part's validators

**Found by** a model tester of Traffic Server in one tier. Two tiers and Lua were known issues of release 0.5.0.

**Seen.** A browser revalidated an ESI page, or one that Lua had joined, got 304, and kept a purged part.

**Cause.** The page had its template's `ETag` and `Last-Modified`. The plugin ignored a reader's conditions only where it had seen the template, and Traffic Server may pass them to the origin.

**Fix.** A transform's output loses both headers, since its head leaves before its parts are known. A range keeps them. So does a compressed reply with no part, until any plugin of the process has fetched a page without naming its transaction.

**Cost.** Readers of a Lua transform's output get validators only from its stored copy. Where scripts fetch pages, the same holds for `compress`.

**Afterwards.** A process's very first `ts.fetch` could come after the head of a compressed reply had left. So compressed replies now lose their validators whenever `tslua.so` is loaded.
The plugin asks the loader, since a reload or an `.include` would escape a reading of the config.

**Limit.** Another plugin's first such fetch can still come too late. A browser that got validators from an earlier release keeps sending them.

**Test.** The class `Identity` in `test_trafficserver_transforms.py`.
