# A page that Lua assembled escaped its fragment's purge

**Found by** a model tester of stock configs.

**Seen.** A Larkspur cache in front of nginx stored a page made with `ngx.location.capture`, and served its old fragment after `done`.

**Cause.** The module kept a visit in a variable's slot, and Lua gives a subrequest variables of its own. So the page did not get `Larkspur-Tags: hidden`.

**Fix.** The slot is the main request's. That alone missed a script that sends its head before it asks for a part, as `echo_location` does. So in an nginx with a cache, a reply with no upstream and no length is marked too.

**Cost.** A Larkspur cache in front stores no such reply, even one that has no parts.

**Test.** `test_a_cache_in_front_stores_no_page_that_a_script_assembles`.
