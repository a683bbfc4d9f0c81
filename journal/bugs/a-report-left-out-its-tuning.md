# A report left out its tuning, and its hits disagreed with its chart

**Found by** a model tester of the lab's reports.

**Seen.** A run with `--tune push=false` was reported as plain `lossy`. The report of `peak-failure` said "100.000% hits"
beneath a chart that dipped to 82%.

**Cause.** The plan kept only the settings that resulted. The total counted reads of warm copies on running servers, the
chart counted every read, and the total did not say so.

**Fix.** Every form of the report names each `--tune`. The totals give both ratios, and say what each counts. No goal or
check has changed.

**Test.** `check_a_tuned_run`, in the browser suite.
