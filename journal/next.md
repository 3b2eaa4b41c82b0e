# What comes next

The state of the work on version 2. Delete this file when the round ends.

Everything in the design is built, and runs on real processes. What is left is mostly speed, and the runs on many machines.
[performance.md](../docs/performance.md) has the figures so far.

## In order

1. **Overload still ends in a cliff.** See the [known misses](../docs/promises.md#known-misses). When the nodes are far short of CPU at a close, the seal comes at the end
   of the grace and then the shares miss the window too. Find what feeds it before tuning anything else: [the best lead](speed-after-sealing.md) is that voters upload again to every slow gateway.
   `rush-tight` fails every time; `rush-7` collapsed once, starved. The simulation has no model of the streams, of message sizes or of the leader's gathering.
2. **The tally is slower than version 1's**, and CPU and bytes miss most of their targets. See [speed-after-sealing](speed-after-sealing.md).
3. **The runs that have never been made:** `day`; `rush-10000` on 40 machines; `rush-80` with 1,500-byte packets; a poll of a million voters on a network, with its audit; 5,000 idle operators;
   the round's final build against version 1 and the baseline, three times each; a soak, and the promise checks again, after the last change.
4. **The limits that were broken and left:** [the manual](../docs/limits.md#what-is-left) lists them. The worst is that polls which stand still squeeze the line of those with a high threshold.
   The siege has no stalled polls, refused writes or false proofs, which only tests try, and times no audit.
5. **A ballot in line at one gateway that dies** is lost, and its poll carries no warning. Decide whether one lapse should mark it.
6. **Durations.** The gateway has 13, but the product [about 250](limits.md#durations), against a target of 120.
7. **The console:** what [the newcomer](newcomer.md) tripped on and is not marked as mended.

## Smaller things

- Damage that applying, raft or the blob index meets makes a replica rebuild at once, even when it is needed.
- An audit of an archive names a fork's signers only if the two checkpoints have one size. The command line's output on a real fork has no test.
- The two proof engines repeat a few lines of their provers. Nobody has read the whole of version 2's change in one sitting.
- A leader counts a replica that answers as one that can sign. If its keys' disk hangs, deadlines run while no proof comes, and no outage is logged.
- A returning replica fetches the history before it opens, not afterwards. Nothing above 1 GiB has been tried.
- The cost of savepoints and of scrubbing under `rush` and `day` is not measured.
- The ledger takes a leaver's word that it has handed over, and the tables of keepers are never pruned.
- The simulation's drivers are copies of the real ones, and do not follow them by themselves. It has no snapshots, weights or groups.
- `blob/spread.go` has its own way of trying peers, beside `hedge`.
- Package `client` shows internal types and raw messages. Move it under `internal`, and grow `polls` over it.
- The JavaScript verifier takes 18 ms a ballot and cannot audit a live poll in full. Neither verifier works out the charges again.
- The soak and the rogues do not use the new kinds of question.
- No native speaker has checked the translations, and the page has not met a real phone or a screen reader.

## Habits that saved time

- After a change to `proto/` or `web/`, run `make generate`. Git merges generated files wrongly without a conflict.
- A new field in a poll's request or in a milestone goes into both `web/module/log` and `web/verifier/log`.
- A new kind of command is refused until `authority/demands.go` has a case for it.
- After a run, search the replicas' logs for `claims another state` and `a caller has reached a limit`.
