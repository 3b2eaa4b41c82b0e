# The ledger's own delay can excuse members who really were absent (open)

**Showed.** In the rules. A draw is held back, or a late seal is followed by an outage or a jam. The ledger then serves for 20 s, no member answers, and the poll fails as `LedgerUnavailable`, naming nobody.

**Cause.** Edition 2 blames nobody once the ledger has taken over half of the members' time. The reason is true, since that time was taken. It is not the whole truth.

**Fix.** None is safe. The log is the same whether the members were dead or [last in a queue](jam-blames-members.md), and a working member that is named can be set aside, which steers draws.
To name those who still had a minute would change almost nothing: a draw is held for two minutes at most, and a seal for five.

Who could use it:
- One lying replica cannot make a spell, which takes k and is cut to what all of them cover. As leader it can make a true outage or hold a draw, as it can stop the network.
- An organiser with a flood, and polls that lack 200 shares, can stage a jam. That changes only the reason of polls that fail anyway. It moves no deadline and no money.
- A lazy member saves a miss at most, and work for any other poll in that time saves it too.

**Cost.** None.

**Test.** `STRICT=1 go test ./internal/protocol/rules -run TestBugADeadCommitteeIsExcused`, which is expected to fail.
