# What comes next

The state of the work on version 2. Delete this file when the round ends. All that is still open is speed, and the runs on many machines.

## In order

1. **A returning replica fetches the history before it opens.** The design has it open on the state alone, and fetch the history afterwards.
2. **The tally is slower than version 1's**, and most [targets](../docs/performance.md#targets) for CPU are missed. [The second look](speed-after-sealing.md#a-second-look) has the ideas that are left, with their worth.
   Across a real network, try several connections to each peer: [one is bound by its send buffer](rush-at-a-distance.md).
3. **On the final build:** `outages` with real power cuts, which last ran on an older one; and `rush-80` with 1,500-byte packets, whose one run had too few processors to show anything of slow start. Allow 90 s between starting the hosts and time zero.
   `day` has been run once, and a tenth of its record was lost with four machines. Gather each machine's history as soon as it ends.
4. **A lying replica can still put a seat to sleep** if it has no proof of the key after the key's window. In `hurryFetch`, use that window only while it is open. The call from `finishWork` has no test.
5. After any change to the nodes: 200,000 schedules, the promise checks, a soak, and the comparison with version 1.

## Smaller things

The manual has the [known misses](../docs/promises.md#known-misses) and the [limits that can still be squeezed](../docs/limits.md#what-is-left).

**The ledger**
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
- The JavaScript verifier takes 18 ms a ballot and cannot audit a live poll in full. Neither verifier works out the charges again.
- No native speaker has checked the translations, and the page has not met a real phone or a screen reader.
