# Headers that VCL appends to piled up over 304s

**Found** by a model tester of caches. While the agent was away each read was a 304, and `Vary` grew by one name each time. After about 200 reads a proxy in front answered 502.

**Cause.** Varnish merges the stored headers into a 304, and runs `vcl_backend_response` on the result. So VCL runs on its own output, for any header. The earlier fix took
each name of `Vary` once only if the 304 had left one out.

**Fix.** Each name of `Vary` always comes once. The stamp's header also has the size of the object's first headers. An object that has grown by 512 bytes is fetched whole, which is the room that nginx's copies have too.

| Option | Why not |
|---|---|
| Show VCL the origin's own headers again at a 304 | VCL that returns early on `beresp.was_304`, as is usual against this very problem, would store them without its changes. It could lose a `Vary` |
| Skip VCL at a 304 | The 304's own lines would undo VCL's changes |
| Fetch whole after a count of 304s | Costs every page, and bounds no size |

**Afterwards.** A header could still hold its addition several times. The module now reads the VCL, and sends no validators if it appends to a header and never looks at `beresp.was_304`.
The test is `test_a_header_gets_its_addition_once_…`.

**Again.** A model tester of the modules appended by `regsub`, and through a second header. The module now follows each value through the statements of the subroutine, and counts every header whose value can flow back into it.

**And again.** Any mention of `beresp.was_304` turned that off, even in a log line. Now only code that a plain test of it keeps from a 304 is left out.
Measuring the growth after each 304 was the other way, but Varnish has stored and sent the doubled header by then.

**Cost.** A page that has such a header is always fetched whole, even if the rule only replaces text. Pages without it keep their 304s. Inline C, and a module that is given a header's name as text, have only the bound of 512 bytes.

**Test.** `test_vcl_that_reads_was_304_keeps_its_304s_only_if_they_skip_its_addition`.
