# A link that a token bucket shapes can pass for ample

**Found** by a model tester of the fix for jitter.

**How it showed.** Behind a link that `tc` shaped to 5 Mbit/s, p95 in a burst was 114 to 172 ms in four runs. Before that fix it was 35 to 123. The machine was very busy.

**Cause.** A token bucket passes a train's first cars together. Through Linux's `tbf` at 5 Mbit/s with a bucket of 4 kB, the first six gaps were about 6 µs and the last twelve 872 µs. So uneven a train was put down to jitter.

**Fix.** A train also counts if it begins with a short gap and its last four are alike.

**Limits.** A full bucket of over about 8 kB still hides the link until traffic has drained it. The tester's burst was not run again.

**Test.** `a_link_is_measured_behind_a_token_bucket_…`, in `train.rs`.
