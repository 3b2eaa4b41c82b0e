# The rules: what they keep, and how they are checked

Figures here were measured on one core of a shared 32-core Xeon, with
`go test ./internal/protocol/rules -run xx -bench Rush -benchtime 5x`: standard profile, 10,000 operators,
300 jobs of 6 of 10 and 50,000 voters. Each includes taking the entry's changes. The options that
lost were reasoned about, not built.

| Entry | µs |
|---|---|
| request | 6 |
| request just after the registry changed | 1,500 |
| draw | 21 |
| dealing | 44 |
| batch | 22 |
| all 300 jobs close | 6,300 |
| share | 2 |
| publish, with the payment | 11 |

So 1,500 batches a second take about 3% of the goroutine that applies entries, and the rules' part
of a rush's close is about 13 ms in all.

## Final jobs leave memory, but late messages need true answers

A backup's Publish, or a retried share, often comes just after the job has ended. We could have kept
final jobs in memory for some minutes, but then the answer would depend on how late the message was.
We could have let the rules read the disk, but then they are not pure. Instead they return an
`ArchivedError`, and the ledger hands the stored record to `AnswerFinal`. That cannot make replicas
differ, since nothing changes either way. The functions that judge a dealing or share take only the
record, so open and final jobs share them.

## One set of rules for the pre-check and for Apply

The ledger wants to refuse a seventh share before it spends milliseconds on the proof. A separate
pre-check would drift away from the rules. So each command yields a *plan*, which changes nothing, and
only Apply commits it. The tests compare Check with Apply on every entry that fires no deadline.

The first idea was that the pre-check should refuse every unfunded write too. That is wrong. A client
sends a transfer to one replica, times out, and sends it to another, whose pre-check says "no funds".
Funds arrive, the first copy commits, and the client has been told no about money that moved. So a
refusal that can turn into a yes goes through the log, and is remembered until the write expires. A
key that has never had an account is still refused at once, or anyone could fill that memory for
free; for such a key the race remains.

Dealings and shares are not remembered at all: the job's record shows a repeat.

## Records are replaced, never changed

Watchers and readers get the very pointer that the rules hold, with no lock held and no deep copy. The
price is a shallow copy for each change, written out field by field. The tests encode every message
that was handed in or out, and check at the end that none has changed.

## The registry

Each request must pin the operators as they stood. Encoding and hashing 10,000 takes 1.5 ms, which
300 times over would be 450 ms. So requests share one frozen copy until an operator's stake, presence
or membership changes. Keys and addresses are left out of it, and pinned at the draw, so that
rotations do not thaw it. The worst case is still 1.5 ms a request, if a change falls between every
two; a Merkle tree would cure that, at the price of a harder audit.

## Who is blamed after an outage

"The deadline fell in an outage" would excuse dead members for a one-second election. "Any outage in
the window" is worse. "The whole window" would blame members who had a few milliseconds. Moving the
deadline would break the promise of a hard one. We chose: nobody is blamed if outages took more than
half of the window. The half is a judgement, not a measurement. It decides only the name of a failure,
never whether a job fails, or where its fee goes.

Too few ballots is `TooFewBallots` even after an outage, since that blames no member.

## The fee

Thirds, for dealings, batch signatures and shares, because those are what the ledger records. Nothing
goes to the publisher: anyone may publish, and a prize would have everyone racing the combiner. The
split does favour the fast, since only the first t dealings and shares are recorded, and a gateway
chooses whose signatures go on a certificate.

## Do the tests catch anything?

Scenarios and random histories run through one harness, with three replicas: one that never stops,
one restored from its stored changes before every entry, and one that stores them only every seventh.
After each entry it checks money, milestones, ballots and blob references against the log.

We planted 20 bugs by hand, one at a time (a serial counted twice, a deadline one millisecond late, a
changed sum not listed, a stale registry, and so on). The scenarios caught all 20. 100 random
histories caught 18. They missed a write accepted at the very instant of its expiry, and a wrong
result accepted from a publisher; the second does no harm to the record, which takes the ledger's own
counts. Unchanged, the rules passed 2,000 histories.

## A flood of writes

The table of remembered writes first had one limit, which a single account could fill for free. A limit for each
account fails too: one coin can pass through a million accounts. A fixed deposit for each write shuts out small
holders for nothing, and a fee on transfers would change the design. So the table is free up to 262,144, and beyond that a
signer must keep an amount for each of its remembered writes that doubles with every 4,096. Nothing is charged. A flood
stops where its author's money does, and whoever holds more than it can spare for one write is still served. A rich flooder
can still shut out the poor, for as long as it keeps writing.

Empty accounts now leave memory. Their rows stay on disk, where the ledger looks before it treats a signer as a stranger.
Two things still grow without bound: accounts that hold a little money, and operators that have left, whose last epoch
must be kept. The first costs an attacker a coin each, and the second a 39 KB key. (Operators that have left have since
[moved to the disk](soak-memory.md).)
