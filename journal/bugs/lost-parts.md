# Two parts lost touch, and the whole report with them

`bench large` on 1,400 real servers ran its load, and gave no report. The parts pool their progress every second over a
tree of TCP connections. Some machines were full, and so were their tunnels. A connection was given up after 40 s of silence, and
any lost connection ended the run. So the runs that most needed a report had none.

A longer timeout would only have moved the limit, and TCP's own retries grow to minutes. The load needs no connection, so
its loss now stops only the display of progress. Afterwards every part calls part 0 afresh, and those that come within
three minutes make a new tree. A part stops its nodes after 40 s in any case, since they may be what fills the link.
The report names the lost parts, and their servers fail `fast`. Losing part 0, or a part during the pooling, still loses the report.

`parts_that_have_lost_touch_meet_again_without_those_that_are_gone` cuts most links of 30 parts, and removes an inner part
and a leaf. With three real parts, of which one was killed under load, part 0 reported on the other two and exited 1.
