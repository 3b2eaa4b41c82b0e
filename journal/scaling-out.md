# What distance and overload broke

On one machine a batch takes 10 ms, and nothing waits for long enough to be asked twice. With 80 ms round trips and
machines that can fill up, four things went wrong. [The figures](version-1-many-machines.md) are those after these changes.

## Hedged ballots made overload permanent

A client whose ballot has had no answer for 2 s sends it to a second gateway, and then to a third. That is right if the
first is dead. If it is only slow, all three certify the ballot, and since the ledger takes a batch whole or not at all,
they spoil each other's. After a five-second outage, or just past capacity, the network took 30 s to recover or never did.

| Option | Verdict |
|---|---|
| Hedge later, or never | A cut gateway would cost the ballots sent 5 s before a close, which are promised a receipt |
| Let the ledger take part of a batch | The members sign the sum, so it cannot |
| The client marks its copies, and a congested gateway lets them stand by | Chosen. If both are slow the cause is most likely shared, and the voter hangs up once either answers |

With that went two smaller rules: a client does not shun a gateway that is answering others, and a congested lane waits
three times as long before it asks a further member. An earlier build then reached 3,200 and about 12,000 ballots a second
on 4 and 16 gateways, and 3.31 s on `nationwide`. Those runs' records are lost, so all was measured again.

It is not a whole cure. Where members' processors are the limit, the rate stays within about a tenth of its peak under overload.
Where the gateways' links are, it fell from 2,000 to between 1,000 and 2,400. A bound on the bytes that a gateway has on their
way to members might mend that, and has not been tried.

## Ballots lost after a power cut

`outages` failed the rule on receipts, though nothing that had been confirmed was ever lost. Its workload, seed and times of
faults stayed the same throughout.

| Run | Change before it | Polls that lost owed ballots: after all replicas' cut | After all operators' |
|---|---|---|---|
| 1 | | 20 | 12 |
| 2 | the gate asks all peers for blobs at once; copies stand by until 2 s before the close | 15 | 11 |
| 3 | a congested lane keeps sending, every 1.5 s; anchors; [no limit on the voters' addresses](changed-tests.md) | 6 | 0 |
| 4 | no needless spare dealers; other changes up to 816c8a3; new machines | 6 | 4 |

**After the operators' cut**, our first guess was that 50 processes starting on two cores were simply too slow. They were slow,
but the history showed later ballots counted while earlier ones were not. A congested lane with four batches under way held its
backlog until one came back. By then the copies were leaving their standby one at a time, and each spoiled the large batch again.

**After the replicas' cut**, our first guess was Pebble's recovery, which took 0.13 s. The time went to copying blobs: every
replica lacked some 30 MB, half a minute after the last dealing. Repair was not behind. At 80 ms a dealing takes over a second,
so spares were called for nearly every poll, and 174 of 780 dealings came too late. Those are stored on a bare majority and named by
no entry, so only the gate ever copies them, over connections in slow start. Leaving them out of the gate's copy would need a
proof that no entry can still name them. Making fewer was simpler: no spare dealer is called within 20 round trips of the draw.
The ledger now has a leader 1.4 s after its processes start, where it took 4.5 s.

**It still fails.** Run 4 lost 28 owed ballots after the first cut and 69 after the second, which run 3 had got through. We have not found
why. Its machines were new, so their memory was slow to come, and that build's lab ran operators at a lower priority; neither guess is tested.

## The observer was not ready

`nationwide`'s first worst tally was 3.9 s, though the ledger had published everything by 2.3 s. We suspected new connections at
the close. But the late polls were late by about the time of a whole fetch of keys and slices. The observer prepared eight polls
at a time, in the 27 s after their anchors, and from afar that is too few for 300. It now prepares 48.

The next run does not count, because two machines were given another start. Its worst was 3.12 s. The slowest polls ended at 2.0 s, just
when the observer makes a recheck in case its streams have died, and it takes no hints meanwhile. It now puts that off, once, on seeing a share.
The run after that gave 2.47 s, and the observer's worst step fell from 2.6 s in the first run to 0.73.

## What the soak found

The first whole soak (seed 346655094, at 02e6600) failed twice. A replica's disk rose by 158 KiB a poll, against a limit of 100.
That was no leak, but the applied log on its slow way to 256 MiB; the log is now dropped by age too. And one ballot of 23,985 got no
receipt. All replicas were cut off for 5.5 s, until about half a second before its close, and the election came 0.8 s after that, because
failed campaigns had put the next one off. A replica now campaigns as soon as it hears a majority again.

That narrows the case, and cannot close it. The rule excuses only an outage that takes 5 s of a ballot's time, and counts a replica as
back the moment that its fault ends. So an outage of 4.9 s that ends at the close leaves a receipt owed and no time to give it. We
left the rule as it is. A rule that any system could meet would also ask for some seconds of service after the outage.
