# Operators' VCL restarted the module's own replies

**Found by** a model tester of Varnish and nginx.

**How it showed.** The usual stale-if-error recipe turned a shield's refusal into an old page, which children kept. Error pages sent a `PURGE`'s token to the origin, or answered a refused purge with 200.

**Cause.** The include did not return from `vcl_synth` and `vcl_deliver`, and a label did not depend on the demand having been met.

**Fix.** It returns for a refusal and for a purge. In Rust, there is no label until the demand is met. A lead was true as well: a `vcl_recv` above the include sent a purge to the origin. That now gets 503.

**Cost.** Operators' `vcl_deliver` and `vcl_synth` no longer see those replies.

**Test.** `test_no_vcl_can_restart_a_refusal` in `tests/caches/test_varnish_tiers.py`; `test_no_error_page_replaces_the_answer_to_a_purge` and the next in `tests/caches/test_varnish.py`.
