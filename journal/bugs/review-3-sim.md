# Third review: the checker and the simulation

By somebody who wrote neither. **Read:** the checker's rules on outcomes, seals, receipts and fees, beside those of 0762436; the simulation; and the real drivers of a ballot's and a member's way, each beside its copy.

**The checker** was looser in three places, and [is not now](review-excuses.md). It also learns which faults leave a replica answering, so that [no harsh seed fails through it](harsh-seeds-fail-in-the-checker.md).

**The copies** [lacked seven things](../simulating-the-fixes.md). With those, and with schedules of up to 13 faults, in chains or all on gateways or disks, it found and mended:

- [a member that asked a hung replica for a proof](log-proved-by-a-hung-replica.md), so that a poll failed;
- [a new poll that a hung replica kept shut](hung-replica-keeps-a-poll-shut.md), so that voters were lost;
- [a good ballot refused on a stale answer](stale-search-refuses-a-ballot.md).

**Found and open,** each with a test: [a gate that waits for a failed peer](gate-waits-for-a-failed-peer.md), [one that waits for an election](restart-while-another-is-down.md), and [blame in a short window](lag-blames-a-short-window.md).
Those schedules also met two known issues: [a slow ticket](slow-ticket.md), which needs only a cut at the close, and [starved replicas](starved-replicas-seal-late.md).

**Runs,** from new seeds and on the code of their moment: 23,000 plain, 48,000 harsh, and 16,000 with more faults. None gave a wrong tally, a fork or a wrong payment, and every failure is above or was [a late draw](election-after-a-late-draw.md) or [a refused ticket](refused-ticket-delays-the-seal.md), of which the first is mended only in part.
The last 8,000 plain and 9,000 harsh ones had no failure. All 25 mutants are still caught.

**Not tried.** Any workload on real processes but `smoke`, which passed. Overload, which is not simulated. The limits on time still [leave out three waits](../../docs/simulation.md#limits-on-time) of the real nodes.
