# An intake that lagged refused sound requests

`every_reply_to_an_operator_is_true_while_intakes_fail` found each of these once in its first 37 seeds. One more seed failed by its own mistake: it looked for a joined server in another intake's audit record at once.

| Reply | Cause | Fix |
|---|---|---|
| 409, "there is no intake in oslo", just after another intake had added it | The request was judged by this intake's own list | It first gets the latest table |
| 404 for the drain of a running server | By the code, the intake had just started and had yet to hear it | It calls a name unknown only once it hears all servers |

A later run got a list that still had a removed intake, for the first reason. A list that is asked for with an operator's token now catches up too.

**Cost.** Such a list, or a change of intakes, takes one more round trip.

None has a test of its own, and the seeded one meets them only by chance.
