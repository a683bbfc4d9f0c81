# After a pull, a file that took a token out left it working

**Found by** a model tester, in [the fix for generated files](a-generated-file-undid-commands.md), which brought all three cases. **Open**, and no fix was tried.

| Case | Seen |
|---|---|
| A command added the token. A program takes it out of the pulled file, and drops `revision`. | The token works, with no report. |
| A generator always sends to one intake, whose disk was replaced after the pull. | The token works. The report blames another copy. |
| The pull was made under 0.3.0. | After the upgrade the generator's file is refused, and `push --force` undoes what commands changed. |

**Cause.** `ancestor_from_elsewhere` takes the last file of this intake, or else the table's first. A new disk counts as another intake, and 0.3.0 recorded no files.
In the first case the file has a token that only the pulled one had, which shows its descent, but nothing looks.

**Way out.** `larkspur token revoke` does not depend on a file's descent.

**Tests.** `known_issue_a_pulled_file_that_loses_its_revision_cannot_take_out_a_commands_token` and `known_issue_after_a_pull_and_a_new_disk_a_generator_cannot_take_out_its_own_token`. The third case has none.
