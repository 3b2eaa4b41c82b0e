# Fourth review: the replica, the rules and the holds

By somebody who wrote none of the fixes that [the last](review-3-break-replica.md) [three](review-3-break-ledger.md) [reviewers](review-3-break-gateway.md) made in these packages.

**Gave way, and mended.**
- [The keys folder's lock](keys-folder-is-not-locked.md). A step of a reset tried it and let go. In a test, `apply` then replaced the floor of a replica that had started meanwhile.
- [The deaf replica's seal](deaf-replica-seals-over-tickets.md) was safe, but came after 4.9 s where 4 s is promised.
- Seed 9115193 needed no liar: [one replica that stops applying](stopped-replica-holds-dealings.md) fails a poll with a key window of 5 s.

**Read, and held.**
- [Tables that are synced late](copied-snapshot-is-not-synced.md). Every write to a manifest waits for them, and no other table is put off. If Pebble renames that category, a start only gets slower.
- [A proposal as a sign of life](proposals-taken-for-silence.md). It keeps a peer among the signers, but so does any of raft's messages, and its last pong still says whether it can sign.
- [The scrub's two ranges](scrub-always-begins-at-the-first-blob.md) meet at the random hash, and each page begins after the last.
- [No draw in the last second](election-after-a-late-draw.md), the wait for tickets until time runs out, and the guard of a replica that has just woken.

**Read, and left.** [A plan](plan-applied-after-a-start.md) can still be applied again if `apply` was killed at its very last step, and the replica was started before it was run again. That cannot be told from an `apply` that was cut short earlier, which must be repeated.

**The sync after a transfer** [had a test](paid-twice-after-a-late-error.md). With the fix taken out, it fails.

**What was open with no test.** [The race of two registers](registers-race-in-edition-1.md) and seed 700797, which is [a slow ticket](slow-ticket.md), are now expected failures.
[Missing voters](restart-forgets-named-voters.md) and [blame in a short window](lag-blames-a-short-window.md) are mended in part. [The gate's wait](gate-waits-for-a-failed-peer.md) was left.

**Changed tests,** which nobody else has checked. `TestAReplicaThatCannotHearTheSurvivingGatewayLeavesTheSealToOthers` now wants its seal 1.5 s sooner. `TestAnAmendmentThatWasMadeIsNeverRefusedForGood` had demanded [a false refusal](made-settings-refused.md).
Two former expected failures keep their cases, and have more.

**Runs,** from new seeds and with these fixes: 10,000 plain and 32,000 harsh. None gave a wrong tally or lost a ballot that was owed a receipt. Nine failed, and each of those fails without the fixes too:
- Six have a replica that lies, which [may stop a poll](../../docs/simulation.md#what-is-checked). Three ended late (harsh 51001647, 51004398, 53019792), and three failed with members live (53010428, 53012596, 53016165).
  In 53012596 members took about 5 s to send a share again that had not been logged. That was not followed further.
- Harsh 53000937 blamed members who had under 2 s for a key, with four replicas of seven lagging: [what is left](lag-blames-a-short-window.md) of that bug.
- Plain 52009982 and harsh 53019815 kept a replica at its gate for 2.07 s, where the simulation allows 2 s. The first had an election on slow links, and the second a hung disk. The checker found no promise broken.

**Not tried.** The gateway's reads by the best of Q, a rush, real power cuts, and a ledger with replicas of version 2.0.
