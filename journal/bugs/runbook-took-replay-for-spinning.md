# `TestRunbook` took honest work for a busy loop

**Showed.** One of three copies on two crowded cores failed with "was spinning", and nothing else. Processor time in the outage, of the least busy replica and of the busiest blank one:

| Copies | Polls | Least | Most |
|---|---|---|---|
| one | 147 | 0.8 s | 2.1 s |
| two | 196, 223 | 1.8 s, 2.3 s | 4.0 s, 4.3 s |
| three | 178, 192, 209 | 2.7 s, 3.5 s, 3.8 s | 4.7 s, 5.7 s, **6.6 s** |

**Cause.** The limit of 6 s is as in version 2.0. A crowded machine runs more polls during the restarts, and takes more processor time over each.

**Fix.** The least busy replica has 5 s, which is about what it had when a blank one reached the old limit. Another fails above 6 s only if it is also 4 s above that one. While the least is under 2 s, that is the old rule.

**Cost.** If every replica spins a little and the blank ones more, these can come to 9 s. A blank replica alone can spin for no longer on a crowded machine than on a quiet one.

**Test.** `go test ./deploy -run TestRunbook`. The rule passes all six runs above. A non-author made the blank replicas spin for 5 s: they came to 6.8 s, the least to 0.7 s, and the test failed.
