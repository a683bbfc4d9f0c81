# The nginx module ran other modules' scripts again

**Found by** a model tester of stock configs.

**Seen.** `/news?section=sport` got the front page, which was then stored. A `set_by_lua_block` had set a request header by the query.

**Cause.** To learn whether a path shares its queries' key, the module replays `set`, `if` and `rewrite` on a copy of the request with no query. The copy shares headers and contexts with the real request, and every step was run. So was any variable, there and in the early trials of `proxy_no_cache`.

**Fix.** `foreign.c` lists nginx's own steps, and a replay stops at any other. During a replay or a trial, each variable whose handler lies outside nginx's executable has a stub in its place. If a step or a stub was wanted, the purge reaches every query, or the condition counts as holding. Where Perl or njs is built into the executable, `map` and its kin count as foreign too.

| Option | Why not |
|---|---|
| Tell steps by their address too | OpenResty has Lua in the executable |
| Give the copy its own headers and contexts | A script can also write to shared memory |
| Reuse the real request's value | It may depend on the query |

The first list lacked `ngx_http_script_complex_value_end_code`, which Debian's 1.22 has and its headers do not name.

**Cost.** Beside such a script, a purge of a path reaches all its queries. With such a variable in `proxy_no_cache`, no shield is used and a 304 ends the copy.

**Left.** A variable of any other module that is built into the executable is still worked out again.

**Tests.** `test_a_script_runs_once_…` and `test_a_variable_is_worked_out_only_…` in `tests/caches/test_nginx_scripts.py`.
