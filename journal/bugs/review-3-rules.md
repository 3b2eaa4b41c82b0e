# Third review: the rules, and the ledger's door

By somebody who wrote none of it. Read whole: `protocol/rules`, `authority`, `price`, `evidence`, `genesis`, `founding`, `checkpoint`, `wire`, and nearly all of `records` and `beacon`;
the ledger's writes, reads, watches, state, editions, presence and backlog; `net/ledgerclient`, `limit`, `rpc` and `hedge`.

**Known, and mended.** [The last spare number](last-spare-number.md), [an old record](old-record-with-no-stage.md) and [a note kept back](note-kept-back.md). [A late draw](election-after-a-late-draw.md) is open again.

**New, and mended.** A gateway passed on [a false result](old-record-with-no-stage.md) and [a false outcome](one-replicas-outcome.md) on one replica's word; the outside check noticed both too.
An addition that lost the last spare number [raised the roll](last-spare-number.md). [An expired write got two refusals](expired-and-then-too-late.md), which a run of the outside check showed.

**Open.** [The ledger's own delay can excuse a dead committee](dead-committee-is-excused.md).

**Tried, and found sound.**
- Version 2.0's rules were run beside this build's in edition 1, on over 40,000 random entries. Every leaf and every stored change was the same.
- The outside check, once: an upgrade from version 2.0 with the console and commands at work, while leaders and whole ledgers were killed and followers wiped. 38 polls, no violation.
- The outside check with a lying replica of five, after these fixes: 437 records were relayed, with no violation.
- By reading: conservation and overflow of money; each signed refusal against later entries; groupings of entries; the bounds of settings; the capacity's sums; resumed watches.

**Read, and left.**
- A refused cancellation, revocation or enlargement is answered as done once another write of its author's has done the same.
- A liar's spell can take up to 5 s off the end of a true one.
- In an upgraded network one gateway's word says which edition is in force. A lie can only put a replacement off, or have it made as in edition 1.

**Not tried.** A rush, a flood, a staged jam on real processes, and a lying leader.
