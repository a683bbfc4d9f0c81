# A relay's rule hid tags from the cache in front

**Found by** a model tester of release 0.5.0, and listed then as a known issue.

**Seen.** A purge by tag missed a Traffic Server's copy, since a second one behind it removed the tag header.

**Cause.** The relay passed on the reply as its config had left it for readers.

**Fix.** It notes the tag headers before and after its rules, and puts back any that are missing, last of all.

**Cost.** None.

**Test.** `test_tags_count_though_a_parents_rule_removes_them`.
