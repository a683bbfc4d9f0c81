# Untidy lists still lost keys

**Found** by a model tester of clients. With each of these lists, `larkspur purge --wait` exited 0 and a listed page stayed cached.

| The list had | Cause | Now |
|---|---|---|
| `#1,img.example` | Only an address with a slash kept such a row from being a comment | A bare host does too |
| `#MeToo, five years on,https://…` | The key was sought only in its own column | In a row of another width it is sought in all, so the list is refused |
| An open quote above rows that lack their empty last cell | Only swallowed rows of full width counted | A quote that runs to the end of the file is refused |
| `#MeToo, x,img.example`, found by reading | In a row of another width only an address with a slash counted | Whatever counts in a row that fits counts there. The error names the line |
| An open quote in a comment, or `"` as a ditto mark | Comments went, and cells were trimmed, before quotes were checked | Quotes are checked in the rows as they stand. At first that refused a lone key with a line break at its end |
| `#1,URL` above a shorter row | Uneven rows were read as one column, and so as comments | They are refused if the keys do not come first |
| Windows line ends, or blank lines | An error named too early a line | It names the row's own |
| `https://a.example/g/a.example/h` | The key's own scheme counted as an inner one, so no bare host was sought | It is purged in its parts too |
| `/i/(.+)` | It was read as text | It is a prefix, and `(.+` elsewhere gets 400 |

**Cost.** A sheet is read once more if its last row has a line break.

**Tests.** New cases in the two `a_sheet_…` tests of `list.rs`, and in those of `glue.rs`.
