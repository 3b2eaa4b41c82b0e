# What version 2 left

The manual has the [known misses](../docs/promises.md#known-misses), the [limits that can still be squeezed](../docs/limits.md#what-is-left), and the [speed targets](../docs/performance.md#targets) that were missed.
These are the gaps that a user would not meet at once.

**The ledger**
- A returning replica fetches the history before it opens, not afterwards, so its return grows longer as the log does.
- Five replicas 80 ms apart take [about 3,000 batches a second](the-whole-day.md), and collapse beyond that. Only the configured capacity protects them.
- It takes a leaver's word that it has handed over, and the tables of keepers are never pruned.
- `blob/spread.go` has its own way of trying peers, beside `hedge`.

**The code**
- The product has [about 250 durations](limits.md#durations), against a target of 120. The gateway has 13.
- The two proof engines repeat a few lines of their provers. Nobody has read the whole of version 2's change in one sitting.

**Testing**
- The simulation's drivers are copies of the real ones, and do not follow them by themselves. It has no snapshots, weights, groups or sizes of messages.
- The siege has no stalled polls, refused writes or false proofs, which only tests try. It times no audit and no honest watch.
- The soak and the rogues do not use the new kinds of question.
- The JavaScript verifier takes 18 ms a ballot and cannot audit a live poll in full. Neither verifier works out the charges again, or has a test of a gateway's report in a seal.
- No native speaker has checked the translations, and the page has not met a real phone or a screen reader.
