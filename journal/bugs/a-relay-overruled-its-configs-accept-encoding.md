# A relay overruled its config's `Accept-Encoding`

**Found by** a model tester of release 0.5.0, and listed then as a known issue.

**Seen.** A Traffic Server behind another sent the origin that header, though its script had removed it.

**Cause.** The relay hid it from `compress` on arrival, and put it back after all rules.

**Fix.** It hides it only once the reply has come, which is when `compress` decides.

**Cost.** None.

**Test.** `test_a_parents_script_can_withhold_accept_encoding`.
