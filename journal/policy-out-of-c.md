# Moving decisions from C to Rust

**The problem.** The modules had 5,933 lines of C, and much of it decided things: what may be shared, what a 304 changes, how long a copy lives. Each decision was written
once for each cache, and only a running cache could test it. The aim is under 2,500 lines, which only translate hooks.

| Step | Lines of C after it |
|---|---|
| 0.4.0 | 5,933 |
| [Neither cache is a shield](one-location-for-a-child.md). `Vary` lists, validators and health checks are decided in Rust | 3,956 |
| nginx's merging of a 304, the note in its files, and which statuses say nothing of a page | 3,809 |
| Later fixes | 3,914 |
| The crate `policy`, which takes 85 lines from nginx. The Varnish module is rewritten in Rust | 2,565 |
| nginx gains stale fallbacks and `explain`, and its files' notes are rewritten from Rust | 2,528 |

The note's bytes did not change. A unit test reads and writes a file that 0.4.0 wrote. In a run by hand, nginx started with the new module on a cache folder of 0.4.0, and its plain and renewed copies
were hits. One whose note held a 304's cookie was fetched once.

## One crate

A third cache was coming. The C interface had grown to 52 calls, mostly small questions from which each module put its own answer together, and the answers differed.
Varnish worked out "in doubt" in two places, and kept a copy through a 503 only if no publisher had soft purged it. nginx let a cacheable 503 take any copy's place.

`larkspur-policy` has two values. A `Visit` is one reader's request: it judges copies, times waits, and words `Cache-Status`. A `Refill` is one fetch: it chooses validators, makes the demand, judges a shield's reply,
and gives the old copy's `Fate`. Neither borrows anything, since a module keeps them between hooks. A `Visit` needs no allocation, because every hit has one.

The built-in edge shares what a failure is, `Cache-Status`, the health check, the directives of `Cache-Control`, and as before the validators and the headers that forbid storing. It keeps its own rules of freshness and `Vary`,
since in a guarded cache those are the operator's. Of the four versions of "may this be shared?", three had already gone with Varnish and nginx as shields.

## What is left is hooks

Moving the decisions shortened nginx's C by only 3%. I had expected a fifth. The rest wraps callbacks, and no call into Rust shortens that.

| Option | Lines of C | Cost |
|---|---|---|
| Both modules stay in C | About 3,600, by estimate | The header would need about ten more calls that only Varnish uses |
| **Varnish in Rust, over bindings from its installed headers** | 2,528 | About 1,480 lines of Rust did the work of 1,264 of C. Building it needs libclang |
| nginx in Rust too | None | Not tried. Its API is mostly macros and bit fields, and would grow more than Varnish's did |

The Rust module calls the policy with its own types, and its lists and texts free themselves. It is not much safer: it writes into Varnish's structs through raw pointers, as the C did. Its first version also made a hit
[8,000 instructions dearer](a-guarded-hit.md). It passed the existing tests at the first try, which says more of having had the C to follow than of the language.

**Both aims are missed.** The C is 28 lines over, and joining its small header files would only hide that. The product has grown, and not shrunk: the crate is a layer between the gate and the modules,
and each of its calls has a line in C's interface too. It pays only with a third cache, whose plugin decides nothing.

`larkspur.h` is now made by cbindgen, and a test fails if it is out of date. It has 43 calls.
