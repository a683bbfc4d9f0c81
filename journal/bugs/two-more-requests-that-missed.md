# Two of Fastly's forms got 200 and missed their page

**Found** by a model tester of clients. `POST /purge/news.example?s=r%26d` purged `/?d&s=r`. `PURGE /service/news/purge/story-7`
purged a page of that name.

**Cause.** A target with no slash was unescaped whole. Requests were routed by method before path.

**Fix.** Only what comes before a raw `?` is unescaped. Sent to the intake's own name, an API's path with such a method gets 400.

**Cost.** None.

**Test.** `an_apis_path_is_a_page_only_on_a_site` in `crates/intake/tests/daemon/varnish.rs`, and the Fastly cases in `meaning.rs`
beside it.
