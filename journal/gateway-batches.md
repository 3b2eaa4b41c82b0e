# How a gateway batches ballots and chooses members

## The problem

Every batch costs something whatever its size: t calls, t fsyncs, t signatures made and twice
checked, and a 13 KB ledger entry on every replica. Every member that is sent a batch pays again for
each ballot in it. And the ledger takes a batch whole or not at all, so one stale serial sends all
the others round again. The voter meanwhile is waiting, and should have a receipt within a second.

## What we chose, and what we did not

**Space batches; do not linger.** A fixed linger makes every ballot of a quiet poll wait for company
that will not come, and most polls are quiet. So a ballot that finds its lane idle leaves at once,
and the next batch leaves no sooner than 500 ms later, or when it has 64 ballots. The spacing shrinks
to a fifth of the time left to vote. It was 250 ms at first, and was doubled to save CPU. That is most
of `full-poll`'s receipt p99 of 0.52 s, so it cannot be doubled again. A congested lane with four
batches under way [spaces them by 1.5 s](scaling-out.md), until the close is near.

**Except from 6 s to 4.5 s before the close**, when [the rule on receipts leaves a ballot no time to wait](owed-receipts.md#a-ballot-that-waited).

**Ask t members, not n.** Asking all n and keeping the first t answers is simpler, and hides a slow
member completely. At 6 of 10 it is also two thirds more verifying and two thirds more disk, for every
ballot, to hide what happens to a few. We ask the t with the least work outstanding, and one more for
each that fails or takes over 150 ms plus twice the committee's usual time, or three times that
while the lane is congested. A member that was passed over is sent no ballots until it answers an
empty probe, and then stands last in line for a time that doubles with each failure, because a
dishonest one can answer probes and nothing else.

**Verify at the gateway too.** It is a seventh verification. Without it, a member's refusal would
have to be believed, and one lying member could then get any ballot thrown out. With it, a refusal is
always the member's failure, never the voter's. Ballots that would wait for the same batch anyway are
verified together, when there are 16 or 30 ms before it is due. Each still gets its own verdict.

**Remember who has voted.** With 2% of submissions repeated, as in the workloads, a batch of 50 would
hold a stale serial 64% of the time. A lane loads the job's bitmap of serials from the ledger and
keeps it up from its own receipts, so only a ballot that went to two gateways spoils a batch.

**Hold on to a stuck batch.** If fewer than t members are in reach, nothing is sent at all, and a
batch that is under way keeps the signatures it has for up to a minute. Giving up sooner and forming
new batches would make the members that are up store the same ballots again and again.

These were decided by the arithmetic above, not by building the alternatives. What they cost is
measured in [cheap-ballots.md](cheap-ballots.md).
