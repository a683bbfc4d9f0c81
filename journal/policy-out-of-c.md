# Moving decisions from C to Rust

**The problem.** The modules had 5,933 lines of C, and much of it decided things: what may be shared, what a 304 changes, how long a copy lives. Each decision was written
once for each cache, and only a running cache could test it. The aim is under 2,500 lines, which only translate hooks.

| Step | Lines of C after it |
|---|---|
| 0.4.0 | 5,933 |
| [Neither cache is a shield](one-location-for-a-child.md). `Vary` lists, validators and health checks are decided in Rust | 3,956 |
| nginx's merging of a 304, the note in its files, and which statuses say nothing of a page | 3,809 |

The note's bytes did not change. A unit test reads and writes a file that 0.4.0 wrote. In a run by hand, nginx started with the new module on a cache folder of 0.4.0, and its plain and renewed copies
were hits. One whose note held a 304's cookie was fetched once.

**The aim is missed,** at 3,824 lines with a later fix. What is left is mostly hooks, which no call into Rust shortens:

| Part | Lines | Why it is there |
|---|---|---|
| nginx: lookups, fetches, locks and files | About 950 | nginx has no hook in its cache, so the module wraps five callbacks and handles the file itself |
| nginx: a request's URLs, and trials of `proxy_no_cache` | About 460 | nginx forgets a URL at each rewrite, and judges a reply only after it has sent it |
| nginx: the shield | About 340 | A balancer and a directive |
| nginx: set-up, filters, purges and slices | About 860 | |
| Varnish | About 1,200 | The lookup's filter, the fetch's stamp, relayed purges, and the watch for unguarded VCL |

Three decisions are still in C: which of several objects a Varnish lookup drops (`judge_object`), how long nginx's readers wait for another's fetch (`lock.c`), and how slices' validators are compared (`slices.c`).
They come to about 100 lines. Getting to 2,500 means writing hooks in Rust over generated bindings. That was not tried. The caches' inner structs differ by release and by build options, so the
bindings would have to be made on each operator's machine, with libclang.
